package io.epochlog.worker.sink.backlog;

import static java.util.Objects.requireNonNull;

import io.epochlog.client.connector.VnodeProgress;
import io.epochlog.client.query.QueryEvaluator;
import io.epochlog.client.query.SinkQuery;
import io.epochlog.client.stream.DecodeStep;
import io.epochlog.client.stream.EpochStream;
import io.epochlog.client.stream.ReaderContext;
import io.epochlog.client.stream.SinkTaskClient;
import io.epochlog.client.stream.SinkTaskFailure;
import io.epochlog.client.stream.StepLimits;
import io.epochlog.client.stream.StreamRange;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.schema.ColumnSelection;
import io.epochlog.rpc.proto.Stage;
import io.epochlog.rpc.proto.SyncRunsRequest;
import io.epochlog.rpc.proto.TruncationPoints;
import io.epochlog.worker.combine.TableDefinition;
import java.time.Duration;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Reads a sink task's rows into its {@link CombinedBacklog} for as long as that saves the sink
 * writes and fits in memory, or in runs. Confined to the reader loop.
 *
 * <p>On each event its owner calls {@link #updatePosition}, uses the backlog if the combiner {@link
 * #isAtBoundary}, and then calls {@link #resumeReading}.
 */
public final class Combiner implements CombinerPool.Tenant {
  /** The smallest transaction is one vnode. PostgreSQL needs about 10 s for this many changes. */
  public static final long MAX_TABLE_CHANGE_COUNT = 1 << 19;

  /** Why a transaction should start. */
  public enum Urgency {
    /** Older rows are still being read, and waiting for them saves writes. */
    CATCHING_UP,
    /** The tables are up to date, so only the commit interval remains. */
    CURRENT,
    /** Some tables gain nothing from waiting, or keep further rows from being read. */
    BLOCKED
  }

  /** The epochs of a step that has failed, which are delivered one by one. */
  private record FailedEpochs(long first, long last) {}

  private final CombinerPool pool;
  private final ReaderContext context;
  private final SinkTaskClient log;
  private final CombinerPool.TableKind kind;
  private final ColumnSelection inputColumns;
  private final QueryEvaluator evaluator;
  private final CombinedBacklog backlog;
  private final BacklogRuns runs;
  private final RunPolicy runPolicy;
  private final VnodePasses passes;
  private final LongConsumer onChange;
  private final RepeatEstimator repeats = new RepeatEstimator();
  private @Nullable EpochStream stream;
  private @Nullable CombineStep runningStep;
  private @Nullable FailedEpochs failedEpochs;

  /** Without a connection the sink task has no shares of {@link ReadMemory}, so this holds them. */
  private boolean connected = true;

  private boolean closed;

  /**
   * Whether tables were dropped for lack of memory since the last connection, so that more would be
   * too.
   */
  private boolean evicted;

  private long bytesPerRow;
  private long transactionChangeCount = 1;

  // As of the last time that no step was running.
  private long allocatedBytes;
  private long openChangeCount;
  private long oldestTableNanos;
  private boolean hasChanges;
  private boolean hasSections;
  private boolean full;

  /**
   * Creates the combiner of a connected sink task.
   *
   * @param runIdentity has the sink task, and the digest of what its changes depend on
   * @param onChange runs after each event, with the number of rows that were read
   */
  public Combiner(
      CombinerPool pool,
      SinkTaskClient log,
      long historyId,
      SyncRunsRequest runIdentity,
      SinkQuery query,
      TableDefinition definition,
      TruncationPoints start,
      LongConsumer onChange) {
    this.pool = pool;
    this.log = log;
    this.onChange = onChange;
    context = pool.getContext();
    kind =
        new CombinerPool.TableKind(
            log.getSinkId(), historyId, log.getObservedCheckpoints(), definition);
    inputColumns = query.getInputColumns();
    evaluator = query.createEvaluator();
    backlog = pool.addCombiner(this, kind, start);
    runs = new BacklogRuns(pool, log, runIdentity, definition, backlog, () -> onChange.accept(0));
    passes = new VnodePasses(backlog.getVnodes());
    runPolicy = new RunPolicy(context.options(), backlog);
    bytesPerRow = new RowBatch(query.getOutputSchema()).getFixedMemoryBytesPerRow();
  }

  CombinerPool.TableKind getKind() {
    return kind;
  }

  public CombinedBacklog getBacklog() {
    return backlog;
  }

  /**
   * Returns whether no step is running, no run is being written, and every table ends with a whole
   * epoch.
   */
  public boolean isAtBoundary() {
    return runningStep == null && !runs.isBusy() && (stream == null || stream.isAtBoundary());
  }

  /** Sets whether the sink task has a connection that can commit. */
  public void setConnected(boolean isConnected) {
    if (connected && !isConnected) {
      context.memory().addSinkTask(kind.sinkId());
    } else if (!connected && isConnected) {
      context.memory().releaseShares();
      context.memory().removeLease(kind.sinkId());
    }
    connected = isConnected;
    evicted &= !isConnected;
  }

  /** Keeps the tables that follow what a claim has found in the sink. Needs a boundary. */
  public void applyClaim(TruncationPoints truncation, List<VnodeProgress> progress) {
    for (VnodeProgress stored : progress) {
      if (backlog
          .getBacklog(stored.vnode())
          .applyClaim(VnodePosition.fromMessage(truncation, stored.vnode()), stored)) {
        closeStream();
      }
    }
    if (backlog.discardScatteredGaps()) {
      closeStream();
    }
  }

  /**
   * Passes empty epochs, and fits the tables in memory.
   *
   * @param transactionChangeCount the most changes to collect if keys do not repeat
   * @param maxTableChangeCount the most changes to collect for one vnode
   */
  public void updatePosition(long transactionChangeCount, long maxTableChangeCount) {
    this.transactionChangeCount = transactionChangeCount;
    if (runningStep != null || runs.isBusy()) {
      return;
    }
    if (stream != null && stream.skipEmptyEpochs()) {
      recordScan(stream);
    }
    long limitBytes = pool.computeLimitBytes(this);
    if (isAtBoundary()) {
      discardLostRuns(/* includesSealed= */ !connected);
      updatePass(runPolicy.computeStartLimitBytes(limitBytes, hasSections));
    }
    long nowNanos = context.loop().getNanoTime();
    BacklogSummary summary = BacklogSummary.summarizeBacklogs(backlog.listBacklogs(), nowNanos);
    if (isAtBoundary() && discardTables(summary, limitBytes)) {
      summary = BacklogSummary.summarizeBacklogs(backlog.listBacklogs(), nowNanos);
    }
    oldestTableNanos = nowNanos - summary.maxAgeNanos();
    allocatedBytes = summary.allocatedBytes();
    hasSections = summary.hasSections();
    hasChanges = allocatedBytes > 0 || hasSections;
    openChangeCount = summary.openChangeCount();
    boolean hasFullTable = summary.maxOpenChangeCount() >= maxTableChangeCount;
    double startLimitBytes = runPolicy.computeStartLimitBytes(limitBytes, hasSections);
    boolean isBlocked =
        (connected && (summary.hasGaps() || hasFullTable))
            || (openChangeCount >= transactionChangeCount
                && !repeats.hasRepeatingKeys(allocatedBytes / startLimitBytes));
    if (isBlocked || !mayWriteRuns()) {
      runs.cancelRound();
    } else if (isAtBoundary() && !runs.hasRound()) {
      planRound(limitBytes, startLimitBytes);
    }
    full =
        isBlocked
            || (!runs.hasRound()
                && ((evicted && !mayWriteRuns())
                    || allocatedBytes >= startLimitBytes
                    || hasFullTable));
  }

  /**
   * Drops the changes in runs that are lost, and those after them. Needs a boundary.
   *
   * @param includesSealed false if a transaction may be open
   */
  public void discardLostRuns(boolean includesSealed) {
    if (runs.discardLostSections(includesSealed)) {
      closeStream();
    }
  }

  /**
   * Starts the next run or the next step if its blocks have arrived, and the reads of later blocks.
   *
   * @param idleNanos for how long no transaction needs further epochs
   */
  public void resumeReading(long idleNanos) {
    if (runs.hasRound() && isAtBoundary()) {
      runs.writeRun(MergeSizes.fromLimit(pool.computeLimitBytes(this)));
      return;
    }
    if (runs.isBusy()) {
      return;
    }
    if (!connected && full && isAtBoundary()) {
      // A stream may hold the memory for large blocks, which other sinks need during the outage.
      closeStream();
      return;
    }
    if (stream == null) {
      long lastEpoch = failedEpochs == null ? Long.MAX_VALUE : failedEpochs.first() - 1;
      StreamRange range =
          backlog.describeRows(passes.getVnodes(), VnodeBacklog::getScanned, lastEpoch);
      stream = new EpochStream(log, inputColumns, range, () -> onChange.accept(0));
    }
    stream.deferPolls(idleNanos);
    if (runningStep != null || (full && stream.isAtBoundary())) {
      stream.fetchAhead();
      return;
    }
    long freeBytes = Math.max(0, pool.computeLimitBytes(this) - allocatedBytes);
    long rowCount = stream.isAtBoundary() ? freeBytes / (2 * bytesPerRow) : 0;
    DecodeStep blocks =
        stream.takeStep(new StepLimits(rowCount, stream.isAtBoundary(), Long.MAX_VALUE));
    if (blocks != null) {
      CombineStep step =
          new CombineStep(
              blocks,
              evaluator,
              kind.definition(),
              backlog,
              freeBytes,
              context.loop().getNanoTime());
      runningStep = step;
      CompletableFuture<Void> outcome =
          CompletableFuture.runAsync(
                  () -> log.getStages().runStage(Stage.STAGE_COMBINE, step::combineRows),
                  pool.getExecutor(log.isCurrent(blocks.getFirstEpoch())))
              .whenCompleteAsync((_, _) -> {}, context.loop());
      context.loop().handleOutcome(outcome, _ -> finishStep(step), _ -> outcome.join());
    }
  }

  /** Needs a boundary. */
  public Urgency getUrgency() {
    if (full
        || hasStopped()
        || backlog.hasSealedTables()
        || findVnodesAhead().isPresent()
        || (log.isHeldAtBarrier() && !hasUnreadRows())) {
      return Urgency.BLOCKED;
    }
    return isCatchingUp() ? Urgency.CATCHING_UP : Urgency.CURRENT;
  }

  /** See {@link CombinedBacklog#selectTables}. Needs a boundary, and no gap. */
  public CombinedBacklog.Selection selectTables(long maxChangeCount, int maxTableCount) {
    return backlog.selectTables(findVnodesAhead().orElse(_ -> true), maxChangeCount, maxTableCount);
  }

  /** Starts to provide the changes of {@code selection}. Progress counts as an event. */
  public SelectedChanges openChanges(CombinedBacklog.Selection selection, boolean keepsLogOrder) {
    return runs.openChanges(
        selection.getChanges(), MergeSizes.fromLimit(pool.computeLimitBytes(this)), keepsLogOrder);
  }

  /** Records that a transaction has committed {@code selection}. */
  public void commitTables(CombinedBacklog.Selection selection) {
    backlog.commitTables(selection);
    if (selection.getChanges().stream().anyMatch(changes -> !changes.sections().isEmpty())) {
      runs.recordUse();
    }
  }

  /**
   * Returns whether tables that another sink task has left are known to follow no order barrier.
   */
  public boolean isOrderVerified() {
    return log.findLastReadableEpoch().isPresent();
  }

  /**
   * Returns rows to deliver one by one once no table can be committed, and then stops reading until
   * {@link #resumeReading}. Needs a boundary.
   */
  public Optional<StreamRange> takeGap() {
    VnodeRange vnodes = passes.getVnodes();
    if (failedEpochs != null
        && summarizePass(vnode -> vnode.getCommitted().epoch()).getMin() >= failedEpochs.last()) {
      failedEpochs = null;
      closeStream();
    }
    Optional<StreamRange> gap = backlog.findGap();
    if (gap.isEmpty() && failedEpochs != null && hasStopped()) {
      gap =
          Optional.of(
              backlog.describeRows(vnodes, VnodeBacklog::getCommitted, failedEpochs.last()));
    }
    if (gap.isPresent()) {
      closeStream();
    }
    return gap;
  }

  /**
   * Returns why no further row can be read, and makes the next read try again. Needs a boundary.
   */
  public @Nullable SinkTaskFailure takeScanFailure() {
    SinkTaskFailure failure = stream == null ? null : stream.getScanFailure();
    if (failure != null) {
      closeStream();
    }
    return failure;
  }

  /** See {@link EpochStream#getReadFailure}. */
  public @Nullable SinkTaskFailure getReadFailure() {
    return stream == null ? null : stream.getReadFailure();
  }

  /** Returns whether rows that precede the log's tail or the adoption of runs are still unread. */
  public boolean isCatchingUp() {
    long epoch = getScannedEpoch() + 1;
    return (log.isHistorical(epoch) || epoch <= runs.getAdoptionEpoch()) && hasUnreadRows();
  }

  /** Returns whether it continues after a predecessor's runs, and so has few rows to read. */
  public boolean hasAdoptedRuns() {
    return runs.getAdoptionEpoch() > 0;
  }

  /** Returns whether some changes are not in memory. */
  public boolean hasSections() {
    return hasSections;
  }

  /** Returns false only if it has read every epoch that may be read. */
  public boolean hasUnreadRows() {
    return getScannedEpoch() < log.findLastReadableEpoch().orElse(Long.MAX_VALUE);
  }

  /** Returns whether larger tables would save the sink writes. */
  public boolean hasRepeatingKeys() {
    return repeats.hasRepeatingKeys(1);
  }

  /** Returns the age of the oldest table, or 0. */
  public Duration getTableAge() {
    return Duration.ofNanos(hasChanges ? context.loop().getNanoTime() - oldestTableNanos : 0);
  }

  /** Stops reading, and leaves the tables to the pool once no step is running. */
  public void closeCombiner() {
    closed = true;
    setConnected(false);
    if (stream != null) {
      stream.stopReading();
    }
    if (runningStep == null) {
      closeStream();
      setConnected(true);
      context
          .loop()
          .handleOutcome(
              runs.closeRuns(),
              _ -> pool.removeCombiner(this, kind, backlog.listBacklogs()),
              _ -> {});
    }
  }

  @Override
  public long getAllocatedBytes() {
    return allocatedBytes;
  }

  private void finishStep(CombineStep step) {
    runningStep = null;
    DecodeStep blocks = step.getBlocks();
    if (blocks.getRowCount() > 0) {
      bytesPerRow =
          Math.max(Math.ceilDiv(bytesPerRow, 2), step.getDecodedBytes() / blocks.getRowCount());
    }
    if (step.isComplete()) {
      requireNonNull(stream).finishStep(blocks);
      recordScan(stream);
      repeats.recordGrowth(step.getGrowth(), Math.max(transactionChangeCount, openChangeCount / 8));
    } else {
      if (step.fitsInMemory() || !mayWriteRuns() || !runPolicy.tryLowerStartLimit()) {
        failedEpochs = new FailedEpochs(blocks.getFirstEpoch(), blocks.getLastEpoch());
      }
      closeStream();
    }
    if (closed) {
      closeCombiner();
    } else {
      onChange.accept(blocks.getRowCount());
    }
  }

  private void recordScan(EpochStream current) {
    TruncationPoints points = current.getPosition();
    for (VnodeBacklog vnode : backlog.listBacklogs(passes.getVnodes())) {
      vnode.recordScan(VnodePosition.fromMessage(points, vnode.getVnode()));
    }
  }

  /**
   * Drops the tables for which there is no memory any more, and those after an order barrier that a
   * rewind has brought back. Returns false if nothing has changed.
   */
  private boolean discardTables(BacklogSummary summary, long limitBytes) {
    long lastReadableEpoch = log.findLastReadableEpoch().orElse(Long.MAX_VALUE);
    // A connected sink task frees memory by committing.
    long excessBytes = connected ? 0 : summary.allocatedBytes() - limitBytes;
    if (excessBytes > 0
        && mayWriteRuns()
        && runPolicy.needsEviction((double) limitBytes, connected)) {
      excessBytes = 0;
    }
    if (excessBytes <= 0 && summary.maxScannedEpoch() <= lastReadableEpoch) {
      return false;
    }
    for (VnodeBacklog vnode : backlog.listBacklogs().reversed()) {
      boolean passesBarrier =
          (vnode.hasChanges() || vnode.hasGap()) && vnode.getScanned().epoch() > lastReadableEpoch;
      if (passesBarrier || (vnode.getAllocatedBytes() > 0 && excessBytes > 0)) {
        evicted |= excessBytes > 0;
        excessBytes -= vnode.getAllocatedBytes();
        vnode.discardOpenTable();
        if (passesBarrier || vnode.getAllocatedBytes() > 0) {
          vnode.discardChanges();
        }
        closeStream();
      }
    }
    return true;
  }

  /** Passes are only the substitute for runs. */
  private void updatePass(double limitBytes) {
    if (failedEpochs != null) {
      return;
    }
    if (passes.isNarrowed() && runs.isReliable()) {
      passes.endPasses();
      closeStream();
    }
    long lastReadableEpoch = log.findLastReadableEpoch().orElse(0);
    while (!runs.canWrite()
        && (!connected || isCatchingUp())
        && passes.canNarrow()
        && hasRepeatingKeys()
        && summarizePass(VnodeBacklog::getAllocatedBytes).getSum() >= limitBytes) {
      closeStream();
      backlog
          .listBacklogs(passes.narrowPass(lastReadableEpoch))
          .forEach(VnodeBacklog::discardOpenTable);
    }
    // The loop ends at the first pass that has rows to read.
    while (connected
        && passes.isNarrowed()
        && backlog.findMinScannedEpoch() < lastReadableEpoch
        && passes.advancePass(
            getScannedEpoch(),
            summarizePass(VnodeBacklog::getAllocatedBytes).getSum() / limitBytes,
            lastReadableEpoch)) {
      closeStream();
    }
  }

  /** A sink task that keeps up writes none. */
  private boolean mayWriteRuns() {
    return runs.canWrite()
        && (!connected || hasSections || isCatchingUp())
        && failedEpochs == null
        && repeats.hasRepeatingKeys(1);
  }

  private void planRound(long limitBytes, double startLimitBytes) {
    if (runPolicy.needsEviction(startLimitBytes, connected)) {
      runs.startRound(/* evictsTables= */ true);
    } else if ((!connected || isCatchingUp())
        && runPolicy.needsSnapshot(
            limitBytes, Math.min(runs.getRoundAgeNanos(), getTableAge().toNanos()), connected)) {
      runs.startRound(/* evictsTables= */ false);
    }
  }

  /**
   * Selects the vnodes with changes that the stream will not reach soon, because it reads others
   * again, if there are any.
   */
  private Optional<Predicate<VnodeBacklog>> findVnodesAhead() {
    if (!isCatchingUp() && !passes.isNarrowed()) {
      return Optional.empty();
    }
    long streamEpoch = getScannedEpoch();
    long middleEpoch = (streamEpoch + log.findLastReadableEpoch().orElse(streamEpoch)) / 2;
    Predicate<VnodeBacklog> isAhead =
        vnode ->
            (vnode.getScanned().epoch() > middleEpoch + 1
                    || !passes.getVnodes().contains(vnode.getVnode()))
                && vnode.hasChanges()
                && !vnode.hasGap();
    return Optional.of(isAhead).filter(_ -> backlog.listBacklogs().stream().anyMatch(isAhead));
  }

  /** Returns whether the stream has reached failed epochs or an invalid index. */
  private boolean hasStopped() {
    return (failedEpochs != null && getScannedEpoch() >= failedEpochs.first() - 1)
        || (stream != null && stream.getScanFailure() != null);
  }

  private long getScannedEpoch() {
    return passes.isNarrowed()
        ? summarizePass(vnode -> vnode.getScanned().epoch()).getMin()
        : backlog.findMinScannedEpoch();
  }

  private LongSummaryStatistics summarizePass(ToLongFunction<VnodeBacklog> getter) {
    return backlog.listBacklogs(passes.getVnodes()).stream().mapToLong(getter).summaryStatistics();
  }

  private void closeStream() {
    if (stream != null) {
      stream.stopReading();
      stream.releaseMemory(Runnable::run);
      stream = null;
      backlog.listBacklogs().forEach(VnodeBacklog::discardPartialTable);
    }
  }
}
