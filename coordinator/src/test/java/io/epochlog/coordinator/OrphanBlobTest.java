package io.epochlog.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.rpc.proto.AllocateBlobsRequest;
import io.epochlog.rpc.proto.BlobConstraint;
import io.epochlog.rpc.proto.BlobPlacement;
import io.epochlog.rpc.proto.DrainNodeRequest;
import io.epochlog.rpc.proto.JobSpec;
import io.epochlog.rpc.proto.NodeStatus;
import io.epochlog.rpc.proto.Request;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A blob whose allocation reply was lost must not keep its node from being drained. */
class OrphanBlobTest {
  @Test
  void drainsNodeWithOrphanOfAWorker() {
    ScriptedCoordinator coordinator = new ScriptedCoordinator(job -> job);
    AllocateBlobsRequest.Builder allocation =
        AllocateBlobsRequest.newBuilder()
            .setWriter(coordinator.getWriterId("worker-1"))
            .addConstraints(BlobConstraint.getDefaultInstance());
    BlobPlacement orphan =
        coordinator
            .call(Request.newBuilder().setAllocateBlobs(allocation))
            .getAllocateBlobs()
            .getBlobs(0);

    assertDrainCompletes(
        coordinator,
        orphan,
        () -> {
          coordinator.sendReport(coordinator.awaitBarrier("worker-0"));
          coordinator.sendReport(coordinator.awaitBarrier("worker-1"));
        });
  }

  @Test
  void drainsNodeWithOrphanOfAnExternalWriter() {
    ScriptedCoordinator coordinator = new ScriptedCoordinator(JobSpec.Builder::clearSource);
    ScriptedAttempt writer = new ScriptedAttempt(coordinator, "engine", 0, 8);

    assertDrainCompletes(coordinator, writer.blob, () -> stageEmptySegment(coordinator, writer));
  }

  @Test
  void keepsBlobWithStagedRowsOpen() {
    ScriptedCoordinator coordinator = new ScriptedCoordinator(JobSpec.Builder::clearSource);
    ScriptedAttempt writer = new ScriptedAttempt(coordinator, "engine", 0, 8);
    writer.stageCut(1);
    startDrain(coordinator, writer.blob);

    repeatAction(35, () -> stageEmptySegment(coordinator, writer));

    assertThat(writer.findBlob().getClosed()).isFalse();
  }

  @Test
  void deletesTheAbandonedBlobsOfAnAllocationUnlessTheyHaveRowsOrAnotherWriter() {
    ScriptedCoordinator coordinator = new ScriptedCoordinator(JobSpec.Builder::clearSource);
    ScriptedAttempt failing = new ScriptedAttempt(coordinator, "failing", 0, 4);
    ScriptedAttempt other = new ScriptedAttempt(coordinator, "other", 4, 8);
    other.stageCut(1);

    abandonBlob(coordinator, other, failing.blob);
    abandonBlob(coordinator, other, other.blob);
    assertThat(List.of(failing.findBlob(), other.findBlob())).noneMatch(blob -> blob.getClosed());

    abandonBlob(coordinator, failing, failing.blob);
    coordinator.runFor(Duration.ofSeconds(5));
    assertThat(failing.findBlob()).isNull();
  }

  private static void abandonBlob(
      ScriptedCoordinator coordinator, ScriptedAttempt writer, BlobPlacement blob) {
    coordinator.call(
        Request.newBuilder()
            .setAllocateBlobs(
                AllocateBlobsRequest.newBuilder()
                    .setWriter(writer.id)
                    .addAbandonedBlobIds(blob.getBlobId())));
  }

  /** Each run of {@code reportSegment} takes one second. */
  private static void assertDrainCompletes(
      ScriptedCoordinator coordinator, BlobPlacement orphan, Runnable reportSegment) {
    long generation = coordinator.getJob().getGeneration();
    String nodeId = startDrain(coordinator, orphan);

    repeatAction(25, reportSegment);
    assertThat(getNodeState(coordinator, nodeId)).isEqualTo("draining");
    repeatAction(10, reportSegment);

    assertThat(getNodeState(coordinator, nodeId)).isEqualTo("drained");
    assertThat(coordinator.getJob().getGeneration()).isEqualTo(generation);
  }

  private static String startDrain(ScriptedCoordinator coordinator, BlobPlacement blob) {
    String nodeId = blob.getReplicas(0).getNodeId();
    coordinator.call(
        Request.newBuilder()
            .setDrainNode(DrainNodeRequest.newBuilder().setNodeId(nodeId).setDraining(true)));
    return nodeId;
  }

  private static void stageEmptySegment(ScriptedCoordinator coordinator, ScriptedAttempt writer) {
    long startNanos = coordinator.getLoop().getNanoTime();
    writer.pollCredit(/* backpressured= */ false);
    writer.stageCut(0);
    coordinator.runFor(
        Duration.ofSeconds(1).minusNanos(coordinator.getLoop().getNanoTime() - startNanos));
  }

  private static void repeatAction(int count, Runnable action) {
    for (int index = 0; index < count; index++) {
      action.run();
    }
  }

  private static String getNodeState(ScriptedCoordinator coordinator, String nodeId) {
    return coordinator.getStatus().getNodesList().stream()
        .filter(node -> node.getId().equals(nodeId))
        .map(NodeStatus::getState)
        .findFirst()
        .orElseThrow();
  }
}
