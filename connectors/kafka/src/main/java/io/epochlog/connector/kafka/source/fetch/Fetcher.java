package io.epochlog.connector.kafka.source.fetch;

import com.google.common.util.concurrent.Uninterruptibles;
import io.epochlog.client.connector.MemoryAccount;
import io.epochlog.client.connector.PrefetchingSource;
import io.epochlog.client.connector.SplitError;
import io.epochlog.connector.kafka.source.topic.KafkaOptions;
import io.epochlog.connector.kafka.source.topic.OpenTransaction;
import io.epochlog.connector.kafka.source.topic.PartitionPosition;
import io.epochlog.connector.kafka.source.topic.TopicChangeException;
import io.epochlog.connector.kafka.source.topic.TopicGuard;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fills queues from one {@link FetchSession} at a time, on a thread that exists while any queue is
 * open. When the queues hold their share of {@code buffer_size}, it stops fetching. Thread-safe.
 */
public final class Fetcher {
  private static final Logger LOG = LoggerFactory.getLogger(Fetcher.class);
  private static final Duration RECONNECT_DELAY = Duration.ofSeconds(1);

  private final KafkaOptions options;
  private final TopicGuard guard;
  private final MonotonicClock clock;
  private final long maxBufferedBytes;
  private final Set<ChunkQueue> queues = new LinkedHashSet<>();
  private long bufferedBytes;

  /** Freed since the listener last ran for a removed chunk. */
  private long unannouncedBytes;

  private boolean running;
  private boolean hasSession;
  private long totalBytes;
  private List<Runnable> prefetchCallbacks = new ArrayList<>();

  /** False while no fetch waits for the space or the memory of a chunk. */
  private volatile boolean needsSpace = true;

  private volatile boolean omitsContents;
  private Runnable changeListener = () -> {};
  private volatile MemoryAccount account = MemoryAccount.UNLIMITED;
  private volatile IsolationLevel isolationLevel = IsolationLevel.READ_COMMITTED;

  public Fetcher(TopicGuard guard) {
    this(guard, new MonotonicClock());
  }

  public Fetcher(TopicGuard guard, MonotonicClock clock) {
    this.clock = clock;
    this.guard = guard;
    options = guard.options();
    maxBufferedBytes =
        Math.ceilDiv(options.bufferBytes(), options.consumerCount() * options.topicCount());
  }

  public void setMemoryAccount(MemoryAccount newAccount) {
    account = newAccount;
  }

  /** See {@link PrefetchingSource#prefetchInput}. */
  public void prefetchRecords(Runnable onFetched) {
    synchronized (this) {
      if (hasSession) {
        prefetchCallbacks.add(onFetched);
        changeListener.run();
        return;
      }
    }
    onFetched.run();
  }

  synchronized List<Runnable> takePrefetchCallbacks() {
    List<Runnable> callbacks = prefetchCallbacks;
    prefetchCallbacks = new ArrayList<>();
    return callbacks;
  }

  /** Returns the size of all chunks that have been added. */
  synchronized long getTotalBytes() {
    return totalBytes;
  }

  void setNeedsSpace(boolean isNeeded) {
    needsSpace = isNeeded;
  }

  public void setIsolationLevel(IsolationLevel newLevel) {
    isolationLevel = newLevel;
  }

  /** Makes each entry hold only its offset and timestamp, so that no record is copied. */
  public void omitContents() {
    omitsContents = true;
  }

  BatchDecoder.Options createDecoderOptions(int recordLimitBytes, int leaderEpoch) {
    return new BatchDecoder.Options(
        options.transactionOutcomes(), recordLimitBytes, omitsContents, leaderEpoch);
  }

  IsolationLevel getIsolationLevel() {
    return isolationLevel;
  }

  /** Sets what runs at a prefetch, when a queue is opened or closed, or when there is space. */
  synchronized void attachSession(Runnable listener) {
    changeListener = listener;
    hasSession = true;
  }

