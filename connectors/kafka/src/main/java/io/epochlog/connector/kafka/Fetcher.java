package io.epochlog.connector.kafka;

import com.google.common.util.concurrent.Uninterruptibles;
import io.epochlog.client.connector.SplitError;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.apache.kafka.common.TopicPartition;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fills queues from one consumer, on a thread that exists while any queue is open. When the queues
 * hold their share of {@code buffer_size}, it stops polling. It never pauses single partitions,
 * because the consumer would then retain a fetch response for each. Thread-safe.
 */
final class Fetcher {
  private static final Logger LOG = LoggerFactory.getLogger(Fetcher.class);
  private static final Duration RECONNECT_DELAY = Duration.ofSeconds(1);

  private final KafkaOptions options;
  private final long maxBufferedBytes;
  private final Set<ChunkQueue> queues = new LinkedHashSet<>();
  private long bufferedBytes;
  private boolean running;

  Fetcher(KafkaOptions options) {
    this.options = options;
    maxBufferedBytes = Math.ceilDiv(options.bufferBytes(), options.consumerCount());
  }

  /**
   * Starts to fetch a partition. After a recovery the previous reader may close a little later than
   * its successor opens; the newer queue stays empty until then.
   */
  synchronized ChunkQueue openQueue(
      int partition, PartitionPosition start, Runnable inputListener) {
    ChunkQueue queue =
        new ChunkQueue(new TopicPartition(options.topic(), partition), start, inputListener);
    if (!running) {
      Thread.ofPlatform().daemon().name("kafka-" + options.topic()).start(this::runSessions);
      running = true;
    }
    queues.add(queue);
    return queue;
  }

  synchronized void closeQueue(ChunkQueue queue) {
    queues.remove(queue);
    while (queue.peekChunk() != null) {
      removeChunk(queue);
    }
    notifyAll();
  }

  synchronized void removeChunk(ChunkQueue queue) {
    bufferedBytes -= queue.removeChunk().getMemoryBytes();
    notifyAll();
  }

  /** Tells the reader of a queue that was empty, without the lock. */
  void addChunk(ChunkQueue queue, RecordChunk chunk) {
    boolean wasEmpty;
    synchronized (this) {
      if (!queues.contains(queue)) {
        return;
      }
      wasEmpty = queue.peekChunk() == null;
      bufferedBytes += chunk.getMemoryBytes();
      queue.addChunk(chunk);
    }
    if (wasEmpty) {
      queue.announceInput();
    }
  }

  /** Waits for buffer space, and returns the open queues, oldest first. */
  synchronized List<ChunkQueue> waitForCapacity() throws InterruptedException {
    while (bufferedBytes >= maxBufferedBytes) {
      wait();
    }
    return List.copyOf(queues);
  }

  private void runSessions() {
    SplitError previousError = null;
    while (continueRunning()) {
      try (TopicAdmin admin = new TopicAdmin(options);
          FetchSession session = new FetchSession(options, this, admin)) {
        session.fetchUntilUnused();
      } catch (Throwable failure) {
        // Even an Error must reach the status, or the partitions would stop without a reason.
        SplitError error =
            new SplitError(
                KafkaErrors.describeFailure(options, failure),
                failure instanceof TopicAdmin.RecreatedTopicException);
        if (!error.equals(previousError)) {
          LOG.warn("{}", error.message());
        }
        previousError = error;
        reportError(error);
        Uninterruptibles.sleepUninterruptibly(RECONNECT_DELAY);
      }
    }
  }

  private synchronized boolean continueRunning() {
    running = !queues.isEmpty();
    return running;
  }

  private synchronized void reportError(SplitError error) {
    queues.forEach(queue -> queue.setError(error));
  }
}
