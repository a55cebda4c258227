package io.epochlog.worker.shuffle;

import com.google.protobuf.ByteString;
import io.epochlog.client.connector.ChangeBatch;
import io.epochlog.core.id.Epoch;
import io.epochlog.core.row.RowBatch;
import io.epochlog.rpc.proto.FailedRow;
import io.epochlog.rpc.proto.ShuffleChunk;
import io.epochlog.rpc.proto.TruncationPoints;
import io.epochlog.worker.combine.GroupTable;
import io.epochlog.worker.run.RunCodec;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * What an owner's buckets get from consecutive chunks: one change for each group, or single rows. A
 * batch that ends inside an epoch is committed together with the next. One thread uses it at a
 * time.
 */
public final class BucketBatch {
  /** Reads the part of a batch that one transaction writes. Not thread-safe. */
  public interface Reader {
    /** Returns whether any change is unread. */
    boolean hasChanges();

    /** Returns the changes that {@link #readChanges} has returned. */
    long getReturnedCount();

    /** Returns the next changes, or single rows of one epoch, within about the two limits. */
    ChangeBatch readChanges(long maxChangeCount, long maxMemoryBytes);

    /**
     * Returns why the query has failed, if the last read has returned a log row for which it has.
     */
    default @Nullable String findFailureReason() {
      return null;
    }
  }

  private record SingleRows(RowBatch rows, @Nullable String failureReason) {}

  private final ShuffleContext context;
  private final boolean singleRows;
  private final long startNanos;
  private final GroupTable table;
  private final List<SingleRows> rowBatches = new ArrayList<>();
  private final BitSet refusedBuckets = new BitSet();
  private final int[] countsByBucket;
  private @Nullable BucketChanges sorted;
  private long rowBytes;
  private long rowCount;
  private long firstEpoch;
  private long lastEpoch;
  private @Nullable TruncationPoints end;
  private long endSequence;

  BucketBatch(ShuffleContext context, boolean singleRows) {
    this.context = context;
    this.singleRows = singleRows;
    startNanos = context.reader().loop().getNanoTime();
    table = new GroupTable(context.definition());
    countsByBucket = new int[context.getBucketCount()];
  }

  /** Returns whether the batch has the query's rows, which are not combined. */
  public boolean hasSingleRows() {
    return singleRows;
  }

  /** Returns the position of all vnodes after the batch, unless it ends inside an epoch. */
  public @Nullable TruncationPoints findEnd() {
    return end;
  }

  /** Returns the sequence of a bucket after the batch, or the least that its epoch can end with. */
  public long getEndSequence() {
    return endSequence;
  }

  public long getFirstEpoch() {
    return firstEpoch;
  }

  public long getLastEpoch() {
    return lastEpoch;
  }

  public long getStartNanos() {
    return startNanos;
  }

  /** Returns the mutable set of buckets whose changes are incomplete or were refused. */
  public BitSet getRefusedBuckets() {
    return refusedBuckets;
  }

  /** Returns the changes or rows of all buckets. */
  public long countChanges() {
    return rowCount + table.getGroupCount();
  }

  /** Returns the combined changes of {@code bucket}. */
  public int countChanges(int bucket) {
    return countsByBucket[bucket];
  }

  /**
   * Returns a reader of the changes of {@code buckets}, or of all single rows.
   *
   * @param hasBuckets whether each change has its bucket instead of its vnode
   */
  public Reader openReader(BitSet buckets, boolean hasBuckets) {
    return sorted == null ? new RowReader(hasBuckets) : sorted.openReader(buckets, hasBuckets);
  }

  public long getAllocatedBytes() {
    return rowBytes + (sorted == null ? table.getAllocatedBytes() : sorted.getAllocatedBytes());
  }

