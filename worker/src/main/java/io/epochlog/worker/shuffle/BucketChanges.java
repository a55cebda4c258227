package io.epochlog.worker.shuffle;

import io.epochlog.client.connector.ChangeBatch;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.schema.Schema;
import io.epochlog.worker.combine.GroupTable;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/**
 * Combined changes in the order of their ranges of buckets, or single rows in log order. Immutable.
 */
final class BucketChanges {
  private interface Copier {
    void appendChanges(int[] entries, int from, int to, ChangeBatch output);
  }

  private final Schema schema;
  private final Copier copier;
  private final IntUnaryOperator bucketByEntry;
  private final int[] entries;
  private final int rangeSize;
  private final long allocatedBytes;

  private BucketChanges(
      Schema schema,
      Copier copier,
      IntUnaryOperator bucketByEntry,
      int[] entries,
      int rangeSize,
      long bytes) {
    this.rangeSize = rangeSize;
    this.schema = schema;
    this.copier = copier;
    this.bucketByEntry = bucketByEntry;
    this.entries = entries;
    allocatedBytes = bytes + (long) Integer.BYTES * entries.length;
  }

  /**
   * Takes {@code table}, which gets no more changes.
   *
   * @param rangeSize the buckets whose changes keep the table's order. Copying those reads memory
   *     in one direction.
   */
  static BucketChanges fromTable(ShuffleContext context, GroupTable table, int rangeSize) {
    return new BucketChanges(
        context.definition().getSchema(),
        table::appendChanges,
        table::getBucket,
        sortEntries(
            table.getGroupCount(),
            group -> table.getBucket(group) / rangeSize,
            context.getBucketCount() / rangeSize + 1),
        rangeSize,
        table.getAllocatedBytes());
  }

  /** Takes {@code rows} of one epoch, in which each vnode has ascending sequences. */
  static BucketChanges fromRows(ShuffleContext context, RowBatch rows, long epoch) {
    int[] buckets =
        IntStream.range(0, rows.getRowCount()).map(context.createBucketFinder(rows)).toArray();
    return new BucketChanges(
        rows.getSchema(),
        (entries, from, to, output) -> {
          for (int index = from; index < to; index++) {
            output.setEpoch(output.getRows().getRowCount(), epoch);
            output.getRows().appendRows(rows, entries[index], entries[index] + 1);
          }
        },
        row -> buckets[row],
        sortEntries(rows.getRowCount(), rows::getVnode, context.getBucketCount()),
        /* rangeSize= */ context.getBucketCount(),
        rows.getAllocatedBytes() + (long) Integer.BYTES * buckets.length);
  }

  long getAllocatedBytes() {
    return allocatedBytes;
  }

  /** Adds the number of each bucket's changes to its element of {@code countsByBucket}. */
  void countChanges(int[] countsByBucket) {
    for (int entry : entries) {
      countsByBucket[bucketByEntry.applyAsInt(entry)]++;
    }
  }

  /**
   * Returns a reader of the changes of {@code buckets}.
   *
   * @param hasBuckets whether each change has its bucket instead of its vnode
   */
  BucketBatch.Reader openReader(BitSet buckets, boolean hasBuckets) {
    int from = findFirstIndex(buckets.nextSetBit(0) / rangeSize);
    int to = findFirstIndex(Math.ceilDiv(buckets.length(), rangeSize));
    return new Reader(
        Arrays.stream(entries, from, to)
            .filter(entry -> buckets.get(bucketByEntry.applyAsInt(entry)))
            .toArray(),
        hasBuckets);
  }

  private int findFirstIndex(int range) {
    int low = 0;
    for (int high = entries.length; low < high; ) {
      int middle = (low + high) >>> 1;
      if (bucketByEntry.applyAsInt(entries[middle]) / rangeSize < range) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** A counting sort, which keeps the order of entries with equal keys. */
  private static int[] sortEntries(int entryCount, IntUnaryOperator keyByEntry, int keyCount) {
    int[] starts = new int[entryCount == 0 ? 0 : keyCount + 1];
    for (int entry = 0; entry < entryCount; entry++) {
      starts[keyByEntry.applyAsInt(entry) + 1]++;
    }
    for (int key = 1; key < starts.length; key++) {
      starts[key] += starts[key - 1];
    }
    int[] sorted = new int[entryCount];
    for (int entry = 0; entry < entryCount; entry++) {
      sorted[starts[keyByEntry.applyAsInt(entry)]++] = entry;
    }
    return sorted;
  }

  private final class Reader implements BucketBatch.Reader {
    private final int[] selected;
    private final boolean hasBuckets;
    private int nextIndex;

    Reader(int[] selected, boolean hasBuckets) {
      this.selected = selected;
      this.hasBuckets = hasBuckets;
    }

    @Override
    public long getReturnedCount() {
      return nextIndex;
    }

    @Override
    public boolean hasChanges() {
      return nextIndex < selected.length;
    }

    @Override
    public ChangeBatch readChanges(long maxChangeCount, long maxMemoryBytes) {
      ChangeBatch changes = new ChangeBatch(schema);
      RowBatch rows = changes.getRows();
      int firstIndex = nextIndex;
      long fittingCount =
          Math.min(maxChangeCount, maxMemoryBytes / rows.getFixedMemoryBytesPerRow());
      int endIndex = firstIndex + Math.clamp(fittingCount, 1, selected.length - firstIndex);
      boolean hasVariableWidth =
          schema.columns().stream().anyMatch(column -> column.type().isVariableWidth());
      rows.reserveRows(endIndex - firstIndex);
      do {
        // A change of variable width may exceed the memory by itself.
        int stepEndIndex = hasVariableWidth ? nextIndex + 1 : endIndex;
        copier.appendChanges(selected, nextIndex, stepEndIndex, changes);
        nextIndex = stepEndIndex;
      } while (nextIndex < endIndex && rows.estimateMemoryBytes() < maxMemoryBytes);
      for (int row = 0; hasBuckets && row < rows.getRowCount(); row++) {
        rows.getVnodes()[row] = bucketByEntry.applyAsInt(selected[firstIndex + row]);
      }
      return changes;
    }
  }
}
