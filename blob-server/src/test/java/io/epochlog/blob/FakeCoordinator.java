package io.epochlog.blob;

import io.epochlog.rpc.Reply;
import io.epochlog.rpc.RequestHandler;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.proto.BlobHeartbeatRequest;
import io.epochlog.rpc.proto.BlobHeartbeatResponse;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.Replica;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.Response;
import io.netty.buffer.ByteBuf;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Records heartbeats, and repeats the commands that a test sets. */
final class FakeCoordinator implements RequestHandler {
  private final Map<Replica, Map<Long, Long>> lengthsByNode = new HashMap<>();
  private final Map<Replica, BlobHeartbeatRequest> lastHeartbeats = new HashMap<>();
  private final Map<Replica, BlobHeartbeatResponse> commandsByNode = new HashMap<>();
  private String metadataId = "metadata-1";
  private boolean failing;

  @Override
  public synchronized CompletableFuture<Reply> handleRequest(Request request, ByteBuf payload) {
    BlobHeartbeatRequest heartbeat = request.getBlobHeartbeat();
    Replica node = heartbeat.getNode();
    lastHeartbeats.put(node, heartbeat);
    if (failing) {
      throw new RpcException(ErrorCode.INTERNAL, "injected failure");
    }
    if (heartbeat.getFullInventory()) {
      lengthsByNode.put(node, new HashMap<>());
    }
    Map<Long, Long> lengths = lengthsByNode.get(node);
    if (lengths != null) {
      heartbeat.getReplicasList().forEach(item -> lengths.put(item.getBlobId(), item.getLength()));
    }
    BlobHeartbeatResponse.Builder response =
        commandsByNode.getOrDefault(node, BlobHeartbeatResponse.getDefaultInstance()).toBuilder()
            .setMetadataId(metadataId)
            .setSendFullInventory(lengths == null);
    return CompletableFuture.completedFuture(
        new Reply(Response.newBuilder().setBlobHeartbeat(response).build()));
  }

  synchronized Map<Long, Long> getLengths(Replica node) {
    return Map.copyOf(lengthsByNode.getOrDefault(node, Map.of()));
  }

  synchronized BlobHeartbeatRequest getLastHeartbeat(Replica node) {
    return lastHeartbeats.getOrDefault(node, BlobHeartbeatRequest.getDefaultInstance());
  }

  synchronized void setCommands(Replica node, BlobHeartbeatResponse.Builder commands) {
    commandsByNode.put(node, commands.build());
  }

  synchronized void setMetadataId(String metadataId) {
    this.metadataId = metadataId;
  }

  synchronized void setFailing(boolean failing) {
    this.failing = failing;
  }

  /** Acts like a new leader, which knows no inventory. */
  synchronized void forgetInventories() {
    lengthsByNode.clear();
  }
}
