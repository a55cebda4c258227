package io.epochlog.coordinator.consensus.ratis;

import io.epochlog.coordinator.consensus.RaftOptions;
import io.epochlog.core.id.NodeId;
import io.epochlog.core.runtime.EventLoop;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.proto.ErrorCode;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.RaftClientAsynchronousProtocol;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.jspecify.annotations.Nullable;

/** The commands of one term of leadership that await their commit. Confined to the loop. */
final class LeaderSession {
  static final Duration TRANSFER_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration STEP_DOWN_TIMEOUT = Duration.ofSeconds(5);

  private record PendingCommand(CompletableFuture<byte[]> result, int sizeBytes) {}

  private final long term;
  private final RaftServer.Division division;
  private final EventLoop loop;
  private final Executor submitExecutor;
  private final ClientId clientId = ClientId.randomId();
  private final Map<Long, PendingCommand> pendingCommands = new LinkedHashMap<>();
  private long nextCallId;
  private long pendingBytes;

  /** {@code submitExecutor} has one thread, which keeps the commands in order. */
  LeaderSession(long term, RaftServer.Division division, EventLoop loop, Executor submitExecutor) {
    this.term = term;
    this.division = division;
    this.loop = loop;
    this.submitExecutor = submitExecutor;
  }

  /** Returns whether Ratis still leads in this session's term. */
  boolean isCurrent() {
    DivisionInfo info = division.getInfo();
    return info.isLeader() && info.getCurrentTerm() == term;
  }

  long getTerm() {
    return term;
  }

  CompletableFuture<byte[]> appendCommand(byte[] command) {
    int sizeBytes = command.length + RaftOptions.ENTRY_OVERHEAD_BYTES;
    if (pendingBytes + sizeBytes > RaftOptions.MAX_PENDING_BYTES) {
      return CompletableFuture.failedFuture(
          new RpcException(
              ErrorCode.OVERLOADED, pendingBytes + " bytes of commands await their commit"));
    }
    long callId = nextCallId++;
    PendingCommand pending = new PendingCommand(new CompletableFuture<>(), sizeBytes);
    pendingCommands.put(callId, pending);
    pendingBytes += sizeBytes;
    RaftClientRequest request =
        RaftClientRequest.newBuilder()
            .setClientId(clientId)
            .setServerId(division.getId())
            .setGroupId(division.getMemberId().getGroupId())
            .setCallId(callId)
            .setType(RaftClientRequest.writeRequestType())
            .setMessage(
                new RatisStateMachine.FencedCommand(term, UnsafeByteOperations.unsafeWrap(command)))
            .build();
    submitExecutor.execute(() -> submitRequest(request));
    return pending.result();
  }

  /** Blocks on the server's lock. A success is reported by {@link #completeCommand}. */
  private void submitRequest(RaftClientRequest request) {
    CompletableFuture<RaftClientReply> reply;
    try {
      // The server would hand the request to the division on yet another thread.
      reply = ((RaftClientAsynchronousProtocol) division).submitClientRequestAsync(request);
    } catch (IOException | RuntimeException failure) {
      reply = CompletableFuture.failedFuture(failure);
    }
    reply.whenComplete(
        (outcome, failure) -> {
          Throwable cause = failure != null ? failure : outcome.getException();
          if (cause != null) {
            loop.execute(() -> failCommand(request.getCallId(), cause));
          }
        });
  }

  /** Completes the command in {@code entry}, if this session appended it. */
  void completeCommand(StateMachineLogEntryProto entry, byte[] result) {
    if (entry.getClientId().equals(clientId.toByteString())) {
      removeCommand(entry.getCallId()).ifPresent(pending -> pending.complete(result));
    }
  }

  private void failCommand(long callId, Throwable cause) {
    RpcException failure =
        new RpcException(ErrorCode.UNAVAILABLE, "the command's outcome is unknown: " + cause);
    removeCommand(callId).ifPresent(pending -> pending.completeExceptionally(failure));
  }

  private Optional<CompletableFuture<byte[]>> removeCommand(long callId) {
    PendingCommand pending = pendingCommands.remove(callId);
    if (pending == null) {
      return Optional.empty();
    }
    pendingBytes -= pending.sizeBytes();
    return Optional.of(pending.result());
  }

  void failPendingCommands(RpcException failure) {
    for (long callId : List.copyOf(pendingCommands.keySet())) {
      removeCommand(callId).ifPresent(pending -> pending.completeExceptionally(failure));
    }
  }

  /** Makes Ratis a follower, if it still leads in this session's term. */
  void requestStepDown() {
    requestTransfer(null, STEP_DOWN_TIMEOUT);
  }

  /** Makes {@code successor} start an election. The future completes on any thread. */
  CompletableFuture<?> transferLeadership(NodeId successor) {
    return requestTransfer(RaftPeerId.valueOf(successor.value()), TRANSFER_TIMEOUT);
  }

  private CompletableFuture<?> requestTransfer(@Nullable RaftPeerId successor, Duration timeout) {
    RaftGroupId groupId = division.getMemberId().getGroupId();
    TransferLeadershipRequest request =
        new TransferLeadershipRequest(
            clientId, division.getId(), groupId, nextCallId++, successor, timeout.toMillis());
    return CompletableFuture.completedFuture(request)
        .thenComposeAsync(this::submitTransfer, submitExecutor);
  }

  private CompletableFuture<RaftClientReply> submitTransfer(TransferLeadershipRequest request) {
    try {
      return isCurrent()
          ? division.getRaftServer().transferLeadershipAsync(request)
          : CompletableFuture.failedFuture(new IOException("term " + term + " has ended"));
    } catch (IOException failure) {
      return CompletableFuture.failedFuture(failure);
    }
  }
}
