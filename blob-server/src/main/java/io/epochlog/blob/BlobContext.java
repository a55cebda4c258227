package io.epochlog.blob;

import io.epochlog.blob.disk.BlobDisk;
import io.epochlog.core.runtime.EventLoop;
import io.epochlog.core.runtime.TaskExecutor;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;

/** What the parts of a blob server share. All of them are confined to {@code loop}. */
record BlobContext(
    EventLoop loop,
    BlobDisk disk,
    Inventory inventory,
    RecentAppends recentAppends,
    BlobServerOptions options) {
  BlobContext(EventLoop loop, BlobDisk disk, Inventory inventory, BlobServerOptions options) {
    this(loop, disk, inventory, new RecentAppends(options.reads().recentAppendBytes()), options);
  }

  /** Blocking work without a result. */
  @FunctionalInterface
  interface DiskTask {
    void run() throws IOException;
  }

  /** Runs {@code task} on {@code executor}, and completes the returned future on the loop. */
  CompletableFuture<?> submitTask(TaskExecutor executor, DiskTask task) {
    return executor.submit(
        loop,
        () -> {
          task.run();
          return true;
        });
  }
}
