package io.epochlog.worker.shuffle;

import com.google.common.base.Preconditions;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.epochlog.client.stream.SinkTaskFailure;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.rpc.VnodeRanges;
import io.epochlog.rpc.proto.FetchChunksRequest;
import io.epochlog.rpc.proto.ShuffleChunk;
import io.epochlog.rpc.proto.ShuffleCursor;
import io.epochlog.rpc.proto.ShuffleProducer;
import io.epochlog.rpc.proto.TruncationPoints;
import io.epochlog.rpc.proto.VnodeRangeMessage;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Puts the chunks of all producers in the order of their epochs, and knows the position that they
 * reach in every vnode of the log. An epoch ends only when each vnode has passed it. Confined to
 * the reader loop.
 */
final class ChunkSequencer {
  /** The queues together take this part of the sink task's memory, and one response more each. */
  private static final int MEMORY_DIVISOR = 16;

  private static final long MIN_QUEUE_BYTES = 16 << 10;
  private static final long MAX_QUEUE_BYTES = 4 << 20;

  private final ShuffleContext context;
  private final Runnable onChange;
  private final long[] nextSequences;
  private final long[] storedBytes;
  private final List<ChunkFetcher> fetchers = new ArrayList<>();
  private TruncationPoints points;
  private long sequenceSum;

  /** The epoch of which some chunks have been taken, or 0. */
  private long openEpoch;

  /** Starts at {@code start}, which covers all vnodes, and fetches nothing yet. */
  ChunkSequencer(ShuffleContext context, TruncationPoints start, Runnable onChange) {
    this.context = context;
    this.onChange = onChange;
    points = start;
    nextSequences = Longs.toArray(start.getNextSequencesList());
    storedBytes = Longs.toArray(start.getStoredBytesList());
    sequenceSum = Arrays.stream(nextSequences).sum();
  }

  /** Returns the end of the last whole epoch. */
  TruncationPoints getPoints() {
    return points;
  }

  /** Returns the sequence of a bucket that is at {@link #getPoints}. */
  long getSequenceSum() {
    return sequenceSum;
  }

  boolean isInsideEpoch() {
    return openEpoch > 0;
  }

  boolean isAtHead() {
    return !fetchers.isEmpty() && fetchers.stream().allMatch(ChunkFetcher::isAtHead);
  }

