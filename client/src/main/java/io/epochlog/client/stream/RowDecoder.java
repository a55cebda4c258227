package io.epochlog.client.stream;

import static com.google.common.base.Preconditions.checkState;

import io.epochlog.client.connector.SinkException;
import io.epochlog.client.connector.VnodeProgress;
import io.epochlog.client.embedded.OpenUpdates;
import io.epochlog.core.block.BlockDecoder;
import io.epochlog.core.block.BlockHeader;
import io.epochlog.core.block.BlockTag;
import io.epochlog.core.block.PartialFrame;
import io.epochlog.core.frame.CorruptDataException;
import io.epochlog.core.id.Epoch;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.schema.ColumnSelection;
import io.epochlog.core.schema.Schema;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Decodes blocks and checks them against their segment's index. Used by one {@link DecodeStep} at a
 * time.
 */
final class RowDecoder {
  /** A batch that a large row has grown beyond this size is not kept. */
  private static final long MAX_RETAINED_BATCH_BYTES = 8 << 20;

  /** Bounds the heap of {@link #openUpdates}. A slice with more keys counts as open. */
  private static final int MAX_OPEN_UPDATE_COUNT = 1 << 18;

  private final OpenUpdates openUpdates = new OpenUpdates();
  private final SinkTaskClient log;
  private final ColumnSelection columns;
  private final Schema schema;
  private final long batchBytes;
  private final int firstVnode;
  private final long[] nextSequences;

  /**
   * For each vnode, the segment of its last decoded rows, and the sequence at which that segment
   * starts.
   */
  private final @Nullable BlockTag[] segmentTags;

  private final long[] segmentFirstSequences;
  private BlockDecoder decoder = new BlockDecoder();
  private RowBatch rows;
  private long rowsEpoch;
  private long blockLimitBytes;

  /** The rows of the next block that earlier calls have passed on. */
  private int passedRowCount;

  RowDecoder(
      SinkTaskClient log, ColumnSelection columns, long batchBytes, List<VnodeProgress> held) {
    this.log = log;
    this.columns = columns;
    this.schema = columns.getSchema();
    this.batchBytes = batchBytes;
    this.firstVnode = held.get(0).vnode();
    this.nextSequences = held.stream().mapToLong(VnodeProgress::nextSequence).toArray();
    this.segmentTags = new BlockTag[held.size()];
    this.segmentFirstSequences = new long[held.size()];
    this.rows = new RowBatch(schema);
  }

  void setMemoryLimit(long limitBytes) {
    blockLimitBytes = limitBytes;
  }

  /** Frees the scratch memory and the batch, which must be empty. */
  void releaseMemory() {
    checkState(rows.isEmpty(), "%s rows were not flushed", rows.getRowCount());
    decoder = new BlockDecoder();
    rows = new RowBatch(schema);
  }

  /** Returns whether the last block has further rows, so that the next call must repeat it. */
  boolean isInsideBlock() {
    return passedRowCount > 0;
  }

  /**
   * Adds up to {@code maxRowCount} pending rows of {@code vnodes} to the batch, and returns their
   * number.
   */
  int decodeBlock(
      PlannedBlock block, VnodeRange vnodes, long maxRowCount, DecodeStep.RowConsumer consumer)
      throws SinkException {
    int firstRow = rows.getRowCount();
    appendPendingRows(block, vnodes);
    if (isInsideBlock()) {
      rows.removeRows(firstRow, firstRow + passedRowCount);
    }
    int rowCount = (int) Math.min(rows.getRowCount() - firstRow, maxRowCount);
    if (firstRow + rowCount < rows.getRowCount()) {
      rows.removeRows(firstRow + rowCount, rows.getRowCount());
      passedRowCount += rowCount;
    } else {
      passedRowCount = 0;
    }
    if (rows.estimateMemoryBytes() >= batchBytes) {
      flushRows(consumer);
    }
    return rowCount;
  }

  /**
   * Passes on the last rows of {@code slice}, after checking that its blocks had all that the
   * indexes count.
   */
  void finishSlice(EpochSlice slice, DecodeStep.RowConsumer consumer) throws SinkException {
    EpochCounts counts = slice.plan().counts;
    for (int entry = 0; entry < counts.entryCount; entry++) {
      int vnode = counts.vnodes[entry];
      long nextSequence = nextSequences[vnode - firstVnode];
      if (counts.pending[entry]
          && slice.vnodes().contains(vnode)
          && nextSequence < counts.getEndSequence(entry)) {
        throw SinkTaskFailure.createStopped(
            "the blocks of epoch %d end vnode %d at sequence %d; its index expects %d"
                .formatted(counts.epoch, vnode, nextSequence, counts.getEndSequence(entry)));
      }
    }
    flushRows(consumer);
    if (!openUpdates.isEmpty()) {
      throw SinkTaskFailure.createStopped(
          "epoch %d precedes this upsert sink and ends within an update, so its commit would delete that key; run sink remove --discard-undelivered, and sink add --from latest"
              .formatted(counts.epoch));
    }
  }

