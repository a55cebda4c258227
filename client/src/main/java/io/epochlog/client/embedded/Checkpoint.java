package io.epochlog.client.embedded;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.rpc.VnodeRanges;
import io.epochlog.rpc.proto.CheckpointId;
import io.epochlog.rpc.proto.ExternalCheckpoint;
import java.io.IOException;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;

/**
 * One epoch of a log: its predecessor, and a staged segment for every vnode. An application stores
 * it atomically with its own state, and commits it afterwards. Immutable.
 */
public final class Checkpoint {
  private static final int FORMAT_VERSION = 1;

  private final ExternalCheckpoint message;

  Checkpoint(ExternalCheckpoint message) {
    this.message = message;
  }

  /** Names a checkpoint that is already committed. Applications use {@link LogClient} for that. */
  public Checkpoint(String logId, CheckpointId id) {
    this(
        ExternalCheckpoint.newBuilder()
            .setFormatVersion(FORMAT_VERSION)
            .setLogId(logId)
            .setId(id)
            .build());
  }

  /** Parses the result of {@link #toBytes}. */
  public static Checkpoint fromBytes(byte[] bytes) throws IOException {
    ExternalCheckpoint message = ExternalCheckpoint.parseFrom(bytes);
    if (message.getFormatVersion() != FORMAT_VERSION) {
      throw new IOException(
          "the checkpoint has format version %d; expected %d"
              .formatted(message.getFormatVersion(), FORMAT_VERSION));
    }
    return new Checkpoint(message);
  }

  /** Serializes this checkpoint, in about 100 bytes for each writer. */
  public byte[] toBytes() {
    return message.toByteArray();
  }

  /** Returns the protocol message. */
  public ExternalCheckpoint toMessage() {
    return message;
  }

  /** Returns the epoch that the rows have in the log. */
  public long getEpoch() {
    return message.getId().getEpoch();
  }

  /** Returns the same position, as the start of a run that may give keys other vnodes. */
  public Checkpoint withMovedKeys() {
    return new Checkpoint(message.toBuilder().clearSegments().setMayMoveKeys(true).build());
  }

  /**
   * Creates the checkpoint that follows this one. Applications use {@link
   * LogClient#createCheckpoint}, which also keeps others from discarding it.
   *
   * @param cuts the latest segment of each writer, in any order
   * @param vnodeCount the vnode count of the log
   * @throws IllegalArgumentException unless each vnode belongs to exactly one segment
   */
  public Checkpoint createNext(Collection<StagedCut> cuts, int vnodeCount) {
    List<StagedCut> sorted =
        cuts.stream().sorted(Comparator.comparingInt(cut -> cut.getVnodes().start())).toList();
    ExternalCheckpoint.Builder next =
        message.toBuilder()
            .clearSegments()
            .clearEndsRun()
            .clearHasOnlyNewRanges()
            .clearKeyMapping()
            .setPreviousDigest(message.getId().getDigest())
            .setMayMoveKeys(message.getMayMoveKeys() && message.getSegmentsCount() == 0);
    Hasher digest = Hashing.sha256().newHasher().putLong(next.getPreviousDigest());
    int nextVnode = 0;
    for (StagedCut cut : sorted) {
      checkArgument(
          cut.getVnodes().start() == nextVnode,
          "expected a segment that starts at vnode %s, but got %s",
          nextVnode,
          cut);
      nextVnode = cut.getVnodes().end();
      digest
          .putLong(cut.message.getWriter().getGeneration())
          .putLong(cut.message.getSegmentNumber());
      next.addSegments(cut.message);
    }
    checkArgument(
        nextVnode == vnodeCount, "the segments cover %s of %s vnodes", nextVnode, vnodeCount);
    next.getIdBuilder().setEpoch(getEpoch() + 1).setDigest(digest.hash().asLong());
    return new Checkpoint(next.build());
  }

  /**
   * Returns the ranges of the writers, in vnode order. A fetched or initial checkpoint has none.
   */
  List<VnodeRange> listWriterRanges() {
    return message.getSegmentsList().stream()
        .map(cut -> VnodeRanges.fromMessage(cut.getVnodes()))
        .toList();
  }

  @Override
  public String toString() {
    return "epoch " + getEpoch() + " of log " + message.getLogId();
  }
}
