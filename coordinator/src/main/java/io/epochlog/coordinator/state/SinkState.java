package io.epochlog.coordinator.state;

import static io.epochlog.coordinator.state.Refusals.createError;
import static io.epochlog.coordinator.state.Refusals.require;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.epochlog.coordinator.proto.RecordClaim;
import io.epochlog.coordinator.proto.SinkRecord;
import io.epochlog.coordinator.proto.Truncate;
import io.epochlog.core.id.Epoch;
import io.epochlog.core.id.SinkId;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.rpc.VnodeRanges;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.SinkSpec;
import io.epochlog.rpc.proto.TruncationPoints;
import io.epochlog.rpc.proto.UpdateSinkRequest;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/** A sink's settings, reader generation and truncation points. */
public final class SinkState {
  private final SinkId id;
  private final PlanState readers;
  private final long[] truncatedEpochs;
  private final VnodeCounters truncated;
  private final long[] startingSequences;
  private final long startingRowCount;
  private final BitSet claimedVnodes;
  private SinkSpec spec;
  private int parallelism;
  private boolean paused;

  SinkState(SinkRecord stored) {
    TruncationPoints points = stored.getTruncation();
    id = SinkId.parse(stored.getSinkId());
    readers = new PlanState(points.getEpochsCount(), stored.getGeneration(), stored.getPlan());
    truncatedEpochs = Longs.toArray(points.getEpochsList());
    truncated = new VnodeCounters(points.getNextSequencesList(), points.getStoredBytesList());
    startingSequences = Longs.toArray(stored.getStartingSequencesList());
    startingRowCount = Arrays.stream(startingSequences).sum();
    claimedVnodes = BitSet.valueOf(stored.getClaimedVnodes().toByteArray());
    spec = stored.getSpec();
    parallelism = stored.getParallelism();
    paused = stored.getPaused();
  }

  SinkRecord toRecord() {
    VnodeRange allVnodes = new VnodeRange(0, truncatedEpochs.length);
    return SinkRecord.newBuilder()
        .setSinkId(id.toString())
        .setSpec(spec)
        .setParallelism(parallelism)
        .setPaused(paused)
        .setGeneration(readers.getGeneration().value())
        .setPlan(readers.getPlan())
        .setTruncation(getTruncationPoints(allVnodes))
        .addAllStartingSequences(getStartingSequences(allVnodes))
        .setClaimedVnodes(encodeClaimedVnodes(allVnodes))
        .build();
  }

  public SinkId getId() {
    return id;
  }

  public SinkSpec getSpec() {
    return spec;
  }

  public PlanState getReaders() {
    return readers;
  }

  public int getParallelism() {
    return parallelism;
  }

  public boolean isPaused() {
    return paused;
  }

  /** Returns the position of the truncation points. */
  public VnodeCounters getTruncated() {
    return truncated;
  }

  /** Returns the rows that this sink has committed since it was added. */
  public long getCommittedRowCount() {
    return truncated.getTotalRows() - startingRowCount;
  }

  /** Returns the last epoch that the sink has committed for all of {@code range}. */
  public Epoch getTruncatedEpoch(VnodeRange range) {
    return new Epoch(Arrays.stream(truncatedEpochs, range.start(), range.end()).min().orElse(0));
  }

  /** Returns the last epoch that the sink has committed for any vnode. */
  Epoch getHighestTruncatedEpoch() {
    return new Epoch(Longs.max(truncatedEpochs));
  }

  /** Returns a view of the sequences at which the sink was added. */
  public List<Long> getStartingSequences(VnodeRange range) {
    return Longs.asList(startingSequences).subList(range.start(), range.end());
  }

  /** Returns whether the sink has stored progress for every vnode of {@code range}. */
  public boolean isClaimRecorded(VnodeRange range) {
    return claimedVnodes.nextClearBit(range.start()) >= range.end();
  }

