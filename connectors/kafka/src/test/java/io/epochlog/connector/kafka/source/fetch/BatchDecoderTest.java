package io.epochlog.connector.kafka.source.fetch;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hashing;
import io.epochlog.client.connector.InputRequirement;
import io.epochlog.connector.kafka.source.SourceSetup;
import io.epochlog.connector.kafka.source.topic.GapPolicy;
import io.epochlog.connector.kafka.source.topic.KafkaOptions;
import io.epochlog.connector.kafka.source.topic.PartitionPosition;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.xerial.snappy.Snappy;

/** Batches that a current broker does not accept from a producer. */
class BatchDecoderTest {
  /** A decoder opens no connection. */
  private static final KafkaOptions OPTIONS =
      KafkaOptions.parse(
          new SourceSetup(Path.of("."), "kafka.invalid:9092", "events").getOptions());

  @Test
  void resumesWithinACompressedBatchOfEachFormatVersion() {
    for (byte magic = 0; magic <= RecordBatch.CURRENT_MAGIC_VALUE; magic++) {
      try (BatchDecoder decoder = createDecoder(createBatch(magic))) {
        RecordChunk chunk = decoder.decodeChunk();

        assertThat(chunk.getRecordCount()).isOne();
        RecordChunk.Entry entry = chunk.getEntry(0);
        assertThat(new String(chunk.getData(), entry.valueStart(), entry.valueLength(), UTF_8))
            .isEqualTo("second");
        assertThat(chunk.getEnd().offset()).isEqualTo(12);
        assertThat(decoder.getStopCause()).isNull();
      }
    }
  }

  /** The chunks are read last, so that one that shares a reused buffer fails. */
  @ParameterizedTest
  @EnumSource(CompressionType.class)
  void decodesRandomRecordsIntoIndependentChunks(CompressionType compression) {
    Random random = new Random(1);
    List<SimpleRecord> expected = new ArrayList<>();
    List<RecordChunk> chunks = new ArrayList<>();
    for (int batchIndex = 0; batchIndex < 20; batchIndex++) {
      SimpleRecord[] records = new SimpleRecord[random.nextInt(1, 100)];
      Arrays.setAll(
          records,
          _ ->
              new SimpleRecord(
                  random.nextLong(1L << 41), createBytes(random, 8), createBytes(random, 18)));
      Collections.addAll(expected, records);
      try (BatchDecoder decoder =
          createDecoder(
              MemoryRecords.withRecords(11L, Compression.of(compression).build(), records))) {
        while (!decoder.isFinished()) {
          chunks.add(decoder.decodeChunk());
        }
      }
    }

    List<SimpleRecord> actual = new ArrayList<>();
    for (RecordChunk chunk : chunks) {
      for (int index = 0; index < chunk.getRecordCount(); index++) {
        RecordChunk.Entry entry = chunk.getEntry(index);
        byte[] value =
            entry.valueLength() < 0
                ? null
                : Arrays.copyOfRange(
                    chunk.getData(), entry.valueStart(), entry.valueStart() + entry.valueLength());
        actual.add(
            new SimpleRecord(
                entry.timestampMillis(),
                entry.keyLength() < 0 ? null : chunk.copyKey(index),
                value));
      }
    }
    assertThat(actual).isEqualTo(expected);
  }

  @Test
  void stopsBeforeABatchWithAWrongChecksum() {
    MemoryRecords batch = createBatch(RecordBatch.CURRENT_MAGIC_VALUE);
    int lastIndex = batch.sizeInBytes() - 1;
    batch.buffer().put(lastIndex, (byte) ~batch.buffer().get(lastIndex));

    try (BatchDecoder decoder = createDecoder(batch)) {
      assertThat(decoder.decodeChunk().getEnd().offset()).isEqualTo(11);
      assertThat(decoder.getStopCause()).contains("corrupt");
    }
  }

