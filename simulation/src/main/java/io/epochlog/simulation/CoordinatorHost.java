package io.epochlog.simulation;

import io.epochlog.coordinator.Coordinator;
import io.epochlog.coordinator.term.CoordinatorOptions;
import io.epochlog.core.runtime.EventLoop;
import io.epochlog.fake.FakeNode;
import io.epochlog.rpc.Endpoint;
import io.epochlog.rpc.Reply;
import io.epochlog.rpc.RequestHandler;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.config.NodeConfig;
import io.epochlog.rpc.exchange.ExchangeServer;
import io.epochlog.rpc.exchange.RelayForwarder;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.Response;
import io.epochlog.simulation.model.ConsensusGroup;
import io.epochlog.simulation.model.ConsensusMember;
import io.epochlog.simulation.model.World;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Runs a {@link Coordinator} on the simulated consensus log. */
final class CoordinatorHost extends SimulatedHost {
  private final ConsensusGroup group;
  private final CoordinatorOptions options;
  private int resetCount;
  private boolean isInExchange;
  private Function<Request, Duration> requestDelay = _ -> Duration.ZERO;
  private Function<Request, Duration> answerDelay = _ -> Duration.ZERO;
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
    RequestHandler callHandler =
        (request, payload) -> {
          payload.release();
          return handleCall(coordinator, endpoint.getLoop(), request);
        };
    ExchangeServer server =
        new ExchangeServer(
            endpoint.getLoop(),
            coordinator,
            (request, payload) ->
                isInExchange
                    ? observeCall(node, request, callHandler.handleRequest(request, payload))
                    : callHandler.handleRequest(request, payload));
    RelayForwarder forwarder =
        new RelayForwarder(
            endpoint,
            config.cluster(),
            config.nodeId().value().hashCode() + world.getCluster().getNanoTime() * 31,
            server);
    endpoint.listen(
        config.listenAddress(),
        (request, payload) -> {
          if (resetCount > 0) {
            payload.release();
            throw new RpcException(ErrorCode.UNAVAILABLE, "the connection was reset");
          }
          isInExchange = request.hasExchange() || request.hasRelay();
          return forwarder.handleRequest(request, payload);
        });
  }

  private CompletableFuture<Reply> handleCall(
      Coordinator coordinator, EventLoop loop, Request request) {
    return waitForDelay(loop, requestDelay.apply(request))
        .thenCompose(
            _ ->
                scriptedAnswer
                    .apply(request)
                    .map(answer -> CompletableFuture.completedFuture(new Reply(answer)))
                    .orElseGet(
                        () ->
                            coordinator.handleRequest(
                                world.getReleases().convertRequest(request),
                                Unpooled.EMPTY_BUFFER)))
        .thenCompose(reply -> waitForDelay(loop, answerDelay.apply(request)).thenApply(_ -> reply));
  }

  private static CompletableFuture<Void> waitForDelay(EventLoop loop, Duration delay) {
    CompletableFuture<Void> elapsed = new CompletableFuture<>();
    if (delay.isZero()) {
      elapsed.complete(null);
    } else {
      loop.schedule(delay, () -> elapsed.complete(null));
    }
    return elapsed;
  }

  /** Shows a call of an exchange to the invariants, as the network shows a single one. */
  private CompletableFuture<Reply> observeCall(
      FakeNode node, Request request, CompletableFuture<Reply> reply) {
    long arrivalNanos = world.getCluster().getNanoTime();
    reply.whenComplete(
        (value, failure) ->
            world
                .getCluster()
                .getNetwork()
                .notifyObserver(node, request, arrivalNanos, value, failure));
    return reply;
  }

  /** Delays single calls on their way to the coordinator, also within an exchange. */
  void setRequestDelay(Function<Request, Duration> delay) {
    requestDelay = delay;
  }

  /** Delays the answers to single calls, also within an exchange. */
  void setAnswerDelay(Function<Request, Duration> delay) {
    answerDelay = delay;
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
