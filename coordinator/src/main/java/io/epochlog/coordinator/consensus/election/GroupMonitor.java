package io.epochlog.coordinator.consensus.election;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import io.epochlog.coordinator.consensus.Membership;
import io.epochlog.coordinator.consensus.PeerClient;
import io.epochlog.coordinator.consensus.RaftOptions;
import io.epochlog.coordinator.consensus.ratis.MemberContext;
import io.epochlog.core.id.NodeId;
import io.epochlog.core.runtime.EventLoop;
import io.epochlog.rpc.Endpoint;
import io.epochlog.rpc.NodeRuntime;
import io.epochlog.rpc.Reply;
import io.epochlog.rpc.RequestHandler;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.proto.DelaySummary;
import io.epochlog.rpc.proto.Empty;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.LeadershipMove;
import io.epochlog.rpc.proto.MemberReport;
import io.epochlog.rpc.proto.NodeCounts;
import io.epochlog.rpc.proto.ProbeLeaderRequest;
import io.epochlog.rpc.proto.RaftMemberState;
import io.epochlog.rpc.proto.RaftRequest;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.Response;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Exchanges {@link MemberReport}s with the peers, starts elections and ends a degraded leadership.
 * Thread-safe.
 *
 * <p>Raft's own heartbeats wait for fsyncs, so their timeouts are long and only a fallback. Reports
 * have their own loop and connections and touch no disk. A member without a connected leader
 * nominates one, and a member that a majority nominates starts an election. That replaces the
 * pre-vote, and needs no random delay.
 */
public final class GroupMonitor {
  private static final Logger LOG = LoggerFactory.getLogger(GroupMonitor.class);

  /** Just below the shortest {@link TickRate#STEADY} tick. It is doubled between two followers. */
  private static final long REPORT_INTERVAL_NANOS = Duration.ofMillis(130).toNanos();

  /** After this silence of a leader its followers send reports too, and so see a refusal. */
  private static final long LATE_REPORT_NANOS = Duration.ofMillis(200).toNanos();

  /** A peer that starts sends its own reports, so connecting to a dead one is not urgent. */
  private static final long RECONNECT_NANOS = Duration.ofMillis(500).toNanos();

  private static final long WORKER_SILENCE_NANOS = Duration.ofMillis(250).toNanos();
  private static final long LAST_ENTRY_TIMEOUT_NANOS = Duration.ofMillis(200).toNanos();
  private static final Duration REPORT_TIMEOUT = Duration.ofSeconds(2);

  /** Follow each periodic report, so that a loss of 3% shows within a second or two. */
  private static final int EXTRA_ROUND_TRIP_COUNT = 3;

  private final Membership membership;
  private final PeerClient peers;
  private final PaddedReportSender paddedReports;
  private final EventLoop loop;
  private final RaftEngine engine;
  private final VoteGuard voteGuard;
  private final RandomGenerator random;
  private final MemberSampler sampler;
  private final long electionTimeoutNanos;
  private final ImmutableMap<NodeId, PeerSession> sessions;
  private final ProbeCounter probingNodes = new ProbeCounter(Duration.ofMillis(500));
  private final ProbeCounter searchingNodes = new ProbeCounter(Duration.ofMillis(500));
  private final ProbeCounter reachedNodes = new ProbeCounter(Duration.ofMillis(100));
  private final WorkerHeartbeats heartbeats = new WorkerHeartbeats();
  private @Nullable LeaderMonitor leaderMonitor;
  private MemberReport ownReport = MemberReport.getDefaultInstance();
  private MemberReport broadcastReport = MemberReport.getDefaultInstance();
  private MemberReport lastLeaderReport = MemberReport.getDefaultInstance();
  private String moveDescription = "";
  private long term = -1;
  private long resignedTerm = -1;
  private long surveyStartActiveNanos = -1;
  private long termChangeNanos;
  private long lastLeaderNanos;
  private long electionStartNanos;
  private long lastMajorityActiveNanos;
  private TickRate tickRate = TickRate.ALERT;
  private boolean stopped;
  private long lastWorkerHeartbeatActiveNanos;
  private volatile long surveyNumber;

