package io.epochlog.core.runtime;

import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Threads for finite tasks that block or compute. With one thread, tasks run in submission order.
 */
public interface TaskExecutor extends Executor, AutoCloseable {
  /** Runs {@code task} on this executor and completes the returned future on {@code loop}. */
  default <T> CompletableFuture<T> submit(EventLoop loop, Callable<T> task) {
    CompletableFuture<T> result = new CompletableFuture<>();
    execute(
        () -> {
          try {
            T value = task.call();
            loop.execute(() -> result.complete(value));
          } catch (Exception | LinkageError | AssertionError failure) {
            loop.execute(() -> result.completeExceptionally(failure));
          }
        });
    return result;
  }

  /** Lets submitted tasks finish, discards later ones and frees the threads. Does not wait. */
  @Override
  void close();
}
