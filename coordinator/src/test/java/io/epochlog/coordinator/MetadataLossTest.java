package io.epochlog.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.AppenderBase;
import com.google.common.collect.Lists;
import com.google.protobuf.Descriptors.FieldDescriptor;
import io.epochlog.coordinator.term.Term;
import io.epochlog.core.feature.FeatureLevel;
import io.epochlog.rpc.NodeVersions;
import io.epochlog.rpc.proto.BlobHeartbeatRequest;
import io.epochlog.rpc.proto.BlobPlacement;
import io.epochlog.rpc.proto.CheckpointWatermark;
import io.epochlog.rpc.proto.JobSpec;
import io.epochlog.rpc.proto.PollAssignmentsResponse;
import io.epochlog.rpc.proto.Replica;
import io.epochlog.rpc.proto.ReportBlobNodesRequest;
import io.epochlog.rpc.proto.ReportPhaseRequest;
import io.epochlog.rpc.proto.Request;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.slf4j.LoggerFactory;

/** Leaders whose metadata, or whose knowledge of the disks, is behind the blob nodes. */
class MetadataLossTest {
  private static final List<String> NODE_IDS = List.of("blob-0", "blob-1", "blob-2", "blob-3");

  private final ScriptedCoordinator coordinator = new ScriptedCoordinator(job -> job);
  private final BlobPlacement savedBlob = coordinator.commitBlob(100);
  private final String holderId = savedBlob.getReplicas(0).getNodeId();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void logsALossUnlessTheLeaderIsDeposed(boolean deposed) {
    Logger logger = (Logger) LoggerFactory.getLogger(Term.class);
    List<String> messages = new CopyOnWriteArrayList<>();
    AppenderBase<ILoggingEvent> appender =
        new AppenderBase<>() {
          @Override
          protected void append(ILoggingEvent event) {
            messages.add(event.getFormattedMessage());
          }
        };
    appender.start();
    logger.addAppender(appender);
    if (deposed) {
      coordinator.getLog().deposeLeader();
    }

    coordinator.getHeartbeat(holderId).setHighestBlobId(7777);
    coordinator.runFor(Duration.ofSeconds(1));

    logger.detachAppender(appender);
    assertThat(messages)
        .filteredOn(message -> message.contains("holds blob 7777"))
        .hasSize(deposed ? 0 : 1);
  }

  @Test
  void continuesWithTheRemainingRowsOnceTheLossIsAccepted() {
    coordinator.getHeartbeat(holderId).addReplicasBuilder().setBlobId(999).setLength(100);
    coordinator.runFor(Duration.ofSeconds(1));
    assertThat(coordinator.getJob().getLastError())
        .contains("holds blob 999", "force-join")
        .doesNotContain("empty");

    coordinator.getLog().acceptLoss();
    coordinator.runFor(Duration.ofSeconds(1));

    assertThat(coordinator.getJob().getLastError()).isEmpty();
    assertThat(coordinator.getBlobReply(holderId).getDeleteBlobIdsList()).containsExactly(999L);
    assertThat(coordinator.allocateBlob().getBlobId()).isGreaterThan(999);
  }

  /** A blob node that has replicas cannot be removed, so the finalization must not wait for it. */
  @Test
  void acceptsALossOnlyAfterTheFinalization() {
    ScriptedCoordinator unfinalized = new ScriptedCoordinator(FeatureLevel.V0_4, sink -> sink);
    unfinalized.getHeartbeat("blob-0").setHighestBlobId(999);
    unfinalized.stopNode("blob-1");
    unfinalized.getLog().acceptLoss();
    unfinalized.runFor(Duration.ofSeconds(15));
    assertThat(unfinalized.getJob().getLastError()).contains("holds blob 999", "finalize-upgrade");

    unfinalized.getLog().setFollowerVersion(NodeVersions.CURRENT);
    Request.Builder raise = Request.newBuilder();
    raise.getRaiseFeatureLevelBuilder().setFeatureLevel(FeatureLevel.V0_5.getNumber());
    unfinalized.call(raise);
    unfinalized.runFor(Duration.ofSeconds(1));

    assertThat(unfinalized.getJob().getLastError()).doesNotContain("holds blob 999");
    assertThat(unfinalized.getJob().getSinks(0).getUnverified()).isTrue();
  }

