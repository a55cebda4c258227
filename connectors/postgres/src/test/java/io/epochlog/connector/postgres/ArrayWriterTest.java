package io.epochlog.connector.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.core.row.Operation;
import io.epochlog.core.schema.Schema;
import io.epochlog.testing.FakeCatalog;
import io.epochlog.testing.PostgresServer;
import io.epochlog.testing.SinkDriver;
import java.math.BigDecimal;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Tag("server")
final class ArrayWriterTest extends PostgresFixture {
  private static PostgresServer server;

  @BeforeAll
  static void startServer() throws Exception {
    server = PostgresServer.startNew("fsync = off", "autovacuum = off");
  }

  @AfterAll
  static void stopServer() {
    server.close();
  }

  @BeforeEach
  void resetSchemas() throws Exception {
    server.executeSql(
        "DROP SCHEMA IF EXISTS public, \"Other\" CASCADE; CREATE SCHEMA public; CREATE SCHEMA \"Other\"; CREATE TYPE \"Other\".\"La.bel\" AS ENUM ('a', 'b'); CREATE TYPE \"La.bel\" AS ENUM ('a', 'b'); CREATE TYPE public.point AS ENUM ('a')");
  }

  /** A trigger keeps the table {@code staged} from being written from arrays. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "increment|int64|bigint",
        "upsert|int64|bigint",
        "increment|uuid|uuid",
        "upsert|string|varchar(40)",
        "increment|string|text",
        "upsert|decimal(30,2)|numeric(30,2)"
      })
  void storesTheSameRowsAndDeadLettersAsTheStagedWrite(String mode, String keyType, String sqlType)
      throws Exception {
    long seed = Long.getLong("seed", System.nanoTime());
    SplittableRandom random = new SplittableRandom(seed);
    server.executeSql(
        """
        CREATE TABLE events (id %s, part integer, amount smallint, name varchar(1), PRIMARY KEY (id, part));
        CREATE TABLE staged (LIKE events INCLUDING ALL);
        CREATE FUNCTION return_null() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
        CREATE TRIGGER observer AFTER INSERT ON staged EXECUTE FUNCTION return_null()
        """
            .formatted(sqlType));
    Schema schema =
        createSchema(
            List.of("id", "part"), "id " + keyType, "part int32", "amount int64", "name string");
    List<SinkDriver> drivers =
        List.of(
            openKeyedDriver("events", mode, schema, /* hasDeadLetters= */ true),
            openKeyedDriver("staged", mode, schema, /* hasDeadLetters= */ true));

    for (int commit = 0; commit < 60; commit++) {
      server.executeSql(
          "UPDATE pg_class SET relpages = 100, reltuples = %d WHERE relname = 'events'"
              .formatted(commit % 2 * 20_000));
      for (int rowCount = 1 + random.nextInt(25); rowCount > 0; rowCount--) {
        Operation operation = random.nextInt(30) == 0 ? Operation.DELETE : Operation.INSERT;
        Object key = createKey(keyType, random.nextInt(60));
        int part = random.nextInt(3);
        Long amount =
            random.nextInt(5) == 0
                ? null
                : Long.valueOf(random.nextInt(50) == 0 ? 100_000 : random.nextInt(-99, 99));
        String name =
            random.nextInt(5) == 0
                ? null
                : String.valueOf(random.nextInt(100) == 0 ? 10 : random.nextInt(10));
        drivers.forEach(driver -> driver.addChange(operation, 0, key, part, amount, name));
      }
      for (SinkDriver driver : drivers) {
        driver.commitRows();
      }
    }

    for (String sql :
        List.of(
            "SELECT stored::text FROM %s stored ORDER BY 1",
            "SELECT count(*) FROM %s_rejected HAVING count(*) > 0")) {
      assertThat(queryColumn(server, sql.formatted("events")))
          .as("seed %d", seed)
          .isNotEmpty()
          .isEqualTo(queryColumn(server, sql.formatted("staged")));
    }
  }

  /** The constraint refuses each staged row, which is written without the planner's settings. */
  @ParameterizedTest
  @CsvSource({
    "increment,text",
    "upsert,text",
    "upsert,'\"Other\".\"La.bel\"'",
    "increment,'\"La.bel\"'"
  })
  void stagesNoDistinctKey(String mode, String nameType) throws Exception {
    server.executeSql(
        "CREATE TABLE events (id bigint PRIMARY KEY, amount bigint, name %s, insert_number serial, CHECK (current_setting('enable_seqscan') = 'off'))"
            .formatted(nameType));
    SinkDriver driver =
        openKeyedDriver(
            "events",
            mode,
            createSchema(List.of("id"), "id int64", "amount int64", "name string"),
            /* hasDeadLetters= */ false);

    for (int keyCount : List.of(20_000, 30_000)) {
      server.executeSql("ANALYZE events");
      for (long id = keyCount; id > 0; id--) {
        driver.addRow(0, id, 1L, "a");
      }
      driver.commitRows();
    }

    assertThat(
            queryColumn(
                server,
                "SELECT concat_ws('|', count(name), max(insert_number), sum(amount)) FROM events"))
        .containsExactly("30000|30000|" + (mode.equals("upsert") ? 30_000 : 50_000));
  }

  @Test
  void writesAColumnWhoseTypeNameIsShadowed() throws Exception {
    server.executeSql("CREATE TABLE events (id bigint PRIMARY KEY, name public.point)");

    openKeyedDriver(
            "events",
            "upsert",
            createSchema(List.of("id"), "id int64", "name string"),
            /* hasDeadLetters= */ false)
        .addRow(0, 1L, "a")
        .commitRows();

    assertThat(queryColumn(server, "SELECT name FROM events")).containsExactly("a");
  }

  private static Object createKey(String type, int index) {
    long bits = index * 0x9E3779B97F4A7C15L;
    return switch (type) {
      case "int64" -> index % 2 == 0 ? bits : (long) index;
      case "uuid" -> new UUID(bits & (-1L << 60), bits);
      case "string" -> "card-" + "é".repeat(index % 10) + (index < 10 ? "" : index);
      default -> BigDecimal.valueOf(bits).multiply(new BigDecimal("100.01"));
    };
  }

  private SinkDriver openKeyedDriver(
      String table, String mode, Schema schema, boolean hasDeadLetters) throws Exception {
    ConnectorOptions options =
        createOptions(server.getPort())
            .withOption("table", table)
            .withOption("mode", mode)
            .withOption("buffer_size", "4MiB");
    if (hasDeadLetters) {
      options = options.withOption("dead_letter_table", table + "_rejected");
    }
    SinkDriver driver =
        closeAfterTest(new FakeCatalog().submitJob(schema, "a").addSink(options).createDriver(0));
    driver.claimVnodes();
    return driver;
  }

  @ParameterizedTest
  @CsvSource({
    "upsert,'SELECT (id, amount)',''",
    "increment,'SELECT (id, amount)',''",
    "upsert,SELECT,?preferQueryMode=simple",
    "increment,SELECT,?preferQueryMode=simple",
    "increment,SELECT,?autosave=always&cleanupSavepoints=true"
  })
  void writesWithColumnPrivilegesAndDriverParameters(
      String mode, String selectPrivilege, String urlParameters) throws Exception {
    server.executeSql("DROP ROLE IF EXISTS loader");
    ConnectorOptions loader = createLoader(server, server.getPort());
    server.executeSql(
        "CREATE TABLE events (id bigint PRIMARY KEY, amount bigint, hidden text); GRANT %s, INSERT, UPDATE, DELETE ON events TO loader"
            .formatted(selectPrivilege));
    SinkDriver driver =
        openVnodeDriver(
            loader
                .withOption("mode", mode)
                .withOption("url", loader.getString("url") + urlParameters),
            createSchema(List.of("id"), "id int64", "amount int64"),
            0);

    driver.addRow(0, 1L, 1L).addRow(0, 2L, 1L).commitRows();
    driver.addRow(0, 1L, 2L).writeRows().addRow(0, 3L, 1L).commitRows();

    assertThat(queryColumn(server, "SELECT amount FROM events ORDER BY id"))
        .containsExactly(mode.equals("upsert") ? "2" : "3", "1", "1");
  }
}
