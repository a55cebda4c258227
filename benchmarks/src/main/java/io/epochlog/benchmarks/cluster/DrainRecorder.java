package io.epochlog.benchmarks.cluster;

import com.google.common.collect.ImmutableMap;
import io.epochlog.connector.generator.OfferSchedule;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.stream.IntStream;

/** Finds when each partition of a source backlog is first saved to within 2 s of its schedule. */
final class DrainRecorder {
  private static final Duration MAX_DELAY = Duration.ofSeconds(2);

  private final OfferSchedule schedule;
  private final long startMillis;
  private final long[] startRowCounts;
  private final long[] drainMillis;
  private long savedRowCount;
  private long lastMillis;

  /** Starts at {@code rowCounts}, which is indexed by partition. */
  DrainRecorder(OfferSchedule schedule, long startMillis, long[] rowCounts) {
    this.schedule = schedule;
    this.startMillis = startMillis;
    startRowCounts = rowCounts.clone();
    drainMillis = new long[rowCounts.length];
  }

  /** Records that the job had saved {@code rowCounts}, and returns whether all are drained. */
  boolean recordRows(long timeMillis, long[] rowCounts) {
    lastMillis = timeMillis;
    savedRowCount = Arrays.stream(rowCounts).sum() - Arrays.stream(startRowCounts).sum();
    IntStream.range(0, rowCounts.length)
        .filter(partition -> drainMillis[partition] == 0)
        .filter(
            partition ->
                rowCounts[partition]
                    >= schedule.countDueRows(partition, timeMillis - MAX_DELAY.toMillis()))
        .forEach(partition -> drainMillis[partition] = timeMillis - startMillis);
    return Arrays.stream(drainMillis).allMatch(millis -> millis > 0);
  }

  /** A partition that is not drained has a time of 0. */
  Map<String, Object> describeDrain() {
    return ImmutableMap.of(
        "saved_rows", savedRowCount,
        "elapsed_ms", lastMillis - startMillis,
        "drain_ms_by_partition", drainMillis);
  }
}
