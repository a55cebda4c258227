package io.epochlog.connector.kafka.source.fetch;

import com.google.common.util.concurrent.Uninterruptibles;
import io.epochlog.client.connector.SourceFactory;
import io.epochlog.client.connector.SplitError;
import io.epochlog.client.memory.MemoryPool;
import io.epochlog.connector.kafka.source.topic.KafkaOptions;
import io.epochlog.connector.kafka.source.topic.PartitionPosition;
import io.epochlog.connector.kafka.source.topic.TopicGuard;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.kafka.common.IsolationLevel;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads ranges of the topic for a command. Lists are by partition. */
public final class TopicScan {
  private static final Logger NOTICES = LoggerFactory.getLogger(SourceFactory.NOTICE_LOGGER);
  private static final Duration NOTICE_INTERVAL = Duration.ofSeconds(10);
  private static final int MAX_THREAD_COUNT = 8;
  private static final long SAMPLE_BYTES = 32 << 20;
  private static final Duration SAMPLE_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(20);

  /** Longer than a producer's default {@code transaction.timeout.ms}. */
  private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(2);

  /**
   * Bounds the scans of this process, such as those of a worker's monitors, by half of the heap
   * that its budget leaves free. They cannot use their job's account, which a job at its cap may
   * exhaust.
   */
  public static final MemoryPool SCAN_MEMORY =
      new MemoryPool(Runtime.getRuntime().maxMemory() / 16, System::nanoTime);

  /** Receives each partition's records in order. */
  public interface RecordVisitor {
    /** Returns whether to go on in this partition. */
    boolean visitRecord(int partition, RecordChunk chunk, int index);
  }

  private final Fetcher fetcher;
  private final List<PartitionPosition> positions;
  private final List<Long> ends;
  private final RecordVisitor visitor;
  private final long[] remainingBytes;

  /** Creates a scan that advances the elements of {@code starts}. */
  private TopicScan(
      TopicGuard guard,
      List<PartitionPosition> starts,
      List<Long> ends,
      RecordVisitor visitor,
      long maxBytes) {
    this.ends = ends;
    this.visitor = visitor;
    fetcher = new Fetcher(guard);
    positions = starts;
    remainingBytes = new long[starts.size()];
    Arrays.fill(remainingBytes, maxBytes / starts.size());
  }

  /**
   * Visits all committed records from {@code starts} to {@code ends}, and returns the positions
   * reached.
   */
  public static List<PartitionPosition> scanRecords(
      KafkaOptions options, List<PartitionPosition> starts, List<Long> ends, RecordVisitor visitor)
      throws IOException {
    return scanRecords(options, IsolationLevel.READ_COMMITTED, starts, ends, visitor);
  }

  /** Visits the records that {@code isolationLevel} shows. */
  public static List<PartitionPosition> scanRecords(
      KafkaOptions options,
      IsolationLevel isolationLevel,
      List<PartitionPosition> starts,
      List<Long> ends,
      RecordVisitor visitor)
      throws IOException {
    TopicScan scan =
        new TopicScan(
            new TopicGuard(options), new ArrayList<>(starts), ends, visitor, Long.MAX_VALUE);
    scan.fetcher.setIsolationLevel(isolationLevel);
    throwFailure(scan.readWithinPool(Long.MAX_VALUE));
    return scan.positions;
  }

  /**
   * Like {@link #scanRecords}, with one of {@code visitors} for each thread. Returns the positions
   * reached.
   */
  public static List<PartitionPosition> scanInParallel(
      KafkaOptions options,
      List<PartitionPosition> starts,
      List<Long> ends,
      Supplier<RecordVisitor> visitors)
      throws IOException {
    List<PartitionPosition> positions = Collections.synchronizedList(new ArrayList<>(starts));
    int threadCount =
        Math.min(
            starts.size(), Math.min(MAX_THREAD_COUNT, Runtime.getRuntime().availableProcessors()));
    List<CompletableFuture<Optional<String>>> failures = new ArrayList<>();
    try (ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
      for (int index = 0; index < threadCount; index++) {
        int firstPartition = index;
        TopicScan scan =
            new TopicScan(new TopicGuard(options), positions, ends, visitors.get(), Long.MAX_VALUE);
        failures.add(
            CompletableFuture.supplyAsync(
                () -> scan.readPartitions(firstPartition, threadCount, Long.MAX_VALUE), executor));
      }
      executor.shutdown();
      while (!Uninterruptibles.awaitTerminationUninterruptibly(executor, NOTICE_INTERVAL)) {
        NOTICES.info(
            "Checking the existing records of topic {}: up to {} of {} are left. A later start shortens this, and check_history: false skips it.",
            options.topic(),
            countOffsets(positions, ends),
            countOffsets(starts, ends));
      }
    }
    for (CompletableFuture<Optional<String>> failure : failures) {
      throwFailure(failure.join());
    }
    return positions;
  }

