package io.epochlog.coordinator.consensus.ratis;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import io.epochlog.coordinator.consensus.Membership;
import io.epochlog.coordinator.consensus.PeerClient;
import io.epochlog.coordinator.consensus.election.VoteGuard;
import io.epochlog.coordinator.consensus.storage.SnapshotStore;
import io.epochlog.core.frame.CorruptDataException;
import io.epochlog.core.id.NodeId;
import io.epochlog.rpc.proto.RaftRequest;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Collection;
import java.util.Objects;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotResult;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;

/**
 * Sends Ratis's messages over the cluster's own transport, which gives them its TLS, authorization
 * and addresses. {@link RaftMember} is the receiving side. Ratis calls these methods on its
 * election and appender threads, which may block.
 */
final class RatisTransport implements ServerFactory, RaftServerRpc {
  private static final Duration SNAPSHOT_RETRY_DELAY = Duration.ofMillis(250);

  /** Covers the several fsyncs that starting a log segment takes. */
  private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(4);

  private final PeerClient peers;
  private final VoteGuard voteGuard;
  private final SnapshotStore snapshots;
  private final Supplier<Duration> voteTimeout;
  private final Consumer<Throwable> onFailure;
  private final ImmutableMap<NodeId, FollowerLink> links;

  RatisTransport(
      Membership membership,
      PeerClient peers,
      VoteGuard voteGuard,
      SnapshotStore snapshots,
      Supplier<Duration> voteTimeout,
      Consumer<Throwable> onFailure) {
    this.voteTimeout = voteTimeout;
    this.peers = peers;
    this.voteGuard = voteGuard;
    this.snapshots = snapshots;
    this.onFailure = onFailure;
    links = Maps.toMap(membership.getPeers(), peer -> new FollowerLink());
  }

  FollowerLink getLink(NodeId peer) {
    return Objects.requireNonNull(links.get(peer));
  }

