package io.epochlog.rpc.netty;

import io.epochlog.core.runtime.EventLoop;
import io.epochlog.core.runtime.ScheduledTask;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Adapts a Netty event loop. Failed tasks are logged, and tasks after the stop are discarded. */
final class NettyEventLoop implements EventLoop {
  private static final Logger LOG = LoggerFactory.getLogger(NettyEventLoop.class);

  private final io.netty.channel.EventLoop loop;
  private volatile boolean stopped;

  NettyEventLoop(io.netty.channel.EventLoop loop) {
    this.loop = loop;
  }

  @Override
  public long getNanoTime() {
    return System.nanoTime();
  }

  @Override
  public long getWallTimeMillis() {
    return System.currentTimeMillis();
  }

  @Override
  public void execute(Runnable task) {
    try {
      if (!stopped) {
        loop.execute(() -> runTask(task));
      }
    } catch (RejectedExecutionException e) {
      LOG.trace("Discarded a task of a stopped loop", e);
    }
  }

  @Override
  public ScheduledTask schedule(Duration delay, Runnable task) {
    try {
      if (!stopped) {
        Future<?> timer =
            loop.schedule(
                () -> runTask(task), TimeUnit.NANOSECONDS.convert(delay), TimeUnit.NANOSECONDS);
        return () -> timer.cancel(false);
      }
    } catch (RejectedExecutionException e) {
      LOG.trace("Discarded a timer of a stopped loop", e);
    }
    return () -> {};
  }

  /** Discards later tasks, so that tasks that resubmit themselves cannot delay the shutdown. */
  void stopAcceptingTasks() {
    stopped = true;
  }

  private static void runTask(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException | Error e) {
      // Netty would keep the failure of a timer in a future that nobody reads.
      LOG.error("Task failed", e);
    }
  }
}
