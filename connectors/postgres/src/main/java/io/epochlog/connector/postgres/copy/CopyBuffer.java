package io.epochlog.connector.postgres.copy;

import com.google.common.primitives.Shorts;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;

/** Fields in PostgreSQL's binary COPY format: each is a 32-bit length and that many bytes. */
public final class CopyBuffer {
  static final int NULL_LENGTH = -1;

  private static final byte[] SIGNATURE =
      "PGCOPY\n\377\r\n\0".getBytes(StandardCharsets.ISO_8859_1);
  private static final VarHandle SHORT_VIEW = createView(short[].class);
  private static final VarHandle INT_VIEW = createView(int[].class);
  private static final VarHandle LONG_VIEW = createView(long[].class);
  private static final int NUMERIC_BASE = 10_000;
  private static final int NUMERIC_BASE_DIGITS = 4;
  private static final short NUMERIC_NEGATIVE = 0x4000;
  private static final short NUMERIC_NAN = (short) 0xC000;
  private static final short NUMERIC_POSITIVE_INFINITY = (short) 0xD000;
  private static final short NUMERIC_NEGATIVE_INFINITY = (short) 0xF000;
  private static final int[] POWERS_OF_TEN = {1, 10, 100, 1_000, 10_000};

  /** It grows for a larger number, such as the square of a float. */
  private short[] numericDigits = new short[96];

  private final int initialCapacityBytes;
  private ByteBuffer bytes;

  CopyBuffer(int initialCapacityBytes) {
    this.initialCapacityBytes = initialCapacityBytes;
    bytes = ByteBuffer.allocate(initialCapacityBytes);
  }

  /**
   * Writes {@code count} fields at their {@code offsets}, and advances those. Each loop has no call
   * or branch.
   */
  static void writeFields(byte[] output, int[] offsets, int width, long[] values, int count) {
    switch (width) {
      case Short.BYTES -> {
        for (int index = 0; index < count; index++) {
          int offset = offsets[index];
          INT_VIEW.set(output, offset, Short.BYTES);
          SHORT_VIEW.set(output, offset + Integer.BYTES, (short) values[index]);
        }
      }
      case Integer.BYTES -> {
        for (int index = 0; index < count; index++) {
          LONG_VIEW.set(
              output,
              offsets[index],
              ((long) Integer.BYTES << Integer.SIZE) | (values[index] & 0xFFFFFFFFL));
        }
      }
      case Long.BYTES -> {
        for (int index = 0; index < count; index++) {
          int offset = offsets[index];
          INT_VIEW.set(output, offset, Long.BYTES);
          LONG_VIEW.set(output, offset + Integer.BYTES, values[index]);
        }
      }
      default -> {
        for (int index = 0; index < count; index++) {
          writeField(output, offsets[index], width, values[index]);
        }
      }
    }
    for (int index = 0; index < count; index++) {
      offsets[index] += Integer.BYTES + width;
    }
  }

  /**
   * Writes a field of 1, 2, 4 or 8 bytes. This and the next methods return the offset after their
   * bytes.
   */
  static int writeField(byte[] output, int offset, int width, long value) {
    int valueOffset = writeLength(output, offset, width);
    switch (width) {
      case Byte.BYTES -> output[valueOffset] = (byte) value;
      case Short.BYTES -> writeShort(output, valueOffset, (short) value);
      case Integer.BYTES -> INT_VIEW.set(output, valueOffset, (int) value);
      default -> writeLong(output, valueOffset, value);
    }
    return valueOffset + width;
  }

  static int writeLength(byte[] output, int offset, int length) {
    INT_VIEW.set(output, offset, length);
    return offset + Integer.BYTES;
  }

  static int writeShort(byte[] output, int offset, short value) {
    SHORT_VIEW.set(output, offset, value);
    return offset + Short.BYTES;
  }

  static int writeLong(byte[] output, int offset, long value) {
    LONG_VIEW.set(output, offset, value);
    return offset + Long.BYTES;
  }

  private static VarHandle createView(Class<?> arrayType) {
    return MethodHandles.byteArrayViewVarHandle(arrayType, ByteOrder.BIG_ENDIAN);
  }

