package io.epochlog.coordinator.state;

import static java.util.Objects.requireNonNull;

import io.epochlog.coordinator.proto.BlobRecord;
import io.epochlog.coordinator.state.blob.BlobTable;
import io.epochlog.rpc.proto.BlobExtent;
import io.epochlog.rpc.proto.CheckpointRecord;
import io.epochlog.rpc.proto.CutReport;
import io.epochlog.rpc.proto.VnodeCounts;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The next epoch of a log, made of validated cuts. Internal and external checkpoints both reach the
 * state through it. The state must not change between the constructor and {@link #commitEpoch}.
 */
public final class PendingEpoch {
  private final LogState log;
  private final BlobTable blobs;
  private final List<CutReport> cuts;
  private final CheckpointRecord checkpoint;

  /** In id order, in which the blob table is fastest to update. */
  private final SortedMap<Long, BlobRecord> grownBlobs = new TreeMap<>();

  /**
   * Computes the epoch's records without changing the state.
   *
   * @param header the checkpoint's record, apart from its row and byte counts
   * @param cuts the cuts of each writer are in order
   */
  @StateMachineOnly
  public PendingEpoch(
      LogState log, BlobTable blobs, CheckpointRecord.Builder header, List<CutReport> cuts) {
    this.log = log;
    this.blobs = blobs;
    this.cuts = cuts;
    long rowCount = 0;
    long storedBytes = 0;
    for (CutReport cut : cuts) {
      VnodeCounts counts = cut.getCounts();
      for (int i = 0; i < counts.getVnodesCount(); i++) {
        rowCount += counts.getRowCounts(i);
        storedBytes += counts.getStoredBytes(i);
      }
    }
    checkpoint = header.setRowCount(rowCount).setStoredBytes(storedBytes).build();
    cuts.forEach(this::growBlobs);
  }

  @StateMachineOnly
  public void commitEpoch(long nextDueAtMillis, boolean inputEnded) {
    grownBlobs.values().forEach(blobs::replaceGrownBlob);
    for (CutReport cut : cuts) {
      log.getSaved().addCounts(cut.getCounts(), 0);
      cut.getClosedBlobIdsList().forEach(blobs::closeBlob);
      log.getSplits().setOffsets(cut.getOffsets());
    }
    log.recordCheckpoint(checkpoint, nextDueAtMillis, inputEnded);
    if (inputEnded) {
      blobs.closeBlobs(log);
    }
  }

  private void growBlobs(CutReport cut) {
    for (BlobExtent extent : cut.getExtentsList()) {
      BlobRecord previous =
          grownBlobs.getOrDefault(
              extent.getBlobId(), requireNonNull(blobs.findBlob(extent.getBlobId())));
      grownBlobs.put(
          extent.getBlobId(), BlobTable.growBlob(previous, extent, cut.getCutNumber(), checkpoint));
    }
  }
}
