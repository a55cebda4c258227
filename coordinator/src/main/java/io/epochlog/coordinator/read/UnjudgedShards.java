package io.epochlog.coordinator.read;

import io.epochlog.coordinator.state.LogState;
import io.epochlog.coordinator.state.sink.SinkState;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * The shards whose state an administrator cannot have judged, so that the flags of a rewind must
 * not apply to them. If any shard has stopped the sink, the flags answer that stop. Otherwise they
 * are for the shards that follow the rewind at once, or for the only one.
 */
record UnjudgedShards(LogState log, SinkState sink, List<SinkTaskSession> sinkTasks) {
  List<Integer> listIndexes() {
    int shardCount = sink.getSpec().getShardCount();
    IntPredicate isJudged =
        sink.getClaims().hasContradiction(log.getAllVnodes())
            ? index ->
                sink.getClaims().hasContradiction(log.getAllVnodes().getPart(index, shardCount))
            : _ -> shardCount == 1 || !sink.isPaused();
    return IntStream.range(0, shardCount)
        .filter(index -> !isJudged.test(index) || isUnreachable(index))
        .boxed()
        .toList();
  }

  private boolean isUnreachable(int shardIndex) {
    List<SinkTaskSession> shardSinkTasks =
        sinkTasks.stream()
            .filter(sinkTask -> sinkTask.getSinkTask().shardIndex() == shardIndex)
            .toList();
    if (!log.needsReaders(sink)) {
      return false;
    }
    // Neither a stop nor the command names the shard, so a missing report must not count for it.
    if (sink.getSpec().getShardCount() > 1
        && !sink.getClaims().hasContradiction(log.getAllVnodes())) {
      return shardSinkTasks.stream().noneMatch(SinkTaskSession::hasReachedStore);
    }
    return !shardSinkTasks.isEmpty()
        && shardSinkTasks.stream().allMatch(SinkTaskSession::hasConnectionFailed);
  }
}
