package io.epochlog.coordinator.term;

import com.google.common.collect.Comparators;
import io.epochlog.rpc.CoordinatorClient;
import java.time.Duration;

/**
 * How long the leader holds a poll that has no update, and how long nodes wait between reports.
 * Each period grows with the number of callers, so a small cluster reacts fast and a large one
 * sends few requests. See journal/decisions/barrier-fan-out.md.
 *
 * @param periodPerCaller what each caller of one kind adds to the period of that kind
 */
public record PollTimeouts(Duration periodPerCaller) {
  /** For a worker's heartbeat, and for a writer that may need more credit soon. */
  public static final Duration SHORT_TIMEOUT = Duration.ofMillis(150);

  /** For a sink task's request. With one tick, it ends before a client starts to probe. */
  public static final Duration SINK_TASK_TIMEOUT = Duration.ofMillis(450);

  /** With two ticks, it ends before a client starts to probe. */
  private static final Duration MAX_HEARTBEAT_TIMEOUT = Duration.ofMillis(310);

  private static final Duration MAX_BLOB_HEARTBEAT_INTERVAL = Duration.ofMillis(500);

  /**
   * With two ticks and the longest review interval of a sink, its memory demand does not expire.
   */
  private static final Duration MAX_JOB_CHECK_INTERVAL = Duration.ofMillis(350);

  /** Above the default checkpoint interval, so that each checkpoint costs a caller one poll. */
  private static final Duration MAX_PERIOD = CoordinatorClient.MAX_POLL_DURATION.minusMillis(200);

  /** Returns how long a worker's poll is held. */
  public Duration getHeartbeatTimeout(int workerCount) {
    return scalePeriod(workerCount, SHORT_TIMEOUT, MAX_HEARTBEAT_TIMEOUT);
  }

  /** Returns how long the poll of a writer with ample credit is held. */
  public Duration getWriterTimeout(int writerCount) {
    return scalePeriod(writerCount, SHORT_TIMEOUT, MAX_PERIOD);
  }

  /** Returns how long a sink task's poll for the next epoch is held. */
  public Duration getLogTimeout(int sinkTaskCount) {
    return scalePeriod(sinkTaskCount, SINK_TASK_TIMEOUT, MAX_PERIOD);
  }

  /** Returns the least time between a sink task's periodic reports. */
  public Duration getSinkTaskReportInterval(int sinkTaskCount) {
    return scalePeriod(sinkTaskCount, Duration.ZERO, MAX_PERIOD);
  }

  /** Returns the least time between a blob node's heartbeats. */
  public Duration getBlobHeartbeatInterval(int nodeCount) {
    return scalePeriod(nodeCount, Duration.ZERO, MAX_BLOB_HEARTBEAT_INTERVAL);
  }

  /** Returns the least time between two ticks that recompute the blob nodes' states and space. */
  public Duration getStorageUpdateInterval(int nodeCount, int jobCount) {
    return getBlobHeartbeatInterval(Math.max(nodeCount, jobCount)).dividedBy(3);
  }

  /** Returns the least time between two divisions of the disks, each of which reads every job. */
  public static Duration getBudgetUpdateInterval(int jobCount) {
    return Comparators.min(MAX_JOB_CHECK_INTERVAL, Duration.ofMillis(jobCount));
  }

  /** Returns the time between two complete checks of a job while no event concerns it. */
  public Duration getJobCheckInterval(int jobCount) {
    return Comparators.min(
        MAX_JOB_CHECK_INTERVAL, periodPerCaller.multipliedBy(jobCount).dividedBy(5));
  }

  /** Returns whether the messages of {@code callerCount} callers would delay a checkpoint. */
  public boolean isLargeGroup(int callerCount) {
    return getHeartbeatTimeout(callerCount).equals(MAX_HEARTBEAT_TIMEOUT);
  }

  /**
   * Returns whether followers should relay. By default, that starts at 500 exchanges a second for
   * each of the leader's processors.
   */
  public boolean needsRelays(double exchangesPerSecond) {
    return exchangesPerSecond * (double) periodPerCaller.toMillis() >= 5_000;
  }

  private Duration scalePeriod(int callerCount, Duration minimum, Duration maximum) {
    return Comparators.max(
        minimum,
        Comparators.min(maximum, Duration.ofNanos(periodPerCaller.toNanos() * callerCount)));
  }
}
