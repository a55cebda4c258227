package io.epochlog.simulation.invariant;

import io.epochlog.coordinator.proto.AdvanceRetention;
import io.epochlog.coordinator.proto.Command;
import io.epochlog.coordinator.proto.Confirmation;
import io.epochlog.coordinator.state.LogState;
import io.epochlog.coordinator.state.sink.SinkState;
import io.epochlog.rpc.proto.TruncationPoints;
import io.epochlog.simulation.model.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * A step of the retention clock releases whole positions. A vnode that is released up to the rows
 * of an earlier step is released up to that step's epoch too, so a quiet vnode keeps no blob.
 */
public final class ReleaseFollowsRetention extends Invariant {
  /** For each sink, its truncation points at the steps since its last claim, oldest first. */
  private final Map<String, List<TruncationPoints>> historyBySinkId = new HashMap<>();

  private final Map<String, long[]> confirmedTimesBySinkId = new HashMap<>();
  private long releasedBytesBeforeStep;

  /** Creates the invariant. */
  public ReleaseFollowsRetention(World world) {
    super(world);
  }

  @Override
  public void observeBeforeCommand(Command command) {
    AdvanceRetention step = command.getAdvanceRetention();
    SinkState sink = world.findSink(step.getLogId(), step.getSinkId());
    releasedBytesBeforeStep = sink == null ? 0 : sink.getRetention().getReleasedBytes();
  }

  @Override
  public void observeAppliedCommand(Command command) {
    // A claim can lower the truncation points.
    historyBySinkId.remove(command.getRecordClaim().getSinkId());
    AdvanceRetention step = command.getAdvanceRetention();
    SinkState sink = world.findSink(step.getLogId(), step.getSinkId());
    if (sink == null) {
      return;
    }
    LogState log = world.getJob(step.getLogId()).getLog();
    List<TruncationPoints> history =
        historyBySinkId.computeIfAbsent(step.getSinkId(), _ -> new ArrayList<>());
    history.add(sink.getTruncationPoints(log.getAllVnodes()));
    long[] confirmedTimesMillis =
        confirmedTimesBySinkId.computeIfAbsent(
            step.getSinkId(), _ -> new long[log.getAllVnodes().getSize()]);
    for (Confirmation confirmation : step.getConfirmationsList()) {
      streamVnodes(confirmation)
          .forEach(
              vnode ->
                  confirmedTimesMillis[vnode] =
                      Math.max(confirmedTimesMillis[vnode], confirmation.getTimeMs()));
    }
    if (sink.getRetention().getReleasedBytes() == releasedBytesBeforeStep
        || !sink.getClaims().isVerified(log.getAllVnodes())) {
      return;
    }
    TruncationPoints released = sink.getReleasedPoints(log.getAllVnodes());
    for (Confirmation confirmation : step.getConfirmationsList()) {
      if (streamVnodes(confirmation)
          .allMatch(vnode -> confirmedTimesMillis[vnode] == confirmation.getTimeMs())) {
        checkSinkTask(history, released, confirmation);
      }
    }
  }

  private static IntStream streamVnodes(Confirmation confirmation) {
    return IntStream.range(confirmation.getVnodes().getStart(), confirmation.getVnodes().getEnd());
  }

  /** Vnodes that were confirmed together are released up to one step. */
  private void checkSinkTask(
      List<TruncationPoints> history, TruncationPoints released, Confirmation confirmation) {
    int start = confirmation.getVnodes().getStart();
    int end = confirmation.getVnodes().getEnd();
    List<Long> sequences = released.getNextSequencesList().subList(start, end);
    history.stream()
        .filter(points -> points.getNextSequencesList().subList(start, end).equals(sequences))
        .findFirst()
        .filter(points -> !points.equals(history.getFirst()))
        .ifPresent(
            points ->
                streamVnodes(confirmation)
                    .forEach(
                        vnode ->
                            require(
                                released.getEpochs(vnode) >= points.getEpochs(vnode),
                                "vnode %d is released to epoch %d, and the rows of its sink task to epoch %d",
                                vnode,
                                released.getEpochs(vnode),
                                points.getEpochs(vnode))));
  }
}
