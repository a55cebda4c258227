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

  /** All cuts, committed or not, indexed by vnode - vnodes.start(). */
  private final VnodeCounters written;

  private final StagedCuts stagedCuts;
  private final boolean preparesCheckpoints;
  private final String owner;
  private boolean closed;
  private long lastStagedCut;
  private long lastCommittedCut;
  private long lastPreparedEpoch;
  private long firstDiscardedEpoch;
  private long lastCutBeforeUpsertSink;

  Attempt(AttemptRecord stored) {
    writer = stored.getWriter();
    vnodes = VnodeRanges.fromMessage(stored.getVnodes());
    written = new VnodeCounters(stored.getNextSequencesList(), stored.getStoredBytesList());
    closed = stored.getClosed();
    lastStagedCut = stored.getLastStagedCut();
    lastCommittedCut = stored.getLastCommittedCut();
    stagedCuts = new StagedCuts(vnodes.start(), stored.getStagedCutsList());
    preparesCheckpoints = stored.getPreparesCheckpoints();
    owner = stored.getOwner();
    lastPreparedEpoch = stored.getLastPreparedEpoch();
    firstDiscardedEpoch = stored.getFirstDiscardedEpoch();
    lastCutBeforeUpsertSink = stored.getLastCutBeforeUpsertSink();
  }

  AttemptRecord toRecord() {
    VnodeRange indexes = new VnodeRange(0, vnodes.getSize());
    return AttemptRecord.newBuilder()
        .setWriter(writer)
        .setVnodes(VnodeRanges.toMessage(vnodes))
        .setClosed(closed)
        .setLastStagedCut(lastStagedCut)
        .setLastCommittedCut(lastCommittedCut)
        .addAllNextSequences(written.getSequences(indexes))
        .addAllStoredBytes(written.getStoredByteCounts(indexes))
        .addAllStagedCuts(stagedCuts.toRecords())
        .setPreparesCheckpoints(preparesCheckpoints)
        .setOwner(owner)
        .setLastPreparedEpoch(lastPreparedEpoch)
        .setFirstDiscardedEpoch(firstDiscardedEpoch)
        .setLastCutBeforeUpsertSink(lastCutBeforeUpsertSink)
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

  /** Returns whether this attempt can stage no more cuts. Those that it has staged remain. */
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

  long getLastStagedCut() {
    return lastStagedCut;
  }

  long getLastCommittedCut() {
    return lastCommittedCut;
  }

  long getStagedRows() {
    return stagedCuts.getRowCount();
  }

  public long getStagedBytes() {
    return stagedCuts.getStoredBytes();
  }

  /** Returns an estimate of the heap that this attempt takes, which may differ between members. */
  public long estimateHeapBytes() {
    return 2L * Long.BYTES * vnodes.getSize() + stagedCuts.getHeapBytes();
  }

  /** Returns whether its application prepares each checkpoint before it stores it. */
  public boolean preparesCheckpoints() {
    return preparesCheckpoints;
  }

  /** Returns the application's name, which is recorded only if {@link #preparesCheckpoints}. */
  public String getOwner() {
    return owner;
  }

  StagedCuts getStagedCuts() {
    return stagedCuts;
  }

  /** Returns the next sequence of an owned vnode, counted from the start of the attempt. */
  long getNextSequence(int vnode) {
    return written.getSequence(vnode - vnodes.start());
  }

  void stageCut(SegmentReport segment) {
    lastStagedCut = segment.getSegmentNumber();
    written.addCounts(segment.getCounts(), vnodes.start());
    stagedCuts.addSegment(segment);
  }

  /** See {@link StagedCuts#takeSegments}. */
  List<SegmentReport> takeSegments(long segmentNumber) {
    lastCommittedCut = segmentNumber;
    return stagedCuts.takeSegments(segmentNumber);
  }

  long getLastPreparedEpoch() {
    return lastPreparedEpoch;
  }

  void markPrepared(long epoch) {
    lastPreparedEpoch = Math.max(lastPreparedEpoch, epoch);
  }

  /** Returns whether a checkpoint of {@code epoch} with this attempt's cuts was given up. */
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
    lastCutBeforeUpsertSink = lastStagedCut;
  }

  /** Returns whether a commit of cut {@code number} includes one from before the upsert sinks. */
  boolean precedesUpsertSink(long number) {
    return number > lastCommittedCut && lastCommittedCut < lastCutBeforeUpsertSink;
  }

  void markClosed() {
    closed = true;
  }
}
