package io.epochlog.worker;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import io.epochlog.core.runtime.EventLoop;
import io.epochlog.core.runtime.TaskExecutor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Bounds the threads that ended generations leave in calls to a source. Such a call is interrupted,
 * and a job whose source ignores that gets no further calls. Thread-safe.
 */
final class SourceThreads {
  /** An immediate interrupt would make ordinary calls fail, and their readers close badly. */
  static final Duration INTERRUPT_DELAY = Duration.ofSeconds(5);

  static final int MAX_STUCK_CALLS_PER_JOB = 16;

  private final EventLoop loop;
  private final Multiset<String> stuckCallsByLogId = ConcurrentHashMultiset.create();

  SourceThreads(EventLoop loop) {
    this.loop = loop;
  }

  /** Returns a view of {@code executor} that interrupts the tasks that outlast its closure. */
  TaskExecutor watchExecutor(String logId, TaskExecutor executor) {
    return new WatchedExecutor(logId, executor);
  }

  /** Throws {@link IllegalStateException} if the job must not call its source. */
  void checkStuckCalls(String logId) {
    int stuckCount = stuckCallsByLogId.count(logId);
    if (stuckCount >= MAX_STUCK_CALLS_PER_JOB) {
      throw new IllegalStateException(
          stuckCount
              + " earlier calls to it have not returned, although they were interrupted;"
              + " repair its storage or server, or restart the worker");
    }
  }

  private final class WatchedExecutor implements TaskExecutor {
    private final String logId;
    private final TaskExecutor delegate;
    private final List<Thread> runningThreads = new ArrayList<>();
    private boolean expired;

    WatchedExecutor(String logId, TaskExecutor delegate) {
      this.logId = logId;
      this.delegate = delegate;
    }

    @Override
    public void execute(Runnable task) {
      delegate.execute(
          () -> {
            beginTask();
            try {
              task.run();
            } finally {
              endTask();
            }
          });
    }

    @Override
    public void close() {
      delegate.close();
      loop.schedule(INTERRUPT_DELAY, this::expireTasks);
    }

    private synchronized void beginTask() {
      runningThreads.add(Thread.currentThread());
      if (expired) {
        stuckCallsByLogId.add(logId);
        loop.schedule(INTERRUPT_DELAY, this::interruptTasks);
      }
    }

    private synchronized void endTask() {
      runningThreads.remove(Thread.currentThread());
      if (expired) {
        stuckCallsByLogId.remove(logId);
      }
    }

    private synchronized void expireTasks() {
      if (!expired) {
        expired = true;
        stuckCallsByLogId.add(logId, runningThreads.size());
        interruptTasks();
      }
    }

    private synchronized void interruptTasks() {
      runningThreads.forEach(Thread::interrupt);
    }
  }
}
