package io.epochlog.coordinator.read;

import io.epochlog.coordinator.proto.Command;
import io.epochlog.coordinator.proto.WithdrawRewindFlags;
import io.epochlog.coordinator.state.LogState;
import io.epochlog.coordinator.state.sink.SinkState;
import io.epochlog.coordinator.term.CommandQueue;
import io.epochlog.coordinator.term.Term;
import io.epochlog.core.id.VnodeRange;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Withdraws the flags of a rewind from the shards that were expected to follow it at once, and do
 * not. {@link UnjudgedShards} cannot know of a failure that has just happened, and the flags would
 * apply to whatever state such a shard returns with. A shard that has stopped keeps them.
 */
final class RewindFlagWithdrawal {
  private final Term term;
  private final LogState log;
  private final SinkState sink;
  private final CommandQueue commands;

  /** This leader does not know how long that rewind has been pending. */
  private final long inheritedRewindNumber;

  private boolean isCommandInFlight;

  RewindFlagWithdrawal(Term term, LogState log, SinkState sink, CommandQueue commands) {
    this.term = term;
    this.log = log;
    this.sink = sink;
    this.commands = commands;
    inheritedRewindNumber = sink.getClaims().getRewindCount();
  }

  /** Called on each tick. {@code hasWorkers} is whether a worker can start a sink task. */
  void advanceState(List<SinkTaskSession> sinkTasks, boolean hasWorkers) {
    int shardCount = sink.getSpec().getShardCount();
    if (shardCount == 1
        || isCommandInFlight
        || !sink.getClaims().isRewindRequested(log.getAllVnodes())) {
      return;
    }
    long rewindNumber = sink.getClaims().getRewindCount();
    boolean isDelayed = rewindNumber == inheritedRewindNumber || sink.isPaused() || !hasWorkers;
    List<Integer> shardIndexes =
        IntStream.range(0, shardCount)
            .filter(index -> hasFlagsWithoutStop(log.getAllVnodes().getPart(index, shardCount)))
            .filter(index -> isDelayed || hasShardFailed(sinkTasks, index))
            .boxed()
            .toList();
    if (!shardIndexes.isEmpty()) {
      submitWithdrawal(rewindNumber, shardIndexes);
    }
  }

  private boolean hasFlagsWithoutStop(VnodeRange shard) {
    return sink.getClaims().hasPendingFlags(shard) && !sink.getClaims().hasContradiction(shard);
  }

  private static boolean hasShardFailed(List<SinkTaskSession> sinkTasks, int shardIndex) {
    List<SinkTaskSession> shardSinkTasks =
        sinkTasks.stream()
            .filter(sinkTask -> sinkTask.getSinkTask().shardIndex() == shardIndex)
            .toList();
    return !shardSinkTasks.isEmpty()
        && shardSinkTasks.stream()
            .allMatch(sinkTask -> sinkTask.hasConnectionFailed() || sinkTask.hasFailed());
  }

  private void submitWithdrawal(long rewindNumber, List<Integer> shardIndexes) {
    WithdrawRewindFlags.Builder command =
        WithdrawRewindFlags.newBuilder()
            .setLogId(log.getId().toString())
            .setSinkId(sink.getId().toString())
            .setRewindNumber(rewindNumber)
            .addAllShardIndexes(shardIndexes);
    isCommandInFlight = true;
    commands
        .submitCommand(Command.newBuilder().setWithdrawRewindFlags(command))
        .whenComplete(
            (_, failure) -> {
              isCommandInFlight = false;
              if (failure == null) {
                term.recordEvent(
                    "sink %s of job %s: shards %s have not followed rewind %d, so its flags no longer apply to them; repeat the command if they stop"
                        .formatted(
                            sink.getSpec().getName(),
                            log.getSpec().getName(),
                            shardIndexes,
                            rewindNumber));
              }
            });
  }
}
