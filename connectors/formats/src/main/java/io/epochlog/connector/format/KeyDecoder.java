package io.epochlog.connector.format;

import io.epochlog.connector.format.RecordFormat.KeyFormat;
import io.epochlog.connector.text.FieldTarget;
import io.epochlog.connector.text.InputException;
import io.epochlog.core.row.RowBuilder;
import io.epochlog.core.schema.ColumnType.Kind;
import io.epochlog.core.schema.Schema;
import java.math.BigInteger;

/** Decodes the key of a record, which is a structure or a single value. Not thread-safe. */
final class KeyDecoder {
  private static final int NO_COLUMN = -1;
  private static final String FORMAT_ADVICE =
      "set key_format to text, json, binary, avro or protobuf";

  private final RecordFormat format;
  private final ColumnWriter writer;
  private final int scalarColumn;
  private final boolean acceptsStructure;
  private final PayloadDecoder jsonStructures;
  private final PayloadDecoder jsonScalars;
  private final RegistryDecoder registered;

  private KeyDecoder(Schema schema, RecordFormat format, FieldTarget structure, int scalarColumn) {
    this.format = format;
    this.scalarColumn = scalarColumn;
    FieldTarget scalar = scalarColumn == NO_COLUMN ? structure : new FieldTarget.Leaf(scalarColumn);
    acceptsStructure = !(structure instanceof FieldTarget.Leaf);
    writer = new ColumnWriter(schema, format);
    jsonStructures = format.createJsonDecoder(schema, structure);
    jsonScalars = format.createJsonDecoder(schema, scalar);
    registered = new RegistryDecoder(schema, format, format.getKeyRegistry(), structure, scalar);
  }

  /** Returns a decoder for the paths that begin at {@code $key}. */
  static KeyDecoder createForTarget(Schema schema, RecordFormat format, FieldTarget target) {
    return new KeyDecoder(
        schema,
        format,
        target,
        target instanceof FieldTarget.Leaf leaf ? leaf.column() : NO_COLUMN);
  }

  /**
   * Returns a decoder of keys that have a value's fields, or are the only one of {@code
   * keyColumns}.
   */
  static KeyDecoder createForValueFields(
      Schema schema, RecordFormat format, FieldTarget target, int[] keyColumns) {
    return new KeyDecoder(
        schema, format, target, keyColumns.length == 1 ? keyColumns[0] : NO_COLUMN);
  }

  /** Sets columns from the key of {@code record}, unless it is null. */
  void decodeKey(RowBuilder row, SourceRecord record) {
    if (record.getKeyLength() < 0) {
      return;
    }
    byte[] data = record.getData();
    int start = record.getKeyStart();
    int end = start + record.getKeyLength();
    switch (selectFormat(data, start, end)) {
      case AVRO, PROTOBUF -> registered.decodePayload(row, data, start, end);
      case JSON -> setJson(row, data, start, end);
      case BINARY -> setBinary(row, data, start, end);
      case TEXT -> setText(row, data, start, end);
      case AUTO ->
          setUndeclaredText(
              row, data, acceptsStructure ? JsonDecoder.skipPrefix(data, start, end) : start, end);
    }
  }

  /**
   * Like {@link #decodeKey}, for a comparison. A wrong guess that a quoted key is JSON alters no
   * row there.
   */
  void decodeComparedKey(RowBuilder row, SourceRecord record) {
    int start = record.getKeyStart();
    if (format.getKeyFormat() == KeyFormat.AUTO
        && record.getKeyLength() > 0
        && record.getData()[start] == '"') {
      setJson(row, record.getData(), start, start + record.getKeyLength());
    } else {
      decodeKey(row, record);
    }
  }

  /** Like {@link #decodeKey}, for a key that has a schema registry's header. */
  void decodeRegistryKey(RowBuilder row, SourceRecord record) {
    int start = record.getKeyStart();
    registered.decodePayload(row, record.getData(), start, start + record.getKeyLength());
  }

