package io.epochlog.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.rpc.proto.JobStatus;
import io.epochlog.rpc.proto.ReportPhaseRequest;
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

  private void assertStates(String jobState, String sinkState, boolean isUnverified) {
    coordinator.runFor(Duration.ofSeconds(3));
    JobStatus job = coordinator.getJob();
    assertThat(job.getState()).isEqualTo(jobState);
    assertThat(job.getSinks(0).getState()).isEqualTo(sinkState);
    assertThat(job.getSinks(0).getUnverified()).isEqualTo(isUnverified);
  }
}
