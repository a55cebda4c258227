package io.epochlog.coordinator.term;

import static io.epochlog.coordinator.state.Refusals.require;
import static java.util.Objects.requireNonNull;

import io.epochlog.coordinator.health.NodeHealth;
import io.epochlog.coordinator.plan.AvailableWorker;
import io.epochlog.coordinator.plan.ConnectionShares;
import io.epochlog.coordinator.plan.SinkTaskMemoryShares;
import io.epochlog.coordinator.proto.Command;
import io.epochlog.coordinator.proto.Plan;
import io.epochlog.coordinator.proto.WorkerRecord;
import io.epochlog.rpc.CoordinatorClient;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.NodeStatus;
import io.epochlog.rpc.proto.PollAssignmentsRequest;
import io.epochlog.rpc.proto.WorkerIdentity;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The workers' sessions, and which of the workers {@link NodeHealth} allows to be planned. */
public final class WorkerRegistry {
  /**
   * Live workers find a new leader within this time of each other, because each starts to search
   * this long after its last answer.
   */
  private static final Duration MAX_ARRIVAL_GAP =
      CoordinatorClient.Options.DEFAULT.leaderProbeDelay();

  private static final class Session {
    private final PollAssignmentsRequest firstPoll;
    private final @Nullable WorkerIdentity predecessor;

    private @Nullable Set<String> variableNames;
    private boolean up;
    private boolean left;

    private long pollCount;

    Session(PollAssignmentsRequest firstPoll, @Nullable WorkerIdentity predecessor) {
      this.firstPoll = firstPoll;
      this.predecessor = predecessor;
    }

    /**
     * Returns whether the process of {@code rival} replaces this one. A new leader has seen the
     * start of neither, but a dead process has only one poll in flight.
     */
    boolean yieldsTo(PollAssignmentsRequest rival) {
      return rival.getNewProcess()
          ? !rival.getWorker().equals(predecessor)
          : pollCount == 1 && !firstPoll.getNewProcess();
    }
  }

  private final Term term;
  private final CommandQueue commands;
  private final NodeHealth health;
  private final RebalanceLimiter rebalances;
  private final RestartWave restarts;
  private final Set<String> registeringNodeIds = new HashSet<>();
  private final SortedMap<String, Session> sessions = new TreeMap<>();
  private final SinkTaskMemoryShares sinkTaskMemoryShares = new SinkTaskMemoryShares();
  private final ConnectionShares connectionShares = new ConnectionShares();
  private List<AvailableWorker> availableWorkers = List.of();
  private long lastChangeActiveNanos;
  private List<String> drainingNodeIds = List.of();
  private long healthVersion;
  private long lastArrivalActiveNanos;
  private boolean sessionsChanged;
  private boolean areMostWorkersRestarting;

  /** Creates a registry that has heard from no worker. */
  public WorkerRegistry(Term term, CommandQueue commands) {
    this.term = term;
    this.commands = commands;
    health = term.getHealth();
    restarts = new RestartWave(term::getActiveNanos);
    rebalances = new RebalanceLimiter(term::getActiveNanos, term.getOptions().phaseTimeout());
  }

