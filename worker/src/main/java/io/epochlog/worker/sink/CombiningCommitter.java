package io.epochlog.worker.sink;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Preconditions;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.epochlog.client.connector.CombiningRule;
import io.epochlog.client.connector.VnodeProgress;
import io.epochlog.client.stream.SinkTaskFailure;
import io.epochlog.client.stream.StreamRange;
import io.epochlog.core.runtime.GuardedLoop;
import io.epochlog.core.runtime.ScheduledTask;
import io.epochlog.rpc.proto.ReaderAssignment;
import io.epochlog.rpc.proto.SinkTaskProgress;
import io.epochlog.rpc.proto.SinkTaskState;
import io.epochlog.rpc.proto.SyncRunsRequest;
import io.epochlog.rpc.proto.TruncationPoints;
import io.epochlog.worker.combine.ChangeReader;
import io.epochlog.worker.combine.TableDefinition;
import io.epochlog.worker.run.RunCodec;
import io.epochlog.worker.run.RunException;
import io.epochlog.worker.sink.backlog.CombinedBacklog;
import io.epochlog.worker.sink.backlog.Combiner;
import io.epochlog.worker.sink.backlog.CombinerPool;
import io.epochlog.worker.sink.backlog.SelectedChanges;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Commits one change for each key, for a sink with a {@link CombiningRule}. Its {@link Combiner}
 * keeps reading while the sink is slow, failing or paused, and each transaction takes the tables of
 * as many vnodes as the sink can apply in about a second.
 *
 * <p>A connection takes it from detached to idle. From there it goes through throttled and writing,
 * or through the delivery of a gap by a {@link TransactionalCommitter}, back to idle. Any of those
 * may become stopped, and stopped becomes detached.
 */
final class CombiningCommitter implements Committer {
  /** A sink task whose oldest table is younger than this counts as caught up. */
  private static final Duration MAX_CURRENT_TABLE_AGE = Duration.ofSeconds(2);

  private sealed interface State {}

  private record Detached() implements State {}

  private sealed interface Active extends State {
    SinkCaller sink();
  }

  /** {@code claim} is present until the combiner has reached a boundary at which to adopt it. */
  private record Idle(SinkCaller sink, @Nullable StreamRange claim, boolean mayYield)
      implements Active {}

  /** The selected tables wait for the rate limit. */
  private record Throttled(
      SinkCaller sink, CombinedBacklog.Selection selection, boolean leavesTables)
      implements Active {}

  private record Writing(SinkCaller sink, Transaction transaction, boolean isOpen)
      implements Active {}

  private record DeliveringGap(SinkCaller sink, StreamRange gap) implements Active {}

  private record Stopped() implements State {}

  private record Transaction(
      CombinedBacklog.Selection selection,
      SelectedChanges changes,
      long startNanos,
      boolean leavesTables) {}

  private final SinkTask sinkTask;
  private final GuardedLoop loop;
  private final TableDefinition definition;
  private final CombinerPool pool;
  private final RowRateLimiter rateLimiter;
  private final TaskSink taskSink;
  private final Listener listener;
  private final Duration commitInterval;
  private final CombiningPolicy policy;
  private final TransactionalCommitter gapCommitter;
  private ProgressMeter meter;
  private State state = new Detached();

  /** Absent until the first connection has succeeded or failed, or the sink is paused. */
  private @Nullable Combiner combiner;

  private TruncationPoints publishedPoints;
  private ScheduledTask timer = () -> {};
  private boolean closed;

  CombiningCommitter(
      SinkTask sinkTask,
      CombiningRule rule,
      CombinerPool pool,
      RowRateLimiter rateLimiter,
      TaskSink taskSink,
      Listener listener) {
    this.sinkTask = sinkTask;
    this.definition = new TableDefinition(sinkTask.query().getOutputSchema(), rule);
    this.pool = pool;
    this.rateLimiter = rateLimiter;
    this.taskSink = taskSink;
    this.listener = listener;
    loop = sinkTask.getLoop();
    commitInterval = sinkTask.getCommitInterval();
    policy =
        new CombiningPolicy(sinkTask.getOptions(), rateLimiter, commitInterval, loop.getNanoTime());
    gapCommitter =
        new TransactionalCommitter(sinkTask, Duration.ZERO, rateLimiter, new GapListener());
    meter = new ProgressMeter(loop::getNanoTime);
    publishedPoints = sinkTask.assignment().getTruncation();
  }

