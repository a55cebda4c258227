package io.epochlog.connector.iceberg;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** Stops sinks before their tables have grown enough to end the worker with all its jobs. */
final class SnapshotLimit {
  /** A commit parses, holds and writes them all. At 5 KiB for each, a worker's heap was full. */
  static final long HEAP_BYTES_PER_SNAPSHOT = 8 << 10;

  /** A stopped sink keeps loading its table, so its count must outlast its connection. */
  private static final Duration COUNT_LIFETIME = Duration.ofMinutes(2);

  static final SnapshotLimit PROCESS = new SnapshotLimit(Runtime.getRuntime().maxMemory());

  private final long maxCount;
  private final Cache<String, Integer> countsBySink =
      CacheBuilder.newBuilder().expireAfterWrite(COUNT_LIFETIME).build();

  SnapshotLimit(long heapBytes) {
    maxCount = heapBytes / HEAP_BYTES_PER_SNAPSHOT;
  }

  /**
   * Records the snapshots that a sink holds, and returns why it may add none. A table below an
   * equal share may always grow, so that a large one does not stop the others.
   */
  Optional<String> recordCount(PropertyKeys sink, int snapshotCount) {
    return findExcess(sink, snapshotCount, maxCount);
  }

  /**
   * Is {@link #recordCount} before a table is loaded. It allows an eighth more, so that a sink that
   * has reached the limit can still read its progress.
   */
  Optional<String> recordCountBeforeLoad(PropertyKeys sink, int snapshotCount) {
    return findExcess(sink, snapshotCount, maxCount + maxCount / 8);
  }

  private Optional<String> findExcess(PropertyKeys sink, int snapshotCount, long limit) {
    countsBySink.put(sink.progress(), snapshotCount);
    List<Integer> counts = List.copyOf(countsBySink.asMap().values());
    long totalCount = counts.stream().mapToLong(Integer::longValue).sum();
    if (totalCount < limit || (long) snapshotCount * counts.size() < limit) {
      return Optional.empty();
    }
    return Optional.of(
        "it has %d snapshots, and this worker's heap allows %d%s; expire snapshots, or raise -Xmx"
            .formatted(
                snapshotCount,
                maxCount,
                counts.size() == 1
                    ? ""
                    : ", of which other sinks hold " + (totalCount - snapshotCount)));
  }
}
