package io.epochlog.worker.sink;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.client.connector.CoordinatedConnection;
import io.epochlog.client.connector.CoordinatedSink;
import io.epochlog.client.connector.SinkClaim;
import io.epochlog.client.connector.SinkException;
import io.epochlog.client.connector.TableProgress;
import io.epochlog.core.row.RowBatch;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.proto.CommitStagedTask;
import io.epochlog.rpc.proto.CommitTask;
import io.epochlog.rpc.proto.Empty;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.SinkTaskState;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A sink task of a coordinated sink, whose coordinator alternates a stage and a commit. */
class CoordinatedFailureTest extends SinkTaskFixture {
  private long taskId = 1;
  private int commitCount;
  private boolean hangsNextCommit;
  private Duration stageDuration = Duration.ofMillis(100);
  private int stageStepCount = 1;
  private long inheritedTimeoutMillis;
  private int abortCount;
  private Duration retention = Duration.ZERO;
  private Duration retentionAtRead = Duration.ZERO;
  private boolean isFailoverReported;
  private boolean hasUnreachableHost;
  private boolean isUnreachableHostReported;
  private Request.BodyCase oversizedBody = Request.BodyCase.BODY_NOT_SET;

  @BeforeEach
  void startCoordinatedSinkTask() {
    log.commitEpochs(1, 1);
    coordinatedSink = Optional.of(new ScriptedTable());
    server.commitCoordinator = this::selectTask;
    startSinkTask();
    runForSeconds(5);
    assertThat(commitCount).isPositive();
  }

  @Test
  void abortsEachHungCommitAfterTheConfiguredTimeout() {
    for (int fault = 0; fault < 4; fault++) {
      hangsNextCommit = true;
      runForSeconds(5);
      int stalledCommitCount = commitCount;
      runForSeconds(options.sinkCallTimeout().toSeconds());
      assertThat(commitCount).as("commits after fault %d", fault).isGreaterThan(stalledCommitCount);
    }
  }

  @Test
  void showsAHungCommitBeforeItsTimeout() {
    hangsNextCommit = true;
    runForSeconds(5);
    assertReported(SinkTaskState.SINK_TASK_RETRYING, "has not answered a commit");
  }

  @Test
  void keepsTheTimeoutThatASlowStageNeeds() {
    stageDuration = Duration.ofSeconds(50);
    runForSeconds(300);
    int earlierCommitCount = commitCount;
    runForSeconds(510);
    assertThat(commitCount - earlierCommitCount).isGreaterThanOrEqualTo(10);
  }

  @Test
  void finishesALongStageThatMakesProgressInOneAttempt() {
    stageDuration = Duration.ofSeconds(2);
    stageStepCount = 100;
    for (int check = 0; check < 42; check++) {
      runForSeconds(5);
      assertReported(SinkTaskState.SINK_TASK_RUNNING);
    }
    assertThat(abortCount).isZero();
  }

  @Test
  void showsAHungStageBeforeItsTimeout() {
    stageDuration = Duration.ofSeconds(50);
    runForSeconds(5);
    assertReported(SinkTaskState.SINK_TASK_RETRYING, "has not answered a request to stage rows");
  }

  @Test
  void continuesWithTheTimeoutOfAnEarlierSinkTaskAndReportsIt() {
    inheritedTimeoutMillis = 60_000;
    runForSeconds(1);
    stageDuration = Duration.ofSeconds(50);
    runForSeconds(45);
    assertThat(abortCount).isZero();
    assertThat(server.lastReport.getProgress().getCallTimeoutMs()).isEqualTo(60_000);
  }

  @Test
  void passesTheRetentionToTheTableAndASuspectedFailoverToTheCoordinator() {
    assertThat(retentionAtRead).hasMinutes(5);
    assertThat(isFailoverReported).isTrue();
  }