  /**
   * A running sink task may have read lost epochs, and the lost history has used later generations.
   */
  @Test
  void replacesEverySinkTaskAndWriterWithAnUnusedGenerationOnceTheLossIsAccepted() {
    coordinator.getHeartbeat(holderId).setHighestBlobId(999);
    coordinator.getLog().acceptLoss();
    coordinator.runFor(Duration.ofSeconds(1));

    PollAssignmentsResponse assignments = coordinator.getAssignments("worker-0");
    assertThat(assignments.getReaders(0).getStartPhase().getGeneration()).isGreaterThan(100_000);
    assertThat(assignments.getWriters(0).getStartPhase().getGeneration()).isGreaterThan(100_000);
  }

  /** Two coordinators with one history stand for a backup that is restored twice. */
  @Test
  void secondRestoreOfOneBackupSkipsTheGenerationsOfTheFirst() {
    long firstGeneration = acceptLoss(coordinator, 999);
    long blobId = coordinator.allocateBlob().getBlobId();
    ScriptedCoordinator restored = new ScriptedCoordinator(job -> job);
    restored.commitBlob(100);

    assertThat(acceptLoss(restored, blobId)).isGreaterThan(firstGeneration + 100_000);
  }

  @Test
  void secondRestoreSkipsTheGenerationsOfAFirstThatWroteNoBlob() {
    long firstGeneration = acceptLoss(coordinator, 999);
    ScriptedCoordinator restored = new ScriptedCoordinator(job -> job);
    restored.commitBlob(100);
    restored
        .getHeartbeat(holderId)
        .setCheckpointWatermark(coordinator.getBlobReply(holderId).getCheckpointWatermark());

    assertThat(acceptLoss(restored, 999)).isGreaterThan(firstGeneration + 100_000);
  }

  /** Returns the generation of the sink tasks after the acceptance. */
  private long acceptLoss(ScriptedCoordinator leader, long highestBlobId) {
    leader.getHeartbeat(holderId).setHighestBlobId(highestBlobId);
    leader.getLog().acceptLoss();
    leader.runFor(Duration.ofSeconds(1));
    return leader.getJob().getSinks(0).getGeneration();
  }

  @Test
  void showsTheLossForAJobWhoseInputHasEnded() {
    for (String workerId : List.of("worker-0", "worker-1")) {
      ReportPhaseRequest.Builder report = coordinator.awaitBarrier(workerId);
      report.getActorsList().forEach(actor -> report.addEndedActorIds(actor.getActorId()));
      coordinator.sendReport(report);
    }
    coordinator.getHeartbeat(holderId).setHighestBlobId(999);
    coordinator.runFor(Duration.ofSeconds(1));

    assertThat(coordinator.getJob().getState()).isEqualTo("draining");
    assertThat(coordinator.getJob().getLastError()).contains("holds blob 999", "force-join");
  }

  @Test
  void namesTheUncheckedNodesForWhichASinkWaits() {
    List.of("blob-1", "blob-2", "blob-3").forEach(coordinator::stopNode);
    coordinator.restartLeadership();
    coordinator.stopNode("worker-0");
    coordinator.runFor(Duration.ofSeconds(15));

    assertThat(coordinator.getJob().getSinks(0).getGeneration()).isEqualTo(1);
    assertThat(coordinator.getJob().getSinks(0).getLastError())
        .contains("[blob-1, blob-2, blob-3]", "node remove");
  }

