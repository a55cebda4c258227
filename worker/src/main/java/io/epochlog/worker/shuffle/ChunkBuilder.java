package io.epochlog.worker.shuffle;

import com.google.common.base.Preconditions;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.epochlog.client.connector.ChangeBatch;
import io.epochlog.client.connector.SinkException;
import io.epochlog.client.query.QueryEvaluator;
import io.epochlog.core.block.EncodedBlock;
import io.epochlog.core.row.RowBatch;
import io.epochlog.rpc.proto.FailedRow;
import io.epochlog.rpc.proto.FetchChunksRequest;
import io.epochlog.rpc.proto.ShuffleCursor;
import io.epochlog.rpc.proto.TruncationPoints;
import io.epochlog.worker.combine.GroupTable;
import io.epochlog.worker.run.RunCodec;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Turns the log rows after a cursor into chunks. One thread uses it at a time. */
final class ChunkBuilder implements QueryEvaluator.OutputConsumer {
  /**
   * The changes of all buckets between two cursors.
   *
   * @param incompleteBuckets those with a row that could not be combined
   */
  record Chunk(
      long epoch,
      ShuffleCursor start,
      ShuffleCursor end,
      BucketChanges changes,
      BitSet incompleteBuckets,
      ListMultimap<Integer, FailedRow> failedRowsByBucket) {
    long getAllocatedBytes() {
      return failedRowsByBucket.values().stream().mapToLong(FailedRow::getSerializedSize).sum()
          + changes.getAllocatedBytes()
          + ShuffleCursors.estimateMemoryBytes(end);
    }
  }

  private final ShuffleContext context;
  private final boolean singleRows;
  private final int bucketsPerOwner;
  private final QueryEvaluator evaluator;
  private final long[] nextSequences;
  private final List<Chunk> finished = new ArrayList<>();
  private ShuffleCursor start;
  private GroupTable table;
  private RowBatch rows;
  private BitSet incompleteBuckets = new BitSet();
  private ListMultimap<Integer, FailedRow> failedRowsByBucket = ArrayListMultimap.create();
  private long failedRowBytes;
  private @Nullable RunCodec failedRowCodec;

  /** Whether the first epoch has rows before the cursor. */
  private boolean skipsRows;

  /** That of the rows since the last whole epoch, or 0. */
  private long openEpoch;

  ChunkBuilder(ShuffleContext context, FetchChunksRequest request) {
    this.context = context;
    start = request.getStart();
    singleRows = request.getSingleRows();
    bucketsPerOwner = Math.ceilDiv(context.getBucketCount(), request.getOwnerCount());
    evaluator = context.query().createEvaluator();
    nextSequences = Longs.toArray(ShuffleCursors.getNextSequences(start));
    skipsRows = start.getNextSequencesCount() > 0;
    table = new GroupTable(context.definition());
    rows = new RowBatch(context.definition().getSchema());
  }

  /** Adds log rows, and ends the chunk if it then has {@code maxChunkBytes}. */
  void addRows(RowBatch input, long maxChunkBytes) throws SinkException {
    long epoch = input.getEpoch().value();
    Preconditions.checkState(
        openEpoch == 0 || openEpoch == epoch, "epoch %s starts inside epoch %s", epoch, openEpoch);
    openEpoch = epoch;
    int firstVnode = start.getPoints().getVnodes().getStart();
    if (skipsRows) {
      input.removeRowsIf(
          row -> input.getSequence(row) < nextSequences[input.getVnode(row) - firstVnode]);
    }
    for (int row = 0; row < input.getRowCount(); row++) {
      nextSequences[input.getVnode(row) - firstVnode] = input.getSequence(row) + 1;
    }
    try {
      evaluator.evaluateRows(input, this);
    } catch (SinkException rejection) {
      if (singleRows) {
        throw rejection;
      }
      // The owners commit the earlier epochs, and then get this error for their single rows.
      incompleteBuckets.set(0, context.getBucketCount());
    }
    if (!input.isEmpty()
        && table.getAllocatedBytes() + rows.getAllocatedBytes() + failedRowBytes >= maxChunkBytes) {
      endChunk(
          epoch,
          start.toBuilder()
              .clearNextSequences()
              .addAllNextSequences(Longs.asList(nextSequences))
              .build());
    }
  }

  /** Ends the epochs that all vnodes of {@code points}, a boundary of the stream, have passed. */
  void endEpochs(TruncationPoints points) {
    long epoch = ShuffleCursors.getEpoch(points);
    if (epoch < openEpoch) {
      return;
    }
    if (openEpoch > 0) {
      TruncationPoints epochEnd =
          ShuffleCursors.raiseEpochs(start.getPoints(), openEpoch)
              .clearNextSequences()
              .addAllNextSequences(points.getNextSequencesList())
              .clearStoredBytes()
              .addAllStoredBytes(points.getStoredBytesList())
              .build();
      endChunk(openEpoch, ShuffleCursor.newBuilder().setPoints(epochEnd).build());
      openEpoch = 0;
      skipsRows = false;
    }
    // While it skips rows, the owner is inside a later epoch than these empty ones.
    if (!skipsRows && epoch > ShuffleCursors.getEpoch(start.getPoints())) {
      endChunk(epoch, ShuffleCursor.newBuilder().setPoints(points).build());
    }
  }

  /** Returns the chunks that have ended since the last call. */
  List<Chunk> takeChunks() {
    List<Chunk> chunks = List.copyOf(finished);
    finished.clear();
    return chunks;
  }

  @Override
  public void rejectRow(RowBatch input, int row, String reason) {
    if (!singleRows) {
      incompleteBuckets.set(input.getVnode(row));
      return;
    }
    failedRowCodec = failedRowCodec == null ? context.createFailedRowCodec() : failedRowCodec;
    ChangeBatch copy = new ChangeBatch(input.getSchema());
    copy.getRows().appendRows(input, row, row + 1);
    copy.setEpoch(0, openEpoch);
    EncodedBlock block =
        failedRowCodec
            .encodeChanges(
                copy, new RunCodec.BlockPosition(openEpoch, 0, 0), ChunkProducer.BLOCK_BYTES)
            .getFirst();
    FailedRow failed =
        FailedRow.newBuilder()
            .setBlock(ByteString.copyFrom(block.frame()))
            .setReason(reason)
            .build();
    failedRowsByBucket.put(input.getVnode(row), failed);
    failedRowBytes += failed.getSerializedSize();
  }

  @Override
  public void acceptOutput(RowBatch output, int fromRow, int toRow) {
    if (singleRows) {
      rows.appendRows(output);
    } else {
      table.addRows(output, context.createBucketFinder(output), incompleteBuckets);
    }
  }

  private void endChunk(long epoch, ShuffleCursor end) {
    BucketChanges changes =
        singleRows
            ? BucketChanges.fromRows(context, rows, epoch)
            : BucketChanges.fromTable(context, table, Math.ceilDiv(bucketsPerOwner, 2));
    finished.add(new Chunk(epoch, start, end, changes, incompleteBuckets, failedRowsByBucket));
    start = end;
    table = new GroupTable(context.definition());
    rows = new RowBatch(context.definition().getSchema());
    incompleteBuckets = new BitSet();
    failedRowsByBucket = ArrayListMultimap.create();
    failedRowBytes = 0;
  }
}
