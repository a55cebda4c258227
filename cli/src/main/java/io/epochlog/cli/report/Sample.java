package io.epochlog.cli.report;

import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The state of a job at one time: one line of {@code samples.jsonl}.
 *
 * @param usedBytes on all blob nodes that are up
 * @param oldestUnsavedMs the scheduled time of the oldest row that {@code epoch} has not saved;
 *     null unless the source is a paced generator and the job is not paused
 * @param health null in a recording of the first release
 */
record Sample(
    int formatVersion,
    long timeMs,
    String state,
    long generation,
    int parallelism,
    long epoch,
    long savedRows,
    long backlogRows,
    boolean backpressured,
    long rejectedReports,
    long usedBytes,
    long underReplicatedBlobs,
    long historicalReadBudget,
    @Nullable Long oldestUnsavedMs,
    List<SinkSample> sinks,
    @Nullable HealthSample health) {
  static final int FORMAT_VERSION = 1;

  Optional<SinkSample> findSink(String name) {
    return sinks.stream().filter(sink -> sink.name().equals(name)).findFirst();
  }

  /**
   * The health of the cluster.
   *
   * @param rollbackCount the job's rollbacks under {@code leader}
   * @param unhealthyNodes the nodes that are down, degraded, excluded or being probed
   */
  record HealthSample(String leader, long rollbackCount, List<String> unhealthyNodes) {}

  /**
   * The state of one sink, by its truncation points.
   *
   * @param lagMs the age of the oldest row that the sink has not committed: from its scheduled time
   *     if the source is a paced generator, and otherwise from its checkpoint
   * @param slowestVnode the vnode of that row
   */
  record SinkSample(
      String name,
      String state,
      long committedRows,
      long backlogRows,
      long lagMs,
      int slowestVnode,
      List<Long> shardCommittedRows) {}
}
