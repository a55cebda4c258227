package io.epochlog.worker.shuffle;

import io.epochlog.client.stream.SinkTaskFailure;
import io.epochlog.core.runtime.GuardedLoop;
import io.epochlog.core.runtime.ScheduledTask;
import io.epochlog.rpc.Backoff;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.FetchChunksRequest;
import io.epochlog.rpc.proto.FetchChunksResponse;
import io.epochlog.rpc.proto.ShuffleChunk;
import io.epochlog.rpc.proto.ShuffleProducer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** An owner's queue of the next chunks of one producer. Confined to the reader loop. */
final class ChunkFetcher {
  /**
   * At the head, an owner's requests are this far apart on average, because a message costs a small
   * machine a quarter of a millisecond.
   */
  private static final Duration INTERVAL_PER_PRODUCER = Duration.ofMillis(5);

  private static final Duration MAX_INTERVAL = Duration.ofSeconds(1);

  private final ShuffleContext context;
  private final GuardedLoop loop;
  private final ShuffleProducer producer;
  private final FetchChunksRequest.Builder request;
  private final Runnable onChange;
  private final Backoff backoff;
  private final Deque<ShuffleChunk> chunks = new ArrayDeque<>();
  private long queuedBytes;
  private long passedEpoch;
  private int lostRequestCount;
  private boolean isBusy;
  private boolean isAtHead;
  private boolean closed;
  private ScheduledTask timer = () -> {};
  private @Nullable SinkTaskFailure failure;

  /** When the first request started that has failed since the last response. */
  private OptionalLong firstFailureNanos = OptionalLong.empty();

  /** {@code request} has the first cursor, and the size of the queue as its limit. */
  ChunkFetcher(
      ShuffleContext context,
      ShuffleProducer producer,
      FetchChunksRequest.Builder request,
      Runnable onChange) {
    this.context = context;
    this.producer = producer;
    this.request = request.setProducer(producer.getSinkTask());
    this.onChange = onChange;
    loop = context.reader().loop();
    backoff = context.reader().createBackoff();
    passedEpoch = ShuffleCursors.getEpoch(request.getStart().getPoints());
  }

  @Nullable ShuffleChunk peekChunk() {
    return chunks.peek();
  }

  ShuffleChunk takeChunk() {
    ShuffleChunk chunk = chunks.remove();
    queuedBytes -= chunk.getMemoryBytes();
    passedEpoch = chunk.getEnd().getNextSequencesCount() == 0 ? chunk.getEpoch() : passedEpoch;
    return chunk;
  }

  /** Returns whether all of the producer's rows through {@code epoch} have been taken. */
  boolean hasPassed(long epoch) {
    return passedEpoch >= epoch || (!chunks.isEmpty() && chunks.element().getEpoch() > epoch);
  }

  boolean isAtHead() {
    return isAtHead;
  }

  /** Returns the producer's worker if repeated requests have not reached it. */
  Optional<String> findUnreachableNodeId() {
    return Optional.of(producer.getSinkTask().getWorker().getNodeId())
        .filter(_ -> lostRequestCount > 1 && failure != null);
  }

  /** Returns why the queue is empty, if that is an error. */
  @Nullable SinkTaskFailure findFailure() {
    return chunks.isEmpty() ? failure : null;
  }

  /** Sends the next request, unless one is under way or the queue is full. */
  void fetchAhead() {
    if (isBusy || closed || queuedBytes >= request.getMaxMemoryBytes()) {
      return;
    }
    isBusy = true;
    long startNanos = loop.getNanoTime();
    loop.handleOutcome(
        context.transport().fetchChunks(producer.getAddress(), request.build()),
        response -> handleResponse(response, startNanos),
        cause -> handleFailure(cause, startNanos));
  }

  void closeFetcher() {
    closed = true;
    timer.cancel();
  }

  private void handleResponse(FetchChunksResponse response, long startNanos) {
    if (closed) {
      return;
    }
    response
        .getObservedCheckpointsList()
        .forEach(context.log().getObservedCheckpoints()::recordCheckpoint);
    for (ShuffleChunk chunk : response.getChunksList()) {
      chunks.add(chunk);
      queuedBytes += chunk.getMemoryBytes();
      request.setStart(chunk.getEnd());
    }
    backoff.resetDelay();
    lostRequestCount = 0;
    firstFailureNanos = OptionalLong.empty();
    isAtHead = response.getAtHead();
    failure = null;
    if (!response.getError().isEmpty()) {
      failure =
          response.getNeedsOperator()
              ? SinkTaskFailure.createStopped(response.getError())
              : SinkTaskFailure.createRetrying(describeProducer() + ": " + response.getError());
    }
    long intervalNanos =
        Math.min(MAX_INTERVAL.toNanos(), INTERVAL_PER_PRODUCER.toNanos() * request.getOwnerCount());
    long delayNanos = startNanos + intervalNanos - loop.getNanoTime();
    if (failure != null || (isAtHead && delayNanos > 0)) {
      fetchAfter(failure != null ? MAX_INTERVAL : Duration.ofNanos(delayNanos));
    } else {
      isBusy = false;
      fetchAhead();
    }
    onChange.run();
  }

  private void handleFailure(Throwable cause, long startNanos) {
    if (closed) {
      return;
    }
    firstFailureNanos = OptionalLong.of(firstFailureNanos.orElse(startNanos));
    isAtHead = false;
    RpcException error = RpcException.convertFailure(cause);
    boolean isAnswered =
        error.getCode() == ErrorCode.NOT_FOUND || error.getCode() == ErrorCode.FAILED_PRECONDITION;
    lostRequestCount = isAnswered ? 0 : lostRequestCount + 1;
    if (loop.getNanoTime() - firstFailureNanos.getAsLong()
        >= context.reader().options().errorDelay().toNanos()) {
      failure =
          SinkTaskFailure.createRetrying(
              "cannot get the changes of %s at %s: %s"
                  .formatted(describeProducer(), producer.getAddress(), error.getMessage()));
    }
    fetchAfter(backoff.drawDelay());
  }

  private void fetchAfter(Duration delay) {
    timer =
        loop.schedule(
            delay,
            () -> {
              isBusy = false;
              fetchAhead();
            });
  }

  private String describeProducer() {
    return "vnodes [%d, %d) on %s"
        .formatted(
            producer.getVnodes().getStart(),
            producer.getVnodes().getEnd(),
            producer.getSinkTask().getWorker().getNodeId());
  }
}
