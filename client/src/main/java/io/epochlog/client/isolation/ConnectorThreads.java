package io.epochlog.client.isolation;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import io.epochlog.core.runtime.EventLoop;
import io.epochlog.core.runtime.TaskExecutor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Bounds the threads that are left in calls to connectors which nobody waits for. Such a call is
 * interrupted, and a job or sink whose connector ignores that too often gets no further calls.
 * Thread-safe.
 */
public final class ConnectorThreads {
  /** An immediate interrupt would make ordinary calls fail, and their readers close badly. */
  static final Duration INTERRUPT_DELAY = Duration.ofSeconds(5);

  /** Lets each of the 16 sink tasks that a sink may have on a worker hang more than once. */
  public static final int MAX_STUCK_CALL_COUNT = 64;

  private final EventLoop loop;
  private final Multiset<String> stuckCallsByOwnerId = ConcurrentHashMultiset.create();

  /** Creates a registry whose timers run on {@code loop}. */
  public ConnectorThreads(EventLoop loop) {
    this.loop = loop;
  }

  /** Returns a view of {@code executor} that interrupts the tasks that outlast its closure. */
  public WatchedExecutor watchExecutor(String ownerId, TaskExecutor executor) {
    return new WatchedExecutor(ownerId, executor);
  }

  /** Returns why the connector of {@code ownerId} must not be called now, if it must not. */
  public Optional<String> findRefusal(String ownerId) {
    int stuckCount = stuckCallsByOwnerId.count(ownerId);
    return stuckCount < MAX_STUCK_CALL_COUNT
        ? Optional.empty()
        : Optional.of(
            stuckCount
                + " earlier calls to it have not returned, although they were interrupted;"
                + " repair its storage or server, or restart the worker");
  }

  /**
   * Interrupts one call of an executor that stays open, and counts it as stuck. The caller ensures
   * that {@code thread} is still in that call, and runs the result when the call returns.
   */
  public Runnable abandonCall(String ownerId, Thread thread) {
    stuckCallsByOwnerId.add(ownerId);
    thread.interrupt();
    return () -> stuckCallsByOwnerId.remove(ownerId);
  }

  /** An executor for the calls of one job or sink. */
  public final class WatchedExecutor implements TaskExecutor {
    private final String ownerId;
    private final TaskExecutor delegate;
    private final List<Thread> runningThreads = new ArrayList<>();
    private boolean expired;

    private WatchedExecutor(String ownerId, TaskExecutor delegate) {
      this.ownerId = ownerId;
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

    /** Closes this executor, and interrupts its running tasks at once. */
    public void abandonTasks() {
      delegate.close();
      expireTasks();
    }

    private synchronized void beginTask() {
      runningThreads.add(Thread.currentThread());
      if (expired) {
        stuckCallsByOwnerId.add(ownerId);
        loop.schedule(INTERRUPT_DELAY, this::interruptTasks);
      }
    }

    private synchronized void endTask() {
      runningThreads.remove(Thread.currentThread());
      if (expired) {
        stuckCallsByOwnerId.remove(ownerId);
      }
    }

    private synchronized void expireTasks() {
      if (!expired) {
        expired = true;
        stuckCallsByOwnerId.add(ownerId, runningThreads.size());
        interruptTasks();
      }
    }

    private synchronized void interruptTasks() {
      runningThreads.forEach(Thread::interrupt);
      if (!runningThreads.isEmpty()) {
        loop.schedule(INTERRUPT_DELAY, this::interruptTasks);
      }
    }
  }
}
