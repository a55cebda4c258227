package io.epochlog.connector.kafka.source;

import io.epochlog.client.connector.Split;
import io.epochlog.connector.kafka.source.fetch.RecordChunk;
import io.epochlog.connector.kafka.source.fetch.RecordConverter;
import io.epochlog.connector.kafka.source.keyorder.PlacementCheck;
import io.epochlog.connector.text.PayloadRun;
import io.epochlog.core.row.RowBatch;
import org.jspecify.annotations.Nullable;

/**
 * Converts the ordinary records of one partition in {@link PayloadRun}s. It rejects nothing and
 * changes no state of the partition, so its reader decides every other record. Not thread-safe.
 */
final class RunConverter {
  /** A shorter run is no faster than its single records. */
  private static final int MIN_RUN_LENGTH = 12;

  private static final int MAX_BACKOFF_COUNT = 1024;
  private static final byte[] NO_DATA = {};

  private final RecordConverter converter;
  private final Split split;
  private final int partition;
  private final long limitOffset;
  private final @Nullable PlacementCheck placement;
  private @Nullable PayloadRun run;

  /** The records after a failed one were converted in vain, so this follows the recent lengths. */
  private int maxRunLength = PayloadRun.MAX_COUNT;

  private int backoffCount;
  private int remainingSingleCount;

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
  }

  /**
   * Appends one row for each of some records from {@code firstIndex}, within the two limits of
   * {@code output}, and returns their number.
   */
  int appendRun(
      RecordChunk chunk, int firstIndex, RowBatch output, int rowCountLimit, long valueBytesLimit) {
    if (remainingSingleCount > 0) {
      remainingSingleCount--;
      return 0;
    }
    int maxCount =
        Math.min(
            maxRunLength,
            Math.min(chunk.getRecordCount() - firstIndex, rowCountLimit - output.getRowCount()));
    if (maxCount < MIN_RUN_LENGTH || !converter.supportsRuns()) {
      return 0;
    }
    run = run == null ? new PayloadRun() : run;
    run.startRun(chunk.getData());
    long remainingBytes = valueBytesLimit - output.getValueBytes();
    for (int index = firstIndex; index < firstIndex + maxCount && remainingBytes > 0; index++) {
      RecordChunk.Entry entry = chunk.getEntry(index);
      if (entry.offset() >= limitOffset
          || !run.tryAddValue(entry.valueStart(), entry.valueLength())) {
        break;
      }
      remainingBytes -= output.getFixedValueBytesPerRow() + entry.valueLength();
    }
    int offeredCount = run.getCount();
    int count = offeredCount < MIN_RUN_LENGTH ? 0 : convertRun(run, chunk, firstIndex, output);
    run.startRun(NO_DATA);
    if (count < offeredCount || count == 0) {
      maxRunLength = Math.clamp(2L * count, MIN_RUN_LENGTH, PayloadRun.MAX_COUNT);
      backoffCount = count < MIN_RUN_LENGTH ? Math.min(2 * backoffCount + 1, MAX_BACKOFF_COUNT) : 0;
      remainingSingleCount = 1 + backoffCount;
    } else {
      maxRunLength = Math.min(2 * maxRunLength, PayloadRun.MAX_COUNT);
      backoffCount /= 2;
    }
    return count;
  }

  private int convertRun(PayloadRun values, RecordChunk chunk, int firstIndex, RowBatch output) {
    int firstRow = output.getRowCount();
    int count = converter.appendRun(values, output, split.vnodes());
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
      }
    }
    return acceptedCount;
  }
}
