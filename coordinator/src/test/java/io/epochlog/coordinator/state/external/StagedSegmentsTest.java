package io.epochlog.coordinator.state.external;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.epochlog.rpc.proto.SegmentReport;
import io.epochlog.rpc.proto.VnodeCounts;
import java.lang.management.ManagementFactory;
import java.util.List;
import org.junit.jupiter.api.Test;

class StagedSegmentsTest {
  private static final int VNODE_COUNT = 4096;

  private final StagedSegments segments = new StagedSegments(0, List.of());

  @Test
  void manySegmentsTakeLittleHeapAndKeepTheirCountsThroughASnapshot() {
    for (int number = 1; number <= 300; number++) {
      segments.addSegment(createSegment(number, number % 2).build());
    }
    StagedSegments restored = new StagedSegments(0, segments.toRecords());

    assertThat(restored.getHeapBytes()).isLessThan(300L * VNODE_COUNT / 2);
    List<SegmentReport> taken = restored.takeSegments(101);
    assertThat(taken).hasSize(101);
    VnodeCounts total = taken.getLast().getCounts();
    assertThat(total.getVnodesList()).hasSize(VNODE_COUNT).isSorted();
    assertThat(total.getRowCountsList()).startsWith(100L, 102L, 100L);
    assertThat(total.getStoredBytesList()).endsWith(1000L, 1020L);
    assertThat(restored.getRowCount()).isEqualTo(199L * VNODE_COUNT);
  }

  @Test
  void countsOfAutomaticSegmentsAreMergedUpToTheNextRequestedSegment() {
    for (int number = 1; number <= 10; number++) {
      segments.addSegment(createSegment(number, 0).setAutomatic(true).build());
    }
    segments.addSegment(SegmentReport.newBuilder().setSegmentNumber(11).build());
    segments.addSegment(createSegment(12, 0).build());

    assertThat(segments.getEntryCount()).isEqualTo(VNODE_COUNT);
    List<SegmentReport> taken = segments.takeSegments(11);
    assertThat(taken).hasSize(10).allMatch(segment -> segment.getExtentsCount() == 1);
    assertThat(taken.getLast().getCounts().getRowCountsList()).containsOnly(20L);
    assertThat(segments.getRowCount()).isEqualTo(VNODE_COUNT);
  }

  @Test
  void sumsEachPrefixWhicheverSideItDecompresses() {
    int takenNumber = 0;
    for (int number = 1; number <= 200; number++) {
      segments.addSegment(createSegment(number, 0).setAutomatic(number % 7 == 3).build());
    }
    for (int number : List.of(1, 30, 180, 186, 198, 200)) {
      VnodeCounts total = segments.takeSegments(number).getLast().getCounts();

      assertThat(total.getVnodesList()).hasSize(VNODE_COUNT / 2).isSorted();
      assertThat(total.getRowCountsList()).containsOnly(2L * (number - takenNumber));
      assertThat(total.getStoredBytesList()).containsOnly(20L * (number - takenNumber));
      takenNumber = number;
    }
    assertThat(segments.getHeapBytes()).isZero();
  }

  /** Allocation measures the work without a clock. Each decompressed cut allocates its lists. */
  @Test
  void commitOfTheLastCutAndADiscardDecompressNoCut() {
    int segmentCount = 2000;
    for (int number = 1; number <= segmentCount; number++) {
      segments.addSegment(createSegment(number, 0).build());
    }
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startBytes = threads.getCurrentThreadAllocatedBytes();

    assertThat(segments.listExtents().size()).isEqualTo(segmentCount);
    assertThat(segments.takeSegments(segmentCount).size()).isEqualTo(segmentCount);

    assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes)
        .isLessThan((long) segmentCount * VNODE_COUNT / 2 * Long.BYTES);
  }

  /** Returns a segment with 2 rows in every second vnode. */
  private static SegmentReport.Builder createSegment(int number, int firstVnode) {
    SegmentReport.Builder segment = SegmentReport.newBuilder().setSegmentNumber(number);
    segment.addExtentsBuilder().setBlobId(1).setLength(number);
    for (int vnode = firstVnode; vnode < VNODE_COUNT; vnode += 2) {
      segment
          .getCountsBuilder()
          .addVnodes(vnode)
          .addFirstSequences(number)
          .addRowCounts(2)
          .addStoredBytes(20);
    }
    return segment;
  }
}
