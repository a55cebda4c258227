package io.epochlog.simulation.raft;

import io.epochlog.coordinator.consensus.Membership;
import io.epochlog.coordinator.consensus.RaftOptions;
import io.epochlog.coordinator.consensus.election.CpuMeter;
import io.epochlog.coordinator.consensus.election.GroupJoiner;
import io.epochlog.coordinator.consensus.election.GroupLeaver;
import io.epochlog.coordinator.consensus.election.GroupMonitor;
import io.epochlog.coordinator.consensus.election.JoinRule;
import io.epochlog.coordinator.consensus.election.MemberState;
import io.epochlog.coordinator.consensus.ratis.MemberContext;
import io.epochlog.core.id.NodeId;
import io.epochlog.fake.FakeNode;
import io.epochlog.rpc.Endpoint;
import io.epochlog.rpc.Reply;
import io.epochlog.rpc.RequestHandler;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.RaftDeparture;
import io.epochlog.rpc.proto.RaftRequest;
import io.epochlog.rpc.proto.RaftResponse;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.Response;
import io.epochlog.simulation.model.Coverage;
import io.netty.buffer.ByteBuf;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** One boot of a coordinator: the production rules, connected to {@link RaftModel} as to Ratis. */
final class MemberProcess implements GroupJoiner.Member, CpuMeter {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);

  final RaftHost host;
  final FakeNode node;
  final MemberContext context;

  private final RaftGroupModel group;
  private final Endpoint endpoint;
  private final RaftModel raft;
  private final GroupMonitor monitor;
  private boolean joined;
  private boolean caughtUp;
  private boolean left;

  MemberProcess(RaftGroupModel group, RaftHost host) {
    this.group = group;
    this.host = host;
    node = group.world.getCluster().createNode(host.id.value());
    endpoint = node.createEndpoint("coordinator");
    context =
        MemberContext.create(new Membership(host.id, group.addresses), node, endpoint.getLoop());
    raft = new RaftModel(group, this);
    monitor = new GroupMonitor(context, node, raft, this, RaftOptions.DEFAULTS.electionTimeout());
    RequestHandler nodeHandler =
        monitor.observeRequests(new HeartbeatServer(context.loop(), raft::isLeading, group));
    endpoint.listen(
        getAddress(host.id),
        (request, payload) ->
            request.hasRaft()
                ? handleRequest(request.getRaft(), payload)
                : nodeHandler.handleRequest(request, payload));
    context
        .loop()
        .execute(
            new GroupJoiner(context, endpoint, this, Path.of("/force-join"), monitor::start)
                ::pollPeers);
  }

  @Override
  public boolean isStopped() {
    return node.isStopped();
  }

  /** Returns whether the member takes part in Raft. */
  boolean isParticipating() {
    return joined && !left;
  }

  @Override
  public boolean isCaughtUp() {
    if (!caughtUp && joined && context.voteGuard().reachesMinimumEntry(host.disk.getLastEntry())) {
      caughtUp = true;
      host.recordCatchUp();
    }
    return caughtUp;
  }

  @Override
  public CompletableFuture<JoinRule.Decision> evaluateAnswers(
      Map<NodeId, MemberState> answers, List<RaftDeparture> departures) {
    JoinRule.Decision decision =
        JoinRule.decideJoin(context.membership(), raft.readState(), answers, departures, false);
    if (decision instanceof JoinRule.Join join && !left) {
      context.voteGuard().lowerMinimumEntry(join.minimumEntry());
      if (!joined) {
        joined = true;
        raft.start(join.term());
        if (answers.size() < group.getMajorityCount()) {
          group.world.recordCoverage(Coverage.MEMBER_JOINED_ON_DEPARTURE);
        }
      }
    }
    return CompletableFuture.completedFuture(decision);
  }

  /** Starts an election although there may be a leader, as a late transfer would. */
  void startElection() {
    if (isParticipating()) {
      raft.stepDown(host.disk.term);
      raft.startElection(host.disk.term);
    }
  }

  /** Stops the process as SIGTERM does. */
  void leaveGroup() {
    if (!isParticipating()) {
      node.close();
      return;
    }
    left = true;
    monitor.stop();
    context
        .loop()
        .execute(
            () ->
                GroupLeaver.leaveGroup(context, endpoint, host.disk.term, host.disk.getLastEntry())
                    .thenRun(() -> group.world.getCluster().schedule(Duration.ZERO, node::close)));
  }

  @Override
  public long getProcessNanos() {
    return node.getProcessNanos();
  }

  @Override
  public CompletableFuture<Long> measureWaitNanos() {
    return CompletableFuture.completedFuture(0L);
  }

  /** Sends a message of the model, and passes its reply or an empty one to {@code onReply}. */
  <T> void callPeer(
      NodeId peer,
      RaftRequest.Kind kind,
      Object message,
      Class<T> replyType,
      Consumer<Optional<T>> onReply) {
    Request request =
        Request.newBuilder()
            .setRaft(RaftRequest.newBuilder().setKind(kind).setSenderId(host.id.value()))
            .build();
    endpoint
        .call(
            getAddress(peer),
            request,
            group.encodeMessage(message),
            kind == RaftRequest.Kind.REQUEST_VOTE ? monitor.getVoteTimeout() : CALL_TIMEOUT)
        .whenComplete(
            (reply, failure) -> {
              Optional<T> result =
                  failure == null
                      ? Optional.of(replyType.cast(group.decodeMessage(reply.payload())))
                      : Optional.empty();
              // A task of its own, because the future would swallow an exception.
              scheduleStep(Duration.ZERO, () -> onReply.accept(result));
            });
  }

  /** Runs {@code step} after {@code delay}, unless the member has left by then. */
  void scheduleStep(Duration delay, Runnable step) {
    context
        .loop()
        .schedule(
            delay,
            () -> {
              if (!left) {
                step.run();
              }
            });
  }

  private String getAddress(NodeId member) {
    return Objects.requireNonNull(group.addresses.get(member));
  }

  private CompletableFuture<Reply> handleRequest(RaftRequest request, ByteBuf payload) {
    Optional<Object> message =
        payload.isReadable() ? Optional.of(group.decodeMessage(payload)) : Optional.empty();
    NodeId sender = new NodeId(request.getSenderId());
    RaftResponse.Builder response = RaftResponse.newBuilder().setBootId(context.bootId());
    if (request.getKind() == RaftRequest.Kind.GET_MEMBER_STATE && !left) {
      context
          .voteGuard()
          .recordPeerStart(sender, request.getBootId())
          .ifPresent(response::setDeparture);
      raft.recordPeerStart(sender, request.getBootId());
      response.setMemberState(raft.readState().toMessage());
    } else if (!isParticipating()) {
      throw new RpcException(ErrorCode.UNAVAILABLE, host.id + " takes no part in Raft");
    } else if (message.isPresent()) {
      return raft.handleMessage(sender, message.get())
          .thenApply(reply -> new Reply(Response.getDefaultInstance(), group.encodeMessage(reply)));
    } else if (request.hasDeparture()) {
      context.voteGuard().recordDeparture(request);
    } else if (request.hasReport()) {
      response.setReport(monitor.exchangeReports(request));
    }
    response.setVoteToken(context.voteGuard().getOwnToken());
    return CompletableFuture.completedFuture(
        new Reply(Response.newBuilder().setRaft(response).build()));
  }
}
