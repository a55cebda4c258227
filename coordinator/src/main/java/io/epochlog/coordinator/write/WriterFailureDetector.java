package io.epochlog.coordinator.write;

import com.google.common.collect.Maps;
import io.epochlog.coordinator.blobs.BlobNodeRegistry;
import io.epochlog.coordinator.blobs.BlobService;
import io.epochlog.coordinator.health.ConnectorUse;
import io.epochlog.coordinator.health.WriterMonitor;
import io.epochlog.coordinator.health.WriterSample;
import io.epochlog.coordinator.proto.BlobRecord;
import io.epochlog.coordinator.state.LogState;
import io.epochlog.coordinator.term.Term;
import io.epochlog.coordinator.term.WorkerRegistry;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.rpc.proto.PollWriterRequest;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Function;

/** Passes the writers' evidence to the health model, and decides which groups need a recovery. */
final class WriterFailureDetector {
  /** Groups that must be replaced. */
  record Failure(Collection<WriterGroup> groups, String cause) {}

  private record Arrival(long timeNanos, long storedBytes, boolean saturated) {}

  /** The start of all groups, or a barrier, until every group has reported it. */
  private static final class Phase {
    /** 0 for a start. */
    private final long epoch;

    private final Map<WriterGroup, Arrival> arrivals = new HashMap<>();
    private long startNanos;
    private OptionalLong deadlineStartActiveNanos = OptionalLong.empty();
    private boolean isMonitored;

    Phase(long epoch, long startNanos) {
      this.epoch = epoch;
      this.startNanos = startNanos;
    }
  }

  private final Term term;
  private final LogState log;
  private final WriterGroups groups;
  private final WorkerRegistry workers;
  private final BlobService blobs;
  private final BlobNodeRegistry blobNodes;
  private final WriterMonitor monitor;
  private final Map<WriterGroup, String> sourceErrors = new HashMap<>();

  /** The monitor follows the first. */
  private final Deque<Phase> phases = new ArrayDeque<>();

  private long previousStartNanos;

  WriterFailureDetector(
      Term term, LogState log, WriterGroups groups, WorkerRegistry workers, BlobService blobs) {
    this.term = term;
    this.log = log;
    this.groups = groups;
    this.workers = workers;
    this.blobs = blobs;
    blobNodes = blobs.getNodes();
    monitor = new WriterMonitor(term.getHealth(), term.getOptions().phaseTimeout());
  }

  /** Follows a new plan or an adoption, in which no group of this leader continues. */
  void recordNewPlan() {
    sourceErrors.clear();
    phases.clear();
    previousStartNanos = term.getLoop().getNanoTime();
    monitor.startGeneration(indexVnodes());
    if (!groups.isAdopted()) {
      phases.add(new Phase(0, previousStartNanos));
      advancePhases();
    }
  }

  /** Gives the open barrier a new deadline, after some groups were replaced. */
  void recordReplacement() {
    sourceErrors.keySet().removeIf(WriterGroup::isFenced);
    monitor.startGeneration(indexVnodes());
    long nextEpoch = log.getNextEpoch().value();
    phases.removeIf(phase -> phase.epoch != 0 && phase.epoch < nextEpoch);
    for (Phase phase : phases) {
      phase.arrivals.keySet().removeIf(WriterGroup::isFenced);
      if (phase.deadlineStartActiveNanos.isPresent()) {
        phase.deadlineStartActiveNanos = OptionalLong.of(term.getActiveNanos());
        phase.isMonitored = false;
        long delayNanos = term.getLoop().getNanoTime() - phase.startNanos;
        phase.startNanos += delayNanos;
        phase.arrivals.replaceAll(
            (_, arrival) ->
                new Arrival(
                    arrival.timeNanos() + delayNanos, arrival.storedBytes(), arrival.saturated()));
      }
    }
    advancePhases();
  }

  /** Records the barrier of {@code epoch}, whose segments end at {@code segmentEndNanos}. */
  void recordBarrier(long epoch, long segmentEndNanos) {
    phases.add(new Phase(epoch, segmentEndNanos));
  }

  /** Records that all actors of {@code group} have started. */
  void recordStart(WriterGroup group) {
    recordArrival(group, 0, new Arrival(term.getLoop().getNanoTime(), 0, false));
  }

