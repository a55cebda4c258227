package io.epochlog.connector.kafka.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Utf8;
import io.epochlog.connector.text.InputException;
import io.epochlog.connector.text.JsonText;
import java.io.EOFException;
import java.io.IOException;
import org.apache.avro.Schema;
import org.apache.avro.io.BinaryDecoder;
import org.apache.avro.io.DecoderFactory;

/**
 * Apache Avro's decoder of one datum, with the checks that it lacks for untrusted input. It
 * allocates nothing for a length or a count that the input claims. Not thread-safe.
 */
final class AvroInput {
  /** Nulls and empty records take no bytes, so the size alone does not bound the work. */
  private static final int MAX_VALUES_PER_BYTE = 16;

  private static final int MIN_VALUE_LIMIT = 100_000;

  private final byte[] data;
  private final int end;
  private BinaryDecoder decoder;
  private long remainingValueCount;

  /** Reads one item of an array or a map. */
  interface ItemReader {
    void readItem(int index) throws IOException;
  }

  AvroInput(byte[] data, int start, int end) {
    this.data = data;
    this.end = end;
    decoder = DecoderFactory.get().binaryDecoder(data, start, end - start, null);
    remainingValueCount = MIN_VALUE_LIMIT + (long) MAX_VALUES_PER_BYTE * (end - start);
  }

  static InputException createError(String reason) {
    return new InputException("invalid Avro: " + reason);
  }

  BinaryDecoder getDecoder() {
    return decoder;
  }

  byte[] getData() {
    return data;
  }

  int getPosition() throws IOException {
    return end - decoder.inputStream().available();
  }

  void setPosition(int position) {
    decoder = DecoderFactory.get().binaryDecoder(data, position, end - position, null);
  }

  boolean readBoolean() throws IOException {
    int value = data[skipBytes(1)];
    if (value != 0 && value != 1) {
      throw createError("a boolean is neither 0 nor 1");
    }
    return value == 1;
  }

  /** Reads the index of a union's branch or an enum's symbol, which must be below {@code count}. */
  int readIndex(int count) throws IOException {
    int index = decoder.readInt();
    if (index < 0 || index >= count) {
      throw createError("the index of a union or an enum is out of range");
    }
    return index;
  }

  Schema readBranch(Schema union) throws IOException {
    return union.getTypes().get(readIndex(union.getTypes().size()));
  }

  /** Moves past a string, bytes or a fixed, and returns the index at which its content starts. */
  int readContent(Schema type) throws IOException {
    return skipBytes(
        type.getType() == Schema.Type.FIXED ? type.getFixedSize() : decoder.readLong());
  }

  String readString() throws IOException {
    int start = skipBytes(decoder.readLong());
    if (!Utf8.isWellFormed(data, start, getPosition() - start)) {
      throw createError("a string is not UTF-8");
    }
    return new String(data, start, getPosition() - start, UTF_8);
  }

  /** Reads an array, or a map, whose blocks are alike. */
  void readItems(ItemReader items) throws IOException {
    int index = 0;
    for (long count = readBlockHeader(); count > 0; count = readBlockHeader()) {
      for (long item = 0; item < count; item++) {
        items.readItem(index++);
      }
    }
  }

  /** Moves past a value that lies within {@code depth} records, arrays and maps. */
  void skipValue(Schema type, int depth) throws IOException {
    countValue(depth);
    switch (type.getType()) {
      case NULL -> {}
      case BOOLEAN -> readBoolean();
      case INT -> decoder.readInt();
      case LONG -> decoder.readLong();
      case FLOAT -> skipBytes(Float.BYTES);
      case DOUBLE -> skipBytes(Double.BYTES);
      case STRING, BYTES, FIXED -> readContent(type);
      case ENUM -> readIndex(type.getEnumSymbols().size());
      case UNION -> skipValue(readBranch(type), depth);
      case ARRAY -> readItems(_ -> skipValue(type.getElementType(), depth + 1));
      case MAP ->
          readItems(
              _ -> {
                skipBytes(decoder.readLong());
                skipValue(type.getValueType(), depth + 1);
              });
      case RECORD -> {
        for (Schema.Field field : type.getFields()) {
          skipValue(field.schema(), depth + 1);
        }
      }
    }
  }

  /** Throws if a value at {@code depth} exceeds a limit. */
  void countValue(int depth) {
    if (depth >= JsonText.MAX_NESTING_DEPTH) {
      throw createError(
          "it exceeds the limit of " + JsonText.MAX_NESTING_DEPTH + " nesting levels");
    }
    takeValues(1);
  }

  private void takeValues(long count) {
    if (count < 0 || count > remainingValueCount) {
      throw createError("it exceeds the limit of " + MAX_VALUES_PER_BYTE + " values for each byte");
    }
    remainingValueCount -= count;
  }

  private long readBlockHeader() throws IOException {
    long count = decoder.readLong();
    if (count < 0) {
      count = -count;
      if (decoder.readLong() < 0) {
        throw createError("the size of a block is negative");
      }
    }
    takeValues(count);
    return count;
  }

  private int skipBytes(long length) throws IOException {
    int start = getPosition();
    if (length < 0 || length > end - start) {
      throw new EOFException();
    }
    decoder.skipFixed((int) length);
    return start;
  }
}