  void detachSession() {
    synchronized (this) {
      changeListener = () -> {};
      hasSession = false;
    }
    takePrefetchCallbacks().forEach(Runnable::run);
  }

  /**
   * Starts to fetch a partition. After a recovery the previous reader may close a little later than
   * its successor opens; the newer queue stays empty until then.
   */
  public synchronized ChunkQueue openQueue(
      int partition, PartitionPosition start, Runnable inputListener) {
    ChunkQueue queue =
        new ChunkQueue(new TopicPartition(options.topic(), partition), start, inputListener);
    if (!running) {
      Thread.ofPlatform().daemon().name("kafka-" + options.topic()).start(this::runSessions);
      running = true;
    }
    queues.add(queue);
    changeListener.run();
    return queue;
  }

  /**
   * Like {@link #openQueue}, and stops at an omitted marker, also of one of {@code
   * openTransactions}. It requests a {@link Confirmation} of the records from {@code
   * unconfirmedOffset}.
   */
  public synchronized ChunkQueue openCheckedQueue(
      int partition,
      PartitionPosition start,
      List<OpenTransaction> openTransactions,
      long unconfirmedOffset,
      Runnable inputListener) {
    ChunkQueue queue = openQueue(partition, start, inputListener);
    // The fetch thread needs this object's lock to see the queue.
    queue.startMarkerCheck(openTransactions);
    queue.setUnconfirmedOffset(unconfirmedOffset);
    return queue;
  }

  public synchronized void closeQueue(ChunkQueue queue) {
    queues.remove(queue);
    while (queue.peekChunk() != null) {
      removeChunk(queue);
    }
    changeListener.run();
  }

  public synchronized void removeChunk(ChunkQueue queue) {
    long chunkBytes = queue.removeChunk().getMemoryBytes();
    bufferedBytes -= chunkBytes;
    unannouncedBytes += chunkBytes;
    // The fetch thread wakes once for half of the buffer; see
    // journal/measurements/kafka-fetch-cost.md.
    if (needsSpace && (unannouncedBytes >= bufferedBytes || queue.peekChunk() == null)) {
      unannouncedBytes = 0;
      changeListener.run();
    }
  }

  /** Returns whether the queue is open. Tells the reader of an empty one, without the lock. */
  boolean addChunk(ChunkQueue queue, RecordChunk chunk, @Nullable FetchMemory memory) {
    boolean wasEmpty;
    synchronized (this) {
      if (!queues.contains(queue) || chunk.getEnd().equals(queue.getFetchPosition())) {
        return queues.contains(queue);
      }
      wasEmpty = queue.peekChunk() == null;
      bufferedBytes += chunk.getMemoryBytes();
      totalBytes += chunk.getMemoryBytes();
      queue.addChunk(chunk, memory);
    }
    if (wasEmpty) {
      queue.announceInput();
    }
    return true;
  }

  MonotonicClock getClock() {
    return clock;
  }

  long getMaxBufferedBytes() {
    return maxBufferedBytes;
  }

  synchronized boolean hasCapacity() {
    return bufferedBytes < maxBufferedBytes;
  }

  /** Returns the oldest open queue of each partition. */
  synchronized Set<ChunkQueue> getQueues() {
    Set<TopicPartition> partitions = new HashSet<>();
    Set<ChunkQueue> oldest = new LinkedHashSet<>(queues);
    oldest.removeIf(queue -> !partitions.add(queue.getPartition()));
    return oldest;
  }

  private void runSessions() {
    SplitError previousError = null;
    while (continueRunning()) {
      try (FetchSession session = new FetchSession(guard, this, account)) {
        session.fetchUntilUnused();
      } catch (Throwable failure) {
        // Even an Error must reach the status, or the partitions would stop without a reason.
        SplitError error =
            new SplitError(
                options.describeFailure(failure), failure instanceof TopicChangeException);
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