  /** Adds the changes of {@code buckets} in {@code chunk}. */
  void addChunk(ShuffleChunk chunk, BitSet buckets, boolean hasOtherBuckets, RunCodec codec) {
    firstEpoch = firstEpoch == 0 ? chunk.getEpoch() : firstEpoch;
    lastEpoch = chunk.getEpoch();
    int firstBucket = context.assignment().getTruncation().getVnodes().getStart();
    BitSet.valueOf(chunk.getIncompleteBuckets().asReadOnlyByteBuffer()).stream()
        .map(index -> firstBucket + index)
        .filter(buckets::get)
        .forEach(refusedBuckets::set);
    long changeCount = 0;
    for (ByteString block : buckets.isEmpty() ? List.<ByteString>of() : chunk.getBlocksList()) {
      ChangeBatch changes = decodeBlock(codec, block, changeCount);
      RowBatch rows = changes.getRows();
      changeCount += rows.getRowCount();
      IntUnaryOperator bucketByRow = context.createBucketFinder(rows);
      BitSet selectedRows = new BitSet();
      selectedRows.set(0, rows.getRowCount());
      for (int row = 0; hasOtherBuckets && row < rows.getRowCount(); row++) {
        selectedRows.set(row, buckets.get(bucketByRow.applyAsInt(row)));
      }
      if (!singleRows) {
        table.addChanges(changes, selectedRows, bucketByRow);
      } else if (!selectedRows.isEmpty()) {
        rows.removeRowsIf(row -> !selectedRows.get(row));
        addRows(new SingleRows(rows, null));
      }
    }
    if (chunk.getFailedRowsCount() > 0) {
      addFailedRows(chunk, buckets);
    }
  }

  private void addFailedRows(ShuffleChunk chunk, BitSet buckets) {
    RunCodec codec = context.createFailedRowCodec();
    for (FailedRow failed : chunk.getFailedRowsList()) {
      RowBatch rows = decodeBlock(codec, failed.getBlock(), 0).getRows();
      if (buckets.get(rows.getVnode(0))) {
        addRows(new SingleRows(rows, failed.getReason()));
      }
    }
  }

  private ChangeBatch decodeBlock(RunCodec codec, ByteString block, long firstChangeIndex) {
    return codec.decodeChanges(
        ByteBuffer.wrap(block.toByteArray()),
        0,
        new RunCodec.BlockPosition(lastEpoch, 0, firstChangeIndex));
  }

  private void addRows(SingleRows added) {
    added.rows().setEpoch(new Epoch(lastEpoch));
    rowBatches.add(added);
    rowBytes += added.rows().getAllocatedBytes();
    rowCount += added.rows().getRowCount();
  }

  /** Ends the additions. */
  void sealBatch(@Nullable TruncationPoints endPoints, long sequence) {
    end = endPoints;
    endSequence = sequence;
    if (!singleRows) {
      sorted = BucketChanges.fromTable(context, table, /* rangeSize= */ 1);
      sorted.countChanges(countsByBucket);
    }
  }

  private final class RowReader implements Reader {
    private final Iterator<SingleRows> remaining = rowBatches.iterator();
    private final boolean hasBuckets;
    private @Nullable SingleRows current;
    private int nextRow;
    private long returnedCount;

    RowReader(boolean hasBuckets) {
      this.hasBuckets = hasBuckets;
    }

    @Override
    public boolean hasChanges() {
      return nextRow > 0 || remaining.hasNext();
    }

    @Override
    public @Nullable String findFailureReason() {
      return current == null ? null : current.failureReason();
    }

    @Override
    public long getReturnedCount() {
      return returnedCount;
    }

    @Override
    public ChangeBatch readChanges(long maxChangeCount, long maxMemoryBytes) {
      current = current == null || nextRow == 0 ? remaining.next() : current;
      RowBatch source = current.rows();
      int endRow = nextRow + Math.clamp(maxChangeCount, 1, source.getRowCount() - nextRow);
      ChangeBatch changes = new ChangeBatch(source.getSchema());
      RowBatch rows = changes.getRows();
      rows.appendRows(source, nextRow, endRow);
      rows.setEpoch(source.getEpoch());
      if (hasBuckets && current.failureReason() == null) {
        IntUnaryOperator bucketByRow = context.createBucketFinder(rows);
        for (int row = 0; row < rows.getRowCount(); row++) {
          rows.getVnodes()[row] = bucketByRow.applyAsInt(row);
        }
      }
      returnedCount += rows.getRowCount();
      nextRow = endRow == source.getRowCount() ? 0 : endRow;
      return changes;
    }
  }
}
