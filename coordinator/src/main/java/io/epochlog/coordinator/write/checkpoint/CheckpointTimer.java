package io.epochlog.coordinator.write.checkpoint;

import io.epochlog.coordinator.state.LogState;
import io.epochlog.core.runtime.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToLongFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Times the steps of one job's checkpoints, and logs them for a period that had a slow one. */
public final class CheckpointTimer {
  private static final Logger LOG = LoggerFactory.getLogger(CheckpointTimer.class);
  private static final long PERIOD_NANOS = Duration.ofSeconds(30).toNanos();
  private static final long SLOW_NANOS = Duration.ofMillis(50).toNanos();

  /** Times from the barrier. */
  private record Sample(
      long firstReportNanos,
      long medianReportNanos,
      long lastReportNanos,
      long commitNanos,
      String lastNodeId) {
    String describeSteps() {
      return "first report %.1f, median report %.1f, last report %.1f, commit %.1f"
          .formatted(
              firstReportNanos / 1e6,
              medianReportNanos / 1e6,
              lastReportNanos / 1e6,
              commitNanos / 1e6);
    }
  }

  private final EventLoop loop;
  private final LogState log;
  private final List<Sample> samples = new ArrayList<>();
  private long periodStartNanos;

  public CheckpointTimer(EventLoop loop, LogState log) {
    this.loop = loop;
    this.log = log;
    periodStartNanos = loop.getNanoTime();
  }

  /** One pause delays many jobs, so the least time that is logged grows with {@code jobCount}. */
  public void recordCommit(Barrier barrier, int jobCount) {
    List<Long> reportNanos = barrier.getReportDelaysNanos();
    long nowNanos = loop.getNanoTime();
    samples.add(
        new Sample(
            reportNanos.getFirst(),
            reportNanos.get(reportNanos.size() / 2),
            reportNanos.getLast(),
            nowNanos - barrier.getSegmentEndNanos(),
            barrier.getLastNodeId()));
    if (nowNanos - periodStartNanos < PERIOD_NANOS) {
      return;
    }
    Sample slowest = Collections.max(samples, Comparator.comparingLong(Sample::commitNanos));
    if (slowest.commitNanos() > Math.clamp(jobCount / 6, 1, 10) * SLOW_NANOS) {
      Sample medians =
          new Sample(
              computeMedian(Sample::firstReportNanos),
              computeMedian(Sample::medianReportNanos),
              computeMedian(Sample::lastReportNanos),
              computeMedian(Sample::commitNanos),
              "");
      LOG.info(
          "job {}: {} checkpoints, in ms from the barrier; medians: {}; slowest, which {} reported last: {}",
          log.getSpec().getName(),
          samples.size(),
          medians.describeSteps(),
          slowest.lastNodeId(),
          slowest.describeSteps());
    }
    samples.clear();
    periodStartNanos = nowNanos;
  }

  private long computeMedian(ToLongFunction<Sample> step) {
    return samples.stream().mapToLong(step).sorted().toArray()[samples.size() / 2];
  }
}
