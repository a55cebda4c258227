package io.epochlog.coordinator.state.external;

import com.github.luben.zstd.Zstd;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.epochlog.rpc.proto.CutReport;
import io.epochlog.rpc.proto.VnodeCounts;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/**
 * The uncommitted cuts of one attempt that have rows, oldest first. A parsed cut takes 28 bytes for
 * each vnode, so they are kept serialized, and compressed once they pile up.
 */
final class StagedCuts {
  private static final int MAX_UNCOMPRESSED_CUT_COUNT = 16;
  private static final int COMPRESSION_LEVEL = 1;

  /** The heap of a {@link Cut} apart from its bytes. */
  private static final int OVERHEAD_BYTES = 96;

  private record Cut(
      long number,
      boolean automatic,
      ByteString bytes,
      int entryCount,
      long rowCount,
      long storedBytes) {}

  private final Deque<Cut> cuts = new ArrayDeque<>();
  private long entryCount;
  private long rowCount;
  private long storedBytes;
  private long heapBytes;

  StagedCuts(List<ByteString> stored) {
    stored.forEach(bytes -> appendCut(parseCut(bytes)));
  }

  List<ByteString> toRecords() {
    return cuts.stream().map(Cut::bytes).toList();
  }

  /** Returns the number of pairs of a cut and a vnode that have a count. */
  long getEntryCount() {
    return entryCount;
  }

  long getRowCount() {
    return rowCount;
  }

  long getStoredBytes() {
    return storedBytes;
  }

  /** Depends on the compression library, so no transition of the state may use it. */
  long getHeapBytes() {
    return heapBytes;
  }

  /** No commit ends at an automatic cut, so its counts move to the next cut. */
  void addCut(CutReport cut) {
    boolean hasRows = cut.getExtentsCount() > 0;
    VnodeCounts counts = cut.getCounts();
    if (!cuts.isEmpty() && cuts.getLast().automatic() && (hasRows || !cut.getAutomatic())) {
      CutReport.Builder previous = removeCut(cuts.removeLast()).toBuilder().clearAutomatic();
      if (hasRows) {
        counts = sumCounts(previous.getCounts(), counts);
        previous.clearCounts();
      }
      appendCut(previous.build());
    }
    if (hasRows) {
      appendCut(cut.toBuilder().clearPackedCounts().setCounts(counts).build());
    }
  }

  /** Removes the cuts through {@code cutNumber}. The last of the result has the counts of all. */
  List<CutReport> takeCuts(long cutNumber) {
    List<CutReport> taken = new ArrayList<>();
    VnodeCounts total = VnodeCounts.getDefaultInstance();
    while (!cuts.isEmpty() && cuts.element().number() <= cutNumber) {
      CutReport cut = removeCut(cuts.remove());
      total = sumCounts(total, cut.getCounts());
      taken.add(cut.toBuilder().clearCounts().build());
    }
    if (!taken.isEmpty()) {
      taken.add(taken.removeLast().toBuilder().setCounts(total).build());
    }
    return taken;
  }

  private void appendCut(CutReport report) {
    VnodeCounts counts = report.getCounts();
    Cut cut =
        new Cut(
            report.getCutNumber(),
            report.getAutomatic(),
            (cuts.size() < MAX_UNCOMPRESSED_CUT_COUNT || !report.hasCounts()
                    ? report
                    : compressCut(report))
                .toByteString(),
            counts.getVnodesCount(),
            counts.getRowCountsList().stream().mapToLong(Long::longValue).sum(),
            counts.getStoredBytesList().stream().mapToLong(Long::longValue).sum());
    cuts.add(cut);
    countCut(cut, 1);
  }

  private CutReport removeCut(Cut cut) {
    countCut(cut, -1);
    return parseCut(cut.bytes());
  }

  private void countCut(Cut cut, long sign) {
    entryCount += sign * cut.entryCount();
    rowCount += sign * cut.rowCount();
    storedBytes += sign * cut.storedBytes();
    heapBytes += sign * (OVERHEAD_BYTES + cut.bytes().size());
  }

  /** The first sequences were checked at the staging, and are left out. */
  private static CutReport compressCut(CutReport cut) {
    VnodeCounts.Builder counts = cut.getCounts().toBuilder().clearFirstSequences();
    for (int i = counts.getVnodesCount() - 1; i > 0; i--) {
      counts.setVnodes(i, counts.getVnodes(i) - counts.getVnodes(i - 1));
    }
    byte[] packed = Zstd.compress(counts.build().toByteArray(), COMPRESSION_LEVEL);
    return cut.toBuilder().clearCounts().setPackedCounts(ByteString.copyFrom(packed)).build();
  }

  private static CutReport parseCut(ByteString bytes) {
    try {
      CutReport cut = CutReport.parseFrom(bytes);
      if (cut.getPackedCounts().isEmpty()) {
        return cut;
      }
      VnodeCounts.Builder counts =
          VnodeCounts.newBuilder().mergeFrom(Zstd.decompress(cut.getPackedCounts().toByteArray()));
      for (int i = 1; i < counts.getVnodesCount(); i++) {
        counts.setVnodes(i, counts.getVnodes(i) + counts.getVnodes(i - 1));
      }
      return cut.toBuilder().clearPackedCounts().setCounts(counts).build();
    } catch (InvalidProtocolBufferException malformed) {
      throw new IllegalStateException(
          "a staged cut of " + bytes.size() + " bytes is malformed", malformed);
    }
  }

  /** Both have their vnodes in ascending order. The result may lack the first sequences. */
  private static VnodeCounts sumCounts(VnodeCounts left, VnodeCounts right) {
    if (left.getVnodesCount() == 0 || right.getVnodesCount() == 0) {
      return left.getVnodesCount() == 0 ? right : left;
    }
    VnodeCounts.Builder sum = VnodeCounts.newBuilder();
    int leftIndex = 0;
    int rightIndex = 0;
    while (leftIndex < left.getVnodesCount() || rightIndex < right.getVnodesCount()) {
      int vnode = Math.min(getVnode(left, leftIndex), getVnode(right, rightIndex));
      long rows = 0;
      long bytes = 0;
      if (getVnode(left, leftIndex) == vnode) {
        rows += left.getRowCounts(leftIndex);
        bytes += left.getStoredBytes(leftIndex++);
      }
      if (getVnode(right, rightIndex) == vnode) {
        rows += right.getRowCounts(rightIndex);
        bytes += right.getStoredBytes(rightIndex++);
      }
      sum.addVnodes(vnode).addRowCounts(rows).addStoredBytes(bytes);
    }
    return sum.build();
  }

  private static int getVnode(VnodeCounts counts, int index) {
    return index < counts.getVnodesCount() ? counts.getVnodes(index) : Integer.MAX_VALUE;
  }
}
