package io.epochlog.worker.sink;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.epochlog.client.connector.CoordinatedConnection;
import io.epochlog.client.connector.ProgressUpdate;
import io.epochlog.client.connector.SinkException;
import io.epochlog.client.connector.TableProgress;
import io.epochlog.client.connector.VnodeProgress;
import io.epochlog.client.stream.DecodeStep;
import io.epochlog.client.stream.EpochStream;
import io.epochlog.client.stream.SinkTaskFailure;
import io.epochlog.client.stream.StepLimits;
import io.epochlog.client.stream.StreamRange;
import io.epochlog.core.id.Epoch;
import io.epochlog.core.runtime.GuardedLoop;
import io.epochlog.core.runtime.ScheduledTask;
import io.epochlog.rpc.Backoff;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.proto.CommitStagedTask;
import io.epochlog.rpc.proto.CommitTask;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.PollCommitTaskRequest;
import io.epochlog.rpc.proto.ReportPhaseRequest;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.Response;
import io.epochlog.rpc.proto.SinkTaskProgress;
import io.epochlog.rpc.proto.StageTask;
import io.epochlog.rpc.proto.StagedRows;
import io.epochlog.rpc.proto.TableProgressMessage;
import io.epochlog.rpc.proto.TruncationPoints;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs the coordinator's tasks for one sink task of a coordinated sink, one at a time.
 *
 * <p>A connection takes it from detached to idle, and from there it polls for a task. A stage task
 * goes through streaming and calling, and any other through calling, back to idle. Any of those may
 * become stopped, and stopped becomes detached.
 *
 * <p>Each stage task has its own stream, so a sink task between tasks holds no frame and no read
 * budget. The last results outlive the connection, so a task whose result may have arrived is never
 * run again.
 */
final class CoordinatedCommitter implements Committer {
  private sealed interface State {}

  private record Detached() implements State {}

  private record Idle(SinkCaller sink) implements State {}

  /** Waits for the reply to request {@code requestNumber}, or for the delay after its failure. */
  private record Polling(SinkCaller sink, long requestNumber) implements State {}

  private record Streaming(SinkCaller sink, CommitTask task, EpochStream stream) implements State {}

  private record Calling(SinkCaller sink) implements State {}

  /** {@code releaseMemory} runs once the connection is idle. */
  private record Stopped(Runnable releaseMemory) implements State {}

  private record TableState(
      TableProgress progress, boolean isFailoverSuspected, boolean hasUnreachableHost) {
    TableState {
      Objects.requireNonNull(progress);
    }
  }

  private final SinkTask sinkTask;
  private final GuardedLoop loop;
  private final RowRateLimiter rateLimiter;
  private final Listener listener;
  private final Backoff backoff;

  /** Carries the result of the last task on the table. */
  private final PollCommitTaskRequest.Builder poll;

  private State state = new Detached();
  private StagedRows lastStagedRows = StagedRows.getDefaultInstance();

  /** The stage task whose result has not been sent yet. */
  private @Nullable StageTask unreportedTask;

  /** The commit that the table has refused, which is not tried again. */
  private long fencedTaskId;

  /** Why the coordinator's task or this sink task's report does not get through. */
  private @Nullable SinkTaskFailure requestFailure;

  private long requestCount;
  private long taskStartNanos;
  private long callTimeoutMillis;
  private ScheduledTask timer = () -> {};

  CoordinatedCommitter(SinkTask sinkTask, RowRateLimiter rateLimiter, Listener listener) {
    this.sinkTask = sinkTask;
    this.rateLimiter = rateLimiter;
    this.listener = listener;
    loop = sinkTask.getLoop();
    backoff = sinkTask.context().createBackoff();
    poll = PollCommitTaskRequest.newBuilder().setSinkTask(sinkTask.id());
  }

  @Override
  public void attachSink(
      SinkCaller sink, TruncationPoints truncation, List<VnodeProgress> progress) {
    checkState(
        state instanceof Detached, "%s gets a connection in state %s", sinkTask.name(), state);
    state = new Idle(sink);
  }

  @Override
  public void advanceState() {
    timer.cancel();
    switch (state) {
      case Idle(SinkCaller sink) -> pollTask(sink);
      case Streaming streaming when streaming.sink().isBusy() -> streaming.stream().fetchAhead();
      case Streaming streaming -> writeRows(streaming);
      case Polling _, Calling _, Stopped _, Detached _ -> {}
    }
  }

  @Override
  public void stopDelivery() {
    if (state instanceof Streaming(SinkCaller sink, _, EpochStream stream)) {
      stream.stopReading();
      state = new Stopped(() -> stream.releaseMemory(sink::runAfterAbandonedCall));
    } else if (!(state instanceof Stopped)) {
      state = new Stopped(() -> {});
    }
  }

  @Override
  public void detachSink() {
    checkState(
        state instanceof Stopped, "%s loses its connection in state %s", sinkTask.name(), state);
    ((Stopped) state).releaseMemory().run();
    state = new Detached();
  }

