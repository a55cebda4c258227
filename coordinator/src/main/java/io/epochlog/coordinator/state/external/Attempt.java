package io.epochlog.coordinator.state.external;

import io.epochlog.coordinator.proto.AttemptRecord;
import io.epochlog.coordinator.state.VnodeCounters;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.rpc.VnodeRanges;
import io.epochlog.rpc.proto.SegmentReport;
import io.epochlog.rpc.proto.WriterId;
import java.util.List;

/** One run of an outside engine's writer, with the segments that it has staged. */
public final class Attempt {
  private final WriterId writer;
  private final VnodeRange vnodes;

  /** All segments, committed or not, indexed by vnode - vnodes.start(). */
  private final VnodeCounters written;

  private final StagedSegments stagedSegments;
  private final boolean preparesCheckpoints;
  private final String owner;
  private boolean closed;
  private long lastStagedSegment;
  private long lastCommittedSegment;
  private long lastPreparedEpoch;
  private long firstDiscardedEpoch;
  private long lastSegmentBeforeUpsertSink;

  Attempt(AttemptRecord stored) {
    writer = stored.getWriter();
    vnodes = VnodeRanges.fromMessage(stored.getVnodes());
    written = new VnodeCounters(stored.getNextSequencesList(), stored.getStoredBytesList());
    closed = stored.getClosed();
    lastStagedSegment = stored.getLastStagedSegment();
    lastCommittedSegment = stored.getLastCommittedSegment();
    stagedSegments = new StagedSegments(vnodes.start(), stored.getStagedSegmentsList());
    preparesCheckpoints = stored.getPreparesCheckpoints();
    owner = stored.getOwner();
    lastPreparedEpoch = stored.getLastPreparedEpoch();
    firstDiscardedEpoch = stored.getFirstDiscardedEpoch();
    lastSegmentBeforeUpsertSink = stored.getLastSegmentBeforeUpsertSink();
  }

  AttemptRecord toRecord() {
    VnodeRange indexes = new VnodeRange(0, vnodes.getSize());
    return AttemptRecord.newBuilder()
        .setWriter(writer)
        .setVnodes(VnodeRanges.toMessage(vnodes))
        .setClosed(closed)
        .setLastStagedSegment(lastStagedSegment)
        .setLastCommittedSegment(lastCommittedSegment)
        .addAllNextSequences(written.getSequences(indexes))
        .addAllStoredBytes(written.getStoredByteCounts(indexes))
        .addAllStagedSegments(stagedSegments.toRecords())
        .setPreparesCheckpoints(preparesCheckpoints)
        .setOwner(owner)
        .setLastPreparedEpoch(lastPreparedEpoch)
        .setFirstDiscardedEpoch(firstDiscardedEpoch)
        .setLastSegmentBeforeUpsertSink(lastSegmentBeforeUpsertSink)
        .build();
  }

  public WriterId getWriter() {
    return writer;
  }

  public long getNumber() {
    return writer.getGeneration();
  }

  public VnodeRange getVnodes() {
    return vnodes;
  }

  /** Returns whether this attempt can stage no more segments. Those that it has staged remain. */
  public boolean isClosed() {
    return closed;
  }

  /** Returns the stored bytes of all its segments, committed or not. */
  public long getWrittenBytes() {
    return written.getTotalBytes();
  }

  long getWrittenRows() {
    return written.getTotalRows();
  }

  long getLastStagedSegment() {
    return lastStagedSegment;
  }

  long getLastCommittedSegment() {
    return lastCommittedSegment;
  }

  long getStagedRows() {
    return stagedSegments.getRowCount();
  }

  public long getStagedBytes() {
    return stagedSegments.getStoredBytes();
  }

  /** Returns an estimate of the heap that this attempt takes, which may differ between members. */
  public long estimateHeapBytes() {
    return 2L * Long.BYTES * vnodes.getSize() + stagedSegments.getHeapBytes();
  }

  /** Returns whether its application prepares each checkpoint before it stores it. */
  public boolean preparesCheckpoints() {
    return preparesCheckpoints;
  }

  /** Returns the application's name, which is recorded only if {@link #preparesCheckpoints}. */
  public String getOwner() {
    return owner;
  }

  StagedSegments getStagedSegments() {
    return stagedSegments;
  }

  /** Returns the next sequence of an owned vnode, counted from the start of the attempt. */
  long getNextSequence(int vnode) {
    return written.getSequence(vnode - vnodes.start());
  }

  void stageCut(SegmentReport segment) {
    lastStagedSegment = segment.getSegmentNumber();
    written.addCounts(segment.getCounts(), vnodes.start());
    stagedSegments.addSegment(segment);
  }

  /** See {@link StagedSegments#takeSegments}. */
  List<SegmentReport> takeSegments(long segmentNumber) {
    lastCommittedSegment = segmentNumber;
    return stagedSegments.takeSegments(segmentNumber);
  }

  long getLastPreparedEpoch() {
    return lastPreparedEpoch;
  }

  void markPrepared(long epoch) {
    lastPreparedEpoch = Math.max(lastPreparedEpoch, epoch);
  }

  /** Returns whether a checkpoint of {@code epoch} with this attempt's segments was given up. */
  boolean isEpochDiscarded(long epoch) {
    return firstDiscardedEpoch > 0 && epoch >= firstDiscardedEpoch;
  }

  void discardEpochsAfter(long epoch) {
    if (!isEpochDiscarded(epoch)) {
      firstDiscardedEpoch = epoch + 1;
      lastPreparedEpoch = Math.min(lastPreparedEpoch, epoch);
    }
  }

  void recordFirstUpsertSink() {
    lastSegmentBeforeUpsertSink = lastStagedSegment;
  }

  /**
   * Returns whether a commit of segment {@code number} includes one from before the upsert sinks.
   */
  boolean precedesUpsertSink(long number) {
    return number > lastCommittedSegment && lastCommittedSegment < lastSegmentBeforeUpsertSink;
  }

  void markClosed() {
    closed = true;
  }
}
