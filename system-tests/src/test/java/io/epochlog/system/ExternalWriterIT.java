package io.epochlog.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.client.embedded.Checkpoint;
import io.epochlog.client.embedded.LogClient;
import io.epochlog.client.embedded.LogWriter;
import io.epochlog.core.row.Operation;
import io.epochlog.core.row.RowBatch;
import io.epochlog.rpc.proto.JobStatus;
import io.epochlog.rpc.proto.UpdateJobRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Writes a job through the blocking API, with the test's own checkpoints, while nodes fail. */
@Timeout(600)
class ExternalWriterIT {
  private static final String JOB =
      """
      name: events
      parallelism: 2
      backlog_cap: 1GiB
      schema:
        columns:
          - {name: id, type: int64}
      source: {type: external}
      sinks:
        - {name: local, type: sqlite, path: output.db, table: events}
      """;

  @RegisterExtension final TestCluster cluster = new TestCluster();

  private final RandomGenerator random = new SplittableRandom(1);

  @Test
  void pendingCommitSurvivesFailuresAndTheCapBlocksOnlyRows() throws Exception {
    Path jobFile = cluster.getDirectory().resolve("job.yaml");
    Files.writeString(jobFile, JOB.replace("external}", "external, path: input}"));
    assertThat(cluster.tryCommand("job", "submit", jobFile.toString()).errors())
        .contains("unknown key \"path\"");
    cluster.runCommand("job", "submit", Files.writeString(jobFile, JOB).toString());
    cluster.runCommand("sink", "pause", "events", "local");
    Path configFile = cluster.getCluster().getClientConfigFile().resolveSibling("writer.yaml");
    assertThatThrownBy(() -> LogClient.connect(configFile, "evnets"))
        .hasMessageContaining("the jobs are [events]");

    try (LogClient log = LogClient.connect(configFile, TestCluster.JOB_NAME)) {
      Checkpoint pending = stageThroughFailures(log);
      cluster.waitForJob("the staged rows", job -> job.getStagedRows() == 2000);
      assertThat(cluster.tryCommand("status").output()).containsPattern("staged +2,000 rows");
      assertThat(cluster.getAdmin().listBlobs(cluster.getJob()))
          .as("what log verify checks")
          .isNotEmpty();
      log.restoreCheckpoint(Checkpoint.fromBytes(pending.toBytes()));

      long rowCount = 2000 + writeUpToTheCap(log, pending);

      cluster.waitForJob("delivery", job -> job.getSinks(0).getCommittedRows() == rowCount);
      assertThatThrownBy(() -> log.restoreCheckpoint(pending))
          .hasMessageContaining("has already committed epoch 2");
    }
    cluster.dropDeliveredJob("events");
  }

  private Checkpoint stageThroughFailures(LogClient log) throws Exception {
    try (LogWriter writer = log.openWriter()) {
      writeRows(writer, 999);
      assertThatThrownBy(() -> writer.writeRows(createBatch(log, writer.getVnodes().end())))
          .hasMessageContaining("outside the writer's");
      writer.writeRows(createBatch(log, 0));
      writer.stageCut();
      assertThatThrownBy(() -> writer.writeRow(Operation.INSERT, row -> row.setString(0, "text")))
          .hasMessageContaining("id");
      cluster.getCluster().getNode(cluster.getAdmin().getStatus().getLeader()).killProcess();
      cluster.getCluster().getNode("blob-0").killProcess();
      writeRows(writer, 1000);
      Checkpoint pending =
          log.createCheckpoint(log.getInitialCheckpoint(), List.of(writer.stageCut()));
      writeRows(writer, 10);
      return pending;
    }
  }

  /** Returns the number of rows that it has committed. */
  private long writeUpToTheCap(LogClient log, Checkpoint previous) throws Exception {
    cluster
        .getAdmin()
        .updateJob(
            UpdateJobRequest.newBuilder()
                .setJobName(TestCluster.JOB_NAME)
                .setBacklogCapBytes(1 << 20)
                .build());
    try (LogWriter writer = log.openWriter()) {
      AtomicLong rowCount = new AtomicLong();
      try (ExecutorService thread = Executors.newSingleThreadExecutor()) {
        Future<?> writing =
            thread.submit(
                () -> {
                  while (true) {
                    writeRows(writer, 1);
                    rowCount.incrementAndGet();
                  }
                });
        cluster.waitForJob("backpressure", JobStatus::getBackpressured);
        writing.cancel(true);
      }
      log.commitCheckpoint(log.createCheckpoint(previous, List.of(writer.stageCut())));
      assertThat(cluster.getJob().getBacklogBytes()).isBetween(1L << 20, 3L << 20);
      cluster.runCommand("sink", "resume", "events", "local");
      return rowCount.get();
    }
  }

  private static RowBatch createBatch(LogClient log, int vnode) {
    RowBatch batch = new RowBatch(log.getSchema());
    batch.beginRow().setLong(0, 1).endRow(Operation.INSERT, vnode);
    return batch;
  }

  private void writeRows(LogWriter writer, int rowCount) throws InterruptedException {
    for (int i = 0; i < rowCount; i++) {
      writer.writeRow(Operation.INSERT, row -> row.setLong(0, random.nextLong()));
    }
  }
}
