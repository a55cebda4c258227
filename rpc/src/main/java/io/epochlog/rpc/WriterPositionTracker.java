package io.epochlog.rpc;

import com.google.common.hash.Hashing;
import io.epochlog.rpc.proto.OffsetList;
import io.epochlog.rpc.proto.SegmentReport;
import io.epochlog.rpc.proto.WriterAssignment;
import io.epochlog.rpc.proto.WriterPosition;
import java.util.HashMap;
import java.util.Map;

/**
 * Follows one writer's rows and offsets from its assignment through its segments. The writer feeds
 * one tracker the segments that it makes, and the leader feeds another those that it accepts. They
 * agree unless a segment was skipped or repeated.
 */
public final class WriterPositionTracker {
  private final Map<Integer, Long> offsetHashesBySplitIndex = new HashMap<>();
  private long rowCount;
  private long offsetHashSum;

  /** Starts at the checkpoint in {@code assignment}. */
  public WriterPositionTracker(WriterAssignment assignment) {
    rowCount = assignment.getNextSequencesList().stream().mapToLong(Long::longValue).sum();
    assignment
        .getSplitsList()
        .forEach(split -> setOffset(split.getSplitIndex(), split.getOffset().toByteArray()));
  }

  /** Returns the position at which {@code segment} starts, and advances to its end. */
  public WriterPosition advancePosition(SegmentReport segment) {
    WriterPosition start =
        WriterPosition.newBuilder().setRowCount(rowCount).setOffsetHashSum(offsetHashSum).build();
    for (int index = 0; index < segment.getCounts().getRowCountsCount(); index++) {
      rowCount += segment.getCounts().getRowCounts(index);
    }
    OffsetList offsets = segment.getOffsets();
    int dataOffset = 0;
    for (int index = 0; index < offsets.getSplitIndexesCount(); index++) {
      int dataEnd = dataOffset + offsets.getLengths(index);
      setOffset(
          offsets.getSplitIndexes(index),
          offsets.getData().substring(dataOffset, dataEnd).toByteArray());
      dataOffset = dataEnd;
    }
    return start;
  }

  private void setOffset(int splitIndex, byte[] offset) {
    // The odd factor tells equal offsets of different splits apart.
    long hash =
        offset.length == 0
            ? 0
            : Hashing.farmHashFingerprint64().hashBytes(offset).asLong() * (2L * splitIndex + 1);
    Long previous = offsetHashesBySplitIndex.put(splitIndex, hash);
    offsetHashSum += hash - (previous == null ? 0 : previous);
  }
}
