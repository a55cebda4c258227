package io.epochlog.system.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.io.MoreFiles;
import io.epochlog.cli.cluster.LocalNode;
import io.epochlog.cli.verify.SinkDatabase;
import io.epochlog.core.feature.FeatureLevel;
import io.epochlog.rpc.proto.JobStatus;
import io.epochlog.rpc.tls.Role;
import io.epochlog.system.CardEventJob;
import io.epochlog.system.CardEventJob.TestSink;
import io.epochlog.system.TestCluster;
import io.epochlog.testing.PostgresServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * A loaded cluster of the previous release is upgraded node by node. One sink keeps up, another has
 * a backlog, and an embedded writer of that release runs throughout.
 */
class RollingUpgradeIT {
  private static final String PREVIOUS_VERSION = FeatureLevel.PREVIOUS + ".0";
  private static final String EMBEDDED_JOB =
      """
      name: embedded
      parallelism: 1
      backlog_cap: 1GiB
      schema: {columns: [{name: number, type: int64}]}
      source: {type: external}
      sinks: [{name: local, type: sqlite, path: embedded.db, table: numbers}]
      """;

  @AutoClose private final PostgresServer postgres = PostgresServer.startNew();

  @RegisterExtension
  final TestCluster cluster =
      new TestCluster(
          TestCluster.createMinimalLayout(2)
              .setNodeCount(Role.COORDINATOR, 3)
              .setNodeCount(Role.BLOB, 4));

  private final List<Process> childProcesses = new ArrayList<>();
  private PreviousRelease previous;

  RollingUpgradeIT() throws IOException {}

  @BeforeEach
  void replaceTheClusterWithOneOfThePreviousRelease() throws IOException {
    cluster.getCluster().killNodes();
    for (LocalNode node : cluster.getCluster().getNodes()) {
      if (Files.exists(node.getDataDirectory())) {
        MoreFiles.deleteRecursively(node.getDataDirectory());
      }
    }
    previous = PreviousRelease.buildRelease(cluster.getCluster().getClientConfigFile().getParent());
    previous.runCommand("cluster", "up", "--dir", previous.clusterDirectory().toString());
  }

  @AfterEach
  void killChildProcesses() {
    childProcesses.forEach(process -> process.destroyForcibly().onExit().join());
  }

  @Test
  void keepsEveryRowThroughADowngradeAndTheFinalization() throws Exception {
    Path directory = cluster.getDirectory();
    CardEventJob job =
        new CardEventJob(
            cluster,
            10_000,
            _ -> previous.runCommand("job", "submit", directory.resolve("job.yaml").toString()),
            TestSink.createOnPostgres("postgres", postgres),
            TestSink.createOnSqlite("digest", cluster));
    previous.runCommand("sink", "pause", TestCluster.JOB_NAME, "digest");
    previous.runCommand(
        "job",
        "submit",
        Files.writeString(directory.resolve("embedded.yaml"), EMBEDDED_JOB).toString());
    Process embeddedWriter = previous.startEmbeddedWriter();
    childProcesses.add(embeddedWriter);
    assertFinalizationIsRefused("runs release " + PREVIOUS_VERSION);

    killALeaderOfEachRelease();
    upgradeNodes(Role.COORDINATOR);
    upgradeNodes(Role.BLOB);
    assertFinalizationIsRefused(
        "Upgrade these nodes: worker-0 (%1$s), worker-1 (%1$s)".formatted(PREVIOUS_VERSION));
    upgradeNodes(Role.WORKER);

    for (LocalNode node : cluster.getCluster().getNodes().reversed()) {
      node.stopProcess();
      previous.startNode(node.getId().value());
      waitForNodes();
    }
    waitForProgress();

    for (Role role : List.of(Role.COORDINATOR, Role.BLOB, Role.WORKER)) {
      upgradeNodes(role);
    }
    assertThat(cluster.getAdmin().getFeatureLevel()).isEqualTo(FeatureLevel.PREVIOUS);
    cluster.runCommand("cluster", "finalize-upgrade");
    assertThat(cluster.runCommand("status")).contains("0.6.0 on 9/9 nodes; feature level 0.6");
    waitForProgress();
    assertPreviousReleaseIsRefused();

    assertThat(embeddedWriter.isAlive()).as("the embedded writer is running").isTrue();
    embeddedWriter.destroyForcibly().waitFor();
    assertThat(cluster.getJob().getBacklogRows()).isGreaterThan(100_000);
    previous.runCommand("sink", "resume", TestCluster.JOB_NAME, "digest");
    job.assertExactOutput();
    assertExactEmbeddedOutput();
  }

