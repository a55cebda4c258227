package io.epochlog.client.stream;

import io.epochlog.client.blob.BlobClient;
import io.epochlog.core.id.LogId;
import io.epochlog.core.runtime.GuardedLoop;
import io.epochlog.rpc.Backoff;
import io.epochlog.rpc.CoordinatorCaller;
import io.epochlog.rpc.Endpoint;
import io.epochlog.rpc.NodeRuntime;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.Response;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.random.RandomGenerator;

/** What the sink tasks of one process share. The write side uses none of it. */
public record ReaderContext(
    GuardedLoop loop,
    CoordinatorCaller coordinator,
    BlobClient blobClient,
    TailCache tailCache,
    SharedFrames sharedFrames,
    ParsedIndexes parsedIndexes,
    ReadMemory memory,
    ReadThrottle throttle,
    ReaderOptions options,
    RandomGenerator random) {
  private static final Duration FIRST_RETRY_DELAY = Duration.ofMillis(40);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);

  /**
   * Creates the context of {@code endpoint}, on whose loop {@code loop} and {@code coordinator}
   * run.
   *
   * @param sharedFrameBytes the heap for {@link SharedFrames}
   */
  public static ReaderContext create(
      NodeRuntime runtime,
      Endpoint endpoint,
      GuardedLoop loop,
      CoordinatorCaller coordinator,
      ReaderOptions options,
      SegmentSchedule segments,
      long sharedFrameBytes) {
    BlobClient blobClient = new BlobClient(endpoint);
    ReadMemory memory = new ReadMemory(loop, options.memory());
    return new ReaderContext(
        loop,
        coordinator,
        blobClient,
        new TailCache(loop, blobClient),
        new SharedFrames(loop, endpoint.getAllocator(), sharedFrameBytes),
        new ParsedIndexes(),
        memory,
        new ReadThrottle(loop, segments, memory, runtime.getProcessorCount()),
        options,
        runtime.createRandom());
  }

  /**
   * Precedes a sink task's first read. A cluster that was restored or created again reuses blob
   * ids, and a worker outlives it, so a task may share only frames that were read after its start.
   */
  void discardCachedFrames(LogId logId) {
    tailCache.discardSpans();
    parsedIndexes.discardIndexes();
    sharedFrames.discardFrames(logId);
  }

  /** Sends a request to the coordinator. The caller retries it. */
  public CompletableFuture<Response> sendRequest(Request.Builder request) {
    return coordinator.poll(request.build(), CALL_TIMEOUT);
  }

  /**
   * Keeps a future from swallowing an exception of {@code callback}, which would hang a sink task.
   */
  public <T> BiConsumer<T, Throwable> guardCallback(BiConsumer<T, Throwable> callback) {
    return (value, failure) -> loop.runGuarded(() -> callback.accept(value, failure));
  }

  /** Creates the delays between the attempts of one operation. */
  public Backoff createBackoff() {
    return new Backoff(FIRST_RETRY_DELAY, options.maxRetryDelay(), random);
  }
}
