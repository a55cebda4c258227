package io.epochlog.connector.kafka.source;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.Split;
import io.epochlog.connector.kafka.source.fetch.RecordChunk;
import io.epochlog.connector.kafka.source.fetch.RecordConverter;
import io.epochlog.connector.kafka.source.topic.KafkaOptions;
import io.epochlog.connector.kafka.source.topic.PartitionPosition;
import io.epochlog.connector.text.PayloadRun;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.schema.Column;
import io.epochlog.core.schema.ColumnType;
import io.epochlog.core.schema.Schema;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RunConverterTest {
  private static final Schema SCHEMA =
      new Schema(
          List.of(new Column("id", ColumnType.INT64), new Column("name", ColumnType.STRING)),
          List.of("id"));
  private static final Split SPLIT = new Split("0", new VnodeRange(8, 24), ByteString.EMPTY, 3);
  private static final int RECORD_COUNT = 100;
  private static final int UNUSUAL_INDEX = 40;

  /** A converter opens no connection. */
  private static final KafkaOptions OPTIONS =
      KafkaOptions.parse(
          ConnectorOptions.create("kafka", Path.of("."))
              .withOption("bootstrap_servers", "kafka.invalid:9092")
              .withOption("topic", "events"));

  private final RecordConverter converter = new RecordConverter(SCHEMA, OPTIONS);
  private final RowBatch rows = new RowBatch(SCHEMA);

  /** An empty text stands for a tombstone. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "null",
        "{'id':null,'name':'a'}",
        "{'id':1,'name':'__debezium_unavailable_value'}",
        "{'id':1,'name':'a'}{}",
        "{'name':'a','id':1}"
      })
  void givesTheRowsOfSingleRecordsUpToAnUnusualOne(String value) {
    RecordChunk chunk = createChunk(value);
    RowBatch expected = new RowBatch(SCHEMA);
    for (int index = 0; index < UNUSUAL_INDEX; index++) {
      converter.appendRow(0, chunk, index, expected, SPLIT.vnodes());
    }
    SPLIT.shiftVnodes(expected, 0);

    assertThat(appendRun(chunk, Long.MAX_VALUE, Integer.MAX_VALUE, Long.MAX_VALUE))
        .isEqualTo(UNUSUAL_INDEX);
    assertSameRows(expected);
  }

  @Test
  void endsAtEachLimit() {
    RecordChunk chunk = createChunk("null");

    assertThat(appendRun(chunk, RECORD_COUNT - 1, Integer.MAX_VALUE, Long.MAX_VALUE)).isZero();
    assertThat(appendRun(chunk, RECORD_COUNT, Integer.MAX_VALUE, Long.MAX_VALUE))
        .isEqualTo(UNUSUAL_INDEX);
    assertThat(appendRun(chunk, Long.MAX_VALUE, 30, Long.MAX_VALUE)).isEqualTo(30);
    assertThat(appendRun(chunk, Long.MAX_VALUE, Integer.MAX_VALUE, 500)).isBetween(12, 39);
    assertThat(rows.getValueBytes()).isLessThanOrEqualTo(500);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "null", "{'id':null,'name':'a'}", "{'name':'a','id':40}"})
  void convertsTheChunksOfABacklogInParallelUpToARejectedRecord(String value) {
    Semaphore permits = new Semaphore(2);
    ParallelConverter parallel =
        new ParallelConverter(
            SCHEMA, 0, SPLIT.vnodes(), () -> new RecordConverter(SCHEMA, OPTIONS), permits);
    RunConverter runs = new RunConverter(converter, SPLIT, 0, Long.MAX_VALUE, null);
    List<RecordChunk> chunks = Stream.generate(() -> createChunk(value)).limit(40).toList();
    int expectedCount = value.contains("40") ? RECORD_COUNT : UNUSUAL_INDEX;
    RowBatch expected = new RowBatch(SCHEMA);
    for (int index = 0; index < expectedCount; index++) {
      converter.appendRow(0, chunks.getFirst(), index, expected, SPLIT.vnodes());
    }
    SPLIT.shiftVnodes(expected, 0);

    for (int index = 0; index < 30; index++) {
      RecordChunk chunk = chunks.get(index);
      RowBatch converted = parallel.findRows(chunk);
      assertThat(converted != null).isEqualTo(index > ParallelConverter.MIN_BACKLOG_SCORE);
      if (converted != null) {
        assertThat(converted.getRowCount()).isEqualTo(expectedCount);
        rows.clear();
        while (rows.getRowCount() < expectedCount) {
          long bytesLimit = rows.getValueBytes() + 100;
          runs.appendRun(chunk, rows.getRowCount(), converted, rows, RECORD_COUNT, bytesLimit);
          assertThat(rows.getValueBytes()).isBetween(bytesLimit - 99, bytesLimit);
        }
        assertSameRows(expected);
      }
      int next = index + 2;
      parallel.finishChunk(chunk, true, count -> chunks.subList(next, next + count));
    }
    assertThat(permits.availablePermits()).isZero();
    parallel.cancelConversions();
    assertThat(permits.availablePermits()).isEqualTo(2);
  }

  private void assertSameRows(RowBatch expected) {
    for (int row = 0; row < expected.getRowCount(); row++) {
      assertThat(rows.getColumn(0).getLong(row)).isEqualTo(row);
      assertThat(rows.getVnode(row)).isEqualTo(expected.getVnode(row));
      assertThat(rows.getOperation(row)).isEqualTo(expected.getOperation(row));
    }
  }

  private int appendRun(RecordChunk chunk, long limitOffset, int rowCountLimit, long bytesLimit) {
    rows.clear();
    int count =
        new RunConverter(converter, SPLIT, 0, limitOffset, null)
            .appendRun(chunk, 0, null, rows, rowCountLimit, bytesLimit);
    assertThat(rows.getRowCount()).isEqualTo(count);
    return count;
  }

  private static RecordChunk createChunk(String unusualValue) {
    List<RecordChunk.Entry> entries = new ArrayList<>();
    StringBuilder text = new StringBuilder();
    for (int index = 0; index < RECORD_COUNT; index++) {
      String value = index == UNUSUAL_INDEX ? unusualValue : "{'id':" + index + ",'name':'a'}";
      int start = text.length();
      text.append(value.replace('\'', '"'));
      int length = value.isEmpty() ? -1 : value.length();
      entries.add(new RecordChunk.Entry(index, 0, 0, 0, start, -1, start, length, text.length()));
    }
    byte[] data = text.repeat(' ', PayloadRun.PADDING_BYTES).toString().getBytes(UTF_8);
    return new RecordChunk(
        new PartitionPosition(0, 0), entries, data, new PartitionPosition(RECORD_COUNT, 0), 0);
  }
}
