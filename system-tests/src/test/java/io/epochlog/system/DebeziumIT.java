package io.epochlog.system;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.epochlog.testing.KafkaCluster;
import io.epochlog.testing.PostgresServer;
import java.io.IOException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** PostgreSQL, real Debezium, Kafka, epochlog and an upsert sink, in each of three encodings. */
class DebeziumIT {
  /** A column, with its value as an SQL expression of the integer {@code n}. */
  private record TestColumn(String name, String sqlType, String type, String value) {}

  private static final List<TestColumn> COLUMNS =
      List.of(
          new TestColumn("id", "bigint PRIMARY KEY", "int64", "n"),
          new TestColumn("version", "integer NOT NULL", "int32", "1"),
          new TestColumn("amount", "numeric(12,2)", "decimal(12,2)", "(n - 50) * 13.37"),
          new TestColumn("rate", "numeric", "decimal(30,8)", "round(n / 7.0, n % 9)"),
          new TestColumn("day", "date", "date", "date '1969-12-01' + n"),
          new TestColumn(
              "micros",
              "timestamp",
              "timestamp",
              "timestamp '2026-03-31' + n * interval '1.000001 s'"),
          new TestColumn(
              "millis",
              "timestamp(3)",
              "timestamp",
              "timestamp '1960-03-31' + n * interval '1.001 s'"),
          new TestColumn("zoned", "timestamptz", "timestamp", "now() + n * interval '1 h'"),
          new TestColumn("token", "uuid", "uuid", "md5(n::text)::uuid"),
          new TestColumn("document", "jsonb", "json", "jsonb_build_object('n', n, 'text', 'é\"')"),
          new TestColumn("digest", "bytea", "bytes", "decode(md5(n::text), 'hex')"),
          new TestColumn("flag", "boolean", "boolean", "n % 2 = 0"),
          new TestColumn("score", "real", "float32", "n / 3.0"),
          new TestColumn("note", "text", "string", "nullif(repeat('東\n', n % 3), '')"));

  private static final List<String> JOB_NAMES = List.of("enveloped", "schemaless", "avro");

  @RegisterExtension
  final TestCluster cluster = new TestCluster(TestCluster.createMinimalLayout(1));

  @AutoClose private final PostgresServer postgres = PostgresServer.startNew("wal_level = logical");

  DebeziumIT() throws IOException {}

  @Test
  void tablesEndEqualAndAnUnavailableValueIsNeverStored() throws Exception {
    postgres.executeSql(
        "CREATE TABLE payments ("
            + joinColumns(column -> column.name() + " " + column.sqlType())
            + ")");
    insertRows(1, 200);
    try (KafkaCluster kafka =
        KafkaCluster.startNew(
            cluster.getDirectory(), KafkaCluster.Options.createForTests(List.of(), Map.of()))) {
      try {
        startPipelines(kafka);
        waitForEqualTables();
        changeRows(1000);
        waitForEqualTables();

        postgres.executeSql(
            "UPDATE payments SET note = (SELECT string_agg(md5(n::text), '') FROM generate_series(1, 1000) n) WHERE id = 1");
        waitForEqualTables();
        postgres.executeSql("UPDATE payments SET version = version + 1 WHERE id = 1");
        for (String job : JOB_NAMES) {
          skipRejectedRecord(job, "REPLICA IDENTITY FULL");
          assertThat(queryRows("SELECT length(note) FROM " + job + " WHERE id = 1"))
              .containsExactly("32000");
        }
        postgres.executeSql("ALTER TABLE payments REPLICA IDENTITY FULL");
        changeRows(2000);
        waitForEqualTables();

        postgres.executeSql("TRUNCATE payments");
        JOB_NAMES.forEach(job -> skipRejectedRecord(job, "the source table was truncated"));
      } finally {
        System.out.println(kafka.readLog("connect"));
      }
    }
  }

