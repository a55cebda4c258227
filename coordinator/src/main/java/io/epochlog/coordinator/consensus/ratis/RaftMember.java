package io.epochlog.coordinator.consensus.ratis;

import com.google.common.base.Throwables;
import com.google.common.collect.Comparators;
import io.epochlog.coordinator.consensus.RaftOptions;
import io.epochlog.coordinator.consensus.election.GroupJoiner;
import io.epochlog.coordinator.consensus.election.JoinRule;
import io.epochlog.coordinator.consensus.election.MemberState;
import io.epochlog.coordinator.consensus.storage.RaftDirectory;
import io.epochlog.coordinator.consensus.storage.SnapshotStore;
import io.epochlog.core.id.NodeId;
import io.epochlog.core.runtime.TaskExecutor;
import io.epochlog.core.storage.DurableFiles;
import io.epochlog.rpc.Reply;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.RaftDeparture;
import io.epochlog.rpc.proto.RaftRequest;
import io.epochlog.rpc.proto.RaftResponse;
import io.epochlog.rpc.proto.Response;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.RaftLogIOException;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLog;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;
import org.apache.ratis.util.AwaitToRun;
import org.apache.ratis.util.IOUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One Ratis server, which starts only once {@link JoinRule} allows it, and the receiving side of
 * {@link RatisTransport}. Any thread may call these methods. Their work runs on one executor
 * thread, so no vote, append or installation overlaps with another or with a report of the state.
 */
final class RaftMember implements GroupJoiner.Member {
  private static final Logger LOG = LoggerFactory.getLogger(RaftMember.class);
  private static final int MAX_QUEUED_REQUESTS = 16;

  private final MemberContext context;
  private final RaftDirectory directory;
  private final StopSignal stopSignal;
  private final TaskExecutor executor;
  private final RatisTransport transport;
  private final RatisStateMachine stateMachine;
  private final RaftOptions options;
  private final AtomicInteger queuedRequestCount = new AtomicInteger();
  private @Nullable RaftServer server;
  private volatile RaftServer.@Nullable Division division;
  private volatile boolean caughtUp;
  private volatile boolean lossAccepted;

  RaftMember(
      MemberContext context,
      RaftDirectory directory,
      StopSignal stopSignal,
      TaskExecutor executor,
      RatisTransport transport,
      RatisStateMachine stateMachine,
      RaftOptions options) {
    this.context = context;
    this.directory = directory;
    this.stopSignal = stopSignal;
    this.executor = executor;
    this.transport = transport;
    this.stateMachine = stateMachine;
    this.options = options;
  }

  /** Returns the Ratis server, from the join until the stop. */
  Optional<RaftServer.Division> findDivision() {
    return isStopped() ? Optional.empty() : Optional.ofNullable(division);
  }

  @Override
  public boolean isCaughtUp() {
    return caughtUp;
  }

  @Override
  public boolean isStopped() {
    return stopSignal.isStopped();
  }

  @Override
  public CompletableFuture<JoinRule.Decision> evaluateAnswers(
      Map<NodeId, MemberState> answers, List<RaftDeparture> departures) {
    CompletableFuture<JoinRule.Decision> result = new CompletableFuture<>();
    submitStep(
        () -> {
          boolean forced = Files.exists(directory.getForceJoinFile());
          JoinRule.Decision decision =
              JoinRule.decideJoin(context.membership(), readState(), answers, departures, forced);
          if (decision instanceof JoinRule.Join join) {
            joinGroup(join);
          }
          context.loop().execute(() -> result.complete(decision));
        });
    return result;
  }

