package io.epochlog.coordinator.state.external;

import static io.epochlog.coordinator.state.Refusals.createError;
import static io.epochlog.coordinator.state.Refusals.require;

import io.epochlog.coordinator.phase.PhasePlan;
import io.epochlog.coordinator.phase.PhaseTracker;
import io.epochlog.coordinator.proto.Plan;
import io.epochlog.coordinator.state.LogState;
import io.epochlog.rpc.VnodeRanges;
import io.epochlog.rpc.proto.Actor;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.ExternalCheckpoint;
import io.epochlog.rpc.proto.PhaseId;
import io.epochlog.rpc.proto.PhaseKind;
import io.epochlog.rpc.proto.ReportPhaseRequest;
import io.epochlog.rpc.proto.StagedCutMessage;
import java.util.List;

/** Checks that an outside engine's checkpoint has exactly one segment for each vnode. */
final class SegmentCoverage {
  private SegmentCoverage() {}

  /** The plan comes from the stored attempts, and the reports from the engine's checkpoint. */
  static void checkCoverage(LogState log, ExternalCheckpoint checkpoint, List<Attempt> committing) {
    Plan.Builder plan = Plan.newBuilder();
    for (int i = 0; i < committing.size(); i++) {
      Attempt attempt = committing.get(i);
      plan.addGroupsBuilder()
          .setWorker(attempt.getWriter().getWorker())
          .addActorsBuilder()
          .setActorId(i)
          .setVnodes(VnodeRanges.toMessage(attempt.getVnodes()));
    }
    PhaseId.Builder phase =
        PhaseId.newBuilder()
            .setLogId(log.getId().toString())
            .setKind(PhaseKind.CHECKPOINT)
            .setEpoch(checkpoint.getId().getEpoch());
    PhaseTracker tracker;
    try {
      tracker =
          new PhaseTracker(
              phase.build(), new PhasePlan(plan.build(), log.getSpec().getVnodeCount()));
    } catch (IllegalArgumentException invalid) {
      throw createError(
          ErrorCode.INVALID_ARGUMENT,
          "epoch %d needs exactly one segment for each vnode: %s",
          phase.getEpoch(),
          String.valueOf(invalid.getMessage()));
    }
    for (int i = 0; i < committing.size(); i++) {
      StagedCutMessage segment = checkpoint.getSegments(i);
      tracker.recordReport(
          ReportPhaseRequest.newBuilder()
              .setPhase(phase.setLogId(segment.getWriter().getLogId()))
              .setWorker(segment.getWriter().getWorker())
              .addActors(Actor.newBuilder().setActorId(i).setVnodes(segment.getVnodes()))
              .build());
    }
    require(
        tracker.isComplete(),
        ErrorCode.INVALID_ARGUMENT,
        "segments %s of epoch %d do not match the writers that staged them",
        tracker.getMissingActors().keySet(),
        phase.getEpoch());
  }
}