  /**
   * Records a heartbeat, and returns whether it is the first of a process. A new incarnation
   * replaces the old one at once.
   */
  public boolean recordPoll(PollAssignmentsRequest poll) {
    WorkerIdentity worker = poll.getWorker();
    Session session = sessions.get(worker.getNodeId());
    boolean isNewProcess = false;
    if (session == null || !session.firstPoll.getWorker().equals(worker)) {
      // Incarnations have no order. Refusing a process only while its rival is up means that a
      // delayed poll of a dead process cannot lock out the live one.
      require(
          session == null || !session.up || session.yieldsTo(poll),
          ErrorCode.FAILED_PRECONDITION,
          "another process runs as %s; give each worker its own node id",
          worker.getNodeId());
      isNewProcess = poll.getNewProcess();
      if (isNewProcess) {
        admitNewProcess(worker.getNodeId());
      }
      session = new Session(poll, session == null ? null : session.firstPoll.getWorker());
      sessions.put(worker.getNodeId(), session);
      lastArrivalActiveNanos = term.getActiveNanos();
    }
    session.pollCount++;
    health.recordHeartbeat(worker.getNodeId());
    if (poll.hasVariableNames()) {
      session.variableNames = Set.copyOf(poll.getVariableNames().getNamesList());
    }
    session.left |= poll.getLeaving();
    if (session.up == session.left) {
      session.up = !session.left;
      sessionsChanged = true;
      if (session.left || poll.getNewProcess() || hasHeartbeatsFromLiveWorkers()) {
        // The nodes that a new leader finds running are no event.
        term.recordEvent(worker.getNodeId() + (session.up ? " is up" : " has left"));
      }
    }
    registerWorker(poll);
    return isNewProcess;
  }

  /**
   * A process is warmed up first if jobs are running, and the other workers can carry them
   * meanwhile.
   */
  private void admitNewProcess(String nodeId) {
    if (isUp(nodeId)) {
      health.recordFailedWorker(nodeId, "its process has crashed");
    }
    restarts.recordNewProcess(nodeId);
    long otherCount =
        sessions.keySet().stream()
            .filter(id -> isEstablished(id) && !health.isExcluded(id))
            .count();
    boolean isRestart = term.getState().getWorkers().containsKey(nodeId);
    boolean isSpare =
        isRestart ? 2 * otherCount >= term.getState().getWorkers().size() : otherCount > 0;
    health.recordNewProcess(
        nodeId,
        isSpare
            && term.getState().getLogs().stream()
                .anyMatch(log -> !log.hasInputEnded() && log.getSaved().getTotalRows() > 0));
  }

  /** Returns whether {@code nodeId} responds, and precedes the latest wave of new processes. */
  private boolean isEstablished(String nodeId) {
    return isResponding(nodeId) && !restarts.containsNode(nodeId);
  }

  /** Workers that fall silent together stay up for a while, in case the leader is cut off. */
  private boolean isResponding(String nodeId) {
    return isUp(nodeId)
        && health.getSilence(nodeId).compareTo(term.getOptions().workerTimeout()) <= 0;
  }

  private void registerWorker(PollAssignmentsRequest poll) {
    String nodeId = poll.getWorker().getNodeId();
    WorkerRecord stored = term.getState().getWorkers().get(nodeId);
    boolean isStored = stored != null && stored.getFailureDomain().equals(poll.getFailureDomain());
    if (!isStored && registeringNodeIds.add(nodeId)) {
      commands
          .deferCommand(
              Command.newBuilder()
                  .setRegisterWorker(
                      WorkerRecord.newBuilder()
                          .setNodeId(nodeId)
                          .setFailureDomain(poll.getFailureDomain())))
          .whenComplete((_, _) -> registeringNodeIds.remove(nodeId));
    }
  }

  /** Marks silent workers as down and recomputes the available ones. */
  public void updateWorkers() {
    if (!health.isLeaderCutOff()) {
      sessions.forEach(this::checkHeartbeat);
    }
    int absentCount = (int) sessions.keySet().stream().filter(id -> !isResponding(id)).count();
    restarts.recordAbsentWorkers(absentCount);
    areMostWorkersRestarting =
        restarts.isOpen()
            && absentCount > 0
            && 2 * sessions.keySet().stream().filter(this::isEstablished).count() < sessions.size();
    List<String> draining = term.getState().getDrainingNodeIds();
    if (!sessionsChanged
        && healthVersion == health.getVersion()
        && draining.equals(drainingNodeIds)) {
      return;
    }
    sessionsChanged = false;
    healthVersion = health.getVersion();
    drainingNodeIds = draining;
    List<AvailableWorker> next =
        selectWorkerIds().stream().map(this::describeAvailableWorker).toList();
    if (!next.equals(availableWorkers)) {
      availableWorkers = next;
      lastChangeActiveNanos = term.getActiveNanos();
    }
  }

