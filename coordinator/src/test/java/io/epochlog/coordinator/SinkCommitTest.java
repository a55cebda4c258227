package io.epochlog.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.rpc.proto.CommitStagedTask;
import io.epochlog.rpc.proto.CommitTask;
import io.epochlog.rpc.proto.ConnectorOption;
import io.epochlog.rpc.proto.ConnectorSpec;
import io.epochlog.rpc.proto.JobSpec;
import io.epochlog.rpc.proto.NewSink;
import io.epochlog.rpc.proto.PollCommitTaskRequest;
import io.epochlog.rpc.proto.ReportPhaseRequest;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.RewindSinkRequest;
import io.epochlog.rpc.proto.SinkSpec;
import io.epochlog.rpc.proto.SinkStatus;
import io.epochlog.rpc.proto.StagedRows;
import io.epochlog.rpc.proto.SubmitJobRequest;
import io.epochlog.rpc.proto.TableProgressMessage;
import io.epochlog.rpc.proto.TruncationPoints;
import io.epochlog.rpc.proto.UpdateJobRequest;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/**
 * The leader's choice of ranges for a coordinated sink, and its reaction to the table's progress.
 */
class SinkCommitTest {
  private static final int EPOCH_BYTES = 400;

  private final ScriptedCoordinator coordinator =
      new ScriptedCoordinator(
          job -> job.setBacklogCapBytes(10 * EPOCH_BYTES),
          sink -> sink.setCoordinated(true).setMaxConnections(1).setCommitIntervalMs(60_000));
  private boolean isFailoverSuspected;
  private boolean isHostUnreachable;

  @Test
  void commitsBacklogInBoundedRangesAndWaitsForTheIntervalAtTheHead() {
    commitEpochs(7);
    CommitTask task = finishTask(pollTask(), 0, 0);
    for (long lastEpoch : List.of(3L, 6L)) {
      assertThat(task.getStage().getPhase().getEpoch()).isEqualTo(lastEpoch);
      CommitTask commit = reportStagedRows(task);
      assertThat(commit.getCommit().getExpected().getRowCount()).isEqualTo(lastEpoch - 3);
      assertThat(getSink().getTruncatedEpoch()).isEqualTo(lastEpoch - 3);
      task = finishTask(commit, lastEpoch, lastEpoch);
    }

    assertThat(task.getTaskId()).isZero();
    assertThat(getSink().getBacklogRows()).isEqualTo(1);
  }

  @Test
  void truncatesToTheProgressOfAnUnrecordedCommit() {
    commitEpochs(3);
    CommitTask count = finishTask(pollTask(), 2, 2);
    assertThat(count.getStage().getCountOnly()).isTrue();

    CommitTask next = reportStagedRows(count);

    assertThat(getSink().getTruncatedEpoch()).isEqualTo(2);
    assertThat(next.getStage().getCountOnly()).isFalse();
    assertThat(next.getStage().getPhase().getEpoch()).isEqualTo(3);
  }

  @Test
  void stopsWhenTheTableHoldsRowsThatTheLogLacks() {
    commitEpochs(5);

    reportStagedRows(finishTask(pollTask(), 2, 5));

    assertThat(getSink().getState()).isEqualTo("stopped");
    assertThat(getSink().getLastError()).contains("holds 5 rows up to epoch 2, and the log has 2");
    assertThat(getSink().getTruncatedEpoch()).isZero();
  }

  @Test
  void stopsAtTheClaimWhenTheTableHoldsMoreRowsThanTheWholeLog() {
    commitEpochs(2);

    finishTask(pollTask(), 2, 5);

    assertThat(getSink().getState()).isEqualTo("stopped");
    assertThat(getSink().getLastError()).contains("holds 5 rows of this sink, but the log had 2");
    assertThat(getSink().getTruncatedEpoch()).isZero();
  }

  @Test
  void fencesACommitFromBeforeARestoreByCommittingTheAcceptedGap() {
    CommitStagedTask delayed = restoreTableAndAcceptGap();

    CommitTask gap = finishTask(pollTask(), 0, 0);
    assertThat(gap.getCommit().getExpected()).isEqualTo(delayed.getExpected());
    assertThat(gap.getCommit().getNext().getRowCount()).isEqualTo(6);
    assertThat(gap.getCommit().getNext().getEpoch()).isEqualTo(6);
    assertThat(gap.getCommit().getDescriptionsList()).isEmpty();

    CommitTask commit = reportStagedRows(finishTask(gap, 6, 6));
    assertThat(commit.getCommit().getExpected()).isEqualTo(gap.getCommit().getNext());
    assertThat(commit.getCommit().getNext().getRowCount()).isEqualTo(7);
  }

  @Test
  void startsTheGapAfterADelayedCommitThatPrecedesIt() {
    CommitStagedTask delayed = restoreTableAndAcceptGap();
    CommitTask fencedGap = finishTask(pollTask(), 0, 0);

    CommitTask gap = finishTask(fencedGap, 3, 3);
    assertThat(gap.getCommit().getExpected()).isEqualTo(delayed.getNext());
    assertThat(gap.getCommit().getNext().getRowCount()).isEqualTo(6);
  }

  @Test
  void releasesNoRowOnTheEvidenceOfASuspectedFormerPrimary() {
    coordinator.call(
        Request.newBuilder()
            .setUpdateJob(
                UpdateJobRequest.newBuilder()
                    .setJobName(coordinator.getJob().getName())
                    .setRetentionMs(1000)));
    isFailoverSuspected = true;
    commitEpochs(1);
    CommitTask commit = reportStagedRows(finishTask(pollTask(), 0, 0));
    assertThat(commit.getRetentionMs()).isEqualTo(1000);
    finishTask(commit, 1, 1);

    answerReads();
    assertThat(getSink().getRetainedRows()).isEqualTo(1);

    isFailoverSuspected = false;
    isHostUnreachable = true;
    answerReads();
    assertThat(getSink().getRetainedRows()).isEqualTo(1);
    assertThat(getSink().getHostUnreachable()).isTrue();

    isHostUnreachable = false;
    answerReads();
    assertThat(getSink().getRetainedRows()).isZero();
  }