  /** Creates a monitor that sends its reports through a new endpoint of {@code runtime}. */
  public GroupMonitor(
      MemberContext context,
      NodeRuntime runtime,
      RaftEngine engine,
      CpuMeter cpu,
      Duration electionTimeout) {
    Endpoint endpoint = runtime.createEndpoint("raft-reports");
    // The reports are small, but the TLS handshake is not.
    endpoint.enableSmallSegmentFallback();
    this.engine = engine;
    membership = context.membership();
    voteGuard = context.voteGuard();
    peers = new PeerClient(context, endpoint);
    paddedReports = new PaddedReportSender(context, runtime);
    loop = endpoint.getLoop();
    random = runtime.createRandom();
    sampler = new MemberSampler(context.loop(), engine, cpu, runtime.getProcessorCount());
    electionTimeoutNanos = electionTimeout.toNanos();
    sessions = Maps.toMap(membership.getPeers(), _ -> new PeerSession());
    termChangeNanos =
        loop.getNanoTime() - RaftOptions.FALLBACK_TIMEOUT_FACTOR * electionTimeoutNanos;
    electionStartNanos = termChangeNanos;
  }

  /** Starts the reports, once the member has joined. */
  public void start() {
    long dueNanos = loop.getNanoTime();
    loop.execute(() -> runTick(dueNanos));
  }

  /** Ends the reports and the elections. */
  public synchronized void stop() {
    stopped = true;
  }

  /** Records the report in {@code request}, and returns this member's. */
  public synchronized MemberReport exchangeReports(RaftRequest request) {
    NodeId peer = new NodeId(request.getSenderId());
    if (request.hasRoundTripMs()) {
      getSession(peer)
          .getRoundTrips()
          .recordDelay(loop.getNanoTime(), TimeUnit.MILLISECONDS.toNanos(request.getRoundTripMs()));
    }
    recordReport(peer, request.getBootId(), request.getReport());
    return ownReport.toBuilder().setPadding(request.getReport().getPadding()).build();
  }

  /** Returns a handler that counts the probes for {@code coordinator} and announces surveys. */
  public RequestHandler observeRequests(RequestHandler coordinator) {
    return (request, payload) -> {
      if (request.hasProbeLeader()) {
        recordProbe(request.getProbeLeader());
      } else if (surveyNumber != 0) {
        recordHeartbeat(request);
      }
      if (request.getProbeLeader().getSurvey()) {
        payload.release();
        return CompletableFuture.completedFuture(
            new Reply(Response.newBuilder().setEmpty(Empty.getDefaultInstance()).build()));
      }
      CompletableFuture<Reply> reply = coordinator.handleRequest(request, payload);
      if (request.hasPollAssignments()) {
        String workerId = request.getPollAssignments().getWorker().getNodeId();
        heartbeats.recordHeartbeat(workerId, loop.getNanoTime(), reply);
      }
      return request.hasPollAssignments() || request.hasBlobHeartbeat()
          ? reply.thenApply(this::announceSurvey)
          : reply;
    };
  }

  /** Returns why {@code member} is degraded, if it is and this member leads. */
  public synchronized Optional<String> findEvidence(NodeId member) {
    return leaderMonitor == null ? Optional.empty() : leaderMonitor.findEvidence(member);
  }

  /** Describes the move that made this member the leader, if one did. */
  public synchronized Optional<String> describeMove() {
    updateState();
    return moveDescription.isEmpty() ? Optional.empty() : Optional.of(moveDescription);
  }

  /** Returns the follower that should lead when this leader stops. */
  public synchronized Optional<NodeId> findSuccessor() {
    return LeadershipPolicy.chooseSuccessor(listConnectedPeers()).map(NodeId::new);
  }

  /**
   * Returns how long a candidate waits for a vote. After a split vote it waits this long for a
   * member whose disk has stalled, so the timeout is short at first and doubles with each election.
   */
  public synchronized Duration getVoteTimeout() {
    MemberState state = engine.readState();
    int failedElectionCount = Math.clamp(state.term() - state.lastEntry().getTerm() - 1, 0, 3);
    return Duration.ofNanos(getTimeoutNanos() << failedElectionCount)
        .plusMillis(3L * ownReport.getDiskDelay().getPeakMs());
  }

