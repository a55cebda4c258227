package io.epochlog.connector.kafka.source;

import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import io.epochlog.client.connector.SplitProgress;
import io.epochlog.connector.kafka.source.fetch.TopicScan;
import io.epochlog.connector.kafka.source.topic.KafkaOptions;
import io.epochlog.connector.kafka.source.topic.PartitionPosition;
import io.epochlog.connector.kafka.source.topic.TopicAdmin;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.config.TopicConfig;
import org.jspecify.annotations.Nullable;

/**
 * Measures how far checkpointed offsets are behind a topic, and how near its retention.
 * Thread-safe.
 */
final class LagMeter {
  /** The lag of a partition without unread records. */
  public static final SplitProgress.Lag NO_LAG = new SplitProgress.Lag(0, Duration.ZERO, 0);

  /** A bisection on a logarithmic scale finds an age within 0.5% in this many requests. */
  private static final int BISECTION_STEP_COUNT = 12;

  /** Above this part of the retention, a warning names an open transaction as the cause. */
  private static final double TRANSACTION_WARNING_FRACTION = 0.5;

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

    /** Returns NaN if a limit applies to an argument that is NaN. */
    double computeUsedFraction(double ageMillis, double unreadBytes) {
      return Math.max(
          millis > 0 ? ageMillis / (double) millis : 0,
          bytes > 0 ? unreadBytes / (double) bytes : 0);
    }
  }

  private final KafkaOptions options;
  private final Map<Integer, Sample> samples = new ConcurrentHashMap<>();

  LagMeter(KafkaOptions options) {
    this.options = options;
  }

  /** Both lists are by partition. */
  public List<SplitProgress.Lag> measureLags(List<Long> offsets, Consumer<String> warnings)
      throws IOException {
    return TopicAdmin.runQuery(
        options, admin -> new Measurement(admin, offsets).measureLags(warnings));
  }

  /** One measurement of all partitions. An unknown number is NaN. */
  private final class Measurement {
    private final TopicAdmin admin;
    private final List<Long> offsets;
    private final Optional<Retention> retention;
    private final List<Long> firsts;
    private final List<Long> starts;
    private final List<Long> ends;
    private final double[] agesMillis;
    private final long nowMillis;

    /** The partitions whose unread offsets are only transaction markers. */
    private final BitSet markerPartitions = new BitSet();

    Measurement(TopicAdmin admin, List<Long> offsets) {
      this.admin = admin;
      this.offsets = offsets;
      retention = Retention.parse(admin.fetchConfigs(options.topic()));
      firsts = admin.fetchOffsets(offsets.size(), OffsetSpec.earliest());
      starts = Streams.zip(offsets.stream(), firsts.stream(), Math::max).toList();
      List<Long> highWatermarks = admin.fetchHighWatermarks(offsets.size());
      ends =
          IntStream.range(0, offsets.size())
              .mapToObj(
                  partition ->
                      Math.min(
                          highWatermarks.get(partition), options.state().getEndOffset(partition)))
              .toList();
      agesMillis = new double[offsets.size()];
      nowMillis = System.currentTimeMillis();
    }

    List<SplitProgress.Lag> measureLags(Consumer<String> warnings) {
      markOldPartitions();
      takeSamples();
      bisectAges();
      List<SplitProgress.Lag> lags =
          IntStream.range(0, offsets.size()).mapToObj(this::createLag).toList();
      reportCauses(lags, warnings);
      return lags;
    }

    /** The next record is recent if it or an earlier one has a timestamp near the present. */
    private void markOldPartitions() {
      List<Integer> lagging =
          findPartitions(partition -> starts.get(partition) < ends.get(partition));
      admin
          .fetchOffsetsAtTimes(Maps.toMap(lagging, _ -> nowMillis - MIN_AGE_MILLIS))
          .forEach(
              (partition, found) -> {
                if (isAfterStart(partition, found.offset())
                    || found.timestamp() > nowMillis + MIN_AGE_MILLIS) {
                  agesMillis[partition] = Double.NaN;
                }
              });
    }

    /** Retention also removes the records in and behind an open transaction. */
    private void takeSamples() {
      boolean limitsBytes = retention.filter(limits -> limits.bytes() > 0).isPresent();
      List<Long> sampleEnds = new ArrayList<>();
      for (int partition = 0; partition < offsets.size(); partition++) {
        boolean needsSample =
            needsAge(partition) || (limitsBytes && !samples.containsKey(partition));
        sampleEnds.add(needsSample ? ends.get(partition) : 0);
      }
      List<PartitionPosition> reached =
          TopicScan.sampleTimestamps(
              options,
              starts,
              sampleEnds,
              (partition, chunk, index) -> {
                samples.put(
                    partition,
                    new Sample(
                        starts.get(partition),
                        chunk.getEntry(index).timestampMillis(),
                        chunk.getStoredBytesPerOffset()));
                return false;
              });
      for (int partition = 0; partition < offsets.size(); partition++) {
        Sample sample = findCurrentSample(partition);
        if (sample != null
            && sample.timestampMillis() >= 0
            && Double.isNaN(agesMillis[partition])) {
          agesMillis[partition] = (double) Math.max(0, nowMillis - sample.timestampMillis());
        } else if (sample == null && reached.get(partition).offset() >= ends.get(partition)) {
          markerPartitions.set(partition);
          agesMillis[partition] = 0;
        }
      }
    }

    /** Finds the ages that no fetch has given, as under a quota, in the brokers' time indexes. */
    private void bisectAges() {
      List<Integer> partitions = findPartitions(this::needsAge);
      long[] minAgesMillis = new long[offsets.size()];
      Arrays.fill(minAgesMillis, MIN_AGE_MILLIS);
      for (int step = 1; step <= BISECTION_STEP_COUNT && !partitions.isEmpty(); step++) {
        double factor = Math.pow((double) nowMillis / MIN_AGE_MILLIS, Math.pow(0.5, step));
        IntToLongFunction probedAges =
            partition -> (long) (factor * (double) minAgesMillis[partition]);
        admin
            .fetchOffsetsAtTimes(
                Maps.toMap(partitions, partition -> nowMillis - probedAges.applyAsLong(partition)))
            .forEach(
                (partition, found) -> {
                  if (isAfterStart(partition, found.offset())) {
                    minAgesMillis[partition] = probedAges.applyAsLong(partition);
                    agesMillis[partition] = (double) minAgesMillis[partition];
                  }
                });
      }
    }

    private SplitProgress.Lag createLag(int partition) {
      long recordCount = ends.get(partition) - offsets.get(partition);
      if (recordCount <= 0) {
        return NO_LAG;
      }
      long first = firsts.get(partition);
      if (offsets.get(partition) < first) {
        return new SplitProgress.Lag(recordCount, null, 1);
      }
      double ageMillis = agesMillis[partition];
      double usedFraction;
      if (retention.isPresent()) {
        usedFraction =
            retention
                .orElseThrow()
                .computeUsedFraction(
                    ageMillis, (double) recordCount * getBytesPerOffset(partition));
      } else if (ageMillis == 0) {
        usedFraction = 0;
      } else {
        // A partition that has lost its beginning shows how much is retained.
        usedFraction =
            first > 0 ? (double) recordCount / (double) (ends.get(partition) - first) : Double.NaN;
      }
      return new SplitProgress.Lag(
          recordCount,
          Double.isNaN(ageMillis) ? null : Duration.ofMillis((long) ageMillis),
          Math.min(1, usedFraction));
    }

    private double getBytesPerOffset(int partition) {
      if (markerPartitions.get(partition)) {
        return 0;
      }
      Sample sample = samples.get(partition);
      return sample != null ? sample.storedBytesPerOffset() : Double.NaN;
    }

    private void reportCauses(List<SplitProgress.Lag> lags, Consumer<String> warnings) {
      List<Integer> unknown =
          findPartitions(partition -> Double.isNaN(lags.get(partition).retentionUsed()));
      if (!unknown.isEmpty()) {
        warnings.accept(
            "%s: the used part of the retention is unknown; %s"
                .formatted(
                    describePosition(unknown.getFirst()),
                    retention.isEmpty()
                        ? "grant DescribeConfigs on the topic"
                        : "the next record has no timestamp, or could not be fetched"));
      }
      List<Integer> endangered =
          findPartitions(
              partition -> lags.get(partition).retentionUsed() > TRANSACTION_WARNING_FRACTION);
      if (!endangered.isEmpty()) {
        List<Long> stableEnds = admin.fetchOffsets(offsets.size(), OffsetSpec.latest());
        endangered.stream()
            .filter(partition -> stableEnds.get(partition) <= offsets.get(partition))
            .findFirst()
            .ifPresent(
                partition ->
                    warnings.accept(
                        describePosition(partition)
                            + ": a producer's open transaction holds back the later records; commit or abort it before the retention removes them"));
      }
    }

    private String describePosition(int partition) {
      return options.describePosition(partition, offsets.get(partition));
    }

    private boolean isAfterStart(int partition, long foundOffset) {
      return foundOffset < 0 || foundOffset > starts.get(partition);
    }

    private boolean needsAge(int partition) {
      return Double.isNaN(agesMillis[partition]) && findCurrentSample(partition) == null;
    }

    private @Nullable Sample findCurrentSample(int partition) {
      Sample sample = samples.get(partition);
      return sample != null && sample.offset() == starts.get(partition) ? sample : null;
    }

    private List<Integer> findPartitions(IntPredicate condition) {
      return IntStream.range(0, offsets.size()).filter(condition).boxed().toList();
    }
  }
}
