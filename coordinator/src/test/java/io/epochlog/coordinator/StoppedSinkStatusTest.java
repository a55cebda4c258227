package io.epochlog.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.rpc.proto.JobStatus;
import io.epochlog.rpc.proto.ReportPhaseRequest;
import io.epochlog.rpc.proto.SinkStatus;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A connector stops at its claim, so no review of that claim records a contradiction. */
class StoppedSinkStatusTest {
  private final ScriptedCoordinator coordinator =
      new ScriptedCoordinator(job -> job.setRetentionMs(Duration.ofHours(36).toMillis()));

  @Test
  void finishedJobIsUnfinishedWhileItsSinkIsStopped() {
    coordinator.startDelivery();
    coordinator.commitBlob(100);
    for (String nodeId : List.of("worker-0", "worker-1")) {
      ReportPhaseRequest.Builder report = coordinator.awaitBarrier(nodeId);
      report.getActorsList().forEach(actor -> report.addEndedActorIds(actor.getActorId()));
      coordinator.sendReport(report);
    }
    assertStates("finished", "finished", /* isUnverified= */ false);

    coordinator.stopSinkTasks("table events is missing");
    assertStates("draining", "stopped", /* isUnverified= */ true);

    coordinator.startDelivery();
    assertStates("finished", "finished", /* isUnverified= */ false);
  }

  @Test
  void predictsNoCatchUpOfAStoppedSink() {
    for (int index = 0; index < 30; index++) {
      coordinator.commitBlob(100);
    }
    coordinator.startDelivery();
    coordinator.runFor(Duration.ofMillis(500));
    coordinator.stopSinkTasks("the table is missing");
    coordinator.commitBlob(100);
    coordinator.runFor(Duration.ofMillis(2100));

    SinkStatus sink = coordinator.getJob().getSinks(0);
    assertThat(sink.getState()).isEqualTo("stopped");
    assertThat(sink.getCommittedRowsPerSecond()).isGreaterThan(1);
    assertThat(sink.getLagMs()).isGreaterThan(2000);
    assertThat(sink.hasCatchUpEstimateSeconds()).isFalse();
  }

  private void assertStates(String jobState, String sinkState, boolean isUnverified) {
    coordinator.runFor(Duration.ofSeconds(3));
    JobStatus job = coordinator.getJob();
    assertThat(job.getState()).isEqualTo(jobState);
    assertThat(job.getSinks(0).getState()).isEqualTo(sinkState);
    assertThat(job.getSinks(0).getUnverified()).isEqualTo(isUnverified);
  }
}