  /** Returns the last report of {@code peer}, if the link works in both directions. */
  public synchronized Optional<MemberReport> findReport(NodeId peer) {
    return Optional.of(getSession(peer)).filter(this::isConnected).map(PeerSession::getReport);
  }

  /** Returns the time since the last report of {@code peer}. */
  public synchronized Duration getReportAge(NodeId peer) {
    return Duration.ofNanos(getSession(peer).getReportAgeNanos(sampler.getActiveNanos()));
  }

  private Reply announceSurvey(Reply reply) {
    long number = surveyNumber;
    return number == 0
        ? reply
        : new Reply(reply.response().toBuilder().setSurveyNumber(number).build(), reply.payload());
  }

  /** A busy leader answers a survey's probes too late, so it counts the heartbeats that arrive. */
  private synchronized void recordHeartbeat(Request request) {
    if (!ownReport.getLoopDelayed()
        && ownReport.getCpuPercent() < LeadershipPolicy.BUSY_CPU_PERCENT) {
      return;
    }
    ProbeLeaderRequest.Builder sender = ProbeLeaderRequest.newBuilder();
    if (request.hasPollAssignments()) {
      sender.setWorkerId(request.getPollAssignments().getWorker().getNodeId());
    } else if (request.hasBlobHeartbeat()) {
      sender.setBlobNodeId(request.getBlobHeartbeat().getNode().getNodeId());
    }
    reachedNodes.recordProbe(sampler.getActiveNanos(), sender.build());
  }

  private synchronized void recordProbe(ProbeLeaderRequest probe) {
    if (!probe.getSurvey()) {
      probingNodes.recordProbe(sampler.getActiveNanos(), probe);
    }
    if (probe.getPreviousAnswered() && !probe.getSurvey()) {
      searchingNodes.recordProbe(sampler.getActiveNanos(), probe);
    }
    if (probe.getPreviousAnswered()) {
      reachedNodes.recordProbe(sampler.getActiveNanos(), probe);
    }
  }

  private synchronized void runTick(long dueNanos) {
    if (stopped) {
      return;
    }
    long nowNanos = loop.getNanoTime();
    sampler.takeSamples(dueNanos, leaderMonitor != null || tickRate != TickRate.STEADY);
    if (heartbeats.takeActivity() || leaderMonitor == null) {
      lastWorkerHeartbeatActiveNanos = sampler.getActiveNanos();
    }
    if (surveyNumber != 0) {
      heartbeats.countLateWorkers(nowNanos, reachedNodes, sampler.getActiveNanos());
    }
    List<MemberReport> members = updateState();
    boolean hasMajority = members.size() >= membership.getMajorityCount();
    sampler.recordOutage(!hasMajority || nowNanos - dueNanos >= electionTimeoutNanos);
    if (hasMajority || leaderMonitor == null) {
      lastMajorityActiveNanos = sampler.getActiveNanos();
    }
    if (leaderMonitor != null && !sessions.isEmpty()) {
      checkLeadership(leaderMonitor, members);
    }
    sendReports();
    long delayNanos = tickRate.drawIntervalNanos(random);
    loop.schedule(Duration.ofNanos(delayNanos), () -> runTick(nowNanos + delayNanos));
  }

  private void checkLeadership(LeaderMonitor monitor, List<MemberReport> members) {
    if (monitor.checkMembers(members)) {
      updateState();
    }
    surveyNumber = ownReport.getSurveyNumber();

    for (PeerSession session : sessions.values()) {
      if (isConnected(session)
          && session.getReport().getNetworkDelay().getPeakMs()
              < LeadershipPolicy.MIN_DELAY_MILLIS) {
        monitor.recordRoundTrips(ownReport, session.getRoundTrips().getRecentMillis());
      }
    }
    if (members.stream()
        .anyMatch(member -> member.getState().getLeader() && member.getState().getTerm() > term)) {
      resignLeadership("another member leads in a higher term");
    } else if (sampler.getActiveNanos() - lastMajorityActiveNanos >= electionTimeoutNanos) {
      resignLeadership("no majority responds");
    } else if (monitor.shouldResign()) {
      resignLeadership("it is degraded");
    }
  }

