package io.epochlog.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import io.epochlog.coordinator.proto.ActorGroup;
import io.epochlog.coordinator.proto.AdvanceRetention;
import io.epochlog.coordinator.proto.AllocateBlobs;
import io.epochlog.coordinator.proto.BlobNodeRecord;
import io.epochlog.coordinator.proto.Command;
import io.epochlog.coordinator.proto.CommandResult;
import io.epochlog.coordinator.proto.CommitCheckpoint;
import io.epochlog.coordinator.proto.DeleteBlobs;
import io.epochlog.coordinator.proto.Plan;
import io.epochlog.coordinator.proto.ReplicaSet;
import io.epochlog.coordinator.proto.StartGeneration;
import io.epochlog.coordinator.proto.Truncate;
import io.epochlog.coordinator.state.sink.SinkState;
import io.epochlog.core.feature.FeatureLevel;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.rpc.VnodeRanges;
import io.epochlog.rpc.proto.Actor;
import io.epochlog.rpc.proto.BlobExtent;
import io.epochlog.rpc.proto.IndexLocation;
import io.epochlog.rpc.proto.JobSpec;
import io.epochlog.rpc.proto.NewSink;
import io.epochlog.rpc.proto.PhaseId;
import io.epochlog.rpc.proto.PhaseKind;
import io.epochlog.rpc.proto.Replica;
import io.epochlog.rpc.proto.ReportPhaseRequest;
import io.epochlog.rpc.proto.SegmentReport;
import io.epochlog.rpc.proto.SinkSpec;
import io.epochlog.rpc.proto.SourceSpec;
import io.epochlog.rpc.proto.SubmitJobRequest;
import io.epochlog.rpc.proto.TruncationPoints;
import io.epochlog.rpc.proto.VnodeCounts;
import io.epochlog.rpc.proto.VnodeRangeMessage;
import io.epochlog.rpc.proto.WorkerIdentity;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;

/** A state machine with one running job, and builders of that job's commands. */
abstract class StateMachineFixture {
  static final String LOG_ID = new UUID(0, 1).toString();
  static final String SINK_ID = new UUID(0, 2).toString();
  static final String SECOND_SINK_ID = new UUID(0, 3).toString();
  private static final List<String> NODE_IDS = List.of("blob-0", "blob-1", "blob-2");
  static final int ROWS_PER_EPOCH = 10;
  static final int BYTES_PER_EPOCH = 700;

  private final VnodeRangeMessage vnodes =
      VnodeRanges.toMessage(new VnodeRange(0, getVnodeCount()));
  private final ActorGroup group =
      ActorGroup.newBuilder()
          .setWorker(WorkerIdentity.newBuilder().setNodeId("worker-0"))
          .addActors(Actor.newBuilder().setVnodes(vnodes))
          .build();
  final MetadataStateMachine machine = new MetadataStateMachine();
  long blobId;

  @BeforeEach
  void startJob() {
    raiseFeatureLevel(getInitialFeatureLevel());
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
            .setVnodeCount(getVnodeCount())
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

  /** The checkpoints and truncations of this class cover only vnode 0. */
  int getVnodeCount() {
    return 1;
  }

  FeatureLevel getInitialFeatureLevel() {
    return FeatureLevel.LATEST;
  }

  void raiseFeatureLevel(FeatureLevel level) {
    applyCommand(Command.newBuilder().setRaiseFeatureLevel(level.getNumber()));
  }

  static byte[] writeSnapshot(MetadataStateMachine source) throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    source.captureSnapshot().writeTo(output);
    return output.toByteArray();
  }

  static NewSink.Builder createSink(String id) {
    return NewSink.newBuilder()
        .setSinkId(id)
        .setSpec(SinkSpec.newBuilder().setName(id).setShardCount(1).setMaxConnections(1));
  }

  LogState getLog() {
    return machine.getState().getJob("job");
  }

