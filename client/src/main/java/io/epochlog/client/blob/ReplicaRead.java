package io.epochlog.client.blob;

import io.epochlog.core.frame.CorruptDataException;
import io.epochlog.core.id.BlobId;
import io.epochlog.core.runtime.ScheduledTask;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.ReadPriority;
import io.epochlog.rpc.proto.Replica;
import io.epochlog.rpc.proto.Request;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** One read, which tries each replica once until one returns intact frames. */
final class ReplicaRead {
  /** The first of these that any replica caused is the code of a failed read. */
  private static final List<ErrorCode> CODE_PRECEDENCE =
      List.of(
          ErrorCode.OVERLOADED,
          ErrorCode.UNAVAILABLE,
          ErrorCode.TIMEOUT,
          ErrorCode.PERMISSION_DENIED,
          ErrorCode.INVALID_ARGUMENT,
          ErrorCode.DATA_CORRUPT,
          ErrorCode.FAILED_PRECONDITION,
          ErrorCode.INTERNAL,
          ErrorCode.NOT_FOUND);

  private final BlobClient client;
  private final BlobId blobId;
  private final List<FrameRange> ranges;
  private final long byteCount;
  private final boolean mayHedge;
  private final Request request;
  private final List<Replica> untriedReplicas;
  private final List<String> causes = new ArrayList<>();
  private final Set<ErrorCode> codes = EnumSet.noneOf(ErrorCode.class);
  private final CompletableFuture<ByteBuf> result = new CompletableFuture<>();
  private int pendingAttemptCount;
  private int stalledAttemptCount;

  ReplicaRead(
      BlobClient client,
      BlobId blobId,
      List<Replica> replicas,
      List<FrameRange> ranges,
      ReadPriority priority) {
    this.client = client;
    this.blobId = blobId;
    this.ranges = ranges;
    byteCount = ranges.stream().mapToLong(FrameRange::length).sum();
    mayHedge = priority == ReadPriority.TAIL && byteCount <= HedgePolicy.MAX_HEDGED_BYTES;
    this.request = BlobClient.createReadRequest(blobId, ranges, priority);
    this.untriedReplicas = new ArrayList<>(replicas);
  }

  /** Starts the read. {@code rotation} decides between replicas of equal cost. */
  CompletableFuture<ByteBuf> start(int rotation) {
    Collections.rotate(untriedReplicas, rotation);
    untriedReplicas.forEach(replica -> client.getMonitor(replica).probeIfUnresponsive());
    tryNextReplica();
    return result;
  }

  boolean hasFoundCorruption() {
    return codes.contains(ErrorCode.DATA_CORRUPT);
  }

  private void tryNextReplica() {
    if (result.isDone() || pendingAttemptCount > stalledAttemptCount) {
      return;
    }
    if (!untriedReplicas.isEmpty()) {
      Replica replica = Collections.min(untriedReplicas, client.getReadOrder());
      untriedReplicas.remove(replica);
      new Attempt(replica).sendRequest();
    } else if (pendingAttemptCount == 0) {
      ErrorCode code =
          CODE_PRECEDENCE.stream().filter(codes::contains).findFirst().orElse(ErrorCode.NOT_FOUND);
      String details = causes.isEmpty() ? "it has no replicas" : String.join("; ", causes);
      result.completeExceptionally(
          new RpcException(code, "cannot read blob " + blobId + ": " + details));
    }
  }

  private void verifyPayload(ByteBuf payload) {
    if (payload.readableBytes() != byteCount) {
      throw new CorruptDataException(
          "received " + payload.readableBytes() + " bytes; expected " + byteCount);
    }
    int index = payload.readerIndex();
    for (FrameRange range : ranges) {
      try {
        range.verifyFrames(payload.nioBuffer(index, range.length()));
      } catch (CorruptDataException failure) {
        throw new CorruptDataException(
            "range at offset " + range.offset() + ": " + failure.getMessage(), failure);
      }
      index += range.length();
    }
  }

  /** A stalled attempt stays pending, and wins if its reply arrives first. */
  private final class Attempt {
    private final Replica replica;
    private final long startNanos = client.getLoop().getNanoTime();
    private boolean stalled;

    Attempt(Replica replica) {
      this.replica = replica;
    }

    void sendRequest() {
      pendingAttemptCount++;
      ScheduledTask hedgeTimer =
          mayHedge && !untriedReplicas.isEmpty()
              ? client
                  .getLoop()
                  .schedule(client.getHedgePolicy().computeDelay(byteCount), this::hedgeRead)
              : null;
      client
          .getMonitor(replica)
          .sendRead(request, this::handleStall)
          .whenComplete(
              (reply, failure) -> {
                if (hedgeTimer != null) {
                  hedgeTimer.cancel();
                }
                pendingAttemptCount--;
                stalledAttemptCount -= stalled ? 1 : 0;
                if (failure == null) {
                  handlePayload(reply.payload());
                } else {
                  RpcException error = RpcException.convertFailure(failure);
                  recordCause(error.getCode(), error.getError().getMessage());
                }
                tryNextReplica();
              });
    }

    private void hedgeRead() {
      if (!result.isDone()) {
        client.getMonitor(replica).recordOverdueRead();
        if (client.getHedgePolicy().tryAcquireHedge()) {
          handleStall();
        }
      }
    }

    private void handleStall() {
      stalledAttemptCount += stalled ? 0 : 1;
      stalled = true;
      tryNextReplica();
    }

    private void handlePayload(ByteBuf payload) {
      try {
        verifyPayload(payload);
        if (mayHedge && !result.isDone()) {
          client.getHedgePolicy().recordRead(client.getLoop().getNanoTime() - startNanos);
        }
        if (result.complete(payload)) {
          return;
        }
      } catch (CorruptDataException failure) {
        recordCause(ErrorCode.DATA_CORRUPT, String.valueOf(failure.getMessage()));
        client.requestVerification(replica, blobId);
      }
      payload.release();
    }

    private void recordCause(ErrorCode code, String message) {
      codes.add(code);
      causes.add(replica.getNodeId() + ": " + code + " (" + message + ")");
    }
  }
}