  /** The first node may lack the watermark that shows the loss. */
  @Test
  void deletesAndTruncatesNothingBeforeThreeNodesAreChecked() {
    long unusedId = coordinator.allocateBlob().getBlobId();
    BlobHeartbeatRequest.Builder heartbeat = coordinator.getHeartbeat(holderId);
    heartbeat.getReplicasBuilder(0).setLength(200);
    heartbeat.addReplicasBuilder().setBlobId(unusedId).setLength(100);
    coordinator.runWithoutHeartbeats(
        NODE_IDS.stream().filter(nodeId -> !nodeId.equals(holderId)).toList(),
        () -> {
          coordinator.restartLeadership();
          coordinator.runFor(Duration.ofSeconds(40));
          assertThat(coordinator.getBlobReply(holderId).getTruncationsList()).isEmpty();
          assertThat(coordinator.getBlobReply(holderId).getDeleteBlobIdsList()).isEmpty();
        });

    coordinator.runFor(Duration.ofSeconds(5));

    assertThat(coordinator.getBlobReply(holderId).getTruncationsList()).hasSize(1);
    assertThat(coordinator.getBlobReply(holderId).getDeleteBlobIdsList()).contains(unusedId);
  }

  /** A claim of that generation would fence the sink tasks of the restored, current metadata. */
  @Test
  void startsNoSinkGenerationWhileThreeUncheckedNodesMayKnowOfALoss() {
    List<String> silentIds = List.of("blob-1", "blob-2", "blob-3");
    BlobHeartbeatRequest returning = coordinator.getHeartbeat("blob-1").build();
    silentIds.forEach(coordinator::stopNode);
    coordinator.restartLeadership();
    coordinator.stopNode("worker-0");
    coordinator.runFor(Duration.ofSeconds(15));
    assertThat(coordinator.getJob().getSinks(0).getGeneration()).isEqualTo(1);

    coordinator.addBlobNode("blob-1").clear().mergeFrom(returning);
    coordinator.runFor(Duration.ofSeconds(2));

    assertThat(coordinator.getJob().getSinks(0).getGeneration()).isGreaterThan(1);
  }

  @Test
  void runsNoSinkTaskUntilTheLossIsAccepted() {
    coordinator.getHeartbeat(holderId).setHighestBlobId(999);
    coordinator.runFor(Duration.ofSeconds(12));
    assertThat(coordinator.getAssignments("worker-0").getReadersList()).isEmpty();
    assertThat(coordinator.getJob().getSinks(0).getGeneration()).isEqualTo(1);

    coordinator.getLog().acceptLoss();
    coordinator.runFor(Duration.ofSeconds(1));
    assertThat(coordinator.getJob().getSinks(0).getSinkTaskCount()).isPositive();
  }

  @Test
  void remembersTheLossAfterTheTermAndWithoutTheNode() throws IOException {
    coordinator.getHeartbeat(holderId).addReplicasBuilder().setBlobId(999).setLength(100);
    coordinator.runFor(Duration.ofSeconds(1));

    coordinator.stopNode(holderId);
    coordinator.restartFromSnapshot();
    coordinator.runFor(Duration.ofSeconds(2));

    assertThat(coordinator.getJob().getLastError()).contains("holds blob 999");
  }

  @Test
  void keepsAStandbyBlobThatALostCheckpointHasFilled() {
    BlobPlacement standby = coordinator.allocateBlob();
    String nodeId = standby.getReplicas(0).getNodeId();
    coordinator.runFor(Duration.ofMillis(200));
    CheckpointWatermark watermark = coordinator.getBlobReply(nodeId).getCheckpointWatermark();
    assertThat(watermark.getEpoch()).isEqualTo(1);

    BlobHeartbeatRequest.Builder heartbeat = coordinator.getHeartbeat(nodeId);
    heartbeat.addReplicasBuilder().setBlobId(standby.getBlobId()).setLength(100);
    heartbeat.setCheckpointWatermark(watermark.toBuilder().setEpoch(2));
    coordinator.restartLeadership();
    coordinator.runFor(Duration.ofSeconds(3));

    assertThat(coordinator.getBlobReply(nodeId).getDeleteBlobIdsList()).isEmpty();
    assertThat(coordinator.getJob().getLastError()).contains("checkpoint 2 of job job");

    coordinator.getLog().acceptLoss();
    coordinator.runFor(Duration.ofSeconds(1));
    assertThat(coordinator.getJob().getLastError()).isEmpty();
  }