  private void startPipelines(KafkaCluster kafka) throws Exception {
    KafkaConnect connect = new KafkaConnect(kafka);
    String servers = kafka.getBootstrapServers(KafkaCluster.PLAINTEXT);
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", servers))) {
      admin
          .createTopics(
              JOB_NAMES.stream()
                  .map(job -> new NewTopic(job + ".public.payments", 3, (short) 1))
                  .toList())
          .all()
          .get();
    }
    connect.startWorker(
        cluster.getDirectory(),
        List.of(
            formatConnector("enveloped"),
            formatConnector("schemaless") + KafkaConnect.formatJsonSettings(false),
            formatConnector("avro") + connect.formatAvroSettings()));
    submitJob("enveloped", servers, "format: json", "version_column: version");
    submitJob(
        "schemaless",
        servers,
        "debezium: {decimal_scale: {amount: 2}}, timestamp_unit: {micros: microseconds, millis: milliseconds}",
        "");
    submitJob(
        "avro",
        servers,
        "format: avro, schema_registry: {url: '" + connect.getRegistryUrl() + "'}",
        "");
  }

  /** Only the last setting is no default: by default Debezium drops truncations. */
  private String formatConnector(String name) {
    return """
        name=%1$s
        connector.class=io.debezium.connector.postgresql.PostgresConnector
        database.hostname=127.0.0.1
        database.port=%2$d
        database.user=postgres
        database.dbname=postgres
        plugin.name=pgoutput
        slot.name=%1$s
        publication.name=%1$s
        topic.prefix=%1$s
        table.include.list=public.payments
        skipped.operations=none
        """
        .formatted(name, postgres.getPort());
  }

  private void submitJob(String name, String servers, String sourceOptions, String sinkOptions)
      throws Exception {
    postgres.executeSql("CREATE TABLE " + name + " (LIKE payments INCLUDING ALL)");
    cluster.submitJob(
        """
        name: %1$s
        parallelism: 2
        backlog_cap: 1GiB
        checkpoint_interval: 200ms
        schema: {key: [id], columns: [%2$s]}
        source: {type: kafka, bootstrap_servers: "%3$s", topic: %1$s.public.payments,
          partitioned_by_key: true, envelope: debezium, %4$s}
        sinks:
          - {name: copy, type: postgres, url: "%5$s", user: postgres, table: %1$s, mode: upsert, %6$s}
        """
            .formatted(
                name,
                joinColumns(
                    column -> "{name: %s, type: '%s'}".formatted(column.name(), column.type())),
                servers,
                sourceOptions,
                postgres.getUrl(),
                sinkOptions));
  }

  private void insertRows(int firstId, int lastId) throws SQLException {
    postgres.executeSql(
        "INSERT INTO payments SELECT %s FROM generate_series(%d, %d) n"
            .formatted(joinColumns(TestColumn::value), firstId, lastId));
  }

  private void changeRows(int firstNewId) throws SQLException {
    insertRows(firstNewId, firstNewId + 200);
    postgres.executeSql(
        """
        UPDATE payments SET version = version + 1, amount = -amount, flag = NULL WHERE id % 2 = 1;
        UPDATE payments SET id = id + 10000 WHERE id % 5 = 0;
        DELETE FROM payments WHERE id % 7 = 0
        """);
  }

  private void skipRejectedRecord(String job, String cause) {
    String error =
        await()
            .atMost(Duration.ofMinutes(1))
            .until(
                () ->
                    cluster.getAdmin().getStatus().getJobsList().stream()
                        .filter(status -> status.getName().equals(job))
                        .findFirst()
                        .orElseThrow()
                        .getLastError(),
                text -> text.contains(cause));
    MatchResult position =
        Pattern.compile("partition (\\d+), offset (\\d+)")
            .matcher(error)
            .results()
            .findFirst()
            .orElseThrow();
    cluster.runCommand(
        "job",
        "skip",
        job,
        job + ".public.payments:" + position.group(1) + ":" + position.group(2));
  }

  private void waitForEqualTables() throws SQLException {
    // The log has one scale for a column, so its copy of an unconstrained numeric gains zeros.
    String query =
        "SELECT (" + joinColumns(TestColumn::name).replace("rate", "trim_scale(rate)") + ") FROM ";
    List<String> expected = queryRows(query + "payments ORDER BY id");
    for (String job : JOB_NAMES) {
      await(job)
          .atMost(Duration.ofSeconds(90))
          .untilAsserted(
              () -> assertThat(queryRows(query + job + " ORDER BY id")).isEqualTo(expected));
    }
  }

  private List<String> queryRows(String sql) throws SQLException {
    List<String> rows = new ArrayList<>();
    try (Connection connection = postgres.openConnection();
        ResultSet result = connection.createStatement().executeQuery(sql)) {
      while (result.next()) {
        rows.add(result.getString(1));
      }
    }
    return rows;
  }

  private static String joinColumns(Function<TestColumn, String> formatter) {
    return COLUMNS.stream().map(formatter).collect(joining(", "));
  }
}