  /** Records that the phase of {@code segment} has finished. */
  void recordSegment(WriterGroup group, WriterGroup.Segment segment) {
    recordArrival(
        group,
        segment.getNumber(),
        new Arrival(
            term.getLoop().getNanoTime(),
            segment.getStoredBytes(),
            segment.isSaturated() || hasUnreadSegment(group, segment)));
  }

  /**
   * Returns whether the source of {@code group} has more unread rows than {@code segment} holds.
   */
  private static boolean hasUnreadSegment(WriterGroup group, WriterGroup.Segment segment) {
    Collection<Long> unreadCounts =
        group.getSession().getLastPoll().getUnreadRowCountsMap().values();
    return !unreadCounts.isEmpty()
        && unreadCounts.stream().mapToDouble(Long::doubleValue).sum()
            > segment.getReports().stream()
                .flatMap(report -> report.getSegment().getCounts().getRowCountsList().stream())
                .mapToDouble(Number::doubleValue)
                .sum();
  }

  private void recordArrival(WriterGroup group, long epoch, Arrival arrival) {
    for (Phase phase : phases) {
      if (phase.epoch == epoch) {
        phase.arrivals.put(group, arrival);
        if (phase.isMonitored) {
          sampleWorker(phase, group.getNodeId());
        }
        if (phase.arrivals.size() == groups.countGroups()) {
          advancePhases();
        }
        return;
      }
    }
  }

  /** Records the error of a running writer. Rejected input would be rejected on any worker. */
  void recordPoll(WriterGroup group) {
    PollWriterRequest poll = group.getSession().getLastPoll();
    if (poll.getError().isEmpty() || poll.getInputRejected()) {
      sourceErrors.remove(group);
    } else {
      sourceErrors.put(group, poll.getError());
    }
  }

  /** Returns whether a worker of an adopted group may be alive without having found this leader. */
  boolean isWaitingForWorkers() {
    return groups.isAdopted() && workers.isWaitingForWorkers(log.getWriters().getPlan());
  }

  /**
   * Returns groups that must be replaced, and excludes the workers that are late.
   *
   * @param areReportsComplete whether the open epoch can commit without any further request
   */
  Optional<Failure> detectFailure(boolean areReportsComplete) {
    if (!groups.isPlanCurrent()) {
      return failAllGroups("a change of the job or a delayed command replaced the generation");
    }
    reportSourceErrors();
    advancePhases();
    Optional<Failure> recorded = failGroups(WriterGroup::findFailureCause);
    if (recorded.isPresent() || areReportsComplete || isWaitingForWorkers()) {
      return recorded;
    }
    return failGroups(this::checkSession)
        .or(this::detectFullDisks)
        .or(this::detectBlockedRepair)
        .or(this::checkDeadline);
  }

  /**
   * A checkpoint's deadline counts from the end of its segments, and not from its announcement.
   * After an adoption, it counts from the time at which the workers have found this leader.
   */
  private void advancePhases() {
    long nowNanos = term.getLoop().getNanoTime();
    for (Phase phase : phases) {
      if (phase.deadlineStartActiveNanos.isEmpty() && !isComplete(phase) && isWaitingForWorkers()) {
        phase.startNanos = Math.max(phase.startNanos, nowNanos);
      } else if (phase.deadlineStartActiveNanos.isEmpty()
          && (nowNanos >= phase.startNanos || isComplete(phase))) {
        phase.deadlineStartActiveNanos = OptionalLong.of(term.getActiveNanos());
      }
    }
    for (Phase first = phases.peek();
        first != null && first.deadlineStartActiveNanos.isPresent();
        first = phases.peek()) {
      if (!first.isMonitored) {
        startMonitoring(first);
      }
      if (!isComplete(first)) {
        return;
      }
      phases.remove();
    }
  }

  private void startMonitoring(Phase phase) {
    phase.isMonitored = true;
    if (phase.epoch != 0) {
      monitor.openCheckpoint(
          phase.startNanos - previousStartNanos, phase.deadlineStartActiveNanos.orElseThrow());
    }
    previousStartNanos = phase.startNanos;
    groups.listNodeIds().forEach(nodeId -> sampleWorker(phase, nodeId));
  }

  private boolean isComplete(Phase phase) {
    return phase.arrivals.size() == groups.countGroups();
  }