  /** A lost command may have started a generation that fences the sink tasks in their target. */
  @Test
  void noticesLostCommandsThatWroteNoBlobAndNoCheckpoint() {
    coordinator.runFor(Duration.ofMillis(200));
    CheckpointWatermark watermark = coordinator.getBlobReply(holderId).getCheckpointWatermark();
    coordinator.getHeartbeat(holderId).setCheckpointWatermark(watermark);
    coordinator.getLog().startTerm();
    coordinator.restartLeadership();
    coordinator.runFor(Duration.ofSeconds(1));
    assertThat(coordinator.getState().getBlobs().getLossEvidence()).isEmpty();

    long lostIndex = coordinator.getLog().getAppliedIndex() + 1;
    coordinator
        .getHeartbeat(holderId)
        .setCheckpointWatermark(watermark.toBuilder().setLogIndex(lostIndex));
    coordinator.getLog().startTerm();
    coordinator.restartLeadership();
    coordinator.runFor(Duration.ofSeconds(1));
    assertThat(coordinator.getState().getBlobs().getLossEvidence())
        .contains("knows of log entry " + lostIndex);

    coordinator.getLog().acceptLoss();
    coordinator.runFor(Duration.ofSeconds(1));
    assertThat(coordinator.getJob().getSinks(0).getGeneration()).isGreaterThan(100_000);
  }

  @Test
  void noticesALostCommandAfterTheLogIndexIsOvertaken() throws IOException {
    assertThat(overtakeLogIndex(/* isLost= */ false)).isEmpty();
    assertThat(overtakeLogIndex(/* isLost= */ true)).contains("knows of log entry");
  }

  /**
   * Returns the evidence of a loss after several terms without blob nodes. The command stands for a
   * staged segment, whose checkpoint an application may have stored.
   */
  private static String overtakeLogIndex(boolean isLost) throws IOException {
    ScriptedCoordinator current = new ScriptedCoordinator(job -> job);
    ScriptedCoordinator restored = new ScriptedCoordinator(job -> job);
    current.commitBlob(100);
    restored.commitBlob(100);
    Request.Builder update = Request.newBuilder();
    update.getUpdateJobBuilder().setJobName("job").setCheckpointIntervalMs(5000);
    current.call(update);
    current.runFor(Duration.ofMillis(200));
    CheckpointWatermark watermark = current.getBlobReply("blob-0").getCheckpointWatermark();
    ScriptedCoordinator leader = isLost ? restored : current;

    leader.runWithoutHeartbeats(
        NODE_IDS,
        () -> {
          for (int count = 0; count < 5; count++) {
            leader.getLog().startTerm();
            leader.restartLeadership();
            leader.call(update);
          }
        });
    leader.getHeartbeat("blob-0").setCheckpointWatermark(watermark);
    leader.getLog().startTerm();
    leader.restartFromSnapshot();
    leader.runFor(Duration.ofSeconds(1));
    return leader.getState().getBlobs().getLossEvidence();
  }

  @Test
  void noticesANewerBlobBeforeTheInventoryArrives() {
    coordinator.getHeartbeat(holderId).setFullInventory(false).setHighestBlobId(999);
    coordinator.restartLeadership();
    coordinator.runFor(Duration.ofMillis(200));

    assertThat(coordinator.getBlobReply(holderId).getSendFullInventory()).isTrue();
    assertThat(coordinator.getState().getBlobs().getLossEvidence()).contains("holds blob 999");
  }

  @Test
  void newLeaderRepairsNothingBeforeTheLastInventory() {
    coordinator.getHeartbeat(holderId).setIncarnation(2).clearReplicas();
    BlobHeartbeatRequest.Builder late =
        coordinator.getHeartbeat(savedBlob.getReplicas(1).getNodeId()).setFullInventory(false);
    coordinator.restartLeadership();
    coordinator.runFor(Duration.ofSeconds(1));
    assertThat(coordinator.getBlobReply(holderId).getRepairsList()).isEmpty();

    late.setFullInventory(true);
    coordinator.runFor(Duration.ofMillis(500));
    assertThat(coordinator.getBlobReply(holderId).getRepairsList()).hasSize(1);
  }

