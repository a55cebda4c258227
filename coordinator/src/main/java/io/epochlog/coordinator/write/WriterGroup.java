package io.epochlog.coordinator.write;

import com.google.protobuf.ByteString;
import io.epochlog.coordinator.phase.PhasePlan;
import io.epochlog.coordinator.phase.PhaseTracker;
import io.epochlog.coordinator.phase.RejectionReason;
import io.epochlog.coordinator.phase.ReportResult;
import io.epochlog.coordinator.proto.ActorGroup;
import io.epochlog.coordinator.proto.CommitCheckpoint;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.rpc.VnodeRanges;
import io.epochlog.rpc.WriterPositionTracker;
import io.epochlog.rpc.proto.BlobExtent;
import io.epochlog.rpc.proto.PhaseId;
import io.epochlog.rpc.proto.PhaseKind;
import io.epochlog.rpc.proto.ReportPhaseRequest;
import io.epochlog.rpc.proto.VnodeCounts;
import io.epochlog.rpc.proto.WorkerIdentity;
import io.epochlog.rpc.proto.WriterAssignment;
import io.epochlog.rpc.proto.WriterId;
import io.epochlog.rpc.proto.WriterPosition;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The actors of one vnode range on one worker, from their start until they are fenced. They share a
 * generation, blobs and credit. Their first phase is their start, and then one segment follows for
 * each barrier. A phase finishes when exactly these actors have reported it.
 */
final class WriterGroup {
  /** The phase of one segment. A worker sends one report for all its actors. */
  static final class Segment {
    private final PhaseTracker tracker;
    private final List<ReportPhaseRequest> reports = new ArrayList<>();
    private ByteString encodedReports = ByteString.EMPTY;
    private long storedBytes;
    private OptionalLong verificationActiveNanos = OptionalLong.empty();

    private Segment(PhaseTracker tracker) {
      this.tracker = tracker;
    }

    private ReportResult recordReport(ReportPhaseRequest report) {
      ReportResult result = tracker.recordReport(report);
      if (result instanceof ReportResult.Accepted) {
        reports.add(report);
        // Serializing each report at its arrival overlaps with the wait for the others.
        encodedReports =
            encodedReports.concat(
                CommitCheckpoint.newBuilder().addReports(report).build().toByteString());
        VnodeCounts counts = report.getSegment().getCounts();
        for (int index = 0; index < counts.getStoredBytesCount(); index++) {
          storedBytes += counts.getStoredBytes(index);
        }
      }
      return result;
    }

    long getNumber() {
      return tracker.getPhase().getEpoch();
    }

    List<ReportPhaseRequest> getReports() {
      return Collections.unmodifiableList(reports);
    }

    /** Returns a serialized {@link CommitCheckpoint} with only {@link #getReports}. */
    ByteString getEncodedReports() {
      return encodedReports;
    }

    List<BlobExtent> listExtents() {
      return reports.stream()
          .flatMap(report -> report.getSegment().getExtentsList().stream())
          .toList();
    }

    long getStoredBytes() {
      return storedBytes;
    }

    boolean isSaturated() {
      return reports.stream().anyMatch(ReportPhaseRequest::getSaturated);
    }

    /** Returns the {@code activeNanos} of the first call. */
    long startVerification(long activeNanos) {
      if (verificationActiveNanos.isEmpty()) {
        verificationActiveNanos = OptionalLong.of(activeNanos);
      }
      return verificationActiveNanos.getAsLong();
    }
  }

  private final WriterAssignment assignment;
  private final VnodeRange vnodes;
  private final PhasePlan plan;
  private final WriterSession session;
  private final WriterPositionTracker position;
  private final long firstSegmentNumber;
  private final PhaseTracker startTracker;

  /** The segments that are not committed, by number. */
  private final NavigableMap<Long, Segment> segments = new TreeMap<>();

  private @Nullable PhaseTracker committedTracker;
  private long committedSegmentNumber;

  /** The phases of all segments through this one have finished. */
  private long finishedSegmentNumber;

  private boolean fenced;
  private @Nullable String failureCause;

  /**
   * Creates the group of {@code assignment}, which holds the log's last checkpoint.
   *
   * @param adopted whether the group has started under an earlier leader
   */
  WriterGroup(
      WorkerIdentity worker, WriterAssignment assignment, boolean adopted, long activeNanos) {
    PhaseId startPhase = assignment.getStartPhase();
    vnodes = VnodeRanges.fromMessage(assignment.getVnodes());
    plan =
        new PhasePlan(
            List.of(
                ActorGroup.newBuilder()
                    .setWorker(worker)
                    .addAllActors(assignment.getActorsList())
                    .build()),
            vnodes);
    session =
        new WriterSession(
            WriterId.newBuilder()
                .setLogId(startPhase.getLogId())
                .setGeneration(startPhase.getGeneration())
                .setWorker(worker)
                .build(),
            assignment.getSplitsCount(),
            activeNanos);
    position = new WriterPositionTracker(assignment);
    firstSegmentNumber = startPhase.getEpoch();
    committedSegmentNumber = firstSegmentNumber - 1;
    finishedSegmentNumber = committedSegmentNumber;
    startTracker = new PhaseTracker(startPhase, plan);
    if (adopted) {
      session.getCredit().markAdopted(assignment.getStartStoredBytes());
    }
    this.assignment =
        adopted
            ? assignment.toBuilder()
                .setAdopted(true)
                .clearSplits()
                .clearNextSequences()
                .clearStartStoredBytes()
                .build()
            : assignment;
  }