  void startWriters() {
    long generation = getLog().getWriters().getGeneration().value() + 1;
    Plan.Builder plan =
        Plan.newBuilder().addGroups(group).setSplitCount(getLog().getSplits().getSplitCount());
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
            .setVnodes(vnodes)
            .addReplicaSets(ReplicaSet.newBuilder().addAllNodeIds(NODE_IDS));
    blobId = applyCommand(Command.newBuilder().setAllocateBlobs(allocation)).getBlobIds(0);
  }

  CommitCheckpoint.Builder createCheckpoint() {
    long epoch = getLog().getNextEpoch().value();
    PhaseId phase =
        PhaseId.newBuilder()
            .setLogId(LOG_ID)
            .setKind(PhaseKind.CHECKPOINT)
            .setGeneration(getLog().getWriters().getGeneration().value())
            .setEpoch(epoch)
            .build();
    SegmentReport.Builder segment =
        SegmentReport.newBuilder()
            .setSegmentNumber(epoch)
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
                            .setSegmentNumber(epoch)
                            .setOffset(epoch * 1000 - 50)
                            .setLength(50)));
    return CommitCheckpoint.newBuilder()
        .setPhase(phase)
        .setPreviousEpoch(getLog().getCommittedEpoch().value())
        .addReports(
            ReportPhaseRequest.newBuilder()
                .setPhase(phase)
                .setWorker(group.getWorker())
                .addAllActors(group.getActorsList())
                .setSegment(segment));
  }

  void commitEpoch() {
    applyCommand(Command.newBuilder().setCommitCheckpoint(createCheckpoint()));
  }

  Truncate.Builder createTruncation(String sinkId) {
    VnodeCounters saved = getLog().getSaved();
    return Truncate.newBuilder()
        .setLogId(LOG_ID)
        .setSinkId(sinkId)
        .setPoints(
            TruncationPoints.newBuilder()
                .setVnodes(vnodes)
                .addEpochs(getLog().getCommittedEpoch().value())
                .addNextSequences(saved.getSequence(0))
                .addStoredBytes(saved.getStoredBytes(0)));
  }

  void truncateToHead(String sinkId) {
    applyCommand(Command.newBuilder().setTruncate(createTruncation(sinkId)));
  }

  SinkState getSink() {
    return getLog().findSink(SINK_ID);
  }

  long getReaderGeneration() {
    return getSink().getReaders().getGeneration().value();
  }

  /** Saves an epoch, which the sink commits and the log retains. */
  void deliverEpoch() {
    commitEpoch();
    applyCommand(
        Command.newBuilder()
            .setTruncate(
                createTruncation(SINK_ID)
                    .setGeneration(getReaderGeneration())
                    .setRetainRows(true)));
  }

  /** Creates a step of the retention clock, with a confirmation if the sink {@code isUp}. */
  AdvanceRetention.Builder createStep(int seconds, boolean isUp) {
    AdvanceRetention.Builder step =
        AdvanceRetention.newBuilder()
            .setLogId(LOG_ID)
            .setSinkId(SINK_ID)
            .setGeneration(getReaderGeneration())
            .setElapsedMs(seconds * 1000L);
    if (isUp) {
      step.addConfirmationsBuilder()
          .setVnodes(vnodes)
          .setTimeMs(getSink().getRetention().getTimeMillis());
    }
    return step;
  }

  /** Delivers an epoch before each of {@code stepCount} steps of 5 s. */
  void deliverEpochs(int stepCount) {
    for (int step = 0; step < stepCount; step++) {
      deliverEpoch();
      applyCommand(Command.newBuilder().setAdvanceRetention(createStep(5, true)));
    }
  }

  boolean tryDeleteBlob(long id) {
    applyCommand(Command.newBuilder().setDeleteBlobs(DeleteBlobs.newBuilder().addBlobIds(id)));
    return machine.getState().getBlobs().isDeleted(id);
  }

  CommandResult applyCommand(Command.Builder command) {
    CommandResult result = machine.applyCommand(command.build());
    assertThat(result.getError().getMessage()).isEmpty();
    return result;
  }

  void assertRefused(Command.Builder command, String expectedMessage) {
    assertThat(machine.applyCommand(command.build()).getError().getMessage())
        .contains(expectedMessage);
  }
}