  /**
   * Visits the first records of each range, and returns the positions reached. A failure only ends
   * the sample, because the job's readers will report it.
   */
  public static List<PartitionPosition> sampleRecords(
      KafkaOptions options, List<Long> starts, List<Long> ends, RecordVisitor visitor) {
    TopicScan scan = createSample(options, starts, ends, visitor);
    var _ = scan.readWithinPool(SAMPLE_TIMEOUT.toNanos());
    return scan.positions;
  }

  /** Samples only offsets and timestamps, also of uncommitted records. */
  public static List<PartitionPosition> sampleTimestamps(
      KafkaOptions options, List<Long> starts, List<Long> ends, RecordVisitor visitor) {
    TopicScan scan = createSample(options, starts, ends, visitor);
    scan.fetcher.setIsolationLevel(IsolationLevel.READ_UNCOMMITTED);
    scan.fetcher.omitContents();
    var _ = scan.readWithinPool(SAMPLE_TIMEOUT.toNanos());
    return scan.positions;
  }

  private static TopicScan createSample(
      KafkaOptions options, List<Long> starts, List<Long> ends, RecordVisitor visitor) {
    return new TopicScan(
        new TopicGuard(options),
        new ArrayList<>(createPositions(starts)),
        ends,
        visitor,
        SAMPLE_BYTES);
  }

  public static List<PartitionPosition> createPositions(List<Long> offsets) {
    return offsets.stream()
        .map(offset -> new PartitionPosition(offset, PartitionPosition.NO_EPOCH))
        .toList();
  }

  /** Returns the number of offsets in the ranges. */
  public static long countOffsets(List<PartitionPosition> starts, List<Long> ends) {
    return IntStream.range(0, ends.size())
        .mapToLong(partition -> Math.max(0, ends.get(partition) - starts.get(partition).offset()))
        .sum();
  }

  private static void throwFailure(Optional<String> failure) throws IOException {
    if (failure.isPresent()) {
      throw new IOException(failure.orElseThrow());
    }
  }

  private Optional<String> readWithinPool(long timeoutNanos) {
    try (MemoryPool.Account account = SCAN_MEMORY.openAccount()) {
      fetcher.setMemoryAccount(account);
      return readPartitions(0, 1, timeoutNanos);
    }
  }

  /** Returns the failure that ended the scan, if any. */
  private Optional<String> readPartitions(int firstPartition, int stride, long timeoutNanos) {
    Semaphore announcements = new Semaphore(0);
    List<ChunkQueue> queues = new ArrayList<>();
    try {
      for (int partition = firstPartition; partition < positions.size(); partition += stride) {
        if (positions.get(partition).offset() < ends.get(partition)) {
          queues.add(
              fetcher.openQueue(partition, positions.get(partition), announcements::release));
        }
      }
      long startNanos = System.nanoTime();
      long inputNanos = startNanos;
      while (!queues.isEmpty() && System.nanoTime() - startNanos < timeoutNanos) {
        boolean hasInput = Uninterruptibles.tryAcquireUninterruptibly(announcements, POLL_TIMEOUT);
        queues.removeIf(this::drainQueue);
        Optional<SplitError> error =
            queues.stream().map(ChunkQueue::getError).filter(Objects::nonNull).findFirst();

        if (error.isPresent()) {
          return error.map(SplitError::message);
        } else if (hasInput || queues.stream().anyMatch(ChunkQueue::pollThrottled)) {
          inputNanos = System.nanoTime();
        } else if (System.nanoTime() - inputNanos > IDLE_TIMEOUT.toNanos()) {
          return Optional.of(
              "a producer's transaction is still open; run the command again when it has ended");
        }
      }
      return Optional.empty();
    } catch (UncheckedIOException e) {
      return Optional.of(String.valueOf(e.getMessage()));
    } finally {
      queues.forEach(fetcher::closeQueue);
    }
  }

  /** Returns whether the partition is finished. */
  private boolean drainQueue(ChunkQueue queue) {
    int partition = queue.getPartition().partition();
    for (RecordChunk chunk = queue.peekChunk(); chunk != null; chunk = queue.peekChunk()) {
      if (!visitChunk(partition, chunk)) {
        fetcher.closeQueue(queue);
        return true;
      }
      fetcher.removeChunk(queue);
    }
    return false;
  }

  private boolean visitChunk(int partition, RecordChunk chunk) {
    long end = ends.get(partition);
    positions.set(partition, chunk.getEnd());
    remainingBytes[partition] -= chunk.getMemoryBytes();
    for (int index = 0; index < chunk.getRecordCount(); index++) {
      if (chunk.getEntry(index).offset() >= end || !visitor.visitRecord(partition, chunk, index)) {
        return false;
      }
    }
    return chunk.getEnd().offset() < end && remainingBytes[partition] > 0;
  }
}
