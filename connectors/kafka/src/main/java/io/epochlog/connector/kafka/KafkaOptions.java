package io.epochlog.connector.kafka;

import com.google.common.primitives.Longs;
import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.InvalidOptionException;
import io.epochlog.connector.text.TimeOptions;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.apache.kafka.clients.admin.OffsetSpec;

/**
 * The options of a Kafka source; see docs/connectors/kafka.md.
 *
 * @param topicId empty until the job is submitted
 * @param startOffsets by partition; a partition beyond the list starts at offset 0
 * @param startEpochs the leader epoch of each start offset; empty until the job is submitted
 * @param endOffsets by partition, exclusive; empty if the source has no end
 */
record KafkaOptions(
    ClientSettings client,
    String topic,
    String topicId,
    OffsetSpec start,
    List<Long> startOffsets,
    List<Integer> startEpochs,
    End end,
    List<Long> endOffsets,
    Tombstones tombstones,
    Path correctionsDirectory,
    TimeOptions times,
    int consumerCount,
    long bufferBytes,
    Duration timeout) {
  static final String TOPIC_ID = "topic_id";
  static final String START_OFFSETS = "start_offsets";
  static final String START_EPOCHS = "start_epochs";
  static final String END_OFFSETS = "end_offsets";
  static final String CORRECTIONS_DIRECTORY = "corrections_directory";
  static final String DEFAULT_CORRECTIONS_ROOT = "corrections";

  /** Where the source ends. */
  enum End {
    NEVER,
    LATEST
  }

  /** What a record without a value does. */
  enum Tombstones {
    ERROR,
    SKIP,
    DELETE
  }

  static KafkaOptions parse(ConnectorOptions options) {
    Duration timeout = options.getDuration("timeout", Duration.ofSeconds(10));
    if (timeout.toMillis() < 1 || timeout.toHours() >= 1) {
      throw new InvalidOptionException("timeout", "expected at least 1ms and less than 1h");
    }
    return new KafkaOptions(
        ClientSettings.parse(options),
        options.getString("topic"),
        options.getString(TOPIC_ID, ""),
        options.findValue("start", KafkaOptions::parseStart).orElse(OffsetSpec.earliest()),
        parseOffsets(options, START_OFFSETS),
        parseStartEpochs(options),
        options.getEnum("end", End.NEVER),
        parseOffsets(options, END_OFFSETS),
        options.getEnum("tombstones", Tombstones.ERROR),
        options
            .getBaseDirectory()
            .resolve(options.getString(CORRECTIONS_DIRECTORY, DEFAULT_CORRECTIONS_ROOT))
            .normalize(),
        TimeOptions.parse(options),
        (int) options.getLong("consumers", 2, 1, 64),
        Math.max(1, options.getByteSize("buffer_size", 16 << 20)),
        timeout);
  }

  boolean isBounded() {
    return !endOffsets.isEmpty();
  }

  PartitionPosition getStartPosition(int partition) {
    return new PartitionPosition(
        partition < startOffsets.size() ? startOffsets.get(partition) : 0,
        partition < startEpochs.size() ? startEpochs.get(partition) : PartitionPosition.NO_EPOCH);
  }

  long getEndOffset(int partition) {
    return isBounded() ? endOffsets.get(partition) : Long.MAX_VALUE;
  }

  String describePosition(int partition, long offset) {
    return "topic %s, partition %d, offset %d".formatted(topic, partition, offset);
  }

  private static OffsetSpec parseStart(String text) {
    try {
      return switch (text.strip().toLowerCase(Locale.ROOT)) {
        case "earliest" -> OffsetSpec.earliest();
        case "latest" -> OffsetSpec.latest();
        default -> {
          Instant time = OffsetDateTime.parse(text.strip().replace(' ', 'T')).toInstant();
          // Kafka gives special meanings to negative timestamps.
          yield OffsetSpec.forTimestamp(Math.max(0, time.toEpochMilli()));
        }
      };
    } catch (DateTimeParseException e) {
      throw new IllegalArgumentException(
          "expected earliest, latest or a time such as 2026-03-31T14:30:00Z, but got \"%s\""
              .formatted(text),
          e);
    }
  }

  private static List<Integer> parseStartEpochs(ConnectorOptions options) {
    try {
      return options.getList(START_EPOCHS).stream().map(Integer::valueOf).toList();
    } catch (NumberFormatException _) {
      throw new InvalidOptionException(START_EPOCHS, "remove this key; the submission sets it");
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
