package io.epochlog.coordinator.state;

import static io.epochlog.coordinator.state.Refusals.createError;
import static io.epochlog.coordinator.state.Refusals.require;

import io.epochlog.coordinator.proto.BlobRecord;
import io.epochlog.coordinator.state.blob.BlobTable;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.proto.Actor;
import io.epochlog.rpc.proto.BlobExtent;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.OffsetList;
import io.epochlog.rpc.proto.ReportPhaseRequest;
import io.epochlog.rpc.proto.SegmentReport;
import io.epochlog.rpc.proto.VnodeCounts;
import java.util.function.IntToLongFunction;

/** Checks that a segment continues the log and touches only what its reporting actors own. */
public final class SegmentValidator {
  private final LogState log;
  private final BlobTable blobs;
  private final ReportPhaseRequest report;

  private final VnodeRange ownedVnodes;
  private final IntToLongFunction nextSequences;

  /** Checks a segment of the current generation against its plan and {@code nextSequences}. */
  SegmentValidator(
      LogState log, BlobTable blobs, ReportPhaseRequest report, IntToLongFunction nextSequences) {
    this(log, blobs, report, findOwnedVnodes(report), nextSequences);
  }

  @StateMachineOnly
  public SegmentValidator(
      LogState log,
      BlobTable blobs,
      ReportPhaseRequest report,
      VnodeRange ownedVnodes,
      IntToLongFunction nextSequences) {
    this.log = log;
    this.blobs = blobs;
    this.report = report;
    this.ownedVnodes = ownedVnodes;
    this.nextSequences = nextSequences;
  }

  /** The actors have been checked against the plan, so they are distinct and do not overlap. */
  private static VnodeRange findOwnedVnodes(ReportPhaseRequest report) {
    int start = Integer.MAX_VALUE;
    int end = 0;
    int vnodeCount = 0;
    for (Actor actor : report.getActorsList()) {
      start = Math.min(start, actor.getVnodes().getStart());
      end = Math.max(end, actor.getVnodes().getEnd());
      vnodeCount += actor.getVnodes().getEnd() - actor.getVnodes().getStart();
    }
    require(
        vnodeCount == end - start,
        ErrorCode.INVALID_ARGUMENT,
        "the report of %s has actors that are not adjacent",
        report.getWorker().getNodeId());
    return new VnodeRange(start, end);
  }

  @StateMachineOnly
  public void checkSegment() {
    SegmentReport segment = report.getSegment();
    if (segment.getSegmentNumber() != report.getPhase().getEpoch()) {
      throw createRefusal("its segment number is " + segment.getSegmentNumber());
    }
    checkCounts(segment.getCounts());
    checkExtents(segment);
    checkOffsets(segment.getOffsets());
    for (long blobId : segment.getClosedBlobIdsList()) {
      BlobRecord blob = blobs.findBlob(blobId);
      if (blob != null && !ownsBlob(blob)) {
        throw createRefusal("it closes blob " + blobId + " of another writer");
      }
    }
  }

  private void checkCounts(VnodeCounts counts) {
    int size = counts.getVnodesCount();
    if (counts.getFirstSequencesCount() != size
        || counts.getRowCountsCount() != size
        || counts.getStoredBytesCount() != size) {
      throw createRefusal("its vnode lists differ in length");
    }
    for (int i = 0; i < size; i++) {
      int vnode = counts.getVnodes(i);
      if (!ownedVnodes.contains(vnode) || (i > 0 && vnode <= counts.getVnodes(i - 1))) {
        throw createRefusal("vnode " + vnode + " is out of order or belongs to another actor");
      }
      if (counts.getFirstSequences(i) != nextSequences.applyAsLong(vnode)) {
        throw createRefusal(
            "vnode "
                + vnode
                + " starts at sequence "
                + counts.getFirstSequences(i)
                + " and not "
                + nextSequences.applyAsLong(vnode));
      }
      if (counts.getRowCounts(i) <= 0 || counts.getStoredBytes(i) < 0) {
        throw createRefusal(
            "vnode "
                + vnode
                + " has "
                + counts.getRowCounts(i)
                + " rows in "
                + counts.getStoredBytes(i)
                + " bytes");
      }
    }
  }

  private void checkOffsets(OffsetList offsets) {
    if (offsets.getLengthsCount() != offsets.getSplitIndexesCount()) {
      throw createRefusal("its offset lists differ in length");
    }
    long totalBytes = 0;
    for (int i = 0; i < offsets.getSplitIndexesCount(); i++) {
      int index = offsets.getSplitIndexes(i);
      if (index < 0
          || index >= log.getSplits().getSplitCount()
          || !ownedVnodes.contains(log.getSplits().getVnodes(index).start())) {
        throw createRefusal("it does not own split " + index);
      }
      totalBytes += Integer.toUnsignedLong(offsets.getLengths(i));
    }
    if (totalBytes != offsets.getData().size()) {
      throw createRefusal(
          "its offsets have " + offsets.getData().size() + " bytes and not " + totalBytes);
    }
  }

  private void checkExtents(SegmentReport segment) {
    int indexCount = 0;
    for (BlobExtent extent : segment.getExtentsList()) {
      BlobRecord blob = blobs.findBlob(extent.getBlobId());
      if (blob == null || blob.getClosed() || !ownsBlob(blob)) {
        throw createRefusal("blob " + extent.getBlobId() + " is not one of its open blobs");
      }
      if (extent.getIndex().getOffset() + extent.getIndex().getLength() > extent.getLength()) {
        throw createRefusal(
            "the index lies beyond length "
                + extent.getLength()
                + " of blob "
                + extent.getBlobId());
      }
      indexCount += extent.hasIndex() ? 1 : 0;
    }
    if (indexCount != (segment.getCounts().getVnodesCount() == 0 ? 0 : 1)) {
      throw createRefusal(
          "it has "
              + indexCount
              + " indexes for "
              + segment.getCounts().getVnodesCount()
              + " vnodes");
    }
  }

  private boolean ownsBlob(BlobRecord blob) {
    return blob.getLogId().equals(report.getPhase().getLogId())
        && blob.getGeneration() == report.getPhase().getGeneration()
        && ownedVnodes.contains(blob.getVnodes().getStart());
  }

  private RpcException createRefusal(String cause) {
    return createError(
        ErrorCode.INVALID_ARGUMENT,
        "the report of %s for epoch %d is invalid: %s",
        report.getWorker().getNodeId(),
        report.getPhase().getEpoch(),
        cause);
  }
}
