package io.epochlog.simulation;

import io.epochlog.coordinator.Coordinator;
import io.epochlog.coordinator.term.CoordinatorOptions;
import io.epochlog.fake.FakeNode;
import io.epochlog.rpc.Endpoint;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.config.NodeConfig;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.simulation.model.ConsensusGroup;
import io.epochlog.simulation.model.ConsensusMember;
import io.epochlog.simulation.model.World;

/** Runs a {@link Coordinator} on the simulated consensus log. */
final class CoordinatorHost extends SimulatedHost {
  private final ConsensusGroup group;
  private final CoordinatorOptions options;
  private int resetCount;

  CoordinatorHost(
      World world, NodeConfig config, ConsensusGroup group, CoordinatorOptions options) {
    super(world, config);
    this.group = group;
    this.options = options;
  }

  @Override
  void startRole(FakeNode node) {
    Endpoint endpoint = node.createEndpoint("coordinator");
    ConsensusMember member = group.addMember(node, endpoint.getLoop());
    Coordinator coordinator =
        new Coordinator(config.nodeId(), endpoint.getLoop(), node.createRandom(), member, options);
    member.setStateMachine(coordinator);
    endpoint.listen(
        config.listenAddress(),
        (request, payload) -> {
          if (resetCount > 0) {
            payload.release();
            throw new RpcException(ErrorCode.UNAVAILABLE, "the connection was reset");
          }
          return coordinator.handleRequest(world.getReleases().convertRequest(request), payload);
        });
  }

  /** Fails each request at once, so that its sender tries the next coordinator. */
  Runnable resetConnections() {
    resetCount++;
    return () -> resetCount--;
  }
}
