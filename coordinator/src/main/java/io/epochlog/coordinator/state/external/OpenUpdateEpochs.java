package io.epochlog.coordinator.state.external;

import static io.epochlog.coordinator.state.Refusals.require;

import io.epochlog.coordinator.proto.ChainsRecord;
import io.epochlog.coordinator.state.LogState;
import io.epochlog.coordinator.state.sink.SinkState;
import io.epochlog.coordinator.state.sink.StartingPoints;
import io.epochlog.rpc.KeyOrderChecks;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.ExternalCheckpoint;
import io.epochlog.rpc.proto.JobSpec;
import io.epochlog.rpc.proto.SinkSpec;
import io.epochlog.rpc.proto.StagedCutMessage;
import io.epochlog.rpc.proto.TruncationPoints;
import io.epochlog.rpc.proto.UnprovenRequirement;
import java.util.List;

/**
 * Keeps upsert sinks from the epochs that end between an UPDATE_BEFORE and its UPDATE_AFTER. Such a
 * sink could commit the first half alone, which deletes the key.
 */
public final class OpenUpdateEpochs {
  /** The last such epoch that is prepared or committed, or 0. */
  private long lastEpoch;

  /** The epoch from which {@link #lastEpoch} covers every segment, or 0 if there is none. */
  private long firstCheckedEpoch;

  OpenUpdateEpochs(ChainsRecord stored) {
    lastEpoch = stored.getLastOpenUpdateEpoch();
    firstCheckedEpoch = stored.getFirstCheckedUpdateEpoch();
  }

  void writeFields(ChainsRecord.Builder record) {
    record.setLastOpenUpdateEpoch(lastEpoch).setFirstCheckedUpdateEpoch(firstCheckedEpoch);
  }

  /**
   * Returns the last epoch whose rows the tasks of {@code sink} must check, or 0. Those epochs
   * precede the job's upsert sinks, and have no record here.
   */
  public long findLastUncheckedEpoch(LogState log, SinkSpec sink) {
    long epoch =
        log.getSpec().getUnprovenRequirementsList().stream()
            .filter(
                unproven ->
                    isUpsert(sink) && unproven.getName().equals(KeyOrderChecks.PAIRED_UPDATES))
            .mapToLong(UnprovenRequirement::getLastEpoch)
            .findAny()
            .orElse(0);
    return firstCheckedEpoch == 0 ? epoch : Math.min(epoch, firstCheckedEpoch - 1);
  }

  /** Records an epoch whose segments all state whether they end within an update. */
  void addCheckedEpoch(long epoch) {
    firstCheckedEpoch = firstCheckedEpoch == 0 ? epoch : firstCheckedEpoch;
  }

  static boolean hasCheckedUpdates(ExternalCheckpoint checkpoint) {
    return checkpoint.getSegmentsList().stream().allMatch(cut -> cut.hasLastOpenUpdateSegment());
  }

  /**
   * Records the segments that do not state it, before {@code committing} give up their segments.
   */
  void recordCommit(LogState log, ExternalCheckpoint checkpoint, List<Attempt> committing) {
    for (int index = 0; index < committing.size(); index++) {
      StagedCutMessage cut = checkpoint.getSegments(index);
      if (!cut.hasLastOpenUpdateSegment()) {
        firstCheckedEpoch = 0;
        if (committing.get(index).precedesUpsertSink(cut.getSegmentNumber())) {
          extendSinkCheck(log, checkpoint.getId().getEpoch());
          return;
        }
      }
    }
  }

  /** Refuses an upsert sink that would read such an epoch from {@code start}. */
  public void checkAddedSink(LogState log, TruncationPoints start, SinkSpec sink) {
    checkStart(log, start, sink, "pass --from latest");
  }

  /** A rewind or a failover delivers the retained epochs again, in the new mode. */
  public void checkUpdatedSink(LogState log, SinkState current, SinkSpec next) {
    if (!isUpsert(current.getSpec())) {
      checkStart(
          log,
          current.getReleasedPoints(log.getAllVnodes()),
          next,
          "replace the sink with sink add --replace");
    }
  }

  /** Records such an epoch. It is refused beside an upsert sink, unless its rows are saved. */
  void addEpoch(LogState log, long epoch, boolean isStored) {
    if (!isStored) {
      requireNoUpsertSink(log, epoch);
    }
    lastEpoch = Math.max(lastEpoch, epoch);
  }

  static void requireNoUpsertSink(LogState log, long epoch) {
    for (SinkState sink : log.getSinks()) {
      require(
          !isUpsert(sink.getSpec()),
          ErrorCode.FAILED_PRECONDITION,
          "the upsert sink %s was added after a segment of epoch %d ended within an update, and would delete that key; restore the last checkpoint, and write the rows again",
          sink.getSpec().getName(),
          epoch);
    }
  }

  /** Makes the upsert sinks check the rows through {@code epoch}, whose segments precede them. */
  private static void extendSinkCheck(LogState log, long epoch) {
    JobSpec.Builder spec = log.getSpec().toBuilder();
    spec.getUnprovenRequirementsBuilderList().stream()
        .filter(unproven -> unproven.getName().equals(KeyOrderChecks.PAIRED_UPDATES))
        .forEach(unproven -> unproven.setLastEpoch(epoch));
    log.setSpec(spec.build());
    log.getSinks().stream()
        .filter(sink -> isUpsert(sink.getSpec()))
        .forEach(sink -> sink.getReaders().endGeneration());
  }

  private void checkStart(LogState log, TruncationPoints start, SinkSpec sink, String advice) {
    boolean isCommitted = lastEpoch <= log.getCommittedEpoch().value();
    require(
        !isUpsert(sink) || (isCommitted && !StartingPoints.mayPrecedeRows(log, start, lastEpoch)),
        ErrorCode.FAILED_PRECONDITION,
        "epoch %d ends within an update, so the upsert sink %s would delete that key until the next epoch; %s",
        lastEpoch,
        sink.getName(),
        isCommitted ? advice : "repeat the command once the application has committed that epoch");
  }

  private static boolean isUpsert(SinkSpec sink) {
    return KeyOrderChecks.hasMode(sink, "upsert");
  }
}