  WriterAssignment getAssignment() {
    return assignment;
  }

  WriterSession getSession() {
    return session;
  }

  long getGeneration() {
    return session.getId().getGeneration();
  }

  WorkerIdentity getWorker() {
    return session.getId().getWorker();
  }

  String getNodeId() {
    return getWorker().getNodeId();
  }

  VnodeRange getVnodes() {
    return vnodes;
  }

  boolean hasStarted() {
    return assignment.getAdopted() || startTracker.isComplete();
  }

  /** Returns whether the leader refuses this group's requests, and has to replace it. */
  boolean isFenced() {
    return fenced;
  }

  void markFenced() {
    fenced = true;
  }

  /** Makes the next check of {@link WriterFailureDetector} fail this group. */
  void recordFailure(String cause) {
    failureCause = cause;
  }

  Optional<String> findFailureCause() {
    return Optional.ofNullable(failureCause);
  }

  /** Returns the barrier that this group is sent after that of {@code barrierEpoch} was issued. */
  long limitBarrier(long barrierEpoch) {
    return hasStarted() && barrierEpoch >= firstSegmentNumber ? barrierEpoch : 0;
  }

  boolean hasReported(long barrierEpoch) {
    return barrierEpoch <= finishedSegmentNumber;
  }

  /** Returns the last barrier that this group's committed segments cover, or 0 before its first. */
  long findCoveredBarrier() {
    return committedTracker == null ? 0 : committedSegmentNumber;
  }

  long getFinishedSegmentNumber() {
    return finishedSegmentNumber;
  }

  /**
   * Returns the first phase through {@code barrierEpoch} that has not finished, if there is one.
   */
  @Nullable PhaseTracker findOpenPhase(long barrierEpoch) {
    if (!hasStarted()) {
      return startTracker;
    }
    return hasReported(barrierEpoch) ? null : getSegment(finishedSegmentNumber + 1).tracker;
  }

  /** Counts {@code report}. {@code barrierEpoch} is the last barrier that has been issued. */
  ReportResult recordReport(ReportPhaseRequest report, long barrierEpoch) {
    if (report.getPhase().getKind() != PhaseKind.CHECKPOINT) {
      return startTracker.recordReport(report);
    }
    // A writer repeats a report whose reply was lost, even after the checkpoint has committed.
    if (committedTracker != null && committedTracker.getPhase().equals(report.getPhase())) {
      return committedTracker.recordReport(report);
    }
    if (limitBarrier(barrierEpoch) <= committedSegmentNumber) {
      return new ReportResult.Rejected(RejectionReason.NO_OPEN_PHASE);
    }
    long number =
        Math.clamp(report.getPhase().getEpoch(), committedSegmentNumber + 1, barrierEpoch);
    ReportResult result = getSegment(number).recordReport(report);
    return tryFinishSegments() ? result : new ReportResult.Rejected(RejectionReason.WRONG_POSITION);
  }

  /**
   * Returns false if a segment does not start where the previous one has ended. A group is fenced
   * at the first finished segment that does not commit, so its first starts at the last checkpoint.
   */
  private boolean tryFinishSegments() {
    for (Segment next = segments.get(finishedSegmentNumber + 1);
        next != null && next.tracker.isComplete() && failureCause == null;
        next = segments.get(finishedSegmentNumber + 1)) {
      for (ReportPhaseRequest report : next.reports) {
        WriterPosition expected = position.advancePosition(report.getSegment());
        // The leader's warm-up names no start.
        if (report.hasStartPosition() && !report.getStartPosition().equals(expected)) {
          recordFailure(
              "the segment of %s does not start at the rows and offsets of the last checkpoint"
                  .formatted(getNodeId()));
          return false;
        }
      }
      finishedSegmentNumber++;
    }
    return true;
  }

  /** Returns a view of the finished segments that are above {@code number} and not committed. */
  Collection<Segment> listFinishedSegments(long number) {
    return segments
        .subMap(Math.min(number, finishedSegmentNumber), false, finishedSegmentNumber, true)
        .values();
  }

  /** Records that the segments through {@code last} have been committed. */
  void recordCommit(Segment last) {
    committedTracker = last.tracker;
    committedSegmentNumber = last.getNumber();
    segments.headMap(committedSegmentNumber, true).clear();
  }

  private Segment getSegment(long number) {
    return segments.computeIfAbsent(
        number,
        _ ->
            new Segment(
                new PhaseTracker(
                    startTracker.getPhase().toBuilder()
                        .setKind(PhaseKind.CHECKPOINT)
                        .setEpoch(number)
                        .build(),
                    plan)));
  }
}
