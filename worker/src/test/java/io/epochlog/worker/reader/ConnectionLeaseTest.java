package io.epochlog.worker.reader;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.client.connector.MemoryDemand;
import io.epochlog.client.isolation.ConnectorThreads;
import io.epochlog.core.id.VnodeRange;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Eight lanes for each sink, whose connections together ask for more than the worker has. */
class ConnectionLeaseTest extends LaneFixture {
  private static final long MEBIBYTE = 1 << 20;
  private static final long LIMIT_BYTES = 64 * MEBIBYTE;

  @BeforeEach
  void limitMemory() {
    options = createOptions(MEBIBYTE, LIMIT_BYTES);
  }

  @Test
  void runsLanesInTurnsIfTheirMinimumDoesNotFit() {
    sink.demand = new MemoryDemand(20 * MEBIBYTE, 20 * MEBIBYTE);
    startLanes(sink);
    for (int second = 0; second < 60; second++) {
      log.commitEpochs(1, second < 30 ? 1 : 0);
      runForSeconds(1);
      assertThat(sink.openConnectionCount).isLessThanOrEqualTo(2);
    }

    assertThat(sink.committedRowCount).isEqualTo(30 * 8);
  }

  @Test
  void dividesBuffersAgainWhenAnotherSinkStarts() {
    ScriptedSink other = new ScriptedSink(cluster);
    sink.demand = new MemoryDemand(MEBIBYTE, 32 * MEBIBYTE);
    other.demand = sink.demand;
    startLanes(sink);
    log.commitEpochs(1, 1);
    runForSeconds(1);
    assertThat(sink.totalLimitBytes).isBetween(40 * MEBIBYTE, 48 * MEBIBYTE);

    startLanes(other);
    runForSeconds(1);
    assertThat(other.committedRowCount).isEqualTo(8);
    for (int second = 0; second < 10; second++) {
      log.commitEpochs(1, 1);
      runForSeconds(1);
      assertThat(sink.totalLimitBytes + other.totalLimitBytes).isLessThan(LIMIT_BYTES);
    }
    assertThat(other.totalLimitBytes).isBetween(16 * MEBIBYTE, 24 * MEBIBYTE);
    assertThat(sink.claimCount).isLessThanOrEqualTo(2 * 8);
  }

  @Test
  void leavesMemoryToOtherSinksWhileCallsIgnoreAborts() {
    ScriptedSink hung = new ScriptedSink(cluster);
    hung.hanging = true;
    hung.ignoringAborts = true;
    startLanes(hung);
    cluster.runFor(Duration.ofMinutes(20));
    assertThat(hung.openConnectionCount).isBetween(2 * 8, ConnectorThreads.MAX_STUCK_CALL_COUNT);
    assertThat(hung.totalLimitBytes).isLessThan(LIMIT_BYTES / 2);

    startLanes(sink);
    log.commitEpochs(1, 1);
    runForSeconds(1);
    assertThat(sink.committedRowCount).isEqualTo(8);

    hung.hanging = false;
    hung.failHungCalls();
    runForSeconds(5);
    assertThat(hung.committedRowCount).isEqualTo(8);
  }

  private void startLanes(ScriptedSink target) {
    for (int vnode = 0; vnode < getVnodeCount(); vnode++) {
      startLane(target, log.getPoints(new VnodeRange(vnode, vnode + 1), 0));
    }
  }
}
