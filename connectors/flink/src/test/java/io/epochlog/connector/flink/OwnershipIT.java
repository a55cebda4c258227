package io.epochlog.connector.flink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.epochlog.client.embedded.Checkpoint;
import io.epochlog.client.embedded.LogClient;
import io.epochlog.client.embedded.LogWriter;
import io.epochlog.core.row.Operation;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.flink.api.common.JobID;
import org.apache.flink.core.execution.JobClient;
import org.apache.flink.core.execution.SavepointFormatType;
import org.apache.flink.runtime.jobgraph.JobGraph;
import org.apache.flink.runtime.jobmaster.JobResult;
import org.apache.flink.runtime.minicluster.MiniCluster;
import org.apache.flink.runtime.minicluster.MiniClusterConfiguration;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.operators.AbstractStreamOperator;
import org.apache.flink.streaming.api.operators.OneInputStreamOperator;
import org.apache.flink.streaming.runtime.streamrecord.StreamRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Several submissions that write one log, with Flink in this JVM. */
@Timeout(300)
class OwnershipIT extends CountingJobFixture {
  private static final AtomicBoolean HAS_FAILED = new AtomicBoolean();

  /** Flink recovers from no savepoint, so a new job manager starts the same graph without state. */
  @Test
  void submissionThatHasCommittedItsSavepointDoesNotStartAgainWithoutState() throws Exception {
    configuration.removeKey("execution.checkpointing.interval");
    StreamExecutionEnvironment environment =
        StreamExecutionEnvironment.createLocalEnvironment(configuration);
    CountingJob.countEvents(environment, 1_000_000, 1000)
        .sinkTo(createSink().withStartWithoutState());
    JobGraph graph = environment.getStreamGraph().getJobGraph();
    try (MiniCluster flink = startFlink(graph)) {
      fixture.waitForJob(jobName, job -> job.getState().equals("running"));
      await()
          .atMost(Duration.ofMinutes(2))
          .ignoreExceptions()
          .until(
              () ->
                  !flink
                      .stopWithSavepoint(
                          graph.getJobID(),
                          fixture.getDirectory().toUri().toString(),
                          false,
                          SavepointFormatType.CANONICAL)
                      .get()
                      .isEmpty());
    }
    long committedEpoch = fixture.getJob(jobName).getCommittedEpoch();

    try (MiniCluster flink = startFlink(graph)) {
      JobResult result = flink.requestJobResult(graph.getJobID()).get();

      assertThat(fixture.getJob(jobName).getCommittedEpoch()).isEqualTo(committedEpoch);
      assertThat(result.getSerializedThrowable().orElseThrow().getFullStringifiedStackTrace())
          .contains("this submission has already committed");
    }
  }

  @Test
  void failoverAfterTheOnlyCommitRepeatsNoRow() throws Exception {
    configuration.removeKey("execution.checkpointing.interval");
    StreamExecutionEnvironment environment =
        StreamExecutionEnvironment.createLocalEnvironment(configuration);
    DataStream<long[]> events = CountingJob.countEvents(environment, 1000, 100_000);
    events.sinkTo(createSink().withStartWithoutState());
    events.global().transform("fault", events.getType(), new FailAfterCommit(jobName));

    environment.execute();

    assertThat(HAS_FAILED).isTrue();
    fixture.assertExactOutput(jobName, 1000);
  }

  @Test
  void startWithoutStateIsRefusedUntilThePendingCheckpointIsGivenUp() throws Exception {
    createFirstCheckpoint("");

    assertThatThrownBy(() -> startJob(100, 100_000, createSink()).getJobExecutionResult().get())
        .rootCause()
        .hasMessageContaining("may be stored and is not committed");
    startJob(100, 100_000, createSink().withDiscardPendingCheckpoint())
        .getJobExecutionResult()
        .get();

    fixture.assertExactOutput(jobName, 100);
  }

  @Test
  void secondDeploymentWithTheSameFixedJobIdIsRefused() throws Exception {
    configuration.setString("$internal.pipeline.job-id", new JobID().toHexString());
    JobClient first = startJob(1_000_000, 200, createSink());
    try {
      fixture.waitForJob(jobName, job -> job.getSavedRows() > 0);

      JobClient second = startJob(100, 100_000, createSink().withStartWithoutState());

      assertThat(second.getJobID()).isEqualTo(first.getJobID());
      assertThatThrownBy(() -> second.getJobExecutionResult().get())
          .rootCause()
          .hasMessageContaining("already being written");
    } finally {
      first.cancel().get();
    }
  }

  @Test
  void embeddedApplicationWithAnotherStoreCannotReplaceACheckpoint() throws Exception {
    createFirstCheckpoint("first store");

    assertThatThrownBy(() -> createFirstCheckpoint("second store"))
        .hasMessageContaining("at first store");
    assertThatThrownBy(() -> createFirstCheckpoint("")).hasMessageContaining("at first store");
    createFirstCheckpoint("first store");
  }

