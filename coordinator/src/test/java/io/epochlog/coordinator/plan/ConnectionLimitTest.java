package io.epochlog.coordinator.plan;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.rpc.proto.ReportSinkTaskRequest;
import io.epochlog.rpc.proto.SinkSpec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

final class ConnectionLimitTest {
  private static final int FULL_COUNT = 16;
  private static final SinkSpec SPEC =
      SinkSpec.newBuilder().setShardCount(1).setMaxConnections(FULL_COUNT).build();

  private final ConnectionShares shares = new ConnectionShares();
  private final List<PlannedSink> sinks = new ArrayList<>();
  private long nowNanos;

  @Test
  void dividesOnlyTheQuotaOfOneServerAmongItsBusySinks() {
    for (int index = 0; index < 10; index++) {
      addSink("first", 58, FULL_COUNT);
    }
    PlannedSink other = addSink("second", 58, FULL_COUNT);
    advanceSeconds(5);
    assertThat(sinks.subList(0, 10)).allMatch(sink -> sink.taskCount == 5);
    assertThat(other.taskCount).isEqualTo(FULL_COUNT);
  }

  @Test
  void dividesTheQuotaOfAServerAmongRolesWithTheirOwnQuotas() {
    PlannedSink unlimited = addSink("server", 24, FULL_COUNT);
    for (int index = 0; index < 5; index++) {
      addSink("", 0, FULL_COUNT)
          .limit
          .recordQuota(
              0,
              ReportSinkTaskRequest.newBuilder()
                  .setQuotaId("server/role/" + index)
                  .setConnectionQuota(index == 0 ? 1 : 18)
                  .putWiderQuotas("server", 24)
                  .build());
    }

    advanceSeconds(5);

    assertThat(unlimited.taskCount).isEqualTo(4);
    assertThat(sinks).extracting(sink -> sink.taskCount).containsExactly(4, 1, 4, 4, 4, 4);
  }

  @Test
  void followsTheLoadWithoutReplanningWhileItIsSteady() {
    PlannedSink sink = addSink("first", 58, 0.5);
    advanceSeconds(300);
    assertThat(sink.taskCount).isEqualTo(3);
    assertThat(sink.planCount).isEqualTo(1);
    sink.load = FULL_COUNT;
    advanceSeconds(3);
    assertThat(sink.taskCount).isEqualTo(FULL_COUNT);
    advanceSeconds(300);
    assertThat(sink.planCount).isEqualTo(2);
  }

  @Test
  void limitsTheConnectedTimeOfMoreSinksThanConnections() {
    for (int index = 0; index < 20; index++) {
      addSink("first", 5, 0.01);
    }
    advanceSeconds(5);
    assertThat(sinks)
        .allMatch(sink -> sink.taskCount == 1 && sink.limit.getConnectionShare() == 0.25);
  }

  @Test
  void keepsTheNarrowPlanOfAnEarlierLeaderUntilTheLoadRises() {
    PlannedSink sink = addSink("first", 58, 0.1);
    sink.taskCount = 1;
    advanceSeconds(5);
    assertThat(sink.limit.applyLimit(SPEC).getMaxConnections()).isOne();

    sink.load = FULL_COUNT;
    advanceSeconds(3);
    assertThat(sink.taskCount).isEqualTo(FULL_COUNT);
  }

  @Test
  void keepsEverySinkTaskWithoutQuota() {
    PlannedSink sink = addSink("", 0, 0);
    advanceSeconds(300);
    assertThat(sink.planCount).isZero();
  }

  /** Each sink's first connection is needed to learn the quota. */
  @Test
  void startsNewSinksWithinTheQuota() {
    for (int index = 0; index < 10; index++) {
      addSink("server", 58, FULL_COUNT).limit.recordConnections(new int[] {1}, nowNanos);
    }

    assertThat(sinks.stream().mapToInt(this::openConnections).sum()).isEqualTo(58);

    advanceSeconds(4);
    assertThat(sinks).allMatch(sink -> sink.taskCount == 5);
    sinks.subList(0, 4).forEach(sink -> sink.limit.recordConnections(new int[] {5}, nowNanos));
    assertThat(openConnections(sinks.getLast())).isEqualTo(5);
  }

  @Test
  void startsANewSinkAlthoughTheOthersKeepASmallExcess() {
    PlannedSink running = addSink("server", 16, FULL_COUNT);
    PlannedSink added = addSink("server", 16, FULL_COUNT);
    for (int second = 0; second <= 6; second++) {
      running.limit.recordConnections(new int[] {FULL_COUNT}, nowNanos);
      assertThat(added.limit.mayAddConnection(0, nowNanos)).isEqualTo(second == 6);
      nowNanos += Duration.ofSeconds(1).toNanos();
    }
  }

  /** Returns the connections of a sink that has one, and opens all that it may. */
  private int openConnections(PlannedSink sink) {
    int count = 1;
    while (count < sink.taskCount && sink.limit.mayAddConnection(0, nowNanos)) {
      sink.limit.recordConnections(new int[] {++count}, nowNanos);
    }
    return count;
  }

  private PlannedSink addSink(String quotaId, int quota, double load) {
    PlannedSink sink = new PlannedSink();
    sink.load = load;
    sink.limit.recordQuota(
        0,
        ReportSinkTaskRequest.newBuilder().setQuotaId(quotaId).setConnectionQuota(quota).build());
    sinks.add(sink);
    return sink;
  }

  private void advanceSeconds(int secondCount) {
    for (int second = 0; second < secondCount; second++) {
      nowNanos += Duration.ofSeconds(1).toNanos();
      for (PlannedSink sink : sinks) {
        ConnectionLimit.TaskLoad load =
            new ConnectionLimit.TaskLoad(0, Math.min(1, sink.load / sink.taskCount));
        if (sink.limit.updateLimit(
            Collections.nCopies(sink.taskCount, load), 1, FULL_COUNT, nowNanos)) {
          sink.taskCount = sink.limit.applyLimit(SPEC).getMaxConnections();
          sink.planCount++;
        }
      }
    }
  }

  private final class PlannedSink {
    final ConnectionLimit limit = new ConnectionLimit(shares, "sink-" + sinks.size());
    double load;
    int taskCount = FULL_COUNT;
    int planCount;
  }
}