  @Override
  public void attachSink(
      SinkCaller sink, TruncationPoints truncation, List<VnodeProgress> progress) {
    Preconditions.checkState(
        state instanceof Detached, "%s gets a connection in state %s", sinkTask.name(), state);
    StreamRange claim = new StreamRange(truncation, progress, Long.MAX_VALUE, false);
    claim.checkHeldRows();
    publishedPoints = truncation;
    startCombiner().setConnected(true);
    policy.recordConnection(loop.getNanoTime());
    meter = new ProgressMeter(loop::getNanoTime);
    state = new Idle(sink, claim, false);
  }

  @Override
  public void advanceState() {
    timer.cancel();
    if (combiner == null || closed) {
      return;
    }
    if (state instanceof DeliveringGap delivering) {
      continueGap(delivering);
    }
    updatePosition(combiner);
    switch (state) {
      case Active active when active.sink().isBusy() -> {}
      case Idle idle when combiner.isAtBoundary() -> startDelivery(combiner, idle);
      case Throttled throttled -> startWritingWhenAllowed(throttled);
      case Writing writing -> continueTransaction(writing);
      default -> {}
    }
    // The stream of a gap has the sink task's shares of memory until it is detached.
    if (!closed && !gapCommitter.hasStream()) {
      combiner.resumeReading(
          state instanceof Active ? policy.computeIdleNanos(loop.getNanoTime()) : Long.MAX_VALUE);
    }
  }

  @Override
  public void stopDelivery() {
    gapCommitter.stopDelivery();
    if (state instanceof Writing writing) {
      writing.transaction().changes().cancelMerge();
    }
    state = state instanceof Active ? new Stopped() : state;
  }

  @Override
  public void detachSink() {
    gapCommitter.detachSink();
    state = new Detached();
    if (!closed) {
      startCombiner().setConnected(false);
    }
  }

  @Override
  public void recordOutage() {
    policy.recordOutage();
    gapCommitter.recordOutage();
  }

  @Override
  public void closeCommitter() {
    if (combiner != null && !closed) {
      combiner.closeCombiner();
    }
    closed = true;
  }

  @Override
  public long @Nullable [] findCommittedSequences() {
    boolean isIdle =
        (state instanceof Idle idle && idle.claim() == null)
            || gapCommitter.findCommittedSequences() != null;
    return isIdle ? getBacklog().getStoredSequences() : null;
  }

  @Override
  public @Nullable SinkTaskFailure getReadFailure() {
    if (state instanceof DeliveringGap) {
      return gapCommitter.getReadFailure();
    }
    return state instanceof Active ? requireNonNull(combiner).getReadFailure() : null;
  }

  @Override
  public boolean canYield() {
    return gapCommitter.canYield()
        || (state instanceof Idle idle && idle.mayYield() && !idle.sink().isBusy());
  }

  /**
   * Only a sink task that is reading its whole backlog has a speed, since a move cannot help it to
   * write sooner.
   */
  @Override
  public SinkTaskProgress measureProgress() {
    if (combiner == null) {
      return SinkTaskProgress.getDefaultInstance();
    }
    Duration tableAge = combiner.getTableAge();
    boolean isReading = state instanceof Active && combiner.isCatchingUp();
    boolean isCurrent = tableAge.compareTo(MAX_CURRENT_TABLE_AGE.plus(commitInterval)) < 0;
    SinkTaskProgress.Builder progress = meter.measureProgress(0);
    return (isReading && !combiner.hasAdoptedRuns() ? progress : progress.clearRowsPerSecond())
        .setCaughtUp(
            state instanceof Active
                && !(state instanceof DeliveringGap)
                && combiner.isOrderVerified()
                && !isReading
                && !combiner.hasSections()
                && isCurrent)
        .setPassedRows(getBacklog().sumScannedSequences())
        .setUncommittedMs(tableAge.toMillis())
        .build();
  }

  private Combiner startCombiner() {
    if (combiner == null) {
      combiner =
          new Combiner(
              pool,
              sinkTask.log(),
              sinkTask.assignment().getHistoryId(),
              identifyRuns(),
              sinkTask.query(),
              definition,
              publishedPoints,
              rowCount -> {
                if (rowCount > 0) {
                  meter.recordRows(rowCount);
                }
                advanceState();
              });
    }
    return combiner;
  }

