package io.epochlog.coordinator.term;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RebalanceLimiterTest {
  private long nowNanos;
  private final RebalanceLimiter limiter =
      new RebalanceLimiter(() -> nowNanos, Duration.ofSeconds(10));

  @Test
  void passesAPermitOnOneSecondAfterTheStartOfTheWriters() {
    List<String> firstBatch = acquirePermits("first");
    advanceTime(3000);
    assertThat(acquirePermits("first")).isEqualTo(firstBatch).hasSize(32);

    firstBatch.subList(0, 5).forEach(limiter::recordStart);
    advanceTime(999);
    assertThat(acquirePermits("second")).isEmpty();
    advanceTime(1);
    assertThat(acquirePermits("second")).hasSize(5);
  }

  @Test
  void expiresThePermitsOfLogsThatNeverStart() {
    acquirePermits("first");
    advanceTime(10_000);

    assertThat(acquirePermits("second")).hasSize(32);
  }

  private List<String> acquirePermits(String prefix) {
    return IntStream.range(0, 100)
        .mapToObj(index -> prefix + index)
        .filter(limiter::tryAcquirePermit)
        .toList();
  }

  private void advanceTime(long millis) {
    nowNanos += Duration.ofMillis(millis).toNanos();
  }
}
