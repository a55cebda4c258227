package io.epochlog.connector.kafka.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.epochlog.client.connector.InputRequirement;
import io.epochlog.connector.kafka.source.fetch.MonotonicClock;
import io.epochlog.connector.kafka.source.gap.GapPolicy;
import io.epochlog.connector.kafka.source.gap.TombstoneHorizon;
import io.epochlog.testing.ExpectedFailure;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/** Jumps of a worker's wall clock. No test opens a connection. */
class ClockJumpTest {
  private static final long HOUR_MILLIS = Duration.ofHours(1).toMillis();
  private static final long START_MILLIS = 100 * HOUR_MILLIS;

  @Test
  void jumpMovesNeitherTheClientsTimeNorTheSafeBound() {
    AtomicLong wallMillis = new AtomicLong(START_MILLIS);
    MonotonicClock clock = new MonotonicClock(wallMillis::get);

    wallMillis.set(0);
    assertThat(clock.milliseconds()).isGreaterThanOrEqualTo(START_MILLIS);
    assertThat(clock.getLatestMillis()).isGreaterThanOrEqualTo(START_MILLIS);
    assertThat(clock.getEarliestMillis()).isZero();

    wallMillis.set(2 * START_MILLIS);
    assertThat(clock.getEarliestMillis()).isLessThan(START_MILLIS + HOUR_MILLIS);
    assertThat(clock.getLatestMillis()).isEqualTo(2 * START_MILLIS);
  }

  @Test
  void gapStopsIfTheSavedTimeIsAWholeRetentionInTheFuture() {
    assertThat(checkGap(START_MILLIS + 1000, START_MILLIS)).isEmpty();
    assertThat(checkGap(START_MILLIS + 3 * HOUR_MILLIS, START_MILLIS)).contains("may have expired");
  }

  /**
   * The job caught up at {@link #START_MILLIS}, on a worker whose clock was an hour ahead, and
   * which may not read the time of the controller.
   */
  @Test
  void expectedFailureWorkerStartedWithAWrongClock() {
    String error = checkGap(START_MILLIS + HOUR_MILLIS, START_MILLIS + 2 * HOUR_MILLIS + 1000);

    ExpectedFailure.assertFailsWith(
        "passes the gap", () -> assertThat(error).as("passes the gap").isNotEmpty());
  }

  /** Returns the error at a gap under a retention of two hours, or an empty string. */
  private static String checkGap(long savedMillis, long nowMillis) {
    KafkaOptions options =
        KafkaOptions.parse(
            new SourceSetup(Path.of("."), "kafka.invalid:9092", "events")
                .setOption("tombstones", "delete")
                .getOptions());
    GapPolicy policy =
        new GapPolicy(
            options, Set.of(InputRequirement.LATEST_RECORD_PER_KEY), 2 * HOUR_MILLIS, nowMillis);
    PartitionPosition position =
        new PartitionPosition(0, 0).withHorizon(new TombstoneHorizon(savedMillis, 2 * HOUR_MILLIS));
    Throwable failure = catchThrowable(() -> policy.checkGap(0, position, 1));
    return failure == null ? "" : failure.toString();
  }
}
