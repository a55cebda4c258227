package io.epochlog.coordinator.state.external;

import com.github.luben.zstd.Zstd;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.epochlog.rpc.proto.SegmentReport;
import io.epochlog.rpc.proto.VnodeCounts;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/**
 * The uncommitted segments of one attempt that have rows, oldest first. A parsed segment takes 28
 * bytes for each vnode, so they are kept serialized, and compressed once they pile up.
 */
final class StagedCuts {
  private static final int MAX_UNCOMPRESSED_SEGMENT_COUNT = 16;
  private static final int COMPRESSION_LEVEL = 1;

  /** The heap of a {@link EpochSegment} apart from its bytes. */
  private static final int OVERHEAD_BYTES = 96;

  private record EpochSegment(
      long number,
      boolean automatic,
      ByteString bytes,
      int entryCount,
      long rowCount,
      long storedBytes) {}

  private final Deque<EpochSegment> segments = new ArrayDeque<>();
  private long entryCount;
  private long rowCount;
  private long storedBytes;
  private long heapBytes;

  StagedCuts(List<ByteString> stored) {
    stored.forEach(bytes -> appendSegment(parseSegment(bytes)));
  }

  List<ByteString> toRecords() {
    return segments.stream().map(EpochSegment::bytes).toList();
  }

  /** Returns the number of pairs of a segment and a vnode that have a count. */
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

  /** No commit ends at an automatic segment, so its counts move to the next segment. */
  void addSegment(SegmentReport segment) {
    boolean hasRows = segment.getExtentsCount() > 0;
    VnodeCounts counts = segment.getCounts();
    if (!segments.isEmpty()
        && segments.getLast().automatic()
        && (hasRows || !segment.getAutomatic())) {
      SegmentReport.Builder previous =
          removeSegment(segments.removeLast()).toBuilder().clearAutomatic();
      if (hasRows) {
        counts = sumCounts(previous.getCounts(), counts);
        previous.clearCounts();
      }
      appendSegment(previous.build());
    }
    if (hasRows) {
      appendSegment(segment.toBuilder().clearPackedCounts().setCounts(counts).build());
    }
  }

  /**
   * Removes the segments through {@code segmentNumber}. The last of the result has the counts of
   * all.
   */
  List<SegmentReport> takeSegments(long segmentNumber) {
    List<SegmentReport> taken = new ArrayList<>();
    VnodeCounts total = VnodeCounts.getDefaultInstance();
    while (!segments.isEmpty() && segments.element().number() <= segmentNumber) {
      SegmentReport segment = removeSegment(segments.remove());
      total = sumCounts(total, segment.getCounts());
      taken.add(segment.toBuilder().clearCounts().build());
    }
    if (!taken.isEmpty()) {
      taken.add(taken.removeLast().toBuilder().setCounts(total).build());
    }
    return taken;
  }

  private void appendSegment(SegmentReport report) {
    VnodeCounts counts = report.getCounts();
    EpochSegment segment =
        new EpochSegment(
            report.getSegmentNumber(),
            report.getAutomatic(),
            (segments.size() < MAX_UNCOMPRESSED_SEGMENT_COUNT || !report.hasCounts()
                    ? report
                    : compressSegment(report))
                .toByteString(),
            counts.getVnodesCount(),
            counts.getRowCountsList().stream().mapToLong(Long::longValue).sum(),
            counts.getStoredBytesList().stream().mapToLong(Long::longValue).sum());
    segments.add(segment);
    countSegment(segment, 1);
  }

  private SegmentReport removeSegment(EpochSegment segment) {
    countSegment(segment, -1);
    return parseSegment(segment.bytes());
  }

  private void countSegment(EpochSegment segment, long sign) {
    entryCount += sign * segment.entryCount();
    rowCount += sign * segment.rowCount();
    storedBytes += sign * segment.storedBytes();
    heapBytes += sign * (OVERHEAD_BYTES + segment.bytes().size());
  }

  /** The first sequences were checked at the staging, and are left out. */
  private static SegmentReport compressSegment(SegmentReport segment) {
    VnodeCounts.Builder counts = segment.getCounts().toBuilder().clearFirstSequences();
    for (int i = counts.getVnodesCount() - 1; i > 0; i--) {
      counts.setVnodes(i, counts.getVnodes(i) - counts.getVnodes(i - 1));
    }
    byte[] packed = Zstd.compress(counts.build().toByteArray(), COMPRESSION_LEVEL);
    return segment.toBuilder().clearCounts().setPackedCounts(ByteString.copyFrom(packed)).build();
  }

  private static SegmentReport parseSegment(ByteString bytes) {
    try {
      SegmentReport segment = SegmentReport.parseFrom(bytes);
      if (segment.getPackedCounts().isEmpty()) {
        return segment;
      }
      VnodeCounts.Builder counts =
          VnodeCounts.newBuilder()
              .mergeFrom(Zstd.decompress(segment.getPackedCounts().toByteArray()));
      for (int i = 1; i < counts.getVnodesCount(); i++) {
        counts.setVnodes(i, counts.getVnodes(i) + counts.getVnodes(i - 1));
      }
      return segment.toBuilder().clearPackedCounts().setCounts(counts).build();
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
