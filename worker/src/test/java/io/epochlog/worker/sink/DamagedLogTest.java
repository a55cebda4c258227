package io.epochlog.worker.sink;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.rpc.proto.CutIndex;
import io.epochlog.rpc.proto.LaneState;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class DamagedLogTest extends LaneFixture {
  @Test
  void namesMissingBlobAndResumesWhenItReturns() {
    log.framesPerBlob = 1;
    log.blockBytes = 100_000;
    log.commitEpochs(4, 2);
    server.missingBlobIds.add(5L);
    startLane();
    runForSeconds(10);
    assertReported(LaneState.LANE_STOPPED, "blob 5", "epoch 3");
    assertThat(server.truncation).isEqualTo(log.getPoints(log.vnodes, 2));
    assertThat(sink.openTransactionCount).isZero();
    server.missingBlobIds.clear();
    assertDeliveredWithin(3);
    assertReported(LaneState.LANE_RUNNING);
  }

  @Test
  void pollsAgainForNewReplicas() {
    log.commitEpochs(4, 2);
    server.replicaAddress = "removed:1";
    startLane();
    runForSeconds(5);
    assertReported(LaneState.LANE_RETRYING, "blob 1");
    server.replicaAddress = ScriptedServer.ADDRESS;
    assertDeliveredWithin(3);
  }

  @Test
  void stopsAtEpochThatCoordinatorLeavesOut() {
    log.framesPerBlob = 2;
    log.blockBytes = 100_000;
    log.commitEpochs(4, 2);
    server.unlistedBlobIds.add(3L);
    startLane();
    runForSeconds(3);
    assertReported(LaneState.LANE_STOPPED, "gap", "epoch 4 at sequence 6; expected 4");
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
  void stopsAtBlockOfAnotherCut() {
    CutIndex.Builder first = CutIndex.newBuilder();
    log.indexEditor = index -> first.mergeFrom(index.build());
    assertStopsAtIndex(
        index ->
            index
                .setBlockOffsets(0, first.getBlockOffsets(0))
                .setBlockLengths(0, first.getBlockLengths(0))
                .setBlockChecksums(0, first.getBlockChecksums(0)),
        "its tag is");
  }

  private void assertStopsAtIndex(Consumer<CutIndex.Builder> editor, String errorPart) {
    log.commitEpochs(1, 2);
    startLane();
    assertDeliveredWithin(1);
    log.indexEditor = editor;
    log.commitEpochs(1, 2);
    runForSeconds(3);
    assertReported(LaneState.LANE_STOPPED, "epoch 2", errorPart);
    assertThat(sink.committedRowCount).isEqualTo(2 * 8);
  }
}
