package io.epochlog.cli.verify;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.ConnectorRegistry;
import io.epochlog.client.connector.ProgressUpdate;
import io.epochlog.client.connector.SinkClaim;
import io.epochlog.client.connector.SinkConnection;
import io.epochlog.client.connector.VnodeProgress;
import io.epochlog.connector.generator.GeneratorOptions;
import io.epochlog.connector.generator.RowGenerator;
import io.epochlog.connector.generator.RowShape;
import io.epochlog.core.id.Epoch;
import io.epochlog.core.id.Generation;
import io.epochlog.core.id.SinkId;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.row.RowBatch;
import io.epochlog.testing.PostgresServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Damages the output of a real sink, and expects the shard checker to notice. */
@Tag("server")
class ShardCheckerTest {
  private static final VnodeRange VNODES = new VnodeRange(0, 1);
  private static final RowGenerator GENERATOR =
      new RowGenerator(GeneratorOptions.createUnlimited(1, RowShape.CARD_EVENT), 2);
  private static PostgresServer postgres;

  private SinkConnection sink;
  private long deliveredRowCount;

  @BeforeAll
  static void startPostgres() throws IOException {
    postgres = PostgresServer.startNew();
  }

  @AfterAll
  static void stopPostgres() {
    postgres.close();
  }

  @BeforeEach
  void openSink() throws Exception {
    postgres.executeSql("DROP SCHEMA public CASCADE; CREATE SCHEMA public");
    postgres.executeSql(Files.readString(Path.of("src/test/resources/card-events.sql")));
    ConnectorOptions options =
        ConnectorOptions.create("postgres", Path.of("."))
            .withOption("url", postgres.getUrl())
            .withOption("user", PostgresServer.USER)
            .withOption("table", "card_events");
    sink =
        ConnectorRegistry.load()
            .getSinkFactory("postgres")
            .createSink(options, GENERATOR.getSchema())
            .createConnection(
                new SinkClaim(new SinkId(UUID.randomUUID()), new Generation(1), 0, VNODES));
    sink.claimVnodes(List.of(new VnodeProgress(0, new Epoch(0), 0)));
  }

  @AfterEach
  void closeSink() {
    sink.close();
  }

  @Test
  void continuesAfterDroppingVerifiedRows() throws Exception {
    deliverRows(5000);
    assertThat(dropVerifiedRows()).isEqualTo(new CheckResult(5000, List.of()));
    deliverRows(10);

    assertThat(checkAllRows()).isEqualTo(new CheckResult(5010, List.of()));
  }

  @Test
  void acceptsRowsWhoseScanOrderDiffersFromInsertionOrder() throws Exception {
    deliverRows(10);
    postgres.executeSql("UPDATE card_events SET _seq = _seq WHERE _seq = 2");

    assertThat(checkAllRows().problems()).isEmpty();
  }

  @Test
  void reportsRepeatOfDroppedRow() throws Exception {
    deliverRows(10);
    postgres.executeSql("CREATE TABLE copied AS SELECT * FROM card_events WHERE _seq = 9");
    dropVerifiedRows();
    postgres.executeSql("INSERT INTO card_events OVERRIDING USER VALUE SELECT * FROM copied");

    assertThat(checkAllRows().problems()).containsExactly("vnode 0: sequence 9 occurs twice");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          DELETE FROM card_events WHERE _seq = 3 | sequence 3 is missing
          DELETE FROM card_events WHERE _seq = 9 | expected 10 rows, found 9
          INSERT INTO card_events OVERRIDING USER VALUE SELECT * FROM card_events | occurs twice
          UPDATE card_events SET _position = DEFAULT WHERE _seq = 3 | before its predecessor
          UPDATE card_events SET _epoch = 0 WHERE _seq = 3 | has epoch 0
          UPDATE card_events SET _vnode = 1 WHERE _seq = 3 | does not belong
          UPDATE card_events SET feature_1 = 7 WHERE _seq = 3 | column feature_1 differs
          UPDATE card_events SET terminal_id = '1' WHERE _seq = 3 | column terminal_id differs
          UPDATE card_events SET card_token = event_id WHERE _seq = 3 | column card_token differs
          UPDATE card_events SET client_ip = NULL WHERE _seq = 3 | column client_ip differs
          """)
  void reportsFaultEvenAfterAttemptToDropRows(String sql, String problem) throws Exception {
    deliverRows(10);
    postgres.executeSql(sql);
    dropVerifiedRows();

    assertThat(checkAllRows().problems()).anyMatch(text -> text.contains(problem));
  }

  private void deliverRows(int rowCount) throws Exception {
    RowBatch rows = new RowBatch(GENERATOR.getSchema());
    GENERATOR.appendRows(rows, 0, deliveredRowCount, rowCount);
    rows.setEpoch(new Epoch(deliveredRowCount + 1));
    sink.writeRows(rows);
    VnodeProgress progress = new VnodeProgress(0, rows.getEpoch(), deliveredRowCount + rowCount);
    sink.commitRows(List.of(new ProgressUpdate(deliveredRowCount, progress)));
    deliveredRowCount += rowCount;
  }

  private CheckResult dropVerifiedRows() throws SQLException {
    try (Connection connection = postgres.openConnection()) {
      return new ShardChecker(connection, "card_events", GENERATOR, VNODES).checkAndDropRows();
    }
  }

  private CheckResult checkAllRows() throws SQLException {
    try (Connection connection = postgres.openConnection()) {
      return new ShardChecker(connection, "card_events", GENERATOR, VNODES)
          .checkAllRows(new long[] {deliveredRowCount, 0});
    }
  }
}
