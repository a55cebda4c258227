package io.epochlog.client.writer;

import static io.epochlog.client.writer.WriterFixture.FIRST_EPOCH;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.core.row.Operation;
import io.epochlog.core.row.RowBatch;
import io.epochlog.rpc.proto.ReportPhaseRequest;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.SegmentIndex;
import io.epochlog.rpc.proto.SegmentReport;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class SegmentTest {
  private final WriterFixture fixture = new WriterFixture(4);

  @AfterEach
  void closeFixture() {
    fixture.close();
  }

  @Test
  void continuesSequencesAcrossSegments() {
    fixture.appendBlocks(5);
    fixture.appendRow(0, 10);
    SegmentReport first = fixture.completeCheckpoint();
    fixture.appendBlocks(2);
    SegmentReport second = fixture.completeCheckpoint();

    assertThat(first.getCounts().getFirstSequencesList()).containsExactly(700L, 0L);
    assertThat(second.getCounts().getFirstSequencesList()).containsExactly(704L, 2L);
    SegmentIndex index = fixture.blobNodes.readIndex(second);
    assertThat(index.getAbsoluteSequences()).isTrue();
    assertThat(index.getEarlierIndexesList()).containsExactly(first.getExtents(0).getIndex());
  }

  @Test
  void writesNothingForEmptySegment() {
    assertThat(fixture.completeCheckpoint().getExtentsList()).isEmpty();
    assertThat(fixture.blobNodes.getAppendCount()).isZero();
  }

  @Test
  void uploadsFullBlocksBeforeBarrier() {
    fixture.appendBlocks(1);
    fixture.runForMillis(100);

    assertThat(fixture.blobNodes.getAppendCount()).isEqualTo(3);
  }

  @Test
  void sendsTailAndIndexInOneAppend() {
    fixture.appendRow(0, 10);
    fixture.appendRow(1, 10);
    fixture.completeCheckpoint();

    assertThat(fixture.blobNodes.getAppendCount()).isEqualTo(3);
  }

  @Test
  void separatesBlocksOfNextSegmentThatPrecedeIndex() {
    fixture.segmentsAtBarrier = false;
    fixture.appendBlocks(2);
    endSegment(0);
    fixture.appendRow(0, 4096);
    fixture.issueBarrier();
    fixture.runForMillis(200);
    assertThat(fixture.coordinator.getCheckpointReports(FIRST_EPOCH)).isEmpty();

    endSegment(1);
    SegmentReport first = fixture.completeCheckpoint();
    fixture.segmentsAtBarrier = true;
    SegmentReport second = fixture.completeCheckpoint();

    assertThat(fixture.blobNodes.readIndex(second).getBlockOffsets(0))
        .isLessThan(first.getExtents(0).getIndex().getOffset());
  }

  @Test
  void reportsSeveralSegmentsInFlightInOrder() {
    fixture.segmentsAtBarrier = false;
    fixture.delayAppendReplies(message -> Duration.ofMillis(30));
    for (int blockCount : new int[] {3, 0, 2}) {
      fixture.appendBlocks(blockCount);
      endSegment(0);
      endSegment(1);
    }
    fixture.runForMillis(20);
    assertThat(fixture.coordinator.getCheckpointReports(FIRST_EPOCH + 1)).isEmpty();

    for (int segment = 0; segment < 3; segment++) {
      fixture.completeCheckpoint();
    }
    assertThat(fixture.coordinator.getRequests(Request.BodyCase.REPORT_PHASE))
        .filteredOn(request -> request.getReportPhase().hasSegment())
        .extracting(request -> request.getReportPhase().getPhase().getEpoch())
        .containsExactly(10L, 11L, 12L);
  }

  @Test
  void repeatsReportUntilItIsAnswered() {
    fixture.appendBlocks(1);
    fixture
        .cluster
        .getNetwork()
        .setInterceptor(
            message ->
                message.isReply() && message.request().hasReportPhase() ? null : Duration.ZERO);
    fixture.completeCheckpoint();
    fixture.runForMillis(12_000);

    List<ReportPhaseRequest> reports = fixture.coordinator.getCheckpointReports(FIRST_EPOCH);
    assertThat(reports).hasSizeGreaterThan(4).containsOnly(reports.get(0));
  }

  @Test
  void discardsEveryRowOfAppendWithInvalidRow() {
    fixture.appendRow(0, 10);
    ActorWriter actor = fixture.writer.getActors().get(0);
    Consumer<RowBatch> foreignVnode =
        buffer -> {
          buffer.beginRow().setLong(0, 98).endRow(Operation.INSERT, 0);
          buffer.beginRow().setLong(0, 99).endRow(Operation.INSERT, 2);
        };
    Consumer<RowBatch> nullKey =
        buffer -> {
          buffer.beginRow().setLong(0, 98).endRow(Operation.INSERT, 0);
          buffer.getColumn(0).setNull(buffer.getRowCount() - 1);
        };
    Consumer<RowBatch> oversized =
        buffer -> {
          buffer.beginRow().setLong(0, 98).endRow(Operation.INSERT, 0);
          buffer.getColumn(1).reserveData(buffer.getRowCount() - 1, RowBatch.MAX_ROW_BYTES + 1);
          buffer.getColumn(1).getOffsets()[buffer.getRowCount()] = RowBatch.MAX_ROW_BYTES + 1;
        };

    assertThatThrownBy(() -> WriterFixture.appendRows(actor, foreignVnode))
        .hasMessageContaining("vnode 2");
    assertThatThrownBy(() -> WriterFixture.appendRows(actor, nullKey))
        .hasMessageContaining("\"id\" is null");
    assertThatThrownBy(() -> WriterFixture.appendRows(actor, oversized))
        .hasMessageContaining("16777217 bytes");
    fixture.appendRow(0, 10);
    fixture.completeCheckpoint();
  }

  @Test
  void storesRowOfMaximumSize() {
    fixture.appendRow(0, RowBatch.MAX_ROW_BYTES);

    assertThat(fixture.completeCheckpoint().getCounts().getStoredBytes(0))
        .isGreaterThan(RowBatch.MAX_ROW_BYTES);
  }

  @Test
  void stopsWhenFenced() {
    fixture.appendBlocks(1);
    fixture.coordinator.fenceWritersBefore(4);
    fixture.runForMillis(10);
    long pollNumber = fixture.coordinator.getLastWriterPoll().getPollNumber();
    fixture.appendBlocks(4);
    fixture.runForMillis(1000);

    assertThat(fixture.fenced).isTrue();
    assertThat(fixture.blobNodes.getAppendCount()).isZero();
    assertThat(fixture.coordinator.getLastWriterPoll().getPollNumber()).isEqualTo(pollNumber);
  }

  private void endSegment(int actorIndex) {
    fixture.writer.getActors().get(actorIndex).endSegment(List.of(), false);
  }
}
