package io.epochlog.coordinator.state.sink;

import static io.epochlog.coordinator.state.Refusals.createError;
import static io.epochlog.coordinator.state.Refusals.require;

import io.epochlog.coordinator.state.LogState;
import io.epochlog.coordinator.state.StateMachineOnly;
import io.epochlog.rpc.JobRetention;
import io.epochlog.rpc.proto.ErrorCode;
import java.time.Duration;

/**
 * Decides whether a sink may end with its retained rows. Only those rows can repair a target that
 * loses its last commits in a failover.
 */
public final class SinkRemoval {
  private SinkRemoval() {}

  /** A restored target lacks rows that are not in the backlog until the sink has rewound. */
  @StateMachineOnly
  public static void checkVerified(LogState log, SinkState sink) {
    require(
        !sink.getClaims().mayLackRows(log.getAllVnodes()),
        ErrorCode.FAILED_PRECONDITION,
        "sink %s may have undelivered rows, because it has not resumed since its target lost commits or was rewound",
        sink.getSpec().getName());
  }

  /** Refuses a sink that has not read its progress in the target that it now names. */
  @StateMachineOnly
  public static void checkTargetReached(LogState log, SinkState sink) {
    if (!sink.getClaims().isVerified(log.getAllVnodes())) {
      refuseRemoval(sink, "has not reached its target since its options were changed");
    }
  }

  /**
   * Refuses a sink unless its present target has held the rows through {@code epoch} for the job's
   * retention. No command waits for a retention above the guaranteed one.
   *
   * @param discardsRetained whether the guaranteed retention is enough
   */
  @StateMachineOnly
  public static void checkRetained(
      LogState log, SinkState sink, long epoch, boolean discardsRetained) {
    checkTargetReached(log, sink);
    Duration retention = JobRetention.getDuration(log.getSpec());
    Duration guaranteed = Retention.getGuaranteedDuration(log.getSpec());
    require(
        discardsRetained
            || !Retention.exceedsDefault(log.getSpec())
            || sink.getRetention().isHeldThrough(epoch, log, retention),
        ErrorCode.FAILED_PRECONDITION,
        "sink %s has rows within the job's retention of %d s, which a lagging standby or a backup of its target may lack. Repeat the command once the job has saved no row for that long, or pass --discard-retained if no standby lags by over %d s and no earlier backup will be restored",
        sink.getSpec().getName(),
        retention.toSeconds(),
        guaranteed.toSeconds());
    if (!sink.getRetention().isHeldThrough(epoch, log, guaranteed)) {
      refuseRemoval(
          sink,
          "has rows that its target has not been seen to hold for "
              + guaranteed.toSeconds()
              + " s, and that a failover could lose (a listed host that does not answer prevents that; remove it with sink update if it is gone)");
    }
  }

  private static void refuseRemoval(SinkState sink, String reason) {
    String name = sink.getSpec().getName();
    throw sink.isPaused()
        ? createError(
            ErrorCode.FAILED_PRECONDITION,
            "sink %s is paused, and %s; run sink resume first, or remove it or its job with --discard-undelivered",
            name,
            reason)
        : createError(ErrorCode.RETENTION_PENDING, "sink %s %s", name, reason);
  }
}
