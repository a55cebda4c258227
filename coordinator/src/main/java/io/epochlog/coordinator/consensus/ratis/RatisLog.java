package io.epochlog.coordinator.consensus.ratis;

import com.google.common.collect.ImmutableSortedMap;
import io.epochlog.coordinator.consensus.Membership;
import io.epochlog.coordinator.consensus.PeerClient;
import io.epochlog.coordinator.consensus.RaftOptions;
import io.epochlog.coordinator.consensus.ReplicatedLog;
import io.epochlog.coordinator.consensus.ReplicatedStateMachine;
import io.epochlog.coordinator.consensus.election.GroupJoiner;
import io.epochlog.coordinator.consensus.election.GroupLeaver;
import io.epochlog.coordinator.consensus.election.GroupMonitor;
import io.epochlog.coordinator.consensus.election.LeadershipConfirmer;
import io.epochlog.coordinator.consensus.election.MemberState;
import io.epochlog.coordinator.consensus.election.ProcessCpuMeter;
import io.epochlog.coordinator.consensus.election.RaftEngine;
import io.epochlog.coordinator.consensus.election.StopGuard;
import io.epochlog.coordinator.consensus.storage.RaftDirectory;
import io.epochlog.coordinator.consensus.storage.SnapshotStore;
import io.epochlog.core.id.NodeId;
import io.epochlog.core.runtime.EventLoop;
import io.epochlog.core.runtime.TaskExecutor;
import io.epochlog.rpc.Endpoint;
import io.epochlog.rpc.NodeRuntime;
import io.epochlog.rpc.Reply;
import io.epochlog.rpc.RequestHandler;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.NodeCounts;
import io.epochlog.rpc.proto.NodeStatus;
import io.epochlog.rpc.proto.RaftRequest;
import io.epochlog.rpc.proto.RaftResponse;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.Response;
import io.epochlog.rpc.proto.RpcError;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The {@link ReplicatedLog} of a real coordinator. Its own requests, those with a {@code raft}
 * body, must be passed to {@link #handleRequest}. Confined to the endpoint's loop, except where
 * noted.
 */
public final class RatisLog implements ReplicatedLog, RequestHandler, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(RatisLog.class);
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(10);

  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);
  private static final Duration STOP_QUERY_TIMEOUT = Duration.ofMillis(500);

  private record Leadership(LeaderSession session, LeadershipConfirmer confirmer) {}

  private final Membership membership;
  private final String groupId;
  private final RaftOptions options;
  private final Endpoint endpoint;
  private final MemberContext context;
  private final EventLoop loop;
  private final StopSignal stopSignal = new StopSignal();
  private final PeerClient peers;
  private final PeerClient ratisPeers;
  private final RatisTransport transport;
  private final RaftMember member;
  private final GroupJoiner joiner;
  private final GroupMonitor monitor;
  private final StopGuard stopGuard;
  private final SnapshotScheduler snapshotScheduler;
  private final TaskExecutor submitExecutor;
  private @Nullable ReplicatedStateMachine stateMachine;
  private @Nullable Leadership leadership;
  private volatile BooleanSupplier isWarmingUp = () -> false;
  private long appliedIndex;

  /**
   * Checks and repairs the Raft files in {@code dataDirectory}. Must not be called on the loop.
   *
   * @param addresses every member, this one included
   * @param endpoint the coordinator's endpoint, which {@code runtime} must close after this log
   */
  public RatisLog(
      NodeId self,
      Map<NodeId, String> addresses,
      Path dataDirectory,
      NodeRuntime runtime,
      Endpoint endpoint,
      RaftOptions options)
      throws IOException {
    this.options = options;
    this.endpoint = endpoint;
    membership = new Membership(self, ImmutableSortedMap.copyOf(addresses));
    groupId = membership.computeGroupId().toString();
    loop = endpoint.getLoop();
    RaftDirectory directory = new RaftDirectory(membership, dataDirectory);
    SnapshotStore snapshots = directory.getSnapshots();
    context = MemberContext.create(membership, runtime, loop);
    endpoint.enableSmallSegmentFallback();
    peers = new PeerClient(context, endpoint);
    monitor =
        new GroupMonitor(
            context,
            runtime,
            new Engine(),
            new ProcessCpuMeter(runtime.createExecutor("cpu-probe", 1)),
            options.electionTimeout());
    stopGuard = new StopGuard(membership, loop, runtime.createRandom(), new StopPeers());
    // Replication has its own loop, so that it does not wait for a busy leader.
    Endpoint replicationEndpoint = runtime.createEndpoint("raft");
    replicationEndpoint.enableSmallSegmentFallback();
    ratisPeers = new PeerClient(context, replicationEndpoint);
    transport =
        new RatisTransport(
            membership,
            ratisPeers,
            context.voteGuard(),
            snapshots,
            monitor::getVoteTimeout,
            stopSignal::reportFailure);
    member =
        new RaftMember(
            context,
            directory,
            stopSignal,
            runtime.createExecutor("raft-member", 1),
            transport,
            new RatisStateMachine(loop, directory, new LogListener(), stopSignal),
            options);
    joiner =
        new GroupJoiner(context, endpoint, member, directory.getForceJoinFile(), monitor::start);
    snapshotScheduler =
        new SnapshotScheduler(
            loop,
            runtime.createBackgroundExecutor("raft-snapshot", 1),
            member,
            snapshots,
            stopSignal,
            options.snapshotThresholdBytes());
    submitExecutor = runtime.createExecutor("raft-submit", 1);
  }

  /** Begins to join the group, and returns without waiting. Any thread may call this, once. */
  public void start(ReplicatedStateMachine consumer) {
    getFailure().thenRun(this::stopMember);
    loop.execute(
        () -> {
          stateMachine = consumer;
          joiner.pollPeers();
          checkHealth();
        });
  }

  /**
   * Sets what tells the peers, on the loop, that their planned stops should wait for this member.
   */
  public void setWarmUpCheck(BooleanSupplier check) {
    isWarmingUp = check;
  }

  /** Completes, on any thread, with the disk or state machine failure that stopped this member. */
  public CompletableFuture<Throwable> getFailure() {
    return stopSignal.getFailure().copy();
  }

  @Override
  public CompletableFuture<byte[]> appendCommand(byte[] command) {
    if (command.length > RaftOptions.MAX_COMMAND_BYTES) {
      return CompletableFuture.failedFuture(
          new RpcException(
              ErrorCode.INVALID_ARGUMENT,
              "a command of %d bytes exceeds the limit of %d bytes"
                  .formatted(command.length, RaftOptions.MAX_COMMAND_BYTES)));
    }
    return leadership == null
        ? CompletableFuture.failedFuture(createNotLeaderError())
        : leadership.session().appendCommand(command);
  }

  @Override
  public CompletableFuture<Void> confirmLeadership() {
    return leadership == null || !leadership.session().isCurrent()
        ? CompletableFuture.failedFuture(createNotLeaderError())
        : leadership.confirmer().confirmLeadership();
  }

  @Override
  public Optional<NodeId> findLeader() {
    return member
        .findDivision()
        .map(division -> division.getInfo().getLeaderId())
        .map(leader -> new NodeId(leader.toString()))
        .filter(
            leader -> leader.equals(membership.self()) || monitor.findReport(leader).isPresent());
  }

  @Override
  public boolean hasResponsiveLeader() {
    return findLeader()
        .filter(leader -> !leader.equals(membership.self()))
        .flatMap(monitor::findReport)
        .filter(report -> !report.getLoopDelayed())
        .isPresent();
  }

  /** A member is up only if it has caught up, so it is safe to stop another one. */
  @Override
  public List<NodeStatus> getMemberStatuses() {
    return membership.addresses().keySet().stream().map(this::getMemberStatus).toList();
  }

  @Override
  public Optional<String> describeMove() {
    return monitor.describeMove();
  }

  @Override
  public Optional<String> findWaitReason() {
    return joiner.findWaitReason();
  }

  @Override
  public long getAppliedIndex() {
    return appliedIndex;
  }

  @Override
  public boolean isLossAccepted() {
    return member.isLossAccepted();
  }

  /** Returns the handler of the server, which passes other requests to {@code coordinator}. */
  public RequestHandler routeRequests(RequestHandler coordinator) {
    RequestHandler observed = monitor.observeRequests(coordinator);
    return (request, payload) ->
        (request.hasRaft() ? this : observed).handleRequest(request, payload);
  }

  /** Returns why this member cannot take part in a commit, or an empty string if it can. */
  public String findProblem() {
    return joiner
        .findWaitReason()
        .orElse(findLeader().isPresent() ? "" : "the group has no leader");
  }

  private NodeStatus getMemberStatus(NodeId id) {
    String error;
    if (id.equals(membership.self())) {
      error = joiner.findWaitReason().orElse("");
    } else if (monitor.findReport(id).isEmpty()
        || !transport.getLink(id).hasResponded(options.getFallbackTimeout())) {
      error = "no response to heartbeats";
    } else {
      boolean reportsCaughtUp =
          monitor.findReport(id).filter(report -> report.getState().getCaughtUp()).isPresent();
      error = reportsCaughtUp && transport.getLink(id).isCaughtUp() ? "" : "catching up";
    }
    Optional<String> evidence = monitor.findEvidence(id);
    NodeStatus.Builder status = NodeStatus.newBuilder();
    Optional.ofNullable(
            id.equals(membership.self())
                ? context.ownVersion().get()
                : context.peerVersions().get(id))
        .ifPresent(status::setVersion);
    return status
        .setId(id.value())
        .setRole("coordinator")
        .setState(error.isEmpty() ? "up" : "down")
        .setAddress(membership.getAddress(id))
        .setError(error)
        .setHealth(evidence.isPresent() ? "degraded" : "healthy")
        .setEvidence(evidence.orElse(""))
        .build();
  }

  @Override
  public CompletableFuture<Reply> handleRequest(Request envelope, ByteBuf payload) {
    byte[] message = PeerClient.takeBytes(payload);
    RaftRequest request = envelope.getRaft();
    if (stopSignal.isStopped()) {
      throw new RpcException(ErrorCode.UNAVAILABLE, membership.self() + " has stopped");
    }
    if (!request.getGroupId().equals(groupId)
        || !request.getReceiverId().equals(membership.self().value())) {
      throw new RpcException(
          ErrorCode.FAILED_PRECONDITION,
          "a request for %s reached %s of the group %s; make cluster.coordinators agree"
              .formatted(request.getReceiverId(), membership.self(), membership.addresses()));
    }
    if (request.getKind() != RaftRequest.Kind.GET_TERM || request.getWaitForWrites()) {
      return member.handleRequest(request, message);
    }
    RaftResponse.Builder response =
        member
            .reportTerm()
            .setStopState(stopGuard.getState())
            .setWarmingUp(isWarmingUp.getAsBoolean());
    if (request.hasReport()) {
      response.setReport(monitor.exchangeReports(request));
    }
    return CompletableFuture.completedFuture(
        new Reply(Response.newBuilder().setRaft(response).build()));
  }

  private void checkHealth() {
    if (stopSignal.isStopped()) {
      return;
    }
    loop.schedule(CHECK_INTERVAL, this::checkHealth);
    if (member.findDivision().filter(division -> !division.getInfo().isAlive()).isPresent()) {
      stopSignal.reportFailure(new IOException("Ratis has closed itself after the error above"));
    } else if (leadership != null) {
      checkLeader(leadership);
    } else {
      // An election and the first confirmation should not also wait for TLS handshakes.
      ratisPeers.connectToPeers();
      peers.connectToPeers();
    }
  }

  private void checkLeader(Leadership current) {
    for (NodeId peer : membership.getPeers()) {
      FollowerLink link = transport.getLink(peer);
      if (link.hasReplacedAppender()) {
        LOG.warn("{} steps down: replication to {} has failed", membership.self(), peer);
        member.verifyLog();
        current.session().requestStepDown();
      }
      stopSignal.runStep(() -> link.sendHeartbeat(CHECK_INTERVAL));
    }
  }

  private void stopLeading() {
    Leadership ended = leadership;
    if (ended != null) {
      LOG.info("{} no longer leads", membership.self());
      leadership = null;
      getStateMachine().stopLeading();
      ended.session().failPendingCommands(createNotLeaderError());
      ended.confirmer().failPendingCalls(createNotLeaderError());
    }
  }

  private RpcException createNotLeaderError() {
    RpcError.Builder error =
        RpcError.newBuilder()
            .setCode(ErrorCode.NOT_LEADER)
            .setMessage(membership.self() + " is not the leader");
    findLeader().ifPresent(leader -> error.setLeaderId(leader.value()));
    return new RpcException(error.build());
  }

  private ReplicatedStateMachine getStateMachine() {
    return Objects.requireNonNull(stateMachine);
  }

  /** Completes when {@link StopGuard} permits a planned stop. Any thread may call this. */
  public CompletableFuture<Void> prepareStop() {
    return member.isCaughtUp()
        ? CompletableFuture.supplyAsync(stopGuard::requestStop, loop)
            .thenCompose(Function.identity())
        : CompletableFuture.completedFuture(null);
  }

  /**
   * If this member leads and a follower is up, waits up to 1 s until that follower leads. A failure
   * leaves the group to an ordinary election. Must not be called on the loop.
   */
  public void transferLeadership() {
    if (stopSignal.isStopped()) {
      return;
    }
    CompletableFuture.supplyAsync(this::startTransfer, loop)
        .thenCompose(outcome -> outcome.thenRun(() -> {}))
        .orTimeout(LeaderSession.TRANSFER_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
        .exceptionally(
            failure -> {
              LOG.info(
                  "{} could not transfer its leadership: {}",
                  membership.self(),
                  failure.toString());
              return null;
            })
        .join();
  }

  private CompletableFuture<?> startTransfer() {
    Leadership current = leadership;
    Optional<NodeId> successor = monitor.findSuccessor();
    if (current == null || successor.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    LOG.info("{} transfers its leadership to {}", membership.self(), successor.get());
    return current.session().transferLeadership(successor.get());
  }

  /**
   * Like {@link #close}, and then leaves the final state with the peers, so that the next start
   * need not wait for a member that is down.
   */
  public void leaveGroup() {
    requestStop();
    boolean stored =
        stopMember()
            .thenComposeAsync(
                finalState ->
                    finalState
                        .map(
                            state ->
                                GroupLeaver.leaveGroup(
                                    context, endpoint, state.term(), state.lastEntry()))
                        .orElseGet(() -> CompletableFuture.completedFuture(false)),
                loop)
            .completeOnTimeout(false, CLOSE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
            .join();
    if (!stored) {
      LOG.info(
          "No peer holds the final state of {}, so its next start waits for the others",
          membership.self());
    }
  }

  /** Stops the member and closes its files. Must not be called on the loop. */
  @Override
  public void close() {
    requestStop();
    stopMember()
        .completeOnTimeout(Optional.empty(), CLOSE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
        .join();
  }

  /** Ends this member's reports and answers, without waiting as {@link #close} does. */
  void requestStop() {
    stopSignal.requestStop();
    monitor.stop();
  }

  private CompletableFuture<Optional<MemberState>> stopMember() {
    monitor.stop();
    loop.execute(this::stopLeading);
    return member.closeServer();
  }

  private final class StopPeers implements StopGuard.Peers {
    @Override
    public CompletableFuture<RaftResponse> queryPeer(NodeId peer) {
      return peers.queryPeer(peer, RaftRequest.Kind.GET_TERM, STOP_QUERY_TIMEOUT);
    }

    @Override
    public Duration getReportAge(NodeId peer) {
      return monitor.getReportAge(peer);
    }
  }

  private final class Engine implements RaftEngine {
    @Override
    public MemberState readState() {
      return member.readState();
    }

    @Override
    public boolean isCandidate() {
      return member.findDivision().filter(division -> division.getInfo().isCandidate()).isPresent();
    }

    @Override
    public OptionalLong sampleWriteNanos() {
      return member.sampleWriteNanos();
    }

    @Override
    public void startElection(long term) {
      member.startElection(term);
    }

    @Override
    public NodeCounts getRegisteredNodeCounts() {
      return getStateMachine().getRegisteredNodeCounts();
    }

    @Override
    public CompletableFuture<?> prepareHandover() {
      return CompletableFuture.supplyAsync(() -> getStateMachine().prepareHandover(), loop)
          .thenCompose(Function.identity());
    }

    @Override
    public void stepDown(long term) {
      loop.execute(
          () -> {
            if (findSession(term).isPresent()) {
              stopLeading();
            }
            // A leader has no session until its first entry is committed.
            member
                .findDivision()
                .ifPresent(
                    division ->
                        new LeaderSession(term, division, loop, submitExecutor).requestStepDown());
          });
    }

    private Optional<LeaderSession> findSession(long term) {
      return Optional.ofNullable(leadership)
          .map(Leadership::session)
          .filter(session -> session.getTerm() == term);
    }
  }

  private final class LogListener implements RatisStateMachine.Listener {
    @Override
    public void applyCommand(LogEntryProto entry) {
      checkLeadership();
      appliedIndex = entry.getIndex();
      StateMachineLogEntryProto command = entry.getStateMachineLogEntry();
      byte[] result = getStateMachine().applyCommand(command.getLogData().toByteArray());
      Leadership current = leadership;
      if (current != null) {
        current.session().completeCommand(command, result);
        current.confirmer().recordAppliedIndex(entry.getIndex());
      }
      snapshotScheduler.recordAppliedEntry(entry, getStateMachine());
    }

    @Override
    public void restoreSnapshot(InputStream state) throws IOException {
      stopLeading();
      getStateMachine().restoreSnapshot(state);
    }

    @Override
    public void startLeading(RaftServer.Division division, TermIndex firstEntry) {
      stopLeading();
      long term = firstEntry.getTerm();
      LeaderSession session = new LeaderSession(term, division, loop, submitExecutor);
      if (session.isCurrent()) {
        LOG.info("{} leads in term {}", membership.self(), term);
        appliedIndex = firstEntry.getIndex();
        LongSupplier commitIndex = division.getRaftLog()::getLastCommittedIndex;
        leadership =
            new Leadership(
                session,
                new LeadershipConfirmer(
                    term, firstEntry.getIndex(), membership, peers, commitIndex));
        getStateMachine().startLeading();
      }
    }

    @Override
    public void checkLeadership() {
      if (leadership != null && !leadership.session().isCurrent()) {
        stopLeading();
      }
    }
  }
}
