package io.epochlog.client.consumer;

import io.epochlog.rpc.proto.TruncationPoints;
import java.util.Collections;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The point at which a {@link LogReader} has passed whole epochs of all its vnodes. Immutable. */
public final class Barrier {
  final String sinkId;
  final long historyId;
  final TruncationPoints points;

  /** That of the checkpoint of the highest epoch, or 0 if it is unknown. */
  final long fingerprint;

  private final @Nullable OpenEpoch openEpoch;

  Barrier(String sinkId, long historyId, TruncationPoints points, long fingerprint) {
    this(sinkId, historyId, points, fingerprint, null);
  }

  private Barrier(
      String sinkId,
      long historyId,
      TruncationPoints points,
      long fingerprint,
      @Nullable OpenEpoch openEpoch) {
    this.openEpoch = openEpoch;
    this.fingerprint = fingerprint;
    this.sinkId = sinkId;
    this.historyId = historyId;
    this.points = points;
  }

  /** Returns whether {@code text} has the syntax of {@link #getPosition}. */
  public static boolean isPosition(String text) {
    return Positions.isPosition(text);
  }

  /** Returns whether this barrier follows {@code other}, which has the same vnodes, in a vnode. */
  boolean exceedsBarrier(Barrier other) {
    return points.getVnodes().equals(other.points.getVnodes())
        && IntStream.range(0, points.getEpochsCount())
            .anyMatch(index -> points.getEpochs(index) > other.points.getEpochs(index));
  }

  /** Returns this barrier with {@code next} in its position, unless it names a later epoch. */
  Barrier withOpenEpoch(OpenEpoch next) {
    long lastEpoch =
        openEpoch == null ? Collections.max(points.getEpochsList()) : openEpoch.epoch();
    return next.epoch() > lastEpoch
        ? new Barrier(sinkId, historyId, points, fingerprint, next)
        : this;
  }

  /** Returns this barrier with the open epoch of {@code previous}, unless it has passed that. */
  Barrier withOpenEpochOf(Barrier previous) {
    return previous.openEpoch == null ? this : withOpenEpoch(previous.openEpoch);
  }

  /** Returns the last epoch whose rows have all been delivered. */
  public long getEpoch() {
    return Collections.min(points.getEpochsList());
  }

  /** Returns a short text from which a later reader can start, also with other vnodes. */
  public String getPosition() {
    return Positions.formatPosition(sinkId, historyId, points)
        + Positions.formatFingerprint(fingerprint)
        + (openEpoch == null ? "" : openEpoch.formatSuffix());
  }
}
