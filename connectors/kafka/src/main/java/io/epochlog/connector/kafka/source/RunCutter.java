package io.epochlog.connector.kafka.source;

import io.epochlog.connector.kafka.source.fetch.RecordChunk;
import io.epochlog.connector.kafka.source.fetch.RecordConverter;
import io.epochlog.connector.text.PayloadRun;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.row.RowBatch;
import org.jspecify.annotations.Nullable;

/**
 * Converts records in {@link PayloadRun}s, whose length follows the recent ones. Where runs keep
 * failing, it tries one only now and then. Not thread-safe.
 */
final class RunCutter {
  /** A shorter run is no faster than its single records. */
  private static final int MIN_RUN_LENGTH = 12;

  private static final int MAX_BACKOFF_COUNT = 1024;
  private static final byte[] NO_DATA = {};

  private final RecordConverter converter;
  private final VnodeRange vnodes;
  private @Nullable PayloadRun run;

  /** The records after a failed one were converted in vain. */
  private int maxRunLength = PayloadRun.MAX_COUNT;

  private int backoffCount;
  private int remainingSingleCount;

  RunCutter(RecordConverter converter, VnodeRange vnodes) {
    this.converter = converter;
    this.vnodes = vnodes;
  }

  /**
   * Appends one row for each of the first records in {@code [firstIndex, endIndex)}, until {@code
   * output} has about {@code valueBytesLimit}, and returns their number.
   */
  int appendRun(
      RecordChunk chunk, int firstIndex, int endIndex, RowBatch output, long valueBytesLimit) {
    if (remainingSingleCount > 0) {
      remainingSingleCount--;
      return 0;
    }
    int maxCount = Math.min(maxRunLength, endIndex - firstIndex);
    if (maxCount < MIN_RUN_LENGTH || !converter.supportsRuns()) {
      return 0;
    }
    run = run == null ? new PayloadRun() : run;
    run.startRun(chunk.getData());
    long remainingBytes = valueBytesLimit - output.getValueBytes();
    for (int index = firstIndex; index < firstIndex + maxCount && remainingBytes > 0; index++) {
      RecordChunk.Entry entry = chunk.getEntry(index);
      if (!run.tryAddValue(entry.valueStart(), entry.valueLength())) {
        break;
      }
      remainingBytes -= output.getFixedValueBytesPerRow() + entry.valueLength();
    }
    int offeredCount = run.getCount();
    int count = offeredCount < MIN_RUN_LENGTH ? 0 : converter.appendRun(run, output, vnodes);
    run.startRun(NO_DATA);
    if (count < offeredCount || count == 0) {
      recordFailure(count);
    } else {
      maxRunLength = Math.min(2 * maxRunLength, PayloadRun.MAX_COUNT);
      backoffCount /= 2;
    }
    return count;
  }

  /** Records that only {@code count} records of the last run could be used. */
  void recordFailure(int count) {
    maxRunLength = Math.clamp(2L * count, MIN_RUN_LENGTH, PayloadRun.MAX_COUNT);
    backoffCount = count < MIN_RUN_LENGTH ? Math.min(2 * backoffCount + 1, MAX_BACKOFF_COUNT) : 0;
    remainingSingleCount = 1 + backoffCount;
  }
}
