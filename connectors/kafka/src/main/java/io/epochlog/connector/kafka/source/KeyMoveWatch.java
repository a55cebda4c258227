package io.epochlog.connector.kafka.source;

import com.google.common.util.concurrent.Uninterruptibles;
import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.InputRequirement;
import io.epochlog.client.connector.SplitError;
import io.epochlog.connector.kafka.common.KafkaErrors;
import io.epochlog.connector.kafka.source.fetch.MonotonicClock;
import io.epochlog.connector.kafka.source.fetch.RecordChunk;
import io.epochlog.core.schema.Schema;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.kafka.common.IsolationLevel;
import org.jspecify.annotations.Nullable;

/**
 * Releases the records that follow a growth's {@code job update} only while no key among them is in
 * two partitions, as it is when a producer adopts the new count late. Each worker reads all
 * partitions for this, because a stop in the old partition alone would let the new one save the
 * key's later record first. A {@link TriggeredWatch} starts one at any other time. Thread-safe.
 */
final class KeyMoveWatch {
  /** The slowest of the common clients refreshes its metadata every 10 minutes by default. */
  static final Duration DURATION = Duration.ofMinutes(11);

  /**
   * These bound each worker's additional reads, and its table, which has record keys too, at 32
   * MiB.
   */
  private static final long MAX_RECORD_COUNT = 10_000_000;

  private static final int MAX_KEY_COUNT = 1_500_000;

  /** A correction file may remove a conflict, and restarts no reader. */
  private static final Duration CONFLICT_DELAY = Duration.ofSeconds(30);

  private static final Duration SCAN_DELAY = Duration.ofMillis(200);

  private final ConnectorOptions selected;
  private final TopicGuard guard;
  private final KafkaOptions options;
  private final Schema schema;
  private final MonotonicClock clock = new MonotonicClock();
  private final boolean isStored;
  private final long endMillis;
  private final TopicAdmin.Query<List<Long>> startQuery;
  private final Set<Runnable> listeners = new LinkedHashSet<>();
  private boolean isScanning;

  /** These five are confined to the one scan that runs. */
  private @Nullable KeyLocations keys;

  private @Nullable RecordKeys hasher;
  private List<Long> scannedOffsets = List.of();
  private long recordCount;
  private KafkaOptions scanOptions;

  private volatile List<Long> releasedOffsets;
  private volatile boolean isFinished;
  private volatile boolean hasConflict;
  private volatile @Nullable SplitError error;

  /**
   * Creates a watch whose scans use the fetch sizes of {@code selected}.
   *
   * @param startQuery the start offsets of a {@link TriggeredWatch}, or null for the watch of the
   *     options
   * @param endMillis when the watch ends
   */
  KeyMoveWatch(
      ConnectorOptions selected,
      Set<InputRequirement> requirements,
      Schema schema,
      TopicAdmin.@Nullable Query<List<Long>> startQuery,
      long endMillis) {
    this.endMillis = endMillis;
    this.selected = selected;
    guard = new TopicGuard(KafkaOptions.parse(selected), requirements);
    this.schema = schema;
    options = guard.options();
    scanOptions = options;
    isStored = startQuery == null;
    if (startQuery == null) {
      List<Long> starts = options.stage().watchOffsets();
      this.startQuery = _ -> starts;
      releasedOffsets = starts;
    } else {
      this.startQuery = startQuery;
      releasedOffsets = Collections.nCopies(options.getPartitionCount(), 0L);
    }
  }

  /** Returns whether the stored watch stops, judged by at least the records that it reads. */
  static boolean hasMovedKey(KafkaOptions options, Schema schema) throws IOException {
    List<Long> starts = options.stage().watchOffsets();
    List<Long> watermarks =
        TopicAdmin.runQuery(options, admin -> admin.fetchHighWatermarks(starts.size()));
    KeylessRejections rejections = new KeylessRejections(starts.size());
    return findConflict(options, schema, starts, watermarks, rejections).isPresent()
        || rejections.findError(options, schema).isPresent();
  }

  /** Scans at least as much of a range as a watch, and fills {@code rejections}. */
  static Optional<KeyLocations.Conflict> findConflict(
      KafkaOptions options,
      Schema schema,
      List<Long> starts,
      List<Long> limits,
      KeylessRejections rejections)
      throws IOException {
    List<Long> existingStarts =
        TopicAdmin.runQuery(options, admin -> admin.skipDeletedOffsets(starts));
    List<Long> ends =
        IntStream.range(0, starts.size())
            .mapToObj(
                partition ->
                    Math.min(
                        Math.min(limits.get(partition), options.getEndOffset(partition)),
                        existingStarts.get(partition) + 2 * MAX_RECORD_COUNT))
            .toList();
    try (KeyLocations keys = new KeyLocations(KeyLocations.MAX_MEMORY_KEY_COUNT)) {
      var _ =
          TopicScan.scanInParallel(
              options,
              IsolationLevel.READ_UNCOMMITTED,
              TopicScan.createPositions(existingStarts),
              ends,
              () -> {
                RecordKeys hasher = new RecordKeys(options, schema);
                return (partition, chunk, index) -> {
                  addRecord(options, hasher, keys, rejections, partition, chunk, index);
                  return !keys.hasConflict();
                };
              });
      return keys.findConflict();
    }
  }

