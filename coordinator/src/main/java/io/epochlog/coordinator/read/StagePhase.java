package io.epochlog.coordinator.read;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import io.epochlog.coordinator.phase.PhasePlan;
import io.epochlog.coordinator.phase.PhaseTracker;
import io.epochlog.coordinator.phase.RejectionReason;
import io.epochlog.coordinator.phase.ReportResult;
import io.epochlog.coordinator.proto.ActorGroup;
import io.epochlog.coordinator.state.sink.SinkState;
import io.epochlog.core.id.ActorId;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.rpc.VnodeRanges;
import io.epochlog.rpc.proto.Actor;
import io.epochlog.rpc.proto.CommitTask;
import io.epochlog.rpc.proto.PhaseId;
import io.epochlog.rpc.proto.ReportPhaseRequest;
import io.epochlog.rpc.proto.StagedRows;
import io.epochlog.rpc.proto.TableProgressMessage;
import io.epochlog.rpc.proto.TruncationPoints;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * One {@code SINK_COMMIT} phase: the sink tasks of a coordinated sink stage a range of epochs.
 *
 * <p>Staged rows outlive their sink task, so they are kept by vnode range when sink tasks move. The
 * actors of the new plan then stage what is missing, and an actor counts as reported once all its
 * vnodes are staged.
 */
final class StagePhase {
  private final long taskId;
  private final SinkState sink;
  private final TruncationPoints start;
  private final boolean countOnly;
  private final SortedMap<Integer, StagedRows> resultsByFirstVnode = new TreeMap<>();
  private final BitSet stagedVnodes = new BitSet();
  private PhaseTracker tracker;

  StagePhase(
      long taskId, SinkState sink, PhaseId phase, TruncationPoints start, boolean countOnly) {
    this.taskId = taskId;
    this.sink = sink;
    this.start = start;
    this.countOnly = countOnly;
    tracker = sink.getReaders().createTracker(phase);
  }

  PhaseTracker getTracker() {
    return tracker;
  }

  TruncationPoints getStart() {
    return start;
  }

  boolean isCountOnly() {
    return countOnly;
  }

  boolean isComplete() {
    return tracker.isComplete();
  }

  /** Waits for the actors of the sink's current generation, unless the phase is complete. */
  void adoptPlan() {
    if (!isComplete()) {
      tracker = createTracker();
    }
  }

  /**
   * Returns a task for the first vnodes of {@code sinkTask} that are not staged, unless the sink
   * task has reported.
   */
  Optional<CommitTask> createTask(ActorGroup sinkTask, int maxVnodeCount) {
    if (isComplete()
        || sinkTask.getActorsList().stream()
            .allMatch(actor -> tracker.hasReported(new ActorId(actor.getActorId())))) {
      return Optional.empty();
    }
    VnodeRange owned = PhasePlan.getGroupRange(sinkTask);
    int first = Math.min(stagedVnodes.nextClearBit(owned.start()), owned.end());
    int nextStaged = stagedVnodes.nextSetBit(first);
    int end =
        Ints.min(owned.end(), first + maxVnodeCount, nextStaged < 0 ? owned.end() : nextStaged);
    CommitTask.Builder task = CommitTask.newBuilder().setTaskId(taskId);
    task.getStageBuilder()
        .setPhase(tracker.getPhase())
        .addAllActors(sinkTask.getActorsList())
        .setCountOnly(countOnly)
        .getStartBuilder()
        .setVnodes(VnodeRanges.toMessage(new VnodeRange(first, end)))
        .addAllEpochs(start.getEpochsList().subList(first, end))
        .addAllNextSequences(start.getNextSequencesList().subList(first, end))
        .addAllStoredBytes(start.getStoredBytesList().subList(first, end));
    return Optional.of(task.build());
  }

  /**
   * Counts a report. Two phases of a generation can end at the same epoch and start at different
   * ones, so the task id must match too.
   */
  ReportResult recordReport(ReportPhaseRequest report) {
    StagedRows staged = report.getStaged();
    ReportResult result = createTracker().recordReport(report);
    if (result instanceof ReportResult.Rejected) {
      return result;
    }
    if (staged.getTaskId() != taskId) {
      return new ReportResult.Rejected(RejectionReason.WRONG_TASK);
    }
    if (!isWithinReportedActors(report)) {
      return new ReportResult.Rejected(RejectionReason.WRONG_VNODES);
    }
    VnodeRange vnodes = VnodeRanges.fromMessage(staged.getEnd().getVnodes());
    if (isComplete() || !stagedVnodes.get(vnodes.start(), vnodes.end()).isEmpty()) {
      return new ReportResult.Duplicate();
    }
    if (!vnodes.isEmpty()) {
      stagedVnodes.set(vnodes.start(), vnodes.end());
      resultsByFirstVnode.put(vnodes.start(), staged);
    }
    int firstMissing =
        stagedVnodes.nextClearBit(report.getActorsList().getFirst().getVnodes().getStart());
    return firstMissing < report.getActorsList().getLast().getVnodes().getEnd()
        ? result
        : tracker.recordReport(report);
  }

  /** Returns the position of all vnodes after the range. Requires a complete phase. */
  TruncationPoints getEnd() {
    TruncationPoints.Builder end = TruncationPoints.newBuilder();
    // Merging appends the lists and keeps the last range's end.
    resultsByFirstVnode.values().forEach(staged -> end.mergeFrom(staged.getEnd()));
    end.getVnodesBuilder().setStart(0);
    checkState(
        end.getEpochsCount() == start.getEpochsCount(),
        "%s of %s vnodes are staged",
        end.getEpochsCount(),
        start.getEpochsCount());
    return end.build();
  }

  /** Returns the progress of a table that has committed the range. Requires a complete phase. */
  TableProgressMessage computeProgress() {
    return sink.computeTableProgress(tracker.getPhase().getEpoch(), getEnd());
  }

  List<ByteString> listDescriptions() {
    return resultsByFirstVnode.values().stream().map(StagedRows::getDescription).toList();
  }

  private PhaseTracker createTracker() {
    return sink.getReaders()
        .createTracker(
            tracker.getPhase().toBuilder()
                .setGeneration(sink.getReaders().getGeneration().value())
                .build());
  }

  private static boolean isWithinReportedActors(ReportPhaseRequest report) {
    TruncationPoints end = report.getStaged().getEnd();
    int firstVnode = report.getActors(0).getVnodes().getStart();
    int nextVnode = firstVnode;
    for (Actor actor : report.getActorsList()) {
      if (actor.getVnodes().getStart() != nextVnode) {
        return false;
      }
      nextVnode = actor.getVnodes().getEnd();
    }
    int vnodeCount = end.getVnodes().getEnd() - end.getVnodes().getStart();
    return firstVnode <= end.getVnodes().getStart()
        && end.getVnodes().getEnd() <= nextVnode
        && end.getEpochsCount() == vnodeCount
        && end.getNextSequencesCount() == vnodeCount
        && end.getStoredBytesCount() == vnodeCount;
  }
}
