package io.epochlog.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.coordinator.proto.Command;
import io.epochlog.coordinator.proto.CommandResult;
import io.epochlog.coordinator.proto.ReplicaSet;
import io.epochlog.coordinator.state.blob.BlobTable;
import io.epochlog.rpc.proto.ReportPhaseRequest;
import io.epochlog.rpc.proto.SubmitJobRequest;
import io.epochlog.rpc.proto.WorkerIdentity;
import io.epochlog.rpc.proto.WriterId;
import java.io.IOException;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The command that opens an external attempt and allocates its first blob. */
class OpenWriterTest extends StateMachineFixture {
  private static final WriterId WRITER =
      WriterId.newBuilder()
          .setLogId(new UUID(0, 4).toString())
          .setGeneration(1)
          .setWorker(WorkerIdentity.newBuilder().setNodeId("external").setIncarnation(7))
          .build();

  @BeforeEach
  void submitExternalJob() {
    applyCommand(
        Command.newBuilder()
            .setSubmitJob(
                SubmitJobRequest.newBuilder()
                    .setLogId(WRITER.getLogId())
                    .setJob(getLog().getSpec().toBuilder().setName("external").clearSource())
                    .addSinks(createSink(SECOND_SINK_ID))));
  }

  @Test
  void retriedOpenReturnsTheSameAttemptWithANewBlob() {
    CommandResult first = applyCommand(createOpen("blob-2"));
    CommandResult retried = applyCommand(createOpen("blob-3"));

    assertThat(List.of(first.getAttempt(), retried.getAttempt())).containsExactly(1L, 1L);
    assertThat(getBlobs().findBlob(first.getBlobIds(0)).getNodeIdsList()).endsWith("blob-2");
    assertThat(getBlobs().findBlob(retried.getBlobIds(0)).getNodeIdsList()).endsWith("blob-3");
  }

  @Test
  void closeReclaimsTheBlobOfALostReplyAndKeepsTheStagedOne() {
    long lostBlobId = applyCommand(createOpen("blob-2")).getBlobIds(0);
    long usedBlobId = applyCommand(createOpen("blob-2")).getBlobIds(0);
    stageCut(usedBlobId);

    applyCommand(Command.newBuilder().setCloseWriter(WRITER));

    assertThat(tryDeleteBlob(lostBlobId)).isTrue();
    assertThat(tryDeleteBlob(usedBlobId)).isFalse();
  }

  @Test
  void delayedOpenKeepsTheStagedCut() {
    stageCut(applyCommand(createOpen("blob-2")).getBlobIds(0));

    applyCommand(createOpen("blob-2"));

    assertThat(machine.getState().getJob("external").getAttempts().getStagedRows())
        .isEqualTo(ROWS_PER_EPOCH);
  }

  @Test
  void delayedOpenOfAClosedAttemptChangesNothing() throws IOException {
    stageCut(applyCommand(createOpen("blob-2")).getBlobIds(0));
    applyCommand(Command.newBuilder().setCloseWriter(WRITER));
    byte[] before = writeSnapshot(machine);

    assertRefused(createOpen("blob-2"), "writer attempt 1 was closed");

    assertThat(writeSnapshot(machine)).isEqualTo(before);
  }

  @Test
  void openWithAnUnknownBlobNodeChangesNothing() throws IOException {
    byte[] before = writeSnapshot(machine);

    assertRefused(createOpen("blob-9"), "blob-9");

    assertThat(writeSnapshot(machine)).isEqualTo(before);
  }

  private BlobTable getBlobs() {
    return machine.getState().getBlobs();
  }

  private static Command.Builder createOpen(String thirdNodeId) {
    Command.Builder command = Command.newBuilder();
    command
        .getOpenWriterBuilder()
        .addReplicaSets(
            ReplicaSet.newBuilder().addAllNodeIds(List.of("blob-0", "blob-1", thirdNodeId)))
        .getRequestBuilder()
        .setLogId(WRITER.getLogId())
        .setWorker(WRITER.getWorker())
        .getVnodesBuilder()
        .setEnd(1);
    return command;
  }

  private void stageCut(long segmentBlobId) {
    ReportPhaseRequest.Builder report =
        createCheckpoint().getReportsBuilder(0).clearActors().setWorker(WRITER.getWorker());
    report.getPhaseBuilder().setLogId(WRITER.getLogId()).setGeneration(WRITER.getGeneration());
    report.getSegmentBuilder().getExtentsBuilder(0).setBlobId(segmentBlobId);
    applyCommand(Command.newBuilder().setStageCut(report));
  }
}
