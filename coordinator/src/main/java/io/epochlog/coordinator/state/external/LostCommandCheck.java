package io.epochlog.coordinator.state.external;

import static io.epochlog.coordinator.state.Refusals.require;

import io.epochlog.coordinator.state.LogState;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.ExternalCheckpoint;
import io.epochlog.rpc.proto.StagedCutMessage;

/**
 * Refuses a new checkpoint that depends on lost commands. It could not be restored, and would
 * replace one that can.
 */
final class LostCommandCheck {
  private LostCommandCheck() {}

  static void checkCheckpoint(LogState log, ExternalCheckpoint checkpoint) {
    long historyId =
        log.getAcceptedLosses().isEmpty()
            ? 0
            : log.getAcceptedLosses().getLast().getNextHistoryId();
    for (StagedCutMessage cut : checkpoint.getSegmentsList()) {
      // The acceptance has skipped the attempt numbers up to the history id.
      long number = cut.getWriter().getGeneration();
      Attempt attempt = log.getAttempts().findAttempt(number);
      require(
          number >= historyId
              || (attempt != null && cut.getSegmentNumber() <= attempt.getLastCommittedSegment()),
          ErrorCode.FENCED,
          "the coordinators have lost checkpoints since writer attempt %d of job %s was opened; restore the last stored checkpoint and open new writers",
          number,
          log.getSpec().getName());
    }
    long confirmedEpoch = checkpoint.getSender().getCommittedEpoch();
    require(
        checkpoint.getSender().getRunId() != 0 || confirmedEpoch <= log.getCommittedEpoch().value(),
        ErrorCode.FAILED_PRECONDITION,
        "job %s is at epoch %s, so the coordinators have lost the commit of epoch %d; restore the last stored checkpoint and open new writers",
        log.getSpec().getName(),
        log.getCommittedEpoch(),
        confirmedEpoch);
    long previousEpoch = checkpoint.getId().getEpoch() - 1;
    require(
        checkpoint.getSender().getRunId() != 0 || previousEpoch <= findLastKnownEpoch(log),
        ErrorCode.FAILED_PRECONDITION,
        "job %s is at epoch %s and has no record of epoch %d, which precedes the new checkpoint; %s",
        log.getSpec().getName(),
        log.getCommittedEpoch(),
        previousEpoch,
        ExternalLog.RESTORE_ADVICE);
  }

  /** Returns the highest epoch that is committed or may be stored. */
  private static long findLastKnownEpoch(LogState log) {
    return log.getAttempts().listAttempts().stream()
        .mapToLong(Attempt::getLastPreparedEpoch)
        .reduce(
            Math.max(log.getCommittedEpoch().value(), log.getChains().getLastPreparedEpoch()),
            Math::max);
  }
}
