package io.epochlog.coordinator.state.external;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.rpc.proto.CutReport;
import io.epochlog.rpc.proto.VnodeCounts;
import java.util.List;
import org.junit.jupiter.api.Test;

class StagedCutsTest {
  private static final int VNODE_COUNT = 4096;

  private final StagedCuts cuts = new StagedCuts(List.of());

  @Test
  void manyCutsTakeLittleHeapAndKeepTheirCountsThroughASnapshot() {
    for (int number = 1; number <= 300; number++) {
      cuts.addCut(createCut(number, number % 2).build());
    }
    StagedCuts restored = new StagedCuts(cuts.toRecords());

    assertThat(restored.getHeapBytes()).isLessThan(300L * VNODE_COUNT / 2);
    List<CutReport> taken = restored.takeCuts(101);
    assertThat(taken).hasSize(101);
    VnodeCounts total = taken.getLast().getCounts();
    assertThat(total.getVnodesList()).hasSize(VNODE_COUNT).isSorted();
    assertThat(total.getRowCountsList()).startsWith(100L, 102L, 100L);
    assertThat(total.getStoredBytesList()).endsWith(1000L, 1020L);
    assertThat(restored.getRowCount()).isEqualTo(199L * VNODE_COUNT);
  }

  @Test
  void countsOfAutomaticCutsAreMergedUpToTheNextRequestedCut() {
    for (int number = 1; number <= 10; number++) {
      cuts.addCut(createCut(number, 0).setAutomatic(true).build());
    }
    cuts.addCut(CutReport.newBuilder().setCutNumber(11).build());
    cuts.addCut(createCut(12, 0).build());

    assertThat(cuts.getEntryCount()).isEqualTo(VNODE_COUNT);
    List<CutReport> taken = cuts.takeCuts(11);
    assertThat(taken).hasSize(10).allMatch(cut -> cut.getExtentsCount() == 1);
    assertThat(taken.getLast().getCounts().getRowCountsList()).containsOnly(20L);
    assertThat(cuts.getRowCount()).isEqualTo(VNODE_COUNT);
  }

  /** Returns a cut with 2 rows in every second vnode. */
  private static CutReport.Builder createCut(int number, int firstVnode) {
    CutReport.Builder cut = CutReport.newBuilder().setCutNumber(number);
    cut.addExtentsBuilder().setBlobId(1).setLength(number);
    for (int vnode = firstVnode; vnode < VNODE_COUNT; vnode += 2) {
      cut.getCountsBuilder()
          .addVnodes(vnode)
          .addFirstSequences(number)
          .addRowCounts(2)
          .addStoredBytes(20);
    }
    return cut;
  }
}
