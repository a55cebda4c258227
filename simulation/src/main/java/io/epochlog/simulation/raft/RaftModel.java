package io.epochlog.simulation.raft;

import com.google.common.collect.Comparators;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.epochlog.coordinator.consensus.RaftOptions;
import io.epochlog.coordinator.consensus.election.MemberState;
import io.epochlog.coordinator.consensus.election.RaftEngine;
import io.epochlog.coordinator.consensus.election.VoteGuard;
import io.epochlog.core.id.NodeId;
import io.epochlog.core.runtime.EventLoop;
import io.epochlog.rpc.proto.NodeCounts;
import io.epochlog.rpc.proto.RaftRequest;
import io.epochlog.simulation.model.Coverage;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Raft with a pre-vote and without snapshots, in place of Ratis, whose threads the simulator cannot
 * schedule. A leader appends an entry at each tick.
 */
final class RaftModel implements RaftEngine {
  private static final Logger LOG = LoggerFactory.getLogger(RaftModel.class);
  private static final Duration TICK_INTERVAL = Duration.ofMillis(200);
  private static final long TIMEOUT_NANOS = RaftOptions.DEFAULTS.getFallbackTimeout().toNanos();

  private enum RaftRole {
    FOLLOWER,
    CANDIDATE,
    LEADER
  }

  private record VoteRequest(RequestVoteRequestProto proto, long token) {}

  private record VoteReply(long term, boolean granted, long token) {}

  private record AppendRequest(
      long term, TermIndex previous, List<RaftDisk.Entry> entries, int committedCount) {}

  /** {@code entryCount} is the matched prefix, or after a mismatch the one to try next. */
  private record AppendReply(long term, boolean matched, int entryCount, long bootId) {}

  /** A leader's view of one boot of a follower. */
  private static final class Progress {
    int matchedCount;
    int sentCount;
    boolean callOpen;
    @Nullable Long bootId;
  }

  private final RaftGroupModel group;
  private final MemberProcess process;
  private final RaftDisk disk;
  private final VoteGuard voteGuard;
  private final EventLoop loop;
  private final List<NodeId> peers;
  private final Map<NodeId, Progress> progressByPeer = new TreeMap<>();
  private final Deque<Long> writeStartNanos = new ArrayDeque<>();
  private RaftRole role = RaftRole.FOLLOWER;

  private int committedCount;
  private int flushedCount;
  private long lastLeaderContactNanos;
  private long electionDeadlineNanos;

  RaftModel(RaftGroupModel group, MemberProcess process) {
    this.group = group;
    this.process = process;
    disk = process.host.disk;
    voteGuard = process.context.voteGuard();
    loop = process.context.loop();
    peers = process.context.membership().getPeers();
  }

  /** Starts as a follower that has used its vote in {@code term}. */
  void start(long term) {
    disk.term = term;
    disk.votedFor = process.host.id.value();
    lastLeaderContactNanos = loop.getNanoTime() - TIMEOUT_NANOS;
    resetElectionDeadline();
    runTick();
  }

  /** Returns whether this member has committed an entry of its own term as the leader. */
  boolean isLeading() {
    return role == RaftRole.LEADER && disk.getPosition(committedCount).getTerm() == disk.term;
  }

  /** Discards the acknowledgements of other boots of {@code peer}, also those in flight. */
  void recordPeerStart(NodeId peer, long bootId) {
    Progress progress = progressByPeer.get(peer);
    if (progress != null && !Objects.equals(progress.bootId, bootId)) {
      resetProgress(peer).bootId = bootId;
    }
  }

  CompletableFuture<Object> handleMessage(NodeId sender, Object message) {
    return message instanceof VoteRequest request
        ? handleVoteRequest(sender, request)
        : handleAppendRequest((AppendRequest) message);
  }

  @Override
  public MemberState readState() {
    return new MemberState(
        disk.term,
        role == RaftRole.LEADER,
        process.isCaughtUp(),
        disk.getLastEntry(),
        disk.committedEntry);
  }

  @Override
  public boolean isCandidate() {
    return role == RaftRole.CANDIDATE;
  }

  @Override
  public OptionalLong sampleWriteNanos() {
    return OptionalLong.of(
        writeStartNanos.isEmpty() ? 0 : loop.getNanoTime() - writeStartNanos.getFirst());
  }

