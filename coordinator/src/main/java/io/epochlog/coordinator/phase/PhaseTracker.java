package io.epochlog.coordinator.phase;

import io.epochlog.core.id.ActorId;
import io.epochlog.rpc.proto.Actor;
import io.epochlog.rpc.proto.PhaseId;
import io.epochlog.rpc.proto.ReportPhaseRequest;
import io.epochlog.rpc.proto.WorkerIdentity;
import java.util.BitSet;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Tracks one phase until exactly its planned actors have reported. Confined to the coordinator
 * thread.
 *
 * <p>A report carries one payload for all its actors, so it counts for all of them or for none.
 * Nothing removes an actor from the plan: a failure ends the generation of its group, and the phase
 * with it.
 */
public final class PhaseTracker {
  private final PhaseId phase;
  private final PhasePlan plan;
  private final BitSet reportedActors = new BitSet();

  /** Opens {@code phase}, with no reports. */
  public PhaseTracker(PhaseId phase, PhasePlan plan) {
    this.phase = phase;
    this.plan = plan;
  }

  /** Returns the identity of the phase. */
  public PhaseId getPhase() {
    return phase;
  }

  /** Counts {@code report} if its phase, worker incarnation, actors and ranges match the plan. */
  public ReportResult recordReport(ReportPhaseRequest report) {
    RejectionReason phaseMismatch = findPhaseMismatch(report);
    if (phaseMismatch != null) {
      return new ReportResult.Rejected(phaseMismatch);
    }
    if (report.getActorsCount() == 0) {
      return new ReportResult.Rejected(RejectionReason.NO_ACTORS);
    }
    BitSet actors = new BitSet();
    int alreadyReportedCount = 0;
    for (Actor actor : report.getActorsList()) {
      RejectionReason actorMismatch = findActorMismatch(report, actor);
      if (actorMismatch != null) {
        return new ReportResult.Rejected(actorMismatch);
      }
      actors.set(actor.getActorId());
      alreadyReportedCount += reportedActors.get(actor.getActorId()) ? 1 : 0;
    }
    if (alreadyReportedCount == report.getActorsCount()) {
      return new ReportResult.Duplicate();
    }
    if (alreadyReportedCount > 0 || actors.cardinality() != report.getActorsCount()) {
      return new ReportResult.Rejected(RejectionReason.REPEATED_ACTOR);
    }
    reportedActors.or(actors);
    return new ReportResult.Accepted();
  }

  /** Returns whether the reported set equals the planned set. */
  public boolean isComplete() {
    return reportedActors.cardinality() == plan.getActorCount();
  }

  /** Returns whether a report of {@code actor} has been counted. */
  public boolean hasReported(ActorId actor) {
    return reportedActors.get(actor.value());
  }

  /** Returns the planned actors that have not reported, with their workers. */
  public SortedMap<ActorId, WorkerIdentity> getMissingActors() {
    SortedMap<ActorId, WorkerIdentity> missing = new TreeMap<>();
    plan.getActorsById()
        .forEach(
            (id, actor) -> {
              if (!reportedActors.get(id)) {
                missing.put(new ActorId(id), actor.worker());
              }
            });
    return missing;
  }

  private @Nullable RejectionReason findPhaseMismatch(ReportPhaseRequest report) {
    PhaseId reported = report.getPhase();
    if (!reported.getLogId().equals(phase.getLogId())
        || !reported.getSinkId().equals(phase.getSinkId())) {
      return RejectionReason.WRONG_LOG_OR_SINK;
    }
    if (!hasGeneration(
        report,
        report.getActorsCount() == 0 ? null : plan.findActor(report.getActors(0).getActorId()))) {
      return RejectionReason.WRONG_GENERATION;
    }
    if (reported.getKindValue() != phase.getKindValue()) {
      return RejectionReason.WRONG_KIND;
    }
    return reported.getEpoch() == phase.getEpoch() ? null : RejectionReason.WRONG_EPOCH;
  }

  private boolean hasGeneration(ReportPhaseRequest report, PhasePlan.@Nullable PlannedActor actor) {
    return report.getPhase().getGeneration()
        == (actor == null || actor.generation() == 0 ? phase.getGeneration() : actor.generation());
  }

  private @Nullable RejectionReason findActorMismatch(ReportPhaseRequest report, Actor actor) {
    PhasePlan.PlannedActor planned = plan.findActor(actor.getActorId());
    if (planned == null) {
      return RejectionReason.UNPLANNED_ACTOR;
    }
    if (!hasGeneration(report, planned)) {
      return RejectionReason.WRONG_GENERATION;
    }
    WorkerIdentity worker = report.getWorker();
    if (!planned.worker().getNodeId().equals(worker.getNodeId())) {
      return RejectionReason.WRONG_WORKER;
    }
    if (planned.worker().getIncarnation() != worker.getIncarnation()) {
      return RejectionReason.WRONG_INCARNATION;
    }
    return planned.vnodes().equals(actor.getVnodes()) ? null : RejectionReason.WRONG_VNODES;
  }
}
