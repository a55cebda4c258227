package io.epochlog.system.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.epochlog.client.embedded.Checkpoint;
import io.epochlog.client.embedded.LogClient;
import io.epochlog.client.embedded.LogWriter;
import io.epochlog.core.row.Operation;
import io.epochlog.rpc.proto.CheckpointRecord;
import io.epochlog.system.TestCluster;
import io.epochlog.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** {@code log rows} while and after rows are reclaimed. */
class IncompleteOutputIT {
  private static final int ROW_COUNT = 6000;

  @RegisterExtension
  final TestCluster cluster = new TestCluster(TestCluster.createMinimalLayout(2));

  @Test
  void logRowsFailsOnlyForEpochsThatHaveLostRows() throws Exception {
    Files.write(
        cluster.getDirectory().resolve("input.jsonl"),
        IntStream.range(0, ROW_COUNT).mapToObj("{\"id\": %d}"::formatted).toList());
    cluster.submitJob(
        """
        name: events
        parallelism: 2
        vnodes: 16
        backlog_cap: 1GiB
        retention: 1h
        schema: {key: [id], columns: [{name: id, type: int64}]}
        source: {type: file, path: input.jsonl, rows_per_second: 2000}
        sinks: [{name: local, type: sqlite, path: local.db, table: events}]
        """);
    cluster.runCommand("job", "wait", "events");
    String epochs = "1-" + cluster.getJob().getCommittedEpoch();
    assertThat(cluster.runCommand("log", "rows", "events", "--epoch", epochs))
        .hasLineCount(ROW_COUNT);

    cluster.runCommand("job", "set", "events", "--retention", "0s");
    cluster.waitForEmptyBlobDisks();

    for (String option : List.of("--vnode=0-15", "--vnode=3", "--limit=1")) {
      TestCluster.CommandResult result =
          cluster.tryCommand("log", "rows", "events", "--epoch", epochs, option);
      assertThat(result.exitCode()).as(option).isOne();
      assertThat(result.errors()).contains("reclaimed");
    }
    assertThat(cluster.runCommand("log", "rows", "events")).isEmpty();
  }

  /** Without a retention, the rows of an open blob are released and not yet reclaimed. */
  @Test
  void logRowsSucceedsExactlyWhileReleasedRowsAreComplete() throws Exception {
    submitGenerator();
    long epoch =
        cluster
            .waitForJob("committed rows", job -> job.getSinks(0).getTruncatedEpoch() > 5)
            .getSinks(0)
            .getTruncatedEpoch();
    long rowCount =
        cluster.getAdmin().getHistory("events", 0).stream()
            .filter(checkpoint -> checkpoint.getEpoch() <= epoch)
            .mapToLong(CheckpointRecord::getRowCount)
            .sum();

    await("the reclamation")
        .atMost(Duration.ofMinutes(3))
        .pollInSameThread()
        .until(
            () -> {
              TestCluster.CommandResult result =
                  cluster.tryCommand("log", "rows", "events", "--epoch", "1-" + epoch);
              if (result.exitCode() == 0) {
                assertThat(result.output().lines().count()).isEqualTo(rowCount);
              }
              return result.exitCode() != 0;
            });

    assertThat(
            cluster
                .tryCommand("log", "rows", "events", "--epoch", "1-" + epoch)
                .output()
                .lines()
                .count())
        .isLessThan(rowCount);
  }

  /** With the two rows in the other order, the log would be the same and the output incomplete. */
  @Test
  void logRowsSucceedsForAVnodeWithoutRowsInAReclaimedEpoch() throws Exception {
    cluster.submitJob(
        """
        name: events
        parallelism: 1
        vnodes: 16
        backlog_cap: 1GiB
        retention: 0s
        schema: {key: [id], columns: [{name: id, type: int64}]}
        source: {type: external}
        sinks: [{name: local, type: sqlite, path: local.db, table: events}]
        """);
    Path config = cluster.getCluster().getClientConfigFile().resolveSibling("writer.yaml");
    try (LogClient log = LogClient.connect(config, "events");
        LogWriter writer = log.openWriter()) {
      Checkpoint checkpoint = log.getInitialCheckpoint();
      for (int vnode : List.of(0, 1)) {
        writer.writeRow(Operation.INSERT, vnode, row -> row.setLong(0, vnode));
        checkpoint = log.createCheckpoint(checkpoint, List.of(writer.stageCut()));
        log.commitCheckpoint(checkpoint);
      }
    }
    cluster.waitForEmptyBlobDisks();

    TestCluster.CommandResult result =
        cluster.tryCommand("log", "rows", "events", "--epoch=2", "--vnode=0");

    assertThat(result.output()).isEmpty();
    ExpectedFailure.assertFailsWith(
        "may lack rows", () -> assertThat(result.exitCode()).as(result.errors()).isZero());
  }

  private void submitGenerator() throws IOException {
    cluster.submitJob(
        """
        name: events
        parallelism: 2
        backlog_cap: 1GiB
        retention: 0s
        checkpoint_interval: 100ms
        source: {type: generator, rows_per_second: 2000}
        sinks: [{name: local, type: digest, path: local.db}]
        """);
  }
}