  /** The other sinks have no sink task that could tell the table, as while they are paused. */
  @Test
  void sendsTheLongestRetentionOfTheJobsThatShareTheTable() {
    ConnectorSpec table =
        coordinator.getState().getJob("job").getSinks().iterator().next().getSpec().getConnector();
    ConnectorOption otherName = ConnectorOption.newBuilder().setKey("table").addValues("b").build();
    submitJob("shared", table, Duration.ofDays(2));
    submitJob("separate", table.toBuilder().addOptions(otherName).build(), Duration.ofDays(3));

    assertThat(pollTask().getRetentionMs()).isEqualTo(Duration.ofDays(2).toMillis());
  }

  private void submitJob(String name, ConnectorSpec connector, Duration retention) {
    JobSpec job = coordinator.getJob().getSpec();
    SinkSpec.Builder sink =
        SinkSpec.newBuilder()
            .setName("sink")
            .setConnector(connector)
            .setCoordinated(true)
            .setShardCount(1)
            .setMaxConnections(1);
    coordinator.call(
        Request.newBuilder()
            .setSubmitJob(
                SubmitJobRequest.newBuilder()
                    .setLogId(new UUID(1, name.length()).toString())
                    .setJob(job.toBuilder().setName(name).setRetentionMs(retention.toMillis()))
                    .addSplitIds("a")
                    .addSinks(
                        NewSink.newBuilder()
                            .setSinkId(new UUID(2, name.length()).toString())
                            .setSpec(sink))));
  }

  /** Reports a table with one row for at least 3 s. */
  private void answerReads() {
    for (int index = 0; index < 15; index++) {
      coordinator.runFor(Duration.ofMillis(200));
      CommitTask task = pollTask();
      if (task.hasReadProgress()) {
        finishTask(task, 1, 1);
      }
    }
  }

  /**
   * Commits and releases six rows. Returns the first commit, which an empty table accepts again.
   */
  private CommitStagedTask restoreTableAndAcceptGap() {
    String jobName = coordinator.getJob().getName();
    coordinator.call(
        Request.newBuilder()
            .setUpdateJob(UpdateJobRequest.newBuilder().setJobName(jobName).setRetentionMs(0)));
    commitEpochs(7);
    CommitTask first = reportStagedRows(finishTask(pollTask(), 0, 0));
    finishTask(reportStagedRows(finishTask(first, 3, 3)), 6, 6);
    coordinator.call(
        Request.newBuilder()
            .setRewindSink(
                RewindSinkRequest.newBuilder()
                    .setJobName(jobName)
                    .setSinkName(getSink().getName())
                    .setRewindNumber(1)
                    .setAcceptGap(true)));
    coordinator.runFor(Duration.ofMillis(200));
    return first.getCommit();
  }

  /** Each epoch has one row, in the same vnode. */
  private void commitEpochs(int count) {
    for (int index = 0; index < count; index++) {
      coordinator.commitBlob(EPOCH_BYTES);
    }
  }

  private CommitTask reportStagedRows(CommitTask task) {
    long epoch = task.getStage().getPhase().getEpoch();
    int writtenVnode = coordinator.getAssignments("worker-0").getWriters(0).getVnodes().getStart();
    TruncationPoints.Builder end = task.getStage().getStart().toBuilder();
    for (int vnode = 0; vnode < end.getEpochsCount(); vnode++) {
      end.setEpochs(vnode, epoch);
    }
    end.setNextSequences(writtenVnode, epoch).setStoredBytes(writtenVnode, epoch * EPOCH_BYTES);
    String nodeId = getSinkTaskNodeId();
    assertThat(
            coordinator.sendReport(
                ReportPhaseRequest.newBuilder()
                    .setPhase(task.getStage().getPhase())
                    .setWorker(ScriptedCoordinator.getWorker(nodeId))
                    .addAllActors(coordinator.getAssignments(nodeId).getReaders(0).getActorsList())
                    .setStaged(StagedRows.newBuilder().setTaskId(task.getTaskId()).setEnd(end))))
        .isEmpty();
    return pollTask();
  }

  private CommitTask pollTask() {
    return finishTask(CommitTask.getDefaultInstance(), 0, 0);
  }

  /** Reports the table's progress as the result of {@code task}, and returns the next task. */
  private CommitTask finishTask(CommitTask task, long epoch, long rowCount) {
    String nodeId = getSinkTaskNodeId();
    PollCommitTaskRequest.Builder poll =
        PollCommitTaskRequest.newBuilder()
            .setSinkTask(
                ScriptedCoordinator.getSinkTaskId(
                    nodeId, coordinator.getAssignments(nodeId).getReaders(0)))
            .setFinishedTaskId(task.getTaskId())
            .setFailoverSuspected(isFailoverSuspected)
            .setHostUnreachable(isHostUnreachable)
            .setProgress(TableProgressMessage.newBuilder().setEpoch(epoch).setRowCount(rowCount));
    return coordinator.call(Request.newBuilder().setPollCommitTask(poll)).getPollCommitTask();
  }

  private String getSinkTaskNodeId() {
    return coordinator.getAssignments("worker-0").getReadersCount() > 0 ? "worker-0" : "worker-1";
  }

  private SinkStatus getSink() {
    return coordinator.getJob().getSinks(0);
  }
}
