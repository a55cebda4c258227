package io.epochlog.connector.flink.source;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.Random;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.connector.source.ReaderOutput;
import org.apache.flink.metrics.groups.UnregisteredMetricsGroup;
import org.apache.flink.runtime.metrics.groups.UnregisteredMetricGroups;
import org.apache.flink.streaming.api.operators.source.TimestampsAndWatermarks;
import org.apache.flink.streaming.api.operators.source.TimestampsAndWatermarks.WatermarkUpdateListener;
import org.apache.flink.streaming.api.watermark.Watermark;
import org.apache.flink.streaming.runtime.io.PushingAsyncDataInput.DataOutput;
import org.apache.flink.streaming.runtime.streamrecord.StreamRecord;
import org.apache.flink.streaming.runtime.watermarkstatus.StatusWatermarkValve;
import org.apache.flink.streaming.runtime.watermarkstatus.WatermarkStatus;
import org.apache.flink.util.clock.ManualClock;
import org.apache.flink.util.function.ThrowingConsumer;
import org.junit.jupiter.api.Test;

/**
 * Subtasks with Flink's watermark logic, a manual clock, and queues for the network. A record is
 * its event time.
 */
class SubtaskWatermarksTest {
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(5);

  @Test
  void openEpochHoldsTheWatermarkAfterAnIdleTimeout() throws Exception {
    for (long firstTime : new long[] {10, 20}) {
      Job job = new Job(2, OptionalLong.empty(), /* hasCheckpoints= */ true);
      job.emitEpoch(0, firstTime);
      job.emitEpoch(1, 30 - firstTime);
      job.exceedIdleTimeout();
      assertThat(job.isIdle).isTrue();

      job.subtasks.get(0).emitRecord(30);
      job.emitEpoch(1, 100);
      job.completeCheckpoint();
      assertThat(job.watermark).isEqualTo(19);

      job.emitEpoch(0);
      assertThat(job.watermark).isEqualTo(29);
    }
  }

  @Test
  void subtaskWithoutRowsHoldsTheWatermarkOnlyUntilTheIdleTimeout() throws Exception {
    Job job = new Job(2, OptionalLong.empty(), /* hasCheckpoints= */ true);
    job.emitEpoch(0, 10);
    job.emitEpoch(1, 100);
    assertThat(job.watermark).isEqualTo(9);

    job.clock.advanceTime(IDLE_TIMEOUT.multipliedBy(2));
    job.emitEpoch(1, 200);
    job.emitEpoch(0);
    assertThat(job.watermark).isEqualTo(199);
    assertThat(job.isIdle).isFalse();
  }

  @Test
  void parallelSourceWithoutCheckpointsStaysActive() throws Exception {
    Job job = new Job(2, OptionalLong.empty(), /* hasCheckpoints= */ false);
    for (long time = 100; time <= 200; time += 100) {
      job.emitEpoch(0);
      job.emitEpoch(1, time);
      job.exceedIdleTimeout();
      assertThat(job.watermark).isEqualTo(time - 1);
      assertThat(job.isIdle).isFalse();
    }
  }

  @Test
  void soleSubtaskBecomesIdleAndResumesWithoutACheckpoint() throws Exception {
    Job job = new Job(1, OptionalLong.empty(), /* hasCheckpoints= */ false);
    job.emitEpoch(0, 10);
    job.exceedIdleTimeout();
    assertThat(job.isIdle).isTrue();

    job.emitEpoch(0, 30, 20);
    assertThat(job.watermark).isEqualTo(29);
  }

  @Test
  void alignmentPausesOnlyASubtaskThatHasPassedTheEpochOfTheLowestWatermark() throws Exception {
    Job job = new Job(2, OptionalLong.of(50), /* hasCheckpoints= */ true);
    SubtaskWatermarks<Long> faster = job.subtasks.get(1).watermarks;
    job.emitEpoch(0, 10);
    job.emitEpoch(1, 20);
    job.emitEpoch(1, 30);
    assertThat(faster.exceedsMaxDrift()).isFalse();
    job.emitEpoch(1, 100);
    assertThat(faster.exceedsMaxDrift()).isTrue();

    job.emitEpoch(0);
    job.emitEpoch(0);
    assertThat(faster.exceedsMaxDrift()).isFalse();
    job.emitEpoch(1);
    job.subtasks.get(0).watermarks.beginEnding();
    job.exchangeEvents();
    assertThat(faster.exceedsMaxDrift()).isFalse();
  }

