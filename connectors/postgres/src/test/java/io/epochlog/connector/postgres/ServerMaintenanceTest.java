package io.epochlog.connector.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.SinkClaim;
import io.epochlog.core.id.Generation;
import io.epochlog.core.id.SinkId;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.schema.Schema;
import io.epochlog.testing.PostgresServer;
import io.epochlog.testing.SinkDriver;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Tests that a long-lived connection does not obstruct the server's vacuum. */
@Tag("server")
final class ServerMaintenanceTest extends PostgresFixture {
  private static final Schema DOCUMENT_SCHEMA =
      createSchema(List.of("id"), "id int64", "body string");

  private PostgresServer server;
  private ConnectorOptions options;

  @BeforeEach
  void startServer() throws IOException {
    server =
        closeAfterTest(
            PostgresServer.startNew(
                "fsync = off", "autovacuum_freeze_max_age = 100000", "autovacuum_naptime = 1"));
    options = createOptions(server.getPort()).withOption("mode", "upsert");
  }

  @Test
  void freezesEveryTemporaryTableOfAnIdleConnection() throws Exception {
    server.executeSql("CREATE TABLE events (id bigint PRIMARY KEY, body daterange)");
    SinkDriver driver = openVnodeDriver(options, DOCUMENT_SCHEMA, 0);
    consumeTransactionIds(30_000);

    driver.getConnection().readClaimedProgress();

    assertThat(queryTemporaryTables("max(age(relfrozenxid))")).isLessThan(1000);
    driver.addRow(0, 1, "[2027-01-01,2027-01-02)").commitRows();
    assertThat(queryColumn(server, "SELECT id FROM events")).containsExactly("1");
  }

  @Test
  void boundsTheDeadBytesOfTheStagingTable() throws Exception {
    SinkDriver driver = openVnodeDriver(options, DOCUMENT_SCHEMA, 0);
    Random random = new Random(1);
    byte[] body = new byte[300_000];
    for (int version = 0; version < 30; version++) {
      random.nextBytes(body);
      driver.addRow(0, 1, HexFormat.of().formatHex(body)).commitRows();
    }

    assertThat(queryTemporaryTables("sum(pg_total_relation_size(oid))")).isLessThan(5 << 20);
  }

  @Test
  void requestsNoLockForANewColumnDuringAVacuumThatPreventsWraparound() throws Exception {
    server.executeSql(
        """
        CREATE TABLE events (id bigint PRIMARY KEY) WITH (autovacuum_enabled = off,
          autovacuum_vacuum_cost_delay = 100, autovacuum_vacuum_cost_limit = 1);
        INSERT INTO events SELECT generate_series(1, 200000)
        """);
    openDriver(options, 1).close();
    consumeTransactionIds(101_000);
    String vacuumSql = "SELECT pid FROM pg_stat_progress_vacuum WHERE relid = 'events'::regclass";
    await().atMost(Duration.ofMinutes(1)).until(() -> !queryColumn(server, vacuumSql).isEmpty());

    assertThatThrownBy(() -> openVnodeDriver(options, DOCUMENT_SCHEMA, 0))
        .hasMessageContainingAll(
            "ADD COLUMN",
            "vacuum that prevents wraparound",
            queryColumn(server, vacuumSql).getFirst());
  }

  /** The positions of 4,096 vnodes take several TOAST rows, which an update would write again. */
  @Test
  void writesThePositionsOnceInATransactionOfSeveralWrites() throws Exception {
    long bufferedBytes = measureWalBytes("4MiB");
    long unbufferedBytes = measureWalBytes("0");

    assertThat(unbufferedBytes).isLessThan(bufferedBytes * 5 / 4);
  }

  private long measureWalBytes(String bufferSize) throws Exception {
    server.executeSql("DROP TABLE IF EXISTS events, epochlog_progress");
    SinkClaim claim =
        new SinkClaim(new SinkId(UUID.randomUUID()), new Generation(1), 0, new VnodeRange(0, 4096));
    try (SinkDriver driver =
        new SinkDriver(createSink(options.withOption("buffer_size", bufferSize)), SCHEMA, claim)) {
      Random random = new Random(1);
      driver.claimVnodesFrom(_ -> random.nextInt(1 << 24));
      String sql = "SELECT pg_current_wal_lsn() - '0/0'";
      long startBytes = Long.parseLong(queryColumn(server, sql).getFirst());
      for (int id = 0; id < 50; id++) {
        driver.addRow(0, id).commitRows();
      }
      return Long.parseLong(queryColumn(server, sql).getFirst()) - startBytes;
    }
  }

  private long queryTemporaryTables(String aggregate) throws SQLException {
    String sql =
        "SELECT " + aggregate + " FROM pg_class WHERE relpersistence = 't' AND relkind = 'r'";
    return Long.parseLong(queryColumn(server, sql).getFirst());
  }

  private void consumeTransactionIds(int idCount) throws SQLException {
    server.executeSql(
        "DO $$ BEGIN FOR i IN 1..%d LOOP PERFORM txid_current(); COMMIT; END LOOP; END $$"
            .formatted(idCount));
  }
}
