package io.epochlog.connector.kafka.source.fetch;

import io.epochlog.connector.format.DecoderUnavailableException;
import io.epochlog.connector.format.EventFields;
import io.epochlog.connector.format.FieldHistory;
import io.epochlog.connector.format.RecordDecoder;
import io.epochlog.connector.format.RecordHeader;
import io.epochlog.connector.format.SourceRecord;
import io.epochlog.connector.kafka.source.topic.KafkaOptions;
import io.epochlog.connector.text.InputException;
import io.epochlog.connector.text.PayloadRun;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.schema.Schema;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Presents a chunk's records to their decoder, and applies the tombstone policy. Not thread-safe.
 */
public final class RecordConverter {
  private final KafkaOptions options;
  private final RecordDecoder decoder;
  private final Map<Integer, FieldHistory> historiesByPartition = new HashMap<>();

  private record ChunkRecord(
      String topic,
      int partition,
      RecordChunk chunk,
      int index,
      RecordChunk.Entry entry,
      Map<Integer, FieldHistory> histories)
      implements SourceRecord {
    @Override
    public byte[] getData() {
      return chunk.getData();
    }

    @Override
    public int getKeyStart() {
      return entry.keyStart();
    }

    @Override
    public int getKeyLength() {
      return entry.keyLength();
    }

    @Override
    public int getValueStart() {
      return entry.valueStart();
    }

    @Override
    public int getValueLength() {
      return entry.valueLength();
    }

    @Override
    public String getTopic() {
      return topic;
    }

    @Override
    public int getPartition() {
      return partition;
    }

    @Override
    public long getOffset() {
      return entry.offset();
    }

    @Override
    public long getTimestampMillis() {
      return entry.timestampMillis();
    }

    @Override
    public List<RecordHeader> getHeaders() {
      return chunk.getHeaders(index).stream()
          .map(header -> new RecordHeader(header.key(), header.value()))
          .toList();
    }

    @Override
    public FieldHistory getFieldHistory() {
      return Objects.requireNonNullElseGet(histories.get(partition), FieldHistory::new);
    }
  }

  /** Creates a converter to rows of {@code schema}. */
  public RecordConverter(Schema schema, KafkaOptions options) {
    this.options = options;
    decoder = new RecordDecoder(schema, options.format());
  }

  /**
   * Appends the rows of record {@code index}, unless it is a tombstone to skip.
   *
   * @throws InputException if the record does not fit the schema
   * @throws DecoderUnavailableException if that cannot be decided now
   */
  public void appendRow(
      int partition, RecordChunk chunk, int index, RowBatch output, VnodeRange vnodes) {
    SourceRecord record = getRecord(partition, chunk, index);
    if (!decoder.isTombstone(record)) {
      decoder.appendValue(record, output, vnodes);
    } else if (options.tombstones() == KafkaOptions.Tombstones.DELETE) {
      decoder.appendDeletion(record, output, vnodes);
    } else if (options.tombstones() == KafkaOptions.Tombstones.ERROR) {
      throw new InputException(
          "the record has no value; set tombstones to skip or delete, and run job update");
    }
  }

  /** Like {@link #appendRow}, but returns false for a record without a value or its content. */
  public boolean tryAppendInsert(
      int partition, RecordChunk chunk, int index, RowBatch output, VnodeRange vnodes) {
    SourceRecord record = getRecord(partition, chunk, index);
    if (chunk.getEntry(index).isOmitted() || decoder.isTombstone(record)) {
      return false;
    }
    decoder.appendValue(record, output, vnodes);
    return true;
  }

  /** See {@link RecordDecoder#supportsRuns}. */
  public boolean supportsRuns() {
    return decoder.supportsRuns();
  }

  /** See {@link RecordDecoder#appendRun}. */
  public int appendRun(PayloadRun run, RowBatch output, VnodeRange vnodes) {
    return decoder.appendRun(run, output, vnodes);
  }

  /**
   * Appends the row of an operator's JSON object, which replaces the value of record {@code index}.
   */
  public void appendReplacement(
      int partition,
      RecordChunk chunk,
      int index,
      byte[] json,
      RowBatch output,
      VnodeRange vnodes) {
    decoder.appendReplacement(getRecord(partition, chunk, index), json, output, vnodes);
  }

  /** Has the records of {@code partition} checked against {@code history}, and added to it. */
  public void setFieldHistory(int partition, FieldHistory history) {
    historiesByPartition.put(partition, history);
  }

  /** Returns record {@code index} of {@code chunk}. */
  public SourceRecord getRecord(int partition, RecordChunk chunk, int index) {
    return new ChunkRecord(
        options.topic(), partition, chunk, index, chunk.getEntry(index), historiesByPartition);
  }

  /** See {@link RecordDecoder#findEventFields}. */
  public @Nullable EventFields findEventFields(int partition, RecordChunk chunk, int index) {
    return decoder.findEventFields(getRecord(partition, chunk, index));
  }
}
