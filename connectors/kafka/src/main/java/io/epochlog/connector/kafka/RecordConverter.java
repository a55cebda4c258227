package io.epochlog.connector.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Utf8;
import io.epochlog.connector.text.InputException;
import io.epochlog.connector.text.JsonObjectParser;
import io.epochlog.connector.text.ValueParser;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.row.InvalidValueException;
import io.epochlog.core.row.Operation;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.row.RowBuilder;
import io.epochlog.core.schema.Schema;
import java.util.Arrays;

/** Converts records to rows. Not thread-safe. */
final class RecordConverter {

  /** A parser keeps the buffers of its largest record, and a worker has one for each actor. */
  private static final int MAX_RETAINED_TEXT_BYTES = 32 << 10;

  private static final byte[] BYTE_ORDER_MARK = "\uFEFF".getBytes(UTF_8);

  /** A schema registry's serializer writes a zero byte and a schema id before the JSON. */
  private static final int REGISTRY_HEADER_BYTES = 5;

  private final Schema schema;
  private final KafkaOptions options;
  private final ValueParser keyValues;
  private JsonObjectParser objects;

  RecordConverter(Schema schema, KafkaOptions options) {
    this.schema = schema;
    this.options = options;
    keyValues = new ValueParser(schema, options.format().times());
    objects = createObjectParser();
  }

  /**
   * Appends the row of record {@code index}, unless it is a tombstone to skip.
   *
   * @throws InputException if the record does not fit the schema
   * @throws DecoderUnavailableException if that cannot be decided now
   */
  void appendRow(int partition, RecordChunk chunk, int index, RowBatch output, VnodeRange vnodes) {
    RecordChunk.Entry entry = chunk.getEntry(index);
    boolean tombstone = entry.valueLength() < 0;
    if (tombstone && options.tombstones() == KafkaOptions.Tombstones.SKIP) {
      return;
    }
    if (tombstone && options.tombstones() == KafkaOptions.Tombstones.ERROR) {
      throw new InputException(
          "the record has no value; set tombstones to skip or delete, and run job update");
    }
    int start = tombstone ? entry.keyStart() : entry.valueStart();
    int length = tombstone ? Math.max(0, entry.keyLength()) : entry.valueLength();
    appendText(chunk.getData(), start, start + length, tombstone, output, vnodes);
  }

  /**
   * Appends the row of an operator's JSON object, which replaces the value of record {@code index}.
   */
  void appendReplacement(
      int partition,
      RecordChunk chunk,
      int index,
      byte[] json,
      RowBatch output,
      VnodeRange vnodes) {
    appendText(json, 0, json.length, /* tombstone= */ false, output, vnodes);
  }

  private void appendText(
      byte[] data,
      int prefixStart,
      int end,
      boolean tombstone,
      RowBatch output,
      VnodeRange vnodes) {
    int start = skipPrefix(data, prefixStart, end);
    validateText(data, start, end);
    RowBuilder row = output.beginRow();
    try {
      if (tombstone) {
        parseKey(row, data, start, end);
      } else if (!objects.parseObject(row, data, start, end)) {
        throw new InputException("the value is empty; expected a JSON object");
      }
      row.endRow(tombstone ? Operation.DELETE : Operation.INSERT, vnodes);
      // The parser also refers to data, which is a whole chunk, until it gets the next record.
      if ((end == data.length ? end : end - start) > MAX_RETAINED_TEXT_BYTES) {
        objects = createObjectParser();
      }
    } catch (InputException | InvalidValueException e) {
      objects = createObjectParser();
      throw new InputException((tombstone ? "the tombstone's key: " : "") + e.getMessage());
    }
  }

  private void parseKey(RowBuilder row, byte[] data, int start, int end) {
    int[] keyColumns = schema.getKeyIndexes();
    if (start == end) {
      throw new InputException("it is missing, so there is no row to delete");
    } else if (data[start] == '{' || keyColumns.length != 1) {
      objects.parseObject(row, data, start, end);
    } else if (data[start] == '"') {
      // Taken literally it would match no row, and the deletion would be lost without an error.
      throw new InputException("expected a JSON object, or the key's text without quotes");
    } else {
      char[] text = new String(data, start, end - start, UTF_8).toCharArray();
      keyValues.parseValue(row, keyColumns[0], text, 0, text.length);
    }
  }

  private static int skipPrefix(byte[] data, int start, int end) {
    int markEnd = start + BYTE_ORDER_MARK.length;
    if (end - start > REGISTRY_HEADER_BYTES
        && data[start] == 0
        && data[start + REGISTRY_HEADER_BYTES] == '{') {
      return start + REGISTRY_HEADER_BYTES;
    }
    return markEnd <= end
            && data[start] == BYTE_ORDER_MARK[0]
            && Arrays.equals(data, start, markEnd, BYTE_ORDER_MARK, 0, BYTE_ORDER_MARK.length)
        ? markEnd
        : start;
  }

  private static void validateText(byte[] data, int start, int end) {
    if (end - start > JsonObjectParser.MAX_TEXT_BYTES) {
      throw new InputException(
          "the record has %d bytes; the limit is %d"
              .formatted(end - start, JsonObjectParser.MAX_TEXT_BYTES));
    }
    if ((start < end && data[start] == 0) || !Utf8.isWellFormed(data, start, end - start)) {
      throw new InputException("the record is not UTF-8 text; Avro and Protobuf are not supported");
    }
  }

  private JsonObjectParser createObjectParser() {
    return new JsonObjectParser(
        schema, options.format().times(), "a record holds one whole JSON object");
  }
}
