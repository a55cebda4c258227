package io.epochlog.coordinator.consensus;

import io.epochlog.coordinator.consensus.ratis.MemberContext;
import io.epochlog.core.id.NodeId;
import io.epochlog.rpc.Endpoint;
import io.epochlog.rpc.NodeVersions;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.proto.NodeVersion;
import io.epochlog.rpc.proto.RaftRequest;
import io.epochlog.rpc.proto.RaftResponse;
import io.epochlog.rpc.proto.Request;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;

/** Sends Raft requests through one endpoint. */
public final class PeerClient {
  /** A response and the Ratis message that followed it. */
  public record PeerReply(RaftResponse response, byte[] payload) {}

  private final Membership membership;
  private final Map<NodeId, NodeVersion> peerVersions;
  private final Endpoint endpoint;
  private final RaftRequest template;

  public PeerClient(MemberContext context, Endpoint endpoint) {
    membership = context.membership();
    peerVersions = context.peerVersions();
    this.endpoint = endpoint;
    template =
        RaftRequest.newBuilder()
            .setSenderId(membership.self().value())
            .setGroupId(membership.computeGroupId().toString())
            .setBootId(context.bootId())
            .build();
  }

  /** Sends a request without a payload. Must be called on the endpoint's loop. */
  public CompletableFuture<RaftResponse> queryPeer(
      NodeId peer, RaftRequest.Kind kind, Duration timeout) {
    return queryPeer(peer, createRequest(kind), timeout);
  }

  public CompletableFuture<RaftResponse> queryPeer(
      NodeId peer, RaftRequest.Builder request, Duration timeout) {
    return sendRequest(peer, request, new byte[0], timeout).thenApply(PeerReply::response);
  }

  /** Opens any connection that is closed. Any thread may call this. */
  public void connectToPeers() {
    endpoint
        .getLoop()
        .execute(
            () ->
                membership
                    .getPeers()
                    .forEach(peer -> endpoint.connect(membership.getAddress(peer))));
  }

  public RaftRequest.Builder createRequest(RaftRequest.Kind kind) {
    return template.toBuilder().setKind(kind);
  }

  /** Sends a Ratis message and blocks until the reply. Must not be called on a loop. */
  public PeerReply callPeer(
      NodeId peer, RaftRequest.Builder request, MessageLite message, Duration minTimeout)
      throws IOException {
    byte[] payload = message.toByteArray();
    // One more second for each MiB.
    Duration timeout = minTimeout.plusMillis(payload.length / 1024);
    CompletableFuture<PeerReply> reply =
        CompletableFuture.supplyAsync(
                () -> sendRequest(peer, request, payload, timeout), endpoint.getLoop())
            .thenCompose(Function.identity());
    try {
      // The second timeout applies only if the loop has stopped.
      return reply.get(2 * timeout.toMillis(), TimeUnit.MILLISECONDS);
    } catch (InterruptedException interruption) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while calling " + peer);
    } catch (ExecutionException | TimeoutException failure) {
      IOException error =
          new IOException(peer + ": " + RpcException.convertFailure(failure).getMessage());
      // Ratis logs it every second while a peer is down.
      error.setStackTrace(new StackTraceElement[0]);
      throw error;
    }
  }

  private CompletableFuture<PeerReply> sendRequest(
      NodeId peer, RaftRequest.Builder request, byte[] payload, Duration timeout) {
    Request envelope = Request.newBuilder().setRaft(request.setReceiverId(peer.value())).build();
    return endpoint
        .call(membership.getAddress(peer), envelope, Unpooled.wrappedBuffer(payload), timeout)
        .thenApply(
            reply -> {
              RaftResponse response = reply.response().getRaft();
              peerVersions.put(peer, NodeVersions.resolveVersion(response.getNodeVersion()));
              return new PeerReply(response, takeBytes(reply.payload()));
            });
  }

  /** Copies and releases {@code buffer}. */
  public static byte[] takeBytes(ByteBuf buffer) {
    try {
      return ByteBufUtil.getBytes(buffer);
    } finally {
      buffer.release();
    }
  }
}
