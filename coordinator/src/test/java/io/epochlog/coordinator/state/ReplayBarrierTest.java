package io.epochlog.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.coordinator.proto.Command;
import io.epochlog.coordinator.proto.CommitCheckpoint;
import io.epochlog.coordinator.proto.RecordClaim;
import io.epochlog.coordinator.proto.Truncate;
import io.epochlog.rpc.VnodeRanges;
import io.epochlog.rpc.proto.RewindSinkRequest;
import io.epochlog.rpc.proto.SinkSpec;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Tests a replay under former options across the order barrier after epoch 1. */
class ReplayBarrierTest extends StateMachineFixture {
  @Override
  int getVnodeCount() {
    return 2;
  }

  /** An append sink of release 0.4.0 can leave one vnode before a barrier and one after it. */
  @ParameterizedTest
  @CsvSource({"0,false", "1,true"})
  void waitsOnlyForVnodesThatHaveRowsToReplay(int endEpoch, boolean isWaiting) {
    updateTable("january");
    claimVnodes("1", 0, 0);
    commitBothVnodes();
    Command.Builder barrier = Command.newBuilder();
    barrier
        .getChangeJobBuilder()
        .getUpdateJobBuilder()
        .setOrderBarrier(true)
        .getSettingsBuilder()
        .setJobName("job");
    applyCommand(barrier);
    startWriters();
    commitBothVnodes();
    long headEpoch = getLog().getCommittedEpoch().value();
    truncateVnodes(List.of(headEpoch, (long) endEpoch), List.of(2L, (long) endEpoch));
    updateTable("february");
    claimVnodes("2", 2, endEpoch);
    applyCommand(
        Command.newBuilder()
            .setRewindSink(
                RewindSinkRequest.newBuilder()
                    .setJobName("job")
                    .setSinkName(SINK_ID)
                    .setRewindNumber(1)));
    claimVnodes("2", 0, 0);
    claimVnodes("1", 0, 0);

    truncateVnodes(List.of(1L, 0L), List.of(1L, 0L));

    assertThat(getSink().getOptionHistory().isReplaying()).isTrue();
    assertThat(OrderBarriers.getLastReadableEpoch(getLog(), getSink()))
        .isEqualTo(isWaiting ? 1 : headEpoch);
  }

  private void commitBothVnodes() {
    CommitCheckpoint.Builder checkpoint = createCheckpoint();
    checkpoint
        .getReportsBuilder(0)
        .getSegmentBuilder()
        .getCountsBuilder()
        .addVnodes(1)
        .addFirstSequences(getLog().getSaved().getSequence(1))
        .addRowCounts(ROWS_PER_EPOCH)
        .addStoredBytes(BYTES_PER_EPOCH);
    applyCommand(Command.newBuilder().setCommitCheckpoint(checkpoint));
  }

  private void truncateVnodes(List<Long> epochs, List<Long> checkpointCounts) {
    Truncate.Builder truncation =
        createTruncation(SINK_ID).setGeneration(getReaderGeneration()).setRetainRows(true);
    truncation.getPointsBuilder().clearEpochs().clearNextSequences().clearStoredBytes();
    truncation.getPointsBuilder().addAllEpochs(epochs);
    for (long count : checkpointCounts) {
      truncation
          .getPointsBuilder()
          .addNextSequences(count * ROWS_PER_EPOCH)
          .addStoredBytes(count * BYTES_PER_EPOCH);
    }
    applyCommand(Command.newBuilder().setTruncate(truncation));
  }

  private void updateTable(String table) {
    SinkSpec.Builder spec =
        getSink().getSpec().toBuilder()
            .clearConnector()
            .clearInputRequirements()
            .addInputRequirements("EVERY_RECORD");
    spec.getConnectorBuilder().addOptionsBuilder().setKey("table").addValues(table);
    Command.Builder command = Command.newBuilder();
    command.getUpdateSinkBuilder().setJobName("job").setSinkName(SINK_ID).setSpec(spec);
    applyCommand(command);
  }

  private void claimVnodes(String tableId, long firstCheckpointCount, long secondCheckpointCount) {
    RecordClaim.Builder command =
        RecordClaim.newBuilder()
            .setLogId(LOG_ID)
            .setSinkId(SINK_ID)
            .setGeneration(getReaderGeneration())
            .setVnodes(VnodeRanges.toMessage(getLog().getAllVnodes()));
    command
        .getClaimBuilder()
        .addNextSequences(firstCheckpointCount * ROWS_PER_EPOCH)
        .addNextSequences(secondCheckpointCount * ROWS_PER_EPOCH)
        .getStoreBuilder()
        .setSystemId("7")
        .setTableName(tableId)
        .setTableId(tableId);
    applyCommand(Command.newBuilder().setRecordClaim(command));
  }
}
