package io.epochlog.client.writer;

import com.google.common.primitives.Longs;
import io.epochlog.rpc.Endpoint;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.proto.BlobProbeResult;
import io.epochlog.rpc.proto.ProbeBlobNodeRequest;
import io.epochlog.rpc.proto.Replica;
import io.epochlog.rpc.proto.Request;
import io.netty.buffer.ByteBuf;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Times the same fsynced writes on a blob node and on its peers. They are small and sequential, so
 * an append waits behind at most one on each link, while a node's delay or packet loss adds up.
 */
final class BlobNodeProbe {
  static final Request REQUEST =
      Request.newBuilder().setProbeBlobNode(ProbeBlobNodeRequest.getDefaultInstance()).build();
  static final Duration TIMEOUT = Duration.ofSeconds(1);

  /** Together, the writes have the size of a full append. */
  private static final int WRITE_COUNT = 8;

  private final Endpoint endpoint;
  private final List<Replica> nodes;
  private final int writeBytes;
  private final long[] totalNanos;
  private final String[] errors;
  private int writeCount;

  /** Creates a probe of the first of {@code nodes}. The others are its peers. */
  BlobNodeProbe(Endpoint endpoint, List<Replica> nodes, int appendBytes) {
    this.endpoint = endpoint;
    this.nodes = nodes;
    writeBytes = Math.max(1, appendBytes / WRITE_COUNT);
    totalNanos = new long[nodes.size()];
    errors = new String[nodes.size()];
    Arrays.fill(errors, "");
  }

  /** Completes with the result, or without one if a peer has failed, which may be this process. */
  CompletableFuture<Optional<BlobProbeResult>> runProbe() {
    return callAllNodes(index -> endpoint.warmUpConnection(nodes.get(index).getAddress()))
        .thenCompose(ignored -> sendWrites())
        .thenApply(ignored -> createResult());
  }

  private CompletableFuture<Void> sendWrites() {
    if (writeCount == WRITE_COUNT
        || Longs.max(totalNanos) >= TIMEOUT.toNanos()
        || !Stream.of(errors).allMatch(String::isEmpty)) {
      return CompletableFuture.completedFuture(null);
    }
    writeCount++;
    return callAllNodes(this::sendWrite).thenCompose(ignored -> sendWrites());
  }

  private CompletableFuture<Void> callAllNodes(IntFunction<CompletableFuture<?>> call) {
    return CompletableFuture.allOf(
        IntStream.range(0, nodes.size()).mapToObj(call).toArray(CompletableFuture[]::new));
  }

  private CompletableFuture<?> sendWrite(int index) {
    long startNanos = endpoint.getLoop().getNanoTime();
    ByteBuf payload = endpoint.getAllocator().directBuffer(writeBytes).writeZero(writeBytes);
    return endpoint
        .call(nodes.get(index).getAddress(), REQUEST, payload, TIMEOUT)
        .handle(
            (reply, failure) -> {
              totalNanos[index] += endpoint.getLoop().getNanoTime() - startNanos;
              if (failure != null) {
                errors[index] = RpcException.convertFailure(failure).getCode().name();
              }
              return failure == null && reply.payload().release();
            });
  }

  private Optional<BlobProbeResult> createResult() {
    if (!Stream.of(errors).skip(1).allMatch(String::isEmpty)) {
      return Optional.empty();
    }
    return Optional.of(
        BlobProbeResult.newBuilder()
            .setNodeId(nodes.get(0).getNodeId())
            .setDurationMicros(totalNanos[0] / 1_000)
            .setPeerDurationMicros(LongStream.of(totalNanos).skip(1).max().orElseThrow() / 1_000)
            .setError(errors[0])
            .setWriteCount(writeCount)
            .build());
  }
}
