package io.epochlog.connector.flink;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.client.embedded.StagedCut;
import io.epochlog.rpc.proto.StagedCutMessage;
import io.epochlog.rpc.proto.VnodeRangeMessage;
import org.junit.jupiter.api.Test;

class CutCollectorTest {
  private final CutCollector collector = new CutCollector();

  @Test
  void holdsBackTheCutOfALaterBarrier() {
    StagedCut early = addSegment(0, 1);
    StagedCut overtaking = addSegment(0, 2);
    StagedCut slow = addSegment(1, 1);
    assertThat(collector.takeSegments(1)).containsExactly(early, slow);

    StagedCut next = addSegment(1, 2);
    assertThat(collector.takeSegments(2)).containsExactly(overtaking, next);
  }

  @Test
  void replacesTheCutOfAnAbortedCheckpointAndRepeatsThatOfAFinishedWriter() {
    addSegment(0, 1);
    StagedCut finished = addSegment(1, 1);
    StagedCut second = addSegment(0, 2);
    assertThat(collector.takeSegments(2)).containsExactly(second, finished);
    assertThat(collector.takeSegments(3)).isEmpty();

    StagedCut last = addSegment(0, 4);
    assertThat(collector.takeSegments(Long.MAX_VALUE)).containsExactly(last, finished);
  }

  private StagedCut addSegment(int vnode, long barrierId) {
    StagedCut cut =
        new StagedCut(
            StagedCutMessage.newBuilder()
                .setVnodes(VnodeRangeMessage.newBuilder().setStart(vnode).setEnd(vnode + 1))
                .setSegmentNumber(barrierId)
                .build());
    collector.addSegment(barrierId, cut);
    return cut;
  }
}
