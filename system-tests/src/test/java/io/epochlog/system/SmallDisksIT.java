package io.epochlog.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.primitives.Longs;
import io.epochlog.cli.cluster.LocalClusterOptions;
import io.epochlog.cli.cluster.LocalNode;
import io.epochlog.cli.verify.CheckResult;
import io.epochlog.cli.verify.DigestChecker;
import io.epochlog.cli.verify.GeneratorJob;
import io.epochlog.client.embedded.Checkpoint;
import io.epochlog.client.embedded.LogClient;
import io.epochlog.client.embedded.LogWriter;
import io.epochlog.core.row.Operation;
import io.epochlog.rpc.proto.JobStatus;
import io.epochlog.rpc.proto.NodeStatus;
import io.epochlog.rpc.tls.Role;
import io.epochlog.system.CardEventJob.TestSink;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Runs unthrottled jobs on blob nodes that they fill within seconds. */
@Timeout(600)
@Tag("wall-clock")
class SmallDisksIT {
  private static final long NODE_BYTES = 96L << 20;
  private static final Duration WAIT_TIMEOUT = Duration.ofMinutes(2);

  /** A job writes at most its disk limit within its retention, which short disks do not release. */
  private static final String SHORT_RETENTION = "1s";

  @RegisterExtension
  final TestCluster cluster =
      new TestCluster(
          new LocalClusterOptions()
              .setNodeCount(Role.COORDINATOR, 1)
              .setNodeCount(Role.BLOB, 5)
              .setNodeCount(Role.WORKER, 2));

  private final Map<String, Process> blobProcesses = new HashMap<>();
  private final Map<String, GeneratorJob> jobs = new HashMap<>();

  @BeforeEach
  void startFourSmallBlobNodes() throws IOException {
    for (LocalNode node : cluster.getCluster().getNodes(Role.BLOB)) {
      node.killProcess();
    }
    for (int index = 0; index < 4; index++) {
      startBlobNode("blob-" + index);
    }
    await()
        .atMost(WAIT_TIMEOUT)
        .untilAsserted(
            () ->
                assertThat(listUpBlobNodes())
                    .hasSize(4)
                    .allMatch(node -> node.getFreeBytes() == NODE_BYTES));
    cluster.runCommand("node", "remove", "blob-4");
  }

  @AfterEach
  void stopBlobNodes() {
    blobProcesses.values().forEach(process -> process.destroyForcibly().onExit().join());
  }

  @Test
  void jobsWithHealthySinksWriteSeveralTimesTheDiskSpace() throws Exception {
    assertThat(submitJob("internal", "32MiB", SHORT_RETENTION)).isEmpty();
    JobStatus internal = waitForJob("internal", job -> job.getSavedBytes() > 4 * NODE_BYTES);
    assertThat(internal.getGeneration()).as("no recovery was needed").isOne();
    assertExactOutput("internal");
    cluster.dropDeliveredJob("internal");

    cluster.submitJob(
        """
        name: external
        parallelism: 1
        backlog_cap: 1GiB
        retention: %s
        schema: {columns: [{name: payload, type: bytes}]}
        source: {type: external}
        sinks: [{name: sink, type: sqlite, path: external.db, table: events}]
        """
            .formatted(SHORT_RETENTION));
    long rowCount = writeExternalCheckpoints();
    waitForJob("external", job -> job.getSinks(0).getCommittedRows() == rowCount);
  }

  @Test
  void throttlesAJobUntilItsDefaultRetentionHasPassed() throws Exception {
    long startNanos = System.nanoTime();
    submitJob("retaining", "32MiB", "60s");
    waitForJob(
        "retaining", job -> job.getBackpressured() && job.getRetainedBytes() > 0.9 * NODE_BYTES);

    waitForJob("retaining", job -> job.getSavedBytes() > 1.5 * NODE_BYTES);

    assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
        .as("no row is released early")
        .isGreaterThan(Duration.ofSeconds(60));
    assertExactOutput("retaining");
  }

  @Test
  void oneBacklogLeavesOtherJobsRunningWhileNodesAreLostAndAdded() throws Exception {
    assertThat(submitJob("stalled", "1GiB", "60s"))
        .contains("the backlog caps exceed the disk space");
    cluster.runCommand("sink", "pause", "stalled", "stalled");
    waitForJob("stalled", job -> job.getBackpressured() && job.getSavedBytes() > 0.98 * NODE_BYTES);

    submitJob("healthy", "16MiB", SHORT_RETENTION);
    waitForIngest("healthy", 16L << 20);
    assertThat(cluster.runCommand("status"))
        .contains("limited by disk space")
        .containsPattern("below the backlog_cap of 16.0 MiB: job stalled holds");
    assertThat(cluster.runCommand("status", "--json")).contains("\"disk_holder\":\"stalled\"");

    blobProcesses.get("blob-0").destroyForcibly().onExit().join();
    await()
        .atMost(WAIT_TIMEOUT)
        .untilAsserted(
            () ->
                assertThat(cluster.runCommand("status"))
                    .containsPattern("repair error +disk full"));
    waitForIngest("healthy", 4L << 20);
    assertThat(listUpBlobNodes()).allMatch(node -> node.getFreeBytes() >= NODE_BYTES / 10);

    long stalledBytes = cluster.getAdmin().getJobStatus("stalled").getSavedBytes();
    startBlobNode("blob-0");
    startBlobNode("blob-4");
    cluster.runCommand("job", "set", "healthy", "--backlog-cap", "4MiB");
    waitForJob("stalled", job -> job.getSavedBytes() > stalledBytes + NODE_BYTES / 10);
    await()
        .atMost(WAIT_TIMEOUT)
        .untilAsserted(
            () -> {
              assertThat(cluster.getAdmin().getStatus().getUnderReplicatedBlobs()).isZero();
              assertThat(listUpBlobNodes())
                  .hasSize(5)
                  .allSatisfy(
                      node ->
                          assertThat((double) node.getUsedBytes() / NODE_BYTES)
                              .isBetween(0.6, 0.8));
            });
    cluster.runCommand("sink", "resume", "stalled", "stalled");
    assertExactOutput("stalled");
    assertExactOutput("healthy");
  }