  private void joinGroup(JoinRule.Join join) throws IOException {
    if (Files.deleteIfExists(directory.getForceJoinFile())) {
      DurableFiles.syncDirectory(directory.getForceJoinFile().resolveSibling("."));
    }
    if (join.forced()) {
      lossAccepted = true;
      LOG.warn("Forced join: any commit beyond entry {} is lost", join.minimumEntry().getIndex());
      directory.getCommitMarker().lowerTo(join.minimumEntry());
    }
    context.voteGuard().lowerMinimumEntry(join.minimumEntry());
    if (division == null) {
      directory.writeTerm(join.term());
      RaftGroup group = context.membership().createRatisGroup();
      server =
          RaftServer.newBuilder()
              .setServerId(RaftPeerId.valueOf(context.membership().self().value()))
              .setGroup(group)
              .setOption(RaftStorage.StartupOption.RECOVER)
              .setProperties(
                  RatisProperties.createProperties(directory.getStorageDirectory(), options))
              .setParameters(RatisRpcType.createParameters(transport))
              .setStateMachine(stateMachine)
              .build();
      server.start();
      division = server.getDivision(group.getGroupId());
    }
    updateCaughtUp();
  }

  /** Returns whether the join was forced, or the operator has created the file for that since. */
  boolean isLossAccepted() {
    if (!lossAccepted && directory.getForceJoinFile().toFile().delete()) {
      lossAccepted = true;
    }
    return lossAccepted;
  }

  private void updateCaughtUp() {
    if (!caughtUp && context.voteGuard().reachesMinimumEntry(readState().lastEntry())) {
      LOG.info("{} has caught up", context.membership().self());
      caughtUp = true;
    }
  }

  /** Returns the state without waiting for the request in progress. */
  MemberState readState() {
    RaftServer.Division running = division;
    if (running == null) {
      return directory.getInitialState();
    }
    // The marker is read first, so that it cannot overtake the log.
    TermIndex committedEntry = directory.getCommitMarker().getPosition();
    TermIndex lastEntry =
        Comparators.max(
            directory.getSnapshots().getPosition(),
            Objects.requireNonNullElse(
                running.getRaftLog().getLastEntryTermIndex(), TermIndex.INITIAL_VALUE));
    DivisionInfo info = running.getInfo();
    return new MemberState(
        info.getCurrentTerm(), info.isLeader(), caughtUp, lastEntry, committedEntry);
  }

  /**
   * Starts an election without a pre-vote. Ratis's public method for that refuses a member whose
   * log has no entry of its current term, as at the first start or after a failed election.
   */
  void startElection(long term) {
    submitStep(
        () -> {
          RaftServer.Division running = getDivision();
          synchronized (running) {
            if (running.getInfo().isFollower() && running.getInfo().getCurrentTerm() == term) {
              LOG.info("{} starts the election of term {}", context.membership().self(), term + 1);
              changeToCandidate(running);
            }
          }
        });
  }

  private static void changeToCandidate(RaftServer.Division running) throws IOException {
    try {
      Method method = running.getClass().getDeclaredMethod("changeToCandidate", boolean.class);
      method.setAccessible(true);
      method.invoke(running, true);
    } catch (ReflectiveOperationException failure) {
      throw new IOException(
          "cannot start an election: " + Throwables.getRootCause(failure), failure);
    }
  }

  /** Stops the member if a committed entry cannot be read. Its next start sets that file aside. */
  void verifyLog() {
    submitStep(
        () -> {
          RaftLog log = getDivision().getRaftLog();
          long lastIndex = log.getLastCommittedIndex();
          for (long index = Math.max(0, log.getStartIndex()); index <= lastIndex; index++) {
            try {
              log.get(index);
            } catch (RaftLogIOException damage) {
              // A purge deletes its segments in the background.
              if (index >= log.getStartIndex()) {
                throw damage;
              }
            }
          }
        });
  }

  OptionalLong sampleWriteNanos() {
    return stateMachine
        .getWriteTimer()
        .sampleWriteNanos(Objects.requireNonNull(division).getRaftLog().getFlushIndex());
  }

  /** Returns the answer to {@code GET_TERM}, or fails if the member has not joined. */
  RaftResponse.Builder reportTerm() {
    return createResponse().setTerm(getDivision().getInfo().getCurrentTerm());
  }

