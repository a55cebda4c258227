package io.epochlog.coordinator.write.external;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class CommitReservePacerTest {
  private final CommitReservePacer pacer = new CommitReservePacer();

  @Test
  void stillGrantsSpaceAfterTenMinutesOfAnUnthrottledSource() {
    long stagedBytes = pacer.updateGrantableBytes(100_000, 20_000, 0, 0);
    assertThat(stagedBytes).isEqualTo(80_000);
    assertThat(pacer.updateGrantableBytes(20_000, 20_000, 0, stagedBytes)).isZero();

    for (int minute = 1; minute <= 10; minute++) {
      pacer.advanceClock(Duration.ofMinutes(minute).toNanos(), true);
      long grantedBytes = pacer.updateGrantableBytes(100_000 - stagedBytes, 20_000, 0, stagedBytes);
      assertThat(grantedBytes).isPositive();
      stagedBytes += grantedBytes;
    }
    assertThat(stagedBytes).isLessThan(100_000);
  }

  @Test
  void grantsOneReserveAfterTheLimitHasFallenBelowTheStagedRows() {
    pacer.updateGrantableBytes(100_000, 20_000, 20_000, 0);
    assertThat(pacer.updateGrantableBytes(0, 10_000, 10_000, 50_000)).isZero();

    pacer.advanceClock(Duration.ofSeconds(32).toNanos(), true);
    assertThat(pacer.updateGrantableBytes(0, 10_000, 10_000, 50_000)).isEqualTo(5000);

    pacer.advanceClock(Duration.ofDays(1).toNanos(), true);
    assertThat(pacer.updateGrantableBytes(0, 10_000, 10_000, 60_000)).isZero();
  }
}
