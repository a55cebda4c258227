package io.epochlog.rpc;

import io.epochlog.core.id.VnodeRange;
import io.epochlog.rpc.proto.ConnectorSpec;
import io.epochlog.rpc.proto.SinkSpec;
import io.epochlog.rpc.proto.TruncationPoints;
import java.util.Collections;
import java.util.List;

/**
 * The progress of a sink with {@code shard_by: group_key}. Its store has a hash bucket for each
 * vnode of the log. A bucket holds whole epochs of all vnodes, and its <i>sequence</i> is the sum
 * of their next sequences, which identifies that position.
 */
public final class GroupSharding {
  private GroupSharding() {}

  /** Returns whether {@code sink} has {@code shard_by: group_key}. */
  public static boolean isEnabled(SinkSpec sink) {
    return sink.getConnector().getQuery().getGrouping().getShardsByGroupKey();
  }

  /** Returns the columns whose hash selects the bucket, or none with {@code shard_by: vnode}. */
  public static List<String> listShardKey(ConnectorSpec sink) {
    return sink.getQuery().getGrouping().getShardsByGroupKey()
        ? QueryPlans.listGroupKey(sink.getQuery())
        : List.of();
  }

  /** Returns the sequence of a bucket that is at {@code nextSequences}, which cover all vnodes. */
  public static long sumSequences(List<Long> nextSequences) {
    return nextSequences.stream().mapToLong(Long::longValue).sum();
  }

  /** Returns the progress of {@code buckets} at {@code points}, which cover all vnodes. */
  public static TruncationPoints convertPoints(TruncationPoints points, VnodeRange buckets) {
    int count = buckets.getSize();
    return TruncationPoints.newBuilder()
        .setVnodes(VnodeRanges.toMessage(buckets))
        .addAllEpochs(Collections.nCopies(count, Collections.min(points.getEpochsList())))
        .addAllNextSequences(
            Collections.nCopies(count, sumSequences(points.getNextSequencesList())))
        .addAllStoredBytes(Collections.nCopies(count, 0L))
        .build();
  }
}