  public byte[] getArray() {
    return bytes.array();
  }

  public int getSize() {
    return bytes.position();
  }

  public void clear() {
    bytes.clear();
  }

  /** Frees the memory that a large row needed, which is outside the connection's limit. */
  public void shrinkCapacity() {
    if (bytes.capacity() > initialCapacityBytes) {
      bytes = ByteBuffer.allocate(initialCapacityBytes);
    }
  }

  /** Appends bytes that the caller writes to {@link #getArray}. */
  public void skipBytes(int byteCount) {
    reserveBytes(byteCount).position(getSize() + byteCount);
  }

  void putHeader() {
    reserveBytes(SIGNATURE.length + 8).put(SIGNATURE).putInt(0).putInt(0);
  }

  void putTrailer() {
    reserveBytes(Short.BYTES).putShort((short) -1);
  }

  void putNull() {
    reserveBytes(Integer.BYTES).putInt(NULL_LENGTH);
  }

  /** Writes a field's length, and returns the buffer to which the caller writes that many bytes. */
  ByteBuffer beginField(int length) {
    return reserveBytes(Integer.BYTES + length).putInt(length);
  }

  /** Writes {@code unscaled / 10^scale} as numeric, for a scale that is not negative. */
  void putNumeric(long unscaled, int scale) {
    // Digits are aligned at the decimal point, so the last one may be padded with zeros.
    int padding = -scale & (NUMERIC_BASE_DIGITS - 1);
    int lastDigitBase = POWERS_OF_TEN[NUMERIC_BASE_DIGITS - padding];
    numericDigits[0] = (short) (Math.abs(unscaled % lastDigitBase) * POWERS_OF_TEN[padding]);
    int digitCount = 1;
    for (long rest = Math.abs(unscaled / lastDigitBase); rest != 0; rest /= NUMERIC_BASE) {
      numericDigits[digitCount++] = (short) (rest % NUMERIC_BASE);
    }
    putNumericDigits(digitCount, unscaled < 0, scale);
  }

  void putNumeric(BigDecimal value) {
    int scale = Math.max(value.scale(), 0);
    BigInteger rest =
        value.abs().setScale(scale + (-scale & (NUMERIC_BASE_DIGITS - 1))).unscaledValue();
    int digitCount = 0;
    do {
      BigInteger[] division = rest.divideAndRemainder(BigInteger.valueOf(NUMERIC_BASE));
      numericDigits = Shorts.ensureCapacity(numericDigits, digitCount + 1, digitCount);
      numericDigits[digitCount++] = division[1].shortValue();
      rest = division[0];
    } while (rest.signum() != 0);
    putNumericDigits(digitCount, value.signum() < 0, scale);
  }

  /** Writes NaN, or an infinity, which the server accepts from version 14 on. */
  void putNonFiniteNumeric(double value) {
    short infinitySign = value > 0 ? NUMERIC_POSITIVE_INFINITY : NUMERIC_NEGATIVE_INFINITY;
    beginField(4 * Short.BYTES)
        .putInt(0)
        .putShort(Double.isNaN(value) ? NUMERIC_NAN : infinitySign)
        .putShort((short) 0);
  }

  private void putNumericDigits(int digitCount, boolean negative, int scale) {
    int weight = digitCount - 1 - Math.ceilDiv(scale, NUMERIC_BASE_DIGITS);
    ByteBuffer field = beginField((4 + digitCount) * Short.BYTES);
    field.putShort((short) digitCount).putShort((short) weight);
    field.putShort(negative ? NUMERIC_NEGATIVE : 0).putShort((short) scale);
    for (int index = digitCount - 1; index >= 0; index--) {
      field.putShort(numericDigits[index]);
    }
  }

  private ByteBuffer reserveBytes(int byteCount) {
    if (bytes.remaining() < byteCount) {
      bytes =
          ByteBuffer.allocate(bytes.position() * 5 / 4 + byteCount + initialCapacityBytes)
              .put(bytes.flip());
    }
    return bytes;
  }
}
