package io.epochlog.connector.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.SinkException;
import io.epochlog.testing.PostgresServer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Compares the result of a dry run with that of the sink's first write. */
@Tag("server")
final class FirstWriteCheckTest extends PostgresFixture {
  private PostgresServer server;
  private ConnectorOptions loaderOptions;

  @BeforeEach
  void createServerAndRole() throws Exception {
    server = closeAfterTest(PostgresServer.startNew("fsync = off"));
    loaderOptions = createLoader(server, server.getPort());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "append|id bigint, arrival serial|ALL|sequence events_arrival_seq",
        "upsert|id bigint PRIMARY KEY, arrival serial|ALL|sequence events_arrival_seq",
        "append|id bigint, note text|INSERT (id)|permission denied for table events",
        "upsert|id bigint PRIMARY KEY DEFERRABLE|ALL|NOT DEFERRABLE",
        "upsert|id bigint PRIMARY KEY, UNIQUE (id) DEFERRABLE|ALL|NOT DEFERRABLE"
      })
  void refusesTheTableThatStopsTheFirstWrite(
      String mode, String columns, String privileges, String expectedCause) throws Exception {
    createTable(columns, privileges);
    ConnectorOptions options = loaderOptions.withOption("mode", mode);

    assertRefusal(options, expectedCause);
    assertThatThrownBy(() -> openDriver(options, 1).addRow(0, 1).commitRows())
        .hasMessageContaining(expectedCause);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "append|id bigserial",
        "append|id bigint, arrival integer GENERATED ALWAYS AS IDENTITY",
        "append|id bigint, arrival integer DEFAULT nextval($$granted$$)",
        "append|id bigint PRIMARY KEY DEFERRABLE",
        "upsert|id bigint PRIMARY KEY, note text, UNIQUE (id, note) DEFERRABLE"
      })
  void acceptsTheTableThatTakesTheFirstWrite(String mode, String columns) throws Exception {
    server.executeSql("CREATE SEQUENCE granted; GRANT USAGE ON granted TO loader");
    createTable(columns, "ALL");
    ConnectorOptions options = loaderOptions.withOption("mode", mode);

    createSink(options).checkTarget(0);
    openDriver(options, 1).addRow(0, 1).commitRows();

    assertThat(queryColumn(server, "SELECT id FROM events")).containsExactly("1");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {"row_json|SELECT|permission denied", "payload|ALL|row_json"})
  void refusesTheDeadLetterTableThatTakesNoLetter(
      String lastColumn, String privileges, String expectedCause) throws Exception {
    server.executeSql(
        """
        CREATE TABLE rejects (sink_id text, _epoch bigint, _vnode integer, _seq bigint, _op text, reason text, %s text);
        GRANT %s ON rejects TO loader
        """
            .formatted(lastColumn, privileges));

    assertRefusal(
        loaderOptions.withOption("dead_letter_table", "rejects"), "rejects", expectedCause);
  }

  private void createTable(String columns, String privileges) throws Exception {
    server.executeSql(
        "CREATE TABLE events (%s); GRANT %s ON events TO loader".formatted(columns, privileges));
  }

  private static void assertRefusal(ConnectorOptions options, String... expectedTexts) {
    assertThatExceptionOfType(SinkException.class)
        .isThrownBy(() -> createSink(options).checkTarget(0))
        .withMessageContainingAll(expectedTexts)
        .extracting(SinkException::getKind)
        .isEqualTo(SinkException.Kind.REJECTED);
  }
}
