package io.epochlog.coordinator.state;

import static java.util.Objects.requireNonNull;

import io.epochlog.coordinator.proto.BlobRecord;
import io.epochlog.coordinator.state.blob.BlobTable;
import io.epochlog.rpc.proto.BlobExtent;
import io.epochlog.rpc.proto.CheckpointRecord;
import io.epochlog.rpc.proto.SegmentReport;
import io.epochlog.rpc.proto.VnodeCounts;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The next epoch of a log, made of validated segments. Internal and external checkpoints both reach
 * the state through it. The state must not change between the constructor and {@link #commitEpoch}.
 */
public final class PendingEpoch {
  private final LogState log;
  private final BlobTable blobs;
  private final List<SegmentReport> segments;
  private final CheckpointRecord checkpoint;

  /** In id order, in which the blob table is fastest to update. */
  private final SortedMap<Long, BlobRecord> grownBlobs = new TreeMap<>();

  /**
   * Computes the epoch's records without changing the state.
   *
   * @param header the checkpoint's record, apart from its row and byte counts
   * @param segments the segments of each writer are in order
   */
  @StateMachineOnly
  public PendingEpoch(
      LogState log,
      BlobTable blobs,
      CheckpointRecord.Builder header,
      List<SegmentReport> segments) {
    this.log = log;
    this.blobs = blobs;
    this.segments = segments;
    long rowCount = 0;
    long storedBytes = 0;
    for (SegmentReport segment : segments) {
      VnodeCounts counts = segment.getCounts();
      for (int i = 0; i < counts.getVnodesCount(); i++) {
        rowCount += counts.getRowCounts(i);
        storedBytes += counts.getStoredBytes(i);
      }
    }
    checkpoint = header.setRowCount(rowCount).setStoredBytes(storedBytes).build();
    segments.forEach(this::growBlobs);
  }

  @StateMachineOnly
  public void commitEpoch(long nextDueAtMillis, boolean inputEnded) {
    grownBlobs.values().forEach(blobs::replaceGrownBlob);
    for (SegmentReport segment : segments) {
      log.getSaved().addCounts(segment.getCounts(), 0);
      segment.getClosedBlobIdsList().forEach(blobs::closeBlob);
      log.getSplits().setOffsets(segment.getOffsets());
    }
    log.recordCheckpoint(checkpoint, nextDueAtMillis, inputEnded);
    if (inputEnded) {
      blobs.closeBlobs(log);
    }
  }

  private void growBlobs(SegmentReport segment) {
    for (BlobExtent extent : segment.getExtentsList()) {
      BlobRecord previous =
          grownBlobs.getOrDefault(
              extent.getBlobId(), requireNonNull(blobs.findBlob(extent.getBlobId())));
      grownBlobs.put(
          extent.getBlobId(),
          BlobTable.growBlob(previous, extent, segment.getSegmentNumber(), checkpoint));
    }
  }
}
