package io.epochlog.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.coordinator.proto.Command;
import io.epochlog.coordinator.proto.RecordClaim;
import io.epochlog.coordinator.proto.Truncate;
import io.epochlog.coordinator.state.sink.SinkState;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.rpc.VnodeRanges;
import io.epochlog.rpc.proto.AddSinkRequest;
import io.epochlog.rpc.proto.ColumnMessage;
import io.epochlog.rpc.proto.DropJobRequest;
import io.epochlog.rpc.proto.RemoveSinkRequest;
import io.epochlog.rpc.proto.SubmitJobRequest;
import io.epochlog.rpc.proto.UpdateJobRequest;
import io.epochlog.rpc.proto.UpdateSinkRequest;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class JobCommandsTest extends StateMachineFixture {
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
  void storesOnlyTheClaimsOfTheCurrentGeneration() {
    commitEpoch();
    VnodeRange vnodes = getLog().getAllVnodes();
    long generation = createTruncation(SINK_ID).getGeneration();
    SinkState sink = getLog().findSink(SINK_ID);
    RecordClaim.Builder claim =
        RecordClaim.newBuilder()
            .setLogId(LOG_ID)
            .setSinkId(SINK_ID)
            .setVnodes(VnodeRanges.toMessage(vnodes));
    assertRefused(
        Command.newBuilder().setRecordClaim(claim.setGeneration(generation - 1)),
        "is not the current generation");
    assertThat(sink.getClaims().isAccepted(vnodes)).isFalse();

    applyCommand(Command.newBuilder().setRecordClaim(claim.setGeneration(generation)));
    assertThat(new SinkState(sink.toRecord()).getClaims().isAccepted(vnodes)).isTrue();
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
    update.getSpecBuilder().getConnectorBuilder().addOptionsBuilder().setKey("progress_table");
    assertRefused(Command.newBuilder().setUpdateSink(update), "could then write rows twice");
    update.getSpecBuilder().getConnectorBuilder().setType("other");
    assertRefused(Command.newBuilder().setUpdateSink(update), "add a new sink instead");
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
}