  /** Returns the vnodes with a recorded claim, as a bit set that starts at {@code range}. */
  public ByteString encodeClaimedVnodes(VnodeRange range) {
    return ByteString.copyFrom(claimedVnodes.get(range.start(), range.end()).toByteArray());
  }

  /** Returns a copy of the truncation points of {@code range}. */
  public TruncationPoints getTruncationPoints(VnodeRange range) {
    return TruncationPoints.newBuilder()
        .setVnodes(VnodeRanges.toMessage(range))
        .addAllEpochs(Longs.asList(truncatedEpochs).subList(range.start(), range.end()))
        .addAllNextSequences(truncated.getSequences(range))
        .addAllStoredBytes(truncated.getStoredByteCounts(range))
        .build();
  }

  void applyUpdate(UpdateSinkRequest update) {
    if (update.hasParallelism()) {
      parallelism = update.getParallelism();
    }
    if (update.hasPaused()) {
      paused = update.getPaused();
    }
    if (update.hasSpec() && !update.getSpec().equals(spec)) {
      spec = update.getSpec();
      readers.endGeneration();
    }
    if (update.hasRowsPerSecond()) {
      spec = spec.toBuilder().setRowsPerSecond(update.getRowsPerSecond()).build();
    }
  }

  /** A claim of an ended generation may have gone to a target that the sink no longer names. */
  void recordClaim(RecordClaim command) {
    readers.requireCurrent(command.getGeneration());
    claimedVnodes.set(command.getVnodes().getStart(), command.getVnodes().getEnd());
  }

  /** Advances the points that are ahead of the stored ones, after checking all against the log. */
  void applyTruncation(Truncate command, LogState log) {
    readers.requireCurrent(command.getGeneration());
    TruncationPoints points = command.getPoints();
    int start = points.getVnodes().getStart();
    int size = points.getVnodes().getEnd() - start;
    require(
        start >= 0
            && size <= truncatedEpochs.length - start
            && points.getEpochsCount() == size
            && points.getNextSequencesCount() == size
            && points.getStoredBytesCount() == size,
        ErrorCode.INVALID_ARGUMENT,
        "the truncation lists do not match %d vnodes from vnode %d",
        size,
        start);
    for (int i = 0; i < size; i++) {
      if (points.getEpochs(i) > truncatedEpochs[start + i]) {
        checkPoint(
            start + i,
            points.getEpochs(i),
            points.getNextSequences(i),
            points.getStoredBytes(i),
            log);
      }
    }
    for (int i = 0; i < size; i++) {
      if (points.getEpochs(i) > truncatedEpochs[start + i]) {
        truncatedEpochs[start + i] = points.getEpochs(i);
        truncated.setPosition(start + i, points.getNextSequences(i), points.getStoredBytes(i));
      }
    }
  }

  /** A point at the head must account for every saved row, so a missed last block is an error. */
  private void checkPoint(int vnode, long epoch, long sequence, long bytes, LogState log) {
    long headEpoch = log.getCommittedEpoch().value();
    long headSequence = log.getSaved().getSequence(vnode);
    long headBytes = log.getSaved().getStoredBytes(vnode);
    boolean isHead = epoch == headEpoch && sequence == headSequence && bytes == headBytes;
    boolean isBeforeHead =
        epoch < headEpoch
            && sequence >= truncated.getSequence(vnode)
            && sequence <= headSequence
            && bytes >= truncated.getStoredBytes(vnode)
            && bytes <= headBytes;
    if (!isHead && !isBeforeHead) {
      throw createError(
          ErrorCode.INVALID_ARGUMENT,
          "vnode %d: truncation at epoch %d, sequence %d, %d bytes contradicts the log, which is truncated at sequence %d and ends at epoch %d, sequence %d, %d bytes",
          vnode,
          epoch,
          sequence,
          bytes,
          truncated.getSequence(vnode),
          headEpoch,
          headSequence,
          headBytes);
    }
  }
}
