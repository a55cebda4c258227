package io.epochlog.connector.kafka.source.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FetchScheduleTest {
  /** A partition is fetched whenever it is due, for 100 s in steps of 1 ms. */
  @ParameterizedTest
  @CsvSource({
    "1000, 1, 1000, 1",
    "1000, 1, 4000000, 4",
    "1000, 3, 1000, 1",
    "100, 1, 4000000, 10",
    "100, 3, 4000000, 10",
    "100, 1, 400000000, 50"
  })
  void fetchesOnceForEachBarrierOrMegabyte(
      int intervalMillis, int writerCount, long bytesPerSecond, int expectedFetchesPerSecond) {
    FetchSchedule schedule = new FetchSchedule(16 << 20, 0, 0);
    long requestNanos = 0;
    long totalBytes = 0;
    int fetchCount = 0;
    for (int millis = 0; millis < 110_000; millis++) {
      long nowNanos = TimeUnit.MILLISECONDS.toNanos(millis);
      List<Runnable> prefetches =
          millis % intervalMillis < writerCount ? List.of(() -> {}) : List.of();
      schedule.updateRound(prefetches, totalBytes, /* hasRecords= */ true, nowNanos);
      if (schedule.computeDueNanos(requestNanos, /* isSlow= */ false) <= nowNanos) {
        requestNanos = nowNanos;
        totalBytes = bytesPerSecond * millis / 1000;
        fetchCount += millis >= 10_000 ? 1 : 0;
      }
      schedule.endPrefetch();
      if (millis % intervalMillis == 0) {
        assertThat(requestNanos).as("the last request at a prefetch").isEqualTo(nowNanos);
      }
    }

    assertThat(fetchCount / 100).isBetween(expectedFetchesPerSecond, expectedFetchesPerSecond + 1);
  }
}
