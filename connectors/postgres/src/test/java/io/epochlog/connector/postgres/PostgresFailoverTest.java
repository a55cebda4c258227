package io.epochlog.connector.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.SinkConnection;
import io.epochlog.client.connector.StoreIdentity;
import io.epochlog.client.connector.VnodeProgress;
import io.epochlog.testing.BlackHoleProxy;
import io.epochlog.testing.ExpectedFailure;
import io.epochlog.testing.PostgresServer;
import io.epochlog.testing.SinkDriver;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Tests which server of a URL with several hosts gets the rows. */
@Tag("server")
final class PostgresFailoverTest extends PostgresFixture {
  private static final String HIDE_TIMELINE_SQL =
      "REVOKE EXECUTE ON FUNCTION pg_control_system() FROM PUBLIC";

  private PostgresServer primary;

  @BeforeEach
  void startPrimary() throws IOException {
    primary = closeAfterTest(PostgresServer.startNew("fsync = off"));
  }

  @Test
  void leavesARunningPrimaryForItsPromotedStandby() throws Exception {
    openDriver(createOptions(primary.getPort()), 1).addRow(0, 1).commitRows();
    PostgresServer standby = startStandby();
    ConnectorOptions options = createOptions(primary.getPort(), standby.getPort());
    SinkConnection connection = openDriver(options, 1).getConnection();
    assertThat(connection.readClaimedProgress()).isNotEmpty();
    waitUntil(
        () -> !connection.readClaimedProgress().isEmpty() && !connection.isFailoverSuspected());

    standby.promoteStandby();

    waitUntil(() -> connection.readClaimedProgress().isEmpty());
    openDriver(options, 1).addRow(0, 2).commitRows();
    assertThat(queryColumn(standby, "SELECT id FROM events")).containsExactly("1", "2");
    assertThat(queryColumn(primary, "SELECT id FROM events")).containsExactly("1");
    primary.executeSql("TRUNCATE events");
    assertThat(createSink(options).isTargetEmpty()).as("a check of the command line").isFalse();
  }

  @Test
  void noticesAPromotionAfterThePasswordFileHasChanged(@TempDir Path directory) throws Exception {
    primary.executeSql(
        "CREATE ROLE loader LOGIN PASSWORD 'first'; GRANT ALL ON SCHEMA public TO PUBLIC");
    Path passwordFile = Files.writeString(directory.resolve("password"), "first\n");
    PostgresServer standby = startStandby();
    ConnectorOptions options =
        createOptions(primary.getPort(), standby.getPort())
            .withOption("user", "loader")
            .withOption("password_file", passwordFile.toString());
    SinkConnection connection = openDriver(options, 1).getConnection();
    primary.executeSql("ALTER ROLE loader PASSWORD 'second'; CREATE TABLE rotated ()");
    waitUntil(
        () -> !queryColumn(standby, "SELECT 1 FROM pg_class WHERE relname = 'rotated'").isEmpty());
    Files.writeString(passwordFile, "second\n");

    standby.promoteStandby();

    waitUntil(() -> connection.readClaimedProgress().isEmpty());
  }

  @Test
  void skipsAReadOnlyFormerPrimaryThatHidesItsTimeline() throws Exception {
    ConnectorOptions loader = createLoader(primary);
    primary.executeSql(HIDE_TIMELINE_SQL);
    PostgresServer standby = startStandby();
    standby.promoteStandby();
    ConnectorOptions options =
        loader.withOption(
            "url", createOptions(primary.getPort(), standby.getPort()).getList("url").getFirst());
    assertThatThrownBy(() -> openDriver(options, 1))
        .hasMessageContainingAll("both accept writes", "pg_control_system()");

    primary.executeSql("ALTER ROLE loader SET default_transaction_read_only = on");

    SinkDriver driver = openDriver(options, 1);
    driver.addRow(0, 1).commitRows();
    assertThat(queryColumn(standby, "SELECT id FROM events")).containsExactly("1");
    StoreIdentity store = driver.getConnection().identifyStore();
    ExpectedFailure.assertFailsWith(
        "the timeline, without which a rewind needs an operator",
        () ->
            assertThat(store.timeline())
                .as("the timeline, without which a rewind needs an operator")
                .isEqualTo(2));
  }

  @Test
  void distinguishesStandbysThatArePromotedToOneTimeline() throws Exception {
    PostgresServer first = startStandby();
    PostgresServer second = startStandby();
    first.promoteStandby();
    ConnectorOptions options = createOptions(first.getPort(), second.getPort());
    SinkConnection connection = openDriver(options, 1).getConnection();
    StoreIdentity firstStore = connection.identifyStore();

    second.promoteStandby();

    waitUntil(() -> connection.readClaimedProgress().isEmpty());
    assertThatThrownBy(() -> openDriver(options, 1))
        .hasMessageContainingAll(
            ":" + first.getPort(), ":" + second.getPort(), "both are on timeline 2");
    ConnectorOptions aliases = createOptions(first.getPort(), first.getPort());
    assertThat(openDriver(aliases, 1).getConnection().identifyStore()).isEqualTo(firstStore);
    first.stop();
    StoreIdentity secondStore = openDriver(options, 1).getConnection().identifyStore();
    assertThat(secondStore.timelineId()).isNotEmpty().isNotEqualTo(firstStore.timelineId());
    ExpectedFailure.assertFailsWith(
        "to be greater than",
        () ->
            assertThat(secondStore.timeline())
                .as("the order of the promotions")
                .isGreaterThan(firstStore.timeline()));
  }

