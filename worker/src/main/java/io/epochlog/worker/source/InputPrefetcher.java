package io.epochlog.worker.source;

import io.epochlog.client.connector.PrefetchingSource;
import io.epochlog.client.isolation.ConnectorFailures;
import io.epochlog.core.runtime.GuardedLoop;
import io.epochlog.core.runtime.ScheduledTask;
import io.epochlog.core.runtime.TaskExecutor;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Puts a fetch of a {@link PrefetchingSource}, and the polls of its rows, ahead of each barrier. No
 * further rows are expected before the barrier, so the segment then ends, and its last rows share
 * one append with its index. If the barrier has not been announced, the rows are only flushed.
 *
 * <p>A barrier that comes first waits up to {@link #MAX_BARRIER_DELAY}, because rows that miss it
 * wait for a whole checkpoint interval. Confined to the writers' loop.
 */
final class InputPrefetcher implements AutoCloseable {
  static final Duration MAX_BARRIER_DELAY = Duration.ofMillis(50);

  private static final Logger LOG = LoggerFactory.getLogger(InputPrefetcher.class);

  private enum State {
    NOT_STARTED,
    RUNNING,
    FINISHED
  }

  private final GuardedLoop loop;
  private final TaskExecutor executor;
  private final PrefetchingSource source;
  private final ActorScheduler scheduler;
  private final LongSupplier pendingEpoch;

  /** Keeps a prefetch that hangs from delaying each barrier, and from queuing further calls. */
  private final AtomicBoolean isFetching = new AtomicBoolean();

  private State state = State.NOT_STARTED;
  private long segmentCount;
  private long barrierEpoch;
  private long endedEpoch;
  private @Nullable ScheduledTask barrierTimer;
  private boolean wasSaturated;

  /** {@code pendingEpoch} is {@link BarrierWriter#getPendingEpoch}. */
  InputPrefetcher(
      GuardedLoop loop,
      TaskExecutor executor,
      PrefetchingSource source,
      ActorScheduler scheduler,
      LongSupplier pendingEpoch) {
    this.pendingEpoch = pendingEpoch;
    this.loop = loop;
    this.executor = executor;
    this.source = source;
    this.scheduler = scheduler;
  }

  /** See {@link BarrierWriter.Listener#prepareForBarrier}. */
  void prepareForBarrier(Runnable onFlushed) {
    if (state == State.NOT_STARTED) {
      startPrefetch(onFlushed);
    }
  }

  /** Returns whether the last segment that has ended was saturated. */
  boolean handleBarrier(long epoch) {
    barrierEpoch = epoch;
    if (state == State.FINISHED) {
      endSegment();
    } else if (barrierTimer == null) {
      barrierTimer = loop.schedule(MAX_BARRIER_DELAY, this::endSegment);
      prepareForBarrier(() -> {});
    }
    return wasSaturated;
  }

  @Override
  public void close() {
    executor.close();
  }

  private void startPrefetch(Runnable onFlushed) {
    state = State.RUNNING;
    long segment = segmentCount;
    Runnable onDrained = () -> loop.execute(() -> finishPrefetch(segment, onFlushed));
    Runnable onFetched =
        () -> {
          isFetching.set(false);
          loop.runGuarded(() -> scheduler.requestDrain(onDrained));
        };
    if (isFetching.compareAndSet(false, true)) {
      executor.execute(() -> callSource(onFetched));
    } else {
      scheduler.requestDrain(onDrained);
    }
  }

  private void callSource(Runnable onFetched) {
    try {
      source.prefetchInput(onFetched);
    } catch (Throwable failure) {
      LOG.debug("A prefetch failed: {}", ConnectorFailures.describeRedacted(failure));
      onFetched.run();
    }
  }

  private void finishPrefetch(long segment, Runnable onFlushed) {
    if (segment != segmentCount || state != State.RUNNING) {
      return;
    }
    state = State.FINISHED;
    if (barrierTimer != null) {
      endSegment();
    } else if (pendingEpoch.getAsLong() > 0) {
      requestCuts(pendingEpoch.getAsLong());
    } else {
      scheduler.requestFlushes(onFlushed);
    }
  }

  private void endSegment() {
    if (barrierTimer != null) {
      barrierTimer.cancel();
      barrierTimer = null;
    }
    segmentCount++;
    state = State.NOT_STARTED;
    requestCuts(barrierEpoch);
  }

  private void requestCuts(long epoch) {
    if (epoch > endedEpoch) {
      endedEpoch = epoch;
      wasSaturated = scheduler.requestCuts(epoch);
    }
  }
}
