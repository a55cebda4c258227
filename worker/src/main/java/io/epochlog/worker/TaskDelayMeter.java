package io.epochlog.worker;

import com.google.common.collect.EvictingQueue;
import io.epochlog.core.runtime.GuardedLoop;
import java.time.Duration;
import java.util.Collections;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;

/**
 * Measures how late an otherwise idle thread starts an empty task. Small segments are encoded on
 * the writers' loop, so few checkpoints show a processor that is slow to run other threads. The
 * median ignores single pauses of any length. Confined to its loop.
 */
final class TaskDelayMeter {
  private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(250);
  private static final int SAMPLE_COUNT = 9;

  private final GuardedLoop loop;
  private final Executor executor;
  private final IntConsumer listener;
  private final Queue<Long> delayNanos = EvictingQueue.create(SAMPLE_COUNT);

  /** Creates a meter whose {@code listener} receives the median in ms after each sample. */
  TaskDelayMeter(GuardedLoop loop, Executor executor, IntConsumer listener) {
    this.loop = loop;
    this.executor = executor;
    this.listener = listener;
    delayNanos.addAll(Collections.nCopies(SAMPLE_COUNT, 0L));
  }

  /** Takes samples until the loop is closed. */
  void scheduleSample() {
    long dueNanos = loop.getNanoTime() + SAMPLE_INTERVAL.toNanos();
    loop.schedule(
        SAMPLE_INTERVAL,
        () ->
            executor.execute(
                () -> {
                  long startNanos = loop.getNanoTime();
                  loop.execute(() -> recordSample(startNanos - dueNanos));
                }));
  }

  private void recordSample(long nanos) {
    delayNanos.add(nanos);
    long medianNanos = delayNanos.stream().sorted().toList().get(SAMPLE_COUNT / 2);
    listener.accept(Math.clamp(TimeUnit.NANOSECONDS.toMillis(medianNanos), 0, Integer.MAX_VALUE));
    scheduleSample();
  }
}
