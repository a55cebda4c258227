package io.epochlog.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.epochlog.coordinator.proto.BlobRecord;
import io.epochlog.coordinator.proto.Command;
import io.epochlog.coordinator.proto.CommandBatch;
import io.epochlog.coordinator.proto.CommandResults;
import io.epochlog.coordinator.proto.CommitCheckpoint;
import io.epochlog.core.id.Epoch;
import io.epochlog.rpc.proto.AddSplitsRequest;
import io.epochlog.rpc.proto.SplitState;
import io.epochlog.rpc.proto.WriterId;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class CheckpointCommandsTest extends StateMachineFixture {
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
    checkpoint.getReportsBuilder(0).getSegmentBuilder().getCountsBuilder().setFirstSequences(0, 5);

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
        .extracting(BlobRecord::getSegmentRunsCount)
        .isEqualTo(1);
    assertThat(getLog().getHistory().getRecordsAfter(new Epoch(0)))
        .hasSize(CheckpointHistory.CAPACITY);
  }

  @Test
  void keepsEachOffsetWhileItsLengthChanges() {
    for (String offset : List.of("12", "34", "5678", "9")) {
      List<SplitState> earlierSplits = getLog().getSplits().getSplits();
      String earlierOffset = earlierSplits.getFirst().getOffset().toStringUtf8();
      applyCommand(createOffsetCheckpoint(0, offset.length(), offset));

      assertThat(getLog().getSplits().getSplits().getFirst().getOffset().toStringUtf8())
          .isEqualTo(offset);
      assertThat(earlierSplits.getFirst().getOffset().toStringUtf8()).isEqualTo(earlierOffset);
    }
  }

  @Test
  void refusesMalformedOffsets() {
    assertRefused(createOffsetCheckpoint(1, 2, "12"), "does not own split 1");
    assertRefused(createOffsetCheckpoint(0, 3, "12"), "its offsets have 2 bytes and not 3");
    assertRefused(createOffsetCheckpoint(0, -1, ""), "its offsets have 0 bytes");
    assertThat(getLog().getSaved().getTotalRows()).isZero();
  }

  @Test
  void appliesCompressedEntryWithoutPreparation() {
    String offset = "offset".repeat(20_000);
    byte[] entry =
        EntryCompression.compressBatch(
            serializeBatch(createOffsetCheckpoint(0, offset.length(), offset)));
    machine.applyBatch(entry);

    assertThat(entry.length).isLessThan(1_000);
    assertThat(getLog().getSplits().getSplits().getFirst().getOffset().toStringUtf8())
        .isEqualTo(offset);
  }

  private Command.Builder createOffsetCheckpoint(int splitIndex, int length, String data) {
    CommitCheckpoint.Builder checkpoint = createCheckpoint();
    checkpoint
        .getReportsBuilder(0)
        .getSegmentBuilder()
        .getOffsetsBuilder()
        .addSplitIndexes(splitIndex)
        .addLengths(length)
        .setData(ByteString.copyFromUtf8(data));
    return Command.newBuilder().setCommitCheckpoint(checkpoint);
  }

  private static byte[] serializeBatch(Command.Builder command) {
    return CommandBatch.newBuilder()
        .setFormatVersion(MetadataStateMachine.COMMAND_FORMAT_VERSION)
        .addCommands(command)
        .build()
        .toByteArray();
  }

  private byte[] prepareCheckpoint() {
    CommitCheckpoint checkpoint = createCheckpoint().build();
    byte[] entry = serializeBatch(Command.newBuilder().setCommitCheckpoint(checkpoint));
    machine.prepareCheckpoint(entry, checkpoint);
    return entry;
  }

  private void commitFinalEpoch() {
    CommitCheckpoint.Builder checkpoint = createCheckpoint();
    checkpoint.getReportsBuilder(0).addEndedActorIds(0);
    applyCommand(Command.newBuilder().setCommitCheckpoint(checkpoint));
  }
}