  @Nullable SinkTaskFailure findFailure() {
    return fetchers.stream()
        .map(ChunkFetcher::findFailure)
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  List<String> listUnreachableNodeIds() {
    return fetchers.stream()
        .flatMap(fetcher -> fetcher.findUnreachableNodeId().stream())
        .distinct()
        .toList();
  }

  /** Drops the queues, and continues with {@code producers}, which are in vnode order. */
  void startFetching(List<ShuffleProducer> producers, BitSet buckets, boolean singleRows) {
    stopFetching();
    int ownerId = context.assignment().getTruncation().getVnodes().getStart();
    int nextVnode = 0;
    for (ShuffleProducer producer : producers) {
      VnodeRange vnodes = VnodeRanges.fromMessage(producer.getVnodes());
      Preconditions.checkState(
          vnodes.start() == nextVnode, "the producer of %s follows vnode %s", vnodes, nextVnode);
      nextVnode = vnodes.end();
      long queueBytes = context.memoryLimit().getAsLong() / MEMORY_DIVISOR / producers.size();
      FetchChunksRequest.Builder request =
          FetchChunksRequest.newBuilder()
              .setHistoryId(context.assignment().getHistoryId())
              .setStart(createCursor(vnodes))
              .setOwnerId(ownerId)
              .setOwnerCount(producers.size())
              .setBuckets(
                  ByteString.copyFrom(buckets.get(ownerId, nextSequences.length).toByteArray()))
              .setSingleRows(singleRows)
              .setMaxMemoryBytes(Math.clamp(queueBytes, MIN_QUEUE_BYTES, MAX_QUEUE_BYTES));
      fetchers.add(new ChunkFetcher(context, producer, request, onChange));
    }
    Preconditions.checkState(
        producers.isEmpty() || nextVnode == nextSequences.length,
        "the producers end at vnode %s",
        nextVnode);
    fetchAhead();
  }

  void stopFetching() {
    fetchers.forEach(ChunkFetcher::closeFetcher);
    fetchers.clear();
  }

  void fetchAhead() {
    fetchers.forEach(ChunkFetcher::fetchAhead);
  }

  /**
   * Takes chunks of one epoch, and ends it if those were its last. An epoch begins only when every
   * producer has answered for it, so that it usually ends in the same call.
   *
   * @param isOrdered whether a producer's chunks must follow all those of lower vnodes
   * @return null if nothing has changed
   */
  @Nullable List<ShuffleChunk> takeChunks(long maxMemoryBytes, boolean isOrdered) {
    if (fetchers.isEmpty() || !(isInsideEpoch() || tryBeginEpoch())) {
      return null;
    }
    List<ShuffleChunk> taken = new ArrayList<>();
    long memoryBytes = 0;
    boolean isComplete = true;
    for (ChunkFetcher fetcher : fetchers) {
      while (!fetcher.hasPassed(openEpoch)
          && fetcher.peekChunk() != null
          && memoryBytes < maxMemoryBytes
          && (isComplete || !isOrdered)) {
        ShuffleChunk chunk = fetcher.takeChunk();
        recordCursor(chunk.getEnd());
        taken.add(chunk);
        memoryBytes += chunk.getMemoryBytes();
      }
      isComplete &= fetcher.hasPassed(openEpoch);
    }
    if (isComplete) {
      endEpoch();
    }
    return taken.isEmpty() && !isComplete ? null : taken;
  }

  private boolean tryBeginEpoch() {
    long epoch = Long.MAX_VALUE;
    for (ChunkFetcher fetcher : fetchers) {
      ShuffleChunk next = fetcher.peekChunk();
      epoch = next == null ? epoch : Math.min(epoch, next.getEpoch());
    }
    for (ChunkFetcher fetcher : fetchers) {
      if (fetcher.peekChunk() == null && !fetcher.hasPassed(epoch)) {
        return false;
      }
    }
    openEpoch = epoch;
    return true;
  }

  private void recordCursor(ShuffleCursor cursor) {
    VnodeRangeMessage vnodes = cursor.getPoints().getVnodes();
    boolean isEpochEnd = cursor.getNextSequencesCount() == 0;
    for (int index = 0; index < vnodes.getEnd() - vnodes.getStart(); index++) {
      int vnode = vnodes.getStart() + index;
      if (isEpochEnd) {
        nextSequences[vnode] = cursor.getPoints().getNextSequences(index);
        storedBytes[vnode] = cursor.getPoints().getStoredBytes(index);
      } else {
        nextSequences[vnode] = cursor.getNextSequences(index);
      }
    }
  }

  private void endEpoch() {
    TruncationPoints.Builder end = ShuffleCursors.raiseEpochs(points, openEpoch);
    sequenceSum = 0;
    for (int vnode = 0; vnode < nextSequences.length; vnode++) {
      end.setNextSequences(vnode, nextSequences[vnode]).setStoredBytes(vnode, storedBytes[vnode]);
      sequenceSum += nextSequences[vnode];
    }
    points = end.build();
    openEpoch = 0;
  }

  private ShuffleCursor createCursor(VnodeRange vnodes) {
    int start = vnodes.start();
    int end = vnodes.end();
    ShuffleCursor.Builder cursor = ShuffleCursor.newBuilder();
    cursor
        .getPointsBuilder()
        .setVnodes(VnodeRanges.toMessage(vnodes))
        .addAllEpochs(points.getEpochsList().subList(start, end))
        .addAllNextSequences(points.getNextSequencesList().subList(start, end))
        .addAllStoredBytes(points.getStoredBytesList().subList(start, end));
    List<Long> sequences = Longs.asList(nextSequences).subList(start, end);
    if (!sequences.equals(cursor.getPoints().getNextSequencesList())) {
      cursor.addAllNextSequences(sequences);
    }
    return cursor.build();
  }
}
