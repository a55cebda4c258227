package io.epochlog.coordinator.consensus;

import io.epochlog.coordinator.consensus.election.GroupMonitor;
import io.epochlog.coordinator.consensus.ratis.RatisLog;
import java.time.Duration;

/**
 * Settings of a {@link RatisLog}.
 *
 * @param electionTimeout the shortest silence of a leader after which the followers replace it
 * @param snapshotThresholdBytes the log growth that causes a snapshot, unless the last snapshot was
 *     larger, in which case its size applies
 * @param segmentBytes the size of a log file, which is the unit of compaction and caching. Starting
 *     a file adds fsyncs to one commit.
 */
public record RaftOptions(Duration electionTimeout, long snapshotThresholdBytes, int segmentBytes) {
  /** See journal/decisions/coordinator-consensus.md for the measurements behind these values. */
  public static final RaftOptions DEFAULTS =
      new RaftOptions(Duration.ofMillis(500), 16 << 20, 16 << 20);

  /** The largest command that {@link ReplicatedLog#appendCommand} accepts. */
  public static final int MAX_COMMAND_BYTES = 8 << 20;

  /** The largest log entry, and the largest batch of entries in one message. */
  public static final int MAX_ENTRY_BYTES = MAX_COMMAND_BYTES + 4096;

  /** The limit on the commands that await their commit. */
  public static final int MAX_PENDING_BYTES = 64 << 20;

  /** The cost of a log entry beyond its command, so that many small ones also reach a limit. */
  public static final int ENTRY_OVERHEAD_BYTES = 1024;

  /**
   * Raft's own timeouts are this many election timeouts, because they must cover several fsyncs.
   */
  public static final int FALLBACK_TIMEOUT_FACTOR = 6;

  /**
   * Returns the shortest timeout of Raft itself, which applies if {@link GroupMonitor} does not
   * act.
   */
  public Duration getFallbackTimeout() {
    return electionTimeout.multipliedBy(FALLBACK_TIMEOUT_FACTOR);
  }
}
