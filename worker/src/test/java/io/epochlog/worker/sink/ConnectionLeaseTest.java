package io.epochlog.worker.sink;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.client.connector.MemoryDemand;
import io.epochlog.client.isolation.ConnectorThreads;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.rpc.proto.SinkTaskState;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Eight sink tasks for each sink, whose connections together ask for more than the worker has. */
class ConnectionLeaseTest extends SinkTaskFixture {
  private static final long MEBIBYTE = 1 << 20;
  private static final long LIMIT_BYTES = 64 * MEBIBYTE;

  @BeforeEach
  void limitMemory() {
    options = createOptions(MEBIBYTE, LIMIT_BYTES);
  }

  @Test
  void runsSinkTasksInTurnsIfTheirMinimumDoesNotFit() {
    sink.demand = new MemoryDemand(20 * MEBIBYTE, 20 * MEBIBYTE);
    startSinkTasks(sink);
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
    startSinkTasks(sink);
    log.commitEpochs(1, 1);
    runForSeconds(1);
    assertThat(sink.totalLimitBytes).isBetween(40 * MEBIBYTE, 48 * MEBIBYTE);

    startSinkTasks(other);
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
  void raisesTheLimitOfAConnectionThatTakesOnlyChanges() {
    sink.combining = true;
    sink.demand = new MemoryDemand(MEBIBYTE, 32 * MEBIBYTE);
    startSinkTasks(sink);
    log.commitEpochs(1, 1);
    runForSeconds(1);

    assertThat(sink.totalLimitBytes).isBetween(40 * MEBIBYTE, 48 * MEBIBYTE);
  }

  @Test
  void leavesMemoryToOtherSinksWhileCallsIgnoreAborts() {
    ScriptedSink hung = new ScriptedSink(cluster);
    hung.hanging = true;
    hung.ignoringAborts = true;
    startSinkTasks(hung);
    cluster.runFor(Duration.ofMinutes(20));
    assertThat(hung.openConnectionCount).isBetween(2 * 8, ConnectorThreads.MAX_STUCK_CALL_COUNT);
    assertThat(hung.totalLimitBytes).isLessThan(LIMIT_BYTES / 2);

    startSinkTasks(sink);
    log.commitEpochs(1, 1);
    runForSeconds(1);
    assertThat(sink.committedRowCount).isEqualTo(8);

    hung.hanging = false;
    hung.failHungCalls();
    runForSeconds(5);
    assertThat(hung.committedRowCount).isEqualTo(8);
  }

  @Test
  void reportsAFailedConnectionAtTheLimitOfStuckCallsAndResumesWhenTheyReturn() {
    startSinkTask();
    List<Runnable> returns =
        Stream.generate(() -> getThreads().abandonCall(new UUID(2, 0).toString(), new Thread()))
            .limit(ConnectorThreads.MAX_STUCK_CALL_COUNT)
            .toList();
    runForSeconds(5);
    assertReported(SinkTaskState.SINK_TASK_RETRYING, "64 earlier calls to it have not returned");
    assertThat(server.lastReport.getConnectionFailed()).isTrue();

    returns.forEach(Runnable::run);
    log.commitEpochs(1, 1);
    runForSeconds(5);
    assertThat(sink.committedRowCount).isEqualTo(8);
  }

  @Test
  void resumesAfterTwoCallsWithGrownLeasesNeverReturn() {
    hangTwoWrites(new MemoryDemand(MEBIBYTE, 20 * MEBIBYTE));

    assertThat(sink.committedRowCount).isEqualTo(2);
    runForSeconds(200);
  }

  @Test
  void namesTheMemoryOfHungCallsAsTheCauseOfAFailedConnection() {
    hangTwoWrites(new MemoryDemand(20 * MEBIBYTE, 20 * MEBIBYTE));

    assertReported(SinkTaskState.SINK_TASK_RETRYING, "hung sink calls hold its memory");
    assertThat(server.lastReport.getConnectionFailed()).isTrue();
    runForSeconds(200);
    assertThat(sink.committedRowCount).isEqualTo(2);
  }

  /** Later writes succeed at once. */
  private void hangTwoWrites(MemoryDemand demand) {
    sink.demand = demand;
    sink.ignoringAborts = true;
    sink.writeDuration = Duration.ofSeconds(200);
    startSinkTask(sink, log.getPoints(new VnodeRange(0, 1), 0));
    startSinkTask(sink, log.getPoints(new VnodeRange(1, 2), 0));
    log.commitEpochs(1, 1);
    runForSeconds(5);
    sink.writeDuration = Duration.ZERO;
    runForSeconds(55);
  }

  private void startSinkTasks(ScriptedSink target) {
    for (int vnode = 0; vnode < getVnodeCount(); vnode++) {
      startSinkTask(target, log.getPoints(new VnodeRange(vnode, vnode + 1), 0));
    }
  }
}