  /** Publishes a written snapshot, and deletes the entries that the previous one covers. */
  void publishSnapshot(TermIndex position, Runnable onPublished) {
    submitStep(
        () -> {
          SnapshotStore snapshots = directory.getSnapshots();
          // Keeping one interval of entries spares a follower that lags a little the snapshot.
          long purgeIndex = snapshots.getPosition().getIndex();
          if (!stateMachine.isRestoring()) {
            snapshots.publishTemporaryFile(position);
            getDivision().getRaftLog().purge(purgeIndex);
          }
          onPublished.run();
        });
  }

  /** Handles a request from a peer. Must be called on the loop, where the future completes. */
  CompletableFuture<Reply> handleRequest(RaftRequest request, byte[] payload) {
    if (queuedRequestCount.get() >= MAX_QUEUED_REQUESTS) {
      throw new RpcException(ErrorCode.OVERLOADED, "Raft requests are waiting for the disk");
    }
    queuedRequestCount.incrementAndGet();
    return executor
        .submit(context.loop(), () -> executeRequest(request, payload))
        .whenComplete((reply, failure) -> queuedRequestCount.decrementAndGet());
  }

  private Reply executeRequest(RaftRequest request, byte[] payload) {
    if (request.getKind() == RaftRequest.Kind.GET_MEMBER_STATE) {
      return reportState(new NodeId(request.getSenderId()), request.getBootId());
    }
    if (request.getKind() == RaftRequest.Kind.GET_TERM) {
      return createReply(reportTerm(), new byte[0]);
    }
    if (request.getKind() == RaftRequest.Kind.LEAVE_GROUP) {
      context.voteGuard().recordDeparture(request);
      return createReply(createResponse(), new byte[0]);
    }
    RaftServer running = getDivision().getRaftServer();
    try {
      MessageLite reply =
          switch (request.getKind()) {
            case REQUEST_VOTE ->
                requestVote(
                    running, RequestVoteRequestProto.parseFrom(payload), request.getVoteToken());
            case APPEND_ENTRIES ->
                appendEntries(running, AppendEntriesRequestProto.parseFrom(payload));
            case INSTALL_SNAPSHOT ->
                installSnapshot(running, InstallSnapshotRequestProto.parseFrom(payload));
            case START_LEADER_ELECTION ->
                running.startLeaderElection(StartLeaderElectionRequestProto.parseFrom(payload));
            default -> throw new IOException("unknown request kind " + request.getKindValue());
          };
      updateCaughtUp();
      return createReply(createResponse(), reply.toByteArray());
    } catch (IOException failure) {
      throw new RpcException(ErrorCode.UNAVAILABLE, failure.toString());
    }
  }

  private AppendEntriesReplyProto appendEntries(
      RaftServer running, AppendEntriesRequestProto request) throws IOException {
    if (request.getEntriesCount() > 0) {
      stateMachine.getWriteTimer().startWrite(request.getEntriesList().getLast().getIndex());
    }
    try {
      return running.appendEntries(request);
    } finally {
      stateMachine.getWriteTimer().finishWrite();
    }
  }

  private Reply reportState(NodeId peer, long peerBootId) {
    Optional<RaftDeparture> departure = context.voteGuard().recordPeerStart(peer, peerBootId);
    if (!transport.getLink(peer).announceBoot(peerBootId)) {
      transport.getLink(peer).sendHeartbeat(Duration.ZERO);
      throw new RpcException(
          ErrorCode.UNAVAILABLE, "the leader still counts acknowledgements of the previous boot");
    }
    RaftResponse.Builder response = createResponse().setMemberState(readState().toMessage());
    departure.ifPresent(response::setDeparture);
    return createReply(response, new byte[0]);
  }

