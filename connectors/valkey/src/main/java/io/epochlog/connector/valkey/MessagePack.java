package io.epochlog.connector.valkey;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Writes and reads the subset of MessagePack that the server's {@code cmsgpack} shares with the
 * sink. Packed values are stored as field names, so the encoding of a value must never change.
 */
final class MessagePack {
  private static final int FALSE_TAG = 0xc2;
  private static final int TRUE_TAG = 0xc3;
  private static final int INT32_TAG = 0xd2;
  private static final int SHORT_MAP_TAG = 0x80;
  private static final int SHORT_ARRAY_TAG = 0x90;
  private static final int SHORT_STRING_TAG = 0xa0;
  private static final int STRING8_TAG = 0xd9;
  private static final int STRING16_TAG = 0xda;
  private static final int STRING_TAG = 0xdb;
  private static final int ARRAY16_TAG = 0xdc;
  private static final int ARRAY_TAG = 0xdd;
  private static final int MAP16_TAG = 0xde;
  private static final int MAP_TAG = 0xdf;
  private static final int MAX_SHORT_STRING_BYTES = 31;
  private static final int MAX_SHORT_MAP_SIZE = 15;
  private static final int HEADER_BYTES = 5;
  private static final int DEFAULT_CAPACITY_BYTES = 64;

  private ByteBuffer buffer;
  private int valueCount;

  MessagePack(int expectedBytes) {
    buffer = ByteBuffer.allocate(expectedBytes);
  }

  MessagePack() {
    this(DEFAULT_CAPACITY_BYTES);
  }

  /** Takes byte arrays, strings, booleans, integers, lists, maps, and writers as arrays. */
  static byte[] packValues(@Nullable Object... values) {
    int expectedBytes = DEFAULT_CAPACITY_BYTES;
    for (Object value : values) {
      expectedBytes +=
          value instanceof MessagePack array ? array.buffer.position() + DEFAULT_CAPACITY_BYTES : 0;
    }
    MessagePack output = new MessagePack(expectedBytes);
    for (Object value : values) {
      output.writeValue(value);
    }
    return Arrays.copyOf(output.buffer.array(), output.buffer.position());
  }

  /** Returns strings as byte arrays, false as null, and a map as a list of its keys and values. */
  static List<@Nullable Object> unpackValues(byte[] packed) {
    ByteBuffer input = ByteBuffer.wrap(packed);
    List<@Nullable Object> values = new ArrayList<>();
    while (input.hasRemaining()) {
      values.add(readValue(input));
    }
    return values;
  }

  static @Nullable String decodeString(@Nullable Object value) {
    return value instanceof byte[] bytes ? new String(bytes, UTF_8) : null;
  }

  /** Appends an element. A null becomes false, because a Lua array cannot hold nil. */
  void addString(byte @Nullable [] bytes) {
    writeString(bytes);
    valueCount++;
  }

  void addInteger(int number) {
    writeHeader(INT32_TAG, number);
    valueCount++;
  }

  /** Appends an element of a type that {@link #packValues} takes. */
  void addValue(Object value) {
    writeValue(value);
    valueCount++;
  }

  private void writeString(byte @Nullable [] bytes) {
    if (bytes == null) {
      reserveBytes(1).put((byte) FALSE_TAG);
    } else if (bytes.length <= MAX_SHORT_STRING_BYTES) {
      reserveBytes(1 + bytes.length).put((byte) (SHORT_STRING_TAG | bytes.length)).put(bytes);
    } else {
      writeHeader(STRING_TAG, bytes.length);
      reserveBytes(bytes.length).put(bytes);
    }
  }

  private void writeValue(@Nullable Object value) {
    switch (value) {
      case null -> writeString(null);
      case byte[] bytes -> writeString(bytes);
      case String text -> writeString(text.getBytes(UTF_8));
      case Boolean flag -> reserveBytes(1).put((byte) (flag ? TRUE_TAG : FALSE_TAG));
      case Integer number -> writeHeader(INT32_TAG, number);
      case List<?> elements -> {
        writeHeader(ARRAY_TAG, elements.size());
        elements.forEach(this::writeValue);
      }
      case Map<?, ?> map -> {
        if (map.size() <= MAX_SHORT_MAP_SIZE) {
          reserveBytes(1).put((byte) (SHORT_MAP_TAG | map.size()));
        } else {
          writeHeader(MAP_TAG, map.size());
        }
        map.forEach(
            (key, element) -> {
              writeValue(key);
              writeValue(element);
            });
      }
      case MessagePack array -> {
        writeHeader(ARRAY_TAG, array.valueCount);
        reserveBytes(array.buffer.position()).put(array.buffer.array(), 0, array.buffer.position());
      }
      case Object other ->
          throw new IllegalArgumentException("cannot pack a value of " + other.getClass());
    }
  }

  private void writeHeader(int tag, int number) {
    reserveBytes(HEADER_BYTES).put((byte) tag).putInt(number);
  }

  private ByteBuffer reserveBytes(int byteCount) {
    if (buffer.remaining() < byteCount) {
      int capacity = Math.max(2 * buffer.capacity(), buffer.position() + byteCount);
      buffer = ByteBuffer.allocate(capacity).put(buffer.flip());
    }
    return buffer;
  }

  private static @Nullable Object readValue(ByteBuffer input) {
    int tag = Byte.toUnsignedInt(input.get());
    if (tag >= SHORT_STRING_TAG && tag <= SHORT_STRING_TAG + MAX_SHORT_STRING_BYTES) {
      return readString(input, tag - SHORT_STRING_TAG);
    }
    if (tag >= SHORT_MAP_TAG && tag < SHORT_STRING_TAG) {
      return readList(
          input, tag < SHORT_ARRAY_TAG ? 2 * (tag - SHORT_MAP_TAG) : tag - SHORT_ARRAY_TAG);
    }
    return switch (tag) {
      case FALSE_TAG -> null;
      case TRUE_TAG -> true;
      case INT32_TAG -> input.getInt();
      case STRING8_TAG -> readString(input, Byte.toUnsignedInt(input.get()));
      case STRING16_TAG -> readString(input, input.getChar());
      case STRING_TAG -> readString(input, input.getInt());
      case ARRAY16_TAG -> readList(input, input.getChar());
      case ARRAY_TAG -> readList(input, input.getInt());
      case MAP16_TAG -> readList(input, 2 * input.getChar());
      case MAP_TAG -> readList(input, 2 * input.getInt());
      default ->
          throw new IllegalArgumentException(
              "a hash under epochlog: has the unexpected MessagePack tag " + tag);
    };
  }

  private static byte[] readString(ByteBuffer input, int byteCount) {
    byte[] bytes = new byte[byteCount];
    input.get(bytes);
    return bytes;
  }

  private static List<@Nullable Object> readList(ByteBuffer input, int size) {
    List<@Nullable Object> elements = new ArrayList<>();
    while (elements.size() < size) {
      elements.add(readValue(input));
    }
    return elements;
  }
}
