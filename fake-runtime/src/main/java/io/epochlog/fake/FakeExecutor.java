package io.epochlog.fake;

import io.epochlog.core.runtime.TaskExecutor;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;

/** Runs each task atomically after a random delay, so tasks of different threads are reordered. */
final class FakeExecutor implements TaskExecutor {
  private final FakeNode node;
  private final FakeCluster cluster;
  private final ArrayDeque<Runnable> queue = new ArrayDeque<>();
  private int idleThreadCount;
  private boolean closed;

  FakeExecutor(FakeNode node, int threadCount) {
    this.node = node;
    this.cluster = node.getCluster();
    this.idleThreadCount = threadCount;
  }

  @Override
  public void execute(Runnable task) {
    if (!closed) {
      queue.add(task);
      startNextTask();
    }
  }

  @Override
  public void close() {
    closed = true;
  }

  private void startNextTask() {
    if (idleThreadCount > 0 && !queue.isEmpty()) {
      idleThreadCount--;
      Runnable body = queue.remove();
      long startNanos = cluster.getNanoTime() + node.drawTaskDelayNanos();
      cluster.scheduleAt(startNanos, node, () -> new Task().runBody(body));
    }
  }

  /** A task that has started. It occupies its thread until its last blocker is removed. */
  final class Task {
    private final List<Runnable> withheldSubmissions = new ArrayList<>();
    private int blockerCount;
    private boolean bodyReturned;
    private Duration totalDelay = Duration.ZERO;

    /** Returns the sum of this task's delays, {@code delay} included. */
    Duration addDelay(Duration delay) {
      totalDelay = totalDelay.plus(delay);
      return totalDelay;
    }

    Runnable addBlocker() {
      blockerCount++;
      AtomicBoolean removed = new AtomicBoolean();
      return () -> {
        if (!removed.getAndSet(true)) {
          blockerCount--;
          finishIfUnblocked();
        }
      };
    }

    /** Runs {@code submission} now, or when this task is no longer blocked. */
    void submitWhenUnblocked(Runnable submission) {
      if (blockerCount == 0 && withheldSubmissions.isEmpty()) {
        submission.run();
      } else {
        withheldSubmissions.add(submission);
      }
    }

    private void runBody(Runnable body) {
      cluster.setCurrentTask(this);
      try {
        body.run();
      } finally {
        cluster.setCurrentTask(null);
      }
      bodyReturned = true;
      finishIfUnblocked();
    }

    private void finishIfUnblocked() {
      if (bodyReturned && blockerCount == 0) {
        withheldSubmissions.forEach(Runnable::run);
        idleThreadCount++;
        startNextTask();
      }
    }
  }
}
