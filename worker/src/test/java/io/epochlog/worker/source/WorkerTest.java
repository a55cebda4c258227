package io.epochlog.worker.source;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.core.row.RowBatch;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.ReportPhaseRequest;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.WriterAssignment;
import io.epochlog.rpc.proto.WriterPosition;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class WorkerTest {
  private final WorkerFixture fixture = new WorkerFixture(1);
  private final ScriptedSource source = fixture.source;

  @Test
  void reportsStartPhaseForAllActors() {
    WriterAssignment assignment = fixture.createAssignment(1, 3).build();
    fixture.coordinator.assignWriters(assignment);
    fixture.runForMillis(5);

    assertThat(fixture.coordinator.getRequests(Request.BodyCase.REPORT_PHASE))
        .map(Request::getReportPhase)
        .singleElement()
        .returns(assignment.getStartPhase(), ReportPhaseRequest::getPhase)
        .returns(assignment.getActorsList(), ReportPhaseRequest::getActorsList);
  }

  /** A shared blob would let the new generation's committed length cover an aborted epoch. */
  @Test
  void restartsFromLastCheckpointInNewBlobs() {
    source.rowsPerSplit = 1000;
    fixture.startGeneration(1, 2);
    fixture.runForMillis(500);
    fixture.completeCheckpoint();
    source.rowsPerSplit = 2000;
    fixture.runForMillis(1000);
    long oldBlobCount = fixture.blobNodes.getBlobCount();

    fixture.startGeneration(2, 2);
    fixture.runForMillis(500);

    assertThat(fixture.completeCheckpoint().getSegment().getExtentsList())
        .allMatch(extent -> extent.getBlobId() > oldBlobCount);
    assertThat(fixture.getSavedRowCount()).isEqualTo(8000);
    assertThat(source.openReaderCount).isEqualTo(2);
    assertThat(source.creationCount).isEqualTo(1);
  }

  @Test
  void flushesPartialBuffersOfLargeSegmentShortlyBeforeAnnouncedBarrier() {
    source.rowsPerSplit = 10_000;
    fixture.startGeneration(1, 1);
    fixture.runForMillis(2000);
    long appendCount = fixture.blobNodes.getAppendCount();
    source.rowsPerSplit++;
    fixture.coordinator.announceBarrier(Duration.ofMillis(900));
    fixture.runForMillis(800);
    assertThat(fixture.blobNodes.getAppendCount()).isEqualTo(appendCount);

    fixture.runForMillis(99);

    assertThat(fixture.blobNodes.getAppendCount()).isEqualTo(appendCount + 3);
    fixture.completeCheckpoint();
  }

  @Test
  void storesSmallSegmentWithOneAppendForEachReplica() {
    source.rowsPerSplit = 1;
    fixture.startGeneration(1, 20);
    fixture.coordinator.announceBarrier(Duration.ofMillis(900));
    fixture.runForMillis(900);

    fixture.completeCheckpoint();

    assertThat(fixture.getSavedRowCount()).isEqualTo(40);
    assertThat(fixture.blobNodes.getAppendCount()).isEqualTo(3);
  }

  @Test
  void stopsWriterWhosePollIsRefusedPermanently() {
    fixture.startGeneration(1, 1);
    assertThat(source.openReaderCount).isEqualTo(1);

    fixture.coordinator.refuseWriters(ErrorCode.INVALID_ARGUMENT);
    fixture.runForMillis(100);

    assertThat(source.openReaderCount).isZero();
    assertThat(fixture.worker.getFailure()).isNotDone();
  }

  @Test
  void keepsWriterWhenAnotherJobIsAssigned() {
    WriterAssignment first = fixture.createAssignment(1, 1).build();
    WriterAssignment.Builder second = fixture.createAssignment(1, 2);
    second.getStartPhaseBuilder().setLogId(new UUID(2, 2).toString());
    fixture.coordinator.assignWriters(first);
    fixture.runForMillis(10);
    fixture.coordinator.assignWriters(first, second.build());
    fixture.runForMillis(10);
    assertThat(source.openReaderCount).isEqualTo(3);
    assertThat(fixture.coordinator.getRequests(Request.BodyCase.REPORT_PHASE)).hasSize(2);

    fixture.coordinator.assignWriters(second.build());
    fixture.runForMillis(10);
    assertThat(source.openReaderCount).isEqualTo(2);
  }

  @Test
  void startsNextGenerationWhileOnlyThreadIsStuckInSource() {
    source.rowsPerSplit = 10;
    source.afterPoll = output -> fixture.cluster.blockCurrentTask();
    fixture.startGeneration(1, 1);
    fixture.runForMillis(2000);
    assertThat(fixture.coordinator.getRequests(Request.BodyCase.POLL_ASSIGNMENTS))
        .hasSizeGreaterThan(8);

    source.afterPoll = output -> {};
    fixture.startGeneration(2, 1);
    fixture.completeCheckpoint();

    assertThat(fixture.getSavedRowCount()).isEqualTo(20);
  }

  @Test
  void closesReadersWhoseMemoryAnotherJobNeeds() {
    source.rowsPerSplit = 5;
    source.readerBytes = SourceOptions.DEFAULT.memoryBytes() / 2;
    WriterAssignment first = fixture.createAssignment(1, 1).build();
    fixture.coordinator.assignWriters(first);
    fixture.runForMillis(100);
    ScriptedSource other = new ScriptedSource();
    other.readerBytes = source.readerBytes;
    source.createdSource = other;
    WriterAssignment.Builder second = first.toBuilder();
    second.getStartPhaseBuilder().setLogId(new UUID(2, 2).toString());
    fixture.coordinator.assignWriters(first, second.build());
    fixture.runForMillis(2000);
    assertThat(other.pollCount).isZero();

    fixture.runForMillis(4000);
    assertThat(other.pollCount).isPositive();

    source.rowsPerSplit = 10;
    fixture.runForMillis(6000);
    fixture.coordinator.assignWriters(first);
    fixture.runForMillis(10);
    fixture.completeCheckpoint();
    assertThat(fixture.getSavedRowCount()).isEqualTo(20);
  }

  @Test
  void neverRestartsFencedGeneration() {
    source.rowsPerSplit = Long.MAX_VALUE;
    fixture.startGeneration(1, 2);
    fixture.coordinator.fenceWritersBefore(2);
    fixture.runForMillis(10);
    int pollCount = source.pollCount;

    fixture.startGeneration(1, 2);
    fixture.runForMillis(1000);

    assertThat(source.pollCount).isEqualTo(pollCount);
    assertThat(source.openReaderCount).isZero();
    assertThat(fixture.node.getLiveBufferCount()).isZero();
  }

  @Test
  void keepsAnAdoptedWriterAndRepeatsItsAnsweredReport() {
    source.rowsPerSplit = 10;
    fixture.startGeneration(1, 2);
    ReportPhaseRequest report = fixture.completeCheckpoint();

    fixture.coordinator.assignWriters(fixture.createAssignment(1, 2).setAdopted(true).build());
    fixture.runForMillis(10);
    fixture.coordinator.updateWriters(state -> state.setBarrierEpoch(1).setNeedsReport(true));
    fixture.runForMillis(10);

    assertThat(fixture.coordinator.getCheckpointReports(1)).containsExactly(report, report);
  }

  @Test
  void reportsAnAdoptedWriterThatHasClosedAndNeverRestartsIt() {
    fixture.startGeneration(1, 2);
    fixture.completeCheckpoint();
    fixture.coordinator.assignWriters();
    fixture.runForMillis(10);

    WriterAssignment adopted = fixture.createAssignment(1, 2).setAdopted(true).build();
    fixture.coordinator.assignWriters(adopted);
    fixture.runForMillis(500);

    assertThat(source.openReaderCount).isZero();
    assertThat(
            fixture
                .coordinator
                .getRequests(Request.BodyCase.POLL_ASSIGNMENTS)
                .getLast()
                .getPollAssignments()
                .getClosedWriterGenerationsMap())
        .isEqualTo(Map.of(adopted.getStartPhase().getLogId(), 1L));
  }

  @Test
  void neverRestartsGenerationThatAStaleAnswerHasWithdrawn() {
    fixture.startGeneration(2, 2);
    fixture.coordinator.assignWriters();
    fixture.runForMillis(10);

    fixture.startGeneration(2, 2);
    assertThat(source.openReaderCount).isZero();

    // Restored coordinators continue with lower generations.
    fixture.startGeneration(1, 2);
    assertThat(source.openReaderCount).isEqualTo(2);
  }

  @Test
  void startsEachSegmentWhereThePreviousOneEnded() {
    source.rowsPerSplit = 5;
    fixture.startGeneration(1, 2);
    fixture.runForMillis(500);
    assertThat(fixture.completeCheckpoint().getStartPosition().getRowCount()).isZero();
    WriterPosition continued = fixture.completeCheckpoint().getStartPosition();

    fixture.startGeneration(2, 2);

    assertThat(continued.getRowCount()).isEqualTo(20);
    assertThat(continued.getOffsetHashSum()).isNotZero();
    assertThat(fixture.completeCheckpoint().getStartPosition()).isEqualTo(continued);
  }

  @Test
  void announcesLeavingAndStopsActors() {
    fixture.startGeneration(1, 2);
    CompletableFuture<?> stopped = fixture.worker.stop();
    fixture.runForMillis(1000);

    assertThat(stopped).isCompleted();
    assertThat(source.openReaderCount).isZero();
    List<Request> heartbeats = fixture.coordinator.getRequests(Request.BodyCase.POLL_ASSIGNMENTS);
    assertThat(heartbeats.getLast().getPollAssignments().getLeaving()).isTrue();
  }

  @Test
  void retriesSourceThatThrowsErrors() {
    source.rowsPerSplit = 1;
    source.beforeCreation =
        () -> {
          throw new OutOfMemoryError("scripted");
        };
    source.afterPoll =
        _ -> {
          throw new InternalError("scripted");
        };
    fixture.startGeneration(1, 1);
    fixture.runForMillis(500);
    assertThat(fixture.coordinator.getLastWriterPoll().getError()).contains("OutOfMemoryError");

    source.beforeCreation = () -> {};
    fixture.runForMillis(1000);
    assertThat(fixture.coordinator.getLastWriterPoll().getError()).contains("InternalError");

    source.afterPoll = _ -> {};
    fixture.runForMillis(1500);
    fixture.completeCheckpoint();
    assertThat(fixture.getSavedRowCount()).isEqualTo(2);
  }

  @Test
  void keepsAcceptedRowsWhenSourceClearsItsOutput() {
    source.rowsPerSplit = 1;
    fixture.startGeneration(1, 1);
    source.afterPoll = RowBatch::clear;
    fixture.runForMillis(500);
    fixture.completeCheckpoint();

    assertThat(fixture.getSavedRowCount()).isEqualTo(2);
  }

  @Test
  void endsHeartbeatsAfterInternalError() {
    WriterAssignment.Builder assignment = fixture.createAssignment(1, 1);
    assignment.getStartPhaseBuilder().setLogId("malformed");
    fixture.coordinator.assignWriters(assignment.build());
    fixture.runForMillis(10);
    int heartbeatCount = fixture.coordinator.getRequests(Request.BodyCase.POLL_ASSIGNMENTS).size();
    fixture.runForMillis(5000);

    assertThat(fixture.worker.getFailure())
        .isCompletedWithValueMatching(IllegalArgumentException.class::isInstance);
    assertThat(fixture.coordinator.getRequests(Request.BodyCase.POLL_ASSIGNMENTS))
        .hasSize(heartbeatCount);
    assertThat(fixture.worker.stop()).isCompleted();
  }
}