  /** The table has no progress for single vnodes, and the coordinator confirms its own. */
  @Override
  public long @Nullable [] findCommittedSequences() {
    return null;
  }

  @Override
  public @Nullable SinkTaskFailure getReadFailure() {
    return state instanceof Streaming streaming
        ? streaming.stream().getReadFailure()
        : requestFailure;
  }

  @Override
  public boolean canYield() {
    return state instanceof Polling;
  }

  @Override
  public SinkTaskProgress measureProgress() {
    boolean hasTask = state instanceof Streaming || state instanceof Calling;
    return SinkTaskProgress.newBuilder()
        .setCallTimeoutMs(callTimeoutMillis)
        .setUncommittedMs(
            hasTask ? Duration.ofNanos(loop.getNanoTime() - taskStartNanos).toMillis() : 0)
        .build();
  }

  private void pollTask(SinkCaller sink) {
    Polling polling = new Polling(sink, ++requestCount);
    state = polling;
    loop.handleOutcome(
        sendRequest(),
        response -> {
          // A report that has failed alternates with successful polls for its task.
          if (!isStaged(response.getPollCommitTask())) {
            requestFailure = null;
            backoff.resetDelay();
          }
          startTask(polling, response.getPollCommitTask());
          if (response.hasPollCommitTask()
              && response.getPollCommitTask().getTaskId() == 0
              && state instanceof Polling) {
            listener.handleSuccess();
          }
        },
        failure -> {
          recordRequestFailure(RpcException.convertFailure(failure));
          backoff.scheduleRetry(loop, () -> startTask(polling, CommitTask.getDefaultInstance()));
        });
  }

  /**
   * An oversized message has one of these codes. The others end with a change of leader or sink
   * task.
   */
  private void recordRequestFailure(RpcException failure) {
    if (failure.getCode() == ErrorCode.INTERNAL
        || failure.getCode() == ErrorCode.INVALID_ARGUMENT) {
      requestFailure =
          SinkTaskFailure.createStopped(
              "cannot exchange the descriptions of staged rows with the coordinator: "
                  + failure.getMessage());
    }
  }

  /** Returns whether {@code task} asks for the rows of {@link #lastStagedRows}. */
  private boolean isStaged(CommitTask task) {
    return task.hasStage()
        && task.getTaskId() == lastStagedRows.getTaskId()
        && task.getStage().getStart().getVnodes().getStart()
            == lastStagedRows.getEnd().getVnodes().getStart();
  }

  /** A report that is lost or rejected makes the coordinator offer its task again. */
  private CompletableFuture<Response> sendRequest() {
    StageTask stage = unreportedTask;
    unreportedTask = null;
    return stage == null
        ? sinkTask.context().sendRequest(Request.newBuilder().setPollCommitTask(poll))
        : sinkTask.reportPhase(
            ReportPhaseRequest.newBuilder()
                .setPhase(stage.getPhase())
                .addAllActors(stage.getActorsList())
                .setStaged(lastStagedRows));
  }

  private void startTask(Polling polling, CommitTask task) {
    if (!state.equals(polling)) {
      return;
    }
    SinkCaller sink = polling.sink();
    state = new Idle(sink);
    taskStartNanos = loop.getNanoTime();
    sink.raiseCallTimeout(TimeUnit.MILLISECONDS.toNanos(task.getCallTimeoutMs()));
    callTimeoutMillis = TimeUnit.NANOSECONDS.toMillis(sink.getCallTimeoutNanos());
    if (task.hasStage()) {
      startStaging(sink, task);
    } else if (task.hasCommit() && task.getTaskId() != fencedTaskId) {
      callSink(
          sink,
          task,
          "commit",
          table ->
              new TableState(
                  commitStagedRows(table, task.getCommit()), false, table.hasUnreachableHost()),
          this::recordProgress);
    } else if (task.hasCommit() || task.hasReadProgress()) {
      callSink(
          sink,
          task,
          "read of its progress",
          table ->
              new TableState(
                  table.readProgress(), table.isFailoverSuspected(), table.hasUnreachableHost()),
          this::recordProgress);
    }
    advanceState();
  }

  private void startStaging(SinkCaller sink, CommitTask task) {
    StageTask stage = task.getStage();
    if (isStaged(task)) {
      unreportedTask = stage;
    } else if (stage.getStart().getEpochsCount() == 0) {
      recordStagedRows(task, stage.getStart(), new byte[0]);
    } else {
      StreamRange range = StreamRange.startAt(stage.getStart(), stage.getPhase().getEpoch());
      EpochStream stream =
          sinkTask.openStream(
              stage.getCountOnly() ? range.withoutRows() : range, this::advanceState);
      state = new Streaming(sink, task, stream);
      if (!stage.getCountOnly() && !stream.isComplete()) {
        CompletableFuture<Boolean> preparation =
            sink.callCoordinated(
                "request to prepare staging",
                table -> {
                  table.prepareStaging();
                  return true;
                });
        loop.handleOutcome(
            preparation,
            _ -> listener.handleIdleSink(),
            failure -> failCall(sink, failure, "the next range"));
      }
    }
  }

