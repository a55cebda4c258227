package io.epochlog.client.writer;

import io.epochlog.core.block.BlockTag;
import io.epochlog.core.id.ActorId;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.row.RowBatch;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One actor's part of a writer: it buffers rows and encodes them on the calling thread. No method
 * blocks. Calls must not overlap, but may come from different threads.
 */
public final class ActorWriter {
  /** The result of {@link #appendRows} when there is no credit or no memory. */
  public static final int NO_CAPACITY = -1;

  /** An actor buffers one more block before a flush for each this many vnodes. */
  private static final int VNODES_PER_BLOCK = 64;

  private final CutWriter writer;
  private final ActorId id;
  private final VnodeRange vnodes;
  private final long flushBytes;

  /** Relative to the current cut, and indexed by vnode - vnodes.start(). */
  private final long[] nextSequences;

  private BlockTag tag;
  private @Nullable RowBatch buffer;
  private long bufferedBytes;
  private long retainedBytes;

  ActorWriter(
      CutWriter writer, ActorId id, VnodeRange vnodes, BlockTag firstTag, BufferOptions options) {
    this.writer = writer;
    this.id = id;
    this.vnodes = vnodes;
    this.tag = firstTag;
    this.nextSequences = new long[vnodes.getSize()];
    int blockCount = Math.min(options.maxBlocksPerFlush(), vnodes.getSize() / VNODES_PER_BLOCK);
    this.flushBytes = (long) options.blockBytes() * Math.max(1, blockCount);
  }

  public ActorId getId() {
    return id;
  }

  public VnodeRange getVnodes() {
    return vnodes;
  }

  /** Returns the number of the cut that appended rows belong to. */
  public long getCutNumber() {
    return tag.cutNumber();
  }

  /** Returns the size of a full buffer. One call that appends most of it is the cheapest input. */
  public long getFlushBytes() {
    return flushBytes;
  }

  /**
   * Lets {@code producer} append rows to the current cut. If it throws or appends an invalid row,
   * none of its rows are kept and the writer remains usable.
   *
   * <p>Any positive credit admits a call. A writer therefore exceeds its credit by at most one row
   * for each actor that is inside this method, plus the block headers of the rows in its buffers.
   *
   * @return the number of rows appended, or {@link #NO_CAPACITY} without a call to {@code producer}
   * @throws InvalidRowException if a row has a foreign vnode, a null key or too many bytes
   */
  public int appendRows(RowProducer producer) {
    long reservedBytes = writer.budget.reserveBytes(flushBytes - bufferedBytes);
    if (reservedBytes == 0) {
      return NO_CAPACITY;
    }
    RowBatch rows = buffer != null ? buffer : writer.buffers.takeBuffer();
    buffer = rows;
    int firstRow = rows.getRowCount();
    int validRowCount = firstRow;
    try {
      producer.produceRows(rows, reservedBytes);
      writer.validator.validateRows(rows, firstRow, vnodes);
      validRowCount = rows.getRowCount();
    } finally {
      if (rows.getRowCount() < firstRow) {
        failWriter("the producer removed rows that actor " + id + " had already accepted");
      }
      if (rows.getRowCount() > validRowCount) {
        rows.removeRows(validRowCount, rows.getRowCount());
      }
      // The extra byte keeps rows without value bytes from being free.
      long totalBytes = rows.getValueBytes() + rows.getRowCount();
      writer.budget.settleReservation(reservedBytes, totalBytes - bufferedBytes);
      bufferedBytes = totalBytes;
      if (rows.isEmpty() || bufferedBytes >= flushBytes / 2 || !retainBuffer(rows)) {
        flushRows();
      }
    }
    return validRowCount - firstRow;
  }

  /** Encodes the buffered rows and queues them for upload. This needs no capacity. */
  public void flushRows() {
    RowBatch rows = buffer;
    if (rows == null) {
      return;
    }
    // A failure here loses rows that were accepted, so it must fail the whole writer.
    writer.loop.runGuarded(() -> encodeRows(rows));
    writer.buffers.addRetainedBytes(-retainedBytes);
    writer.buffers.returnBuffer(rows);
    buffer = null;
    bufferedBytes = 0;
    retainedBytes = 0;
  }

  /**
   * Ends this actor's part of the current cut. Later rows belong to the next one. This needs no
   * capacity.
   *
   * @param changedOffsets the source offsets after the cut's last row, where they have changed
   * @param inputEnded whether this actor will never have another row
   */
  public void endCut(List<SplitOffset> changedOffsets, boolean inputEnded) {
    flushRows();
    writer.submitActorCut(tag.cutNumber(), id, changedOffsets, inputEnded);
    tag = new BlockTag(tag.logId(), tag.generation(), tag.cutNumber() + 1);
    Arrays.fill(nextSequences, 0);
  }

  /** Encodes rows that the caller has buffered and charged to the budget, with an empty buffer. */
  void writeBatch(RowBatch rows) {
    writer.validator.validateRows(rows, 0, vnodes);
    bufferedBytes = rows.getValueBytes();
    writer.loop.runGuarded(() -> encodeRows(rows));
    bufferedBytes = 0;
  }

  private void failWriter(String message) {
    writer.loop.runGuarded(
        () -> {
          throw new IllegalStateException(message);
        });
  }

  private boolean retainBuffer(RowBatch rows) {
    long deltaBytes = rows.getAllocatedBytes() - retainedBytes;
    retainedBytes += deltaBytes;
    return deltaBytes == 0 || writer.buffers.addRetainedBytes(deltaBytes);
  }

  private void encodeRows(RowBatch rows) {
    if (!rows.isEmpty()) {
      List<BlockFrame> frames = writer.encoders.encodeRows(rows, tag, vnodes, nextSequences);
      writer.budget.recordFlush(
          bufferedBytes, frames.stream().mapToLong(Frame::getHeldBytes).sum());
      writer.submitBlocks(frames);
    }
  }
}