  /** An accepted loss of checkpoints changes the history, and the query decides a row's change. */
  private SyncRunsRequest identifyRuns() {
    ReaderAssignment assignment = sinkTask.assignment();
    HashCode digest =
        Hashing.sha256()
            .newHasher()
            .putInt(RunCodec.FORMAT_VERSION)
            .putLong(assignment.getHistoryId())
            .putLong(assignment.getJob().getEncryption().getKeyDigest())
            .putString(definition.toString(), UTF_8)
            .putString(sinkTask.query().getInputColumns().getSchema().toString(), UTF_8)
            .putBytes(assignment.getSink().getConnector().getQuery().toByteArray())
            .hash();
    return SyncRunsRequest.newBuilder()
        .setSinkTask(sinkTask.id())
        .setDigest(ByteString.copyFrom(digest.asBytes()))
        .build();
  }

  private CombinedBacklog getBacklog() {
    return requireNonNull(combiner).getBacklog();
  }

  private void updatePosition(Combiner current) {
    current.updatePosition(
        policy.getWindowChangeCount(),
        policy.getMaxTableChangeCount(state instanceof Active && !current.hasAdoptedRuns()));
  }

  private void startDelivery(Combiner current, Idle idle) {
    SinkCaller sink = idle.sink();
    StreamRange claim = idle.claim();
    current.discardLostRuns(/* includesSealed= */ true);
    if (claim != null) {
      current.applyClaim(claim.start(), claim.held());
      updatePosition(current);
      state = new Idle(sink, null, false);
    }
    CombinedBacklog backlog = current.getBacklog();
    backlog.skipDeliveredEpochs();
    if (!current.isOrderVerified()) {
      return;
    }
    if (backlog.hasCommittableTables()) {
      startTransaction(current, sink);
      return;
    }
    Optional<StreamRange> gap = current.takeGap();
    if (gap.isPresent()) {
      gapCommitter.attachSink(sink, gap.get());
      state = new DeliveringGap(sink, gap.get());
      gapCommitter.advanceState();
    } else {
      state = new Idle(sink, null, idle.mayYield() || !current.hasUnreadRows());
      rateLimiter.stopAccumulation();
      publishProgress();
      SinkTaskFailure scanFailure = current.takeScanFailure();
      if (scanFailure != null) {
        listener.handleFailure(scanFailure, false);
      }
    }
  }

  private void startTransaction(Combiner current, SinkCaller sink) {
    long delayNanos = policy.computeStartDelayNanos(current.getUrgency(), loop.getNanoTime());
    if (delayNanos > 0) {
      state = new Idle(sink, null, true);
      scheduleAdvance(delayNanos);
      return;
    }
    int maxTableCount =
        getBacklog().hasSealedTables() ? policy.getMaxRetriedTableCount() : Integer.MAX_VALUE;
    CombinedBacklog.Selection selection =
        current.selectTables(
            policy.getMaxChangeCount(current.hasRepeatingKeys() || getBacklog().hasSealedTables()),
            maxTableCount);
    updatePosition(current);
    if (selection.getUpdates().isEmpty()) {
      scheduleAdvance(0);
      return;
    }
    rateLimiter.startAccumulation(countPrepaidChanges(selection));
    Throttled throttled = new Throttled(sink, selection, getBacklog().hasOtherChanges(selection));
    state = throttled;
    startWritingWhenAllowed(throttled);
  }

  /**
   * A transaction never waits for the rate while others wait for its locks. Groups that span vnodes
   * lock the whole table.
   */
  private boolean isPrepaid() {
    return definition.spansVnodes() || taskSink.hasLockConflicts();
  }

  private long countPrepaidChanges(CombinedBacklog.Selection selection) {
    return isPrepaid() ? selection.countChanges() : 0;
  }

  private void startWritingWhenAllowed(Throttled throttled) {
    CombinedBacklog.Selection selection = throttled.selection();
    long delayNanos = rateLimiter.computeDelayNanos(countPrepaidChanges(selection));
    if (delayNanos > 0) {
      scheduleAdvance(delayNanos);
      return;
    }
    Transaction transaction =
        new Transaction(
            selection,
            requireNonNull(combiner).openChanges(selection, !taskSink.acceptsKeysInAnyOrder()),
            loop.getNanoTime(),
            throttled.leavesTables());
    Writing writing = new Writing(throttled.sink(), transaction, /* isOpen= */ false);
    state = writing;
    continueTransaction(writing);
  }

