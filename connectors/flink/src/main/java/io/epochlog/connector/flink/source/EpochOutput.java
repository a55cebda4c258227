package io.epochlog.connector.flink.source;

import java.time.Duration;
import org.apache.flink.api.common.eventtime.Watermark;
import org.apache.flink.api.connector.source.ReaderOutput;
import org.apache.flink.api.connector.source.SourceOutput;
import org.jspecify.annotations.Nullable;

/**
 * Emits records, and keeps Flink's watermark from advancing within an epoch. An epoch arrives by
 * vnodes and can span any event time, so no delay in the strategy could cover it.
 *
 * <p>Flink's watermark is the minimum over a subtask's splits. A second split without records
 * exists during each epoch, which works with any strategy.
 */
final class EpochOutput<T> {
  private static final String RECORD_SPLIT_ID = "records";
  private static final String EMPTY_SPLIT_ID = "open-epoch";

  /** A strategy with an idle timeout would ignore the empty split once it is that old. */
  private static final long MAX_EMPTY_SPLIT_AGE_NANOS = Duration.ofMillis(500).toNanos();

  private final ReaderOutput<T> output;
  private SourceOutput<T> recordSplit;
  private @Nullable SourceOutput<T> emptySplit;
  private long emptySplitStartNanos;
  private boolean hasInitialWatermark;
  private boolean isRecordSplitReleased;

  EpochOutput(ReaderOutput<T> output) {
    this.output = output;
    recordSplit = output.createOutputForSplit(RECORD_SPLIT_ID);
  }

  void emitRecord(T record) {
    if (isRecordSplitReleased) {
      recordSplit = output.createOutputForSplit(RECORD_SPLIT_ID);
      isRecordSplitReleased = false;
    }
    if (!hasInitialWatermark) {
      // Flink treats the splits as idle until their first watermark, even without an idle timeout.
      recordSplit.emitWatermark(new Watermark(Long.MIN_VALUE + 1));
      hasInitialWatermark = true;
    }
    long nowNanos = System.nanoTime();
    if (emptySplit == null || nowNanos - emptySplitStartNanos > MAX_EMPTY_SPLIT_AGE_NANOS) {
      if (emptySplit != null) {
        output.releaseOutputForSplit(EMPTY_SPLIT_ID);
      }
      emptySplit = output.createOutputForSplit(EMPTY_SPLIT_ID);
      emptySplitStartNanos = nowNanos;
      // Only a watermark would reactivate an idle subtask, and the empty split prevents that.
      output.markActive();
    }
    recordSplit.collect(record);
  }

  /** Makes the subtask idle until its next record. No epoch may be open. */
  void markIdle() {
    if (!isRecordSplitReleased) {
      recordSplit.markIdle();
      // The split's next periodic watermark would reactivate the subtask.
      output.releaseOutputForSplit(RECORD_SPLIT_ID);
      isRecordSplitReleased = true;
      output.markIdle();
    }
  }

  void endEpoch() {
    if (emptySplit != null) {
      // Only this call makes Flink compute the minimum now, before the next epoch begins.
      emptySplit.markIdle();
      output.releaseOutputForSplit(EMPTY_SPLIT_ID);
      emptySplit = null;
      // The subtask is idle only if its splits are too, which restores the strategy's idle timeout.
      output.markIdle();
    }
  }
}
