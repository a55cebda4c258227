package io.epochlog.coordinator.write;

import io.epochlog.coordinator.blobs.BlobNodeRegistry;
import io.epochlog.coordinator.blobs.BlobService;
import io.epochlog.coordinator.health.ConnectorUse;
import io.epochlog.coordinator.health.WriterMonitor;
import io.epochlog.coordinator.health.WriterSample;
import io.epochlog.coordinator.phase.PhasePlan;
import io.epochlog.coordinator.proto.ActorGroup;
import io.epochlog.coordinator.state.LogState;
import io.epochlog.coordinator.term.Term;
import io.epochlog.coordinator.term.WorkerRegistry;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.rpc.proto.PollWriterRequest;
import io.epochlog.rpc.proto.ReportPhaseRequest;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;

/** Passes the writers' evidence to the health model, and decides when they need a recovery. */
final class WriterFailureDetector {
  private final Term term;
  private final LogState log;
  private final WorkerRegistry workers;
  private final BlobService blobs;
  private final BlobNodeRegistry blobNodes;
  private final WriterMonitor monitor;
  private final Map<String, String> sourceErrors = new HashMap<>();
  private Map<String, VnodeRange> writers = Map.of();
  private long generationNumber;
  private long phaseStartNanos;

  WriterFailureDetector(Term term, LogState log, WorkerRegistry workers, BlobService blobs) {
    this.term = term;
    this.log = log;
    this.workers = workers;
    this.blobs = blobs;
    blobNodes = blobs.getNodes();
    monitor =
        new WriterMonitor(
            term.getHealth(), log.getId().toString(), term.getOptions().phaseTimeout());
  }

  /** Records that a checkpoint has opened, whose writers cut at {@code segmentEndNanos}. */
  void recordBarrier(long segmentEndNanos) {
    followGeneration();
    monitor.openCheckpoint(segmentEndNanos - phaseStartNanos);
    phaseStartNanos = segmentEndNanos;
  }

  /** Records a report that the open phase has accepted. */
  void recordReport(ReportPhaseRequest report) {
    followGeneration();
    monitor.recordReport(
        new WriterSample(
            report.getWorker().getNodeId(),
            term.getLoop().getNanoTime() - phaseStartNanos,
            PendingCheckpoint.sumStoredBytes(report),
            report.getSaturated()));
  }

  /** Records the error of a running writer. Rejected input would be rejected on any worker. */
  void recordPoll(PollWriterRequest poll) {
    followGeneration();
    String nodeId = poll.getWriter().getWorker().getNodeId();
    if (poll.getError().isEmpty() || poll.getInputRejected()) {
      sourceErrors.remove(nodeId);
    } else {
      sourceErrors.put(nodeId, poll.getError());
    }
  }

  /**
   * Returns why {@code current} must be replaced, and excludes the workers that are late.
   *
   * @param isWaitingForWorkers whether live workers may not have found this leader yet
   */
  Optional<String> detectFailure(WriterGeneration current, boolean isWaitingForWorkers) {
    if (current.getNumber() != log.getWriters().getGeneration().value()) {
      return Optional.of("a change of the job or a delayed command replaced the generation");
    }
    followGeneration();
    reportSourceErrors();
    if (current.areReportsComplete() || isWaitingForWorkers) {
      return Optional.empty();
    }
    return workers
        .findFailedWorker(log.getWriters().getPlan())
        .map(nodeId -> nodeId + " failed")
        .or(
            () ->
                current
                    .getSessions()
                    .findSilentWriter()
                    .map(nodeId -> "the writer on " + nodeId + " stopped polling"))
        .or(() -> detectFullDisks(current))
        .or(() -> detectBlockedRepair(current))
        .or(
            () ->
                monitor.checkDeadline(
                    blobNodes.canPlaceBlobs()
                        || (blobNodes.areDisksFull()
                            && current.hasPhaseLasted(term.getOptions().phaseTimeout()))));
  }

  /**
   * A segment that does not fit would keep its blobs open for ever, with the delivered rows in
   * them. A recovery closes them, and the next generation cuts empty epochs until it gets credit.
   */
  private Optional<String> detectFullDisks(WriterGeneration current) {
    return current.hasPhaseLasted(term.getOptions().blobNodeTimeout())
            && blobNodes.areDisksFull()
            && !term.getState().getBlobs().listOpenBlobs(log).isEmpty()
        ? Optional.of("the disks of the blob nodes are full")
        : Optional.empty();
  }

  private Optional<String> detectBlockedRepair(WriterGeneration current) {
    return current.hasPhaseLasted(term.getOptions().blobNodeTimeout())
            && !blobs.listBlockedOpenBlobs(log).isEmpty()
        ? Optional.of("an open blob has one replica left, and is closed for its repair")
        : Optional.empty();
  }

  private void followGeneration() {
    if (generationNumber != log.getWriters().getGeneration().value()) {
      generationNumber = log.getWriters().getGeneration().value();
      writers = new LinkedHashMap<>();
      for (ActorGroup group : log.getWriters().getPlan().getGroupsList()) {
        writers.put(group.getWorker().getNodeId(), PhasePlan.getGroupRange(group));
      }
      sourceErrors.clear();
      phaseStartNanos = term.getLoop().getNanoTime();
      monitor.startGeneration(writers);
    }
  }

  /** Without blob nodes, a writer's error is that of its uploads. */
  private void reportSourceErrors() {
    if (!sourceErrors.isEmpty() && blobNodes.canPlaceBlobs()) {
      String logId = log.getId().toString();
      writers.forEach(
          (nodeId, vnodes) ->
              term.getHealth()
                  .getConnectors()
                  .recordSourceState(
                      new ConnectorUse(logId, 0, nodeId, vnodes),
                      sourceErrors.getOrDefault(nodeId, "")));
    }
  }
}