  private void checkHeartbeat(String nodeId, Session session) {
    Duration timeout = term.getOptions().workerTimeout();
    if (session.up && health.getSilence(nodeId).compareTo(timeout) > 0) {
      session.up = false;
      sessionsChanged = true;
      term.recordEvent(nodeId + " is down: no heartbeat for " + timeout.toMillis() + " ms");
      health.recordSilentWorker(nodeId);
    }
  }

  /**
   * Without a healthy worker in service, draining ones keep their work, or else excluded ones get
   * it.
   */
  private List<String> selectWorkerIds() {
    List<String> upIds = sessions.keySet().stream().filter(this::isUp).toList();
    List<String> inServiceIds =
        upIds.stream().filter(id -> !term.getState().isDraining(id)).toList();
    health.setUpWorkerIds(inServiceIds);
    return Stream.of(
            inServiceIds.stream().filter(id -> !health.isExcluded(id)).toList(),
            upIds.stream().filter(id -> !health.isExcluded(id)).toList(),
            inServiceIds)
        .filter(ids -> !ids.isEmpty())
        .findFirst()
        .orElse(upIds);
  }

  private AvailableWorker describeAvailableWorker(String nodeId) {
    PollAssignmentsRequest poll = requireNonNull(sessions.get(nodeId)).firstPoll;
    return new AvailableWorker(
        poll.getWorker(), poll.getProcessorCount(), poll.getSinkTaskMemoryBytes());
  }

  /** Returns the workers for a new plan, in node id order. */
  public List<AvailableWorker> getAvailableWorkers() {
    updateIfChanged();
    return availableWorkers;
  }

  /** Returns the number of available workers, which may be a tick old. */
  public int estimateAvailableCount() {
    return availableWorkers.size();
  }

  /** A verdict or a departure applies to the very next plan, and not only from the next tick. */
  private void updateIfChanged() {
    if (sessionsChanged || healthVersion != health.getVersion()) {
      updateWorkers();
    }
  }

  /** Returns the workers for a new plan of the log or sink {@code ownerId}, in node id order. */
  public List<AvailableWorker> getAvailableWorkers(String ownerId) {
    updateIfChanged();
    Set<String> excludedIds = health.getConnectors().getExcludedNodeIds(ownerId);
    if (excludedIds.isEmpty()) {
      return availableWorkers;
    }
    List<AvailableWorker> remaining =
        availableWorkers.stream()
            .filter(worker -> !excludedIds.contains(worker.identity().getNodeId()))
            .toList();
    return remaining.isEmpty() ? availableWorkers : remaining;
  }

  /** Returns whether the available workers have been the same for long enough to move actors. */
  public boolean areWorkersStable() {
    return term.hasElapsed(lastChangeActiveNanos, term.getOptions().rebalanceDelay());
  }

  /**
   * Returns whether the log {@code logId} is among the few that may move to further workers now.
   */
  public boolean tryAcquireRebalancePermit(String logId) {
    return rebalances.tryAcquirePermit(logId);
  }

  /** Records that all writers of a new generation of the log {@code logId} have started. */
  public void recordStartedWriters(String logId) {
    rebalances.recordStart(logId);
  }

  public SinkTaskMemoryShares getSinkTaskMemoryShares() {
    return sinkTaskMemoryShares;
  }

  public ConnectionShares getConnectionShares() {
    return connectionShares;
  }

  /** Returns whether the term is old enough for every live worker to have polled. */
  public boolean hasHeartbeatsFromLiveWorkers() {
    return term.hasElapsed(0, term.getOptions().workerTimeout());
  }

