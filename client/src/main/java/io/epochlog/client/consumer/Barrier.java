package io.epochlog.client.consumer;

import io.epochlog.rpc.proto.TruncationPoints;
import java.util.Collections;

/** The point at which a {@link LogReader} has passed whole epochs of all its vnodes. Immutable. */
public final class Barrier {
  final String sinkId;
  final TruncationPoints points;

  Barrier(String sinkId, TruncationPoints points) {
    this.sinkId = sinkId;
    this.points = points;
  }

  /** Returns the last epoch whose rows have all been delivered. */
  public long getEpoch() {
    return Collections.min(points.getEpochsList());
  }

  /** Returns a short text from which a later reader can start, also with other vnodes. */
  public String getPosition() {
    return Positions.formatPosition(sinkId, points);
  }
}