  @Test
  void firstStatusOfANewLeaderWaitsForTheInventories() {
    List<BlobHeartbeatRequest.Builder> heartbeats =
        NODE_IDS.stream().map(coordinator::getHeartbeat).toList();
    List<BlobHeartbeatRequest> complete =
        heartbeats.stream().map(BlobHeartbeatRequest.Builder::build).toList();
    heartbeats.forEach(heartbeat -> heartbeat.setFullInventory(false).clearReplicas());
    coordinator
        .getLoop()
        .schedule(
            Duration.ofMillis(900),
            () -> {
              for (int index = 0; index < heartbeats.size(); index++) {
                heartbeats
                    .get(index)
                    .setFullInventory(true)
                    .addAllReplicas(complete.get(index).getReplicasList());
              }
            });
    coordinator.restartLeadership();
    coordinator.runFor(Duration.ofMillis(400));

    assertThat(coordinator.getStatus().getUnavailableBlobs()).isZero();
  }

  @Test
  void firstStatusOfANewLeaderShowsAMissingReplica() {
    coordinator.getHeartbeat(holderId).setIncarnation(2).clearReplicas();
    coordinator.restartLeadership();

    assertThat(coordinator.getStatus().getUnderReplicatedBlobs()).isEqualTo(1);
  }

  @Test
  void repairsTheReplicaOfARelayedNodeThatHasShownNoInventory() {
    BlobHeartbeatRequest.Builder status = coordinator.getHeartbeat(holderId);
    coordinator.stopNode(holderId);
    coordinator.restartLeadership();

    relayStatus(status.setIncarnation(2).clearReplicas().build());

    assertThat(coordinator.getStatus().getUnderReplicatedBlobs()).isEqualTo(1);
    assertThat(NODE_IDS).anyMatch(nodeId -> coordinator.getBlobReply(nodeId).getRepairsCount() > 0);
  }

  @Test
  void countsTheReplicaThatARelayedNodeHasReported() {
    coordinator.runFor(Duration.ofMillis(200));
    BlobHeartbeatRequest.Builder status = coordinator.getHeartbeat(holderId);
    coordinator.stopNode(holderId);

    relayStatus(status.clearReplicas().build());

    assertThat(coordinator.getStatus().getUnderReplicatedBlobs()).isZero();
  }

  private void relayStatus(BlobHeartbeatRequest status) {
    for (int count = 0; count < 24; count++) {
      coordinator.call(
          Request.newBuilder()
              .setReportBlobNodes(
                  ReportBlobNodesRequest.newBuilder()
                      .setWorker(ScriptedCoordinator.getWorker("worker-0"))
                      .addNodeStatuses(status)));
      coordinator.runFor(Duration.ofMillis(500));
    }
  }

  /** The rolled-back history has overtaken the node's epoch, log index and blob ids. */
  @Test
  void noticesAnotherCheckpointOfAReusedEpoch() {
    coordinator.runFor(Duration.ofMillis(200));
    CheckpointWatermark watermark = coordinator.getBlobReply(holderId).getCheckpointWatermark();
    coordinator.commitBlob(100);
    coordinator.getHeartbeat(holderId).setCheckpointWatermark(watermark);
    coordinator.runFor(Duration.ofMillis(200));
    assertThat(coordinator.getJob().getLastError()).isEmpty();

    coordinator
        .getHeartbeat(holderId)
        .setCheckpointWatermark(
            watermark.toBuilder().setFingerprint(watermark.getFingerprint() + 1));
    coordinator.runFor(Duration.ofMillis(200));

    assertThat(coordinator.getJob().getLastError()).contains("checkpoint 1 of job job");
  }

