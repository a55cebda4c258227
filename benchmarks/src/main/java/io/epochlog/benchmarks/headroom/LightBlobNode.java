package io.epochlog.benchmarks.headroom;

import io.epochlog.rpc.NodeVersions;
import io.epochlog.rpc.Reply;
import io.epochlog.rpc.proto.AppendBlobRequest;
import io.epochlog.rpc.proto.BlobHeartbeatRequest;
import io.epochlog.rpc.proto.BlobHeartbeatResponse;
import io.epochlog.rpc.proto.Replica;
import io.epochlog.rpc.proto.ReplicaLength;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.Response;
import io.netty.buffer.ByteBuf;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Sends a blob node's heartbeats and inventory, and stores nothing. */
final class LightBlobNode {
  private static final long HEARTBEAT_INTERVAL_MILLIS = 250;

  private final PollingClient client;
  private final BlobHeartbeatRequest.Builder heartbeat;
  private final Map<Long, Long> lengths = new HashMap<>();
  private final Set<Long> changedBlobIds = new HashSet<>();
  private boolean sendFullInventory = true;

  LightBlobNode(PollingClient client, String nodeId, String address) {
    this.client = client;
    heartbeat =
        BlobHeartbeatRequest.newBuilder()
            .setNodeVersion(NodeVersions.CURRENT)
            .setNode(Replica.newBuilder().setNodeId(nodeId).setAddress(address))
            .setFailureDomain(nodeId)
            .setNoDamagedReplica(true)
            .setFreeBytes(1L << 44);
  }

  void start(String listenAddress) {
    client.getEndpoint().listen(listenAddress, this::handleRequest);
    client.getLoop().execute(this::sendHeartbeat);
  }

  private void sendHeartbeat() {
    client.sendRequest(this::createHeartbeat, reply -> handleResponse(reply.getBlobHeartbeat()));
  }

  private void handleResponse(BlobHeartbeatResponse response) {
    sendFullInventory = response.getSendFullInventory();
    // As a real node does, this one answers a request for its inventory at once.
    boolean inventoryRequested = sendFullInventory && !heartbeat.getFullInventory();
    heartbeat.setInventoryToken(response.getInventoryToken());
    if (response.hasFirstNewBlobId() && !heartbeat.hasFirstNewBlobId()) {
      heartbeat.setFirstNewBlobId(response.getFirstNewBlobId());
    }
    response.getDeleteBlobIdsList().forEach(lengths::remove);
    changedBlobIds.addAll(response.getDeleteBlobIdsList());
    long intervalMillis = Math.max(HEARTBEAT_INTERVAL_MILLIS, response.getMinHeartbeatIntervalMs());
    client
        .getLoop()
        .schedule(Duration.ofMillis(inventoryRequested ? 0 : intervalMillis), this::sendHeartbeat);
  }

  private CompletableFuture<Reply> handleRequest(Request request, ByteBuf payload) {
    payload.release();
    AppendBlobRequest append = request.getAppendBlob();
    lengths.merge(append.getBlobId(), append.getOffset(), Math::max);
    changedBlobIds.add(append.getBlobId());
    return CompletableFuture.completedFuture(new Reply(Response.getDefaultInstance()));
  }

  private Request.Builder createHeartbeat() {
    heartbeat
        .clearReplicas()
        .setHeartbeatNumber(heartbeat.getHeartbeatNumber() + 1)
        .setFullInventory(sendFullInventory);
    for (long blobId : sendFullInventory ? lengths.keySet() : changedBlobIds) {
      heartbeat.addReplicas(
          ReplicaLength.newBuilder()
              .setBlobId(blobId)
              .setLength(lengths.getOrDefault(blobId, -1L)));
    }
    changedBlobIds.clear();
    // If this heartbeat fails, its changes are lost, so the next one lists everything.
    sendFullInventory = true;
    return Request.newBuilder().setBlobHeartbeat(heartbeat);
  }
}
