package io.epochlog.coordinator.read;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class ReadRateFloorTest {
  private static final double INGEST_BYTES_PER_SECOND = 128e6;
  private static final double FULL_BYTES_PER_SECOND = 1.25 * INGEST_BYTES_PER_SECOND;

  private final ReadRateFloor floor = new ReadRateFloor();

  @Test
  void fallsBelowTheIngestForALimitedTime() {
    floor.setFullRate(FULL_BYTES_PER_SECOND);
    assertThat(floor.getBytesPerSecond(0)).isEqualTo(FULL_BYTES_PER_SECOND);
    floor.requestReduction(SECONDS.toNanos(1));
    assertThat(floor.getBytesPerSecond(SECONDS.toNanos(30))).isEqualTo(20e6);
    assertThat(floor.getBytesPerSecond(SECONDS.toNanos(31))).isEqualTo(FULL_BYTES_PER_SECOND);
  }

  @Test
  void exceedsTheIngestOnAverageWhenEveryCheckpointIsSlow() {
    floor.setFullRate(FULL_BYTES_PER_SECOND);
    double readBytes = 0;
    for (int second = 0; second < 900; second++) {
      floor.requestReduction(SECONDS.toNanos(second));
      readBytes += floor.getBytesPerSecond(SECONDS.toNanos(second));
    }
    assertThat(readBytes / 900).isGreaterThan(1.1 * INGEST_BYTES_PER_SECOND);
  }
}
