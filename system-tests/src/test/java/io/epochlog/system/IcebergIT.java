package io.epochlog.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import io.epochlog.cli.cluster.LocalNode;
import io.epochlog.rpc.proto.ColumnMessage;
import io.epochlog.rpc.proto.JobStatus;
import io.epochlog.rpc.proto.UpdateJobRequest;
import io.epochlog.rpc.tls.Role;
import io.epochlog.testing.PostgresServer;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.Table;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Iceberg's own reader finds each row once and in order, after faults at each step of a commit. */
class IcebergIT {
  private static final String COMMITTER_PREFIX = "reader 0 on ";

  @RegisterExtension final TestCluster cluster = new TestCluster();
  @AutoClose private final PostgresServer postgres = PostgresServer.startNew();
  @AutoClose private IcebergJob job;

  IcebergIT() throws IOException {}

  @Test
  void commitsEachRowOnceThroughFaults() throws Exception {
    job =
        new IcebergJob(
            cluster, postgres, Map.of("rows_per_second", 5_000), Map.of("commit_interval", "1s"));
    job.waitForCommit();

    freezeCommitterInsideItsCommit();
    killLeaderDuringCommit();
    rescaleAndKillWorkerDuringCatalogOutage();
    rollTableBackAndForward();

    cluster.runCommand("job", "pause", TestCluster.JOB_NAME);
    cluster.waitForCheckpoints(2);
    job.waitForCommit();
    long snapshotId = job.loadTable().currentSnapshot().snapshotId();
    job.waitForCommit();
    assertThat(job.loadTable().currentSnapshot().snapshotId())
        .as("the snapshot after empty epochs")
        .isEqualTo(snapshotId);
    assertThat(job.loadTable().schema().findField("score")).isNotNull();
    job.assertExactOutput();
  }

  /** The frozen committer's update and its successor's both wait in the catalog, and then race. */
  private void freezeCommitterInsideItsCommit() throws Exception {
    LocalNode committer;
    try (Connection _ = blockCommits()) {
      // The sink task may have moved since any status that has named its worker.
      committer =
          await()
              .atMost(Duration.ofMinutes(2))
              .until(this::findBlockedWorker, Optional::isPresent)
              .orElseThrow();
      committer.freezeProcess();
      waitForBlockedCommits(2);
    }
    job.waitForCommit();
    committer.resumeProcess();
    job.waitForCommit();
  }

  /** The commit succeeds while no leader can record it. */
  private void killLeaderDuringCommit() throws Exception {
    LocalNode leader = cluster.getCluster().getNode(cluster.getAdmin().getStatus().getLeader());
    try (Connection _ = blockCommits()) {
      waitForBlockedCommits(1);
      leader.killProcess();
    }
    job.waitForCommit();
    leader.startProcess();
  }

  private void rescaleAndKillWorkerDuringCatalogOutage() throws Exception {
    LocalNode committer = findCommitter();
    postgres.stopImmediately();
    cluster.waitForJob("an error", status -> status.getSinks(0).getState().equals("retrying"));
    cluster.runCommand("job", "rescale", TestCluster.JOB_NAME, "--parallelism", "250");
    cluster
        .getAdmin()
        .updateJob(
            UpdateJobRequest.newBuilder()
                .setJobName(TestCluster.JOB_NAME)
                .setAddedColumn(ColumnMessage.newBuilder().setName("score").setType("float64"))
                .build());
    committer.killProcess();
    JobStatus dark = cluster.waitForCheckpoints(4);
    postgres.start();
    job.waitForCommit();
    committer.startProcess();

    long snapshotCount =
        Streams.stream(job.loadTable().snapshots())
            .filter(snapshot -> snapshot.schemaId() > 0)
            .count();
    assertThat(snapshotCount)
        .as("snapshots for the epochs of the outage and later ones")
        .isLessThan(cluster.getJob().getCommittedEpoch() - dark.getSinks(0).getTruncatedEpoch());
  }

