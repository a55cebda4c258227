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
    StagedCut early = addCut(0, 1);
    StagedCut overtaking = addCut(0, 2);
    StagedCut slow = addCut(1, 1);
    assertThat(collector.takeCuts(1)).containsExactly(early, slow);

    StagedCut next = addCut(1, 2);
    assertThat(collector.takeCuts(2)).containsExactly(overtaking, next);
  }

  @Test
  void replacesTheCutOfAnAbortedCheckpointAndRepeatsThatOfAFinishedWriter() {
    addCut(0, 1);
    StagedCut finished = addCut(1, 1);
    StagedCut second = addCut(0, 2);
    assertThat(collector.takeCuts(2)).containsExactly(second, finished);
    assertThat(collector.takeCuts(3)).isEmpty();

    StagedCut last = addCut(0, 4);
    assertThat(collector.takeCuts(Long.MAX_VALUE)).containsExactly(last, finished);
  }

  private StagedCut addCut(int vnode, long barrierId) {
    StagedCut cut =
        new StagedCut(
            StagedCutMessage.newBuilder()
                .setVnodes(VnodeRangeMessage.newBuilder().setStart(vnode).setEnd(vnode + 1))
                .setSegmentNumber(barrierId)
                .build());
    collector.addCut(barrierId, cut);
    return cut;
  }
}
