package io.epochlog.connector.kafka.sink;

import com.google.common.base.Splitter;
import io.epochlog.core.id.SinkId;
import io.epochlog.core.id.VnodeRange;
import java.util.BitSet;
import java.util.List;

/** A connection's entry in the progress topic, by which its successors find and fence it. */
record ClaimRecord(SinkId sinkId, long generation, VnodeRange vnodes, String transactionalId) {
  static final String KEY_PREFIX = "claim/";

  static ClaimRecord parseKey(String key) {
    List<String> parts = Splitter.on('/').limit(6).splitToList(key);
    return new ClaimRecord(
        SinkId.parse(parts.get(1)),
        Long.parseLong(parts.get(2)),
        new VnodeRange(Integer.parseInt(parts.get(3)), Integer.parseInt(parts.get(4))),
        parts.get(5));
  }

  String formatKey() {
    return KEY_PREFIX
        + "%s/%s/%s/%s/%s"
            .formatted(sinkId, generation, vnodes.start(), vnodes.end(), transactionalId);
  }

  /** Returns the end of the keys of the connection's progress. */
  String formatRange() {
    return "%s/%s/%s".formatted(sinkId, vnodes.start(), vnodes.end());
  }

  boolean overlapsClaim(ClaimRecord other) {
    return sinkId.equals(other.sinkId) && vnodes.overlaps(other.vnodes);
  }

  /**
   * Returns whether {@code successor} and later generations refuse every claim that this one does.
   */
  boolean isSuperseded(ClaimRecord successor, List<ClaimRecord> claims) {
    BitSet remaining = new BitSet();
    remaining.set(vnodes.start(), vnodes.end());
    remaining.clear(successor.vnodes.start(), successor.vnodes.end());
    claims.stream()
        .filter(other -> overlapsClaim(other) && other.generation > generation)
        .forEach(other -> remaining.clear(other.vnodes.start(), other.vnodes.end()));
    return overlapsClaim(successor) && remaining.isEmpty();
  }
}
