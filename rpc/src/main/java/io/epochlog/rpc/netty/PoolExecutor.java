package io.epochlog.rpc.netty;

import io.epochlog.core.runtime.TaskExecutor;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A fixed pool of daemon threads that start on demand. Its users bound what they submit. */
final class PoolExecutor implements TaskExecutor {
  private static final Logger LOG = LoggerFactory.getLogger(PoolExecutor.class);

  private final ThreadPoolExecutor pool;
  private final Consumer<PoolExecutor> onClose;

  PoolExecutor(String name, int threadCount, Consumer<PoolExecutor> onClose) {
    this.onClose = onClose;
    // Netty's allocators cache buffers only on threads from its own factory.
    pool =
        new ThreadPoolExecutor(
            threadCount,
            threadCount,
            0,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            new DefaultThreadFactory(name, true),
            new ThreadPoolExecutor.DiscardPolicy());
  }

  @Override
  public void execute(Runnable task) {
    pool.execute(
        () -> {
          try {
            task.run();
          } catch (RuntimeException e) {
            LOG.error("Task failed", e);
          }
        });
  }

  @Override
  public void close() {
    pool.shutdown();
    onClose.accept(this);
  }
}
