package io.epochlog.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import io.epochlog.coordinator.proto.Command;
import io.epochlog.coordinator.proto.CommandBatch;
import io.epochlog.coordinator.state.MetadataStateMachine;
import io.epochlog.rpc.proto.BlobHeartbeatRequest;
import io.epochlog.rpc.proto.BlobPlacement;
import io.epochlog.rpc.proto.DropJobRequest;
import io.epochlog.rpc.proto.NodeStatus;
import io.epochlog.rpc.proto.RepairTask;
import io.epochlog.rpc.proto.Replica;
import io.epochlog.rpc.proto.ReplicaLength;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.UpdateJobRequest;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BlobMaintenanceTest {
  private final ScriptedCoordinator coordinator = new ScriptedCoordinator(job -> job);
  private final BlobPlacement blob = coordinator.commitBlob(100);
  private final List<String> holders = Lists.transform(blob.getReplicasList(), Replica::getNodeId);
  private final String spareNodeId =
      Stream.of("blob-0", "blob-1", "blob-2", "blob-3")
          .filter(id -> !holders.contains(id))
          .findFirst()
          .orElseThrow();
  private long lastPollNumber = 99;

  @Test
  void copiesTheReplicaOfANodeThatStaysDown() {
    coordinator.stopNode(holders.getFirst());
    coordinator.runFor(Duration.ofSeconds(3));
    assertThat(coordinator.getStatus().getUnderReplicatedBlobs()).isEqualTo(1);
    assertThat(coordinator.getBlobReply(spareNodeId).getRepairsList()).isEmpty();

    coordinator.runFor(Duration.ofSeconds(8));
    assertThat(coordinator.getBlobReply(spareNodeId).getRepairsList())
        .map(RepairTask::getLength)
        .containsExactly(100L);
    assertThat(coordinator.getBlobReply(spareNodeId).getRepairs(0).getSourcesList())
        .map(Replica::getNodeId)
        .containsExactlyInAnyOrderElementsOf(holders.subList(1, 3));
    coordinator
        .getHeartbeat(spareNodeId)
        .addReplicasBuilder()
        .setBlobId(blob.getBlobId())
        .setLength(100);
    coordinator.runFor(Duration.ofSeconds(1));
    assertThat(coordinator.getStatus().getUnderReplicatedBlobs()).isZero();
  }

  @Test
  void reportsThatTheOnlyTargetOfARepairHasRefusedAnAppend() {
    coordinator.getHeartbeat(spareNodeId).setDiskFull(true).setDiskError("disk full");
    coordinator.stopNode(holders.getFirst());
    coordinator.runFor(Duration.ofSeconds(11));
    assertThat(coordinator.getStatus().getRepairError()).startsWith("disk full");

    coordinator.getHeartbeat(spareNodeId).clearDiskFull().clearDiskError();
    coordinator.runFor(Duration.ofSeconds(1));

    assertThat(coordinator.getStatus().getRepairError()).isEmpty();
    assertThat(coordinator.getBlobReply(spareNodeId).getRepairsList()).hasSize(1);
  }

  @Test
  void abandonsASlowCopyOnlyOnceItStalls() {
    coordinator.stopNode(holders.getFirst());
    for (int chunkCount = 1; chunkCount <= 10; chunkCount++) {
      coordinator.getHeartbeat(spareNodeId).setCopiedChunkCount(chunkCount);
      coordinator.runFor(Duration.ofSeconds(11));
      assertThat(coordinator.getBlobReply(spareNodeId).getRepairsList()).hasSize(1);
    }

    coordinator.runFor(Duration.ofSeconds(21));
    assertThat(coordinator.getBlobReply(spareNodeId).getRepairsList()).isEmpty();
  }

  @Test
  void copiesNothingIntoTheReserveOfANodeWhoseSurplusReplicaProvesDamaged() {
    BlobHeartbeatRequest.Builder spare = coordinator.getHeartbeat(spareNodeId);
    spare.setFreeBytes(150).setUsedBytes(1000);
    coordinator.stopNode(holders.getFirst());
    spare.addReplicasBuilder().setBlobId(blob.getBlobId()).setLength(100);
    coordinator.runFor(Duration.ofSeconds(9));
    for (int step = 0; step < 200; step++) {
      spare.getReplicasBuilder(0).setLength(step % 2 == 0 ? 100 : 40);
      coordinator.sendHeartbeat(spareNodeId);
      assertThat(coordinator.getBlobReply(spareNodeId).getRepairsList()).isEmpty();
      coordinator.runFor(Duration.ofMillis(50));
    }
  }

  @Test
  void newLeaderListsOnlySilentNodesAsDown() {
    coordinator.stopNode(spareNodeId);
    coordinator.restartLeadership();

    assertThat(coordinator.getStatus().getNodesList())
        .filteredOn(node -> node.getState().equals("down"))
        .map(NodeStatus::getId)
        .containsExactly(spareNodeId);
  }

  @Test
  void shortensAReplicaThatExceedsItsClosedBlob() {
    coordinator.getHeartbeat(holders.getFirst()).getReplicasBuilder(0).setLength(1 << 20);

    coordinator.runFor(Duration.ofSeconds(1));
    assertThat(coordinator.getBlobReply(holders.getFirst()).getTruncationsList())
        .containsExactly(
            ReplicaLength.newBuilder().setBlobId(blob.getBlobId()).setLength(100).build());
    assertThat(coordinator.getBlobReply(holders.getLast()).getTruncationsList()).isEmpty();

    coordinator.getHeartbeat(holders.getFirst()).getReplicasBuilder(0).setLength(100);
    coordinator.runFor(Duration.ofSeconds(1));
    assertThat(coordinator.getBlobReply(holders.getFirst()).getTruncationsList()).isEmpty();
    assertThat(coordinator.getStatus().getUnderReplicatedBlobs()).isZero();
    assertThat(coordinator.getJob().getDiskUsedBytes()).isEqualTo(100);
  }

  @Test
  void keepsTheUncommittedBytesOfAnOpenBlob() {
    String nodeId = coordinator.commitBlob(100, /* closed= */ false).getReplicas(0).getNodeId();
    coordinator.getHeartbeat(nodeId).getReplicasBuilderList().getLast().setLength(1 << 20);

    coordinator.runFor(Duration.ofSeconds(1));

    assertThat(coordinator.getBlobReply(nodeId).getTruncationsList()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"1, 41", "16384, 9", "65536, 4"})
  void givesANodeCopiesByTheirBytes(int blobKibibytes, int expectedCopyCount) {
    loseReplicasOfFirstHolder(blobKibibytes << 10);

    assertThat(coordinator.getBlobReply(holders.getFirst()).getRepairsList())
        .hasSize(expectedCopyCount);
  }

  @Test
  void movesTheQueuedCopiesOfATargetWithAFailedCopy() {
    loseReplicasOfFirstHolder(100);
    coordinator.addBlobNode(spareNodeId).setIncarnation(2);
    coordinator.runFor(Duration.ofSeconds(15));

    coordinator.getHeartbeat(holders.getFirst()).addFailedBlobIds(blob.getBlobId());
    coordinator.runFor(Duration.ofSeconds(1));

    assertThat(coordinator.getBlobReply(spareNodeId).getRepairsList()).hasSize(41);
  }

  /** Stops the spare node, commits 40 more blobs, and empties the disk of the first holder. */
  private void loseReplicasOfFirstHolder(int blobBytes) {
    coordinator.call(
        Request.newBuilder()
            .setUpdateJob(
                UpdateJobRequest.newBuilder().setJobName("job").setBacklogCapBytes(1L << 36)));
    coordinator.stopNode(spareNodeId);
    coordinator.runFor(Duration.ofSeconds(2));
    for (int index = 0; index < 40; index++) {
      coordinator.commitBlob(blobBytes);
    }
    coordinator.getHeartbeat(holders.getFirst()).setIncarnation(2).clearReplicas();
    coordinator.runFor(Duration.ofSeconds(1));
  }

  @Test
  void repairsAShortReplicaInPlace() {
    coordinator
        .getHeartbeat(holders.getFirst())
        .setIncarnation(2)
        .getReplicasBuilder(0)
        .setLength(40);
    coordinator.runFor(Duration.ofSeconds(1));

    assertThat(coordinator.getBlobReply(holders.getFirst()).getRepairsList())
        .map(RepairTask::getBlobId)
        .containsExactly(blob.getBlobId());
  }

  @Test
  void movesARepairToAnotherNodeOnceItsTargetHasFailed() {
    String failingId = holders.getFirst();
    coordinator.getHeartbeat(failingId).getReplicasBuilder(0).setLength(40);
    coordinator.runFor(Duration.ofSeconds(6));
    assertThat(coordinator.getBlobReply(failingId).getRepairsList()).hasSize(1);

    coordinator.getHeartbeat(failingId).addFailedBlobIds(blob.getBlobId());
    coordinator.runFor(Duration.ofSeconds(1));

    assertThat(coordinator.getBlobReply(failingId).getRepairsList()).isEmpty();
    assertThat(coordinator.getBlobReply(spareNodeId).getRepairsList()).hasSize(1);
    assertThat(coordinator.getStatus().getRepairError()).contains("failed on [" + failingId + "]");
  }

  @Test
  void copiesAnOpenBlobOnlyOnceNoCheckpointCanExtendIt() {
    BlobPlacement open = coordinator.commitBlob(500, /* closed= */ false);
    String damagedId = open.getReplicas(0).getNodeId();
    coordinator.getHeartbeat(damagedId).getReplicasBuilderList().getLast().setLength(40);
    coordinator.runFor(Duration.ofSeconds(2));
    assertThat(coordinator.getStatus().getUnderReplicatedBlobs()).isEqualTo(1);
    assertThat(coordinator.getBlobReply(damagedId).getRepairsList()).isEmpty();

    // The new leader adopts the writer, so only its failure closes the blob.
    coordinator.restartLeadership();
    coordinator.runFor(Duration.ofSeconds(2));
    assertThat(coordinator.getBlobReply(damagedId).getRepairsList()).isEmpty();

    coordinator.stopNode("worker-0");
    coordinator.runFor(Duration.ofSeconds(2));
    assertThat(coordinator.getBlobReply(damagedId).getRepairsList())
        .map(RepairTask::getLength)
        .containsExactly(500L);
  }

  @Test
  void deletesOnlyBlobsThatACommandDeleted() {
    coordinator.runFor(Duration.ofSeconds(5));
    assertThat(coordinator.getBlobReply(holders.getFirst()).getDeleteBlobIdsList()).isEmpty();

    dropJob();
    assertThat(coordinator.getBlobReply(holders.getFirst()).getDeleteBlobIdsList())
        .containsExactly(blob.getBlobId());
  }

  @Test
  void deletesNothingWhenADiskIsNewerThanTheMetadata() {
    coordinator.getHeartbeat(spareNodeId).addReplicasBuilder().setBlobId(999).setLength(100);
    coordinator.runFor(Duration.ofSeconds(1));
    assertThat(coordinator.getJob().getLastError())
        .contains("holds blob 999, which is newer than the metadata");

    assertThatThrownBy(this::dropJob).hasMessageContaining("have lost checkpoints");
    // A drop that was proposed just before the detection is still applied.
    Command.Builder drop = Command.newBuilder();
    drop.getDropJobBuilder().setJobName("job").setDiscardUndelivered(true);
    coordinator
        .getLog()
        .appendCommand(
            CommandBatch.newBuilder()
                .setFormatVersion(MetadataStateMachine.COMMAND_FORMAT_VERSION)
                .addCommands(drop)
                .build()
                .toByteArray());
    coordinator.runFor(Duration.ofSeconds(1));
    assertThat(coordinator.getState().getBlobs().isDeleted(blob.getBlobId())).isTrue();
    assertThat(coordinator.getBlobReply(holders.getFirst()).getDeleteBlobIdsList()).isEmpty();
  }

  @Test
  void tellsTheWriterOfAnOpenBlobThatLacksAReplica() {
    ScriptedCoordinator leader = new ScriptedCoordinator(job -> job);
    BlobPlacement open = leader.commitBlob(100, /* closed= */ false);
    leader.runFor(Duration.ofSeconds(1));
    assertThat(leader.pollWriter("worker-0").getDegradedBlobIdsList()).isEmpty();

    leader.getHeartbeat(open.getReplicas(0).getNodeId()).getReplicasBuilder(0).setLength(10);
    leader.runFor(Duration.ofSeconds(1));

    assertThat(leader.pollWriter("worker-0").getDegradedBlobIdsList())
        .containsExactly(open.getBlobId());
  }

  @Test
  void copiesTheLastReplicaOfAnOpenBlobWhileNoBlobCanBePlaced() {
    ScriptedCoordinator leader = new ScriptedCoordinator(job -> job);
    BlobPlacement open = leader.commitBlob(100, /* closed= */ false);
    open.getReplicasList().subList(0, 2).forEach(replica -> leader.stopNode(replica.getNodeId()));

    pollWritersOfFirstGeneration(leader);
    leader.runFor(Duration.ofSeconds(1));

    assertThat(leader.getStatus().getEventsList())
        .anyMatch(event -> event.getMessage().contains("closed for its repair"));
    assertThat(Stream.of("blob-0", "blob-1", "blob-2", "blob-3"))
        .flatMap(nodeId -> leader.getBlobReply(nodeId).getRepairsList())
        .map(RepairTask::getBlobId)
        .containsExactly(open.getBlobId());
  }

  @ParameterizedTest
  @CsvSource({"false", "true"})
  void keepsAnOpenBlobWhoseSecondHolderHasReturned(boolean hasInventory) {
    ScriptedCoordinator leader = new ScriptedCoordinator(job -> job);
    BlobPlacement open = leader.commitBlob(100, /* closed= */ false);
    List<String> upNodeIds =
        open.getReplicasList().subList(0, 2).stream().map(Replica::getNodeId).toList();
    Stream.of("blob-0", "blob-1", "blob-2", "blob-3")
        .filter(nodeId -> !upNodeIds.contains(nodeId))
        .forEach(leader::stopNode);
    leader.runWithoutHeartbeats(
        List.of(upNodeIds.getFirst()), () -> pollWritersOfFirstGeneration(leader));
    BlobHeartbeatRequest.Builder restarted = leader.getHeartbeat(upNodeIds.getFirst());
    restarted.setIncarnation(restarted.getIncarnation() + 1).setFullInventory(hasInventory);
    if (!hasInventory) {
      restarted.clearReplicas();
    }

    pollWritersOfFirstGeneration(leader);

    assertThat(leader.getJob().getGeneration()).isEqualTo(1);
    assertThat(leader.getStatus().getEventsList())
        .noneMatch(event -> event.getMessage().contains("closed for its repair"));
  }

  private void pollWritersOfFirstGeneration(ScriptedCoordinator leader) {
    for (int count = 0; count < 40 && leader.getJob().getGeneration() == 1; count++) {
      for (String workerId : List.of("worker-0", "worker-1")) {
        Request.Builder poll = Request.newBuilder();
        poll.getPollWriterBuilder()
            .setWriter(leader.getWriterId(workerId))
            .setPollNumber(++lastPollNumber);
        leader.sendRequest(poll);
      }
      leader.runFor(Duration.ofMillis(200));
    }
  }

  @Test
  void turnsFullDisksIntoBackpressure() {
    holders.forEach(nodeId -> coordinator.getHeartbeat(nodeId).setFreeBytes(90).setUsedBytes(910));
    coordinator.runFor(Duration.ofMillis(300));

    assertThat(coordinator.pollWriter("worker-1").getCreditLimitBytes()).isZero();
  }

  @Test
  void grantsCreditInTwoDomainsOnceTheThirdHasReachedItsReserve() {
    coordinator.getHeartbeat("blob-3").setFailureDomain("blob-0");
    coordinator.getHeartbeat("blob-1").setFreeBytes(90).setUsedBytes(910);
    coordinator.runFor(Duration.ofMillis(500));

    assertThat(coordinator.pollWriter("worker-1").getCreditLimitBytes()).isPositive();
    assertThat(coordinator.getStatus().getSpreadWarning()).contains("[blob-1]");
  }

  @Test
  void reportsAFullDiskInsteadOfRepairingIntoTheReserve() {
    coordinator.getHeartbeat(spareNodeId).setFreeBytes(1050).setUsedBytes(8950);
    coordinator.stopNode(holders.getFirst());
    coordinator.runFor(Duration.ofSeconds(11));
    assertThat(coordinator.getBlobReply(spareNodeId).getRepairsList()).isEmpty();
    assertThat(coordinator.getStatus().getRepairError()).startsWith("disk full");

    coordinator.getHeartbeat(spareNodeId).setFreeBytes(2000).setUsedBytes(8000);
    coordinator.runFor(Duration.ofSeconds(1));
    assertThat(coordinator.getBlobReply(spareNodeId).getRepairsList()).hasSize(1);
    assertThat(coordinator.getStatus().getRepairError()).isEmpty();

    coordinator.getHeartbeat(spareNodeId).addDiskFullBlobIds(blob.getBlobId());
    coordinator.runFor(Duration.ofSeconds(1));
    assertThat(coordinator.getStatus().getEventsList())
        .anyMatch(event -> event.getMessage().contains(spareNodeId + " found the disk full"));
  }

  @Test
  void closesOpenBlobsWhenASegmentCannotFit() {
    BlobPlacement open = coordinator.commitBlob(500, /* closed= */ false);
    coordinator.awaitBarrier("worker-0");
    holders.forEach(nodeId -> coordinator.getHeartbeat(nodeId).setFreeBytes(0).setUsedBytes(600));
    coordinator.runFor(Duration.ofSeconds(2));

    assertThat(coordinator.getState().getBlobs().findBlob(open.getBlobId()).getClosed()).isTrue();
    assertThat(coordinator.getJob().getLastError()).startsWith("disk full");
  }

  @Test
  void deletesASurplusReplicaOnlyOnceAllFourInventoriesAreCurrent() {
    coordinator
        .getHeartbeat(spareNodeId)
        .addReplicasBuilder()
        .setBlobId(blob.getBlobId())
        .setLength(100);
    Stream.of(spareNodeId, holders.get(0), holders.get(1)).forEach(this::echoInventoryToken);
    coordinator.runFor(Duration.ofSeconds(1));
    assertThat(coordinator.getBlobReply(spareNodeId).getDeleteBlobIdsList()).isEmpty();

    echoInventoryToken(holders.get(2));
    coordinator.runFor(Duration.ofSeconds(1));
    assertThat(coordinator.getBlobReply(spareNodeId).getDeleteBlobIdsList())
        .containsExactly(blob.getBlobId());

    // The node has obeyed another leader, which may rely on the replica.
    coordinator.getHeartbeat(spareNodeId).setInventoryToken(7);
    coordinator.runFor(Duration.ofMillis(100));
    assertThat(coordinator.getBlobReply(spareNodeId).getDeleteBlobIdsList()).isEmpty();
  }

  @Test
  void movesNoReplicaOfABlobThatEverySinkHasCommitted() {
    Stream.concat(holders.stream(), Stream.of(spareNodeId)).forEach(this::echoInventoryToken);
    coordinator.startDelivery();
    coordinator.commitBlob(100);
    coordinator.getHeartbeat(holders.getFirst()).setUsedBytes(1L << 40);

    coordinator.runFor(Duration.ofSeconds(20));

    assertThat(coordinator.getState().getBlobs().findBlob(blob.getBlobId())).isNotNull();
    assertThat(coordinator.getBlobReply(spareNodeId).getRepairsList()).isEmpty();
  }

  @Test
  void keepsACopyWhileTheOutcomeOfItsReplacementIsUnknown() {
    Stream.concat(holders.stream(), Stream.of(spareNodeId)).forEach(this::echoInventoryToken);
    // The balancer moves the replica of the fuller node.
    coordinator.getHeartbeat(holders.getFirst()).setUsedBytes(1L << 40);
    coordinator.runFor(Duration.ofSeconds(20));
    assertThat(coordinator.getBlobReply(spareNodeId).getRepairsList()).hasSize(1);
    coordinator
        .getHeartbeat(spareNodeId)
        .addReplicasBuilder()
        .setBlobId(blob.getBlobId())
        .setLength(100);
    coordinator.getLog().loseOutcomes();
    coordinator.runFor(Duration.ofSeconds(2));

    assertThat(coordinator.getBlobReply(spareNodeId).getDeleteBlobIdsList()).isEmpty();
    coordinator.getLog().commitUndecidedEntries();
    coordinator.runFor(Duration.ofSeconds(1));
    assertThat(coordinator.getState().getBlobs().findBlob(blob.getBlobId()).getNodeIdsList())
        .contains(spareNodeId);
    assertThat(coordinator.getBlobReply(spareNodeId).getDeleteBlobIdsList()).isEmpty();
  }

  private void echoInventoryToken(String nodeId) {
    coordinator
        .getHeartbeat(nodeId)
        .setInventoryToken(coordinator.getBlobReply(nodeId).getInventoryToken());
  }

  private void dropJob() {
    coordinator.call(
        Request.newBuilder()
            .setDropJob(DropJobRequest.newBuilder().setJobName("job").setDiscardUndelivered(true)));
    coordinator.runFor(Duration.ofSeconds(1));
  }
}
