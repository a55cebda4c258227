package io.epochlog.coordinator.read;

import com.google.protobuf.ByteString;
import io.epochlog.coordinator.phase.PhasePlan;
import io.epochlog.coordinator.phase.PhaseTracker;
import io.epochlog.coordinator.phase.RejectionReason;
import io.epochlog.coordinator.phase.ReportResult;
import io.epochlog.coordinator.proto.ActorGroup;
import io.epochlog.coordinator.state.SinkState;
import io.epochlog.rpc.proto.Actor;
import io.epochlog.rpc.proto.CommitTask;
import io.epochlog.rpc.proto.PhaseId;
import io.epochlog.rpc.proto.ReportPhaseRequest;
import io.epochlog.rpc.proto.StageTask;
import io.epochlog.rpc.proto.StagedRows;
import io.epochlog.rpc.proto.TableProgressMessage;
import io.epochlog.rpc.proto.TruncationPoints;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/** One {@code SINK_COMMIT} phase: the lanes of a coordinated sink stage a range of epochs. */
final class StagePhase {
  private final long taskId;
  private final SinkState sink;
  private final PhaseTracker tracker;
  private final boolean countOnly;
  private final SortedMap<Integer, StagedRows> resultsByFirstActorId = new TreeMap<>();

  StagePhase(long taskId, SinkState sink, PhaseId phase, boolean countOnly) {
    this.taskId = taskId;
    this.sink = sink;
    this.tracker = sink.getReaders().createTracker(phase);
    this.countOnly = countOnly;
  }

  PhaseTracker getTracker() {
    return tracker;
  }

  boolean isCountOnly() {
    return countOnly;
  }

  /** Returns the task of {@code lane}, which has no action after the report. */
  CommitTask createTask(ActorGroup lane) {
    if (resultsByFirstActorId.containsKey(lane.getActors(0).getActorId())) {
      return CommitTask.getDefaultInstance();
    }
    return CommitTask.newBuilder()
        .setTaskId(taskId)
        .setStage(
            StageTask.newBuilder()
                .setPhase(tracker.getPhase())
                .setStart(sink.getTruncationPoints(PhasePlan.getGroupRange(lane)))
                .setCountOnly(countOnly))
        .build();
  }

  /**
   * Counts a report. Two phases of a generation can end at the same epoch and start at different
   * ones, so the task id must match too.
   */
  ReportResult recordReport(ReportPhaseRequest report) {
    StagedRows staged = report.getStaged();
    if (report.getPhase().equals(tracker.getPhase()) && staged.getTaskId() != taskId) {
      return new ReportResult.Rejected(RejectionReason.WRONG_TASK);
    }
    if (!coversReportedActors(report)) {
      return new ReportResult.Rejected(RejectionReason.WRONG_VNODES);
    }
    ReportResult result = tracker.recordReport(report);
    if (result instanceof ReportResult.Accepted) {
      resultsByFirstActorId.put(report.getActors(0).getActorId(), staged);
    }
    return result;
  }

  /** Returns the position of all vnodes after the range. Requires a complete phase. */
  TruncationPoints getEnd() {
    TruncationPoints.Builder end = TruncationPoints.newBuilder();
    // Merging appends the lists and keeps the last range's end.
    resultsByFirstActorId.values().forEach(staged -> end.mergeFrom(staged.getEnd()));
    end.getVnodesBuilder().setStart(0);
    return end.build();
  }

  /** Returns the progress of a table that has committed the range. Requires a complete phase. */
  TableProgressMessage computeProgress() {
    return sink.computeTableProgress(tracker.getPhase().getEpoch(), getEnd());
  }

  List<ByteString> listDescriptions() {
    return resultsByFirstActorId.values().stream().map(StagedRows::getDescription).toList();
  }

  private static boolean coversReportedActors(ReportPhaseRequest report) {
    TruncationPoints end = report.getStaged().getEnd();
    int nextVnode = end.getVnodes().getStart();
    for (Actor actor : report.getActorsList()) {
      if (actor.getVnodes().getStart() != nextVnode) {
        return false;
      }
      nextVnode = actor.getVnodes().getEnd();
    }
    int vnodeCount = nextVnode - end.getVnodes().getStart();
    return nextVnode == end.getVnodes().getEnd()
        && end.getEpochsCount() == vnodeCount
        && end.getNextSequencesCount() == vnodeCount
        && end.getStoredBytesCount() == vnodeCount;
  }
}