  @Test
  void confirmsNothingWhileAHostHasNotReturnedFromAnOutage() throws Exception {
    PostgresServer standby = startStandby();
    standby.promoteStandby();
    BlackHoleProxy proxy = closeAfterTest(new BlackHoleProxy(standby.getPort()));
    proxy.abandonConnections();
    SinkDriver driver = openDriver(createOptions(primary.getPort(), proxy.getPort()), 1);
    assertThat(driver.getConnection().isFailoverSuspected()).isTrue();

    driver.addRow(0, 1).commitRows();
    assertThat(driver.getConnection().hasUnreachableHost()).isTrue();

    proxy.resumeForwarding();
    waitUntil(() -> driver.getConnection().readClaimedProgress().isEmpty());
  }

  @Test
  void suspectsAStoppedStandbyButNoStoppedFormerPrimary() throws Exception {
    PostgresServer standby = startStandby();
    ConnectorOptions options = createOptions(primary.getPort(), standby.getPort());
    SinkConnection connection = openDriver(options, 1).getConnection();
    waitUntil(
        () -> !connection.readClaimedProgress().isEmpty() && !connection.hasUnreachableHost());

    standby.stop();
    waitUntil(() -> !connection.readClaimedProgress().isEmpty() && connection.hasUnreachableHost());

    standby.start();
    primary.stop();
    standby.promoteStandby();
    assertThat(openDriver(options, 1).getConnection().hasUnreachableHost()).isFalse();
  }

  @Test
  void reportsACommitThatWaitsForASynchronousStandby() throws Exception {
    primary.executeSql("ALTER SYSTEM SET synchronous_standby_names = 'absent'");
    primary.stop();
    primary.start();
    SinkDriver blocked = createDriver(createOptions(primary.getPort()), 1);
    AtomicReference<String> cause = new AtomicReference<>("");
    blocked.getConnection().setWaitListener(cause::set);
    FutureTask<List<VnodeProgress>> claim = new FutureTask<>(blocked::claimVnodes);
    Thread.startVirtualThread(claim);

    waitUntil(() -> cause.get().contains(primary.getPort() + " waits for a synchronous standby"));
    blocked.getConnection().abort();
    assertThatThrownBy(claim::get).hasMessageContaining("aborted");
  }

  @Test
  void suspectsNoStandbyThatAcceptsNoQueries() throws Exception {
    primary.executeSql("ALTER SYSTEM SET hot_standby = off");
    PostgresServer standby = startStandby();
    ConnectorOptions options = createOptions(primary.getPort(), standby.getPort());
    SinkConnection connection = openDriver(options, 1).getConnection();

    assertThat(connection.readClaimedProgress()).isNotEmpty();
    assertThat(connection.hasUnreachableHost()).isFalse();

    standby.promoteStandby();
    waitUntil(() -> connection.readClaimedProgress().isEmpty());
  }

  @Test
  void letsSlowStatementFinishIfAStandbyIsTheFirstHost() throws Exception {
    SinkDriver driver = openDriver(createOptions(startStandby().getPort(), primary.getPort()), 1);
    primary.executeSql(
        """
        CREATE FUNCTION delay_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM pg_sleep(5); RETURN NEW; END';
        CREATE TRIGGER on_row BEFORE INSERT ON events FOR EACH ROW EXECUTE FUNCTION delay_row()
        """);

    driver.addRow(0, 1).commitRows();

    assertThat(queryColumn(primary, "SELECT id FROM events")).containsExactly("1");
  }

  @Test
  void endsCallToASilentPrimaryOnceItsStandbyIsPromoted() throws Exception {
    PostgresServer standby = startStandby();
    BlackHoleProxy proxy = closeAfterTest(new BlackHoleProxy(primary.getPort()));
    SinkDriver driver =
        openDriver(
            createOptions(proxy.getPort(), standby.getPort()).withOption("timeout", "10m"), 1);
    proxy.abandonConnections();
    standby.promoteStandby();

    assertThatThrownBy(driver.addRow(0, 1)::commitRows)
        .hasMessageContaining("the connection is broken");
  }

  @Test
  void findsAPrimaryThatReturnsWhileAnotherHostIsSilent() throws Exception {
    BlackHoleProxy silent = closeAfterTest(new BlackHoleProxy(primary.getPort()));
    silent.abandonConnections();
    primary.stop();
    ConnectorOptions options = createOptions(primary.getPort(), silent.getPort());
    // The silent host then outlasts the test, and does not end the claim first.
    String url = options.getList("url").getFirst() + "?sslmode=disable&socketTimeout=600";
    SinkDriver driver = createDriver(options.withOption("url", url), 1);
    FutureTask<List<VnodeProgress>> claim = new FutureTask<>(driver::claimVnodes);
    Thread.startVirtualThread(claim);

    primary.start();

    assertThat(claim.get()).hasSize(1);
  }

  @Test
  void reportsRowsWhoseProgressWasDropped() throws Exception {
    ConnectorOptions options = createOptions(primary.getPort());
    openDriver(options, 1).addRow(0, 1).commitRows();
    primary.executeSql("DROP TABLE epochlog_progress");
    SinkConnection connection = createDriver(options, 1).getConnection();
    connection.claimVnodes(List.of(VnodeProgress.createMissing(0)));
    assertThat(connection.hasRowsWithoutProgress()).isTrue();

    primary.executeSql("TRUNCATE events");
    assertThat(connection.hasRowsWithoutProgress()).isFalse();
  }

  private PostgresServer startStandby() throws IOException {
    return closeAfterTest(primary.startStandby());
  }

  private static void waitUntil(Callable<Boolean> condition) {
    await().atMost(Duration.ofMinutes(1)).until(condition);
  }
}
