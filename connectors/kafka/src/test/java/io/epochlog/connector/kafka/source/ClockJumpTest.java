package io.epochlog.connector.kafka.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.epochlog.client.connector.InputRequirement;
import io.epochlog.connector.kafka.source.fetch.MonotonicClock;
import io.epochlog.connector.kafka.source.topic.GapPolicy;
import io.epochlog.connector.kafka.source.topic.KafkaOptions;
import io.epochlog.connector.kafka.source.topic.PartitionPosition;
import io.epochlog.connector.kafka.source.topic.TombstoneHorizon;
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
  void gapStopsIfAWorkerStartedWithAWrongClock() {
    MonotonicClock clock = new MonotonicClock(() -> START_MILLIS + HOUR_MILLIS);
    PartitionPosition saved =
        PartitionPosition.decode(
            new PartitionPosition(0, 0).withHorizon(clock.startHorizon(2 * HOUR_MILLIS)).encode());
    long nowMillis = START_MILLIS + 2 * HOUR_MILLIS + 1000;

    assertThat(checkGap(saved, nowMillis, /* hasClusterTime= */ true)).contains("may have expired");
    assertThat(checkGap(saved, nowMillis, /* hasClusterTime= */ false))
        .contains("allow Describe on the Kafka cluster");
  }

  @Test
  void readerWithoutTheClusterTimePassesAGapOnlyOnItsOwnClock() {
    MonotonicClock clock = new MonotonicClock(() -> START_MILLIS);
    PartitionPosition own =
        new PartitionPosition(0, 0).withHorizon(clock.startHorizon(2 * HOUR_MILLIS));
    PartitionPosition saved = own.withHorizon(new TombstoneHorizon(START_MILLIS, 2 * HOUR_MILLIS));

    assertThat(checkGap(own, START_MILLIS + HOUR_MILLIS, /* hasClusterTime= */ false)).isEmpty();
    assertThat(checkGap(own, START_MILLIS + 2 * HOUR_MILLIS, /* hasClusterTime= */ false))
        .contains("may have expired");
    assertThat(checkGap(saved, START_MILLIS + HOUR_MILLIS, /* hasClusterTime= */ false))
        .contains("may have expired");
  }

  private static String checkGap(long savedMillis, long nowMillis) {
    return checkGap(
        new PartitionPosition(0, 0).withHorizon(new TombstoneHorizon(savedMillis, 2 * HOUR_MILLIS)),
        nowMillis,
        /* hasClusterTime= */ true);
  }

  /** Returns the error at a gap under a retention of two hours, or an empty string. */
  private static String checkGap(
      PartitionPosition position, long nowMillis, boolean hasClusterTime) {
    KafkaOptions options =
        KafkaOptions.parse(
            new SourceSetup(Path.of("."), "kafka.invalid:9092", "events")
                .setOption("tombstones", "delete")
                .getOptions());
    GapPolicy policy =
        new GapPolicy(
            options,
            Set.of(InputRequirement.LATEST_RECORD_PER_KEY),
            /* takesKeyFromRecordKey= */ true,
            2 * HOUR_MILLIS,
            nowMillis,
            hasClusterTime);
    Throwable failure = catchThrowable(() -> policy.checkGap(0, position, 1));
    return failure == null ? "" : failure.toString();
  }
}
