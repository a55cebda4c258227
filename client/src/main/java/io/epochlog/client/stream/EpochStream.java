package io.epochlog.client.stream;

import static com.google.common.base.Preconditions.checkState;

import io.epochlog.core.schema.ColumnSelection;
import io.epochlog.rpc.proto.TruncationPoints;
import java.util.ArrayDeque;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * The committed rows of a vnode range in log order: located, fetched, checked and decoded within
 * the sink task's memory. Confined to the reader loop.
 *
 * <p>Rows come in slices. A slice is a whole epoch unless the consumer asks for fewer rows, and
 * then it is some of the epoch's vnodes. Between two slices the stream is at a <i>boundary</i>,
 * where the consumer may commit.
 *
 * <p>The slices of an epoch share blocks. If the epoch fits in memory, its frames stay until its
 * last slice. Otherwise each slice fetches its own blocks.
 */
public final class EpochStream {
  private final SinkTaskClient log;
  private final ReaderContext context;
  private final long lastEpoch;
  private final Runnable onChange;
  private final ReadAdmission admission;
  private final FrameFetcher fetcher;
  private final BlockPrefetcher prefetcher;
  private final LogScanner scanner;
  private final RowDecoder decoder;
  private final DecodeMemory decodeMemory;
  private final LogPosition position;
  private final ArrayDeque<EpochPlan> epochs = new ArrayDeque<>();
  private long planBytes;

  // The part of the first epoch that earlier slices have covered.
  private int nextVnode;
  private long slicedRowCount;

  /** The slice that has begun, or that a consumer is waiting for. */
  private @Nullable EpochSlice slice;

  private int blockIndex;
  private boolean atBoundary = true;

  /** Whether the prefetcher has the blocks of one slice, and not those of all planned epochs. */
  private boolean fetchesBySlice;

  /**
   * Opens a stream, which starts reading with the first {@link #takeStep}.
   *
   * @param columns the columns to fetch and decode, whose schema the rows have
   * @param onChange runs when a step may have become available, or the scan has failed
   * @throws SinkTaskFailure if the consumer's rows contradict the start of {@code range}
   */
  public EpochStream(
      SinkTaskClient log, ColumnSelection columns, StreamRange range, Runnable onChange) {
    EpochPlanner planner = new EpochPlanner(log.getLogId(), range, columns);
    this.log = log;
    this.onChange = onChange;
    context = log.getContext();
    lastEpoch = range.lastEpoch();
    admission = new ReadAdmission(log, epoch -> !atBoundary && epoch <= epochs.element().epoch);
    fetcher = new FrameFetcher(log, admission);
    prefetcher = new BlockPrefetcher(log, fetcher, onChange);
    scanner = new LogScanner(log, fetcher, planner, this::addEpoch, onChange);
    decoder = new RowDecoder(log, columns, context.options().batchBytes(), range.held());
    decodeMemory = new DecodeMemory(context.memory(), log.getSinkId(), onChange);
    position = new LogPosition(range.start());
    nextVnode = position.getVnodes().start();
  }

  /**
   * Passes the next epochs if they have no rows for the consumer, and returns whether it did. No
   * step may be running.
   */
  public boolean skipEmptyEpochs() {
    int epochCount = epochs.size();
    while (!epochs.isEmpty() && epochs.element().blocks.isEmpty()) {
      finishSlice(epochs.element().createSlice(nextVnode, Long.MAX_VALUE));
    }
    return epochs.size() < epochCount;
  }

  /**
   * Tells the stream that nobody needs further epochs for {@code delayNanos}. At the head of a log
   * with short epochs, it then locates and reads several at once. Each call replaces the last.
   */
  public void deferPolls(long delayNanos) {
    scanner.deferPolls(delayNanos);
  }

  /** Starts the reads for which there is memory. It may be called while a step is running. */
  public void fetchAhead() {
    requestBlocks();
    if (needsEpochs()) {
      scanner.resumeScan();
    }
  }

