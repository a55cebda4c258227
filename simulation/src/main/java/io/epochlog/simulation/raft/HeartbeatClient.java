package io.epochlog.simulation.raft;

import io.epochlog.core.runtime.EventLoop;
import io.epochlog.fake.FakeCluster;
import io.epochlog.fake.FakeNode;
import io.epochlog.rpc.CoordinatorClient;
import io.epochlog.rpc.Endpoint;
import io.epochlog.rpc.config.ClusterConfig;
import io.epochlog.rpc.config.CoordinatorAddress;
import io.epochlog.rpc.proto.Request;
import java.time.Duration;
import java.util.List;

/** A worker or a blob node that only sends heartbeats, through the production client. */
final class HeartbeatClient {
  private static final Duration BLOB_HEARTBEAT_INTERVAL = Duration.ofMillis(500);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);

  final String name;
  final boolean isWorker;

  private final FakeCluster cluster;
  private final EventLoop loop;
  private final CoordinatorClient client;
  private long lastAnswerNanos;

  HeartbeatClient(RaftGroupModel group, boolean isWorker, int number) {
    this.isWorker = isWorker;
    name = (isWorker ? "worker-" : "blob-") + number;
    cluster = group.world.getCluster();
    FakeNode node = cluster.createNode(name);
    Endpoint endpoint = node.createEndpoint("heartbeats");
    List<CoordinatorAddress> coordinators =
        group.addresses.entrySet().stream()
            .map(entry -> new CoordinatorAddress(entry.getKey(), entry.getValue()))
            .toList();
    loop = endpoint.getLoop();
    client =
        new CoordinatorClient(
            endpoint, new ClusterConfig("simulation", coordinators, null), node.createRandom());
    loop.schedule(group.world.getDraws().drawMillis(1, 500), this::sendHeartbeat);
  }

  long getLastAnswerNanos() {
    return lastAnswerNanos;
  }

  private void sendHeartbeat() {
    Request.Builder request = Request.newBuilder();
    if (isWorker) {
      request.getPollAssignmentsBuilder().getWorkerBuilder().setNodeId(name);
    } else {
      request.getBlobHeartbeatBuilder().getNodeBuilder().setNodeId(name);
    }
    client
        .call(request.build(), CALL_TIMEOUT)
        .whenComplete(
            (_, failure) -> {
              lastAnswerNanos = failure == null ? cluster.getNanoTime() : lastAnswerNanos;
              loop.schedule(
                  isWorker ? Duration.ZERO : BLOB_HEARTBEAT_INTERVAL, this::sendHeartbeat);
            });
  }
}
