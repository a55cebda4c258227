package io.epochlog.connector.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.SinkException;
import io.epochlog.testing.FakeCatalog;
import io.epochlog.testing.FakeCatalog.FakeJob;
import io.epochlog.testing.PostgresServer;
import io.epochlog.testing.SinkDriver;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Tests which sinks wait for the replay into a table that another sink has left. */
@Tag("server")
final class FormerTableTest extends PostgresFixture {
  private final FakeCatalog catalog = new FakeCatalog();
  private PostgresServer server;
  private ConnectorOptions upsert;

  @BeforeEach
  void startServer() throws Exception {
    server = closeAfterTest(PostgresServer.startNew("fsync = off"));
    upsert = createOptions(server.getPort()).withOption("mode", "upsert");
  }

  @Test
  void waitsForASinkWithAnotherSpellingOfTheUrl() throws Exception {
    leaveTable(upsert, 2);

    assertWaits(
        submitJob(
            upsert.withOption("url", upsert.getString("url").replace("127.0.0.1", "localhost"))));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void waitsOnlyIfUnreadableProgressIsBehind(boolean isBehind) throws Exception {
    ConnectorOptions loader = createLoader(server, server.getPort()).withOption("mode", "upsert");
    leaveTable(upsert, isBehind ? 2 : 1).requestRewind();
    server.executeSql("GRANT ALL ON events TO loader");
    FakeJob later = submitJob(loader.withOption("progress_table", "own_progress"));

    if (isBehind) {
      assertWaits(later);
    } else {
      commitRow(later, 2);
      assertThat(queryColumn(server, "SELECT id FROM events ORDER BY id"))
          .containsExactly("1", "2");
    }
  }

  @Test
  void passesAPausedSinkInACopyOfItsDatabase() throws Exception {
    leaveTableAndCopyDatabase().pauseSink();

    commitRow(submitJob(upsert), 2);

    assertThat(queryColumn(server, "SELECT id FROM events ORDER BY id")).containsExactly("1", "2");
  }

  @Test
  void waitsForAPausedSinkAfterAMoveFromItsDatabase() throws Exception {
    leaveTableAndCopyDatabase().pauseSink();
    FakeJob later = submitJob(upsert.withOption("url", getProductionUrl()));
    later.updateSink(upsert);

    assertWaits(later);
  }

  @Test
  void passesTheSinkOfAnotherRoleWithATableOfTheSameName() throws Exception {
    ConnectorOptions loader = createLoader(server, server.getPort()).withOption("mode", "upsert");
    server.executeSql(
        "CREATE SCHEMA AUTHORIZATION loader; CREATE SCHEMA AUTHORIZATION CURRENT_USER");
    leaveTable(upsert, 2).requestRewind();

    commitRow(submitJob(loader), 2);

    assertThat(queryColumn(server, "SELECT id FROM loader.events")).containsExactly("2");
  }

  /** The database {@code postgres} then has the role of the copy. */
  private FakeJob leaveTableAndCopyDatabase() throws Exception {
    FakeJob former = leaveTable(upsert, 2);
    server.executeSql("CREATE DATABASE production TEMPLATE postgres");
    former.changeUrl(getProductionUrl());
    return former;
  }

  private String getProductionUrl() {
    return upsert.getString("url").replaceFirst("/postgres$", "/production");
  }

  /** Commits one row, and leaves the table after {@code rowCount} rows according to the log. */
  private FakeJob leaveTable(ConnectorOptions options, int rowCount) throws SinkException {
    FakeJob former = catalog.submitJob(SCHEMA, "a").addSink(options);
    commitRow(former, 1);
    former.leaveTable(options.withOption("table", "archive"), rowCount);
    return former;
  }

  private FakeJob submitJob(ConnectorOptions options) {
    return catalog.submitJob(SCHEMA, "b").addSink(options);
  }

  private static void assertWaits(FakeJob job) {
    assertThatThrownBy(() -> commitRow(job, 2)).hasMessageContaining("lacks rows that sink");
  }

  private static void commitRow(FakeJob job, int id) throws SinkException {
    try (SinkDriver driver = job.createDriver(0)) {
      driver.claimVnodes();
      driver.addRow(0, id).commitRows();
    }
  }
}