  /**
   * Returns the blocks that can be decoded now within {@code limits}, if any. No step may be
   * running.
   */
  public @Nullable DecodeStep takeStep(StepLimits limits) {
    if (slice == null && limits.startsBatch() && !epochs.isEmpty()) {
      selectSlice(limits.rowCount());
    }
    requestBlocks();
    DecodeStep step =
        new DecodeStep(context.loop(), decoder, decodeMemory.getLimit(), limits.pacedRowCount());
    long rowCount = 0;
    for (EpochPlan plan : epochs) {
      boolean isFirst = step.isEmpty();
      EpochSlice next =
          isFirst && slice != null
              ? slice
              : plan.createSlice(isFirst ? nextVnode : plan.vnodes.start(), Long.MAX_VALUE);
      if (!isFirst || atBoundary) {
        boolean mayBegin =
            (isFirst && limits.startsBatch())
                ? isMostlyFetched(next)
                : (next.rowCount() <= limits.rowCount() - rowCount && isFetched(next));
        if (!mayBegin) {
          break;
        }
        rowCount += next.rowCount();
      }
      // Memory is freed between steps, so a step above one chunk would delay the next reads.
      if (!step.addSlice(next, isFirst ? blockIndex : 0, prefetcher.getChunkBytes())
          || !next.endsEpoch()) {
        break;
      }
    }
    step.setSizes(rowCount, step.getBlockBytes());
    // Last, because the scan may add an epoch at once.
    fetchAhead();
    if (step.isEmpty() || decodeMemory.isWaiting()) {
      return null;
    }
    long admittedNanos =
        log.isCurrent(step.getFirstEpoch())
            ? Long.MAX_VALUE
            : context.throttle().admitDecoding(onChange);
    step.limitDuration(admittedNanos);
    return admittedNanos == 0 ? null : step;
  }

  /**
   * Advances past what {@code step} has decoded. After a failed step the stream is closed instead.
   */
  public void finishStep(DecodeStep step) {
    long begunRowCount = 0;
    long blockBytes = 0;
    for (DecodeStep.Item item : step.getFinishedItems()) {
      begunRowCount += beginSlice(item.slice());
      PlannedBlock block = item.block();
      if (block == null) {
        finishSlice(item.slice());
        continue;
      }
      checkState(block.equals(findNextBlock()), "%s was decoded out of order", block);
      blockIndex++;
      blockBytes += block.range.length();
    }
    EpochSlice interrupted = step.findInterruptedSlice();
    begunRowCount += interrupted == null ? 0 : beginSlice(interrupted);
    step.setSizes(begunRowCount, blockBytes);
    PlannedBlock next = findNextBlock();
    if (step.getRequiredBytes() > 0) {
      decodeMemory.reserveBytes(step.getRequiredBytes());
    } else if (next == null || next.frame == null || step.isPaced()) {
      decodeMemory.releaseReservation();
    }
  }

  /** Returns whether every vnode's decoded rows end with a whole epoch. */
  public boolean isAtBoundary() {
    return atBoundary;
  }

  /** Returns the position at the last boundary. */
  public TruncationPoints getPosition() {
    return position.toMessage();
  }

  /**
   * Returns the rows from the last boundary to the end of the next epoch, or 0 if that is not
   * planned yet.
   */
  public long getNextRowCount() {
    return epochs.isEmpty() ? 0 : epochs.element().rowCount - slicedRowCount;
  }

  /** Returns whether the stream has passed the last epoch of its range. */
  public boolean isComplete() {
    return position.getThroughEpoch() >= lastEpoch;
  }

  /** Returns whether the stream has passed the last epoch that is known to be committed. */
  public boolean isAtHead() {
    return log.isHead(position.getThroughEpoch());
  }

  /**
   * Returns whether the planned epochs reach the tail, fit in memory and hold back no later ones,
   * so that the consumer may let them wait.
   */
  public boolean canBufferEpochs() {
    return needsEpochs()
        && !prefetcher.isFull()
        && !log.isHeldAtBarrier()
        && !epochs.isEmpty()
        && !log.isHistorical(epochs.getLast().epoch);
  }

  /**
   * Returns whether no epoch is planned or being located, so that closing the stream wastes no
   * read.
   */
  public boolean isEmpty() {
    return epochs.isEmpty() && fetcher.isIdle();
  }

  /** Returns for how long reads have made no progress. A wait for heap does not count. */
  public long getIdleNanos() {
    return decodeMemory.isWaiting() ? 0 : prefetcher.getIdleNanos();
  }

  /** Returns why no further row follows, once the epochs before an invalid one have been passed. */
  public @Nullable SinkTaskFailure getScanFailure() {
    return epochs.isEmpty() ? scanner.getFailure() : null;
  }

  /** Returns why reads are stalled, if they are. The stream keeps retrying them. */
  public @Nullable SinkTaskFailure getReadFailure() {
    long waitNanos = Math.max(decodeMemory.getWaitNanos(), prefetcher.getMemoryWaitNanos());
    return waitNanos < context.options().idleTransactionTimeout().toNanos()
        ? fetcher.getFailure()
        : SinkTaskFailure.createRetrying(
            "waiting for memory for a large block, which slow or hung sink calls on this worker hold");
  }

