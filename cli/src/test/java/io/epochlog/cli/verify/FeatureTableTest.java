package io.epochlog.cli.verify;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.connector.generator.GeneratorOptions;
import io.epochlog.connector.generator.RowGenerator;
import io.epochlog.connector.sql.WriteMode;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.row.RowBatch;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FeatureTableTest {
  private static final VnodeRange VNODES = new VnodeRange(0, 2);
  private static final long[] ROW_COUNTS = {3_000, 2_000};

  @TempDir private Path directory;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE features SET amount_cents = amount_cents + 1 WHERE rowid = 1",
        "UPDATE features SET event_time = NULL WHERE rowid = 1",
        "DELETE FROM features WHERE rowid = 1",
        "UPDATE features SET event_count = 1 WHERE event_count = 0"
      })
  void findsOneWrongKey(String change) throws SQLException {
    FeatureTable table = createTable("zipf");
    assertThat(table.loadKeys(VNODES)).isEqualTo(2 * 2_441);
    applyRows(table);
    assertThat(table.checkKeys(VNODES, ROW_COUNTS)).isEqualTo(new CheckResult(5_000, List.of()));
    assertThat(countKeys(table)).isEqualTo(2 * 2_441);

    table.database().executeSql(change);

    assertThat(table.checkKeys(VNODES, ROW_COUNTS).problems()).hasSize(1);
  }

  @Test
  void uniqueKeysNeverRepeat() throws SQLException {
    FeatureTable table = createTable("unique");
    assertThat(table.loadKeys(VNODES)).isZero();
    applyRows(table);

    assertThat(countKeys(table)).isEqualTo(5_000);
  }

  private FeatureTable createTable(String distribution) throws SQLException {
    SinkDatabase database = SinkDatabase.createSqlite(directory.resolve("sink.db"));
    database.executeSql(
        "CREATE TABLE features (card_token TEXT PRIMARY KEY, event_count, amount_cents, event_time)");
    GeneratorOptions options =
        GeneratorOptions.parse(
            ConnectorOptions.create("generator", directory)
                .withOption("shape", "feature")
                .withOption("distribution", distribution));
    return new FeatureTable(
        database,
        "features",
        WriteMode.INCREMENT,
        InputRows.ofGenerator(new RowGenerator(options, 4096)));
  }

  private static void applyRows(FeatureTable table) throws SQLException {
    RowBatch rows = new RowBatch(table.input().generator().getSchema());
    table.input().generator().appendRows(rows, 0, 0, (int) ROW_COUNTS[0]);
    table.input().generator().appendRows(rows, 1, 0, (int) ROW_COUNTS[1]);
    String values =
        IntStream.range(0, rows.getRowCount())
            .mapToObj(
                row ->
                    "('%s', %s, %s, '%s')"
                        .formatted(
                            IntStream.range(0, 4)
                                .mapToObj(column -> rows.getColumn(column).getObject(row))
                                .toArray()))
            .collect(Collectors.joining(","));
    table
        .database()
        .executeSql(
            "INSERT INTO features VALUES "
                + values
                + " ON CONFLICT DO UPDATE SET event_count = event_count + excluded.event_count,"
                + " amount_cents = amount_cents + excluded.amount_cents, event_time = excluded.event_time");
  }

  private static long countKeys(FeatureTable table) throws SQLException {
    try (Connection connection =
            table.database().openConnection(table.database().urls().getFirst());
        Statement query = connection.createStatement();
        ResultSet count = query.executeQuery("SELECT count(*) FROM features")) {
      return count.getLong(1);
    }
  }
}