  /**
   * A rejected record that stops its partition may become a row later, so its record key counts.
   */
  private static void addRecord(
      KafkaOptions options,
      RecordKeys hasher,
      KeyLocations keys,
      KeylessRejections rejections,
      int partition,
      RecordChunk chunk,
      int index) {
    boolean isStopped = !hasher.addKeys(keys, 0, options.ordersAllKeys(), partition, chunk, index);
    RecordChunk.Entry entry = chunk.getEntry(index);
    if (entry.keyLength() > 0) {
      keys.addRecord(
          RecordKeySample.hashRecordKey(chunk, index), partition, entry.offset(), isStopped);
    } else if (isStopped) {
      rejections.addRecord(partition, entry.offset());
    }
  }

  /** Returns whether no record needs to wait any longer. */
  boolean isFinished() {
    return isFinished || (!guard.needsKeyOrder() && isExpired());
  }

  boolean isExpired() {
    return clock.getEarliestMillis() > endMillis;
  }

  /** Returns whether the last complete scan has found a key in two partitions. */
  boolean hasConflict() {
    return hasConflict;
  }

  /** Returns whether the records below {@code endOffset} may be saved. */
  boolean isReleased(int partition, long endOffset) {
    return isFinished
        || !guard.needsKeyOrder()
        || partition >= releasedOffsets.size()
        || endOffset <= releasedOffsets.get(partition);
  }

  @Nullable SplitError getError() {
    return error;
  }

  /** Starts a scan unless one runs, and runs {@code listener} after it. It does not block. */
  synchronized void requestScan(Runnable listener) {
    if (isFinished) {
      return;
    }
    listeners.add(listener);
    if (!isScanning) {
      isScanning = true;
      Thread.ofPlatform().daemon().name("kafka-watch-" + options.topic()).start(this::runScan);
    }
  }

  private void runScan() {
    try {
      scanNewRecords();
      error = null;
    } catch (Throwable failure) {
      scanOptions = options;
      error =
          new SplitError(
              KafkaErrors.describeFailure(options, failure),
              failure instanceof TopicChangeException);
    }
    runListeners();
    SplitError current = error;
    Uninterruptibles.sleepUninterruptibly(
        current != null && current.inputRejected() ? CONFLICT_DELAY : SCAN_DELAY);
    synchronized (this) {
      isScanning = false;
    }
    runListeners();
  }

  private void runListeners() {
    List<Runnable> waiting;
    synchronized (this) {
      waiting = List.copyOf(listeners);
      listeners.clear();
    }
    waiting.forEach(Runnable::run);
  }

  /**
   * The partitions' ends are not read at one instant. So it scans to a second set of ends, which
   * includes every record that precedes one below the first.
   */
  private void scanNewRecords() throws IOException {
    boolean isLastScan = isExpired();
    List<Long> released = new ArrayList<>();
    List<Long> ends = new ArrayList<>();
    int partitionCount =
        TopicAdmin.runQuery(
            scanOptions,
            admin -> {
              if (scannedOffsets.isEmpty()) {
                scannedOffsets = startQuery.fetchResult(admin);
              }
              released.addAll(admin.fetchHighWatermarks(scannedOffsets.size()));
              for (long watermark : admin.fetchHighWatermarks(scannedOffsets.size())) {
                ends.add(Math.min(watermark, options.getEndOffset(ends.size())));
              }
              scannedOffsets = admin.skipDeletedOffsets(scannedOffsets);
              useServers(admin.fetchLeaderAddresses());
              return admin.fetchPartitionCount();
            });
    guard.checkPartitionCount(partitionCount);
    KeyLocations table = keys == null ? KeyLocations.createSample(MAX_KEY_COUNT) : keys;
    RecordKeys recordKeys = hasher == null ? new RecordKeys(options, schema) : hasher;
    keys = table;
    hasher = recordKeys;
    long[] totalCount = {recordCount};
    KeylessRejections rejections = new KeylessRejections(ends.size());
    TopicScan.scanRecords(
        scanOptions,
        IsolationLevel.READ_UNCOMMITTED,
        TopicScan.createPositions(scannedOffsets),
        ends,
        (partition, chunk, index) -> {
          addRecord(options, recordKeys, table, rejections, partition, chunk, index);
          return !table.hasConflict() && ++totalCount[0] < MAX_RECORD_COUNT;
        });
    // A triggered watch also reads records that the job had passed before it began.
    if (isStored && !table.hasConflict()) {
      Optional<String> rejection = rejections.findError(scanOptions, schema);
      if (rejection.isPresent()) {
        throw new TopicChangeException(rejection.orElseThrow());
      }
    }
    recordCount = totalCount[0];
    Optional<KeyLocations.Conflict> conflict = table.findConflict();
    if (conflict.isPresent() || isLastScan || recordCount >= MAX_RECORD_COUNT) {
      keys = null;
      hasher = null;
      isFinished = conflict.isEmpty();
    }
    hasConflict = conflict.isPresent();
    if (conflict.isPresent()) {
      scannedOffsets = List.of();
      recordCount = 0;
      KeyLocations.Location moved = conflict.orElseThrow().second();
      throw new TopicChangeException(
          options.describePosition(moved.partition(), moved.offset())
              + " has a key that is also in another partition since the last job update, as when a producer still used the old partition count, and a sink needs key order; once all producers use the new count, run job update again");
    }
    scannedOffsets = ends;
    releasedOffsets = released;
  }

  /** Each scan has new clients, and a silent bootstrap server would delay many of them. */
  private void useServers(List<String> addresses) {
    if (!addresses.isEmpty()
        && !String.join(",", addresses).equals(scanOptions.client().servers())) {
      scanOptions =
          KafkaOptions.parse(
              selected.withOption("bootstrap_servers", addresses.toArray(String[]::new)));
    }
  }
}