  @Test
  void embeddedApplicationsWithoutStoreIdsCannotReplaceEachOthersCheckpoint() throws Exception {
    try (LogClient first = connectWithoutStoreId();
        LogClient second = connectWithoutStoreId()) {
      second.restoreCheckpoint(second.getInitialCheckpoint());
      Checkpoint stored = createCheckpoint(first, first.getInitialCheckpoint(), 1);
      createCheckpoint(first, stored, 10);

      assertThatThrownBy(() -> createFirstCheckpoint("")).hasMessageContaining("may have stored");
      assertThatThrownBy(() -> createCheckpoint(second, second.getInitialCheckpoint(), 100))
          .hasMessageContaining("may have stored");

      try (LogClient restarted = connectWithoutStoreId()) {
        restarted.restoreCheckpoint(stored);
        restarted.commitCheckpoint(createCheckpoint(restarted, stored, 1000));
      }
    }
    assertThat(fixture.getJob(jobName).getSavedRows()).isEqualTo(1001);
  }

  @Test
  void applicationWithoutAStoreIdDiscardsAFirstCheckpointThatItHasNotStored() throws Exception {
    createFirstCheckpoint("");

    try (LogClient log = connectWithoutStoreId()) {
      log.discardPendingCheckpoint(log.getInitialCheckpoint());
      log.restoreCheckpoint(log.getInitialCheckpoint());
      createCheckpoint(log, log.getInitialCheckpoint(), 10);
      log.commitCheckpoint(createCheckpoint(log, log.getInitialCheckpoint(), 100));
    }

    assertThat(fixture.getJob(jobName).getSavedRows()).isEqualTo(100);
  }

  @Test
  void applicationWithAStoreIdCannotReplaceTheCheckpointOfOneWithout() throws Exception {
    createFirstCheckpoint("");

    assertThatThrownBy(() -> createFirstCheckpoint("other"))
        .hasMessageContaining("a store without a store id");
  }

  /** The store has rejected the second instance's checkpoint, and accepted the other two. */
  @Test
  void restoreCommitsAStoredCheckpointThatAnOverlappingInstanceHasReplaced() throws Exception {
    try (LogClient log = LogClient.connect(Path.of(fixture.getConfigFile()), jobName, "store")) {
      Checkpoint first = createCheckpoint(log, log.getInitialCheckpoint(), 1);
      createCheckpoint(log, log.getInitialCheckpoint(), 10);
      Checkpoint second = createCheckpoint(log, first, 100);
      assertThatThrownBy(() -> log.commitCheckpoint(first)).hasMessageContaining("later writers");

      log.verifyCheckpoint(second);
      log.commitCheckpoint(first);

      try (LogClient other = LogClient.connect(Path.of(fixture.getConfigFile()), jobName, "x")) {
        assertThatThrownBy(() -> other.verifyCheckpoint(other.fetchLastCheckpoint()))
            .hasMessageContaining("may be stored");
      }
      log.commitCheckpoint(second);
      assertThat(fixture.getJob(jobName).getSavedRows()).isEqualTo(101);
    }
  }

  private LogClient connectWithoutStoreId() {
    return LogClient.connect(Path.of(fixture.getConfigFile()), jobName);
  }

  private static Checkpoint createCheckpoint(LogClient log, Checkpoint previous, int rowCount)
      throws InterruptedException {
    try (LogWriter writer = log.openWriter()) {
      for (int index = 0; index < rowCount; index++) {
        writer.writeRow(Operation.INSERT, row -> row.setLong(0, 1).setLong(1, -1));
      }
      return log.createCheckpoint(previous, List.of(writer.stageCut()));
    }
  }

  private void createFirstCheckpoint(String storeId) throws InterruptedException {
    try (LogClient log = LogClient.connect(Path.of(fixture.getConfigFile()), jobName, storeId)) {
      log.restoreCheckpoint(log.getInitialCheckpoint());
      createCheckpoint(log, log.getInitialCheckpoint(), 1);
    }
  }

  private MiniCluster startFlink(JobGraph graph) throws Exception {
    MiniCluster flink =
        new MiniCluster(
            new MiniClusterConfiguration.Builder()
                .setConfiguration(configuration)
                .setNumSlotsPerTaskManager(graph.getMaximumParallelism())
                .withRandomPorts()
                .build());
    flink.start();
    flink.submitJob(graph).get();
    return flink;
  }

  /** Fails the sink's failover region once, after the sink has committed. */
  private static final class FailAfterCommit extends AbstractStreamOperator<long[]>
      implements OneInputStreamOperator<long[], long[]> {
    private static final long serialVersionUID = 1L;

    private final String jobName;

    FailAfterCommit(String jobName) {
      this.jobName = jobName;
    }

    @Override
    public void processElement(StreamRecord<long[]> element) {}

    @Override
    public void finish() {
      await().atMost(Duration.ofMinutes(2)).until(() -> fixture.getJob(jobName).getSavedRows() > 0);
      if (HAS_FAILED.compareAndSet(false, true)) {
        throw new IllegalStateException("injected fault");
      }
    }
  }
}