  @Test
  void restartedSubtaskGetsAGrantBeforeItsFirstCheckpoint() {
    WatermarkAgreement agreement = new WatermarkAgreement(2, new JobProperties(true, true));
    WatermarkEvent.Report report = new WatermarkEvent.Report(10, 1, 0, true, false, true);
    agreement.beginCheckpoint(7);
    assertThat(agreement.handleReport(0, report)).isEmpty();

    agreement.resetSubtask(0);

    assertThat(agreement.handleReport(0, report)).isPresent();
  }

  /** Each epoch's event times exceed those of the previous one, so no row may be late. */
  @Test
  void noRowIsLateInAnyInterleaving() throws Exception {
    for (int seed = 0; seed < 300; seed++) {
      Random random = new Random(seed);
      Job job =
          new Job(
              2 + random.nextInt(2),
              random.nextBoolean() ? OptionalLong.of(50) : OptionalLong.empty(),
              /* hasCheckpoints= */ random.nextInt(4) > 0);
      for (int epoch = 1; epoch <= 20; epoch++) {
        for (Subtask subtask : job.subtasks) {
          for (int count = random.nextInt(4) - 1; count > 0; count--) {
            long time = 100L * epoch + random.nextInt(100);
            subtask.input.add(() -> subtask.emitRecord(time));
          }
          subtask.input.add(subtask::endEpoch);
        }
        if (random.nextInt(3) == 0) {
          for (int step = random.nextInt(600); step > 0; step--) {
            job.runRandomStep(random);
          }
        }
      }
      job.subtasks.forEach(subtask -> subtask.input.add(subtask.watermarks::beginEnding));
      for (int step = 0; step < 20_000 && job.watermark < Long.MAX_VALUE; step++) {
        job.runRandomStep(random);
      }

      assertThat(job.lateRecords).as("seed %d", seed).isEmpty();
      assertThat(job.watermark).as("seed %d", seed).isEqualTo(Long.MAX_VALUE);
    }
  }

  /** The enumerator and one downstream operator. */
  private static final class Job {
    final ManualClock clock = new ManualClock(1);
    final List<Subtask> subtasks = new ArrayList<>();
    final List<Long> lateRecords = new ArrayList<>();
    final WatermarkAgreement agreement;
    final StatusWatermarkValve valve;
    long watermark = Long.MIN_VALUE;
    boolean isIdle;
    private long checkpointId;

    Job(int subtaskCount, OptionalLong maxDriftMillis, boolean hasCheckpoints)
        throws ReflectiveOperationException {
      agreement =
          new WatermarkAgreement(
              subtaskCount, new JobProperties(hasCheckpoints, /* hasOtherSources= */ true));
      valve = new StatusWatermarkValve(subtaskCount);
      for (int index = 0; index < subtaskCount; index++) {
        subtasks.add(new Subtask(this, index, subtaskCount > 1, maxDriftMillis));
      }
    }

    void emitEpoch(int index, long... times) throws Exception {
      for (long time : times) {
        subtasks.get(index).emitRecord(time);
      }
      subtasks.get(index).endEpoch();
      exchangeEvents();
    }

    void exceedIdleTimeout() throws Exception {
      clock.advanceTime(IDLE_TIMEOUT.multipliedBy(2));
      exchangeEvents();
    }

    void exchangeEvents() throws Exception {
      for (int round = 0; round < 4; round++) {
        for (Subtask subtask : subtasks) {
          subtask.logic.emitImmediateWatermark(0);
          while (!subtask.events.isEmpty()) {
            subtask.events.remove().run();
          }
        }
      }
      drainChannels();
    }

    void completeCheckpoint() throws Exception {
      agreement.beginCheckpoint(++checkpointId);
      for (Subtask subtask : subtasks) {
        subtask.precedesBarrier = true;
        // Flink delivers each earlier grant before the barrier.
        while (!subtask.events.isEmpty()) {
          subtask.events.remove().run();
        }
        subtask.precedesBarrier = false;
        subtask.watermarks.passCheckpoint(checkpointId);
      }
      drainChannels();
      agreement.completeCheckpoint(checkpointId);
      exchangeEvents();
    }

