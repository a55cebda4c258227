package io.epochlog.system.query;

import static io.epochlog.system.TestCluster.JOB_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.rpc.proto.SinkStatus;
import io.epochlog.system.TestCluster;
import io.epochlog.system.query.RandomQueries.Query;
import io.epochlog.testing.PostgresServer;
import io.epochlog.testing.ValkeyServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import redis.clients.jedis.Jedis;

/** Changes the {@code shard_by} of a PostgreSQL and a Valkey sink in the same tables. */
class ShardByChangeIT {
  private static final List<String> TYPES = List.of("postgres", "valkey");
  private static final String SQL =
      "SELECT tiny, count(*) AS row_count FROM %s WHERE tiny IS NOT NULL GROUP BY tiny";
  private static final Query QUERY =
      new Query(SQL.formatted("log"), SQL.formatted(QueryOracle.ADDED_ROWS));

  @RegisterExtension
  final TestCluster cluster = new TestCluster(TestCluster.createMinimalLayout(2));

  @AutoClose private final PostgresServer postgres = PostgresServer.startNew();
  @AutoClose private final ValkeyServer valkey;
  private final RandomEventLog log = new RandomEventLog(new Random(1));

  ShardByChangeIT(@TempDir Path directory) throws IOException {
    valkey = new ValkeyServer("valkey", directory.resolve("valkey"));
  }

  @Test
  void keepsTheChoiceUntilAReplacementNamesAnother() throws Exception {
    cluster.runCommand("job", "submit", writeJob("shard_by: vnode"));
    try (EventWriter writer = new EventWriter(cluster)) {
      writeAndCheck(writer, /* shardsByGroupKey= */ false);
      cluster.runCommand("job", "update", writeJob("commit_interval: 10ms"));
      replaceSinks("commit_interval: 20ms");
      writeAndCheck(writer, /* shardsByGroupKey= */ false);

      String option = "shard_by: group_key";
      assertRefusal("cannot change its shard_by", "job", "update", writeJob(option));
      assertRefusal(
          "sink add --replace valkey", "sink", "update", JOB_NAME, writeSink("valkey", option));
      replaceSinks(option);
      writeAndCheck(writer, /* shardsByGroupKey= */ true);
      replaceSinks("shard_by: vnode");
      writeAndCheck(writer, /* shardsByGroupKey= */ false);
    }
  }

  @Test
  void refusesAJobThatWouldHashTheSameTableDifferently() throws Exception {
    postgres.executeSql("CREATE DATABASE second");
    String sink =
        "{name: pairs, table: pairs, type: postgres, user: postgres, url: ['%s', '%s'], query: 'SELECT tiny, hour, count(*) FROM log GROUP BY %%s'}"
            .formatted(postgres.getUrl(), postgres.getUrl("second"));
    cluster.runCommand(
        "job",
        "submit",
        EventWriter.writeJobFile(cluster, List.of(sink.formatted("1, 2")), List.of()));
    cluster.waitForClaims();

    Path file =
        Path.of(EventWriter.writeJobFile(cluster, List.of(sink.formatted("2, 1")), List.of()));
    Files.writeString(file, Files.readString(file).replace("name: " + JOB_NAME, "name: other"));
    assertRefusal(
        "(2 shards by hour, tiny) would send groups to other shards",
        "job",
        "submit",
        file.toString());
    Files.writeString(
        file,
        Files.readString(file).replace("BY 2, 1", "BY 1, 2").replace("vnodes: 32", "vnodes: 10"));
    cluster.runCommand("job", "submit", file.toString());
  }

  private void replaceSinks(String option) throws IOException {
    for (String type : TYPES) {
      cluster.runCommand("sink", "add", JOB_NAME, writeSink(type, option), "--replace", type);
    }
  }

  private void writeAndCheck(EventWriter writer, boolean shardsByGroupKey) throws SQLException {
    log.writeEpochs(writer, /* retracts= */ false);
    cluster.waitForJob(
        "every sink has caught up or stopped",
        job ->
            job.getSinksList().stream()
                .allMatch(sink -> sink.getBacklogRows() == 0 || sink.getState().equals("stopped")));
    for (SinkStatus sink : cluster.getAdmin().getDetailedJobStatus(JOB_NAME).getSinksList()) {
      assertThat(sink.getLastError()).isEmpty();
      assertThat(sink.getConnector().getQuery().getGrouping().getShardsByGroupKey())
          .isEqualTo(shardsByGroupKey);
    }
    try (QueryOracle oracle = new QueryOracle(postgres, log.getRows());
        Jedis client = valkey.openClient()) {
      oracle.assertTable(QUERY, "counts");
      oracle.assertRows(
          QUERY,
          client.keys("counts:*").stream()
              .map(
                  key ->
                      Arrays.<@Nullable Object>asList(
                          key.substring("counts:".length()), client.hget(key, "row_count")))
              .toList());
    }
  }

  private void assertRefusal(String expectedMessage, String... arguments) {
    TestCluster.CommandResult result = cluster.tryCommand(arguments);
    assertThat(result.exitCode()).as("%s", result).isNotZero();
    assertThat(result.toString()).contains(expectedMessage);
  }

  /** Without retention, a replacement does not wait. */
  private String writeJob(String option) throws IOException {
    Path file =
        Path.of(
            EventWriter.writeJobFile(
                cluster, TYPES.stream().map(type -> formatSink(type, option)).toList(), List.of()));
    return Files.writeString(file, Files.readString(file).replace("retention: 1h", "retention: 0s"))
        .toString();
  }

  private String writeSink(String type, String option) throws IOException {
    return Files.writeString(cluster.getDirectory().resolve("sink.yaml"), formatSink(type, option))
        .toString();
  }

  private String formatSink(String type, String option) {
    return "{name: %1$s, type: %1$s, %2$s, %3$s, query: '%4$s'}"
        .formatted(
            type,
            type.equals("postgres")
                ? "table: counts, user: postgres, url: '%s'".formatted(postgres.getUrl())
                : "key_prefix: 'counts:', url: '%s'".formatted(valkey.getUrl()),
            option,
            QUERY.sql());
  }
}
