package io.epochlog.worker.sink;

import static com.google.common.base.Preconditions.checkState;

import io.epochlog.client.connector.ProgressUpdate;
import io.epochlog.client.connector.VnodeProgress;
import io.epochlog.client.stream.DecodeStep;
import io.epochlog.client.stream.EpochStream;
import io.epochlog.client.stream.SinkTaskFailure;
import io.epochlog.client.stream.StepLimits;
import io.epochlog.client.stream.StreamRange;
import io.epochlog.core.runtime.BatchSizer;
import io.epochlog.core.runtime.GuardedLoop;
import io.epochlog.core.runtime.ScheduledTask;
import io.epochlog.rpc.proto.SinkTaskProgress;
import io.epochlog.rpc.proto.SinkTaskState;
import io.epochlog.rpc.proto.TruncationPoints;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Commits a sink task's rows together with their progress, in transactions of its own.
 *
 * <p>A connection takes it from detached to idle. Each transaction goes from there through writing
 * and committing back to idle. Any of those three may become stopped, and stopped becomes detached.
 *
 * <p>A transaction takes a further epoch only when all its blocks have arrived, and commits when
 * the next has not. So only its first slice can make it wait for reads.
 */
final class TransactionalCommitter implements Committer {
  /** The longest wait for the rate limit between the epochs of one transaction. */
  private static final long MAX_BOUNDARY_DELAY_NANOS = Duration.ofMillis(100).toNanos();

  /** A claimed connection, its stream and the sequences that it has committed. */
  private record Session(
      SinkCaller sink, EpochStream stream, long[] sequences, ProgressMeter meter) {}

  private sealed interface State {}

  private record Detached() implements State {}

  private sealed interface Active extends State {
    Session session();
  }

  private record Idle(Session session, boolean hasCommitted) implements Active {}

  private record Writing(Session session, Transaction transaction) implements Active {}

  private record Committing(Session session, Transaction transaction) implements Active {}

  private record Stopped(Session session) implements State {}

  private static final class Transaction {
    private final long startNanos;
    private final DecodeStep firstStep;
    private long lastEpoch;
    private long lastStepNanos;

    /** The rows of all slices that have begun. */
    private long rowCount;

    private long writtenRowCount;
    private long storedBytes;

    Transaction(long startNanos, DecodeStep firstStep) {
      this.startNanos = startNanos;
      this.firstStep = firstStep;
    }
  }

  private final SinkTask sinkTask;
  private final GuardedLoop loop;
  private final RowRateLimiter rateLimiter;
  private final Listener listener;
  private final CommitPolicy policy;
  private State state = new Detached();
  private @Nullable ScheduledTask timer;

  TransactionalCommitter(
      SinkTask sinkTask, Duration commitInterval, RowRateLimiter rateLimiter, Listener listener) {
    this.sinkTask = sinkTask;
    this.rateLimiter = rateLimiter;
    this.listener = listener;
    loop = sinkTask.getLoop();

    policy =
        new CommitPolicy(sinkTask.getOptions(), rateLimiter, commitInterval, loop.getNanoTime());
  }

  @Override
  public void attachSink(
      SinkCaller sink, TruncationPoints truncation, List<VnodeProgress> progress) {
    attachSink(sink, new StreamRange(truncation, progress, Long.MAX_VALUE, false));
  }

  /** Delivers only {@code range}, and reports the progress of only its vnodes. */
  void attachSink(SinkCaller sink, StreamRange range) {
    checkState(
        state instanceof Detached, "%s gets a connection in state %s", sinkTask.name(), state);
    EpochStream stream = sinkTask.openStream(range, this::advanceState);
    long[] sequences = range.held().stream().mapToLong(VnodeProgress::nextSequence).toArray();
    state =
        new Idle(
            new Session(
                sink, stream, sequences, new ProgressMeter(loop::getNanoTime, sink::getSinkNanos)),
            false);
  }

  @Override
  public void advanceState() {
    cancelTimer();
    switch (state) {
      case Active active when active.session().sink().isBusy() ->
          active.session().stream().fetchAhead();
      case Idle(Session session, _) -> startTransaction(session);
      case Writing(Session session, Transaction transaction) ->
          continueTransaction(session, transaction);
      case Committing _, Stopped _, Detached _ -> {}
    }
  }

