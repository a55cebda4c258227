package io.epochlog.connector.kafka.source;

import io.epochlog.client.connector.SplitProgress;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.config.TopicConfig;
import org.jspecify.annotations.Nullable;

/**
 * Measures how far checkpointed offsets are behind a topic, and how near its retention.
 * Thread-safe.
 */
final class LagMeter {
  /** The next record of a partition is fetched only if it is older than this. */
  private static final long MIN_AGE_MILLIS = 5000;

  /** The first record at or after {@code offset}. */
  private record Sample(long offset, long timestampMillis, double storedBytesPerOffset) {}

  /** The topic's limits, each negative if it has none. */
  private record Retention(long millis, long bytes) {
    static Optional<Retention> parse(Map<String, @Nullable String> configs) {
      String policy = configs.get(TopicConfig.CLEANUP_POLICY_CONFIG);
      String millis = configs.get(TopicConfig.RETENTION_MS_CONFIG);
      String bytes = configs.get(TopicConfig.RETENTION_BYTES_CONFIG);
      if (policy == null || millis == null || bytes == null) {
        return Optional.empty();
      }
      return Optional.of(
          policy.contains(TopicConfig.CLEANUP_POLICY_DELETE)
              ? new Retention(Long.parseLong(millis), Long.parseLong(bytes))
              : new Retention(-1, -1));
    }

    double computeUsedFraction(long ageMillis, double unreadBytes) {
      return Math.max(
          millis > 0 ? (double) ageMillis / (double) millis : 0,
          bytes > 0 ? unreadBytes / (double) bytes : 0);
    }
  }

  private final KafkaOptions options;
  private final Map<Integer, Sample> samples = new ConcurrentHashMap<>();

  LagMeter(KafkaOptions options) {
    this.options = options;
  }

  /** Both lists are by partition. */
  List<SplitProgress.Lag> measureLags(List<Long> offsets) throws IOException {
    return TopicAdmin.runQuery(options, admin -> queryLags(admin, offsets));
  }

  private List<SplitProgress.Lag> queryLags(TopicAdmin admin, List<Long> offsets) {
    int count = offsets.size();
    Optional<Retention> retention = Retention.parse(admin.fetchConfigs(options.topic()));
    List<Long> firsts = admin.fetchOffsets(count, OffsetSpec.earliest());
    List<Long> recents =
        admin.fetchOffsets(
            count, OffsetSpec.forTimestamp(System.currentTimeMillis() - MIN_AGE_MILLIS));
    List<Long> ends = new ArrayList<>(admin.fetchHighWatermarks(count));
    boolean limitsBytes = retention.isPresent() && retention.orElseThrow().bytes() > 0;
    List<Long> sampleStarts = new ArrayList<>();
    List<Long> sampleEnds = new ArrayList<>();
    for (int partition = 0; partition < count; partition++) {
      long start = Math.max(offsets.get(partition), firsts.get(partition));
      ends.set(partition, Math.min(ends.get(partition), options.state().getEndOffset(partition)));
      Sample sample = samples.get(partition);
      boolean isOld = start < recents.get(partition);
      boolean needsSample =
          sample == null ? isOld || limitsBytes : isOld && sample.offset() != start;
      sampleStarts.add(start);
      sampleEnds.add(needsSample ? ends.get(partition) : 0);
    }
    takeSamples(sampleStarts, sampleEnds);
    List<SplitProgress.Lag> lags = new ArrayList<>();
    for (int partition = 0; partition < count; partition++) {
      long offset = offsets.get(partition);
      long first = firsts.get(partition);
      long recordCount = Math.max(0, ends.get(partition) - offset);
      Sample sample = samples.getOrDefault(partition, new Sample(offset, -1, 0));
      boolean isOld = recordCount > 0 && offset < recents.get(partition);
      long ageMillis =
          isOld && sample.timestampMillis() >= 0
              ? Math.max(0, System.currentTimeMillis() - sample.timestampMillis())
              : 0;
      // Without the configs, a partition that has lost its beginning shows how much is retained.
      double usedFraction =
          retention
              .map(
                  limits ->
                      limits.computeUsedFraction(
                          ageMillis, (double) recordCount * sample.storedBytesPerOffset()))
              .orElse(
                  isOld && first > 0
                      ? (double) recordCount / (double) Math.max(1, ends.get(partition) - first)
                      : 0);
      lags.add(
          new SplitProgress.Lag(
              recordCount,
              Duration.ofMillis(ageMillis),
              recordCount > 0 && offset < first ? 1 : Math.min(1, usedFraction)));
    }
    return lags;
  }

  private void takeSamples(List<Long> starts, List<Long> ends) {
    TopicScan.sampleRecords(
        options,
        starts,
        ends,
        (partition, chunk, index) -> {
          samples.put(
              partition,
              new Sample(
                  starts.get(partition),
                  chunk.getEntry(index).timestampMillis(),
                  chunk.getStoredBytesPerOffset()));
          return false;
        });
  }
}