  @Test
  void copiesNoRecordForItsTimestamp() {
    MemoryRecords batch =
        MemoryRecords.withRecords(
            11L, Compression.zstd().build(), new SimpleRecord(5, new byte[4 << 20]));

    try (BatchDecoder decoder =
        createDecoder(
            batch,
            new BatchDecoder.Options(
                OPTIONS.transactionOutcomes(),
                1 << 16,
                /* omitsContents= */ true,
                /* leaderEpoch= */ -1))) {
      RecordChunk chunk = decoder.decodeChunk();

      assertThat(chunk.getEntry(0).timestampMillis()).isEqualTo(5);
      assertThat(decoder.getLargestRecordBytes()).isZero();
    }
  }

  /** librdkafka compresses a batch as one block, without the framing of the Java client. */
  @Test
  void opensASnappyBlockOnlyWithinItsLimit() throws IOException {
    SimpleRecord[] records = new SimpleRecord[4000];
    Arrays.fill(records, new SimpleRecord(new byte[1000]));
    MemoryRecords batch =
        compressAsOneBlock(MemoryRecords.withRecords(11L, Compression.NONE, records));

    int requiredBytes;
    try (BatchDecoder decoder = createDecoder(batch)) {
      assertThat(decoder.decodeChunk().getEnd().offset()).isEqualTo(11);
      assertThat(decoder.isFinished()).isTrue();
      assertThat(decoder.getStopCause()).isNull();
      requiredBytes = decoder.getLargestRecordBytes();
    }
    try (BatchDecoder decoder =
        createDecoder(
            batch,
            new BatchDecoder.Options(
                OPTIONS.transactionOutcomes(),
                requiredBytes,
                /* omitsContents= */ false,
                /* leaderEpoch= */ -1))) {
      assertThat(decoder.decodeChunk().getRecordCount()).isPositive();
      assertThat(decoder.getBlockBytes()).isBetween(4_000_000, 2 * requiredBytes);
    }
  }

  private static MemoryRecords compressAsOneBlock(MemoryRecords plain) throws IOException {
    int headerBytes = DefaultRecordBatch.RECORD_BATCH_OVERHEAD;
    byte[] bytes = Utils.toArray(plain.buffer());
    byte[] block = Snappy.compress(Arrays.copyOfRange(bytes, headerBytes, bytes.length));
    ByteBuffer batch =
        ByteBuffer.allocate(headerBytes + block.length).put(bytes, 0, headerBytes).put(block);
    // These are the length, the attributes, and the checksum of all that follows it.
    batch.putInt(8, batch.capacity() - 12).putShort(21, CompressionType.SNAPPY.id);
    batch.putInt(17, Hashing.crc32c().hashBytes(batch.array(), 21, batch.capacity() - 21).asInt());
    return MemoryRecords.readableRecords(batch.flip());
  }

  private static byte @Nullable [] createBytes(Random random, int maxLengthBits) {
    byte[] bytes = new byte[random.nextInt(1 << random.nextInt(maxLengthBits))];
    random.nextBytes(bytes);
    return random.nextInt(10) == 0 ? null : bytes;
  }

  private static MemoryRecords createBatch(byte magic) {
    return MemoryRecords.withRecords(
        magic,
        10,
        Compression.gzip().build(),
        TimestampType.CREATE_TIME,
        new SimpleRecord("first".getBytes(UTF_8)),
        new SimpleRecord("second".getBytes(UTF_8)));
  }

  private static BatchDecoder createDecoder(MemoryRecords batch) {
    return createDecoder(
        batch,
        new BatchDecoder.Options(
            OPTIONS.transactionOutcomes(),
            1 << 20,
            /* omitsContents= */ false,
            /* leaderEpoch= */ -1));
  }

  private static BatchDecoder createDecoder(MemoryRecords batch, BatchDecoder.Options options) {
    return new BatchDecoder(
        new PartitionData().setRecords(batch),
        new PartitionPosition(11, PartitionPosition.NO_EPOCH),
        new GapPolicy(
            OPTIONS,
            Set.of(InputRequirement.EVERY_RECORD),
            /* takesKeyFromRecordKey= */ false,
            0,
            0,
            /* hasClusterTime= */ false),
        new MarkerCheck(List.of(), 11)
            .scanBatches(new PartitionData().setRecords(batch), 0, options.outcomes()),
        options);
  }
}