  private void continueTransaction(Writing writing) {
    SinkCaller sink = writing.sink();
    Transaction transaction = writing.transaction();
    RunException failure = transaction.changes().getFailure();
    ChangeReader changes = transaction.changes().findReader();
    long delayNanos = isPrepaid() ? 0 : rateLimiter.computeDelayNanos();
    if (failure != null && writing.isOpen()) {
      listener.handleFailure(
          SinkTaskFailure.createRetrying("rolled back a transaction: " + failure.getMessage()),
          true);
    } else if (failure != null) {
      state = new Idle(sink, null, false);
      scheduleAdvance(0);
    } else if (changes != null && delayNanos > 0) {
      scheduleAdvance(delayNanos);
    } else if (changes != null) {
      state = new Writing(sink, transaction, /* isOpen= */ true);
      writeChanges(sink, transaction, changes);
    } else if (transaction.changes().isMerged()) {
      handleCall(
          sink,
          transaction,
          sink.commitRows(transaction.selection().getUpdates()),
          _ -> finishCommit(sink, transaction));
    }
  }

  private void writeChanges(SinkCaller sink, Transaction transaction, ChangeReader changes) {
    long previousCount = changes.getReturnedCount();
    long maxChangeCount =
        Math.min(
            Math.max(policy.getMaxChangeCount(), transaction.selection().countChanges() / 8),
            isPrepaid() ? Long.MAX_VALUE : rateLimiter.getBurstRowCount());
    handleCall(
        sink,
        transaction,
        sink.writeChanges(maxBytes -> changes.readChanges(maxChangeCount, maxBytes)),
        accepted -> {
          rateLimiter.chargeRows(changes.getReturnedCount() - previousCount);
          if (!accepted) {
            transaction.changes().cancelMerge();
            if (policy.recordRefusal(transaction.selection())) {
              getBacklog().refuseTables(transaction.selection());
            }
            state = state instanceof Writing ? new Idle(sink, null, false) : state;
          }
        });
  }

  private void finishCommit(SinkCaller sink, Transaction transaction) {
    requireNonNull(combiner).commitTables(transaction.selection());
    policy.recordCommit(
        transaction.selection().countChanges(),
        transaction.startNanos(),
        loop.getNanoTime(),
        transaction.leavesTables());
    state = state instanceof Writing ? new Idle(sink, null, true) : state;
    publishProgress();
  }

  /**
   * After the sink task has closed, its tables may belong to its successor, whose claim finds the
   * outcome.
   */
  private <T> void handleCall(
      SinkCaller sink, Transaction transaction, CompletableFuture<T> call, Consumer<T> onSuccess) {
    loop.handleOutcome(
        call,
        result -> {
          if (!closed) {
            onSuccess.accept(result);
          }
          listener.handleIdleSink();
        },
        cause -> failTransaction(sink, transaction, cause));
  }

  private void failTransaction(SinkCaller sink, Transaction transaction, Throwable cause) {
    CombinedBacklog.Selection selection = transaction.selection();
    SinkTaskFailure failure =
        sink.convertFailure(cause, "combined rows of vnodes " + sinkTask.vnodes());
    boolean isRejected = failure.getState() == SinkTaskState.SINK_TASK_STOPPED;
    boolean needsRows =
        isRejected
            ? policy.recordRefusal(selection)
            : policy.recordFailure(selection, loop.getNanoTime() - transaction.startNanos());
    if (needsRows && !closed) {
      getBacklog().refuseTables(selection);
    }
    listener.handleFailure(failure, isRejected);
  }

  private void continueGap(DeliveringGap delivering) {
    gapCommitter.advanceState();
    if (state instanceof DeliveringGap && gapCommitter.isComplete()) {
      gapCommitter.stopDelivery();
      gapCommitter.detachSink();
      state = new Idle(delivering.sink(), null, true);
    }
  }

  private void publishProgress() {
    TruncationPoints points = getBacklog().getCommittedPoints();
    if (!points.equals(publishedPoints)) {
      publishedPoints = points;
      listener.handleProgress(points);
    }
  }

  private void scheduleAdvance(long delayNanos) {
    timer = loop.schedule(Duration.ofNanos(delayNanos), this::advanceState);
  }

  /**
   * Merges the progress of a gap, which has only some of the vnodes, into that of the sink task.
   */
  private final class GapListener implements Listener {
    @Override
    public void handleProgress(TruncationPoints points) {
      if (!closed) {
        getBacklog().recordCommit(points);
        publishProgress();
      }
    }

    @Override
    public void handleSuccess() {
      listener.handleSuccess();
    }

    @Override
    public void handleFailure(SinkTaskFailure failure, boolean retrySoon) {
      listener.handleFailure(failure, retrySoon);
    }

    @Override
    public void handleIdleSink() {
      listener.handleIdleSink();
    }
  }
}
