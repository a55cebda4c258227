package io.epochlog.connector.kafka.source;

import com.google.common.primitives.Longs;
import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.InvalidOptionException;
import io.epochlog.client.connector.SourceFactory;
import io.epochlog.client.connector.Split;
import io.epochlog.connector.kafka.common.ClientSettings;
import io.epochlog.connector.kafka.format.RecordFormat;
import io.epochlog.connector.kafka.source.deadletter.DeadLetterOptions;
import io.epochlog.connector.kafka.source.deadletter.PendingDeadLetters;
import io.epochlog.connector.kafka.source.gap.CleanupConfig;
import io.epochlog.connector.kafka.source.gap.TopicBaseline;
import io.epochlog.core.schema.Schema;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.OffsetSpec;

/**
 * The options of one topic of a Kafka source; see docs/connectors/kafka.md.
 *
 * @param topicId empty until the job is submitted
 * @param startMillis the time to start at, {@link #START_EARLIEST} or {@link #START_LATEST}
 * @param startOffsets by partition; a partition beyond the list starts at offset 0
 * @param startEpochs the leader epoch of each start offset; empty until the job is submitted
 * @param endOffsets by partition, exclusive; empty if the source has no end
 * @param declaredPartitionCount the option {@code partitions}, or 0
 * @param barrierOffsets by partition, the end of the records that may have been written under
 *     another partition count; empty once the job has passed them
 * @param checksHistory whether a submission reads more than a sample of the existing records
 * @param deleteRetentionMillis used if the brokers do not reveal {@code delete.retention.ms}
 * @param consumerGroup gets the checkpointed offsets, unless it is empty
 * @param topicCount the topics that share the job's memory
 */
