package io.epochlog.coordinator.consensus;

import com.google.common.collect.ImmutableSortedMap;
import io.epochlog.core.id.NodeId;
import io.epochlog.core.runtime.EventLoop;
import io.epochlog.core.runtime.TaskExecutor;
import io.epochlog.rpc.Endpoint;
import io.epochlog.rpc.NodeRuntime;
import io.epochlog.rpc.Reply;
import io.epochlog.rpc.RequestHandler;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.NodeStatus;
import io.epochlog.rpc.proto.RaftRequest;
import io.epochlog.rpc.proto.Request;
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
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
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

  private record Leadership(
      LeaderSession session, LeadershipConfirmer confirmer, LeaderMonitor monitor) {}

  private final Membership membership;
  private final String groupId;
  private final RaftOptions options;
  private final EventLoop loop;
  private final StopSignal stopSignal = new StopSignal();
  private final PeerClient peers;
  private final RatisTransport transport;
  private final RaftMember member;
  private final GroupJoiner joiner;
  private final LeadershipTransfer transfer;
  private final SnapshotScheduler snapshotScheduler;
  private final TaskExecutor submitExecutor;
  private @Nullable ReplicatedStateMachine stateMachine;
  private @Nullable Leadership leadership;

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
    membership = new Membership(self, ImmutableSortedMap.copyOf(addresses));
    groupId = membership.computeGroupId().toString();
    loop = endpoint.getLoop();
    RaftDirectory directory = new RaftDirectory(membership, dataDirectory);
    SnapshotStore snapshots = directory.getSnapshots();
    long bootId = runtime.createRandom().nextLong();
    VoteGuard voteGuard = new VoteGuard(runtime.createRandom());
    peers = new PeerClient(membership, endpoint, bootId);
    // Heartbeats have their own loop, so that a busy leader does not cause an election.
    PeerClient ratisPeers = new PeerClient(membership, runtime.createEndpoint("raft"), bootId);
    transport =
        new RatisTransport(membership, ratisPeers, voteGuard, snapshots, stopSignal::reportFailure);
    member =
        new RaftMember(
            new RaftMember.Context(membership, bootId, loop, directory, voteGuard, stopSignal),
            runtime.createExecutor("raft-member", 1),
            transport,
            new RatisStateMachine(loop, directory, new LogListener(), stopSignal),
            options);
    joiner = new GroupJoiner(membership, loop, peers, member, directory);
    transfer = new LeadershipTransfer(membership, transport, peers, voteGuard);
    snapshotScheduler =
        new SnapshotScheduler(
            loop,
            runtime.createExecutor("raft-snapshot", 1),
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
        .map(leader -> new NodeId(leader.toString()));
  }

  /** A member is up only if it has caught up, so it is safe to stop another one. */
  @Override
  public List<NodeStatus> getMemberStatuses() {
    return membership.addresses().keySet().stream().map(this::getMemberStatus).toList();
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
    } else if (!transport.getLink(id).hasResponded(options.electionTimeout().multipliedBy(4))) {
      error = "no response to heartbeats";
    } else {
      error = transport.getLink(id).isCaughtUp() ? "" : "catching up";
    }
    return NodeStatus.newBuilder()
        .setId(id.value())
        .setRole("coordinator")
        .setState(error.isEmpty() ? "up" : "down")
        .setAddress(membership.getAddress(id))
        .setError(error)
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
    return request.getKind() == RaftRequest.Kind.START_LEADER_ELECTION
        ? transfer.fetchVoteTokens().thenCompose(_ -> member.handleRequest(request, message))
        : member.handleRequest(request, message);
  }

  private void checkHealth() {
    if (stopSignal.isStopped()) {
      return;
    }
    loop.schedule(options.electionTimeout().dividedBy(2), this::checkHealth);
    if (member.findDivision().filter(division -> !division.getInfo().isAlive()).isPresent()) {
      stopSignal.reportFailure(new IOException("Ratis has closed itself after the error above"));
    } else if (leadership != null) {
      checkLeader(leadership);
    }
  }

  private void checkLeader(Leadership current) {
    List<FollowerLink> links = membership.getPeers().stream().map(transport::getLink).toList();
    LeaderSession session = current.session();
    LeaderMonitor.Observation observation =
        new LeaderMonitor.Observation(
            (int)
                links.stream().filter(link -> link.hasResponded(options.electionTimeout())).count(),
            links.stream().anyMatch(FollowerLink::hasReplacedAppender),
            session.getLastAppendedIndex(),
            session.getFlushIndex());
    Optional<String> reason = current.monitor().findStepDownReason(observation);
    if (reason.isPresent()) {
      LOG.warn("{} steps down: {}", membership.self(), reason.get());
      session.requestStepDown();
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
        .orTimeout(LeadershipTransfer.TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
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
    Optional<NodeId> successor = transfer.findSuccessor(options.electionTimeout());
    if (current == null || successor.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    LOG.info("{} transfers its leadership to {}", membership.self(), successor.get());
    return current.session().transferLeadership(successor.get());
  }

  /** Stops the member and closes its files. Must not be called on the loop. */
  @Override
  public void close() {
    stopSignal.requestStop();
    stopMember().completeOnTimeout(null, CLOSE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS).join();
  }

  private CompletableFuture<Void> stopMember() {
    loop.execute(this::stopLeading);
    return member.closeServer();
  }

  private final class LogListener implements RatisStateMachine.Listener {
    @Override
    public void applyCommand(LogEntryProto entry) {
      checkLeadership();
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
        LongSupplier commitIndex = division.getRaftLog()::getLastCommittedIndex;
        leadership =
            new Leadership(
                session,
                new LeadershipConfirmer(
                    term, firstEntry.getIndex(), membership, peers, commitIndex),
                new LeaderMonitor(membership.getMajorityCount()));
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
