package io.epochlog.rpc.netty;

import io.epochlog.core.runtime.EventLoop;
import io.epochlog.core.runtime.ScheduledTask;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Adapts a Netty event loop. Failed tasks are logged, and tasks after the stop are discarded. */
final class NettyEventLoop implements EventLoop {
  private static final Logger LOG = LoggerFactory.getLogger(NettyEventLoop.class);

  private final io.netty.channel.EventLoop loop;
  private final Set<NettyEventLoop> inputLoops = new CopyOnWriteArraySet<>();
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

  /** Netty polls the sockets before it runs a new timer, but not before a new plain task. */
  @Override
  public void executeAfterInput(Runnable task) {
    List<NettyEventLoop> readers = List.copyOf(inputLoops);
    AtomicInteger remainingCount = new AtomicInteger(1 + readers.size());
    Runnable countDown =
        () -> {
          if (remainingCount.decrementAndGet() == 0) {
            task.run();
          }
        };
    readers.forEach(reader -> reader.executeAfterInput(() -> execute(countDown)));
    execute(() -> schedule(Duration.ZERO, countDown));
  }

  /** Records that {@code reader} passes the requests of its connections to this loop. */
  void addInputLoop(NettyEventLoop reader) {
    inputLoops.add(reader);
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