public record KafkaOptions(
    ClientSettings client,
    String topic,
    String topicId,
    long startMillis,
    List<Long> startOffsets,
    List<Integer> startEpochs,
    End end,
    List<Long> endOffsets,
    Tombstones tombstones,
    Path correctionsDirectory,
    RecordFormat format,
    int consumerCount,
    long bufferBytes,
    Duration timeout,
    int declaredPartitionCount,
    boolean trustsTimestamps,
    boolean trustsPartitioner,
    boolean isPartitionedByKey,
    Stage stage,
    List<Long> barrierOffsets,
    boolean checksHistory,
    long deleteRetentionMillis,
    TopicBaseline baseline,
    SkippedRecords skippedRecords,
    DeadLetterOptions deadLetters,
    String consumerGroup,
    int topicCount) {
  static final String PARTITIONS = "partitions";
  static final String TOPIC_COUNT = "topic_count";
  static final String TOPIC_ID = "topic_id";
  static final String START_OFFSETS = "start_offsets";
  static final String START_EPOCHS = "start_epochs";
  static final String END_OFFSETS = "end_offsets";
  static final String CORRECTIONS_DIRECTORY = "corrections_directory";
  static final String DEFAULT_CORRECTIONS_ROOT = "corrections";

  private static final long START_EARLIEST = -2;
  private static final long START_LATEST = -1;

  /**
   * How far the job may read before its sinks must catch up; see {@link StagePlanner}.
   *
   * @param endOffsets by partition, exclusive; empty if there is no limit
   * @param previousPartitionCount the count before the growth, or 0 if it is unknown
   * @param columnCount that of the schema under which the stages were planned, or 0
   * @param largeColumns the indexes in any partition's {@code FieldHistory} at the last stage,
   *     because a key's large value may be in its former partition
   * @param watchOffsets by partition, the end of the last stage, where the {@link KeyMoveWatch}
   *     starts; empty if there is none
   * @param watchEndMillis when that watch ends, or 0
   */
  record Stage(
      List<Long> endOffsets,
      int previousPartitionCount,
      int columnCount,
      List<Long> largeColumns,
      List<Long> watchOffsets,
      long watchEndMillis) {
    static final String COLUMN_COUNT = "stage.column_count";
    static final String LARGE_COLUMNS = "stage.large_columns";
    static final String WATCH_OFFSETS = "stage.watch_offsets";
    static final String WATCH_END_MILLIS = "stage.watch_end_ms";
    static final String END_OFFSETS = "stage.end_offsets";
    static final String PREVIOUS_PARTITION_COUNT = "stage.previous_partition_count";

    boolean isOpen() {
      return !endOffsets.isEmpty();
    }

    boolean hasOtherColumns(Schema schema) {
      return columnCount > 0 && columnCount != schema.getColumnCount();
    }

    long getEndOffset(int partition) {
      return isOpen() ? getOrZero(endOffsets, partition) : Long.MAX_VALUE;
    }
  }

  /** Where the source ends. */
  enum End {
    NEVER,
    LATEST
  }

  /** What a record without a value does. */
  public enum Tombstones {
    ERROR,
    SKIP,
    DELETE
  }

  public static KafkaOptions parse(ConnectorOptions options) {
    Duration timeout = options.getDuration("timeout", Duration.ofSeconds(10));
    if (timeout.toMillis() < 1 || timeout.toHours() >= 1) {
      throw new InvalidOptionException("timeout", "expected at least 1ms and less than 1h");
    }
    RecordFormat format = RecordFormat.parse(options);
    TopicBaseline baseline = TopicBaseline.parse(options);
    Path corrections = parseCorrectionsDirectory(options);
    return new KafkaOptions(
        ClientSettings.parse(options),
        options.getString("topic"),
        options.getString(TOPIC_ID, ""),
        options.findValue("start", KafkaOptions::parseStart).orElse(START_EARLIEST),
        parseOffsets(options, START_OFFSETS),
        parseResolvedNumbers(options, START_EPOCHS).stream().map(Long::intValue).toList(),
        options.getEnum("end", End.NEVER),
        parseOffsets(options, END_OFFSETS),
        options.getEnum(
            "tombstones", format.hasChangeEvents() ? Tombstones.DELETE : Tombstones.ERROR),
        // A truncated or new log has other records at the offsets of earlier corrections.
        baseline.getLossCount() == 0
            ? corrections
            : corrections.resolve("loss-" + baseline.getLossCount()),
        format,
        (int) options.getLong("consumers", 2, 1, 64),
        Math.max(1, options.getByteSize("buffer_size", 16 << 20)),
        timeout,
        (int) options.getLong(PARTITIONS, 0, 0, Integer.MAX_VALUE),
        options.getBoolean("trust_timestamps", false),
        options.getBoolean("trust_partitioner", false),
        options.getBoolean("partitioned_by_key", false),
        new Stage(
            parseResolvedNumbers(options, Stage.END_OFFSETS),
            (int) options.getLong(Stage.PREVIOUS_PARTITION_COUNT, 0, 0, Integer.MAX_VALUE),
            (int) options.getLong(Stage.COLUMN_COUNT, 0, 0, Integer.MAX_VALUE),
            parseResolvedNumbers(options, Stage.LARGE_COLUMNS),
            parseResolvedNumbers(options, Stage.WATCH_OFFSETS),
            options.getLong(Stage.WATCH_END_MILLIS, 0)),
        parseResolvedNumbers(options, SourceFactory.ORDER_BARRIER_KEY),
        options.getBoolean("check_history", true),
        options
            .getDuration("delete_retention", Duration.ofMillis(CleanupConfig.UNKNOWN_RETENTION))
            .toMillis(),
        baseline,
        SkippedRecords.parse(options),
        DeadLetterOptions.parse(options),
        options.getString("consumer_group", ""),
        (int) options.getLong(TOPIC_COUNT, 1));
  }

  static Path parseCorrectionsDirectory(ConnectorOptions options) {
    return options
        .getBaseDirectory()
        .resolve(options.getString(CORRECTIONS_DIRECTORY, DEFAULT_CORRECTIONS_ROOT))
        .normalize();
  }

  /** Returns whether a record can be a delete, which may have only its key columns. */
  boolean hasDeletes() {
    return tombstones == Tombstones.DELETE || format.hasChangeEvents();
  }

  /** Without {@code partitioned_by_key}, a job with deletes orders its other rows by versions. */
  boolean ordersAllKeys() {
    return isPartitionedByKey || !hasDeletes();
  }

  /**
   * Returns by partition the end of the last planned stage, or nothing once the job has passed it.
   */
  List<Long> getPlannedOffsets() {
    if (declaredPartitionCount == 0) {
      return List.of();
    }
    return stage.isOpen() ? stage.endOffsets() : barrierOffsets;
  }

  /** Returns the offset of the last order barrier that follows the history or a stage. */
  long getOrderedOffset(int partition) {
    return Math.max(
        Math.max(getStartPosition(partition).offset(), getOrZero(barrierOffsets, partition)),
        Math.max(baseline.getEndOffset(partition), getOrZero(stage.watchOffsets(), partition)));
  }

  /** Returns a number that changes with each last stage, and with each recreation of the topic. */
  long getPlanId() {
    return stage.watchEndMillis() > 0 ? stage.watchEndMillis() : baseline.recreationLossCount();
  }

  /** Returns whether records of several partitions precede the submission or the acceptance. */
  boolean hasHistory() {
    List<Long> ends = baseline.endOffsets();
    return ends.size() > 1
        && IntStream.range(0, ends.size())
            .anyMatch(partition -> ends.get(partition) > getStartPosition(partition).offset());
  }

  boolean isBounded() {
    return !endOffsets.isEmpty();
  }

  /** Returns the partition count under which each key is known to stay in its partition. */
  public int getPartitionCount() {
    return declaredPartitionCount > 0 ? declaredPartitionCount : startOffsets.size();
  }

  OffsetSpec getStartSpec() {
    if (startMillis >= 0) {
      return OffsetSpec.forTimestamp(startMillis);
    }
    return startMillis == START_LATEST ? OffsetSpec.latest() : OffsetSpec.earliest();
  }

  public PartitionPosition getStartPosition(int partition) {
    if (baseline.recreationLossCount() > 0) {
      return new PartitionPosition(0, PartitionPosition.NO_EPOCH)
          .withLossCount(baseline.recreationLossCount());
    }
    return new PartitionPosition(
        getOrZero(startOffsets, partition),
        partition < startEpochs.size() ? startEpochs.get(partition) : PartitionPosition.NO_EPOCH);
  }

  /** Returns where {@code split} resumes. An offset in a topic that was deleted does not count. */
  PartitionPosition getPosition(Split split) {
    PartitionPosition saved =
        split.offset().isEmpty()
            ? null
            : PartitionPosition.decode(PendingDeadLetters.getPositionBytes(split.offset()));
    return saved == null || saved.lossCount() < baseline.recreationLossCount()
        ? getStartPosition(Integer.parseInt(split.id()))
        : saved;
  }

  /** Returns by partition where a job with {@code splits} resumes. */
  public List<PartitionPosition> getPositions(List<Split> splits, int partitionCount) {
    Map<Integer, PartitionPosition> saved = new HashMap<>();
    splits.forEach(split -> saved.put(Integer.valueOf(split.id()), getPosition(split)));
    return IntStream.range(0, partitionCount)
        .mapToObj(partition -> saved.getOrDefault(partition, getStartPosition(partition)))
        .toList();
  }

  public long getEndOffset(int partition) {
    return isBounded() ? getOrZero(endOffsets, partition) : Long.MAX_VALUE;
  }

  /** Returns whether some partition ends at a higher offset than in {@code other}. */
  boolean endsAfter(KafkaOptions other) {
    return other.isBounded()
        && (!isBounded()
            || IntStream.range(0, endOffsets.size())
                .anyMatch(partition -> getEndOffset(partition) > other.getEndOffset(partition)));
  }

  public String describePosition(int partition, long offset) {
    return "topic %s, partition %d, offset %d".formatted(topic, partition, offset);
  }

  /** Returns the advice for records that are gone, which ends with what to {@code reload}. */
  public String describeAcceptance(String reload) {
    return "to continue, set %s in the source and run job update, then %s"
        .formatted(
            formatSetting(TopicBaseline.ACCEPT_LOSS, baseline.configuredLossCount() + 1), reload);
  }

  /** Returns the line of a job file that sets {@code key} for this topic. */
  String formatSetting(String key, int value) {
    return topicCount == 1 ? key + ": " + value : "%s: {%s: %d}".formatted(key, topic, value);
  }

  /**
   * Returns an alternative to key order, or nothing if tombstones, which have no version, delete.
   */
  String describeVersionAlternative() {
    if (hasDeletes()) {
      return "";
    }
    return "; or give the sink a version_column"
        + (declaredPartitionCount > 0 ? " and remove partitions" : "");
  }

  public static long getOrZero(List<Long> numbers, int partition) {
    return partition < numbers.size() ? numbers.get(partition) : 0;
  }

  public static String[] formatNumbers(List<? extends Number> numbers) {
    return numbers.stream().map(String::valueOf).toArray(String[]::new);
  }

  private static long parseStart(String text) {
    try {
      return switch (text.strip().toLowerCase(Locale.ROOT)) {
        case "earliest" -> START_EARLIEST;
        case "latest" -> START_LATEST;
        default -> {
          Instant time = OffsetDateTime.parse(text.strip().replace(' ', 'T')).toInstant();
          // Kafka gives special meanings to negative timestamps.
          yield Math.max(0, time.toEpochMilli());
        }
      };
    } catch (DateTimeParseException e) {
      throw new IllegalArgumentException(
          "expected earliest, latest or a time such as 2026-03-31T14:30:00Z, but got \"%s\""
              .formatted(text),
          e);
    }
  }

  public static List<Long> parseResolvedNumbers(ConnectorOptions options, String key) {
    try {
      return options.getList(key).stream().map(Long::valueOf).toList();
    } catch (NumberFormatException _) {
      throw new InvalidOptionException(key, "remove this key; the submission sets it");
    }
  }

  private static List<Long> parseOffsets(ConnectorOptions options, String key) {
    List<Long> offsets = new ArrayList<>();
    for (String text : options.getList(key)) {
      Long offset = Longs.tryParse(text.strip());
      if (offset == null || offset < 0) {
        throw new InvalidOptionException(
            key, "expected one offset of 0 or more for each partition, but got \"" + text + "\"");
      }
      offsets.add(offset);
    }
    return offsets;
  }
}