    void runRandomStep(Random random) throws Exception {
      Subtask subtask = subtasks.get(random.nextInt(subtasks.size()));
      switch (random.nextInt(7)) {
        case 0 -> subtask.pollInput();
        case 1, 2 -> subtask.logic.emitImmediateWatermark(0);
        case 3, 4 -> {
          if (!subtask.events.isEmpty()) {
            subtask.events.remove().run();
          }
        }
        case 5 -> {
          // The first subtask's channel is the slowest.
          if (subtask.index > 0 || random.nextInt(10) == 0) {
            drainChannel(subtask);
          }
        }
        default -> {
          clock.advanceTime(IDLE_TIMEOUT);
          if (random.nextInt(20) == 0) {
            completeCheckpoint();
          }
        }
      }
    }

    private void drainChannels() throws Exception {
      for (Subtask subtask : subtasks) {
        drainChannel(subtask);
      }
    }

    @SuppressWarnings("unchecked")
    private void drainChannel(Subtask subtask) throws Exception {
      DataOutput<Long> operator =
          createListener(
              DataOutput.class,
              element -> {
                if (element instanceof Watermark combined) {
                  watermark = combined.getTimestamp();
                } else {
                  isIdle = ((WatermarkStatus) element).isIdle();
                }
              });
      while (!subtask.channel.isEmpty()) {
        Object element = subtask.channel.remove();
        if (element instanceof Watermark input) {
          valve.inputWatermark(input, subtask.index, operator);
        } else if (element instanceof WatermarkStatus status) {
          valve.inputWatermarkStatus(status, subtask.index, operator);
        } else if ((Long) element <= watermark) {
          lateRecords.add((Long) element);
        }
      }
    }
  }

  private static final class Subtask {
    final Queue<Runnable> input = new ArrayDeque<>();
    final Queue<Runnable> events = new ArrayDeque<>();
    final Queue<Object> channel = new ArrayDeque<>();
    final int index;
    final TimestampsAndWatermarks<Long> logic;
    final SubtaskWatermarks<Long> watermarks;
    private final ReaderOutput<Long> output;
    boolean precedesBarrier;
    private long lastEpoch;

    @SuppressWarnings({"unchecked", "NullAway"}) // Only periodic emission uses the timer service.
    Subtask(Job job, int index, boolean isParallel, OptionalLong maxDriftMillis)
        throws ReflectiveOperationException {
      this.index = index;
      logic =
          TimestampsAndWatermarks.createProgressiveEventTimeLogic(
              WatermarkStrategy.<Long>forMonotonousTimestamps()
                  .withTimestampAssigner((record, timestamp) -> record)
                  .withIdleness(IDLE_TIMEOUT),
              new UnregisteredMetricsGroup(),
              null,
              0,
              job.clock,
              job.clock,
              UnregisteredMetricGroups.createUnregisteredTaskMetricGroup().getIOMetricGroup());
      output =
          logic.createMainOutput(
              createListener(
                  DataOutput.class,
                  element ->
                      channel.add(
                          element instanceof StreamRecord<?> record ? record.getValue() : element)),
              createListener(WatermarkUpdateListener.class, argument -> {}));
      watermarks =
          WatermarkHook.replaceGenerator(
              output,
              strategy ->
                  new SubtaskWatermarks<>(
                      strategy,
                      output,
                      isParallel ? report -> events.add(() -> deliverReport(job, report)) : null,
                      maxDriftMillis));
      watermarks.endEpoch(0);
    }

    void emitRecord(long time) {
      watermarks.beginRecord();
      output.collect(time);
    }

    void endEpoch() {
      watermarks.endEpoch(++lastEpoch);
    }

    void pollInput() {
      if (watermarks.canEnd()) {
        channel.add(Watermark.MAX_WATERMARK);
      } else if (!watermarks.exceedsMaxDrift() && !input.isEmpty()) {
        input.remove().run();
      }
    }

    private void deliverReport(Job job, WatermarkEvent.Report report) {
      Optional<WatermarkEvent.Grant> grant = job.agreement.handleReport(index, report);
      if (grant.isPresent()) {
        assertThat(precedesBarrier).as("a grant that Flink would hold back").isFalse();
        events.add(
            () -> {
              assertThat(watermarks.canEnd()).as("a grant for an ended task").isFalse();
              watermarks.handleGrant(grant.get());
            });
      }
    }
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