  /** The peers learn of it at once, even if a stalled disk keeps Raft from stepping down. */
  private void resignLeadership(String reason) {
    LOG.warn("{} steps down: {}", membership.self(), reason);
    resignedTerm = term;
    engine.stepDown(term);
    updateState();
  }

  /** Renews this member's report, and returns it followed by those of the connected peers. */
  private List<MemberReport> updateState() {
    if (stopped) {
      return List.of(ownReport);
    }
    List<MemberReport> members = listConnectedPeers();
    MemberReport.Builder report = createReport();
    members.addFirst(report.build());
    Optional<MemberReport> leader =
        members.stream()
            .filter(member -> member.getState().getLeader() && member.getState().getTerm() >= term)
            .filter(member -> leaderMonitor != null || !hasStalledLink(member))
            .findFirst();
    tickRate = leader.map(this::chooseTickRate).orElse(TickRate.ALERT);
    if (leader.isPresent()) {
      long number = leader.get().getSurveyNumber();
      if (number != 0
          && number != lastLeaderReport.getSurveyNumber()
          && lastLeaderReport.hasState()) {
        surveyStartActiveNanos = sampler.getActiveNanos();
      }
      lastLeaderReport = leader.get();
      lastLeaderNanos = loop.getNanoTime();
      if (leaderMonitor == null
          && lastLeaderReport.getCpuDelay().getSustainedMs()
              >= LeadershipPolicy.getMinDelayMillis(lastLeaderReport)) {
        sampler.probeProcessor();
      }
    } else if (report.getCandidate() || mayNominate(report.getState())) {
      members.set(0, report.setNomineeId(membership.self().value()).build());
      members.set(0, report.setNomineeId(nominateMember(members)).build());
    }
    ownReport = members.getFirst();
    return members;
  }

  private boolean hasStalledLink(MemberReport leader) {
    DelaySummary link = getSession(new NodeId(leader.getMemberId())).getRoundTrips().getSummary();
    return ownReport.getHeardIdsCount() >= membership.getMajorityCount()
        && LeadershipPolicy.isLinkStalled(ownReport, link, loop.getNanoTime() - termChangeNanos);
  }

  /**
   * A new term shows an election in progress, which gets one timeout to finish. After a
   * resignation, the last entry may still be on its way, and a successor without it would lose the
   * election.
   */
  private boolean mayNominate(RaftMemberState state) {
    boolean awaitsEntry =
        lastLeaderReport.getMove().getSuccessorId().equals(membership.self().value())
            && state.getLastEntry().getIndex()
                < lastLeaderReport.getState().getLastEntry().getIndex()
            && loop.getNanoTime() - lastLeaderNanos < LAST_ENTRY_TIMEOUT_NANOS;
    return !awaitsEntry && loop.getNanoTime() - termChangeNanos >= electionTimeoutNanos;
  }

  private TickRate chooseTickRate(MemberReport leader) {
    if (leader.getFastSampling()) {
      return TickRate.FAST_SAMPLING;
    }
    boolean delayed =
        leaderMonitor != null
            ? Math.max(leader.getDiskDelay().getPeakMs(), leader.getCpuDelay().getPeakMs())
                >= LeadershipPolicy.MIN_DELAY_MILLIS / 2
            : getSession(new NodeId(leader.getMemberId())).getSilenceNanos(sampler.getActiveNanos())
                >= LATE_REPORT_NANOS;
    boolean searched = !ownReport.getProbingNodes().equals(NodeCounts.getDefaultInstance());
    return delayed || searched || leader.hasMove() || leader.getSurveyNumber() != 0
        ? TickRate.ALERT
        : TickRate.STEADY;
  }

  private String nominateMember(List<MemberReport> members) {
    String self = membership.self().value();
    // After a resignation, the members that have not learned of it yet are about to.
    boolean resigned =
        members.stream()
            .anyMatch(member -> member.hasMove() && member.getState().getTerm() == term);
    List<MemberReport> voters =
        members.stream().filter(member -> resigned || !member.getNomineeId().isEmpty()).toList();
    Optional<String> nominee =
        LeadershipPolicy.chooseNominee(voters, membership.getMajorityCount());
    long nominationCount =
        voters.stream().filter(voter -> voter.getNomineeId().equals(self)).count();
    if (nominee.equals(Optional.of(self))
        && nominationCount >= membership.getMajorityCount()
        && loop.getNanoTime() - electionStartNanos >= electionTimeoutNanos) {
      electionStartNanos = loop.getNanoTime();
      engine.startElection(term);
    }
    return nominee.orElse(self);
  }

