package io.epochlog.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.coordinator.state.VnodeCounters;
import io.epochlog.rpc.SinkTaskMessages;
import io.epochlog.rpc.proto.PollWriterRequest;
import io.epochlog.rpc.proto.PollWriterResponse;
import io.epochlog.rpc.proto.ReaderAssignment;
import io.epochlog.rpc.proto.ReportSinkTaskRequest;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.SinkTaskId;
import io.epochlog.rpc.proto.SinkTaskState;
import io.epochlog.rpc.proto.SourceSpec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Two writers and four sink tasks use their limits unevenly. */
class LimitDivisionTest {
  private static final List<String> WORKER_IDS = List.of("worker-0", "worker-1");
  private static final double UNBOUNDED = Double.POSITIVE_INFINITY;
  private static final double ROUNDING_ERROR = 1e-6;

  private ScriptedCoordinator coordinator;
  private long pollNumber = 1000;

  @Test
  void givesABusyWriterTheRateOfAnIdleOneAndReturnsIt() {
    coordinator =
        new ScriptedCoordinator(
            job -> job.setSource(SourceSpec.newBuilder().setRowsPerSecond(1000)));

    assertThat(exchangeSourceRates(UNBOUNDED, 0)[0]).isGreaterThan(950);
    assertThat(exchangeSourceRates(UNBOUNDED, UNBOUNDED)).containsExactly(500, 500);
  }

  @Test
  void givesAHealthySinkTaskTheRateOfAStoppedOneWithABacklog() {
    coordinator = new ScriptedCoordinator(job -> job, sink -> sink.setRowsPerSecond(1));
    coordinator.commitBlob(100);

    double[] rates = exchangeSinkRates(0, 0.3, 0.3, 0.3);

    assertThat(rates[0]).as("a rate of 0 removes the limit").isPositive();
    assertThat(Arrays.stream(rates).skip(1)).allMatch(rate -> rate >= 0.3);
  }

  @Test
  void givesTheBusiestWriterCreditForAnEpochOfMoreThanHalfTheRoom() {
    coordinator = new ScriptedCoordinator(job -> job.setBacklogCapBytes(25_000));
    coordinator.commitBlob(10_000);

    long idleLimitBytes =
        pollWriter("worker-1", PollWriterRequest.newBuilder()).getCreditLimitBytes();
    pollWriter("worker-1", PollWriterRequest.newBuilder().setHeldCreditBytes(idleLimitBytes));
    long busyLimitBytes =
        pollWriter("worker-0", PollWriterRequest.newBuilder()).getCreditLimitBytes();

    assertThat(idleLimitBytes).isPositive();
    assertThat(busyLimitBytes - 10_000).isGreaterThan(14_000);
    assertThat(busyLimitBytes + idleLimitBytes).isLessThanOrEqualTo(25_000);
  }

  private PollWriterResponse pollWriter(String nodeId, PollWriterRequest.Builder poll) {
    poll.setWriter(coordinator.getWriterId(nodeId))
        .setPollNumber(++pollNumber)
        .setUnfinishedSplitCount(2);
    return coordinator.call(Request.newBuilder().setPollWriter(poll)).getPollWriter();
  }

  /** Returns the rates after a few polls, during which they never exceed the limit together. */
  private double[] exchangeSourceRates(double... demands) {
    double[] rates = new double[demands.length];
    for (int count = 0; count < 4 * demands.length; count++) {
      int index = count % demands.length;
      rates[index] =
          pollWriter(
                  WORKER_IDS.get(index),
                  PollWriterRequest.newBuilder().setDemandedRowsPerSecond(demands[index]))
              .getRowsPerSecond();
      assertThat(Arrays.stream(rates).sum()).isLessThan(1000 + ROUNDING_ERROR);
      coordinator.runFor(Duration.ofMillis(100));
    }
    return rates;
  }

  /** The first sink task is the one with the saved row, and it is retrying. */
  private double[] exchangeSinkRates(double... demands) {
    List<SinkTaskId> sinkTasks = new ArrayList<>();
    for (String nodeId : WORKER_IDS) {
      for (ReaderAssignment assignment : coordinator.getAssignments(nodeId).getReadersList()) {
        sinkTasks.add(ScriptedCoordinator.getSinkTaskId(nodeId, assignment));
      }
    }
    VnodeCounters saved = coordinator.getState().getJob("job").getSaved();
    sinkTasks.sort(Comparator.comparingLong(task -> -saved.getSequence(task.getFirstVnode())));
    double[] rates = new double[demands.length];
    coordinator.runWithoutHeartbeats(
        WORKER_IDS,
        () -> {
          for (int count = 0; count < 4 * demands.length; count++) {
            int index = count % demands.length;
            rates[index] = reportSinkTask(sinkTasks.get(index), index == 0, demands[index]);
            coordinator.runFor(Duration.ofMillis(30));
          }
        });
    assertThat(Arrays.stream(rates).sum()).isLessThan(1 + ROUNDING_ERROR);
    return rates;
  }

  private double reportSinkTask(SinkTaskId sinkTask, boolean isRetrying, double demand) {
    ReportSinkTaskRequest.Builder report =
        ReportSinkTaskRequest.newBuilder()
            .setSinkTask(sinkTask)
            .setState(
                isRetrying ? SinkTaskState.SINK_TASK_RETRYING : SinkTaskState.SINK_TASK_RUNNING)
            .setDemandedRowsPerSecond(demand);
    return coordinator
        .call(SinkTaskMessages.createReportRequest(report))
        .getReportSinkTasks()
        .getSinkTasks(0)
        .getRowsPerSecond();
  }
}
