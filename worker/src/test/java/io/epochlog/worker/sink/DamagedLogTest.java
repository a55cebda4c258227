package io.epochlog.worker.sink;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.rpc.proto.SegmentIndex;
import io.epochlog.rpc.proto.SinkTaskState;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DamagedLogTest extends SinkTaskFixture {
  @Test
  void namesMissingBlobAndResumesWhenItReturns() {
    log.framesPerBlob = 1;
    log.blockBytes = 100_000;
    log.commitEpochs(4, 2);
    server.missingBlobIds.add(5L);
    startSinkTask();
    runForSeconds(10);
    assertReported(SinkTaskState.SINK_TASK_STOPPED, "blob 5", "epoch 3");
    assertThat(server.truncation).isEqualTo(log.getPoints(log.vnodes, 2));
    assertThat(sink.openTransactionCount).isZero();
    server.missingBlobIds.clear();
    assertDeliveredWithin(3);
    assertReported(SinkTaskState.SINK_TASK_RUNNING);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void laterSinkTaskReadsTheBlobThatARestoredClusterHasWrittenAgain(boolean reportsLengths) {
    server.reportsLengths = reportsLengths;
    log.indexEditor = index -> index.setGeneration(7);
    log.commitEpochs(1, 2);
    SinkTaskController earlier = startSinkTask();
    runForSeconds(3);
    assertReported(SinkTaskState.SINK_TASK_STOPPED, "generation 7");
    earlier.closeSinkTask();
    runForSeconds(3);
    ScriptedLog restored = new ScriptedLog(getVnodeCount());
    restored.commitEpochs(1, 2);
    log.blobs.set(0, restored.blobs.getFirst());

    startSinkTask();

    assertDeliveredWithin(3);
  }

  @Test
  void pollsAgainForNewReplicas() {
    log.commitEpochs(4, 2);
    server.replicaAddress = "removed:1";
    startSinkTask();
    runForSeconds(5);
    assertReported(SinkTaskState.SINK_TASK_RETRYING, "blob 1");
    server.replicaAddress = ScriptedServer.ADDRESS;
    assertDeliveredWithin(3);
  }

  @Test
  void stopsAtEpochThatCoordinatorLeavesOut() {
    log.framesPerBlob = 2;
    log.blockBytes = 100_000;
    log.commitEpochs(4, 2);
    server.unlistedBlobIds.add(3L);
    startSinkTask();
    runForSeconds(3);
    assertReported(SinkTaskState.SINK_TASK_STOPPED, "gap", "epoch 4 at sequence 6; expected 4");
    assertThat(server.truncation).isEqualTo(log.getPoints(log.vnodes, 2));
  }

  @Test
  void stopsWhenBlocksHoldFewerRowsThanIndex() {
    assertStopsAtIndex(index -> index.getCountsBuilder().setRowCounts(2, 9), "vnode 2");
  }

  @Test
  void stopsWhenBlocksHoldMoreRowsThanIndex() {
    assertStopsAtIndex(index -> index.getCountsBuilder().setRowCounts(2, 1), "vnode 2");
  }

  @Test
  void stopsAtIndexOfAnotherGeneration() {
    assertStopsAtIndex(index -> index.setGeneration(7), "generation 7");
  }

  @Test
  void stopsAtBlockOfAnotherSegment() {
    SegmentIndex.Builder first = SegmentIndex.newBuilder();
    log.indexEditor = index -> first.mergeFrom(index.build());
    assertStopsAtIndex(
        index ->
            index
                .setBlockOffsets(0, first.getBlockOffsets(0))
                .setBlockLengths(0, first.getBlockLengths(0))
                .setBlockChecksums(0, first.getBlockChecksums(0)),
        "its tag is");
  }

  private void assertStopsAtIndex(Consumer<SegmentIndex.Builder> editor, String errorPart) {
    log.commitEpochs(1, 2);
    startSinkTask();
    assertDeliveredWithin(1);
    log.indexEditor = editor;
    log.commitEpochs(1, 2);
    runForSeconds(3);
    assertReported(SinkTaskState.SINK_TASK_STOPPED, "epoch 2", errorPart);
    assertThat(sink.committedRowCount).isEqualTo(2 * 8);
  }
}
