package io.epochlog.connector.sqlite;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.Sink;
import io.epochlog.connector.sql.Statements;
import io.epochlog.core.schema.Column;
import io.epochlog.core.schema.ColumnType;
import io.epochlog.core.schema.Schema;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SqliteCheckpointTest {
  /**
   * The writer's timeout is below the driver's default of 3 s, for which a checkpoint would wait.
   */
  @Test
  void admitsWritersWhileAQueryKeepsTheWriteAheadLog(@TempDir Path directory) throws Exception {
    String url = "jdbc:sqlite:" + directory.resolve("events.db");
    Sink sink =
        new SqliteSinkFactory()
            .createSink(
                ConnectorOptions.create("sqlite", directory)
                    .withOption("url", url)
                    .withOption("table", "events"),
                new Schema(List.of(new Column("id", ColumnType.parse("int64"))), List.of()));
    try (Connection writer =
            DriverManager.getConnection(url + "?journal_mode=WAL&busy_timeout=2500");
        Connection reader = DriverManager.getConnection(url);
        ExecutorService executor = Executors.newSingleThreadExecutor()) {
      Statements.executeSql(writer, "CREATE TABLE events (id integer)");
      reader.setAutoCommit(false);
      Statements.queryRows(reader, "SELECT count(*) FROM events", row -> row.getInt(1));

      Future<?> checkpoint =
          executor.submit(
              () -> {
                sink.prepareForRestore(0);
                return null;
              });
      while (!checkpoint.isDone()) {
        Statements.executeSql(writer, "BEGIN IMMEDIATE");
        Statements.executeSql(writer, "COMMIT");
        Thread.sleep(10);
      }

      assertThatThrownBy(checkpoint::get).hasMessageContaining("open transaction");
    }
  }
}
