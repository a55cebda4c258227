package io.epochlog.core.runtime;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * One component's view of a shared loop. Once it is closed, its tasks and callbacks no longer run.
 * Anything that they throw closes it and reaches a failure handler, whereas a future would hide the
 * exception and leave the component waiting forever.
 */
public final class GuardedLoop implements EventLoop, AutoCloseable {
  private final EventLoop loop;
  private final Consumer<Throwable> failureHandler;
  private volatile boolean closed;

  /** Creates a view of {@code loop}. {@code failureHandler} runs on the thread that failed. */
  public GuardedLoop(EventLoop loop, Consumer<Throwable> failureHandler) {
    this.loop = loop;
    this.failureHandler = failureHandler;
  }

  @Override
  public long getNanoTime() {
    return loop.getNanoTime();
  }

  @Override
  public long getWallTimeMillis() {
    return loop.getWallTimeMillis();
  }

  @Override
  public void execute(Runnable task) {
    loop.execute(() -> runGuarded(task));
  }

  @Override
  public ScheduledTask schedule(Duration delay, Runnable task) {
    return loop.schedule(delay, () -> runGuarded(task));
  }

  @Override
  public void executeAfterInput(Runnable task) {
    loop.executeAfterInput(() -> runGuarded(task));
  }

  /** Passes the outcome of a future that completes on the loop to one of the two callbacks. */
  public <T> void handleOutcome(
      CompletableFuture<T> future, Consumer<T> onSuccess, Consumer<Throwable> onFailure) {
    future.whenComplete(
        (value, failure) ->
            runGuarded(
                failure == null ? () -> onSuccess.accept(value) : () -> onFailure.accept(failure)));
  }

  /** Runs {@code task} on the calling thread, unless this view is closed. */
  public void runGuarded(Runnable task) {
    if (closed) {
      return;
    }
    try {
      task.run();
    } catch (Throwable failure) {
      closed = true;
      failureHandler.accept(failure);
    }
  }

  public boolean isClosed() {
    return closed;
  }

  /** Discards pending and later tasks. The underlying loop keeps running. */
  @Override
  public void close() {
    closed = true;
  }
}
