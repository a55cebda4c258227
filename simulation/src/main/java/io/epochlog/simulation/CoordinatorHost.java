package io.epochlog.simulation;

import io.epochlog.coordinator.Coordinator;
import io.epochlog.coordinator.term.CoordinatorOptions;
import io.epochlog.fake.FakeNode;
import io.epochlog.rpc.Endpoint;
import io.epochlog.rpc.Reply;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.config.NodeConfig;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.Response;
import io.epochlog.simulation.model.ConsensusGroup;
import io.epochlog.simulation.model.ConsensusMember;
import io.epochlog.simulation.model.World;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Runs a {@link Coordinator} on the simulated consensus log. */
final class CoordinatorHost extends SimulatedHost {
  private final ConsensusGroup group;
  private final CoordinatorOptions options;
  private int resetCount;
  private Function<Request, Optional<Response>> scriptedAnswer = _ -> Optional.empty();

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
          Optional<Response> answer = scriptedAnswer.apply(request);
          if (answer.isPresent()) {
            payload.release();
            return CompletableFuture.completedFuture(new Reply(answer.get()));
          }
          return coordinator.handleRequest(world.getReleases().convertRequest(request), payload);
        });
  }

  /** Passes only the requests to the coordinator for which {@code answer} has no response. */
  void setScriptedAnswer(Function<Request, Optional<Response>> answer) {
    scriptedAnswer = answer;
  }

  /** Fails each request at once, so that its sender tries the next coordinator. */
  Runnable resetConnections() {
    resetCount++;
    return () -> resetCount--;
  }
}
