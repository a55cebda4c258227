package io.epochlog.benchmarks.cluster;

import io.epochlog.connector.generator.OfferSchedule;
import io.epochlog.core.id.VnodeRange;
import java.io.PrintWriter;
import java.util.Arrays;

/**
 * Writes a CSV line whenever a shard shows more rows of a partition: the time, the partition, the
 * row count, and the ages of the oldest and the newest row in milliseconds.
 */
final class FreshnessRecorder {
  private final OfferSchedule schedule;
  private final VnodeRange partitions;
  private final PrintWriter output;
  private final long[] recordedRowCounts;

  /** Starts at {@code rowCounts}, which is indexed by partition. */
  FreshnessRecorder(
      OfferSchedule schedule, VnodeRange partitions, long[] rowCounts, PrintWriter output) {
    this.schedule = schedule;
    this.partitions = partitions;
    this.output = output;
    recordedRowCounts = rowCounts.clone();
  }

  /** Records that the shard held {@code rowCounts} at {@code timeMillis}. */
  void recordRows(long timeMillis, long[] rowCounts) {
    for (int partition = partitions.start(); partition < partitions.end(); partition++) {
      long start = recordedRowCounts[partition];
      long end = rowCounts[partition];
      if (end > start) {
        output.printf(
            "%d,%d,%d,%d,%d\n",
            timeMillis,
            partition,
            end - start,
            timeMillis - schedule.getOfferTimeMicros(partition, start) / 1000,
            timeMillis - schedule.getOfferTimeMicros(partition, end - 1) / 1000);
        recordedRowCounts[partition] = end;
      }
    }
  }

  /** Records the rows that are still missing at their present age, so that no stall is hidden. */
  void recordMissingRows(long timeMillis) {
    long[] dueRowCounts = new long[recordedRowCounts.length];
    Arrays.setAll(dueRowCounts, partition -> schedule.countDueRows(partition, timeMillis));
    recordRows(timeMillis, dueRowCounts);
  }
}
