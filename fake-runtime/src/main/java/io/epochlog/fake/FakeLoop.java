package io.epochlog.fake;

import io.epochlog.core.runtime.EventLoop;
import io.epochlog.core.runtime.ScheduledTask;
import io.epochlog.fake.LoopBacklog.Source;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.atomic.AtomicBoolean;

/** An event loop whose tasks take no time, unless its {@link LoopBacklog} is active. */
final class FakeLoop implements EventLoop {
  private static final long WALL_ORIGIN_MILLIS =
      Instant.parse("2030-01-01T00:00:00Z").toEpochMilli();

  private final FakeNode node;
  private final FakeCluster cluster;
  private final LoopBacklog backlog;
  private boolean stopped;

  FakeLoop(FakeNode node) {
    this.node = node;
    this.cluster = node.getCluster();
    this.backlog = new LoopBacklog(node);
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
      scheduleWork(0, Source.TASK, task);
    } else {
      submitter.submitWhenUnblocked(() -> scheduleWork(0, Source.TASK, task));
    }
  }

  @Override
  public ScheduledTask schedule(Duration delay, Runnable task) {
    return scheduleWork(cluster.getNanoTime() + delay.toNanos(), Source.TIMER, task);
  }

  @Override
  public void executeAfterInput(Runnable task) {
    if (backlog.isActive()) {
      schedule(Duration.ZERO, task);
    } else {
      execute(task);
    }
  }

  /** Delivers a message at {@code dueNanos}. */
  void scheduleAt(long dueNanos, Runnable arrival) {
    scheduleWork(dueNanos, Source.MESSAGE, arrival);
  }

  LoopBacklog getBacklog() {
    return backlog;
  }

  private ScheduledTask scheduleWork(long dueNanos, Source source, Runnable task) {
    AtomicBoolean isCancelled = new AtomicBoolean();
    Runnable work =
        () -> {
          if (!stopped && !isCancelled.get()) {
            task.run();
          }
        };
    ScheduledTask event =
        cluster.scheduleAt(
            dueNanos,
            node,
            () -> {
              if (backlog.isActive()) {
                backlog.addWork(source, work);
              } else {
                work.run();
              }
            });
    return () -> {
      isCancelled.set(true);
      event.cancel();
    };
  }

  void stopLoop() {
    stopped = true;
  }
}