  @Override
  public void startElection(long term) {
    runInTerm(
        term,
        RaftRole.FOLLOWER,
        () -> {
          role = RaftRole.CANDIDATE;
          disk.term++;
          disk.votedFor = process.host.id.value();
          resetElectionDeadline();
          writeDisk(() -> runInTerm(term + 1, RaftRole.CANDIDATE, () -> requestVotes(false)));
        });
  }

  @Override
  public NodeCounts getRegisteredNodeCounts() {
    return group.registeredNodeCounts;
  }

  @Override
  public CompletableFuture<?> prepareHandover() {
    group.world.recordCoverage(Coverage.SLOW_LEADER_REPLACED);
    return CompletableFuture.completedFuture(true);
  }

  @Override
  public void stepDown(long term) {
    runInTerm(term, RaftRole.LEADER, this::becomeFollower);
  }

  private void runInTerm(long term, RaftRole expectedRole, Runnable step) {
    process.scheduleStep(
        Duration.ZERO,
        () -> {
          if (disk.term == term && role == expectedRole) {
            step.run();
          }
        });
  }

  private void runTick() {
    process.scheduleStep(TICK_INTERVAL, this::runTick);
    if (role == RaftRole.LEADER) {
      appendEntry();
      peers.forEach(this::replicateEntries);
    } else if (loop.getNanoTime() - electionDeadlineNanos >= 0) {
      becomeFollower();
      requestVotes(true);
    }
  }

  private void resetElectionDeadline() {
    electionDeadlineNanos =
        loop.getNanoTime() + TIMEOUT_NANOS * group.world.getDraws().drawInt(100, 150) / 100;
  }

  private void becomeFollower() {
    role = RaftRole.FOLLOWER;
    progressByPeer.clear();
    resetElectionDeadline();
  }

  private void observeTerm(long term) {
    if (term > disk.term) {
      disk.term = term;
      disk.votedFor = "";
      becomeFollower();
    }
  }

  /** The disk changes at once, and only the messages that depend on it wait for the write. */
  private void writeDisk(Runnable onWritten) {
    long startNanos = loop.getNanoTime();
    writeStartNanos.add(startNanos);
    process.scheduleStep(
        process.host.writeDelay.plus(
            role == RaftRole.LEADER ? group.leaderWriteDelay : Duration.ZERO),
        () -> {
          writeStartNanos.remove(startNanos);
          onWritten.run();
        });
  }

  private CompletableFuture<Object> replyAfterWrite(Object reply) {
    CompletableFuture<Object> result = new CompletableFuture<>();
    writeDisk(() -> result.complete(reply));
    return result;
  }

  private void requestVotes(boolean isPreVote) {
    long term = disk.term;
    if (!voteGuard.reachesMinimumEntry(disk.getLastEntry())) {
      becomeFollower();
      return;
    }
    RequestVoteRequestProto proto =
        RequestVoteRequestProto.newBuilder()
            .setPreVote(isPreVote)
            .setCandidateTerm(term)
            .setCandidateLastEntry(disk.getLastEntry().toProto())
            .build();
    Multiset<Boolean> votes = HashMultiset.create(List.of(true));
    for (NodeId peer : peers) {
      VoteRequest request =
          new VoteRequest(proto, isPreVote ? 0 : voteGuard.getElectionToken(peer, term));
      process.callPeer(
          peer,
          RaftRequest.Kind.REQUEST_VOTE,
          request,
          VoteReply.class,
          reply -> {
            reply.ifPresent(received -> voteGuard.recordPeerToken(peer, received.token()));
            reply.map(VoteReply::term).ifPresent(this::observeTerm);
            boolean granted = reply.filter(VoteReply::granted).isPresent();
            if (votes.add(granted, 1) + 1 != group.getMajorityCount()) {
              return;
            }
            if (!isPreVote) {
              runInTerm(
                  term, RaftRole.CANDIDATE, granted ? this::becomeLeader : this::becomeFollower);
            } else if (granted) {
              startElection(term);
            }
          });
    }
  }

  private CompletableFuture<Object> handleVoteRequest(NodeId candidate, VoteRequest request) {
    RequestVoteRequestProto proto = request.proto();
    boolean granted = voteGuard.admitsCandidate(proto, request.token());
    if (proto.getPreVote()) {
      granted &=
          role != RaftRole.LEADER && loop.getNanoTime() - lastLeaderContactNanos >= TIMEOUT_NANOS;
    } else if (granted) {
      observeTerm(proto.getCandidateTerm());
      granted =
          proto.getCandidateTerm() == disk.term
              && List.of("", candidate.value()).contains(disk.votedFor);
    }
    granted &= TermIndex.valueOf(proto.getCandidateLastEntry()).compareTo(disk.getLastEntry()) >= 0;
    VoteReply reply = new VoteReply(disk.term, granted, voteGuard.getOwnToken());
    if (!granted || proto.getPreVote()) {
      return CompletableFuture.completedFuture(reply);
    }
    disk.votedFor = candidate.value();
    return replyAfterWrite(reply);
  }