  private RequestVoteReplyProto requestVote(
      RaftServer running, RequestVoteRequestProto request, long token) throws IOException {
    if (context.voteGuard().admitsCandidate(request, token)) {
      return running.requestVote(request);
    }
    // A reply instead of an error, because it tells the candidate the term and the token.
    return RequestVoteReplyProto.newBuilder()
        .setServerReply(
            RaftRpcReplyProto.newBuilder()
                .setRequestorId(request.getServerRequest().getRequestorId())
                .setReplyId(request.getServerRequest().getReplyId())
                .setSuccess(false))
        .setTerm(getDivision().getInfo().getCurrentTerm())
        .build();
  }

  private InstallSnapshotReplyProto installSnapshot(
      RaftServer running, InstallSnapshotRequestProto request) throws IOException {
    if (stateMachine.isRestoring()) {
      // Ratis would lose the second of two overlapping reloads.
      throw new IOException("the previous snapshot is still being restored");
    }
    InstallSnapshotReplyProto reply = running.installSnapshot(request);
    // The reply acknowledges the snapshot, so it waits for the fsync.
    stopSignal.runAndWait(Runnable::run, directory.getSnapshots()::adoptNewestFile);
    return reply;
  }

  private RaftServer.Division getDivision() {
    return findDivision()
        .orElseThrow(
            () ->
                new RpcException(
                    ErrorCode.UNAVAILABLE, context.membership().self() + " has not joined yet"));
  }

  private RaftResponse.Builder createResponse() {
    return RaftResponse.newBuilder()
        .setNodeVersion(context.ownVersion().get())
        .setBootId(context.bootId())
        .setVoteToken(context.voteGuard().getOwnToken())
        .setCaughtUp(caughtUp);
  }

  private static Reply createReply(RaftResponse.Builder response, byte[] payload) {
    return new Reply(
        Response.newBuilder().setRaft(response).build(), Unpooled.wrappedBuffer(payload));
  }

  private void submitStep(StopSignal.Step step) {
    stopSignal.submitStep(executor, step);
  }

  /**
   * Closes Ratis after the request in progress. The future completes on the executor.
   *
   * @return the final term, and the last entry that may have been acknowledged, if Ratis was
   *     running
   */
  CompletableFuture<Optional<MemberState>> closeServer() {
    return CompletableFuture.supplyAsync(
        () -> {
          RaftServer.Division running = division;
          Optional<MemberState> lastState =
              running != null && running.getInfo().isAlive() && !stopSignal.getFailure().isDone()
                  ? Optional.of(readState())
                  : Optional.empty();
          // The server closes its division asynchronously, so the division is closed first.
          IOUtils.cleanup(LOG, () -> stopCacheEviction(running), running, server, directory);
          return lastState.map(state -> addFinalWrites(Objects.requireNonNull(running), state));
        },
        executor);
  }

  /** Ratis joins this thread under the log's write lock, for which the thread may be waiting. */
  private static void stopCacheEviction(RaftServer.@Nullable Division running) throws IOException {
    if (running == null) {
      return;
    }
    try {
      Field field = SegmentedRaftLog.class.getDeclaredField("cacheEviction");
      field.setAccessible(true);
      ((AwaitToRun) field.get(running.getRaftLog())).close();
    } catch (ReflectiveOperationException failure) {
      throw new IOException("cannot stop the cache eviction of the Raft log", failure);
    }
  }

  /**
   * A closed log has no readable entry. Any that followed {@code state} is of this member's term.
   */
  private MemberState addFinalWrites(RaftServer.Division closed, MemberState state) {
    long term = closed.getInfo().getCurrentTerm();
    long flushIndex = closed.getRaftLog().getFlushIndex();
    TermIndex flushedEntry =
        TermIndex.valueOf(
            flushIndex > state.lastEntry().getIndex() ? term : state.lastEntry().getTerm(),
            flushIndex);
    return new MemberState(
        term,
        false,
        state.caughtUp(),
        Comparators.max(flushedEntry, directory.getSnapshots().getPosition()),
        state.committedEntry());
  }
}
