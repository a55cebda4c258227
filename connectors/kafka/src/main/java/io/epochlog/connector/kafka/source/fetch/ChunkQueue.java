package io.epochlog.connector.kafka.source.fetch;

import com.google.common.collect.Iterators;
import io.epochlog.client.connector.SplitError;
import io.epochlog.connector.kafka.source.topic.OpenTransaction;
import io.epochlog.connector.kafka.source.topic.PartitionPosition;
import io.epochlog.connector.kafka.source.topic.TransactionOutcomes;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.jspecify.annotations.Nullable;

/**
 * Carries one partition's records, or the reason for their absence, from a {@link Fetcher} to a
 * reader. The fetcher's lock guards every change to the chunks.
 */
public final class ChunkQueue {
  private record QueuedChunk(RecordChunk chunk, @Nullable FetchMemory memory) {}

  private final TopicPartition partition;
  private final Runnable inputListener;
  private final Queue<QueuedChunk> chunks = new ConcurrentLinkedQueue<>();
  private PartitionPosition fetchPosition;
  private @Nullable SplitError error;
  private boolean wasThrottled;
  private volatile Confirmation confirmation = Confirmation.NONE;

  /** The offsets from this one to the fetch position need a {@link Confirmation}. */
  private long unconfirmedOffset;

  private volatile long stableOffset = -1;
  private volatile boolean mayOmitMarkers = true;

  /** Null if the markers are not checked. */
  private volatile @Nullable MarkerCheck markers;

  ChunkQueue(TopicPartition partition, PartitionPosition start, Runnable inputListener) {
    this.partition = partition;
    this.inputListener = inputListener;
    fetchPosition = start;
    unconfirmedOffset = start.offset();
  }

  public TopicPartition getPartition() {
    return partition;
  }

  /** Returns the position that follows the last added chunk. */
  public synchronized PartitionPosition getFetchPosition() {
    return fetchPosition;
  }

  synchronized void addChunk(RecordChunk chunk, @Nullable FetchMemory memory) {
    if (memory != null) {
      memory.addChunk(chunk);
    }
    if (chunk.getEnd().offset() != fetchPosition.offset()) {
      error = null;
    }
    fetchPosition = chunk.getEnd();
    chunks.add(new QueuedChunk(chunk, memory));
  }

  /** Precedes the chunks of {@code fetched}, which are decoded only if it {@code isAtPosition}. */
  void scanResponse(PartitionData fetched, boolean isAtPosition, TransactionOutcomes outcomes) {
    stableOffset = fetched.lastStableOffset();
    MarkerCheck earlier = markers;
    if (earlier != null) {
      long offset = getFetchPosition().offset();
      MarkerCheck verified =
          isAtPosition ? earlier.verifyUnreadTransactions(fetched, offset) : earlier;
      markers =
          verified.scanBatches(
              fetched, offset, mayOmitMarkers ? outcomes : outcomes.withTrustedMarkers());
    }
  }

  /** Sets whether the version of the partition's broker can omit a marker. */
  void setMayOmitMarkers(boolean value) {
    mayOmitMarkers = value;
  }

  MarkerCheck getMarkers() {
    return Objects.requireNonNullElse(markers, MarkerCheck.NONE);
  }

  /** Follows an accepted loss, which may include the markers of the open transactions. */
  void forgetTransactions() {
    if (markers != null) {
      startMarkerCheck(List.of());
    }
  }

  /** Discards what is known about the batches after the fetch position, which may have changed. */
  void restartMarkerCheck() {
    MarkerCheck earlier = markers;
    if (earlier != null) {
      markers = earlier.restartAt(getFetchPosition().offset());
    }
  }

  /** Returns the end of the committed records at the last response that had any, or -1. */
  public long getStableOffset() {
    return stableOffset;
  }

  /** Returns the transactions that a reader at {@code offset} must pass to its successor. */
  public List<OpenTransaction> getOpenTransactions(long offset) {
    return getMarkers().restartAt(offset).openTransactions();
  }

  /** Starts to check the markers, also those of {@code openTransactions}. */
  void startMarkerCheck(List<OpenTransaction> openTransactions) {
    markers = new MarkerCheck(openTransactions, getFetchPosition().offset());
  }

  public Confirmation getConfirmation() {
    return confirmation;
  }

  /** Tells the reader if the confirmation may change its offset. */
  void setConfirmation(Confirmation next) {
    boolean changesOffset =
        needsConfirmation() || confirmation.endOffsetSum() == EndOffsetProbe.UNKNOWN_OFFSET;
    confirmation = next;
    setUnconfirmedOffset(next.highWatermark());
    if (changesOffset) {
      announceInput();
    }
  }

  synchronized void setUnconfirmedOffset(long offset) {
    unconfirmedOffset = offset;
  }

  synchronized boolean needsConfirmation() {
    return unconfirmedOffset < fetchPosition.offset();
  }

  void announceInput() {
    inputListener.run();
  }

  public @Nullable RecordChunk peekChunk() {
    QueuedChunk first = chunks.peek();
    return first == null ? null : first.chunk();
  }

  /** Returns at most {@code maxCount} of the chunks that follow the first. */
  public List<RecordChunk> listLaterChunks(int maxCount) {
    Iterator<QueuedChunk> iterator = chunks.iterator();
    Iterators.advance(iterator, 1);
    List<RecordChunk> later = new ArrayList<>();
    while (later.size() < maxCount && iterator.hasNext()) {
      later.add(iterator.next().chunk());
    }
    return later;
  }

  RecordChunk removeChunk() {
    QueuedChunk first = chunks.remove();
    if (first.memory() != null) {
      first.memory().releaseChunk(first.chunk());
    }
    return first.chunk();
  }

  public synchronized @Nullable SplitError getError() {
    return error;
  }

  synchronized void clearError() {
    error = null;
  }

  /** A rejection is not displaced by the state of the connection. */
  synchronized void setError(SplitError newError) {
    if (error == null || !error.inputRejected() || newError.inputRejected()) {
      error = newError;
    }
  }

  /** A broker that enforces a quota is reachable, so only a rejection remains. */
  synchronized void markThrottled() {
    wasThrottled = true;
    if (error != null && !error.inputRejected()) {
      error = null;
    }
  }

  /** Returns whether a quota has delayed a fetch since the previous call. */
  public synchronized boolean pollThrottled() {
    boolean result = wasThrottled;
    wasThrottled = false;
    return result;
  }
}
