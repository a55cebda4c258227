package io.epochlog.coordinator.consensus.election;

import io.epochlog.rpc.proto.DelaySummary;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.ToIntFunction;

/** Summarizes the longest delays of the last six seconds that had a sample. */
final class DelayWindow {
  private static final int BUCKET_COUNT = 6;
  private static final int SUSTAINED_BUCKET_COUNT = 4;
  private static final long BUCKET_NANOS = Duration.ofSeconds(1).toNanos();

  /** The newest bucket is first. */
  private final int[] maximumMillis = new int[BUCKET_COUNT];

  private long bucketNumber;
  private int currentMillis;

  /**
   * Returns, for each measure, the longest delay of the {@code linkCount} fastest {@code links}.
   */
  static DelaySummary summarizeFastest(List<DelaySummary> links, int linkCount) {
    return DelaySummary.newBuilder()
        .setCurrentMs(selectDelay(links, linkCount, DelaySummary::getCurrentMs))
        .setSustainedMs(selectDelay(links, linkCount, DelaySummary::getSustainedMs))
        .setPeakMs(selectDelay(links, linkCount, DelaySummary::getPeakMs))
        .build();
  }

  private static int selectDelay(
      List<DelaySummary> links, int linkCount, ToIntFunction<DelaySummary> measure) {
    return links.stream().mapToInt(measure).sorted().limit(linkCount).max().orElse(0);
  }

  void recordDelay(long nowNanos, long delayNanos) {
    if (Math.floorDiv(nowNanos, BUCKET_NANOS) != bucketNumber) {
      bucketNumber = Math.floorDiv(nowNanos, BUCKET_NANOS);
      System.arraycopy(maximumMillis, 0, maximumMillis, 1, BUCKET_COUNT - 1);
      maximumMillis[0] = 0;
    }
    currentMillis = Math.clamp(TimeUnit.NANOSECONDS.toMillis(delayNanos), 0, 1_000_000);
    maximumMillis[0] = Math.max(maximumMillis[0], currentMillis);
  }

  /** Returns the longest delay of this second and the previous one. */
  int getRecentMillis() {
    return Math.max(maximumMillis[0], maximumMillis[1]);
  }

  DelaySummary getSummary() {
    int[] sortedMillis = maximumMillis.clone();
    Arrays.sort(sortedMillis);
    int recentMillis = getRecentMillis();
    return DelaySummary.newBuilder()
        .setCurrentMs(currentMillis)
        .setSustainedMs(Math.min(recentMillis, sortedMillis[BUCKET_COUNT - SUSTAINED_BUCKET_COUNT]))
        .setPeakMs(Math.max(recentMillis, sortedMillis[BUCKET_COUNT - 2]))
        .build();
  }
}
