package io.epochlog.connector.sqlite;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.Sink;
import io.epochlog.client.connector.SinkException;
import io.epochlog.connector.sql.Statements;
import io.epochlog.core.schema.Column;
import io.epochlog.core.schema.ColumnType;
import io.epochlog.core.schema.Schema;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Tests the dry run on STRICT tables, which convert no value to or from a BLOB. */
final class StrictTableTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({"string,blob", "int64,BLOB", "bytes,text"})
  void refusesColumnThatHoldsNoValue(String schemaType, String columnType) throws Exception {
    Sink sink = createSink(schemaType, "(payload " + columnType + ") STRICT");

    assertThatExceptionOfType(SinkException.class)
        .isThrownBy(() -> sink.checkTarget(0))
        .withMessageContainingAll("payload", "STRICT", schemaType)
        .extracting(SinkException::getKind)
        .isEqualTo(SinkException.Kind.REJECTED);
  }

  @ParameterizedTest
  @CsvSource({
    "string,(payload blob)",
    "bytes,(payload blob) STRICT",
    "bytes,(payload any) STRICT",
    "int64,(payload text) STRICT"
  })
  void acceptsOtherColumns(String schemaType, String definition) throws Exception {
    Sink sink = createSink(schemaType, definition);

    assertThatCode(() -> sink.checkTarget(0)).doesNotThrowAnyException();
  }

  private Sink createSink(String schemaType, String definition) throws SQLException {
    String url = "jdbc:sqlite:" + directory.resolve("events.db");
    try (Connection connection = DriverManager.getConnection(url)) {
      Statements.executeSql(connection, "CREATE TABLE events " + definition);
    }
    return new SqliteSinkFactory()
        .createSink(
            ConnectorOptions.create("sqlite", directory)
                .withOption("url", url)
                .withOption("table", "events"),
            new Schema(
                List.of(new Column("payload", ColumnType.parse(schemaType))), List.of("payload")));
  }
}
