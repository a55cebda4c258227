package io.epochlog.connector.kafka.source.keyorder;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import io.epochlog.connector.format.DecoderUnavailableException;
import io.epochlog.connector.format.SourceRecord;
import io.epochlog.connector.kafka.source.SourceSetup;
import io.epochlog.connector.kafka.source.fetch.RecordChunk;
import io.epochlog.connector.kafka.source.fetch.RecordConverter;
import io.epochlog.connector.kafka.source.topic.KafkaOptions;
import io.epochlog.connector.kafka.source.topic.PartitionPosition;
import io.epochlog.connector.kafka.source.topic.Partitioner;
import io.epochlog.connector.kafka.source.topic.PlacementClaim;
import io.epochlog.connector.kafka.source.topic.PlacementRules;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.schema.Column;
import io.epochlog.core.schema.ColumnType;
import io.epochlog.core.schema.Schema;
import io.epochlog.testing.SchemaRegistryServer;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Placement rules and their agreement between partitions, without a broker. */
class PlacementCheckTest {
  private static final int PARTITION_COUNT = 3;
  private static final VnodeRange VNODES = new VnodeRange(0, 1);
  private static final Schema SCHEMA =
      new Schema(
          List.of(
              new Column("card", ColumnType.STRING),
              new Column("day", ColumnType.INT64),
              new Column("n", ColumnType.INT64)),
          List.of("card", "day"));