  @Test
  void noticesACheckpointOfALostJobButNotOfADroppedOne() {
    coordinator.runFor(Duration.ofMillis(200));
    CheckpointWatermark watermark = coordinator.getBlobReply(holderId).getCheckpointWatermark();
    coordinator.getHeartbeat(holderId).setCheckpointWatermark(watermark);
    Request.Builder drop = Request.newBuilder();
    drop.getDropJobBuilder().setJobName("job").setDiscardUndelivered(true).setDiscardRetained(true);
    coordinator.call(drop);
    coordinator.runFor(Duration.ofMillis(200));
    assertThat(coordinator.getState().getBlobs().getLossEvidence()).isEmpty();

    coordinator.getHeartbeat(holderId).setCheckpointWatermark(watermark.toBuilder().setLogId("x"));
    coordinator.runFor(Duration.ofMillis(200));

    assertThat(coordinator.getState().getBlobs().getLossEvidence()).contains("of log x");
  }

  @Test
  void newLeaderSavesNoCheckpointBeforeItHearsFromABlobNode() {
    coordinator.runWithoutHeartbeats(
        NODE_IDS,
        () -> {
          coordinator.getLog().startTerm();
          coordinator.restartLeadership();
          coordinator.runFor(Duration.ofMillis(200));
          coordinator.sendReport(coordinator.awaitBarrier("worker-0"));
          coordinator.sendReport(coordinator.awaitBarrier("worker-1"));
          assertThat(coordinator.getState().getJob("job").getCommittedEpoch().value()).isOne();
          assertThatThrownBy(() -> sendEmptyRequest(Request.BodyCase.COMMIT_SEGMENTS))
              .hasMessageContaining("has heard from no blob node");
        });
    coordinator.runFor(Duration.ofMillis(300));

    assertThat(coordinator.getJob().getCommittedEpoch()).isEqualTo(2);
  }

  @ParameterizedTest
  @EnumSource(
      names = {
        "OPEN_WRITER",
        "STAGE_CUT",
        "PREPARE_CHECKPOINT",
        "COMMIT_SEGMENTS",
        "OPEN_READER",
        "REPORT_READER",
        "POLL_LOG",
        "DROP_JOB"
      })
  void confirmsAndDeliversNothingDuringALoss(Request.BodyCase kind) {
    coordinator.getHeartbeat(holderId).setHighestBlobId(999);
    coordinator.runFor(Duration.ofSeconds(1));

    assertThatThrownBy(() -> sendEmptyRequest(kind)).hasMessageContaining("have lost checkpoints");
    assertThat(coordinator.getAssignments("worker-0").getWritersList()).isEmpty();
  }

  @Test
  void adoptsAReplicaThatLostCommandsHaveMoved() {
    List<String> recordedIds = Lists.transform(savedBlob.getReplicasList(), Replica::getNodeId);
    recordedIds.forEach(coordinator::stopNode);
    coordinator.restartLeadership();
    coordinator
        .addBlobNode("blob-4")
        .addReplicasBuilder()
        .setBlobId(savedBlob.getBlobId())
        .setLength(100);
    coordinator.runFor(Duration.ofSeconds(8));

    assertThat(coordinator.getState().getBlobs().findBlob(savedBlob.getBlobId()).getNodeIdsList())
        .contains("blob-4");
    assertThat(coordinator.getStatus().getUnavailableBlobs()).isZero();
  }

  @Test
  void fencesAnExternalWriterThatLostCommandsHaveOpened() {
    ScriptedCoordinator leader = new ScriptedCoordinator(JobSpec.Builder::clearSource);
    acceptLoss(leader, 999);
    Request.Builder poll = Request.newBuilder();
    poll.getPollWriterBuilder()
        .getWriterBuilder()
        .setLogId(ScriptedCoordinator.LOG_ID)
        .setGeneration(5);

    assertThatThrownBy(() -> leader.call(poll)).hasMessageContaining("open a new writer");
  }

  private void sendEmptyRequest(Request.BodyCase kind) {
    FieldDescriptor field = Request.getDescriptor().findFieldByNumber(kind.getNumber());
    Request.Builder request = Request.newBuilder();
    coordinator.call(request.setField(field, request.getField(field)));
  }
}
