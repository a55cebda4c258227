package io.epochlog.coordinator.plan;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.rpc.proto.SinkSpec;
import io.epochlog.rpc.proto.WorkerIdentity;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Each worker has memory for 64 ordinary sink tasks. */
class SinkTaskLimitTest {
  private static final AvailableWorker WORKER =
      new AvailableWorker(WorkerIdentity.getDefaultInstance(), 16, 144 << 20);
  private static final SinkSpec SPEC =
      SinkSpec.newBuilder().setShardCount(1).setMaxConnections(16).build();

  private final SinkTaskMemoryShares shares = new SinkTaskMemoryShares();
  private final List<PlannedSink> sinks = new ArrayList<>();
  private long nowNanos;

  @Test
  void followsTheWorkersAndTheSinks() {
    addSinks(24, 16);
    List<Integer> sinkTaskCounts = planSinkTasks(3);
    assertThat(Collections.min(sinkTaskCounts)).isEqualTo(6);
    assertThat(sinkTaskCounts.stream().mapToInt(Integer::intValue).sum())
        .isLessThanOrEqualTo(3 * 64);
    assertThat(planSinkTasks(1)).containsOnly(2);

    sinks.subList(4, 24).clear();
    assertThat(planSinkTasks(1)).containsOnly(16);
  }

  @Test
  void givesUnusedSharesToWideSink() {
    addSinks(40, 1);
    addSinks(1, 16);

    assertThat(planSinkTasks(1)).endsWith(1, 16);
  }

  @Test
  void keepsOneSinkTaskForEverySink() {
    addSinks(100, 16);

    assertThat(planSinkTasks(1)).containsOnly(1);
  }

  @Test
  void plansFewerSinkTasksForSinkWithLargeConnections() {
    addSinks(1, 16);
    sinks.getFirst().limit.recordSinkTaskBytes(36 << 20);

    assertThat(planSinkTasks(1)).containsOnly(4);
  }

  @Test
  void keepsRunningSinkTasksWhenOneMoreSinkIsAdded() {
    addSinks(4, 16);
    planSinkTasks(1);
    addSinks(1, 16);

    assertThat(planSinkTasks(1)).containsExactly(16, 16, 16, 16, 12);
  }

  private void addSinks(int sinkCount, int parallelism) {
    for (int count = 0; count < sinkCount; count++) {
      sinks.add(new PlannedSink(parallelism));
    }
  }

  /** Returns the sink task count of each sink after 10 s of ticks. */
  private List<Integer> planSinkTasks(int workerCount) {

    for (int tick = 0; tick < 100; tick++) {
      nowNanos += Duration.ofMillis(100).toNanos();
      for (PlannedSink sink : sinks) {
        SinkTaskPlanner planner =
            new SinkTaskPlanner(
                Collections.nCopies(workerCount, WORKER), 64, "sink", sink.parallelism);
        sink.limit.updateLimit(planner, SPEC, sink.sinkTaskCount, nowNanos);
        int limitedCount = planner.countSinkTasks(sink.limit.applyLimit(SPEC));
        if (planner.isClearlyWider(sink.sinkTaskCount, limitedCount)
            || sink.limit.needsReplan(nowNanos)) {
          sink.sinkTaskCount = limitedCount;
        }
      }
    }
    return sinks.stream().map(sink -> sink.sinkTaskCount).toList();
  }

  private final class PlannedSink {
    final SinkTaskLimit limit = new SinkTaskLimit(shares, "sink-" + sinks.size());
    final int parallelism;
    int sinkTaskCount;

    PlannedSink(int parallelism) {
      this.parallelism = parallelism;
    }
  }
}
