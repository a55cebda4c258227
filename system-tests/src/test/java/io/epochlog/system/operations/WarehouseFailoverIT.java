package io.epochlog.system.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.epochlog.connector.sql.Statements;
import io.epochlog.system.TestCluster;
import io.epochlog.testing.PostgresServer;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.postgresql.util.PSQLException;

/** A streaming standby that lacks the last commits is promoted, and no operator acts. */
class WarehouseFailoverIT {
  @RegisterExtension
  final TestCluster cluster = new TestCluster(TestCluster.createMinimalLayout(2));

  @Test
  void endsExactAfterAnOutageThatOutlastsTheRetention() throws Exception {
    try (PostgresServer primary = PostgresServer.startNew();
        PostgresServer standby = primary.startStandby()) {
      NumberedJob job =
          new NumberedJob(cluster, 100_000, "retention: 10s", getUrl(primary, standby), "events");
      cluster.waitForCheckpoints(70);
      stopReplication(standby);
      job.waitForCommits();
      primary.stopImmediately();
      // A new generation closes the open blobs, so that only the retention keeps their rows.
      cluster.runCommand("job", "rescale", "events", "--parallelism", "3");
      cluster.waitForCheckpoints(75);
      assertThat((long) NumberedJob.readIds(standby, "events").size())
          .isLessThan(cluster.getJob().getSinks(0).getCommittedRows());

      standby.promoteStandby();
      job.waitForCommits();
      assertThat(cluster.getAdmin().getStatus().getEventsList())
          .anyMatch(event -> event.getMessage().contains("failed over to timeline 2"));

      // The former primary returns as the first host, and restarted workers connect again.
      primary.start();
      List<Long> formerIds = NumberedJob.readIds(primary, "events");
      cluster.killAndRestartNode("worker-0");
      cluster.killAndRestartNode("worker-1");
      job.waitForCommits();
      standby.stop();
      cluster.waitForJob(
          "a refused former primary",
          status -> status.getSinks(0).getLastError().contains("is on timeline 1"));
      standby.start();

      NumberedJob.assertEachIdOnce(standby, "events", job.pauseAndDrain());
      assertThat(NumberedJob.readIds(primary, "events")).isEqualTo(formerIds);
    }
  }

  @Test
  void refillsAStandbyThatLacksEvenTheTablesOfAFinishedJob() throws Exception {
    try (PostgresServer primary = PostgresServer.startNew();
        PostgresServer standby = primary.startStandby()) {
      stopReplication(standby);
      new NumberedJob(cluster, 1000, "", getUrl(primary, standby), "events");
      cluster.runCommand("job", "wait", "events");
      primary.stopImmediately();
      standby.promoteStandby();

      await()
          .atMost(Duration.ofMinutes(1))
          .ignoreException(PSQLException.class)
          .untilAsserted(() -> NumberedJob.assertEachIdOnce(standby, "events", 1000));
      cluster.runCommand("job", "wait", "events");
    }
  }

  @Test
  void failsJobWaitAndKeepsTheRowsWhileAStandbyIsUnreachable() throws Exception {
    try (PostgresServer primary = PostgresServer.startNew();
        PostgresServer standby = primary.startStandby()) {
      stopReplication(standby);
      standby.stop();
      new NumberedJob(cluster, 1000, "retention: 1s", getUrl(primary, standby), "events");
      cluster.waitForJob(
          "rows on a possible former primary",
          status ->
              status.getState().equals("finished") && status.getSinks(0).getHostUnreachable());
      assertThatThrownBy(() -> cluster.runCommand("job", "wait", "events"))
          .hasMessageContaining("former primary");

      primary.stopImmediately();
      standby.start();
      standby.promoteStandby();

      await()
          .atMost(Duration.ofMinutes(1))
          .ignoreException(PSQLException.class)
          .untilAsserted(() -> NumberedJob.assertEachIdOnce(standby, "events", 1000));
      cluster.runCommand("job", "wait", "events");
    }
  }

  /** The sink tasks of a sink's first generation are assigned before any timeline is recorded. */
  @Test
  void leavesAFormerPrimaryThatWasReplacedBeforeTheJobStarted() throws Exception {
    try (PostgresServer primary = PostgresServer.startNew();
        PostgresServer standby = primary.startStandby()) {
      primary.stopImmediately();
      standby.promoteStandby();
      NumberedJob job = new NumberedJob(cluster, 100_000, "", getUrl(primary, standby), "events");
      job.waitForCommits();
      primary.start();
      standby.stop();
      cluster.waitForJob(
          "a refused former primary",
          status -> status.getSinks(0).getLastError().contains("is on timeline 1"));
      standby.start();

      NumberedJob.assertEachIdOnce(standby, "events", job.pauseAndDrain());
    }
  }

  static String getUrl(PostgresServer primary, PostgresServer standby) {
    return "jdbc:postgresql://127.0.0.1:%d,127.0.0.1:%d/postgres"
        .formatted(primary.getPort(), standby.getPort());
  }

  static void stopReplication(PostgresServer standby) throws SQLException {
    standby.executeSql("ALTER SYSTEM SET primary_conninfo = ''");
    standby.executeSql("SELECT pg_reload_conf()");
    try (Connection connection = standby.openConnection()) {
      await()
          .until(
              () ->
                  Statements.queryRows(
                          connection, "SELECT pid FROM pg_stat_wal_receiver", row -> row.getInt(1))
                      .isEmpty());
    }
  }
}
