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
  /**
   * A buffer that any one thread may fill while the actor goes on, even across segments.
   *
   * @param maxBytes filling stops at about this many value bytes, after at least one row
   */
  public record PendingRows(RowBatch rows, long maxBytes) {}

  /** An actor buffers one more block before a flush for each this many vnodes. */
  private static final int VNODES_PER_BLOCK = 64;

  private final SegmentWriter writer;
  private final ActorId id;
  private final VnodeRange vnodes;
  private final long flushBytes;

  /** Relative to the current segment, and indexed by vnode - vnodes.start(). */
  private final long[] nextSequences;

  private BlockTag tag;
  private @Nullable RowBatch buffer;
  private long bufferedBytes;
  private long retainedBytes;

  ActorWriter(
      SegmentWriter writer,
      ActorId id,
      VnodeRange vnodes,
      BlockTag firstTag,
      BufferOptions options) {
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

  /** Returns the number of the segment that appended rows belong to. */
  public long getSegmentNumber() {
    return tag.segmentNumber();
  }

  /** Returns the bytes of the rows that the next flush encodes. */
  public long getBufferedBytes() {
    return bufferedBytes;
  }

  /** Returns the size of a full buffer. One call that appends most of it is the cheapest input. */
  public long getFlushBytes() {
    return flushBytes;
  }

  /**
   * Returns an empty buffer, or null if there is no credit or no memory. The caller passes it to
   * {@link #finishAppend} or {@link #cancelAppend}.
   *
   * <p>Any positive credit admits a call. A writer therefore exceeds its credit by at most one row
   * for each pending buffer, plus the block headers of the rows in its buffers.
   */
  public @Nullable PendingRows beginAppend() {
    long reservedBytes = writer.budget.reserveBytes(flushBytes - bufferedBytes);
    return reservedBytes == 0 ? null : new PendingRows(writer.buffers.takeBuffer(), reservedBytes);
  }

  /**
   * Adds the rows of {@code pending} to the current segment, and takes over its buffer.
   *
   * @throws InvalidRowException if a row has a foreign vnode, a null key or too many bytes. After
   *     any exception no row has been added, and the append is still pending.
   */
  public void finishAppend(PendingRows pending) {
    RowBatch rows = pending.rows();
    writer.validator.validateRows(rows, 0, vnodes);
    if (buffer != null) {
      buffer.appendRows(rows);
      writer.buffers.returnBuffer(rows);
      rows = buffer;
    }
    buffer = rows;
    long totalBytes = rows.getBufferBytes();
    writer.budget.settleReservation(pending.maxBytes(), totalBytes - bufferedBytes);
    bufferedBytes = totalBytes;
    if (rows.isEmpty() || bufferedBytes >= flushBytes / 2 || !retainBuffer(rows)) {
      flushRows();
    }
  }

  /** Returns the credit of {@code pending}. Its buffer may still be in use, and is not reused. */
  public void cancelAppend(PendingRows pending) {
    writer.budget.settleReservation(pending.maxBytes(), 0);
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
   * Ends this actor's part of the current segment. Later rows belong to the next one. This needs no
   * capacity.
   *
   * @param changedOffsets the source offsets after the segment's last row, where they have changed
   * @param inputEnded whether this actor will never have another row
   */
  public void endSegment(List<SplitOffset> changedOffsets, boolean inputEnded) {
    flushRows();
    writer.submitActorSegment(tag.segmentNumber(), id, changedOffsets, inputEnded);
    tag = new BlockTag(tag.logId(), tag.generation(), tag.segmentNumber() + 1);
    Arrays.fill(nextSequences, 0);
  }

  /** Encodes rows that the caller has buffered and charged to the budget, with an empty buffer. */
  void writeBatch(RowBatch rows) {
    writer.validator.validateRows(rows, 0, vnodes);
    bufferedBytes = rows.getValueBytes();
    writer.loop.runGuarded(() -> encodeRows(rows));
    bufferedBytes = 0;
  }

  private boolean retainBuffer(RowBatch rows) {
    long deltaBytes = rows.getAllocatedBytes() - retainedBytes;
    retainedBytes += deltaBytes;
    return deltaBytes == 0 || writer.buffers.addRetainedBytes(deltaBytes);
  }

  private void encodeRows(RowBatch rows) {
    if (!rows.isEmpty()) {
      List<BlockFrame> frames =
          writer.encoders.encodeRows(
              rows, tag, vnodes, nextSequences, writer.getFeatureLevel(), writer.getKey());
      writer.budget.recordFlush(
          bufferedBytes, frames.stream().mapToLong(Frame::getHeldBytes).sum());
      writer.submitBlocks(frames);
    }
  }
}
