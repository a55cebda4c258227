package io.epochlog.rpc.netty;

import io.epochlog.core.runtime.TaskExecutor;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Queue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadFactory;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A bounded pool of daemon threads that start on demand. Its users bound what they submit.
 *
 * <p>A task goes to the thread that became idle last, whose core still caches the buffers of the
 * previous task. The JDK's fixed pool rotates through all its threads; see
 * journal/measurements/rows-per-core.md.
 */
final class PoolExecutor implements TaskExecutor {
  private static final Logger LOG = LoggerFactory.getLogger(PoolExecutor.class);

  private final ThreadFactory threadFactory;
  private final int maxThreadCount;
  private final Consumer<PoolExecutor> onClose;
  private final Queue<Runnable> tasks = new ArrayDeque<>();

  /** A stack with the semaphore that each idle thread waits on. */
  private final Deque<Semaphore> idleThreads = new ArrayDeque<>();

  private int threadCount;
  private boolean closed;

  PoolExecutor(String name, int threadCount, int priority, Consumer<PoolExecutor> onClose) {
    // Netty's allocators cache buffers only on threads from its own factory.
    this.threadFactory = new DefaultThreadFactory(name, true, priority);
    this.maxThreadCount = threadCount;
    this.onClose = onClose;
  }

  @Override
  public void execute(Runnable task) {
    Semaphore idleThread = queueTask(task);
    if (idleThread != null) {
      idleThread.release();
    }
  }

  /** Tasks that were submitted earlier still run. */
  @Override
  public void close() {
    synchronized (this) {
      closed = true;
      idleThreads.forEach(Semaphore::release);
      idleThreads.clear();
    }
    onClose.accept(this);
  }

  /** Returns the idle thread that must be woken, if there is one. */
  private synchronized @Nullable Semaphore queueTask(Runnable task) {
    if (closed) {
      return null;
    }
    tasks.add(task);
    if (idleThreads.isEmpty() && threadCount < maxThreadCount) {
      threadFactory.newThread(this::runTasks).start();
      threadCount++;
    }
    return idleThreads.poll();
  }

  private void runTasks() {
    Semaphore wakeUp = new Semaphore(0);
    for (Runnable task = takeTask(wakeUp); task != null; task = takeTask(wakeUp)) {
      try {
        task.run();
      } catch (RuntimeException e) {
        LOG.error("Task failed", e);
      } catch (Error e) {
        Thread thread = Thread.currentThread();
        thread.getUncaughtExceptionHandler().uncaughtException(thread, e);
      }
      // One task's interrupt must not fail the next.
      Thread.interrupted();
    }
  }

  /** Waits for a task, and returns null once the pool is closed and has none. */
  private @Nullable Runnable takeTask(Semaphore wakeUp) {
    while (true) {
      synchronized (this) {
        if (closed || !tasks.isEmpty()) {
          return tasks.poll();
        }
        idleThreads.push(wakeUp);
      }
      wakeUp.acquireUninterruptibly();
    }
  }
}
