package io.epochlog.coordinator.read;

import io.epochlog.coordinator.state.sink.SinkState;
import java.time.Duration;
import java.util.List;

/**
 * Decides when the sink tasks of a new sink start their first claims. The first task goes ahead,
 * because it learns the server's connection quota and checks all shards for the others. No row
 * depends on this order.
 */
final class ClaimAdmission {
  /** Each first claim of a sharded sink opens a short connection to the first shard. */
  private static final int MAX_PENDING_CLAIM_COUNT = 32;

  /** A claim that hangs delays the others for this long, and for the next for each shard. */
  private static final Duration BASE_CLAIM_DURATION = Duration.ofSeconds(2);

  private static final Duration CLAIM_DURATION_PER_SHARD = Duration.ofMillis(300);

  private final SinkState sink;
  private final SinkTaskScheduler scheduler;

  ClaimAdmission(SinkState sink, SinkTaskScheduler scheduler) {
    this.sink = sink;
    this.scheduler = scheduler;
  }

  /** Returns whether {@code sinkTask} may connect. All {@code sinkTasks} are in vnode order. */
  boolean tryAdmit(SinkTaskSession sinkTask, List<SinkTaskSession> sinkTasks) {
    if (!sinkTask.isAdmitted() && (sink.getSpec().getCoordinated() || isDue(sinkTask, sinkTasks))) {
      sinkTask.recordAdmission();
      scheduler.recordConnections(sinkTasks);
    }
    return sinkTask.isAdmitted();
  }

  private boolean isDue(SinkTaskSession sinkTask, List<SinkTaskSession> sinkTasks) {
    if (sinkTask.equals(sinkTasks.getFirst())) {
      return true;
    }
    int shardIndex = sinkTask.getSinkTask().shardIndex();
    SinkTaskSession firstOfShard =
        sinkTasks.stream()
            .filter(other -> other.getSinkTask().shardIndex() == shardIndex)
            .findFirst()
            .orElseThrow();
    long pendingCount =
        sinkTasks.stream().filter(other -> other.isAdmitted() && !hasClaimEnded(other)).count();
    return hasClaimEnded(sinkTasks.getFirst())
        && (sink.getSpec().getShardCount() == 1 || pendingCount < MAX_PENDING_CLAIM_COUNT)
        && (sinkTask.equals(firstOfShard)
            || (hasClaimEnded(firstOfShard) && scheduler.mayAddConnection(sinkTasks, shardIndex)));
  }

  private boolean hasClaimEnded(SinkTaskSession sinkTask) {
    return sinkTask.hasFirstClaimEnded(
        BASE_CLAIM_DURATION.plus(
            CLAIM_DURATION_PER_SHARD.multipliedBy(sink.getSpec().getShardCount())));
  }
}
