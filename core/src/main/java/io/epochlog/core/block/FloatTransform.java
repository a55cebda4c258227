package io.epochlog.core.block;

/** Reversible maps from float bits to integers that the long vector encodings can narrow. */
final class FloatTransform {
  private static final double[] POWERS_OF_TEN = {1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6};
  private static final int SAMPLE_SIZE = 16;

  // Integers beyond these magnitudes are about as wide as the floats themselves.
  private static final double MAX_FLOAT32_INTEGER = 1 << 20;
  private static final double MAX_FLOAT64_INTEGER = (double) (1L << 44);

  private FloatTransform() {}

  /**
   * Writes the tag of a transform and returns the transformed long vector, possibly {@code bits}
   * itself.
   */
  static long[] applyTransform(
      long[] bits,
      int count,
      boolean float64,
      int candidates,
      LongVectorPool pool,
      ByteWriter output) {
    int digits = Encoding.DECIMAL_FLOAT.isIn(candidates) ? findDigits(bits, count, float64) : -1;
    if (digits >= 0) {
      long[] integers = pool.acquireLongVector(count);
      if (convertToIntegers(bits, count, float64, POWERS_OF_TEN[digits], integers)) {
        Encoding.DECIMAL_FLOAT.writeTag(output);
        output.writeVarint(digits);
        return integers;
      }
    }
    if (!Encoding.ROTATED_FLOAT.isIn(candidates) || !hasSampledNegative(bits, count, float64)) {
      Encoding.PLAIN.writeTag(output);
      return bits;
    }
    Encoding.ROTATED_FLOAT.writeTag(output);
    if (float64) {
      // Flipping the top bit keeps the exponents on both sides of 1.0 adjacent in signed order.
      for (int index = 0; index < count; index++) {
        bits[index] = Long.rotateLeft(bits[index], 1) ^ Long.MIN_VALUE;
      }
    } else {
      for (int index = 0; index < count; index++) {
        bits[index] = ((bits[index] << 1) & 0xFFFFFFFFL) | ((bits[index] >>> 31) & 1);
      }
    }
    return bits;
  }

  /** Reads a transform and its long vector, and stores the float bits from index {@code start}. */
  static void decodeFloats(
      ByteReader input,
      LongVectorDecoder vectorDecoder,
      boolean float64,
      long[] target,
      int start,
      int count,
      int[] runLengths) {
    Encoding encoding = Encoding.readTag(input);
    boolean decimal = encoding == Encoding.DECIMAL_FLOAT;
    int digits = decimal ? input.readCount("decimal digits", 0, POWERS_OF_TEN.length - 1) : 0;
    vectorDecoder.decodeLongVector(target, start, count, runLengths);
    switch (encoding) {
      case PLAIN -> {}
      case DECIMAL_FLOAT -> convertToBits(target, start, count, float64, POWERS_OF_TEN[digits]);
      case ROTATED_FLOAT -> restoreSigns(target, start, start + count, float64);
      default -> throw encoding.createMisplacedError("floats");
    }
  }

  private static void restoreSigns(long[] values, int from, int to, boolean float64) {
    if (float64) {
      for (int index = from; index < to; index++) {
        values[index] = Long.rotateRight(values[index] ^ Long.MIN_VALUE, 1);
      }
    } else {
      for (int index = from; index < to; index++) {
        values[index] = (values[index] >>> 1) | ((values[index] & 1) << 31);
      }
    }
  }

  private static boolean hasSampledNegative(long[] bits, int count, boolean float64) {
    long bitUnion = 0;
    for (int index = 0; index < count; index += count / SAMPLE_SIZE + 1) {
      bitUnion |= bits[index];
    }
    return float64 ? bitUnion < 0 : (int) bitUnion < 0;
  }

  /** Returns the fewest decimal digits that represent a sample exactly, or -1. */
  private static int findDigits(long[] bits, int count, boolean float64) {
    int digits = 0;
    for (int index = 0; index < count; index += count / SAMPLE_SIZE + 1) {
      while (!isExact(bits[index], float64, POWERS_OF_TEN[digits])) {
        if (++digits == POWERS_OF_TEN.length) {
          return -1;
        }
      }
    }
    return digits;
  }

  private static boolean isExact(long bits, boolean float64, double scale) {
    long integer = computeInteger(bits, float64, scale);
    return Math.abs((double) integer) < (float64 ? MAX_FLOAT64_INTEGER : MAX_FLOAT32_INTEGER)
        && computeBits(integer, float64, scale) == bits;
  }

  private static boolean convertToIntegers(
      long[] bits, int count, boolean float64, double scale, long[] integers) {
    for (int index = 0; index < count; index++) {
      integers[index] = computeInteger(bits[index], float64, scale);
      if (computeBits(integers[index], float64, scale) != bits[index]) {
        return false;
      }
    }
    return true;
  }

  private static void convertToBits(
      long[] values, int start, int count, boolean float64, double scale) {
    for (int index = start; index < start + count; index++) {
      values[index] = computeBits(values[index], float64, scale);
    }
  }

  private static long computeInteger(long bits, boolean float64, double scale) {
    double value = float64 ? Double.longBitsToDouble(bits) : Float.intBitsToFloat((int) bits);
    return (long) Math.rint(value * scale);
  }

  private static long computeBits(long integer, boolean float64, double scale) {
    double value = (double) integer / scale;
    return float64
        ? Double.doubleToRawLongBits(value)
        : Integer.toUnsignedLong(Float.floatToRawIntBits((float) value));
  }
}