  @Test
  void passesAnUnreachableHostToTheCoordinator() {
    assertThat(isUnreachableHostReported).isFalse();

    hasUnreachableHost = true;
    runForSeconds(5);

    assertThat(isUnreachableHostReported).isTrue();
  }

  @ParameterizedTest
  @EnumSource(names = {"POLL_COMMIT_TASK", "REPORT_PHASE"})
  void showsAnOversizedMessageUntilOneGetsThrough(Request.BodyCase body) {
    oversizedBody = body;
    for (int check = 0; check < 5; check++) {
      runForSeconds(3);
      assertReported(
          SinkTaskState.SINK_TASK_STOPPED, "descriptions of staged rows", "exceeds the limit");
    }
    oversizedBody = Request.BodyCase.BODY_NOT_SET;
    runForSeconds(5);
    assertReported(SinkTaskState.SINK_TASK_RUNNING);
  }

  /** The first task is a read. Later odd ids are stages, and even ones commits. */
  private CommitTask selectTask(Request request) {
    if (request.getBodyCase() == oversizedBody) {
      throw new RpcException(
          request.hasReportPhase() ? ErrorCode.INVALID_ARGUMENT : ErrorCode.INTERNAL,
          "the message exceeds the limit");
    }
    if (request.getReportPhase().getStaged().getTaskId() == taskId
        || request.getPollCommitTask().getFinishedTaskId() == taskId) {
      taskId++;
    }
    isFailoverReported |= request.getPollCommitTask().getFailoverSuspected();
    isUnreachableHostReported |= request.getPollCommitTask().getHostUnreachable();
    CommitTask.Builder task =
        CommitTask.newBuilder()
            .setTaskId(taskId)
            .setCallTimeoutMs(inheritedTimeoutMillis)
            .setRetentionMs(300_000);
    if (taskId == 1) {
      return task.setReadProgress(Empty.getDefaultInstance()).build();
    }
    if (taskId % 2 == 0) {
      return task.setCommit(CommitStagedTask.getDefaultInstance()).build();
    }
    task.getStageBuilder().setStart(log.getPoints(log.vnodes, 0)).getPhaseBuilder().setEpoch(1);
    return task.build();
  }

  private final class ScriptedTable implements CoordinatedSink {
    @Override
    public int getMaxConnections() {
      return 1;
    }

    @Override
    public CoordinatedConnection createConnection(SinkClaim claim) {
      return new TableConnection();
    }
  }

  private final class TableConnection implements CoordinatedConnection {
    private Runnable unblock = () -> {};

    private Runnable progressListener = () -> {};

    @Override
    public void setProgressListener(Runnable listener) {
      progressListener = listener;
    }

    @Override
    public void setRetention(Duration newRetention) {
      retention = newRetention;
    }

    @Override
    public boolean isFailoverSuspected() {
      return true;
    }

    @Override
    public boolean hasUnreachableHost() {
      return hasUnreachableHost;
    }

    @Override
    public void markTable() {}

    @Override
    public boolean isTableMarked() {
      return true;
    }

    @Override
    public TableProgress readProgress() {
      retentionAtRead = retention;
      return TableProgress.NONE;
    }

    @Override
    public void writeRows(RowBatch rows) {}

    @Override
    public byte[] stageRows() {
      cluster.delayCurrentTask(stageDuration.multipliedBy(stageStepCount));
      for (int step = 1; step < stageStepCount; step++) {
        cluster.schedule(stageDuration.multipliedBy(step), progressListener);
      }
      return new byte[0];
    }

    @Override
    public void commitStagedRows(
        TableProgress expected, TableProgress next, List<byte[]> descriptions)
        throws SinkException {
      if (hangsNextCommit) {
        hangsNextCommit = false;
        unblock = cluster.blockCurrentTask();
        throw new SinkException(SinkException.Kind.RETRYABLE, "aborted", null);
      }
      commitCount++;
    }

    @Override
    public void abort() {
      abortCount++;
      unblock.run();
    }

    @Override
    public void close() {}
  }
}