  @Override
  public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
    // A candidate votes for itself, so its own minimum entry applies to it.
    if (!voteGuard.reachesMinimumEntry(TermIndex.valueOf(request.getCandidateLastEntry()))) {
      throw new IOException("this member has not caught up, so it is not a candidate");
    }
    NodeId peer = getReceiver(request.getServerRequest());
    RaftRequest.Builder header = peers.createRequest(RaftRequest.Kind.REQUEST_VOTE);
    if (!request.getPreVote()) {
      header.setVoteToken(voteGuard.getElectionToken(peer, request.getCandidateTerm()));
    }
    PeerClient.PeerReply reply = peers.callPeer(peer, header, request, voteTimeout.get());
    voteGuard.recordPeerToken(peer, reply.response().getVoteToken());
    // Ratis ignores the vote of a member whose last entry shows an empty log. VoteGuard has made
    // that vote safe, and without it one intact member could never refill two empty ones.
    return RequestVoteReplyProto.parseFrom(reply.payload()).toBuilder().clearLastEntry().build();
  }

  @Override
  public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request)
      throws IOException {
    NodeId peer = getReceiver(request.getServerRequest());
    AppendEntriesReplyProto reply =
        AppendEntriesReplyProto.parseFrom(
            callFollower(peer, RaftRequest.Kind.APPEND_ENTRIES, limitCommitIndex(request)));
    if (reply.getResult() == AppendEntriesReplyProto.AppendResult.NOT_LEADER) {
      throw getLink(peer).reportFollowerTerm(reply.getTerm());
    }
    return reply;
  }

  @Override
  public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request)
      throws IOException {
    NodeId peer = getReceiver(request.getServerRequest());
    try {
      if (request.getSnapshotChunk().getDone()) {
        // The last chunk replaces the follower's state, so damage must not get past this point.
        snapshots.verifySnapshot(TermIndex.valueOf(request.getSnapshotChunk().getTermIndex()));
      }
      InstallSnapshotReplyProto reply =
          InstallSnapshotReplyProto.parseFrom(
              callFollower(peer, RaftRequest.Kind.INSTALL_SNAPSHOT, request));
      if (reply.getResult() == InstallSnapshotResult.NOT_LEADER) {
        throw getLink(peer).reportFollowerTerm(reply.getTerm());
      }
      return reply;
    } catch (CorruptDataException damage) {
      onFailure.accept(damage);
      throw new IOException(damage);
    } catch (IOException failure) {
      // Ratis retries a failed installation without any delay.
      LockSupport.parkNanos(SNAPSHOT_RETRY_DELAY.toNanos());
      throw failure;
    }
  }

  /**
   * This class fails with an {@link IOException}. Ratis wraps its failure to read a snapshot's
   * chunk in another exception, and retries without any delay.
   */
  @Override
  public void handleException(RaftPeerId peer, Exception failure, boolean reconnect) {
    if (failure instanceof IOException) {
      return;
    }
    try {
      snapshots.verifyCurrentSnapshot();
    } catch (IOException | CorruptDataException damage) {
      // An interrupt, which stops the appender, also closes the file.
      if (!Thread.currentThread().isInterrupted()) {
        onFailure.accept(damage);
      }
    }
    LockSupport.parkNanos(SNAPSHOT_RETRY_DELAY.toNanos());
  }

  @Override
  public StartLeaderElectionReplyProto startLeaderElection(StartLeaderElectionRequestProto request)
      throws IOException {
    RaftRequest.Builder header = peers.createRequest(RaftRequest.Kind.START_LEADER_ELECTION);
    return StartLeaderElectionReplyProto.parseFrom(
        peers
            .callPeer(getReceiver(request.getServerRequest()), header, request, WRITE_TIMEOUT)
            .payload());
  }

  private byte[] callFollower(NodeId peer, RaftRequest.Kind kind, MessageLite message)
      throws IOException {
    FollowerLink link = getLink(peer);
    long bootIdAtSend = link.getAnnouncedBootId();
    try {
      PeerClient.PeerReply reply =
          peers.callPeer(peer, peers.createRequest(kind), message, WRITE_TIMEOUT);
      link.acceptReply(reply.response(), bootIdAtSend);
      return reply.payload();
    } catch (InterruptedIOException interruption) {
      // The appender is stopping, and the link may already belong to its successor.
      throw interruption;
    } catch (IOException failure) {
      link.resetMatchIndex();
      link.delayRetry();
      throw failure;
    }
  }

  /**
   * Ratis takes a missing previous entry for index 0 instead of -1, and would let the follower
   * commit one entry that it has not compared with the leader's.
   */
  private static AppendEntriesRequestProto limitCommitIndex(AppendEntriesRequestProto request) {
    if (request.hasPreviousLog()) {
      return request;
    }
    long commitIndex = Math.min(request.getLeaderCommit(), request.getEntriesCount() - 1);
    return request.toBuilder().setLeaderCommit(commitIndex).build();
  }

  private static NodeId getReceiver(RaftRpcRequestProto request) {
    return new NodeId(request.getReplyId().toStringUtf8());
  }

  @Override
  public LogAppender newLogAppender(
      RaftServer.Division division, LeaderState leaderState, FollowerInfo follower) {
    LogAppender appender = LogAppender.newLogAppenderDefault(division, leaderState, follower);
    getLink(new NodeId(follower.getId().toString())).attachAppender(appender);
    return appender;
  }

  @Override
  public RaftServerRpc newRaftServerRpc(RaftServer server) {
    return this;
  }

  @Override
  public RpcType getRpcType() {
    return new RatisRpcType();
  }

  // The endpoints own the addresses and connections, so Ratis has none to manage.

  @Override
  public InetSocketAddress getInetSocketAddress() {
    return new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
  }

  @Override
  public void addRaftPeers(Collection<RaftPeer> newPeers) {}

  @Override
  public void start() {}

  @Override
  public void close() {}
}
