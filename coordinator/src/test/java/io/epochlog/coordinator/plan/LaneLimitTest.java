package io.epochlog.coordinator.plan;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.rpc.proto.SinkSpec;
import io.epochlog.rpc.proto.WorkerIdentity;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Each worker has memory for 64 ordinary lanes. */
class LaneLimitTest {
  private static final AvailableWorker WORKER =
      new AvailableWorker(WorkerIdentity.getDefaultInstance(), 16, 144 << 20);
  private static final SinkSpec SPEC =
      SinkSpec.newBuilder().setShardCount(1).setMaxConnections(16).build();

  private final LaneMemoryShares shares = new LaneMemoryShares();
  private final List<PlannedSink> sinks = new ArrayList<>();
  private long nowNanos;

  @Test
  void followsTheWorkersAndTheSinks() {
    addSinks(24, 16);
    List<Integer> laneCounts = planLanes(3);
    assertThat(Collections.min(laneCounts)).isEqualTo(6);
    assertThat(laneCounts.stream().mapToInt(Integer::intValue).sum()).isLessThanOrEqualTo(3 * 64);
    assertThat(planLanes(1)).containsOnly(2);

    sinks.subList(4, 24).clear();
    assertThat(planLanes(1)).containsOnly(16);
  }

  @Test
  void givesUnusedSharesToWideSink() {
    addSinks(40, 1);
    addSinks(1, 16);

    assertThat(planLanes(1)).endsWith(1, 16);
  }

  @Test
  void keepsOneLaneForEverySink() {
    addSinks(100, 16);

    assertThat(planLanes(1)).containsOnly(1);
  }

  @Test
  void plansFewerLanesForSinkWithLargeConnections() {
    addSinks(1, 16);
    sinks.getFirst().limit.recordLaneBytes(36 << 20);

    assertThat(planLanes(1)).containsOnly(4);
  }

  @Test
  void keepsRunningLanesWhenOneMoreSinkIsAdded() {
    addSinks(4, 16);
    planLanes(1);
    addSinks(1, 16);

    assertThat(planLanes(1)).containsExactly(16, 16, 16, 16, 12);
  }

  private void addSinks(int sinkCount, int parallelism) {
    for (int count = 0; count < sinkCount; count++) {
      sinks.add(new PlannedSink(parallelism));
    }
  }

  /** Returns the lane count of each sink after 10 s of ticks. */
  private List<Integer> planLanes(int workerCount) {

    for (int tick = 0; tick < 100; tick++) {
      nowNanos += Duration.ofMillis(100).toNanos();
      for (PlannedSink sink : sinks) {
        LanePlanner planner =
            new LanePlanner(Collections.nCopies(workerCount, WORKER), 64, "sink", sink.parallelism);
        sink.limit.updateLimit(planner, SPEC, sink.laneCount, nowNanos);
        int limitedCount = planner.countLanes(sink.limit.applyLimit(SPEC));
        if (planner.isClearlyWider(sink.laneCount, limitedCount)
            || sink.limit.needsReplan(nowNanos)) {
          sink.laneCount = limitedCount;
        }
      }
    }
    return sinks.stream().map(sink -> sink.laneCount).toList();
  }

  private final class PlannedSink {
    final LaneLimit limit = new LaneLimit(shares, "sink-" + sinks.size());
    final int parallelism;
    int laneCount;

    PlannedSink(int parallelism) {
      this.parallelism = parallelism;
    }
  }
}