  private void rollTableBackAndForward() {
    Table table = job.loadTable();
    long earlierId = table.currentSnapshot().parentId();
    table.manageSnapshots().rollbackTo(earlierId).commit();
    cluster.waitForJob(
        "a stopped sink",
        status ->
            status.getSinks(0).getState().equals("stopped")
                && status.getSinks(0).getLastError().contains("behind the truncation point"));
    table.refresh();
    assertThat(table.currentSnapshot().snapshotId()).isEqualTo(earlierId);

    Snapshot latest =
        Collections.max(
            Lists.newArrayList(table.snapshots()),
            Comparator.comparingLong(Snapshot::sequenceNumber));
    table.manageSnapshots().setCurrentSnapshot(latest.snapshotId()).commit();
    job.waitForCommit();
  }

  /** The committer is the first reader's sink task, which the status names while it stages rows. */
  private LocalNode findCommitter() {
    String reader =
        cluster
            .waitForJob(
                "an open phase",
                status ->
                    status.getSinks(0).getWaitingForCount() > 0
                        && status.getSinks(0).getWaitingFor(0).startsWith(COMMITTER_PREFIX))
            .getSinks(0)
            .getWaitingFor(0);
    return cluster.getCluster().getNode(reader.substring(COMMITTER_PREFIX.length()));
  }

  /** Returns the worker that has the socket of a statement which waits for a lock. */
  private Optional<LocalNode> findBlockedWorker() throws SQLException, IOException {
    String portSuffix;
    try (Connection connection = postgres.openConnection();
        Statement statement = connection.createStatement()) {
      ResultSet rows =
          statement.executeQuery(
              "SELECT client_port FROM pg_stat_activity WHERE wait_event_type = 'Lock'");
      if (!rows.next()) {
        return Optional.empty();
      }
      portSuffix = ":%04X".formatted(rows.getInt(1));
    }
    String serverSuffix = ":%04X".formatted(URI.create(postgres.getUrl().substring(5)).getPort());
    Set<Path> sockets = new HashSet<>();
    for (Path table : List.of(Path.of("/proc/net/tcp"), Path.of("/proc/net/tcp6"))) {
      for (String line : Files.exists(table) ? Files.readAllLines(table) : List.<String>of()) {
        List<String> fields = Splitter.on(' ').omitEmptyStrings().splitToList(line);
        if (fields.get(1).endsWith(portSuffix) && fields.get(2).endsWith(serverSuffix)) {
          sockets.add(Path.of("socket:[" + fields.get(9) + "]"));
        }
      }
    }
    for (LocalNode worker : cluster.getCluster().getNodes(Role.WORKER)) {
      long processId = worker.findProcess().orElseThrow().pid();
      try (Stream<Path> descriptors = Files.list(Path.of("/proc/" + processId + "/fd"))) {
        if (descriptors.anyMatch(descriptor -> isLinkedTo(descriptor, sockets))) {
          return Optional.of(worker);
        }
      }
    }
    return Optional.empty();
  }

  private static boolean isLinkedTo(Path descriptor, Set<Path> targets) {
    try {
      return targets.contains(Files.readSymbolicLink(descriptor));
    } catch (IOException _) {
      // The worker has closed it since the listing.
      return false;
    }
  }

  /** Locks the table's catalog entry against updates, until the result is closed. */
  private Connection blockCommits() throws SQLException {
    Connection connection = postgres.openConnection();
    connection.setAutoCommit(false);
    try (Statement statement = connection.createStatement()) {
      statement.execute("SELECT 1 FROM iceberg_tables FOR UPDATE");
    }
    return connection;
  }

  private void waitForBlockedCommits(int count) throws SQLException {
    try (Connection connection = postgres.openConnection();
        Statement statement = connection.createStatement()) {
      await()
          .atMost(Duration.ofMinutes(2))
          .until(
              () -> {
                ResultSet rows =
                    statement.executeQuery(
                        "SELECT count(*) FROM pg_stat_activity WHERE wait_event_type = 'Lock'");
                return rows.next() && rows.getInt(1) >= count;
              });
    }
  }
}
