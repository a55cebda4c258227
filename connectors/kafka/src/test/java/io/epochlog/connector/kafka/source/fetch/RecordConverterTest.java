package io.epochlog.connector.kafka.source.fetch;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.connector.kafka.source.topic.KafkaOptions;
import io.epochlog.connector.kafka.source.topic.PartitionPosition;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.schema.Column;
import io.epochlog.core.schema.ColumnType;
import io.epochlog.core.schema.Schema;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RecordConverterTest {
  private static final Schema SCHEMA =
      new Schema(
          List.of(new Column("id", ColumnType.INT64), new Column("name", ColumnType.STRING)),
          List.of());
  private static final int LARGE_BYTES = 3 << 20;
  private static final int CONVERTER_COUNT = 30;

  /** A converter opens no connection. */
  private static final KafkaOptions OPTIONS =
      KafkaOptions.parse(
          ConnectorOptions.create("kafka", Path.of("."))
              .withOption("bootstrap_servers", "kafka.invalid:9092")
              .withOption("topic", "events"));

  @Test
  void retainsNoBufferOfALargeRecord() {
    assertNothingIsRetained(converter -> convertChunk(converter, List.of(1, LARGE_BYTES)));
  }

  @Test
  void retainsNoBufferOfALargeRecordThatSmallOnesFollow() {
    assertNothingIsRetained(
        converter -> {
          convertChunk(converter, List.of(LARGE_BYTES, 1));
          convertChunk(converter, List.of(2, 3));
        });
  }

  @Test
  void retainsNoLargeChunkOfSmallRecords() {
    assertNothingIsRetained(
        converter -> convertChunk(converter, Collections.nCopies(LARGE_BYTES / 2048, 2048)));
  }

  /** Any retained buffer has at least {@link #LARGE_BYTES}, which is twice the limit. */
  private static void assertNothingIsRetained(Consumer<RecordConverter> conversion) {
    long heapBytesBefore = measureLiveHeapBytes();
    List<RecordConverter> converters =
        Stream.generate(() -> new RecordConverter(SCHEMA, OPTIONS)).limit(CONVERTER_COUNT).toList();

    converters.forEach(conversion);

    assertThat(measureLiveHeapBytes() - heapBytesBefore)
        .isLessThan((long) CONVERTER_COUNT * LARGE_BYTES / 2);
    // This use also keeps the converters reachable during the measurement.
    converters.forEach(converter -> convertChunk(converter, List.of(1)));
  }

  private static void convertChunk(RecordConverter converter, List<Integer> nameLengths) {
    List<RecordChunk.Entry> entries = new ArrayList<>();
    StringBuilder text = new StringBuilder();
    for (int length : nameLengths) {
      int start = text.length();
      text.append("{\"id\": 1, \"name\": \"").repeat('x', length).append("\"}");
      entries.add(
          new RecordChunk.Entry(
              entries.size(), 0, 0, 0, start, -1, start, text.length() - start, text.length()));
    }
    RecordChunk chunk =
        new RecordChunk(
            new PartitionPosition(0, 0),
            entries,
            text.toString().getBytes(UTF_8),
            new PartitionPosition(entries.size(), 0),
            0);
    RowBatch rows = new RowBatch(SCHEMA);
    for (int index = 0; index < nameLengths.size(); index++) {
      converter.appendRow(0, chunk, index, rows, new VnodeRange(0, 1));
      assertThat(rows.getColumn(1).getLength(index)).isEqualTo(nameLengths.get(index));
    }
  }

  private static long measureLiveHeapBytes() {
    ManagementFactory.getMemoryMXBean().gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }
}
