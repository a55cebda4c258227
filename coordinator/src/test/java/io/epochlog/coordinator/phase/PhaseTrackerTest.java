package io.epochlog.coordinator.phase;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.coordinator.proto.ActorGroup;
import io.epochlog.coordinator.proto.Plan;
import io.epochlog.core.id.ActorId;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.rpc.VnodeRanges;
import io.epochlog.rpc.proto.Actor;
import io.epochlog.rpc.proto.PhaseId;
import io.epochlog.rpc.proto.PhaseKind;
import io.epochlog.rpc.proto.ReportPhaseRequest;
import io.epochlog.rpc.proto.WorkerIdentity;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class PhaseTrackerTest {
  private static final int ACTOR_COUNT = 400;
  private static final int VNODE_COUNT = 4096;
  private static final WorkerIdentity WORKER =
      WorkerIdentity.newBuilder().setNodeId("worker-0").setIncarnation(7).build();

  @ParameterizedTest
  @EnumSource(names = {"CHECKPOINT", "RECOVERY", "RESCALE", "END_OF_INPUT", "SINK_COMMIT"})
  void staysOpenAfterTheWrongFourHundredReports(PhaseKind kind) {
    PhaseTracker tracker = createTracker(kind);
    for (int id = 0; id < ACTOR_COUNT - 4; id++) {
      assertThat(tracker.recordReport(createReport(kind, id).build()))
          .isEqualTo(new ReportResult.Accepted());
    }
    ReportPhaseRequest.Builder oldGeneration = createReport(kind, 397);
    oldGeneration.getPhaseBuilder().setGeneration(2);
    ReportPhaseRequest.Builder oldIncarnation = createReport(kind, 398);
    oldIncarnation.getWorkerBuilder().setIncarnation(6);
    ReportPhaseRequest.Builder unplanned = createReport(kind, 399);
    unplanned.getActorsBuilder(0).setActorId(ACTOR_COUNT);

    assertThat(tracker.recordReport(createReport(kind, 0).build()))
        .isEqualTo(new ReportResult.Duplicate());
    assertRejected(tracker, oldGeneration, RejectionReason.WRONG_GENERATION);
    assertRejected(tracker, oldIncarnation, RejectionReason.WRONG_INCARNATION);
    assertRejected(tracker, unplanned, RejectionReason.UNPLANNED_ACTOR);

    assertThat(tracker.getMissingActors().keySet())
        .extracting(ActorId::value)
        .containsExactly(396, 397, 398, 399);
    for (int id = ACTOR_COUNT - 4; id < ACTOR_COUNT; id++) {
      assertThat(tracker.isComplete()).isFalse();
      tracker.recordReport(createReport(kind, id).build());
    }
    assertThat(tracker.isComplete()).isTrue();
  }

  @Test
  void rejectsReportThatDiffersFromThePlanInAnyField() {
    PhaseTracker tracker = createTracker(PhaseKind.CHECKPOINT);
    Map<RejectionReason, Consumer<ReportPhaseRequest.Builder>> changes =
        Map.of(
            RejectionReason.WRONG_LOG_OR_SINK, report -> report.getPhaseBuilder().setSinkId("sink"),
            RejectionReason.WRONG_KIND,
                report -> report.getPhaseBuilder().setKind(PhaseKind.RESCALE),
            RejectionReason.WRONG_EPOCH, report -> report.getPhaseBuilder().setEpoch(11),
            RejectionReason.WRONG_WORKER, report -> report.getWorkerBuilder().setNodeId("worker-1"),
            RejectionReason.WRONG_VNODES,
                report -> report.getActorsBuilder(0).getVnodesBuilder().setEnd(1),
            RejectionReason.NO_ACTORS, ReportPhaseRequest.Builder::clearActors,
            RejectionReason.REPEATED_ACTOR, report -> report.addActors(createActor(0)));
    changes.forEach(
        (reason, change) -> {
          ReportPhaseRequest.Builder report = createReport(PhaseKind.CHECKPOINT, 0);
          change.accept(report);
          assertRejected(tracker, report, reason);
        });
    assertThat(tracker.getMissingActors()).hasSize(ACTOR_COUNT);
  }

  @Test
  void countsNoActorOfABatchThatRepeatsAnEarlierReport() {
    PhaseTracker tracker = createTracker(PhaseKind.CHECKPOINT);
    tracker.recordReport(createReport(PhaseKind.CHECKPOINT, 0).build());

    assertRejected(
        tracker,
        createReport(PhaseKind.CHECKPOINT, 1).addActors(createActor(0)),
        RejectionReason.REPEATED_ACTOR);
    assertThat(tracker.getMissingActors()).containsKey(new ActorId(1));
  }

  @Test
  void refusesPlanThatLeavesVnodesUncovered() {
    Plan plan =
        Plan.newBuilder().addGroups(ActorGroup.newBuilder().addActors(createActor(0))).build();

    assertThatThrownBy(() -> new PhasePlan(plan, VNODE_COUNT))
        .hasMessage("the plan covers 10 of 4096 vnodes");
  }

  private static void assertRejected(
      PhaseTracker tracker, ReportPhaseRequest.Builder report, RejectionReason reason) {
    assertThat(tracker.recordReport(report.build())).isEqualTo(new ReportResult.Rejected(reason));
  }

  private static PhaseTracker createTracker(PhaseKind kind) {
    ActorGroup.Builder group = ActorGroup.newBuilder().setWorker(WORKER);
    IntStream.range(0, ACTOR_COUNT).forEach(id -> group.addActors(createActor(id)));
    return new PhaseTracker(
        createReport(kind, 0).getPhase(),
        new PhasePlan(Plan.newBuilder().addGroups(group).build(), VNODE_COUNT));
  }

  private static ReportPhaseRequest.Builder createReport(PhaseKind kind, int actorId) {
    return ReportPhaseRequest.newBuilder()
        .setPhase(PhaseId.newBuilder().setLogId("log").setKind(kind).setGeneration(3).setEpoch(12))
        .setWorker(WORKER)
        .addActors(createActor(actorId));
  }

  private static Actor createActor(int id) {
    return Actor.newBuilder()
        .setActorId(id)
        .setVnodes(VnodeRanges.toMessage(new VnodeRange(0, VNODE_COUNT).getPart(id, ACTOR_COUNT)))
        .build();
  }
}