  private void setJson(RowBuilder row, byte[] data, int start, int end) {
    boolean hasFields = hasJsonFields(data, start, end);
    if (hasFields
        && format.getKeyFormat() == KeyFormat.AUTO
        && !acceptsStructure
        && writer.getKind(scalarColumn) != Kind.JSON) {
      throw new InputException(
          "it has fields; take one as in $key.id, or the key's whole text with key_format: text");
    }
    (hasFields ? jsonStructures : jsonScalars).decodePayload(row, data, start, end);
  }

  /** Returns whether the key of {@code record} has named fields. */
  boolean isStructure(SourceRecord record) {
    int start = record.getKeyStart();
    int end = start + record.getKeyLength();
    return start < end
        && switch (selectFormat(record.getData(), start, end)) {
          case AVRO, PROTOBUF -> registered.isStructure(record.getData(), start, end);
          case JSON -> hasJsonFields(record.getData(), start, end);
          default -> false;
        };
  }

  private KeyFormat selectFormat(byte[] data, int start, int end) {
    if (format.getKeyFormat() != KeyFormat.AUTO) {
      return format.getKeyFormat();
    }
    if (format.getValueFormat() != RecordFormat.ValueFormat.JSON
        && RegistryDecoder.hasHeader(data, start, end)) {
      return KeyFormat.AVRO;
    }
    return scalarColumn == NO_COLUMN
            || (acceptsStructure && isObject(data, start, end))
            || (format.readsKeyPayloads() && findPayload(data, start, end) >= 0)
        ? KeyFormat.JSON
        : KeyFormat.AUTO;
  }

  private boolean hasJsonFields(byte[] data, int start, int end) {
    int payloadStart = findPayload(data, start, end);
    return payloadStart < 0 ? isObject(data, start, end) : data[payloadStart] == '{';
  }

  /** Returns the index of the payload, if the key is in Kafka Connect's envelope; otherwise -1. */
  private int findPayload(byte[] data, int start, int end) {
    return format.hasEnvelope()
        ? ConnectJsonDecoder.findPayload(data, JsonDecoder.skipPrefix(data, start, end), end)
        : -1;
  }

  private static boolean isObject(byte[] data, int prefixStart, int end) {
    int start = JsonDecoder.skipPrefix(data, prefixStart, end);
    return start < end && data[start] == '{';
  }

  /** Taken literally, a quoted or binary key would match no row, and a deletion would be lost. */
  private void setUndeclaredText(RowBuilder row, byte[] data, int start, int end) {
    Kind kind = writer.getKind(scalarColumn);
    if (start < end
        && (data[start] == '"' || data[start] == 0)
        && kind != Kind.BYTES
        && kind != Kind.JSON) {
      throw new InputException(
          "expected a JSON object, or the key's text without quotes; " + FORMAT_ADVICE);
    }
    setText(row, data, start, end);
  }

  private void setText(RowBuilder row, byte[] data, int start, int end) {
    checkScalar();
    if (acceptsStructure) {
      // The key stands for a field of the value, so bytes are spelled as they are there.
      writer.parseText(row, scalarColumn, data, start, end);
    } else {
      writer.setUntypedText(row, scalarColumn, data, start, end);
    }
  }

  /** Reads the output of Kafka's serializers of integers and byte arrays. */
  private void setBinary(RowBuilder row, byte[] data, int start, int end) {
    checkScalar();
    int length = end - start;
    if (ColumnWriter.isInteger(writer.getKind(scalarColumn))
        && Integer.bitCount(length) == 1
        && length <= Long.BYTES) {
      row.setLong(scalarColumn, new BigInteger(data, start, length).longValue());
    } else {
      writer.setBinary(row, scalarColumn, data, start, end, LogicalType.NONE);
    }
  }

  private void checkScalar() {
    if (scalarColumn == NO_COLUMN) {
      throw new InputException("the columns need a key with fields; " + FORMAT_ADVICE);
    }
  }
}
