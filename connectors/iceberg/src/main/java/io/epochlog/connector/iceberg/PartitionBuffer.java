package io.epochlog.connector.iceberg;

import io.epochlog.core.row.RowBatch;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.PartitionKey;
import org.jspecify.annotations.Nullable;

/**
 * Holds rows by partition, so that one open file serves any number of partitions. An open Parquet
 * file takes over a megabyte even without rows.
 */
final class PartitionBuffer {
  static final int PARTITION_BYTES = 256;
  private static final int RUN_BYTES = 32;
  private static final int COLUMN_VECTOR_BYTES = 256;

  /** The rows {@code [startRow, endRow)} of a batch. */
  record Run(RowBatch rows, int startRow, int endRow) {}

  private final Map<PartitionKey, List<Run>> runsByPartition = new LinkedHashMap<>();
  private @Nullable RowBatch batchCopy;
  private long retainedBytes;

  /** Copies rows of the batch that the next call of {@link #finishBatch} ends. */
  void addRows(PartitionKey partition, RowBatch rows, int startRow, int endRow) {
    if (batchCopy == null) {
      batchCopy = new RowBatch(rows.getSchema());
      batchCopy.appendRows(rows);
      batchCopy.setEpoch(rows.getEpoch());
      retainedBytes +=
          batchCopy.getAllocatedBytes()
              + (long) COLUMN_VECTOR_BYTES * rows.getSchema().getColumnCount();
    }
    List<Run> runs = runsByPartition.get(partition);
    if (runs == null) {
      runs = new ArrayList<>();
      runsByPartition.put(partition.copy(), runs);
      retainedBytes += PARTITION_BYTES;
    }
    runs.add(new Run(batchCopy, startRow, endRow));
    retainedBytes += RUN_BYTES;
  }

  void finishBatch() {
    batchCopy = null;
  }

  int getPartitionCount() {
    return runsByPartition.size();
  }

  long getRetainedBytes() {
    return retainedBytes;
  }

  /** Removes and returns all rows. The partition with the most rows is the last. */
  List<Map.Entry<PartitionKey, List<Run>>> removePartitions() {
    List<Map.Entry<PartitionKey, List<Run>>> partitions = new ArrayList<>();
    runsByPartition.forEach((partition, runs) -> partitions.add(Map.entry(partition, runs)));
    partitions.sort(
        Map.Entry.comparingByValue(Comparator.comparingLong(PartitionBuffer::countRows)));
    runsByPartition.clear();
    retainedBytes = 0;
    return partitions;
  }

  private static long countRows(List<Run> runs) {
    return runs.stream().mapToLong(run -> run.endRow() - run.startRow()).sum();
  }
}