  private MemberReport.Builder createReport() {
    MemberState state = engine.readState();
    boolean leading = state.leader() && state.term() != resignedTerm;
    updateRole(state.term(), leading);
    long activeNanos = sampler.getActiveNanos();
    MemberReport.Builder report =
        MemberReport.newBuilder()
            .setMemberId(membership.self().value())
            .setSequenceNumber(ownReport.getSequenceNumber() + 1)
            .setState(state.toMessage().toBuilder().setLeader(leading))
            .setRequiredEntry(
                MemberState.convertPosition(voteGuard.raiseToMinimumEntry(state.lastEntry())))
            .setVoteToken(voteGuard.getOwnToken())
            .setCandidate(
                engine.isCandidate()
                    && loop.getNanoTime() - termChangeNanos
                        < RaftOptions.FALLBACK_TIMEOUT_FACTOR * electionTimeoutNanos)
            .setDegraded(lastLeaderReport.getDegradedIdsList().contains(membership.self().value()))
            .setNetworkDelay(summarizeLinks())
            .setWorkersSilent(activeNanos - lastWorkerHeartbeatActiveNanos >= WORKER_SILENCE_NANOS)
            .setProbingNodes(probingNodes.countNodes(activeNanos))
            .setSearchingNodes(searchingNodes.countNodes(activeNanos));
    // No probe expires during a survey, and a member that joins during one takes no part in it.
    if (surveyStartActiveNanos >= 0) {
      report.setReachedNodes(reachedNodes.countNodes(surveyStartActiveNanos));
    }
    sessions.forEach(
        (peer, session) -> {
          if (session.getSilenceNanos(activeNanos) < getTimeoutNanos()) {
            report.addHeardIds(peer.value());
          }
        });
    sampler.describeMember(report);
    if (leaderMonitor != null) {
      leaderMonitor.describeLeader(report);
    } else if (term == resignedTerm && ownReport.hasMove()) {
      report.setMove(ownReport.getMove());
    }
    return report;
  }

  private void updateRole(long newTerm, boolean leading) {
    if (newTerm != term || !leading) {
      leaderMonitor = null;
      surveyNumber = 0;
    }
    if (newTerm != term && term >= 0) {
      termChangeNanos = loop.getNanoTime();
      searchingNodes.clearProbes();
      probingNodes.clearProbes();
    }
    term = newTerm;
    if (leading && leaderMonitor == null) {
      LeadershipMove move = lastLeaderReport.getMove();
      leaderMonitor = new LeaderMonitor(engine, sampler, move.getDelayMs(), random);
      moveDescription =
          lastLeaderReport.hasMove()
              ? lastLeaderReport.getMemberId() + " gave up the leadership: " + move.getReason()
              : "";
    }
  }

  /** Returns the delays of the link that this member would wait for to reach a majority. */
  private DelaySummary summarizeLinks() {
    List<DelaySummary> links =
        sessions.values().stream()
            .filter(this::isConnected)
            .map(session -> session.getRoundTrips().getSummary())
            .toList();
    return DelayWindow.summarizeFastest(links, membership.getMajorityCount() - 1);
  }

  /**
   * Returns the election timeout, which grows while even the best links of this member are slow.
   */
  private long getTimeoutNanos() {
    long peakNanos = TimeUnit.MILLISECONDS.toNanos(ownReport.getNetworkDelay().getPeakMs());
    return electionTimeoutNanos + 2 * Math.min(peakNanos, electionTimeoutNanos);
  }

  private boolean isConnected(PeerSession session) {
    return session.getDisconnectedNanos(sampler.getActiveNanos()) < getTimeoutNanos();
  }

  private List<MemberReport> listConnectedPeers() {
    return sessions.values().stream()
        .filter(this::isConnected)
        .map(PeerSession::getReport)
        .collect(Collectors.toCollection(ArrayList::new));
  }

  private PeerSession getSession(NodeId peer) {
    return Objects.requireNonNull(sessions.get(peer));
  }

