package io.epochlog.client.stream;

import io.epochlog.client.connector.SinkException;
import io.epochlog.core.block.DecodeLimitException;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.runtime.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The next blocks of an {@link EpochStream}. It is created on the reader loop, run once on any
 * thread, and then passed to {@link EpochStream#finishStep}. A step that has not run may be
 * dropped.
 */
public final class DecodeStep {
  /** A step returns after this time, so that the loop can free memory and end a transaction. */
  private static final long MAX_DURATION_NANOS = Duration.ofMillis(100).toNanos();

  /** Takes rows of one epoch. The batch is reused after the call. */
  public interface RowConsumer {
    /** Takes {@code rows}, in which each vnode continues its sequence. */
    void acceptRows(RowBatch rows) throws SinkException;
  }

  /** A block of a slice, or without a block the slice's end. */
  record Item(EpochSlice slice, @Nullable PlannedBlock block) {}

  private final EventLoop clock;
  private final RowDecoder decoder;
  private final DecodeMemory.Limit memoryLimit;
  private final long pacedRowCount;
  private long maxDurationNanos = MAX_DURATION_NANOS;
  private final List<Item> items = new ArrayList<>();
  private int finishedItemCount;
  private long blockBytes;
  private long lastEpoch;
  private long sliceRowCount;
  private long rowCount;
  private long requiredBytes;

  DecodeStep(
      EventLoop clock, RowDecoder decoder, DecodeMemory.Limit memoryLimit, long pacedRowCount) {
    this.clock = clock;
    this.decoder = decoder;
    this.memoryLimit = memoryLimit;
    this.pacedRowCount = pacedRowCount;
  }

  /**
   * Decodes some or all of the blocks. Their last rows may reach {@code consumer} only in the step
   * that ends their slice.
   *
   * @throws SinkTaskFailure if a block contradicts its index
   */
  public void decodeRows(RowConsumer consumer) throws SinkException {
    long startNanos = clock.getNanoTime();
    decoder.setMemoryLimit(memoryLimit.blockBytes());
    try {
      for (Item item : items) {
        if (item.block() == null) {
          decoder.finishSlice(item.slice(), consumer);
        } else if (finishedItemCount > 0
            && (rowCount >= pacedRowCount
                || clock.getNanoTime() - startNanos >= maxDurationNanos)) {
          break;
        } else {
          rowCount +=
              decoder.decodeBlock(item.block(), item.slice().vnodes(), pacedRowCount, consumer);
        }
        if (decoder.isInsideBlock()) {
          break;
        }
        finishedItemCount++;
      }
    } catch (DecodeLimitException refusal) {
      requiredBytes = refusal.getRequiredBytes();
    }
    boolean freesMemory = memoryLimit.reserved() || requiredBytes > 0;
    if (freesMemory || isPaced()) {
      decoder.flushRows(consumer);
    }
    if (freesMemory) {
      decoder.releaseMemory();
    }
  }

  /** Returns the number of rows that {@link #decodeRows} has decoded. */
  public long getRowCount() {
    return rowCount;
  }

  /** Returns all rows of the slices that this step may begin or, once it is finished, has begun. */
  public long getSliceRowCount() {
    return sliceRowCount;
  }

  /**
   * Returns the stored size of the blocks that this step may decode or, once it is finished, has
   * decoded.
   */
  public long getBlockBytes() {
    return blockBytes;
  }

  /** Returns the epoch of the first slice. */
  public long getFirstEpoch() {
    return items.get(0).slice().plan().epoch;
  }

  /** Returns all rows of the first slice. */
  public long getFirstSliceRowCount() {
    return items.get(0).slice().rowCount();
  }

  /** Returns the last epoch of which this step may decode rows. */
  public long getLastEpoch() {
    return Math.max(lastEpoch, getFirstEpoch());
  }

  /**
   * Adds the fetched blocks of {@code slice} from {@code blockIndex}, and returns whether those
   * were all.
   */
  boolean addSlice(EpochSlice slice, int blockIndex, long maxBlockBytes) {
    for (PlannedBlock block : slice.blocks().subList(blockIndex, slice.blocks().size())) {
      if (block.frame == null || blockBytes >= maxBlockBytes) {
        return false;
      }
      items.add(new Item(slice, block));
      blockBytes += block.range.length();
      lastEpoch = block.plan.epoch;
    }
    items.add(new Item(slice, null));
    return true;
  }

  boolean isEmpty() {
    return items.isEmpty();
  }

  void limitDuration(long nanos) {
    maxDurationNanos = Math.min(nanos, MAX_DURATION_NANOS);
  }

  boolean isPaced() {
    return pacedRowCount < Long.MAX_VALUE;
  }

  void setSizes(long newSliceRowCount, long newBlockBytes) {
    sliceRowCount = newSliceRowCount;
    blockBytes = newBlockBytes;
  }

  List<Item> getFinishedItems() {
    return items.subList(0, finishedItemCount);
  }

  /**
   * Returns the slice of the block that was decoded in part or needs more memory, if there is one.
   */
  @Nullable EpochSlice findInterruptedSlice() {
    return requiredBytes > 0 || decoder.isInsideBlock()
        ? items.get(finishedItemCount).slice()
        : null;
  }

  /** Returns a lower bound of the heap that the next block needs, or 0 if the limit sufficed. */
  long getRequiredBytes() {
    return requiredBytes;
  }
}
