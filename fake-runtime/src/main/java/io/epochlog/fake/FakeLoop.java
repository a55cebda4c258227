package io.epochlog.fake;

import io.epochlog.core.runtime.EventLoop;
import io.epochlog.core.runtime.ScheduledTask;
import java.time.Duration;
import java.time.Instant;

/** An event loop whose tasks take no time. */
final class FakeLoop implements EventLoop {
  private static final long WALL_ORIGIN_MILLIS =
      Instant.parse("2030-01-01T00:00:00Z").toEpochMilli();

  private final FakeNode node;
  private final FakeCluster cluster;
  private boolean stopped;

  FakeLoop(FakeNode node) {
    this.node = node;
    this.cluster = node.getCluster();
  }

  @Override
  public long getNanoTime() {
    return node.getNanoTime();
  }

  @Override
  public long getWallTimeMillis() {
    return WALL_ORIGIN_MILLIS + node.getWallClockOffsetMillis() + cluster.getNanoTime() / 1_000_000;
  }

  @Override
  public void execute(Runnable task) {
    FakeExecutor.Task submitter = cluster.getCurrentTask();
    if (submitter == null) {
      scheduleAt(0, task);
    } else {
      submitter.submitWhenUnblocked(() -> scheduleAt(0, task));
    }
  }

  @Override
  public ScheduledTask schedule(Duration delay, Runnable task) {
    return scheduleAt(cluster.getNanoTime() + delay.toNanos(), task);
  }

  ScheduledTask scheduleAt(long dueNanos, Runnable task) {
    return cluster.scheduleAt(
        dueNanos,
        node,
        () -> {
          if (!stopped) {
            task.run();
          }
        });
  }

  void stopLoop() {
    stopped = true;
  }
}
