package io.epochlog.coordinator;

import static io.epochlog.coordinator.ScriptedCoordinator.LOG_ID;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.epochlog.core.feature.FeatureLevel;
import io.epochlog.rpc.proto.AllocateBlobsRequest;
import io.epochlog.rpc.proto.BlobConstraint;
import io.epochlog.rpc.proto.BlobPlacement;
import io.epochlog.rpc.proto.ReportPhaseRequest;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.WriterAssignment;
import io.epochlog.rpc.proto.WriterId;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class WriterGroupTest {
  private static final Duration FAILURE_DETECTION_TIME = Duration.ofMillis(1600);

  private final ScriptedCoordinator coordinator = new ScriptedCoordinator(job -> job);

  @Test
  void keepsTheBlobTheCreditAndTheReportOfAHealthyGroup() {
    BlobPlacement blob = coordinator.commitBlob(100, /* closed= */ false);
    WriterId healthy = coordinator.getWriterId("worker-0");
    long failedBlobId = allocateBlob(coordinator.getWriterId("worker-1"));
    ReportPhaseRequest.Builder report = coordinator.awaitBarrier("worker-0");
    coordinator.sendReport(report);

    failSecondWorker();
    coordinator.sendReport(coordinator.awaitBarrier("worker-0"));

    assertThat(coordinator.getJob().getCommittedEpoch()).isEqualTo(report.getPhase().getEpoch());
    assertThat(coordinator.pollWriter(healthy).getCreditLimitBytes()).isGreaterThan(100);
    assertThat(isClosed(blob.getBlobId())).isFalse();
    assertThat(isClosed(failedBlobId)).isTrue();
  }

  @Test
  void sendsANewGroupNoBarrierBeforeItHasReportedItsStart() {
    coordinator.sendReport(coordinator.awaitBarrier("worker-0"));
    coordinator.stopNode("worker-1");
    coordinator.runFor(FAILURE_DETECTION_TIME);

    assertThat(coordinator.pollWriter("worker-0").getBarrierEpoch()).isZero();
    assertThat(coordinator.getJob().getState()).isEqualTo("recovering");
    coordinator.reportStart();
    assertThat(coordinator.pollWriter("worker-0").getBarrierEpoch()).isOne();
  }

  @Test
  void adoptsOnlyTheGroupsThatHaveACheckpoint() throws IOException {
    coordinator.commitBlob(100, /* closed= */ false);
    WriterId healthy = coordinator.getWriterId("worker-0");
    failSecondWorker();
    long unprovenGeneration = coordinator.getWriterId("worker-0").getGeneration();

    coordinator.restartFromSnapshot();
    coordinator.runFor(Duration.ofMillis(500));

    assertThat(coordinator.getAssignments("worker-0").getWritersList())
        .extracting(writer -> writer.getStartPhase().getGeneration(), WriterAssignment::getAdopted)
        .containsExactlyInAnyOrder(
            tuple(healthy.getGeneration(), true), tuple(unprovenGeneration + 1, false));
  }

  @Test
  void replacesAllGroupsAtThePreviousFeatureLevel() {
    ScriptedCoordinator previous = new ScriptedCoordinator(FeatureLevel.V0_5, sink -> sink);
    WriterId healthy = previous.getWriterId("worker-0");
    ReportPhaseRequest.Builder delayed = previous.awaitBarrier("worker-1");
    previous.stopNode("worker-1");
    previous.runFor(FAILURE_DETECTION_TIME);

    assertThat(previous.getAssignments("worker-0").getWritersList())
        .singleElement()
        .satisfies(
            writer -> {
              assertThat(writer.getActorsCount()).isEqualTo(4);
              assertThat(writer.getStartPhase().getEpoch())
                  .isGreaterThan(delayed.getPhase().getEpoch() + 1);
            });
    assertThatThrownBy(() -> previous.pollWriter(healthy)).hasMessageContaining("is not running");
  }

  private void failSecondWorker() {
    coordinator.stopNode("worker-1");
    coordinator.runFor(FAILURE_DETECTION_TIME);
    coordinator.reportStart();
  }

  private long allocateBlob(WriterId writer) {
    AllocateBlobsRequest.Builder request =
        AllocateBlobsRequest.newBuilder()
            .setWriter(writer)
            .addConstraints(BlobConstraint.getDefaultInstance());
    return coordinator
        .call(Request.newBuilder().setAllocateBlobs(request))
        .getAllocateBlobs()
        .getBlobs(0)
        .getBlobId();
  }

  private boolean isClosed(long blobId) {
    return coordinator
        .getState()
        .getBlobs()
        .listOpenBlobs(coordinator.getState().findLog(LOG_ID))
        .stream()
        .noneMatch(blob -> blob.getBlobId() == blobId);
  }
}