  private void recordReport(NodeId peer, long bootId, MemberReport report) {
    PeerSession session = getSession(peer);
    boolean canWaitForTick =
        tickRate != TickRate.ALERT
            && isConnected(session)
            && !differsUrgently(report, session.getReport());
    session.recordReport(
        sampler.interpolateActiveNanos(tickRate.getIntervalNanos()),
        bootId,
        report,
        membership.self());
    voteGuard.recordPeerToken(peer, session.getReport().getVoteToken());
    if (report.hasMove() && report.getState().getTerm() >= lastLeaderReport.getState().getTerm()) {
      lastLeaderReport = report;
    }
    if (!canWaitForTick) {
      updateState();
    }
    if (differsUrgently(ownReport, broadcastReport)) {
      loop.execute(this::sendReports);
    }
  }

  private static boolean differsUrgently(MemberReport report, MemberReport previous) {
    return !report.getNomineeId().equals(previous.getNomineeId())
        || report.getState().getLeader() != previous.getState().getLeader()
        || report.getSurveyNumber() != previous.getSurveyNumber()
        || report.hasMove() != previous.hasMove();
  }

  /** A leader measures its links, because its server's loop would add the load to each sample. */
  private synchronized void sendReports() {
    boolean broadcasting = differsUrgently(ownReport, broadcastReport);
    broadcastReport = ownReport;
    sessions.forEach(
        (peer, session) -> {
          boolean measuring =
              leaderMonitor != null
                  || (!session.getReport().getState().getLeader()
                      && membership.self().compareTo(peer) < 0);
          int factor = leaderMonitor != null || session.getReport().getState().getLeader() ? 1 : 2;
          // The active time stops while the server's loop is busy, but a refusal arrives on this
          // one.
          boolean late =
              session.getSilenceNanos(sampler.getActiveNanos()) >= factor * LATE_REPORT_NANOS
                  || (leaderMonitor == null && ownReport.getLoopDelayed());
          boolean due =
              (measuring || late)
                  && session.getNanosSinceSend(loop.getNanoTime())
                      >= (session.isRefusing() ? RECONNECT_NANOS : factor * REPORT_INTERVAL_NANOS);
          boolean sampling =
              measuring
                  && tickRate == TickRate.FAST_SAMPLING
                  && !late
                  && !session.hasOpenRoundTrip();
          session.sampleOpenRoundTrip(loop.getNanoTime());
          if (!stopped && (broadcasting || due || sampling)) {
            session.recordSend(loop.getNanoTime());
            sendReport(peer, measuring && isConnected(session), due ? EXTRA_ROUND_TRIP_COUNT : 0);
          }
        });
  }

  private void sendReport(NodeId peer, boolean measuring, int extraCount) {
    PeerSession session = getSession(peer);
    long sendNanos = loop.getNanoTime();
    RaftRequest.Builder request =
        peers.createRequest(RaftRequest.Kind.GET_TERM).setReport(ownReport);
    if (measuring) {
      session.startRoundTrip(sendNanos);
      session.reportRoundTrips(request);
    }
    if (measuring && extraCount == EXTRA_ROUND_TRIP_COUNT) {
      session.startRoundTrip(sendNanos);
      paddedReports
          .sendReport(peer, ownReport, REPORT_TIMEOUT)
          .whenComplete((_, _) -> finishRoundTrip(session, sendNanos));
    }
    peers
        .queryPeer(peer, request, REPORT_TIMEOUT)
        .whenComplete(
            (response, failure) -> {
              synchronized (this) {
                if (measuring) {
                  finishRoundTrip(session, sendNanos);
                }
                if (failure == null) {
                  recordReport(peer, response.getBootId(), response.getReport());
                  if (measuring && extraCount > 0 && !stopped && !ownReport.getLoopDelayed()) {
                    sendReport(peer, isConnected(session), extraCount - 1);
                  }
                } else if (RpcException.convertFailure(failure).getCode()
                    == ErrorCode.UNAVAILABLE) {
                  session.recordRefusal();
                  updateState();
                }
              }
            });
  }

  private synchronized void finishRoundTrip(PeerSession session, long sendNanos) {
    session.finishRoundTrip(loop.getNanoTime(), sendNanos);
  }
}
