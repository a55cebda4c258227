package io.epochlog.worker.run;

import io.epochlog.client.stream.ReaderContext;
import io.epochlog.rpc.Backoff;
import io.epochlog.rpc.Reply;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.Replica;
import io.epochlog.rpc.proto.RunLeases;
import io.epochlog.rpc.proto.RunLocation;
import io.epochlog.rpc.proto.RunRange;
import io.epochlog.rpc.proto.RunRequest;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Sends one sink task's requests for runs to blob nodes. Confined to the reader loop. */
public final class RunClient {
  /** Above the time for which a busy node queues a read. */
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(3);

  /** A run is lost if its nodes are busy or unreachable for this long. */
  private static final long READ_TIMEOUT_NANOS = Duration.ofSeconds(5).toNanos();

  private final ReaderContext context;

  /** The nodes whose last call has failed, which are read last. */
  private final Set<String> failedNodeIds = new HashSet<>();

  /** Creates a client. */
  public RunClient(ReaderContext context) {
    this.context = context;
  }

  /** Completes with the renewed runs that {@code node} has, or with none if it does not answer. */
  public CompletableFuture<List<Long>> updateLeases(Replica node, RunLeases.Builder leases) {
    return sendRequest(node, RunRequest.newBuilder().setLeases(leases), Unpooled.EMPTY_BUFFER)
        .thenApply(
            reply -> {
              reply.payload().release();
              return reply.response().getAccessRun().getPresentRunIdsList();
            })
        .exceptionally(_ -> List.of());
  }

  /** Deletes a run. If a request is lost, the run stays until its lease expires. */
  public void deleteRun(RunLocation run) {
    for (Replica node : run.getReplicasList()) {
      CompletableFuture<?> _ =
          updateLeases(node, RunLeases.newBuilder().addDeletedRunIds(run.getRunId()));
    }
  }

  /** Takes one reference to {@code bytes}. */
  CompletableFuture<Void> appendBytes(Replica node, long runId, long offset, ByteBuf bytes) {
    return sendRequest(node, RunRequest.newBuilder().setRunId(runId).setAppendOffset(offset), bytes)
        .thenAccept(reply -> reply.payload().release());
  }

  /** Reads bytes from any replica without verifying them, or fails with a lost run. */
  CompletableFuture<byte[]> readBytes(RunLocation run, RunRange range) {
    Read read = new Read(run, range);
    read.sendNext("it has no replica");
    return read.result;
  }

  private CompletableFuture<Reply> sendRequest(
      Replica node, RunRequest.Builder request, ByteBuf payload) {
    return context
        .blobClient()
        .accessRun(node, request.build(), payload, CALL_TIMEOUT)
        .whenComplete(
            (_, failure) -> {
              if (failure == null) {
                failedNodeIds.remove(node.getNodeId());
              } else {
                failedNodeIds.add(node.getNodeId());
              }
            });
  }

  private final class Read {
    private final CompletableFuture<byte[]> result = new CompletableFuture<>();
    private final long startNanos = context.loop().getNanoTime();
    private final Backoff backoff = context.createBackoff();
    private final RunRequest.Builder request;
    private final Deque<Replica> replicas = new ArrayDeque<>();

    Read(RunLocation run, RunRange range) {
      request = RunRequest.newBuilder().setRunId(run.getRunId()).setRead(range);
      run.getReplicasList().stream()
          .sorted(Comparator.comparing(node -> failedNodeIds.contains(node.getNodeId())))
          .forEach(replicas::add);
    }

    void sendNext(String lastError) {
      if (replicas.isEmpty() || context.loop().getNanoTime() - startNanos > READ_TIMEOUT_NANOS) {
        result.completeExceptionally(RunException.createLost(request.getRunId(), lastError));
        return;
      }
      Replica node = replicas.remove();
      sendRequest(node, request, Unpooled.EMPTY_BUFFER)
          .thenApply(
              reply -> {
                byte[] bytes = ByteBufUtil.getBytes(reply.payload());
                reply.payload().release();
                return bytes;
              })
          .whenComplete(
              context.guardCallback(
                  (bytes, failure) -> {
                    if (failure == null) {
                      result.complete(bytes);
                    } else {
                      handleFailure(node, RpcException.convertFailure(failure));
                    }
                  }));
    }

    private void handleFailure(Replica node, RpcException failure) {
      if (failure.getCode() != ErrorCode.NOT_FOUND && failure.getCode() != ErrorCode.DATA_CORRUPT) {
        replicas.add(node);
      }
      backoff.scheduleRetry(
          context.loop(), () -> sendNext(node.getNodeId() + ": " + failure.getMessage()));
    }
  }
}