  /**
   * Returns whether {@code nodeId} is the only registered worker that has not polled in this term.
   */
  public boolean isLastUnknownWorker(String nodeId) {
    return !sessions.containsKey(nodeId)
        && sessions.size() + 1 == term.getState().getWorkers().size();
  }

  /**
   * Returns whether a worker of {@code plan} may be alive without having found this leader yet, or
   * most workers are about to return from a restart.
   */
  public boolean isWaitingForWorkers(Plan plan) {
    if (areMostWorkersRestarting
        && !plan.getGroupsList().stream().allMatch(group -> isUp(group.getWorker()))) {
      return true;
    }
    if (term.hasElapsed(0, NodeHealth.MASS_LOSS_TIMEOUT)) {
      return false;
    }
    long missingCount =
        plan.getGroupsList().stream()
            .map(group -> group.getWorker().getNodeId())
            .filter(id -> !sessions.containsKey(id))
            .distinct()
            .count();
    // Nodes stay with a deposed leader while it answers, and one with a bad link leaves it first.
    if (missingCount > 0
        && sessions.keySet().stream().allMatch(health::isExcluded)
        && !health.hasElapsedSinceFirstHeartbeat(term.getOptions().workerTimeout())) {
      return true;
    }
    boolean isMajorityKnown = sessions.size() > missingCount;
    boolean arrivalsHaveEnded =
        isMajorityKnown && term.hasElapsed(lastArrivalActiveNanos, MAX_ARRIVAL_GAP);
    return missingCount > 0
        && !arrivalsHaveEnded
        && (!hasHeartbeatsFromLiveWorkers() || missingCount >= NodeHealth.MIN_MASS_LOSS_COUNT);
  }

  /** Returns whether {@code worker} is up, and has not restarted. */
  public boolean isUp(WorkerIdentity worker) {
    Session session = sessions.get(worker.getNodeId());
    return session != null
        && session.up
        && session.firstPoll.getWorker().getIncarnation() == worker.getIncarnation();
  }

  /** Returns whether a worker named {@code nodeId} is up. */
  public boolean isUp(String nodeId) {
    Session session = sessions.get(nodeId);
    return session != null && session.up;
  }

  /** Returns whether the worker {@code nodeId} has yet to report its environment variables. */
  public boolean needsVariableNames(String nodeId) {
    Session session = sessions.get(nodeId);
    return session == null || session.variableNames == null;
  }

  /** Returns whether the term is old enough for every live worker to have polled twice. */
  public boolean hasVariableNamesOfLiveWorkers() {
    return term.hasElapsed(0, term.getOptions().workerTimeout().multipliedBy(2));
  }

  /** Returns whether a worker has reported the environment variable {@code name} in this term. */
  public boolean hasVariable(String name) {
    return sessions.values().stream()
        .anyMatch(session -> session.variableNames != null && session.variableNames.contains(name));
  }

  /** Forgets a worker. */
  public void removeWorker(String nodeId) {
    sessions.remove(nodeId);
    sessionsChanged = true;
  }

  /** Describes each worker that is registered or has polled in this term. */
  public List<NodeStatus.Builder> describeWorkers() {
    SortedMap<String, String> domainsByNodeId = new TreeMap<>();
    term.getState()
        .getWorkers()
        .forEach((nodeId, worker) -> domainsByNodeId.put(nodeId, worker.getFailureDomain()));
    sessions.forEach(
        (nodeId, session) -> domainsByNodeId.put(nodeId, session.firstPoll.getFailureDomain()));
    List<NodeStatus.Builder> statuses = new ArrayList<>();
    domainsByNodeId.forEach(
        (nodeId, domain) ->
            statuses.add(
                NodeStatus.newBuilder()
                    .setId(nodeId)
                    .setRole("worker")
                    .setState(isUp(nodeId) ? "up" : "down")
                    .setFailureDomain(domain)));
    return statuses;
  }
}