  /** A worker has reported once all its groups have. */
  private void sampleWorker(Phase phase, String nodeId) {
    long delayNanos = 0;
    long storedBytes = 0;
    boolean saturated = false;
    for (WriterGroup group : groups.listGroups(nodeId)) {
      Arrival arrival = phase.arrivals.get(group);
      if (arrival == null) {
        return;
      }
      delayNanos = Math.max(delayNanos, arrival.timeNanos() - phase.startNanos);
      storedBytes += arrival.storedBytes();
      saturated |= arrival.saturated();
    }
    monitor.recordReport(new WriterSample(nodeId, delayNanos, storedBytes, saturated));
  }

  private Optional<String> checkSession(WriterGroup group) {
    if (!workers.isUp(group.getWorker())) {
      return Optional.of(group.getNodeId() + " failed");
    }
    return term.hasElapsed(
            group.getSession().getLastPollActiveNanos(), term.getOptions().sessionTimeout())
        ? Optional.of("the writer on " + group.getNodeId() + " stopped polling")
        : Optional.empty();
  }

  private Optional<Failure> checkDeadline() {
    Phase phase = phases.peek();
    if (phase == null || !phase.isMonitored || groups.needsReplacement()) {
      return Optional.empty();
    }
    return monitor
        .checkDeadline(
            blobNodes.canPlaceBlobs()
                || (blobNodes.areDisksFull() && hasPhaseLasted(term.getOptions().phaseTimeout())))
        .flatMap(
            timeout ->
                failGroups(
                    group ->
                        timeout.nodeIds().contains(group.getNodeId())
                                && !phase.arrivals.containsKey(group)
                            ? Optional.of(timeout.cause())
                            : Optional.empty()));
  }

  /**
   * A segment that does not fit would keep its blobs open for ever, with the delivered rows in
   * them. A recovery closes them, and the next generation ends empty segments until it gets credit.
   */
  private Optional<Failure> detectFullDisks() {
    return hasPhaseLasted(term.getOptions().blobNodeTimeout())
            && blobNodes.areDisksFull()
            && !term.getState().getBlobs().listOpenBlobs(log).isEmpty()
        ? failAllGroups("the disks of the blob nodes are full")
        : Optional.empty();
  }

  private Optional<Failure> detectBlockedRepair() {
    if (!hasPhaseLasted(term.getOptions().blobNodeTimeout())) {
      return Optional.empty();
    }
    List<BlobRecord> blocked = blobs.listBlockedOpenBlobs(log);
    return failGroups(
        group ->
            blocked.stream()
                    .anyMatch(blob -> group.getVnodes().contains(blob.getVnodes().getStart()))
                ? Optional.of("an open blob has one replica left, and is closed for its repair")
                : Optional.empty());
  }

  private boolean hasPhaseLasted(Duration duration) {
    Phase phase = phases.peek();
    return phase != null
        && phase.deadlineStartActiveNanos.isPresent()
        && term.hasElapsed(phase.deadlineStartActiveNanos.getAsLong(), duration);
  }

  private Optional<Failure> failAllGroups(String cause) {
    return failGroups(_ -> Optional.of(cause));
  }

  /** Fails the live groups for which {@code findCause} has a result, and names the first cause. */
  private Optional<Failure> failGroups(Function<WriterGroup, Optional<String>> findCause) {
    Failure failure = null;
    for (WriterGroup group : groups.listGroups()) {
      Optional<String> cause = group.isFenced() ? Optional.empty() : findCause.apply(group);
      if (cause.isPresent()) {
        failure = failure == null ? new Failure(new ArrayList<>(), cause.orElseThrow()) : failure;
        failure.groups().add(group);
      }
    }
    return Optional.ofNullable(failure);
  }

  private Map<String, List<VnodeRange>> indexVnodes() {
    return Maps.toMap(
        groups.listNodeIds(),
        nodeId -> groups.listGroups(nodeId).stream().map(WriterGroup::getVnodes).toList());
  }

  /** Without blob nodes, a writer's error is that of its uploads. */
  private void reportSourceErrors() {
    if (!sourceErrors.isEmpty() && blobNodes.canPlaceBlobs()) {
      String logId = log.getId().toString();
      for (WriterGroup group : groups.listGroups()) {
        // A group may work only because its connections precede a fault of its worker.
        String error = sourceErrors.getOrDefault(group, "");
        if (!error.isEmpty()
            || groups.listGroups(group.getNodeId()).stream().noneMatch(sourceErrors::containsKey)) {
          term.getHealth()
              .getConnectors()
              .recordSourceState(
                  new ConnectorUse(logId, 0, group.getNodeId(), group.getVnodes()), error);
        }
      }
    }
  }
}
