package io.epochlog.connector.kafka.source.topic;

import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.InvalidOptionException;
import io.epochlog.connector.format.RecordFormat;
import io.epochlog.connector.kafka.common.ClientSettings;
import io.epochlog.connector.kafka.common.KafkaErrors;
import io.epochlog.core.feature.FeatureLevel;
import io.epochlog.core.schema.Schema;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.Locale;

/**
 * The options of one topic of a Kafka source; see docs/connectors/kafka.md.
 *
 * @param startMillis the time to start at, {@link #START_EARLIEST} or {@link #START_LATEST}
 * @param declaredPartitionCount the option {@code partitions}, or 0
 * @param checksHistory whether a submission reads a whole compacted topic to find its gaps
 * @param deleteRetentionMillis used if the brokers do not reveal {@code delete.retention.ms}
 * @param consumerGroup gets the checkpointed offsets, unless it is empty
 * @param topicCount the topics that share the job's memory
 * @param storesUnconfirmedOffset whether the feature level lets an offset have that field
 * @param state what commands have stored beside the user's options
 */
public record KafkaOptions(
    ClientSettings client,
    String topic,
    long startMillis,
    End end,
    Tombstones tombstones,
    Path correctionsDirectory,
    RecordFormat format,
    int consumerCount,
    long bufferBytes,
    Duration timeout,
    int declaredPartitionCount,
    KeyOrderCheck keyOrderCheck,
    long acceptedOrderPartitionCount,
    String acceptedRaisedEnd,
    boolean checksHistory,
    long deleteRetentionMillis,
    DeadLetterOptions deadLetters,
    String consumerGroup,
    int topicCount,
    TransactionOutcomes transactionOutcomes,
    boolean storesUnconfirmedOffset,
    TopicState state) {
  public static final String PARTITIONS = "partitions";
  public static final String KEY_ORDER_CHECK = "key_order_check";
  public static final String ACCEPT_ORDER = "accept_order";
  public static final String ACCEPT_RAISED_END = "accept_raised_end";
  static final String TOPIC_COUNT = "topic_count";
  public static final String CORRECTIONS_DIRECTORY = "corrections_directory";
  public static final String DEFAULT_CORRECTIONS_ROOT = "corrections";

  private static final long START_EARLIEST = -2;
  private static final long START_LATEST = -1;

  /** Which component checks that each key stays in one partition. */
  public enum KeyOrderCheck {
    /** The submission chooses. In a job that an earlier release has stored, the sinks check. */
    AUTO,
    SOURCE,
    SINK;

    public ConnectorOptions storeChoice(ConnectorOptions options) {
      return options.withOption(KEY_ORDER_CHECK, name().toLowerCase(Locale.ROOT));
    }
  }

  /** Where the source ends. */
  public enum End {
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
    TopicState state = TopicState.parse(options);
    int lossCount = state.baseline().getLossCount();
    Path corrections = parseCorrectionsDirectory(options);
    return new KafkaOptions(
        ClientSettings.parse(options),
        options.getString("topic"),
        options.findValue("start", KafkaOptions::parseStart).orElse(START_EARLIEST),
        options.getEnum("end", End.NEVER),
        options.getEnum(
            "tombstones", format.hasChangeEvents() ? Tombstones.DELETE : Tombstones.ERROR),
        // A truncated or new log has other records at the offsets of earlier corrections.
        lossCount == 0 ? corrections : corrections.resolve("loss-" + lossCount),
        format,
        (int)
            options.getLong(
                "consumers", Math.min(2, Runtime.getRuntime().availableProcessors()), 1, 64),
        Math.max(1, options.getByteSize("buffer_size", 16 << 20)),
        timeout,
        (int) options.getLong(PARTITIONS, 0, 0, Integer.MAX_VALUE),
        options.getEnum(KEY_ORDER_CHECK, KeyOrderCheck.AUTO),
        options.getLong(ACCEPT_ORDER, 0),
        options.getString(ACCEPT_RAISED_END, ""),
        options.getBoolean("check_history", true),
        options
            .getDuration("delete_retention", Duration.ofMillis(CleanupConfig.UNKNOWN_RETENTION))
            .toMillis(),
        DeadLetterOptions.parse(options),
        options.getString("consumer_group", ""),
        (int) options.getLong(TOPIC_COUNT, 1),
        TransactionOutcomes.parse(options),
        options.getFeatureLevel().isAtLeast(FeatureLevel.V0_6),
        state);
  }

  public static Path parseCorrectionsDirectory(ConnectorOptions options) {
    return options
        .getBaseDirectory()
        .resolve(options.getString(CORRECTIONS_DIRECTORY, DEFAULT_CORRECTIONS_ROOT))
        .normalize();
  }

  /** Returns whether a record can be a delete, which may have only its key columns. */
  public boolean hasDeletes() {
    return tombstones == Tombstones.DELETE || format.hasChangeEvents();
  }

  /** Returns the partition count with which the producers are expected to place keys. */
  public int getPartitionCount() {
    return declaredPartitionCount > 0 ? declaredPartitionCount : state.startOffsets().size();
  }

  /** Returns whether a producer could write one key of {@code schema} to two partitions. */
  public boolean canMoveKeys(Schema schema) {
    return getPartitionCount() > 1
        && !schema.key().isEmpty()
        && !format.hasKeyColumnFrom(schema, "$partition");
  }

  /** Returns whether the job reads the topic and the partition count of its submission. */
  public boolean hasSubmittedPartitions() {
    return getPartitionCount() == state.startOffsets().size()
        && state.baseline().recreationLossCount() == 0;
  }

  public boolean startsAtLatest() {
    return startMillis == START_LATEST;
  }

  /** Describes a failure of Kafka's clients, without their secrets. */
  public String describeFailure(Throwable failure) {
    return "cannot read topic %s at %s: %s"
        .formatted(topic, client.servers(), describeCause(failure));
  }

  public String describeCause(Throwable failure) {
    return KafkaErrors.describeCause(timeout, failure);
  }

  public String describePosition(int partition, long offset) {
    return "topic %s, partition %d, offset %d".formatted(topic, partition, offset);
  }

  /** Returns the advice for records that are gone, which ends with what to {@code reload}. */
  public String describeAcceptance(String reload) {
    return "to continue, set %s in the source and run job update, then %s"
        .formatted(
            formatSetting(TopicBaseline.ACCEPT_LOSS, state.baseline().configuredLossCount() + 1),
            reload);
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
}