  /** Starts no further read. A running step may still be finished. */
  public void stopReading() {
    scanner.close();
    fetcher.close();
    admission.close();
  }

  /**
   * Frees the frames. Requires {@link #stopReading}, and that no step is decoding.
   *
   * @param afterConsumer runs a task once the consumer has returned, which an abandoned one does
   *     later
   */
  public void releaseMemory(Executor afterConsumer) {
    prefetcher.clearBlocks();
    afterConsumer.execute(decodeMemory::releaseReservation);
  }

  private void addEpoch(EpochPlan plan) {
    epochs.add(plan);
    planBytes += plan.estimateMemoryBytes();
    if (!fetchesBySlice) {
      prefetcher.addBlocks(plan.blocks);
    }
  }

  /** The epoch after the first is always planned, so that its reads start in time. */
  private boolean needsEpochs() {
    return epochs.size() < 2
        || (!fetchesBySlice
            && planBytes < context.memory().getPlanLimitBytes()
            && prefetcher.needsBlocks());
  }

  private void requestBlocks() {
    PlannedBlock next = findNextBlock();
    if (slice != null && next != null && !retainsFrames(slice)) {
      prefetcher.releaseBlocks(next.index);
    }
    if (!epochs.isEmpty()) {
      prefetcher.requestBlocks(epochs.element().blockBytes);
    }
    if (slice != null
        && retainsFrames(slice)
        && next != null
        && !next.requested
        && !prefetcher.isFetching()) {
      fetchesBySlice = true;
      prefetcher.clearBlocks();
      prefetcher.addBlocks(slice.blocks().subList(blockIndex, slice.blocks().size()));
      prefetcher.requestBlocks(0);
    }
  }

  private void selectSlice(long maxRowCount) {
    slice = epochs.element().createSlice(nextVnode, maxRowCount);
    if (fetchesBySlice) {
      prefetcher.addBlocks(slice.blocks());
      if (slice.endsEpoch()) {
        fetchesBySlice = false;
        epochs.stream().skip(1).forEach(plan -> prefetcher.addBlocks(plan.blocks));
      }
    }
  }

  /** Returns the rows of {@code next}, or 0 if it has begun before. */
  private long beginSlice(EpochSlice next) {
    long rowCount = atBoundary ? next.rowCount() : 0;
    slice = next;
    atBoundary = false;
    return rowCount;
  }

  private void finishSlice(EpochSlice finished) {
    EpochPlan plan = finished.plan();
    checkState(
        plan.equals(epochs.peek())
            && finished.vnodes().start() == nextVnode
            && blockIndex == finished.blocks().size(),
        "vnodes %s of epoch %s end out of order",
        finished.vnodes(),
        plan.epoch);
    position.stopExcludedVnodes(plan.counts, finished.vnodes());
    position.addCounts(plan.counts, finished.vnodes());
    position.finishEpoch(plan.epoch, finished.vnodes());
    slice = null;
    blockIndex = 0;
    atBoundary = true;
    nextVnode = finished.endsEpoch() ? plan.vnodes.start() : finished.vnodes().end();
    slicedRowCount = finished.endsEpoch() ? 0 : slicedRowCount + finished.rowCount();
    if (!retainsFrames(finished) && !plan.blocks.isEmpty()) {
      prefetcher.releaseBlocks(plan.blocks.get(plan.blocks.size() - 1).index + 1);
    }
    if (finished.endsEpoch()) {
      planBytes -= epochs.remove().estimateMemoryBytes();
    }
  }

  private boolean retainsFrames(EpochSlice current) {
    return !fetchesBySlice && !current.endsEpoch();
  }

  private @Nullable PlannedBlock findNextBlock() {
    return slice == null || blockIndex == slice.blocks().size()
        ? null
        : slice.blocks().get(blockIndex);
  }

  private static boolean isFetched(EpochSlice next) {
    return next.blocks().stream().allMatch(block -> block.frame != null);
  }

  /**
   * The last reads of a large epoch are sent only when its predecessor frees their memory, so
   * waiting for them would idle the consumer.
   */
  private boolean isMostlyFetched(EpochSlice next) {
    int requestedCount = 0;
    int receivedCount = 0;
    for (;
        requestedCount < next.blocks().size() && next.blocks().get(requestedCount).requested;
        requestedCount++) {
      receivedCount += next.blocks().get(requestedCount).frame == null ? 0 : 1;
    }
    boolean isLarge = 2 * next.plan().blockBytes > context.memory().getFrameLimitBytes();
    return receivedCount * (isLarge ? 2 : 1) >= requestedCount;
  }
}