  private void writeRows(Streaming streaming) {
    EpochStream stream = streaming.stream();
    stream.skipEmptyEpochs();
    SinkTaskFailure scanFailure = stream.getScanFailure();
    DecodeStep step =
        stream.takeStep(new StepLimits(Long.MAX_VALUE, true, rateLimiter.getBurstRowCount()));
    long delayNanos = rateLimiter.computeDelayNanos();
    if (stream.isComplete()) {
      stageRows(streaming);
    } else if (scanFailure != null) {
      listener.handleFailure(scanFailure, false);
    } else if (step != null && delayNanos > 0) {
      timer = loop.schedule(Duration.ofNanos(delayNanos), this::advanceState);
    } else if (step != null) {
      loop.handleOutcome(
          streaming.sink().writeRows(step::decodeRows),
          _ -> {
            stream.finishStep(step);
            rateLimiter.chargeRows(step.getRowCount());
            listener.handleIdleSink();
          },
          failure ->
              failCall(
                  streaming.sink(),
                  failure,
                  SinkTaskFailure.describeEpochs(step.getFirstEpoch(), step.getLastEpoch())
                      + " of vnodes "
                      + sinkTask.vnodes()));
    }
  }

  private void stageRows(Streaming streaming) {
    TruncationPoints end = streaming.stream().getPosition();
    long[] startSequences =
        Longs.toArray(streaming.task().getStage().getStart().getNextSequencesList());
    List<ProgressUpdate> updates =
        streaming.task().getStage().getCountOnly()
            ? List.of()
            : Committer.listUpdates(startSequences, end);
    streaming.stream().stopReading();
    streaming.stream().releaseMemory(Runnable::run);
    callSink(
        streaming.sink(),
        streaming.task(),
        "request to stage rows",
        table -> {
          if (!updates.isEmpty()) {
            table.commitRows(updates);
          }
          return table.stageRows();
        },
        (task, description) -> {
          streaming.sink().decayTimeouts();
          recordStagedRows(task, end, description);
        });
  }

  /**
   * Makes the last call of {@code task}. Its result is kept even if delivery has stopped meanwhile.
   */
  private <T> void callSink(
      SinkCaller sink,
      CommitTask task,
      String name,
      SinkCaller.CoordinatedCall<T> call,
      BiConsumer<CommitTask, T> resultHandler) {
    state = new Calling(sink);
    loop.handleOutcome(
        sink.callCoordinated(
            name,
            table -> {
              table.setRetention(Duration.ofMillis(task.getRetentionMs()));
              return call.callSink(table);
            }),
        result -> {
          resultHandler.accept(task, result);
          state = state instanceof Calling ? new Idle(sink) : state;
          listener.handleSuccess();
          listener.handleIdleSink();
        },
        failure -> {
          if (SinkTaskFailure.unwrapFailure(failure) instanceof SinkException refusal
              && refusal.getKind() == SinkException.Kind.FENCED) {
            fencedTaskId = task.getTaskId();
          }
          failCall(sink, failure, "the " + name);
        });
  }

  /** A retry repeats the whole task, so a rejected row is not narrowed down to its epoch. */
  private void failCall(SinkCaller sink, Throwable failure, String position) {
    callTimeoutMillis = TimeUnit.NANOSECONDS.toMillis(sink.getCallTimeoutNanos());
    listener.handleFailure(sink.convertFailure(failure, position), false);
  }

  private void recordStagedRows(CommitTask task, TruncationPoints end, byte[] description) {
    unreportedTask = task.getStage();
    lastStagedRows =
        StagedRows.newBuilder()
            .setTaskId(task.getTaskId())
            .setEnd(end)
            .setDescription(ByteString.copyFrom(description))
            .build();
  }

  private void recordProgress(CommitTask task, TableState table) {
    TableProgress progress = table.progress();
    poll.setFinishedTaskId(task.getTaskId())
        .setFailoverSuspected(table.isFailoverSuspected())
        .setHostUnreachable(table.hasUnreachableHost())
        .setProgress(
            TableProgressMessage.newBuilder()
                .setEpoch(progress.epoch().value())
                .setRowCount(progress.rowCount()));
  }

  private static TableProgress commitStagedRows(
      CoordinatedConnection table, CommitStagedTask commit) throws SinkException {
    TableProgress next = convertProgress(commit.getNext());
    table.commitStagedRows(
        convertProgress(commit.getExpected()),
        next,
        commit.getDescriptionsList().stream().map(ByteString::toByteArray).toList());
    return next;
  }

  private static TableProgress convertProgress(TableProgressMessage message) {
    return new TableProgress(new Epoch(message.getEpoch()), message.getRowCount());
  }
}
