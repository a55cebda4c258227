package io.epochlog.connector.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Utf8;
import io.epochlog.connector.text.InputException;
import io.epochlog.connector.text.JsonText;
import java.io.EOFException;
import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import org.apache.avro.Schema;

/**
 * A cursor over one Avro datum, with the checks that the library's decoder lacks for untrusted
 * input. It allocates nothing for a length or a count that the input claims. Not thread-safe.
 */
final class AvroInput {
  /** Nulls and empty records take no bytes, so the size alone does not bound the work. */
  private static final int MAX_VALUES_PER_BYTE = 16;

  private static final int MIN_VALUE_LIMIT = 100_000;
  private static final VarHandle INT_VIEW =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  static final long CONTINUATION_BITS = 0x8080808080808080L;
  static final int MAX_INT_BYTES = 5;
  static final int MAX_LONG_BYTES = 10;

  private final byte[] data;
  private final int end;
  private int position;
  private long remainingValueCount;

  /** Reads one item of an array or a map. */
  interface ItemReader {
    void readItem(int index) throws IOException;
  }

  AvroInput(byte[] data, int start, int end) {
    this.data = data;
    this.end = end;
    position = start;
    remainingValueCount = MIN_VALUE_LIMIT + (long) MAX_VALUES_PER_BYTE * (end - start);
  }

  static InputException createError(String reason) {
    return new InputException("invalid Avro: " + reason);
  }

  byte[] getData() {
    return data;
  }

  int getEnd() {
    return end;
  }

  int getPosition() {
    return position;
  }

  void setPosition(int newPosition) {
    position = newPosition;
  }

  int readInt() throws IOException {
    int zigzag = (int) readVarint(MAX_INT_BYTES);
    return (zigzag >>> 1) ^ -(zigzag & 1);
  }

  long readLong() throws IOException {
    long zigzag = readVarint(MAX_LONG_BYTES);
    return (zigzag >>> 1) ^ -(zigzag & 1);
  }

  float readFloat() throws IOException {
    return Float.intBitsToFloat((int) INT_VIEW.get(data, skipBytes(Float.BYTES)));
  }

  double readDouble() throws IOException {
    return Double.longBitsToDouble((long) LONG_VIEW.get(data, skipBytes(Double.BYTES)));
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
    int index = readInt();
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
    return skipBytes(type.getType() == Schema.Type.FIXED ? type.getFixedSize() : readLong());
  }

  String readString() throws IOException {
    int start = skipBytes(readLong());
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

  void skipValue(Schema type) throws IOException {
    Skipper.INSTANCE.walkValue(this, type);
  }

  private static final class Skipper extends AvroWalker {
    private static final Skipper INSTANCE = new Skipper();

    @Override
    boolean readScalar(AvroInput input, Schema type) throws IOException {
      switch (type.getType()) {
        case NULL -> {}
        case BOOLEAN -> input.readBoolean();
        case INT -> input.readInt();
        case LONG -> input.readLong();
        case FLOAT -> input.skipBytes(Float.BYTES);
        case DOUBLE -> input.skipBytes(Double.BYTES);
        case STRING, BYTES, FIXED -> input.readContent(type);
        case ENUM -> input.readIndex(type.getEnumSymbols().size());
        case UNION, ARRAY, MAP, RECORD -> {
          return false;
        }
      }
      return true;
    }

    @Override
    void readMapKey(AvroInput input) throws IOException {
      input.skipBytes(input.readLong());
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

  /** Returns the item count of the next block of an array or a map, or 0 at its end. */
  long readBlockHeader() throws IOException {
    long count = readLong();
    if (count < 0) {
      count = -count;
      if (readLong() < 0) {
        throw createError("the size of a block is negative");
      }
    }
    takeValues(count);
    return count;
  }

  /** Returns eight bytes in little-endian order. */
  static long getWord(byte[] bytes, int index) {
    return (long) LONG_VIEW.get(bytes, index);
  }

  /** Returns the varint in {@code word}, whose last byte has the lowest of {@code endBits}. */
  static long joinVarintBits(long word, long endBits) {
    long bits = word & (endBits ^ (endBits - 1));
    bits = (bits & 0x007f007f007f007fL) | ((bits & 0x7f007f007f007f00L) >>> 1);
    bits = (bits & 0x00003fff00003fffL) | ((bits & 0x3fff00003fff0000L) >>> 2);
    return (bits & 0x0fffffffL) | ((bits >>> 32) << 28);
  }

  /** Decodes up to eight bytes without a branch on their count. */
  private long readVarint(int maxByteCount) throws IOException {
    if (position <= end - Long.BYTES) {
      long word = getWord(data, position);
      long endBits = ~word & CONTINUATION_BITS;
      int byteCount = (Long.numberOfTrailingZeros(endBits) + 1) >>> 3;
      if (endBits != 0 && byteCount <= maxByteCount) {
        position += byteCount;
        return joinVarintBits(word, endBits);
      }
    }
    return readVarintBytes(maxByteCount);
  }

  private long readVarintBytes(int maxByteCount) throws IOException {
    long value = 0;
    for (int index = 0; index < maxByteCount; index++) {
      byte next = data[skipBytes(1)];
      value |= (next & 0x7fL) << (7 * index);
      if (next >= 0) {
        return value;
      }
    }
    throw new IOException("a number exceeds " + maxByteCount + " bytes");
  }

  private int skipBytes(long length) throws IOException {
    int start = getPosition();
    if (length < 0 || length > end - start) {
      throw new EOFException();
    }
    position += (int) length;
    return start;
  }
}