  private void becomeLeader() {
    LOG.info("{} leads in term {}", process.host.id, disk.term);
    group.recordLeader(disk.term, process);
    role = RaftRole.LEADER;
    flushedCount = 0;
    peers.forEach(this::resetProgress);
    appendEntry();
    peers.forEach(this::replicateEntries);
  }

  private Progress resetProgress(NodeId peer) {
    Progress progress = new Progress();
    progress.sentCount = disk.entries.size();
    progressByPeer.put(peer, progress);
    return progress;
  }

  private void appendEntry() {
    long term = disk.term;
    disk.entries.add(new RaftDisk.Entry(term, group.world.getDraws().drawLong()));
    int entryCount = disk.entries.size();
    writeDisk(
        () ->
            runInTerm(
                term,
                RaftRole.LEADER,
                () -> {
                  flushedCount = Math.max(flushedCount, entryCount);
                  commitEntries();
                }));
  }

  private void replicateEntries(NodeId peer) {
    Progress progress = Objects.requireNonNull(progressByPeer.get(peer));
    if (!progress.callOpen) {
      progress.callOpen = true;
      AppendRequest request =
          new AppendRequest(
              disk.term,
              disk.getPosition(progress.sentCount),
              List.copyOf(disk.entries.subList(progress.sentCount, disk.entries.size())),
              committedCount);
      process.callPeer(
          peer,
          RaftRequest.Kind.APPEND_ENTRIES,
          request,
          AppendReply.class,
          reply -> {
            progress.callOpen = false;
            reply.ifPresent(received -> handleAppendReply(peer, progress, received));
          });
    }
  }

  private void handleAppendReply(NodeId peer, Progress progress, AppendReply reply) {
    observeTerm(reply.term());
    if (!progress.equals(progressByPeer.get(peer))) {
      return;
    }
    progress.bootId = reply.bootId();
    progress.sentCount = reply.entryCount();
    progress.matchedCount = reply.matched() ? reply.entryCount() : 0;
    commitEntries();
    if (progress.matchedCount < disk.entries.size()) {
      replicateEntries(peer);
    }
  }

  private void commitEntries() {
    int majorityMatchedCount =
        progressByPeer.values().stream()
            .mapToInt(progress -> progress.matchedCount)
            .sorted()
            .toArray()[group.hosts.size() - group.getMajorityCount()];
    int entryCount = Math.min(flushedCount, majorityMatchedCount);
    if (entryCount > committedCount && disk.getPosition(entryCount).getTerm() == disk.term) {
      group.recordCommit(process.host, committedCount, entryCount);
      advanceCommit(entryCount);
    }
  }

  private void advanceCommit(int entryCount) {
    committedCount = Math.max(committedCount, entryCount);
    disk.committedEntry = Comparators.max(disk.committedEntry, disk.getPosition(entryCount));
  }

  private CompletableFuture<Object> handleAppendRequest(AppendRequest request) {
    long bootId = process.context.bootId();
    observeTerm(request.term());
    if (request.term() < disk.term) {
      return CompletableFuture.completedFuture(new AppendReply(disk.term, false, 0, bootId));
    }
    becomeFollower();
    lastLeaderContactNanos = loop.getNanoTime();
    int entryCount = (int) request.previous().getIndex() + 1;
    if (entryCount > disk.entries.size()
        || !disk.getPosition(entryCount).equals(request.previous())) {
      return CompletableFuture.completedFuture(
          new AppendReply(disk.term, false, Math.min(committedCount, entryCount - 1), bootId));
    }
    for (RaftDisk.Entry entry : request.entries()) {
      if (entryCount < disk.entries.size() && disk.entries.get(entryCount).term() != entry.term()) {
        disk.entries.subList(entryCount, disk.entries.size()).clear();
      }
      if (entryCount++ == disk.entries.size()) {
        disk.entries.add(entry);
      }
    }
    advanceCommit(Math.min(request.committedCount(), entryCount));
    return replyAfterWrite(new AppendReply(disk.term, true, entryCount, bootId));
  }
}
