package io.epochlog.worker.source;

import io.epochlog.core.runtime.GuardedLoop;
import io.epochlog.rpc.Endpoint;
import io.epochlog.rpc.proto.ProbeTask;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the writers of a probe for a moment and discards their rows, so that a new JVM has loaded
 * and compiled the whole write path before a checkpoint waits for it. Confined to the writers'
 * loop.
 */
public final class WriterWarmUp {
  /** The most that a writer stores, which limits the load on the source and on the blob nodes. */
  static final long MAX_BYTES = 16 << 20;

  private static final Logger LOG = LoggerFactory.getLogger(WriterWarmUp.class);
  private static final Duration DURATION = Duration.ofSeconds(2);

  /** Lets stopped writers release their buffers and interrupt their sources. */
  private static final Duration CLOSE_DELAY = Duration.ofSeconds(30);

  private final Endpoint endpoint;
  private final Function<Endpoint, WriterHost> hostFactory;
  private final Consumer<Throwable> failureHandler;
  private @Nullable WriterHost host;

  public WriterWarmUp(
      Endpoint endpoint,
      Function<Endpoint, WriterHost> hostFactory,
      Consumer<Throwable> failureHandler) {
    this.endpoint = endpoint;
    this.hostFactory = hostFactory;
    this.failureHandler = failureHandler;
  }

  /** Returns a future that completes once the writers have stopped. Thread-safe. */
  public CompletableFuture<?> runWriters(ProbeTask task) {
    CompletableFuture<Boolean> completion = new CompletableFuture<>();
    GuardedLoop loop = new GuardedLoop(endpoint.getLoop(), failureHandler);
    loop.execute(
        () -> {
          LOG.info("Warming up: the rows of the following writers are discarded");
          stopWriters();
          host =
              hostFactory.apply(
                  new WarmUpEndpoint(endpoint, loop, task.getLoad().getBlobNodesList()));
          host.applyAssignments(task.getWarmUpWritersList());
        });
    loop.schedule(
        DURATION,
        () -> {
          stopWriters();
          completion.complete(true);
          loop.schedule(CLOSE_DELAY, loop::close);
        });
    return completion;
  }

  /** Frees the memory that real writers are about to need. */
  public void stopWriters() {
    if (host != null) {
      host.applyAssignments(List.of());
      host = null;
    }
  }
}
