package io.epochlog.coordinator.state.external;

import com.github.luben.zstd.Zstd;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.epochlog.rpc.proto.BlobExtent;
import io.epochlog.rpc.proto.SegmentReport;
import io.epochlog.rpc.proto.VnodeCounts;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The uncommitted segments of one attempt that have rows, oldest first. A parsed segment takes 28
 * bytes for each vnode, so they are kept serialized, and compressed once they pile up.
 */
final class StagedSegments {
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
  private final int firstVnode;

  /** The counts of all segments. Present once they pile up. */
  private @Nullable CountTotals totals;

  private long entryCount;
  private long rowCount;
  private long storedBytes;
  private long heapBytes;

  /** No segment has a vnode below {@code firstVnode}. */
  StagedSegments(int firstVnode, List<ByteString> stored) {
    this.firstVnode = firstVnode;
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
    return heapBytes + (totals == null ? 0 : totals.getHeapBytes());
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
    List<EpochSegment> removed = removeSegments(segmentNumber);
    List<SegmentReport> taken =
        new ArrayList<>(Lists.transform(removed, StagedSegments::parseHeader));
    if (!taken.isEmpty()) {
      taken.add(taken.removeLast().toBuilder().setCounts(subtractCounts(removed)).build());
    }
    return taken;
  }

  /** Returns the extents of all segments, without decompressing any. */
  List<BlobExtent> listExtents() {
    return segments.stream()
        .flatMap(segment -> parseHeader(segment).getExtentsList().stream())
        .toList();
  }

  private List<EpochSegment> removeSegments(long segmentNumber) {
    List<EpochSegment> removed = new ArrayList<>();
    while (!segments.isEmpty() && segments.element().number() <= segmentNumber) {
      removed.add(segments.remove());
      countSegment(removed.getLast(), -1);
    }
    return removed;
  }

  /**
   * Takes {@code removed} out of {@link #totals}, and returns their sum. It decompresses either
   * those segments or the remaining ones, so a commit of the last segment decompresses none.
   */
  private VnodeCounts subtractCounts(List<EpochSegment> removed) {
    CountTotals previous = totals;
    if (previous == null || removed.size() <= segments.size()) {
      VnodeCounts sum =
          removed.size() == 1
              ? parseSegment(removed.getFirst().bytes()).getCounts()
              : sumSegments(removed).toMessage();
      updateTotals(sum, -1);
      return sum;
    }
    CountTotals remaining = sumSegments(segments);
    previous.addCounts(remaining.toMessage(), -1);
    totals = segments.isEmpty() ? null : remaining;
    return previous.toMessage();
  }

  private CountTotals sumSegments(Collection<EpochSegment> summed) {
    CountTotals sum = new CountTotals(firstVnode);
    summed.forEach(segment -> sum.addCounts(parseSegment(segment.bytes()).getCounts(), 1));
    return sum;
  }

  private void updateTotals(VnodeCounts counts, long sign) {
    if (totals != null) {
      totals.addCounts(counts, sign);
    }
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
    if (totals == null && segments.size() >= MAX_UNCOMPRESSED_SEGMENT_COUNT) {
      totals = sumSegments(segments);
    }
    segments.add(segment);
    countSegment(segment, 1);
    updateTotals(counts, 1);
  }

  private SegmentReport removeSegment(EpochSegment segment) {
    countSegment(segment, -1);
    SegmentReport report = parseSegment(segment.bytes());
    updateTotals(report.getCounts(), -1);
    return report;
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

  /** Returns {@code segment} without its counts. */
  private static SegmentReport parseHeader(EpochSegment segment) {
    try {
      return SegmentReport.parseFrom(segment.bytes()).toBuilder()
          .clearCounts()
          .clearPackedCounts()
          .build();
    } catch (InvalidProtocolBufferException malformed) {
      throw createMalformedError(segment.bytes(), malformed);
    }
  }

  private static IllegalStateException createMalformedError(ByteString bytes, Exception cause) {
    return new IllegalStateException(
        "a staged segment of " + bytes.size() + " bytes is malformed", cause);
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
      throw createMalformedError(bytes, malformed);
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