  /** The only member of the previous release leads, and later follows a leader that is killed. */
  private void killALeaderOfEachRelease() throws IOException {
    LocalNode previousLeader = getLeader();
    for (LocalNode node : cluster.getCluster().getNodes(Role.COORDINATOR)) {
      if (!node.getId().equals(previousLeader.getId())) {
        upgradeNode(node);
      }
    }
    waitForProgress();
    previousLeader.killProcess();
    waitForProgress();
    previous.startNode(previousLeader.getId().value());
    waitForNodes();
    assertFinalizationIsRefused(previousLeader.getId().value());

    LocalNode nextLeader = getLeader();
    nextLeader.killProcess();
    waitForProgress();
    nextLeader.startProcess();
    waitForNodes();
  }

  private void assertPreviousReleaseIsRefused() throws IOException, InterruptedException {
    for (String nodeId : List.of("worker-0", "blob-0")) {
      LocalNode node = cluster.getCluster().getNode(nodeId);
      node.stopProcess();
      previous.startNode(nodeId);
      String refusal =
          "%s runs release %s, which does not support".formatted(nodeId, PREVIOUS_VERSION);
      await()
          .atMost(Duration.ofMinutes(1))
          .untilAsserted(() -> assertThat(node.getLogFile()).content().contains(refusal));
      assertThat(cluster.runCommand("status")).contains(refusal);
      waitForProgress();
      upgradeNode(node);
    }
    LocalNode coordinator = cluster.getCluster().getNode("coordinator-0");
    coordinator.stopProcess();
    Path logFile = cluster.getDirectory().resolve("refused.log");
    childProcesses.add(previous.startCoordinator("coordinator-0", logFile));
    assertThat(childProcesses.getLast().waitFor(2, TimeUnit.MINUTES)).isTrue();
    assertThat(logFile)
        .content()
        .containsAnyOf("upgrade this coordinator", "snapshot has format version 6");
    upgradeNode(coordinator);
    waitForProgress();
  }

  private void assertFinalizationIsRefused(String expectedError) {
    TestCluster.CommandResult result = cluster.tryCommand("cluster", "finalize-upgrade");
    assertThat(result.exitCode()).isOne();
    assertThat(result.errors()).contains(expectedError);
  }

  private void assertExactEmbeddedOutput() throws SQLException {
    waitForEmbeddedJob("an empty backlog", job -> job.getBacklogRows() == 0);
    long rowCount = cluster.getAdmin().getJobStatus("embedded").getSavedRows();
    SinkDatabase database =
        SinkDatabase.createSqlite(cluster.getDirectory().resolve("embedded.db"));
    try (Connection connection = database.openConnection(database.urls().getFirst());
        Statement statement = connection.createStatement();
        ResultSet result =
            statement.executeQuery(
                "SELECT count(*), count(DISTINCT number), max(number) + 1 FROM numbers")) {
      assertThat(result.next()).isTrue();
      assertThat(List.of(result.getLong(1), result.getLong(2), result.getLong(3)))
          .containsOnly(rowCount);
    }
  }

  private LocalNode getLeader() {
    return cluster.getCluster().getNode(cluster.getAdmin().getStatus().getLeader());
  }

  private void upgradeNodes(Role role) throws IOException {
    for (LocalNode node : cluster.getCluster().getNodes(role)) {
      upgradeNode(node);
    }
    waitForProgress();
  }

  private void upgradeNode(LocalNode node) throws IOException {
    node.stopProcess();
    node.startProcess();
    waitForNodes();
  }

  private void waitForNodes() {
    cluster.waitForCheckpoints(1);
    cluster.waitForStatus(
        "every node up and healthy replication",
        status ->
            status.getUnderReplicatedBlobs() == 0
                && status.getNodesList().stream().allMatch(node -> node.getState().equals("up")));
  }

  /** Waits until a sink of each job has committed rows that were saved after this call. */
  private void waitForProgress() {
    for (JobStatus start : cluster.waitForStatus("a leader", _ -> true).getJobsList()) {
      cluster.waitForStatus(
          "progress of job " + start.getName(),
          status ->
              status.getJobsList().stream()
                  .filter(job -> job.getName().equals(start.getName()))
                  .flatMap(job -> job.getSinksList().stream())
                  .anyMatch(sink -> sink.getCommittedRows() > start.getSavedRows()));
    }
  }

  private void waitForEmbeddedJob(String description, Predicate<JobStatus> condition) {
    cluster.waitForStatus(
        description, _ -> condition.test(cluster.getAdmin().getJobStatus("embedded")));
  }
}
