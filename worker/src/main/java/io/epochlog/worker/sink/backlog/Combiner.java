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
import io.epochlog.rpc.proto.TruncationPoints;
import io.epochlog.worker.combine.TableDefinition;
import java.time.Duration;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads a sink task's rows into its {@link CombinedBacklog} for as long as that saves the sink
 * writes and fits in memory. Confined to the reader loop.
 *
 * <p>On each event its owner calls {@link #updatePosition}, uses the backlog if the combiner {@link
 * #isAtBoundary}, and then calls {@link #resumeReading}.
 */
public final class Combiner {
  private static final Logger LOG = LoggerFactory.getLogger(Combiner.class);

  /** No slice begins above this part of the memory limit. The rest is for the slice's new keys. */
  private static final double MAX_START_FRACTION = 0.8;

  /** Pipelining discards the open tables, so the unread rows must be this many times theirs. */
  private static final int MIN_PIPELINED_BACKLOG_FACTOR = 8;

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
  private int vnodesPerBlock;
  private long transactionChangeCount = 1;

  // As of the last time that no step was running.
  private long allocatedBytes;
  private long openChangeCount;
  private long oldestTableNanos;
  private boolean full;

  /**
   * Creates the combiner of a connected sink task.
   *
   * @param onChange runs after each event, with the number of rows that were read
   */
  public Combiner(
      CombinerPool pool,
      SinkTaskClient log,
      long historyId,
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
    passes = new VnodePasses(backlog.getVnodes());
    bytesPerRow = new RowBatch(query.getOutputSchema()).getFixedMemoryBytesPerRow();
  }

  CombinerPool.TableKind getKind() {
    return kind;
  }

  public CombinedBacklog getBacklog() {
    return backlog;
  }

  /** Returns whether no step is running, and every table ends with a whole epoch. */
  public boolean isAtBoundary() {
    return runningStep == null && (stream == null || stream.isAtBoundary());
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
    if (runningStep != null) {
      return;
    }
    if (stream != null && stream.skipEmptyEpochs()) {
      recordScan(stream);
    }
    long limitBytes = pool.computeLimitBytes(this);
    double startLimitBytes = Math.max(1, MAX_START_FRACTION * (double) limitBytes);
    if (isAtBoundary()) {
      if (failedEpochs == null) {
        boolean wasPipelined = passes.isPipelined();
        updatePass(startLimitBytes);
        if (passes.isPipelined() != wasPipelined) {
          LOG.debug("Vnodes {} use pipelined passes: {}", backlog.getVnodes(), !wasPipelined);
        }
      }
      discardTables(limitBytes);
    }
    VnodeRange vnodes = backlog.getVnodes();
    LongSummaryStatistics changeCounts =
        backlog.summarizeValues(vnodes, vnode -> vnode.getOpenSize().changeCount());
    long nowNanos = context.loop().getNanoTime();
    oldestTableNanos =
        nowNanos - backlog.summarizeValues(vnodes, vnode -> vnode.getAgeNanos(nowNanos)).getMax();
    allocatedBytes = sumAllocatedBytes(vnodes);
    openChangeCount = changeCounts.getSum();
    full =
        evicted
            || (connected && backlog.hasGaps())
            || allocatedBytes >= startLimitBytes
            || changeCounts.getMax() >= maxTableChangeCount
            || (openChangeCount >= transactionChangeCount
                && !repeats.hasRepeatingKeys(allocatedBytes / startLimitBytes));
  }

  /** Starts the next step if its blocks have arrived, and the reads of later blocks. */
  public void resumeReading() {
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
          CompletableFuture.runAsync(step::combineRows, pool.getExecutor())
              .whenCompleteAsync((_, _) -> {}, context.loop());
      context.loop().handleOutcome(outcome, _ -> finishStep(step), _ -> outcome.join());
    }
  }

  /** Needs a boundary. */
  public Urgency getUrgency() {
    if (full
        || hasStopped()
        || backlog.hasSealedTables()
        || hasTablesOfEarlierPass()
        || (log.isHeldAtBarrier() && !hasUnreadRows())) {
      return Urgency.BLOCKED;
    }
    return isCatchingUp() ? Urgency.CATCHING_UP : Urgency.CURRENT;
  }

  /** See {@link CombinedBacklog#selectTables}. Needs a boundary, and no gap. */
  public CombinedBacklog.Selection selectTables(long maxChangeCount, int maxTableCount) {
    boolean hasEarlierPass = hasTablesOfEarlierPass();
    return backlog.selectTables(
        vnode -> !hasEarlierPass || !passes.getVnodes().contains(vnode.getVnode()),
        maxChangeCount,
        maxTableCount);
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
        && backlog.summarizeValues(vnodes, vnode -> vnode.getCommitted().epoch()).getMin()
            >= failedEpochs.last()) {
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

  /**
   * Returns whether a pipelined pass, or rows that have left the log's tail, are still to be read.
   */
  public boolean isCatchingUp() {
    long scannedEpoch = getScannedEpoch();
    return (log.isHistorical(scannedEpoch + 1) || passes.hasPipelinedRows(scannedEpoch))
        && hasUnreadRows();
  }

  /** Returns false only if this pass has read every epoch that may be read. */
  public boolean hasUnreadRows() {
    return getScannedEpoch() < log.findLastReadableEpoch().orElse(Long.MAX_VALUE);
  }

  /** Returns whether larger tables would save the sink writes. */
  public boolean hasRepeatingKeys() {
    return repeats.hasRepeatingKeys(1);
  }

  /** Returns the age of the oldest table, or 0. */
  public Duration getTableAge() {
    return Duration.ofNanos(
        allocatedBytes == 0 ? 0 : context.loop().getNanoTime() - oldestTableNanos);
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
      pool.removeCombiner(this, kind, backlog.listBacklogs(backlog.getVnodes()));
    }
  }

  long getAllocatedBytes() {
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
      vnodesPerBlock = blocks.computeVnodesPerBlock().orElse(vnodesPerBlock);
    } else {
      failedEpochs = new FailedEpochs(blocks.getFirstEpoch(), blocks.getLastEpoch());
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
   * rewind has brought back.
   */
  private void discardTables(long limitBytes) {
    long lastReadableEpoch = log.findLastReadableEpoch().orElse(Long.MAX_VALUE);
    // A connected sink task frees memory by committing.
    long excessBytes = connected ? 0 : sumAllocatedBytes(backlog.getVnodes()) - limitBytes;
    for (VnodeBacklog vnode : backlog.listBacklogs(backlog.getVnodes()).reversed()) {
      boolean passesBarrier =
          (vnode.hasTables() || vnode.hasGap()) && vnode.getScanned().epoch() > lastReadableEpoch;
      if (passesBarrier || (vnode.hasTables() && excessBytes > 0)) {
        evicted |= excessBytes > 0;
        excessBytes -= vnode.getAllocatedBytes();
        vnode.discardTables();
        closeStream();
      }
    }
  }

  private void updatePass(double limitBytes) {
    long lastReadableEpoch = log.findLastReadableEpoch().orElse(0);
    // With 0 bytes, unique keys would count as repeating.
    long tableBytes = Math.max(1, sumAllocatedBytes(backlog.getVnodes()));
    if (connected
        && vnodesPerBlock > 0
        && hasLongBacklog(lastReadableEpoch)
        && repeats.hasRepeatingKeys(tableBytes / limitBytes)) {
      passes.startPipeline(vnodesPerBlock, lastReadableEpoch).ifPresent(this::removeFromPass);
    }
    while (sumAllocatedBytes(passes.getVnodes()) >= limitBytes
        && passes.canNarrow()
        && hasRepeatingKeys()
        && (!connected || isCatchingUp())) {
      removeFromPass(passes.narrowPass(lastReadableEpoch));
    }
    // The loop ends at the first pass that has rows to read.
    boolean hasUnreadVnodes =
        backlog.summarizeValues(backlog.getVnodes(), vnode -> vnode.getScanned().epoch()).getMin()
            < lastReadableEpoch;
    while ((connected || passes.isPipelined())
        && hasUnreadVnodes
        && passes.advancePass(
            getScannedEpoch(),
            sumAllocatedBytes(passes.getVnodes()) / limitBytes,
            lastReadableEpoch)) {
      closeStream();
    }
  }

  private void removeFromPass(VnodeRange vnodes) {
    closeStream();
    backlog.listBacklogs(vnodes).forEach(VnodeBacklog::discardOpenTable);
  }

  /** Estimates the unread rows from the next epoch, and compares them with those of the tables. */
  private boolean hasLongBacklog(long lastReadableEpoch) {
    if (stream == null || stream.getNextRowCount() == 0 || !isCatchingUp()) {
      return false;
    }
    long openRowCount =
        backlog.summarizeValues(passes.getVnodes(), VnodeBacklog::countOpenRows).getSum();
    return stream.getNextRowCount()
            * (lastReadableEpoch - getScannedEpoch())
            / MIN_PIPELINED_BACKLOG_FACTOR
        >= Math.max(openRowCount, transactionChangeCount);
  }

  /** Returns whether the stream has reached failed epochs or an invalid index. */
  private boolean hasStopped() {
    return (failedEpochs != null && getScannedEpoch() >= failedEpochs.first() - 1)
        || (stream != null && stream.getScanFailure() != null);
  }

  private boolean hasTablesOfEarlierPass() {
    return backlog.listBacklogs(backlog.getVnodes()).stream()
        .anyMatch(
            vnode ->
                vnode.hasTables()
                    && !vnode.hasGap()
                    && !passes.getVnodes().contains(vnode.getVnode()));
  }

  private long getScannedEpoch() {
    return backlog
        .summarizeValues(passes.getVnodes(), vnode -> vnode.getScanned().epoch())
        .getMin();
  }

  private long sumAllocatedBytes(VnodeRange range) {
    return backlog.summarizeValues(range, VnodeBacklog::getAllocatedBytes).getSum();
  }

  private void closeStream() {
    if (stream != null) {
      stream.stopReading();
      stream.releaseMemory(Runnable::run);
      stream = null;
      backlog.listBacklogs(backlog.getVnodes()).forEach(VnodeBacklog::discardPartialTable);
    }
  }
}
