package io.epochlog.worker.sink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The sink takes 500 rows a second, in transactions that grow. */
class ProgressMeterTest {
  private long nowMillis;
  private final ProgressMeter meter =
      new ProgressMeter(() -> TimeUnit.MILLISECONDS.toNanos(nowMillis));

  @BeforeEach
  void commitSmallTransactions() {
    for (int rowCount : new int[] {50, 200, 600}) {
      nowMillis += 2L * rowCount;
      meter.recordRows(rowCount);
    }
  }

  @Test
  void keepsTheRateDuringALargerTransaction() {
    nowMillis += 3900;

    assertThat(meter.measureProgress(2000).getRowsPerSecond()).isCloseTo(500, within(1.0));
  }

  @Test
  void lowersTheRateOnceATransactionIsOverdue() {
    nowMillis += 20_000;

    assertThat(meter.measureProgress(2000).getRowsPerSecond()).isBetween(1.0, 100.0);
  }
}