  private final SourceSetup setup =
      new SourceSetup(Path.of("."), "kafka.invalid:9092", "events")
          .setOption("start_offsets", "0", "0", "0");

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CARD",
        "DAY",
        "day-DAY",
        "CARD:DAY",
        "\"CARD\"",
        "{\"card\": \"CARD\"}",
        "{\"day\":DAY,\"card\":\"CARD\"}",
        "{\"schema\":{\"type\":\"int64\",\"version\":1},\"payload\":DAY}"
      })
  void acceptsRecordKeysThatFollowFromTheSchemaKey(String template) {
    assertThat(filterRules(day -> formatKey(template, day)).partitionerMask()).isEqualTo(1);
  }

  @Test
  void acceptsTheOutputOfTheLongSerializer() {
    assertThat(filterRules(Longs::toByteArray).partitionerMask()).isEqualTo(1);
  }

  /** The Java client hashes each spelling, so a key that has both is in two partitions. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "DAY|0DAY",
        "DAY|CARD",
        "CARD|\"CARD\"",
        "{\"day\":DAY}|{\"day\": DAY}",
        "CARD:DAY|DAY:CARD",
        "{\"day\":DAY,\"n\":700}|{\"day\":DAY,\"n\":701}",
        "other|other"
      })
  void rejectsTwoSpellingsOfTheSchemaKey(String first, String second) {
    assertThat(filterRules(day -> formatKey(day < 40 ? first : second, day)).isEmpty()).isTrue();
  }

  @Test
  void acceptsAvroKeysOfOneSchemaIdWithOnlyKeyColumns() throws Exception {
    try (SchemaRegistryServer registry = new SchemaRegistryServer(null)) {
      setup.setOption("schema_registry.url", registry.getUrl());
      String record =
          "{\"type\": \"record\", \"name\": \"Key\", \"fields\": [{\"name\": \"day\", \"type\": \"long\"}%s]}";
      registry.registerSchema("a", "AVRO", record.formatted(""));
      registry.registerSchema("b", "AVRO", record.formatted("").replace("Key", "Other"));
      registry.registerSchema(
          "c", "AVRO", record.formatted(", {\"name\": \"n\", \"type\": \"long\"}"));

      assertThat(filterRules(day -> encodeAvro(1, day)).partitionerMask()).isEqualTo(1);
      assertThat(filterRules(day -> encodeAvro(1, day + 1)).isEmpty()).as("other value").isTrue();
      assertThat(filterRules(day -> encodeAvro(1 + day / 40, day)).isEmpty())
          .as("two ids")
          .isTrue();
      assertThat(filterRules(day -> encodeAvro(3, day, 5)).isEmpty()).as("further field").isTrue();
    }
  }

  /** Checkpoints, their answers and rollbacks interleave with records of up to two partitioners. */
  @Test
  void savesNoKeyInTwoPartitionsAndStopsOnlyForTwoPartitioners() {
    int rejectionCount = 0;
    for (int seed = 0; seed < 5000; seed++) {
      Agreement agreement = new Agreement(seed);
      agreement.runSteps(/* mixesPartitioners= */ seed % 2 == 0);
      assertThat(seed % 2 == 0 || agreement.rejectionCount == 0).as("seed %d", seed).isTrue();
      rejectionCount += agreement.rejectionCount;
    }
    assertThat(rejectionCount).isPositive();
  }

  /** The readers of all partitions, each on its own worker. */
  private final class Agreement {
    private final KafkaOptions options = KafkaOptions.parse(setup.getOptions());
    private final RecordConverter converter = new RecordConverter(SCHEMA, options);
    private final List<PlacementCheck> checks = new ArrayList<>();
    private final List<Runnable> answers = new ArrayList<>();
    private final int seed;
    private final Random random;
    private List<PlacementClaim> checkpoint =
        Collections.nCopies(
            PARTITION_COUNT,
            new PlacementClaim(
                0, PlacementRules.ALL, /* isAgreed= */ false, /* isPartial= */ false));
    private Map<Integer, Integer> checkpointedPartitions = Map.of();
    private Map<Integer, Integer> partitionsByDay = new HashMap<>();
    private int rejectionCount;

    Agreement(int seed) {
      this.seed = seed;
      random = new Random(seed);
    }

    void runSteps(boolean mixesPartitioners) {
      restartReaders();
      for (int step = 0; step < 200; step++) {
        int choice = random.nextInt(100);
        if (choice < 50) {
          readRecord(
              mixesPartitioners && random.nextBoolean() ? Partitioner.MURMUR2 : Partitioner.CRC32);
        } else if (choice < 70) {
          checkpoint = checks.stream().map(PlacementCheck::getClaim).toList();
          checkpointedPartitions = Map.copyOf(partitionsByDay);
        } else if (choice >= 97) {
          restartReaders();
        } else if (!answers.isEmpty()) {
          answers.remove(random.nextInt(answers.size())).run();
        }
      }
    }

    private void readRecord(Partitioner partitioner) {
      int day = random.nextInt(6) + seed;
      byte[] key = formatKey("DAY", day);
      int partition = partitioner.selectPartition(key, PARTITION_COUNT);
      PlacementCheck.Result result = checks.get(partition).pollProposal(() -> {});
      if (result == PlacementCheck.Result.ACCEPTED) {
        RowBatch rows = new RowBatch(SCHEMA);
        result =
            checks
                .get(partition)
                .checkRows(convertRecord(converter, partition, key, day, rows), rows, 0);
      }
      if (result == PlacementCheck.Result.ACCEPTED) {
        assertThat(partitionsByDay.computeIfAbsent(day, _ -> partition))
            .as("seed %d", seed)
            .isEqualTo(partition);
      }
      rejectionCount +=
          result == PlacementCheck.Result.REJECTED || result == PlacementCheck.Result.TIED ? 1 : 0;
    }

    private void restartReaders() {
      partitionsByDay = new HashMap<>(checkpointedPartitions);
      checks.clear();
      for (PlacementClaim claim : checkpoint) {
        checks.add(
            new PlacementCheck(
                claim,
                new PlacementMatcher(SCHEMA, options),
                this::requestSummary,
                /* isEnforced= */ true));
      }
    }

    private CompletableFuture<CheckpointedClaims.Summary> requestSummary() {
      CheckpointedClaims.Summary summary = CheckpointedClaims.summarizeClaims(checkpoint);
      CompletableFuture<CheckpointedClaims.Summary> answer = new CompletableFuture<>();
      answers.add(() -> answer.complete(summary));
      return answer;
    }
  }

  /** Returns the rules that place 50 records whose keys the Java client has hashed. */
  private PlacementRules filterRules(IntFunction<byte[]> recordKeys) {
    KafkaOptions options = KafkaOptions.parse(setup.getOptions());
    RecordConverter converter = new RecordConverter(SCHEMA, options);
    PlacementMatcher matcher = new PlacementMatcher(SCHEMA, options);
    PlacementRules rules = PlacementRules.ALL;
    int day = 0;
    while (day < 50) {
      byte[] key = recordKeys.apply(day);
      int partition = Utils.toPositive(Utils.murmur2(key)) % PARTITION_COUNT;
      RowBatch rows = new RowBatch(SCHEMA);
      try {
        rules =
            matcher.filterRules(
                rules, convertRecord(converter, partition, key, day, rows), rows, 0);
        day++;
      } catch (DecoderUnavailableException e) {
        e.waitForRetry();
      }
    }
    return rules;
  }

  private static SourceRecord convertRecord(
      RecordConverter converter, int partition, byte[] key, int day, RowBatch rows) {
    byte[] value =
        "{\"card\": \"%s\", \"day\": %d}".formatted(formatCard(day), day).getBytes(UTF_8);
    PartitionPosition position = new PartitionPosition(0, 0);
    RecordChunk.Entry entry =
        new RecordChunk.Entry(
            0, 0, 0, 0, 0, key.length, key.length, value.length, key.length + value.length);
    RecordChunk chunk =
        new RecordChunk(position, List.of(entry), Bytes.concat(key, value), position, 0);
    converter.appendRow(partition, chunk, 0, rows, VNODES);
    return converter.getRecord(partition, chunk, 0);
  }

  /** Some cards equal their day or a field name, or are not ASCII. */
  private static String formatCard(int day) {
    return List.of(Integer.toString(day), "c-" + day, "card", "é" + day).get(day % 4);
  }

  private static byte[] formatKey(String template, int day) {
    return template
        .replace("CARD", formatCard(day))
        .replace("DAY", Integer.toString(day))
        .getBytes(UTF_8);
  }

  /** Each of {@code values} is below 64, and so takes one byte. */
  private static byte[] encodeAvro(int schemaId, int... values) {
    ByteBuffer encoded = ByteBuffer.allocate(5 + values.length).put((byte) 0).putInt(schemaId);
    IntStream.of(values).forEach(value -> encoded.put((byte) (2 * value)));
    return encoded.array();
  }
}