  @Override
  public void stopDelivery() {
    cancelTimer();
    if (state instanceof Active active) {
      rateLimiter.stopAccumulation();
      active.session().stream().stopReading();
      state = new Stopped(active.session());
    }
  }

  @Override
  public void recordOutage() {
    policy.recordOutage();
  }

  @Override
  public void detachSink() {
    checkState(
        !(state instanceof Active), "%s loses its connection in state %s", sinkTask.name(), state);
    if (state instanceof Stopped(Session session)) {
      session.stream().releaseMemory(session.sink()::runAfterAbandonedCall);
    }
    state = new Detached();
  }

  @Override
  public long @Nullable [] findCommittedSequences() {
    return state instanceof Idle(Session session, _) ? session.sequences().clone() : null;
  }

  @Override
  public @Nullable SinkTaskFailure getReadFailure() {
    return state instanceof Active active ? active.session().stream().getReadFailure() : null;
  }

  /**
   * A sink task with reads under way commits once first, so that every connection makes progress.
   */
  @Override
  public boolean canYield() {
    return state instanceof Idle(Session session, boolean hasCommitted)
        && !session.sink().isBusy()
        && (hasCommitted || timer != null || session.stream().isEmpty());
  }

  @Override
  public SinkTaskProgress measureProgress() {
    return switch (state) {
      case Idle(Session session, _) -> describeProgress(session, null);
      case Writing(Session session, Transaction open) -> describeProgress(session, open);
      case Committing(Session session, Transaction open) -> describeProgress(session, open);
      case Stopped _, Detached _ -> SinkTaskProgress.getDefaultInstance();
    };
  }

  boolean hasStream() {
    return !(state instanceof Detached);
  }

  /** Returns whether every row of the attached range is committed. */
  boolean isComplete() {
    return state instanceof Idle(Session session, _) && session.stream().isComplete();
  }

  private SinkTaskProgress describeProgress(Session session, @Nullable Transaction open) {
    return session
        .meter()
        .measureProgress(open == null ? 0 : open.writtenRowCount)
        .setPassedRows(
            Arrays.stream(session.sequences()).sum() + (open == null ? 0 : open.writtenRowCount))
        .setUncommittedMs(open == null ? 0 : Duration.ofNanos(getAgeNanos(open)).toMillis())
        .build();
  }

  private void startTransaction(Session session) {
    EpochStream stream = session.stream();
    if (stream.skipEmptyEpochs()) {
      listener.handleProgress(stream.getPosition());
    }
    SinkTaskFailure scanFailure = stream.getScanFailure();
    if (scanFailure != null) {
      listener.handleFailure(scanFailure, false);
      return;
    }
    DecodeStep step = takeStep(session, policy.countRemainingRows(0, 0, 0), true);
    long intervalNanos =
        stream.canBufferEpochs() ? policy.computeStartDelayNanos(loop.getNanoTime()) : 0;
    session.meter().setAtHead(stream.isAtHead() || intervalNanos > 0);
    long delayNanos = Math.max(rateLimiter.computeDelayNanos(), intervalNanos);
    if (step == null) {
      rateLimiter.stopAccumulation();
    } else if (delayNanos > 0) {
      scheduleAdvance(delayNanos);
    } else {
      rateLimiter.startAccumulation(0);
      Transaction transaction = new Transaction(loop.getNanoTime(), step);
      state = new Writing(session, transaction);
      writeStep(session, transaction, step);
    }
  }

  private void continueTransaction(Session session, Transaction transaction) {
    session.stream().skipEmptyEpochs();
    long remainingRowCount =
        policy.countRemainingRows(
            transaction.rowCount, transaction.storedBytes, getAgeNanos(transaction));
    DecodeStep step = takeStep(session, remainingRowCount, false);
    long delayNanos = rateLimiter.computeDelayNanos();
    if (session.stream().isAtBoundary()
        && (step == null || delayNanos > MAX_BOUNDARY_DELAY_NANOS)) {
      // With a step left, the rate limit ends the transaction.
      boolean isFull = step != null || session.stream().getNextRowCount() > remainingRowCount;
      commitTransaction(session, transaction, isFull);
    } else if (step == null) {
      waitForReads(session.stream(), transaction);
    } else if (delayNanos > 0) {
      scheduleAdvance(delayNanos);
    } else {
      writeStep(session, transaction, step);
    }
  }