  private void startBlobNode(String nodeId) throws IOException {
    Path configFile =
        cluster.getCluster().getClientConfigFile().resolveSibling("nodes/" + nodeId + "/node.yaml");
    blobProcesses.put(
        nodeId,
        Programs.createCommandProcess(
                "blob", "--config", configFile.toString(), "--capacity", Long.toString(NODE_BYTES))
            .redirectErrorStream(true)
            .redirectOutput(
                ProcessBuilder.Redirect.appendTo(
                    cluster.getCluster().getNode(nodeId).getLogFile().toFile()))
            .start());
  }

  private List<NodeStatus> listUpBlobNodes() {
    return cluster.getAdmin().getStatus().getNodesList().stream()
        .filter(node -> node.getRole().equals("blob") && node.getState().equals("up"))
        .toList();
  }

  /** Submits an unthrottled job whose sink has the job's name, and returns the warnings. */
  private String submitJob(String name, String backlogCap, String retention) throws IOException {
    Path jobFile = cluster.getDirectory().resolve(name + ".yaml");
    jobs.put(
        name,
        GeneratorJob.create(
            jobFile,
            Map.ofEntries(
                Map.entry("name", name),
                Map.entry("parallelism", 2),
                Map.entry("vnodes", 16),
                Map.entry("checkpoint_interval", "100ms"),
                Map.entry("backlog_cap", backlogCap),
                Map.entry("retention", retention),
                Map.entry("source", Map.of("type", "generator")),
                Map.entry(
                    "sinks", List.of(TestSink.createOnSqlite(name, cluster).createJobFields())))));
    TestCluster.CommandResult result = cluster.tryCommand("job", "submit", jobFile.toString());
    assertThat(result.exitCode()).as(result.errors()).isZero();
    return result.errors();
  }

  /** Commits twice the space of a node, and returns the number of rows. */
  private long writeExternalCheckpoints() throws Exception {
    Path configFile = cluster.getCluster().getClientConfigFile().resolveSibling("writer.yaml");
    SplittableRandom random = new SplittableRandom(1);
    byte[] payload = new byte[16 << 10];
    long rowCount = 2 * NODE_BYTES / payload.length;
    try (LogClient log = LogClient.connect(configFile, "external");
        LogWriter writer = log.openWriter()) {
      Checkpoint checkpoint = log.getInitialCheckpoint();
      for (long written = 1; written <= rowCount; written++) {
        random.nextBytes(payload);
        writer.writeRow(Operation.INSERT, row -> row.setBytes(0, payload));
        if (written % 1024 == 0) {
          checkpoint = log.createCheckpoint(checkpoint, List.of(writer.stageCut()));
          log.commitCheckpoint(checkpoint);
        }
      }
    }
    return rowCount;
  }

  private JobStatus waitForJob(String name, Predicate<JobStatus> condition) {
    return await()
        .atMost(WAIT_TIMEOUT)
        .until(() -> cluster.getAdmin().getJobStatus(name), condition);
  }

  private void waitForIngest(String name, long byteCount) {
    long savedBytes = cluster.getAdmin().getJobStatus(name).getSavedBytes();
    waitForJob(name, job -> job.getSavedBytes() >= savedBytes + byteCount);
  }

  private void assertExactOutput(String name) throws SQLException {
    cluster.runCommand("job", "pause", name);
    long pausedEpoch = cluster.getAdmin().getJobStatus(name).getCommittedEpoch();
    waitForJob(
        name,
        job ->
            job.getCommittedEpoch() > pausedEpoch + 3
                && job.getLastCheckpoint().getRowCount() == 0
                && job.getBacklogRows() == 0);
    CheckResult result =
        DigestChecker.checkTable(
            TestSink.createOnSqlite(name, cluster).database(),
            CardEventJob.TABLE,
            jobs.get(name).source().getGenerator(),
            Longs.toArray(cluster.getAdmin().getDetailedJobStatus(name).getNextSequencesList()));
    assertThat(result.problems()).isEmpty();
    assertThat(result.rowCount()).isPositive();
  }
}
