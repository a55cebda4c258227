package io.epochlog.coordinator.phase;

/** Why a report does not count toward a phase. */
public enum RejectionReason {
  NO_OPEN_PHASE,
  WRONG_LOG_OR_SINK,
  WRONG_GENERATION,
  WRONG_KIND,
  WRONG_EPOCH,
  /** The rows were staged for another attempt to commit the same epoch. */
  WRONG_TASK,
  /** The segment does not start where its writer's previous segment ended. */
  WRONG_POSITION,
  NO_ACTORS,
  UNPLANNED_ACTOR,
  WRONG_WORKER,
  WRONG_INCARNATION,
  WRONG_VNODES,
  /** The report names an actor twice, or mixes actors that have reported with others. */
  REPEATED_ACTOR
}
