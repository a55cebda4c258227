package io.epochlog.connector.flink.source;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.testing.ExpectedFailure;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.metrics.groups.UnregisteredMetricsGroup;
import org.apache.flink.runtime.metrics.groups.UnregisteredMetricGroups;
import org.apache.flink.streaming.api.operators.source.TimestampsAndWatermarks;
import org.apache.flink.streaming.api.operators.source.TimestampsAndWatermarks.WatermarkUpdateListener;
import org.apache.flink.streaming.api.watermark.Watermark;
import org.apache.flink.streaming.runtime.io.PushingAsyncDataInput.DataOutput;
import org.apache.flink.streaming.runtime.watermarkstatus.StatusWatermarkValve;
import org.apache.flink.streaming.runtime.watermarkstatus.WatermarkStatus;
import org.apache.flink.util.clock.ManualClock;
import org.apache.flink.util.function.ThrowingConsumer;
import org.junit.jupiter.api.Test;

/** Two subtasks with Flink's watermark logic and a manual clock. A record is its event time. */
class EpochOutputTest {
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(5);

  private final ManualClock clock = new ManualClock(1);
  private final StatusWatermarkValve valve = new StatusWatermarkValve(2);
  private final List<TimestampsAndWatermarks<Long>> generators = new ArrayList<>();
  private long downstreamWatermark = Long.MIN_VALUE;
  private final EpochOutput<Long> first = createSubtask(0);
  private final EpochOutput<Long> second = createSubtask(1);

  @Test
  void openEpochHoldsTheWatermarkAfterAnIdleTimeout() {
    resumeAfterIdleTimeout(20, 10);

    assertThat(downstreamWatermark).isLessThan(30);
  }

  /** Flink ignores a reactivated input until its watermark has reached the operator's. */
  @Test
  void openEpochOfTheSubtaskWithTheLowerWatermarkHoldsItAfterAnIdleTimeout() {
    resumeAfterIdleTimeout(10, 20);

    ExpectedFailure.assertFailsWith("99L", () -> assertThat(downstreamWatermark).isLessThan(30));
  }

  @Test
  void subtaskIsIdleOnlyAfterTheIdleTimeout() {
    first.emitRecord(10L);
    first.endEpoch();
    emitEpoch(second, 100);
    assertThat(downstreamWatermark).isEqualTo(9);

    exceedIdleTimeout();
    emitEpoch(first, 200);
    exceedIdleTimeout();
    emitEpoch(second, 300);
    assertThat(downstreamWatermark).isEqualTo(299);
  }

  @Test
  void subtaskThatIsMarkedIdleStaysIdleUntilItsNextRecord() {
    first.emitRecord(10L);
    first.endEpoch();
    first.markIdle();
    emitEpoch(second, 100);
    assertThat(downstreamWatermark).isEqualTo(99);

    emitEpoch(first, 200);
    emitEpoch(second, 300);
    assertThat(downstreamWatermark).isEqualTo(199);
  }

  /** Leaves the epoch of the first subtask open at event time 30. */
  private void resumeAfterIdleTimeout(long firstEventTime, long secondEventTime) {
    emitEpoch(first, firstEventTime);
    emitEpoch(second, secondEventTime);
    exceedIdleTimeout();
    first.emitRecord(30L);
    emitEpoch(second, 100);
  }

  private void emitEpoch(EpochOutput<Long> subtask, long eventTime) {
    subtask.emitRecord(eventTime);
    subtask.endEpoch();
    emitPeriodicWatermarks();
  }

  private void exceedIdleTimeout() {
    emitPeriodicWatermarks();
    clock.advanceTime(IDLE_TIMEOUT.multipliedBy(2));
    emitPeriodicWatermarks();
  }

  private void emitPeriodicWatermarks() {
    generators.forEach(generator -> generator.emitImmediateWatermark(0));
  }

  @SuppressWarnings({"unchecked", "NullAway"}) // Only periodic emission uses the timer service.
  private EpochOutput<Long> createSubtask(int index) {
    TimestampsAndWatermarks<Long> generator =
        TimestampsAndWatermarks.createProgressiveEventTimeLogic(
            WatermarkStrategy.<Long>forMonotonousTimestamps()
                .withTimestampAssigner((record, timestamp) -> record)
                .withIdleness(IDLE_TIMEOUT),
            new UnregisteredMetricsGroup(),
            null,
            0,
            clock,
            clock,
            UnregisteredMetricGroups.createUnregisteredTaskMetricGroup().getIOMetricGroup());
    generators.add(generator);
    DataOutput<Long> downstream =
        createListener(
            DataOutput.class,
            element -> {
              if (element instanceof Watermark watermark) {
                downstreamWatermark = watermark.getTimestamp();
              }
            });
    DataOutput<Long> channel =
        createListener(
            DataOutput.class,
            element -> {
              if (element instanceof Watermark watermark) {
                valve.inputWatermark(watermark, index, downstream);
              } else if (element instanceof WatermarkStatus status) {
                valve.inputWatermarkStatus(status, index, downstream);
              }
            });
    return new EpochOutput<>(
        generator.createMainOutput(
            channel, createListener(WatermarkUpdateListener.class, argument -> {})));
  }

  /** Returns an instance that passes the first argument of each call to {@code handler}. */
  private static <T> T createListener(Class<T> type, ThrowingConsumer<Object, Exception> handler) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (proxy, method, arguments) -> {
              handler.accept(arguments[0]);
              return null;
            }));
  }
}
