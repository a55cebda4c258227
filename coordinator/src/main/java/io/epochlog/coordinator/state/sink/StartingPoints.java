package io.epochlog.coordinator.state.sink;

import static io.epochlog.coordinator.state.Refusals.createError;
import static io.epochlog.coordinator.state.Refusals.require;

import io.epochlog.coordinator.state.LogState;
import io.epochlog.coordinator.state.StateMachineOnly;
import io.epochlog.coordinator.state.job.JobCommands;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.rpc.VnodeRanges;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.SinkAddition;
import io.epochlog.rpc.proto.TruncationPoints;
import java.util.Collections;
import java.util.function.BiFunction;
import java.util.stream.IntStream;

/** Computes where a new sink starts. All rows after these points are certain to be stored. */
public final class StartingPoints {
  private StartingPoints() {}

  @StateMachineOnly
  public static TruncationPoints findPoints(LogState log, SinkAddition addition) {
    return switch (addition.getStart()) {
      case START_AT_BACKLOG -> findBacklogPoints(log);
      case START_AT_RETAINED -> findOldestPoints(log, SinkState::getReleasedPoints);
      case START_AT_LATEST, START_REPLACING_SINK -> getLatestPoints(log).build();
      case START_AT_SINK ->
          JobCommands.getSink(log, addition.getOtherSinkName())
              .getTruncationPoints(log.getAllVnodes());
      case START_AT_POINTS -> checkPoints(log, addition);
      case UNRECOGNIZED ->
          throw createError(
              ErrorCode.INVALID_ARGUMENT, "unknown starting position %d", addition.getStartValue());
    };
  }

  @StateMachineOnly
  public static TruncationPoints findBacklogPoints(LogState log) {
    return findOldestPoints(log, SinkState::getTruncationPoints);
  }

  /** Refuses {@code points} if a row of an epoch through {@code writtenEpoch} may follow them. */
  @StateMachineOnly
  public static void checkNoReplay(LogState log, TruncationPoints points, long writtenEpoch) {
    require(
        !mayPrecedeRows(log, points, writtenEpoch),
        ErrorCode.REPLAY_REFUSED,
        "the target may hold the rows through epoch %d, and the sink is before that",
        writtenEpoch);
  }

  @StateMachineOnly
  public static boolean mayPrecedeRows(LogState log, TruncationPoints points, long throughEpoch) {
    return IntStream.range(0, points.getEpochsCount())
        .anyMatch(
            vnode ->
                points.getEpochs(vnode) < throughEpoch
                    && points.getNextSequences(vnode) < log.getSaved().getSequence(vnode));
  }

  @StateMachineOnly
  private static TruncationPoints checkPoints(LogState log, SinkAddition addition) {
    TruncationPoints points = addition.getStartPoints();
    TruncationPoints oldest = findOldestPoints(log, SinkState::getReleasedPoints);
    int vnodeCount = oldest.getEpochsCount();
    require(
        addition.getLogId().equals(log.getId().toString())
            && points.getVnodes().equals(oldest.getVnodes())
            && points.getEpochsCount() == vnodeCount
            && points.getNextSequencesCount() == vnodeCount
            && points.getStoredBytesCount() == vnodeCount,
        ErrorCode.INVALID_ARGUMENT,
        "start_points must cover the %d vnodes of log %s",
        vnodeCount,
        log.getId());
    TruncationPoints.Builder start = points.toBuilder();
    for (int vnode = 0; vnode < vnodeCount; vnode++) {
      long epoch = points.getEpochs(vnode);
      long sequence = points.getNextSequences(vnode);
      require(
          (epoch >= oldest.getEpochs(vnode) || sequence == oldest.getNextSequences(vnode))
              && epoch <= log.getCommittedEpoch().value()
              && sequence >= oldest.getNextSequences(vnode)
              && sequence <= log.getSaved().getSequence(vnode),
          ErrorCode.FAILED_PRECONDITION,
          "epoch %d is not retained in vnode %d; choose a later position",
          epoch + 1,
          vnode);
      // A vnode releases the epochs in which it has no row at once.
      start.setEpochs(vnode, Math.max(epoch, oldest.getEpochs(vnode)));
    }
    return start.build();
  }

  private static TruncationPoints.Builder getLatestPoints(LogState log) {
    VnodeRange vnodes = log.getAllVnodes();
    return TruncationPoints.newBuilder()
        .setVnodes(VnodeRanges.toMessage(vnodes))
        .addAllEpochs(Collections.nCopies(vnodes.end(), log.getCommittedEpoch().value()))
        .addAllNextSequences(log.getSaved().getSequences(vnodes))
        .addAllStoredBytes(log.getSaved().getStoredByteCounts(vnodes));
  }

  private static TruncationPoints findOldestPoints(
      LogState log, BiFunction<SinkState, VnodeRange, TruncationPoints> pointsGetter) {
    TruncationPoints.Builder oldest = getLatestPoints(log);
    for (SinkState sink : log.getSinks()) {
      TruncationPoints points = pointsGetter.apply(sink, log.getAllVnodes());
      for (int vnode = 0; vnode < points.getEpochsCount(); vnode++) {
        if (points.getEpochs(vnode) < oldest.getEpochs(vnode)) {
          oldest
              .setEpochs(vnode, points.getEpochs(vnode))
              .setNextSequences(vnode, points.getNextSequences(vnode))
              .setStoredBytes(vnode, points.getStoredBytes(vnode));
        }
      }
    }
    return oldest.build();
  }
}
