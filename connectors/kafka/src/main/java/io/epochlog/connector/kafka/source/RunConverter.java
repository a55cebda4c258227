package io.epochlog.connector.kafka.source;

import com.google.common.primitives.Ints;
import io.epochlog.client.connector.Split;
import io.epochlog.connector.kafka.source.fetch.RecordChunk;
import io.epochlog.connector.kafka.source.fetch.RecordConverter;
import io.epochlog.connector.kafka.source.keyorder.PlacementCheck;
import io.epochlog.core.row.RowBatch;
import org.jspecify.annotations.Nullable;

/**
 * Appends the rows of many ordinary records of one partition at once. It rejects nothing and
 * changes no state of the partition, so its reader decides every other record. Not thread-safe.
 */
final class RunConverter {
  /** Bounds the rows that are copied in vain if a placement check ends them. */
  private static final int MAX_COPIED_COUNT = 256;

  private final RecordConverter converter;
  private final Split split;
  private final int partition;
  private final long limitOffset;
  private final @Nullable PlacementCheck placement;
  private final RunCutter runs;

  /** Creates a converter of the records before {@code limitOffset}. */
  RunConverter(
      RecordConverter converter,
      Split split,
      int partition,
      long limitOffset,
      @Nullable PlacementCheck placement) {
    this.converter = converter;
    this.split = split;
    this.partition = partition;
    this.limitOffset = limitOffset;
    this.placement = placement;
    runs = new RunCutter(converter, split.vnodes());
  }

  /**
   * Appends one row for each of some records from {@code firstIndex}, within the two limits of
   * {@code output}, and returns their number.
   *
   * @param converted the rows of the chunk's first records, from a {@link ParallelConverter}
   */
  int appendRun(
      RecordChunk chunk,
      int firstIndex,
      @Nullable RowBatch converted,
      RowBatch output,
      int rowCountLimit,
      long valueBytesLimit) {
    int firstRow = output.getRowCount();
    // The one chunk that passes the limit is left to the reader.
    long allowedCount =
        chunk.getEnd().offset() <= limitOffset ? chunk.getRecordCount() - firstIndex : 0;
    int endIndex = firstIndex + (int) Math.min(allowedCount, rowCountLimit - firstRow);
    int count =
        converted != null && firstIndex < converted.getRowCount()
            ? copyRows(converted, firstIndex, endIndex, output, valueBytesLimit)
            : runs.appendRun(chunk, firstIndex, endIndex, output, valueBytesLimit);
    if (count == 0) {
      return 0;
    }
    split.shiftVnodes(output, firstRow);
    int acceptedCount = placement == null ? count : 0;
    try {
      while (placement != null
          && acceptedCount < count
          && placement.acceptsRow(
              converter.getRecord(partition, chunk, firstIndex + acceptedCount),
              output,
              firstRow + acceptedCount)) {
        acceptedCount++;
      }
    } finally {
      if (acceptedCount < count) {
        output.removeRows(firstRow + acceptedCount, firstRow + count);
        runs.recordFailure(acceptedCount);
      }
    }
    return acceptedCount;
  }

  private static int copyRows(
      RowBatch converted, int firstIndex, int endIndex, RowBatch output, long valueBytesLimit) {
    int count =
        Ints.min(endIndex, converted.getRowCount(), firstIndex + MAX_COPIED_COUNT) - firstIndex;
    long remainingBytes = valueBytesLimit - output.getValueBytes();
    while (count > 1
        && (long) count * converted.getFixedValueBytesPerRow()
                + converted.getVariableWidthBytes(firstIndex, firstIndex + count)
            > remainingBytes) {
      count /= 2;
    }
    output.appendRows(converted, firstIndex, firstIndex + count);
    return count;
  }
}