  private @Nullable DecodeStep takeStep(Session session, long rowCount, boolean startsBatch) {
    return session.stream()
        .takeStep(new StepLimits(rowCount, startsBatch, rateLimiter.getBurstRowCount()));
  }

  private void writeStep(Session session, Transaction transaction, DecodeStep step) {
    transaction.lastEpoch = step.getLastEpoch();
    loop.handleOutcome(
        session.sink().writeRows(step::decodeRows),
        outputRowCount -> {
          session.stream().finishStep(step);

          rateLimiter.chargeRows(outputRowCount);
          transaction.lastStepNanos = loop.getNanoTime();
          transaction.rowCount += step.getSliceRowCount();
          transaction.writtenRowCount += step.getRowCount();
          transaction.storedBytes += step.getBlockBytes();
          listener.handleIdleSink();
        },
        failure -> {
          transaction.rowCount += step.getSliceRowCount();
          failTransaction(session, transaction, failure);
        });
  }

  /** An open transaction holds locks, so it does not wait without limit. */
  private void waitForReads(EpochStream stream, Transaction transaction) {
    long idleNanos =
        Math.min(loop.getNanoTime() - transaction.lastStepNanos, stream.getIdleNanos());
    if (idleNanos < policy.getIdleTimeoutNanos()) {
      scheduleAdvance(policy.getIdleTimeoutNanos() - idleNanos);
      return;
    }
    policy.recordIdleTimeout();
    policy.recordFailure(transaction.rowCount, getAgeNanos(transaction));
    listener.handleFailure(
        Objects.requireNonNullElse(
            stream.getReadFailure(),
            SinkTaskFailure.createRetrying(
                "rolled back a partly written epoch while waiting for read budget or memory")),
        true);
  }

  private void commitTransaction(Session session, Transaction transaction, boolean isFull) {
    TruncationPoints end = session.stream().getPosition();
    List<ProgressUpdate> updates = Committer.listUpdates(session.sequences(), end);
    long updatedRowCount = Committer.countRows(updates);
    checkState(
        updatedRowCount == transaction.writtenRowCount,
        "%s wrote %s rows and would commit the progress of %s",
        sinkTask.name(),
        transaction.writtenRowCount,
        updatedRowCount);
    state = new Committing(session, transaction);
    loop.handleOutcome(
        session.sink().commitRows(updates),
        _ -> {
          Arrays.setAll(
              session.sequences(),
              index -> Math.max(session.sequences()[index], end.getNextSequences(index)));
          session.meter().recordRows(transaction.rowCount);
          policy.recordCommit(
              transaction.rowCount, transaction.startNanos, getAgeNanos(transaction), isFull);
          state = state instanceof Committing ? new Idle(session, true) : state;
          listener.handleProgress(end);
          listener.handleIdleSink();
        },
        failure -> failTransaction(session, transaction, failure));
  }

  /** A rejected row is narrowed down to its epoch, so that the earlier epochs are committed. */
  private void failTransaction(Session session, Transaction transaction, Throwable cause) {
    DecodeStep first = transaction.firstStep;
    boolean hasSeveralEpochs = transaction.lastEpoch > first.getFirstEpoch();
    SinkTaskFailure failure =
        session
            .sink()
            .convertFailure(
                cause,
                SinkTaskFailure.describeEpochs(first.getFirstEpoch(), transaction.lastEpoch)
                    + " of vnodes "
                    + sinkTask.vnodes());
    long minRowCount =
        failure.getState() == SinkTaskState.SINK_TASK_STOPPED ? first.getFirstSliceRowCount() : 0;
    policy.recordFailure(
        Math.max(transaction.rowCount, BatchSizer.FAILURE_DIVISOR * minRowCount),
        getAgeNanos(transaction));
    listener.handleFailure(failure, hasSeveralEpochs);
  }

  private long getAgeNanos(Transaction transaction) {
    return loop.getNanoTime() - transaction.startNanos;
  }

  private void scheduleAdvance(long delayNanos) {
    timer = loop.schedule(Duration.ofNanos(delayNanos), this::advanceState);
  }

  private void cancelTimer() {
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
  }
}
