package io.epochlog.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.rpc.proto.BlobProbeResult;
import io.epochlog.rpc.proto.ReportBlobNodesRequest;
import io.epochlog.rpc.proto.Request;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** When a leader excludes a node, and when it uses an excluded one. */
class ExcludedNodeTest {
  private final ScriptedCoordinator coordinator = new ScriptedCoordinator(job -> job);

  /** The other nodes still get answers from the deposed leader. */
  @Test
  void newLeaderWaitsForTheHealthyWorkerIfOnlyAnExcludedOneHasFoundIt() {
    excludeSecondWorker();

    coordinator.runWithoutHeartbeats(
        List.of("worker-0", "blob-0", "blob-1", "blob-2", "blob-3"),
        () -> {
          coordinator.restartLeadership();
          coordinator.runFor(Duration.ofSeconds(3));
          assertThat(listPlannedWorkerIds()).containsExactly("worker-0");
        });
    coordinator.runFor(Duration.ofSeconds(1));

    assertThat(coordinator.getAssignments("worker-0").getWritersList()).hasSize(1);
  }

  @Test
  void newLeaderUsesAnExcludedWorkerIfOnlyTheHealthyOneIsSilent() {
    excludeSecondWorker();

    coordinator.stopNode("worker-0");
    coordinator.restartLeadership();
    coordinator.runFor(Duration.ofMillis(1500));

    assertThat(listPlannedWorkerIds()).containsExactly("worker-1");
  }

  /** The probes of an only writer that loses a tenth of its packets. */
  @Test
  void excludesNoBlobNodeIfTheObserverIsAsSlowOnItsPeersInOtherProbes() {
    int[][] probeMillis = {
      {1109, 654},
      {465, 64},
      {858, 266},
      {261, 61},
      {812, 662},
      {453, 260},
      {590, 464},
      {1038, 647},
      {758, 63},
      {455, 64}
    };
    reportSuspicion();
    for (int[] millis : probeMillis) {
      reportProbe(millis[0], millis[1]);
    }

    assertThat(getBlobNodeHealth()).isEqualTo("healthy");
  }

  @Test
  void excludesADelayedBlobNodeAfterFiveProbes() {
    reportSuspicion();
    for (int probe = 0; probe < 5; probe++) {
      assertThat(getBlobNodeHealth()).isEqualTo("healthy");
      reportProbe(1808, 3);
    }

    assertThat(getBlobNodeHealth()).isEqualTo("excluded");
  }

  @Test
  void readmitsABlobNodeByItsHeartbeatsOnlyWithoutWriters() {
    reportSuspicion();
    for (int probe = 0; probe < 5; probe++) {
      reportProbe(500, 10);
    }
    for (int report = 0; report < 3; report++) {
      coordinator.runFor(Duration.ofSeconds(20));
      assertThat(getBlobNodeHealth()).isEqualTo("excluded");
      sendReport(ReportBlobNodesRequest.newBuilder());
    }

    coordinator.runFor(Duration.ofSeconds(40));

    assertThat(getBlobNodeHealth()).isEqualTo("healthy");
  }

  private void excludeSecondWorker() {
    coordinator.runWithoutHeartbeats(
        List.of("worker-1"), () -> coordinator.runFor(Duration.ofSeconds(2)));
    coordinator.runFor(Duration.ofMillis(500));
    assertThat(listPlannedWorkerIds()).containsExactly("worker-0");
  }

  private List<String> listPlannedWorkerIds() {
    return coordinator.getState().getJob("job").getWriters().getPlan().getGroupsList().stream()
        .map(group -> group.getWorker().getNodeId())
        .distinct()
        .toList();
  }

  private void reportSuspicion() {
    sendReport(ReportBlobNodesRequest.newBuilder().addSuspectedNodeIds("blob-0"));
  }

  private void reportProbe(long nodeMillis, long peerMillis) {
    coordinator.runFor(Duration.ofSeconds(1));
    sendReport(
        ReportBlobNodesRequest.newBuilder()
            .addProbeResults(
                BlobProbeResult.newBuilder()
                    .setNodeId("blob-0")
                    .setDurationMicros(nodeMillis * 1000)
                    .setPeerDurationMicros(peerMillis * 1000)
                    .setWriteCount(8)));
  }

  private void sendReport(ReportBlobNodesRequest.Builder report) {
    coordinator.call(
        Request.newBuilder()
            .setReportBlobNodes(report.setWorker(ScriptedCoordinator.getWorker("worker-0"))));
  }

  private String getBlobNodeHealth() {
    return coordinator.getStatus().getNodesList().stream()
        .filter(node -> node.getId().equals("blob-0"))
        .findFirst()
        .orElseThrow()
        .getHealth();
  }
}
