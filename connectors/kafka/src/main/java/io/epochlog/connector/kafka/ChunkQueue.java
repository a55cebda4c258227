package io.epochlog.connector.kafka;

import io.epochlog.client.connector.SplitError;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Carries one partition's records, or the reason for their absence, from a {@link Fetcher} to a
 * reader. The fetcher's lock guards every change to the chunks.
 */
final class ChunkQueue {
  private final TopicPartition partition;
  private final Runnable inputListener;
  private final Queue<RecordChunk> chunks = new ConcurrentLinkedQueue<>();
  private PartitionPosition fetchPosition;
  private @Nullable SplitError error;

  ChunkQueue(TopicPartition partition, PartitionPosition start, Runnable inputListener) {
    this.partition = partition;
    this.inputListener = inputListener;
    fetchPosition = start;
  }

  TopicPartition getPartition() {
    return partition;
  }

  /** Returns the position that follows the last added chunk. */
  synchronized PartitionPosition getFetchPosition() {
    return fetchPosition;
  }

  synchronized void addChunk(RecordChunk chunk) {
    chunks.add(chunk);
    fetchPosition = chunk.end();
    error = null;
  }

  void announceInput() {
    inputListener.run();
  }

  @Nullable RecordChunk peekChunk() {
    return chunks.peek();
  }

  RecordChunk removeChunk() {
    return chunks.remove();
  }

  synchronized @Nullable SplitError getError() {
    return error;
  }

  /** A rejection is not displaced by the state of the connection; only progress clears it. */
  synchronized void setError(@Nullable SplitError newError) {
    if (error == null || !error.inputRejected() || (newError != null && newError.inputRejected())) {
      error = newError;
    }
  }
}