  void flushRows(DecodeStep.RowConsumer consumer) throws SinkException {
    if (rows.isEmpty()) {
      return;
    }
    rows.setEpoch(new Epoch(rowsEpoch));
    if (log.needsUpdateCheck(rowsEpoch)) {
      openUpdates.addRows(rows, MAX_OPEN_UPDATE_COUNT);
    }
    boolean isLarge =
        rows.getAllocatedBytes() > Math.min(MAX_RETAINED_BATCH_BYTES, 2 * blockLimitBytes);
    if (isLarge) {
      // Before the call, which may block in every sink task at once.
      decoder = new BlockDecoder();
    }
    consumer.acceptRows(rows);
    if (isLarge) {
      rows = new RowBatch(schema);
    } else {
      rows.clear();
    }
  }

  private void appendPendingRows(PlannedBlock block, VnodeRange vnodes) {
    int firstRow = rows.getRowCount();
    rowsEpoch = block.plan.epoch;
    decoder.setMemoryLimit(blockLimitBytes);
    decoder.setKey(log.loadKey());
    BlockHeader header;
    try {
      ByteBuffer frame = Objects.requireNonNull(block.frame);
      PartialFrame partialFrame = block.range.partialFrame();
      header =
          partialFrame == null
              ? decoder.decodeBlock(frame, 0, vnodes, columns, rows)
              : decoder.decodePartialBlock(frame, partialFrame, vnodes, rows);
    } catch (CorruptDataException failure) {
      throw createBlockFailure(block, String.valueOf(failure.getMessage()));
    }
    if (!header.tag().equals(block.tag)) {
      throw createBlockFailure(block, "its tag is " + header.tag() + "; expected " + block.tag);
    }
    int row = firstRow;
    boolean hasDeliveredRows = false;
    for (int group = 0; group < header.vnodes().length; group++) {
      if (vnodes.contains(header.vnodes()[group])) {
        hasDeliveredRows |= !assignSequences(block, header, group, row);
        row += header.vnodeRowCounts()[group];
      }
    }
    if (hasDeliveredRows) {
      EpochCounts counts = block.plan.counts;
      rows.removeRowsIf(
          index -> index >= firstRow && !counts.pending[counts.findEntry(rows.getVnode(index))]);
    }
  }

  /** Makes one vnode's sequences absolute. Returns false if the sink already holds its rows. */
  private boolean assignSequences(PlannedBlock block, BlockHeader header, int group, int firstRow) {
    EpochCounts counts = block.plan.counts;
    int vnode = header.vnodes()[group];
    int entry = counts.findEntry(vnode);
    if (entry < 0) {
      throw createBlockFailure(block, "it has rows of vnode " + vnode + ", and the index has none");
    }
    if (!counts.pending[entry]) {
      return false;
    }
    int rowCount = header.vnodeRowCounts()[group];
    long expectedSequence = nextSequences[vnode - firstVnode];
    if (!block.tag.equals(segmentTags[vnode - firstVnode])) {
      segmentTags[vnode - firstVnode] = block.tag;
      segmentFirstSequences[vnode - firstVnode] =
          Math.max(expectedSequence, counts.firstSequences[entry]);
    }
    long firstSequence = segmentFirstSequences[vnode - firstVnode] + header.firstSequences()[group];
    // A repeated block was checked and counted the first time.
    if (!isInsideBlock()
        && (firstSequence != expectedSequence
            || firstSequence + rowCount > counts.getEndSequence(entry))) {
      throw createBlockFailure(
          block,
          "vnode %d has %d rows from sequence %d; expected sequences within [%d, %d)"
              .formatted(
                  vnode, rowCount, firstSequence, expectedSequence, counts.getEndSequence(entry)));
    }
    long[] sequences = rows.getSequences();
    for (int offset = 0; offset < rowCount; offset++) {
      sequences[firstRow + offset] = firstSequence + offset;
    }
    nextSequences[vnode - firstVnode] = firstSequence + rowCount;
    return true;
  }

  private static SinkTaskFailure createBlockFailure(PlannedBlock block, String reason) {
    return SinkTaskFailure.createStopped(block + ": invalid block: " + reason);
  }
}
