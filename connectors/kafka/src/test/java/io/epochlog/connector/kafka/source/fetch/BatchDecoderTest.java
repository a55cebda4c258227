package io.epochlog.connector.kafka.source.fetch;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.client.connector.InputRequirement;
import io.epochlog.connector.kafka.source.KafkaOptions;
import io.epochlog.connector.kafka.source.PartitionPosition;
import io.epochlog.connector.kafka.source.SourceSetup;
import io.epochlog.connector.kafka.source.gap.GapPolicy;
import io.epochlog.testing.ExpectedFailure;
import java.nio.file.Path;
import java.util.Set;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;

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

  /** The broker lists no aborted transaction, since the next one's commit marker ends it too. */
  @Test
  void expectedFailureBrokerHasLostAnAbortMarker() {
    MemoryRecords aborted =
        MemoryRecords.withTransactionalRecords(
            11, Compression.NONE, 7, (short) 0, 0, 0, new SimpleRecord("aborted".getBytes(UTF_8)));

    try (BatchDecoder decoder = createDecoder(aborted)) {
      int recordCount = decoder.decodeChunk().getRecordCount();
      ExpectedFailure.assertFailsWith("but was: 1", () -> assertThat(recordCount).isZero());
    }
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
        1 << 20);
  }
}
