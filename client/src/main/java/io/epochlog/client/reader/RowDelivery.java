package io.epochlog.client.reader;

import io.epochlog.client.connector.SinkException;
import io.epochlog.client.connector.VnodeProgress;
import io.epochlog.core.block.BlockDecoder;
import io.epochlog.core.block.BlockHeader;
import io.epochlog.core.block.DecodeLimitException;
import io.epochlog.core.frame.CorruptDataException;
import io.epochlog.core.id.Epoch;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.row.RowBatch;
import java.time.Duration;
import java.util.List;
import java.util.Objects;

/**
 * Decodes blocks, checks them against their cut's index and writes their rows to the sink. Confined
 * to the lane's executor.
 */
final class RowDelivery {
  /** A step returns after this time, so that the loop can free memory and end the transaction. */
  private static final long MAX_STEP_NANOS = Duration.ofMillis(100).toNanos();

  /** A batch that a large row has grown beyond this size is not kept. */
  private static final long MAX_RETAINED_BATCH_BYTES = 8 << 20;

  /**
   * The numbers of items and rows that one step delivered.
   *
   * @param requiredBytes if positive, the next item is a block that needs at least this much heap
   */
  record StepResult(int itemCount, long rowCount, long requiredBytes) {}

  private final Lane lane;
  private final SinkCaller sink;
  private final long[] nextSequences;
  private BlockDecoder decoder = new BlockDecoder();
  private RowBatch rows;
  private long rowsEpoch;
  private long blockLimitBytes;

  RowDelivery(Lane lane, SinkCaller sink, List<VnodeProgress> sinkProgress) {
    this.lane = lane;
    this.sink = sink;
    this.nextSequences = sinkProgress.stream().mapToLong(VnodeProgress::nextSequence).toArray();
    this.rows = new RowBatch(lane.schema);
  }

  /** Delivers a prefix of {@code items}, which is empty only if the first exceeds {@code limit}. */
  StepResult deliverItems(List<DeliveryItem> items, DecodeMemory.Limit limit) throws SinkException {
    blockLimitBytes = limit.blockBytes();
    StepResult result = deliverPrefix(items);
    if (limit.reserved() || result.requiredBytes() > 0) {
      writeRows();
      decoder = new BlockDecoder();
      rows = new RowBatch(lane.schema);
    }
    return result;
  }

  private StepResult deliverPrefix(List<DeliveryItem> items) throws SinkException {
    long startNanos = lane.loop.getNanoTime();
    int itemCount = 0;
    long rowCount = 0;
    for (DeliveryItem item : items) {
      if (item instanceof EpochPlan plan) {
        checkEpochComplete(plan);
        writeRows();
      } else if (item instanceof PlannedBlock block) {
        if (itemCount > 0 && lane.loop.getNanoTime() - startNanos >= MAX_STEP_NANOS) {
          break;
        }
        try {
          rowCount += decodeBlock(block);
        } catch (DecodeLimitException refusal) {
          return new StepResult(itemCount, rowCount, refusal.getRequiredBytes());
        }
        if (rows.estimateMemoryBytes() >= lane.options.batchBytes()) {
          writeRows();
        }
      }
      itemCount++;
    }
    return new StepResult(itemCount, rowCount, 0);
  }

  /** Appends the block's pending rows to the batch, and returns their number. */
  private int decodeBlock(PlannedBlock block) {
    int firstRow = rows.getRowCount();
    VnodeRange vnodes = lane.vnodes;
    rowsEpoch = block.cut.epoch;
    decoder.setMemoryLimit(blockLimitBytes);
    BlockHeader header;
    try {
      header = decoder.decodeBlock(Objects.requireNonNull(block.frame), 0, vnodes, rows);
    } catch (CorruptDataException failure) {
      throw createBlockFailure(block, String.valueOf(failure.getMessage()));
    }
    if (!header.tag().equals(block.cut.tag)) {
      throw createBlockFailure(block, "its tag is " + header.tag() + "; expected " + block.cut.tag);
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
      CutPlan cut = block.cut;
      rows.removeRowsIf(
          index -> index >= firstRow && !cut.pending[cut.findEntry(rows.getVnode(index))]);
    }
    return rows.getRowCount() - firstRow;
  }

  /** Makes one vnode's sequences absolute. Returns false if the sink already holds its rows. */
  private boolean assignSequences(PlannedBlock block, BlockHeader header, int group, int firstRow) {
    CutPlan cut = block.cut;
    int vnode = header.vnodes()[group];
    int entry = cut.findEntry(vnode);
    if (entry < 0) {
      throw createBlockFailure(block, "it has rows of vnode " + vnode + ", and the index has none");
    }
    if (!cut.pending[entry]) {
      return false;
    }
    int rowCount = header.vnodeRowCounts()[group];
    long firstSequence = cut.firstSequences[entry] + header.firstSequences()[group];
    long expectedSequence = nextSequences[vnode - lane.vnodes.start()];
    if (firstSequence != expectedSequence || firstSequence + rowCount > cut.getEndSequence(entry)) {
      throw createBlockFailure(
          block,
          "vnode %d has %d rows from sequence %d; expected sequences within [%d, %d)"
              .formatted(
                  vnode, rowCount, firstSequence, expectedSequence, cut.getEndSequence(entry)));
    }
    long[] sequences = rows.getSequences();
    for (int offset = 0; offset < rowCount; offset++) {
      sequences[firstRow + offset] = firstSequence + offset;
    }
    nextSequences[vnode - lane.vnodes.start()] = firstSequence + rowCount;
    return true;
  }

  private void checkEpochComplete(EpochPlan plan) {
    for (CutPlan cut : plan.cuts) {
      for (int entry = 0; entry < cut.entryCount; entry++) {
        long nextSequence = nextSequences[cut.vnodes[entry] - lane.vnodes.start()];
        if (cut.pending[entry] && nextSequence < cut.getEndSequence(entry)) {
          throw LaneFailure.createStopped(
              "the blocks of epoch %d end vnode %d at sequence %d; its index expects %d"
                  .formatted(
                      plan.epoch, cut.vnodes[entry], nextSequence, cut.getEndSequence(entry)));
        }
      }
    }
  }

  private void writeRows() throws SinkException {
    if (rows.isEmpty()) {
      return;
    }
    rows.setEpoch(new Epoch(rowsEpoch));
    boolean isLarge =
        rows.getAllocatedBytes() > Math.min(MAX_RETAINED_BATCH_BYTES, 2 * blockLimitBytes);
    if (isLarge) {
      // Before the write, which may block in every lane at once.
      decoder = new BlockDecoder();
    }
    sink.writeRows(rows);
    if (isLarge) {
      rows = new RowBatch(lane.schema);
    } else {
      rows.clear();
    }
  }

  private static LaneFailure createBlockFailure(PlannedBlock block, String reason) {
    return LaneFailure.createStopped(block + ": invalid block: " + reason);
  }
}
