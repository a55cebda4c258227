package io.epochlog.client.writer;

import com.google.protobuf.ByteString;
import io.epochlog.core.block.BlockHeader;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.rpc.proto.BlobExtent;
import io.epochlog.rpc.proto.SegmentIndex;
import io.epochlog.rpc.proto.SegmentReport;
import io.epochlog.rpc.proto.VnodeCounts;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What the actors wrote between two barriers. Confined to the writer's loop. */
final class EpochSegment {
  /** Keeps the index of a very large segment within a frame. Its later blocks are read whole. */
  private static final int MAX_LAYOUT_BYTES = 4 << 20;

  final long number;
  final List<Integer> endedActorIds = new ArrayList<>();
  private final VnodeRange vnodes;
  private final List<BlockFrame> blocks = new ArrayList<>();
  private final List<SplitOffset> changedOffsets = new ArrayList<>();
  private final SegmentReport.Builder report = SegmentReport.newBuilder();
  private final List<ByteString> layouts = new ArrayList<>();
  private long layoutBytes;
  private long[] rowCounts = new long[0];
  private long[] storedBytes = new long[0];
  private int segmentActorCount;
  private @Nullable IndexFrame index;

  EpochSegment(long number, VnodeRange vnodes) {
    this.number = number;
    this.vnodes = vnodes;
    report.setSegmentNumber(number);
  }

  int getBlockCount() {
    return blocks.size();
  }

  int getSegmentActorCount() {
    return segmentActorCount;
  }

  /** Adds a block, and divides its length among its vnodes by their row counts. */
  void addBlock(BlockFrame block) {
    if (blocks.isEmpty()) {
      rowCounts = new long[vnodes.getSize()];
      storedBytes = new long[vnodes.getSize()];
    }
    blocks.add(block);
    layoutBytes += block.getLayout().size();
    layouts.add(layoutBytes <= MAX_LAYOUT_BYTES ? block.getLayout() : ByteString.EMPTY);
    BlockHeader header = block.getHeader();
    long frameBytes = block.getHeldBytes();
    long countedRows = 0;
    long countedBytes = 0;
    for (int entry = 0; entry < header.vnodes().length; entry++) {
      int vnodeIndex = header.vnodes()[entry] - vnodes.start();
      countedRows += header.vnodeRowCounts()[entry];
      long shareBytes = frameBytes * countedRows / header.rowCount() - countedBytes;
      countedBytes += shareBytes;
      rowCounts[vnodeIndex] += header.vnodeRowCounts()[entry];
      storedBytes[vnodeIndex] += shareBytes;
    }
  }

  void addActorSegment(int actorId, List<SplitOffset> offsets, boolean inputEnded) {
    segmentActorCount++;
    changedOffsets.addAll(offsets);
    if (inputEnded) {
      endedActorIds.add(actorId);
    }
  }

  /**
   * Fixes the counts once every actor has cut, and advances {@code nextSequences}.
   *
   * @param identity an index with the fields that are the same in every segment
   * @return the index frame, or null for an empty segment
   */
  @Nullable IndexFrame sealSegment(SegmentIndex identity, long[] nextSequences) {
    VnodeCounts.Builder counts = VnodeCounts.newBuilder();
    for (int vnodeIndex = 0; vnodeIndex < rowCounts.length; vnodeIndex++) {
      if (rowCounts[vnodeIndex] > 0) {
        counts
            .addVnodes(vnodes.start() + vnodeIndex)
            .addFirstSequences(nextSequences[vnodeIndex])
            .addRowCounts(rowCounts[vnodeIndex])
            .addStoredBytes(storedBytes[vnodeIndex]);
        nextSequences[vnodeIndex] += rowCounts[vnodeIndex];
      }
    }
    report.setCounts(counts).setOffsets(SplitOffset.packOffsets(changedOffsets));
    if (!blocks.isEmpty()) {
      SegmentIndex summary =
          identity.toBuilder()
              .setSegmentNumber(number)
              .setCounts(report.getCounts())
              .addAllBlockLayouts(layoutBytes > 0 ? layouts : List.of())
              .build();
      index = new IndexFrame(summary, blocks);
    }
    return index;
  }

  /** Returns the report of a sealed segment whose frames are durable. */
  SegmentReport buildReport(List<Long> closedBlobIds) {
    if (index != null) {
      Map<TargetBlob, Frame> lastFrames = new LinkedHashMap<>();
      blocks.forEach(block -> lastFrames.put(block.getBlob(), block));
      lastFrames.put(index.getBlob(), index);
      lastFrames.forEach(this::addExtent);
    }
    return report.addAllClosedBlobIds(closedBlobIds).build();
  }

  private void addExtent(TargetBlob blob, Frame lastFrame) {
    blob.reportedLength =
        Math.max(blob.reportedLength, lastFrame.getOffset() + lastFrame.getLength());
    BlobExtent.Builder extent =
        BlobExtent.newBuilder().setBlobId(blob.id.value()).setLength(blob.reportedLength);
    if (lastFrame instanceof IndexFrame indexFrame) {
      extent.setIndex(indexFrame.getLocation());
    }
    report.addExtents(extent);
  }
}
