package io.epochlog.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.coordinator.state.MetadataSize;
import io.epochlog.rpc.AssignmentAssembler;
import io.epochlog.rpc.NodeVersions;
import io.epochlog.rpc.proto.DropJobRequest;
import io.epochlog.rpc.proto.NewSink;
import io.epochlog.rpc.proto.PhaseKind;
import io.epochlog.rpc.proto.PollAssignmentsRequest;
import io.epochlog.rpc.proto.PollAssignmentsResponse;
import io.epochlog.rpc.proto.ReportPhaseRequest;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.SubmitJobRequest;
import io.epochlog.rpc.proto.UpdateJobRequest;
import io.epochlog.rpc.proto.WriterAssignment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class MetadataBudgetTest {
  /** Holds one job and about 280 blobs. */
  private static final long SMALL_LIMIT_BYTES = 640 << 10;

  @Test
  void refusesAJobBeyondTheLimitUntilAnotherIsDropped() {
    ScriptedCoordinator coordinator = createCoordinator(20 << 20);
    coordinator.call(createSubmission(coordinator, 1));

    assertThatThrownBy(() -> coordinator.call(createSubmission(coordinator, 2)))
        .hasMessageContainingAll("20.0 MiB for metadata: 2 jobs take", "drop finished jobs");

    coordinator.call(createSubmission(coordinator, 1));
    coordinator.call(Request.newBuilder().setDropJob(DropJobRequest.newBuilder().setJobName("j1")));
    coordinator.call(createSubmission(coordinator, 2));
    assertThat(coordinator.getState().getLogs()).hasSize(2);
  }

  /** A heap dump had 205 bytes for each vnode of a sink, while the counters were still small. */
  @Test
  void reservesMemoryForTheTruncationsAndRetentionSnapshotsOfEverySink() {
    ScriptedCoordinator coordinator = createCoordinator(5 * 32_768 * 205);
    Request.Builder submission = createSubmission(coordinator, 1);
    for (int number = 3; number < 7; number++) {
      NewSink.Builder sink = submission.getSubmitJob().getSinks(0).toBuilder();
      sink.setSinkId(new UUID(1, number).toString()).getSpecBuilder().setName("sink" + number);
      submission.getSubmitJobBuilder().addSinks(sink);
    }

    assertThatThrownBy(() -> coordinator.call(submission)).hasMessageContaining("for metadata");
  }

  @Test
  void countsTheOptionsOfAJob() {
    ScriptedCoordinator coordinator = createCoordinator(20 << 20);
    Request.Builder submission = createSubmission(coordinator, 1);
    submission
        .getSubmitJobBuilder()
        .getJobBuilder()
        .getSourceBuilder()
        .getConnectorBuilder()
        .setBaseDirectory("d".repeat(4 << 20));

    assertThatThrownBy(() -> coordinator.call(submission)).hasMessageContaining("for metadata");
  }

  @Test
  void sendsAWorkerOnlyTheJobsThatHaveChanged() {
    ScriptedCoordinator coordinator = createCoordinator(Long.MAX_VALUE / 2);
    AssignmentAssembler assembler = new AssignmentAssembler();
    assembler.addPage(pollAssignments(coordinator, assembler));
    coordinator.call(createSubmission(coordinator, 1));
    coordinator.runFor(Duration.ofMillis(200));

    PollAssignmentsResponse response = pollAssignments(coordinator, assembler);

    assertThat(response.getWritersList())
        .extracting(writer -> writer.getJob().getName())
        .containsExactly("j1");
    assertThat(response.getReadersList())
        .allMatch(reader -> reader.getJob().getName().equals("j1"));
    assertThat(assembler.addPage(response).getWritersList()).hasSize(2);
  }

  /** The worker holds the committed offsets already, and its writers wait for the last page. */
  @Test
  void resendsNoSplitsAfterAChangeOfLeader() {
    ScriptedCoordinator coordinator = createCoordinator(Long.MAX_VALUE / 2);
    Request.Builder submission = createSubmission(coordinator, 1);
    IntStream.range(1, 30_000)
        .forEach(index -> submission.getSubmitJobBuilder().addSplitIds("split" + index));
    coordinator.call(submission);
    coordinator.runFor(Duration.ofMillis(200));
    AssignmentAssembler assembler = new AssignmentAssembler();
    assertThat(countSentSplits(coordinator, assembler)).isGreaterThan(10_000);
    commitFirstEpoch(coordinator);

    coordinator.restartLeadership();
    coordinator.runFor(Duration.ofMillis(200));

    assertThat(countSentSplits(coordinator, assembler)).isZero();
  }

  @Test
  void reservesMemoryForTheRetentionSnapshotsOfALongRetention() {
    ScriptedCoordinator coordinator = createCoordinator(20 << 20);
    Request.Builder submission = createSubmission(coordinator, 1);
    submission
        .getSubmitJobBuilder()
        .getJobBuilder()
        .setRetentionMs(Duration.ofHours(36).toMillis());

    assertThatThrownBy(() -> coordinator.call(submission)).hasMessageContaining("needs 31.9 MiB");
  }

  @Test
  void refusesALongerRetentionWhoseRetentionSnapshotsDoNotFit() {
    ScriptedCoordinator coordinator = createCoordinator(20 << 20);
    coordinator.call(createSubmission(coordinator, 1));
    UpdateJobRequest.Builder update =
        UpdateJobRequest.newBuilder()
            .setJobName("j1")
            .setRetentionMs(Duration.ofHours(1).toMillis());

    assertThatThrownBy(() -> coordinator.call(Request.newBuilder().setUpdateJob(update)))
        .hasMessageContaining("needs 21.3 MiB");
    coordinator.call(Request.newBuilder().setUpdateJob(update.setRetentionMs(0)));
  }

  @Test
  void throttlesAJobWhoseBacklogFillsTheBlobTableUntilItIsDelivered() {
    ScriptedCoordinator coordinator = createCoordinator(SMALL_LIMIT_BYTES);
    int maxBlobCount = computeMaxBlobCount(coordinator);
    for (int index = 0; index < maxBlobCount - 1; index++) {
      coordinator.commitBlob(100);
    }
    assertThat(coordinator.getJob().getWarningsList()).isEmpty();

    coordinator.commitBlob(100);
    coordinator.commitBlob(100);
    coordinator.runFor(Duration.ofMillis(100));
    assertThat(coordinator.getJob().getWarningsList())
        .anyMatch(warning -> warning.contains("it holds " + (maxBlobCount + 1) + " blobs"));
    assertThat(coordinator.pollWriter("worker-0").getCreditLimitBytes()).isLessThan(1 << 20);

    coordinator.startDelivery();
    coordinator.runFor(Duration.ofSeconds(80));
    assertThat(coordinator.pollWriter("worker-0").getCreditLimitBytes()).isGreaterThan(1 << 20);
  }

  @Test
  void shortensALongRetentionBeforeItFillsTheBlobTable() {
    ScriptedCoordinator coordinator = createCoordinator(SMALL_LIMIT_BYTES);
    int maxBlobCount = computeMaxBlobCount(coordinator);
    coordinator.startDelivery();

    for (int index = 0; index < 2 * maxBlobCount; index++) {
      coordinator.commitBlob(100);
      assertThat(coordinator.getState().getBlobs().getBlobCount()).isLessThan(maxBlobCount);
    }

    assertThat(coordinator.getState().getBlobs().getBlobCount()).isGreaterThan(maxBlobCount / 2);
    assertThat(coordinator.getJob().getWarningsList())
        .singleElement()
        .asString()
        .contains("the coordinators' memory is short");
  }

  @Test
  void refusesAChangeAboveTheLimitOfALogEntryWithItsSize() {
    ScriptedCoordinator coordinator = createCoordinator(Long.MAX_VALUE / 2);
    Request.Builder submission = createSubmission(coordinator, 1);
    Random random = new Random(1);
    byte[] name = new byte[1000];
    for (int index = 0; index < 10_000; index++) {
      random.nextBytes(name);
      submission.getSubmitJobBuilder().addSplitIds(Base64.getEncoder().encodeToString(name));
    }

    assertThatThrownBy(() -> coordinator.call(submission))
        .hasMessageContaining("of the coordinators' log, and the limit is 8388608");
  }

  private static int computeMaxBlobCount(ScriptedCoordinator coordinator) {
    return Math.toIntExact(
        (SMALL_LIMIT_BYTES - MetadataSize.estimateJobBytes(coordinator.getState()))
            / MetadataSize.BYTES_PER_BLOB);
  }

  /** Polls until {@code assembler} has all its assignments. */
  private static void commitFirstEpoch(ScriptedCoordinator coordinator) {
    List<ReportPhaseRequest.Builder> reports = new ArrayList<>();
    for (String nodeId : List.of("worker-0", "worker-1")) {
      for (WriterAssignment writer : coordinator.getAssignments(nodeId).getWritersList()) {
        reports.add(
            ReportPhaseRequest.newBuilder()
                .setPhase(writer.getStartPhase())
                .setWorker(ScriptedCoordinator.getWorker(nodeId))
                .addAllActors(writer.getActorsList()));
      }
    }
    reports.forEach(coordinator::sendReport);
    coordinator.runFor(Duration.ofSeconds(1));
    for (ReportPhaseRequest.Builder report : reports) {
      report.getPhaseBuilder().setKind(PhaseKind.CHECKPOINT);
      report.getSegmentBuilder().setSegmentNumber(report.getPhase().getEpoch());
      assertThat(coordinator.sendReport(report)).isEmpty();
    }
  }

  private static int countSentSplits(
      ScriptedCoordinator coordinator, AssignmentAssembler assembler) {
    int splitCount = 0;
    do {
      PollAssignmentsResponse page = pollAssignments(coordinator, assembler);
      assembler.addPage(page);
      splitCount += page.getWritersList().stream().mapToInt(WriterAssignment::getSplitsCount).sum();
    } while (assembler.describeReceived().getIncomplete());
    return splitCount;
  }

  private static PollAssignmentsResponse pollAssignments(
      ScriptedCoordinator coordinator, AssignmentAssembler assembler) {
    PollAssignmentsRequest.Builder poll =
        PollAssignmentsRequest.newBuilder()
            .setNodeVersion(NodeVersions.CURRENT)
            .setWorker(ScriptedCoordinator.getWorker("worker-0"))
            .setReceived(assembler.describeReceived());
    return coordinator.call(Request.newBuilder().setPollAssignments(poll)).getPollAssignments();
  }

  private static ScriptedCoordinator createCoordinator(long limitBytes) {
    return new ScriptedCoordinator(
        job -> job.setRetentionMs(Duration.ofHours(36).toMillis()), limitBytes);
  }

  private static Request.Builder createSubmission(ScriptedCoordinator coordinator, int number) {
    SubmitJobRequest.Builder submission =
        SubmitJobRequest.newBuilder()
            .setLogId(new UUID(number, 1).toString())
            .setJob(
                coordinator.getJob().getSpec().toBuilder()
                    .setName("j" + number)
                    .clearRetentionMs()
                    .setVnodeCount(32_768))
            .addSplitIds("split");
    submission
        .addSinksBuilder()
        .setSinkId(new UUID(number, 2).toString())
        .getSpecBuilder()
        .setName("sink")
        .setShardCount(1)
        .setMaxConnections(1);
    return Request.newBuilder().setSubmitJob(submission);
  }
}
