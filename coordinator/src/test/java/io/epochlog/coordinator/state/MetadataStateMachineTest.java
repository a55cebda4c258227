package io.epochlog.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import io.epochlog.coordinator.proto.ActorGroup;
import io.epochlog.coordinator.proto.AllocateBlobs;
import io.epochlog.coordinator.proto.BlobNodeRecord;
import io.epochlog.coordinator.proto.BlobRecord;
import io.epochlog.coordinator.proto.Command;
import io.epochlog.coordinator.proto.CommandBatch;
import io.epochlog.coordinator.proto.CommandResult;
import io.epochlog.coordinator.proto.CommandResults;
import io.epochlog.coordinator.proto.CommitCheckpoint;
import io.epochlog.coordinator.proto.DeleteBlobs;
import io.epochlog.coordinator.proto.Plan;
import io.epochlog.coordinator.proto.ReplaceReplica;
import io.epochlog.coordinator.proto.ReplicaSet;
import io.epochlog.coordinator.proto.StartGeneration;
import io.epochlog.coordinator.proto.Truncate;
import io.epochlog.core.id.Epoch;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.rpc.VnodeRanges;
import io.epochlog.rpc.proto.Actor;
import io.epochlog.rpc.proto.AddSinkRequest;
import io.epochlog.rpc.proto.AddSplitsRequest;
import io.epochlog.rpc.proto.BlobExtent;
import io.epochlog.rpc.proto.ColumnMessage;
import io.epochlog.rpc.proto.CutReport;
import io.epochlog.rpc.proto.DropJobRequest;
import io.epochlog.rpc.proto.IndexLocation;
import io.epochlog.rpc.proto.JobSpec;
import io.epochlog.rpc.proto.NewSink;
import io.epochlog.rpc.proto.PhaseId;
import io.epochlog.rpc.proto.PhaseKind;
import io.epochlog.rpc.proto.RemoveSinkRequest;
import io.epochlog.rpc.proto.Replica;
import io.epochlog.rpc.proto.ReportPhaseRequest;
import io.epochlog.rpc.proto.SinkSpec;
import io.epochlog.rpc.proto.SourceSpec;
import io.epochlog.rpc.proto.SubmitJobRequest;
import io.epochlog.rpc.proto.TruncationPoints;
import io.epochlog.rpc.proto.UpdateJobRequest;
import io.epochlog.rpc.proto.UpdateSinkRequest;
import io.epochlog.rpc.proto.VnodeCounts;
import io.epochlog.rpc.proto.VnodeRangeMessage;
import io.epochlog.rpc.proto.WorkerIdentity;
import io.epochlog.rpc.proto.WriterId;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class MetadataStateMachineTest {
  private static final String LOG_ID = new UUID(0, 1).toString();
  private static final String SINK_ID = new UUID(0, 2).toString();
  private static final String SECOND_SINK_ID = new UUID(0, 3).toString();
  private static final VnodeRangeMessage VNODES = VnodeRanges.toMessage(new VnodeRange(0, 1));
  private static final ActorGroup GROUP =
      ActorGroup.newBuilder()
          .setWorker(WorkerIdentity.newBuilder().setNodeId("worker-0"))
          .addActors(Actor.newBuilder().setVnodes(VNODES))
          .build();
  private static final List<String> NODE_IDS = List.of("blob-0", "blob-1", "blob-2");
  private static final int ROWS_PER_EPOCH = 10;
  private static final int BYTES_PER_EPOCH = 700;

  private final MetadataStateMachine machine = new MetadataStateMachine();
  private long blobId;

  @BeforeEach
  void startJob() {
    for (String nodeId : Iterables.concat(NODE_IDS, List.of("blob-3"))) {
      applyCommand(
          Command.newBuilder()
              .setRegisterBlobNode(
                  BlobNodeRecord.newBuilder().setNode(Replica.newBuilder().setNodeId(nodeId))));
    }
    JobSpec.Builder job =
        JobSpec.newBuilder()
            .setSource(SourceSpec.getDefaultInstance())
            .setName("job")
            .setParallelism(1)
            .setVnodeCount(1)
            .setCheckpointIntervalMs(1000)
            .setBacklogCapBytes(1 << 30);
    applyCommand(
        Command.newBuilder()
            .setSubmitJob(
                SubmitJobRequest.newBuilder()
                    .setLogId(LOG_ID)
                    .setJob(job)
                    .addSplitIds("split")
                    .addSinks(createSink(SINK_ID))));
    startWriters();
  }

  @Test
  void refusesCheckpointThatOvertakesItsPredecessor() {
    CommitCheckpoint.Builder early = createCheckpoint();
    early.getPhaseBuilder().setEpoch(2);

    assertRefused(Command.newBuilder().setCommitCheckpoint(early), "expected epoch 1");
    assertThat(getLog().getSaved().getTotalRows()).isZero();
  }

  @Test
  void appliesPreparedCheckpointOnce() {
    byte[] entry = prepareCheckpoint();
    assertThat(getLog().getSaved().getTotalRows()).isZero();

    machine.applyBatch(entry);
    machine.applyBatch(entry);
    assertThat(getLog().getSaved().getTotalRows()).isEqualTo(ROWS_PER_EPOCH);
  }

  @Test
  void checksPreparedCheckpointAgainAfterAnotherCommand() throws IOException {
    byte[] entry = prepareCheckpoint();
    startWriters();

    assertThat(
            CommandResults.parseFrom(machine.applyBatch(entry))
                .getResults(0)
                .getError()
                .getMessage())
        .contains("generation 1 is not the current generation 2");
    assertThat(getLog().getSaved().getTotalRows()).isZero();
  }

  @Test
  void refusesRepeatedCheckpoint() {
    Command.Builder checkpoint = Command.newBuilder().setCommitCheckpoint(createCheckpoint());
    applyCommand(checkpoint);

    assertRefused(checkpoint, "expected epoch 2");
    assertThat(getLog().getSaved().getTotalRows()).isEqualTo(ROWS_PER_EPOCH);
  }

  @Test
  void refusesCheckpointOfAnAbortedGenerationAndNeverReusesItsEpochs() {
    CommitCheckpoint.Builder aborted = createCheckpoint();
    startWriters();

    assertRefused(
        Command.newBuilder().setCommitCheckpoint(aborted),
        "generation 1 is not the current generation 2");
    assertThat(getLog().getNextEpoch().value()).isGreaterThan(aborted.getPhase().getEpoch() + 1);
  }

  @Test
  void refusesCheckpointWithoutEveryActor() {
    assertRefused(
        Command.newBuilder().setCommitCheckpoint(createCheckpoint().clearReports()),
        "lacks the reports of actors [0]");
  }

  @Test
  void refusesSequenceGap() {
    CommitCheckpoint.Builder checkpoint = createCheckpoint();
    checkpoint.getReportsBuilder(0).getCutBuilder().getCountsBuilder().setFirstSequences(0, 5);

    assertRefused(
        Command.newBuilder().setCommitCheckpoint(checkpoint),
        "vnode 0 starts at sequence 5 and not 0");
  }

  @Test
  void refusesNewGenerationThatExtendsAnOldBlob() {
    long oldBlobId = blobId;
    commitEpoch();
    startWriters();
    blobId = oldBlobId;

    assertRefused(
        Command.newBuilder().setCommitCheckpoint(createCheckpoint()),
        "is not one of its open blobs");
  }

  @Test
  void keepsOpenBlobWhoseCommittedRowsAreAllDelivered() {
    commitEpoch();
    truncateToHead(SINK_ID);

    assertThat(tryDeleteBlob(blobId)).isFalse();
    commitEpoch();
    assertThat(getLog().getBacklogBytes()).isEqualTo(BYTES_PER_EPOCH);
  }

  @Test
  void deletesClosedBlobOnlyAfterEverySinkHasCommittedIt() {
    applyCommand(
        Command.newBuilder()
            .setAddSink(
                AddSinkRequest.newBuilder().setJobName("job").setSink(createSink(SECOND_SINK_ID))));
    long closedBlobId = blobId;
    commitEpoch();
    startWriters();

    truncateToHead(SINK_ID);
    assertThat(tryDeleteBlob(closedBlobId)).isFalse();
    truncateToHead(SECOND_SINK_ID);
    assertThat(machine.getState().getBlobs().findReclaimableBlobs(getLog(), 10))
        .containsExactly(closedBlobId);
    assertThat(tryDeleteBlob(closedBlobId)).isTrue();
  }

  @Test
  void reclaimsEachBlobAsASlowDrainPassesIt() {
    List<Long> blobIds = new ArrayList<>();
    List<Truncate.Builder> truncations = new ArrayList<>();
    for (int i = 0; i < 10; i++) {
      blobIds.add(blobId);
      commitEpoch();
      truncations.add(createTruncation(SINK_ID));
      startWriters();
    }

    for (int i = 0; i < truncations.size(); i++) {
      applyCommand(Command.newBuilder().setTruncate(truncations.get(i)));
      assertThat(machine.getState().getBlobs().findReclaimableBlobs(getLog(), 100))
          .containsExactly(blobIds.get(i));
      assertThat(tryDeleteBlob(blobIds.get(i))).isTrue();
    }
  }

  @Test
  void refusesTruncationThatSkipsRowsOrPassesTheHead() {
    commitEpoch();
    Truncate.Builder skipping = createTruncation(SINK_ID);
    skipping.getPointsBuilder().setNextSequences(0, ROWS_PER_EPOCH - 1);
    Truncate.Builder ahead = createTruncation(SINK_ID);
    ahead.getPointsBuilder().setEpochs(0, 2);

    assertRefused(Command.newBuilder().setTruncate(skipping), "contradicts the log");
    assertRefused(Command.newBuilder().setTruncate(ahead), "contradicts the log");
  }

  @Test
  void ignoresDelayedTruncation() {
    commitEpoch();
    Truncate.Builder delayed = createTruncation(SINK_ID);
    commitEpoch();
    truncateToHead(SINK_ID);

    applyCommand(Command.newBuilder().setTruncate(delayed));
    assertThat(getLog().getBacklogRows()).isZero();
  }

  @Test
  void fencesReadersWhenAColumnIsAdded() {
    commitEpoch();
    Truncate.Builder stale = createTruncation(SINK_ID);
    applyCommand(
        Command.newBuilder()
            .setUpdateJob(
                UpdateJobRequest.newBuilder()
                    .setJobName("job")
                    .setAddedColumn(ColumnMessage.newBuilder().setName("note").setType("string"))));

    assertRefused(Command.newBuilder().setTruncate(stale), "is not the current generation");
  }

  @Test
  void fencesReadersOnceWhenTheSinkOptionsChange() {
    commitEpoch();
    Truncate.Builder stale = createTruncation(SINK_ID);
    UpdateSinkRequest.Builder update =
        UpdateSinkRequest.newBuilder()
            .setJobName("job")
            .setSinkName(SINK_ID)
            .setSpec(createSink(SINK_ID).getSpec());
    update.getSpecBuilder().getConnectorBuilder().addOptionsBuilder().setKey("url");
    applyCommand(Command.newBuilder().setUpdateSink(update));
    applyCommand(Command.newBuilder().setUpdateSink(update));

    assertRefused(
        Command.newBuilder().setTruncate(stale),
        "is not the current generation " + (stale.getGeneration() + 1));
    update.getSpecBuilder().getConnectorBuilder().setType("other");
    assertRefused(Command.newBuilder().setUpdateSink(update), "add a new sink instead");
  }

  @Test
  void movesReplicaOnlyOfAClosedBlob() {
    commitEpoch();
    Command.Builder replace =
        Command.newBuilder()
            .setReplaceReplica(
                ReplaceReplica.newBuilder()
                    .setBlobId(blobId)
                    .setOldNodeId("blob-0")
                    .setNewNodeId("blob-3"));

    assertRefused(replace, "is not a closed blob");
    startWriters();
    applyCommand(replace);
    assertThat(machine.getState().getBlobs().countReplicas("blob-3")).isEqualTo(1);
  }

  @Test
  void namesTheRowsThatADropWouldDiscard() {
    commitEpoch();
    DropJobRequest.Builder drop = DropJobRequest.newBuilder().setJobName("job");

    assertRefused(Command.newBuilder().setDropJob(drop), "job job has 10 undelivered rows");
    applyCommand(Command.newBuilder().setDropJob(drop.setDiscardUndelivered(true)));
    assertThat(machine.getState().getBlobs().isDeleted(blobId)).isTrue();
  }

  @Test
  void ignoresDelayedRepeatThatWouldRecreateARemovedSinkOrADroppedJob() throws IOException {
    Command.Builder addSink =
        Command.newBuilder()
            .setAddSink(
                AddSinkRequest.newBuilder().setJobName("job").setSink(createSink(SECOND_SINK_ID)));
    SubmitJobRequest.Builder submit =
        SubmitJobRequest.newBuilder()
            .setLogId(LOG_ID)
            .setJob(getLog().getSpec())
            .addSinks(createSink(SINK_ID));
    applyCommand(addSink);
    applyCommand(
        Command.newBuilder()
            .setRemoveSink(
                RemoveSinkRequest.newBuilder().setJobName("job").setSinkName(SECOND_SINK_ID)));
    machine.restoreSnapshot(new ByteArrayInputStream(writeSnapshot(machine)));

    applyCommand(addSink);
    assertThat(getLog().getSinks()).hasSize(1);
    applyCommand(Command.newBuilder().setDropJob(DropJobRequest.newBuilder().setJobName("job")));
    applyCommand(Command.newBuilder().setSubmitJob(submit));
    assertThat(machine.getState().getLogs()).isEmpty();
  }

  @Test
  void endsInputOnlyIfNoSplitWasAddedMeanwhile() {
    applyCommand(
        Command.newBuilder()
            .setAddSplits(
                AddSplitsRequest.newBuilder()
                    .setWriter(WriterId.newBuilder().setLogId(LOG_ID).setGeneration(1))
                    .addSplitIds("late")));
    commitFinalEpoch();
    assertThat(getLog().hasInputEnded()).isFalse();

    startWriters();
    commitFinalEpoch();
    assertThat(getLog().hasInputEnded()).isTrue();
  }

  @Test
  void keepsOneRecordForABlobOfManyEpochsAndABoundedHistory() {
    for (int i = 0; i < CheckpointHistory.CAPACITY + 50; i++) {
      commitEpoch();
    }

    assertThat(machine.getState().getBlobs().getBlobsAfter(0))
        .singleElement()
        .extracting(BlobRecord::getCutRunsCount)
        .isEqualTo(1);
    assertThat(getLog().getHistory().getRecordsAfter(new Epoch(0)))
        .hasSize(CheckpointHistory.CAPACITY);
  }

  @Test
  void restoresASnapshotExactly() throws IOException {
    long deletedBlobId = blobId;
    commitEpoch();
    startWriters();
    truncateToHead(SINK_ID);
    tryDeleteBlob(deletedBlobId);
    commitEpoch();
    MetadataStateMachine restored = new MetadataStateMachine();
    restored.restoreSnapshot(new ByteArrayInputStream(writeSnapshot(machine)));

    Command.Builder next = Command.newBuilder().setCommitCheckpoint(createCheckpoint());
    assertThat(restored.applyCommand(next.build())).isEqualTo(applyCommand(next));
    assertThat(writeSnapshot(restored)).isEqualTo(writeSnapshot(machine));
    assertThat(restored.getState().getBlobs().isDeleted(deletedBlobId)).isTrue();
  }

  @Test
  void refusesTruncatedSnapshotAndEntryOfALaterFormat() throws IOException {
    byte[] snapshot = writeSnapshot(machine);

    assertThatThrownBy(
            () ->
                machine.restoreSnapshot(new ByteArrayInputStream(snapshot, 0, snapshot.length - 1)))
        .isInstanceOf(IOException.class);
    assertThatThrownBy(
            () ->
                machine.applyBatch(
                    CommandBatch.newBuilder().setFormatVersion(2).build().toByteArray()))
        .hasMessageContaining("format version 2");
  }

  private static byte[] writeSnapshot(MetadataStateMachine source) throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    source.captureSnapshot().writeTo(output);
    return output.toByteArray();
  }

  private static NewSink.Builder createSink(String id) {
    return NewSink.newBuilder()
        .setSinkId(id)
        .setSpec(SinkSpec.newBuilder().setName(id).setShardCount(1).setMaxConnections(1));
  }

  private LogState getLog() {
    return machine.getState().getJob("job");
  }

  private void startWriters() {
    long generation = getLog().getWriters().getGeneration().value() + 1;
    Plan.Builder plan =
        Plan.newBuilder().addGroups(GROUP).setSplitCount(getLog().getSplits().getSplitCount());
    applyCommand(
        Command.newBuilder()
            .setStartGeneration(
                StartGeneration.newBuilder()
                    .setLogId(LOG_ID)
                    .setGeneration(generation)
                    .setPlan(plan)));
    AllocateBlobs.Builder allocation =
        AllocateBlobs.newBuilder()
            .setLogId(LOG_ID)
            .setGeneration(generation)
            .setVnodes(VNODES)
            .addReplicaSets(ReplicaSet.newBuilder().addAllNodeIds(NODE_IDS));
    blobId = applyCommand(Command.newBuilder().setAllocateBlobs(allocation)).getBlobIds(0);
  }

  private CommitCheckpoint.Builder createCheckpoint() {
    long epoch = getLog().getNextEpoch().value();
    PhaseId phase =
        PhaseId.newBuilder()
            .setLogId(LOG_ID)
            .setKind(PhaseKind.CHECKPOINT)
            .setGeneration(getLog().getWriters().getGeneration().value())
            .setEpoch(epoch)
            .build();
    CutReport.Builder cut =
        CutReport.newBuilder()
            .setCutNumber(epoch)
            .setCounts(
                VnodeCounts.newBuilder()
                    .addVnodes(0)
                    .addFirstSequences(getLog().getSaved().getSequence(0))
                    .addRowCounts(ROWS_PER_EPOCH)
                    .addStoredBytes(BYTES_PER_EPOCH))
            .addExtents(
                BlobExtent.newBuilder()
                    .setBlobId(blobId)
                    .setLength(epoch * 1000)
                    .setIndex(
                        IndexLocation.newBuilder()
                            .setCutNumber(epoch)
                            .setOffset(epoch * 1000 - 50)
                            .setLength(50)));
    return CommitCheckpoint.newBuilder()
        .setPhase(phase)
        .setPreviousEpoch(getLog().getCommittedEpoch().value())
        .addReports(
            ReportPhaseRequest.newBuilder()
                .setPhase(phase)
                .setWorker(GROUP.getWorker())
                .addAllActors(GROUP.getActorsList())
                .setCut(cut));
  }

  private byte[] prepareCheckpoint() {
    CommitCheckpoint checkpoint = createCheckpoint().build();
    byte[] entry =
        CommandBatch.newBuilder()
            .setFormatVersion(MetadataStateMachine.COMMAND_FORMAT_VERSION)
            .addCommands(Command.newBuilder().setCommitCheckpoint(checkpoint))
            .build()
            .toByteArray();
    machine.prepareCheckpoint(entry, checkpoint);
    return entry;
  }

  private void commitEpoch() {
    applyCommand(Command.newBuilder().setCommitCheckpoint(createCheckpoint()));
  }

  private void commitFinalEpoch() {
    CommitCheckpoint.Builder checkpoint = createCheckpoint();
    checkpoint.getReportsBuilder(0).addEndedActorIds(0);
    applyCommand(Command.newBuilder().setCommitCheckpoint(checkpoint));
  }

  private Truncate.Builder createTruncation(String sinkId) {
    VnodeCounters saved = getLog().getSaved();
    return Truncate.newBuilder()
        .setLogId(LOG_ID)
        .setSinkId(sinkId)
        .setPoints(
            TruncationPoints.newBuilder()
                .setVnodes(VNODES)
                .addEpochs(getLog().getCommittedEpoch().value())
                .addNextSequences(saved.getSequence(0))
                .addStoredBytes(saved.getStoredBytes(0)));
  }

  private void truncateToHead(String sinkId) {
    applyCommand(Command.newBuilder().setTruncate(createTruncation(sinkId)));
  }

  private boolean tryDeleteBlob(long id) {
    applyCommand(Command.newBuilder().setDeleteBlobs(DeleteBlobs.newBuilder().addBlobIds(id)));
    return machine.getState().getBlobs().isDeleted(id);
  }

  private CommandResult applyCommand(Command.Builder command) {
    CommandResult result = machine.applyCommand(command.build());
    assertThat(result.getError().getMessage()).isEmpty();
    return result;
  }

  private void assertRefused(Command.Builder command, String expectedMessage) {
    assertThat(machine.applyCommand(command.build()).getError().getMessage())
        .contains(expectedMessage);
  }
}
