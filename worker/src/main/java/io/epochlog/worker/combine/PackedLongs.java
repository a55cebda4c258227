package io.epochlog.worker.combine;

import java.util.Arrays;
import java.util.Objects;

/**
 * An array of longs that takes no memory while all equal its base, 4 bytes for each while they are
 * near the base, and otherwise 8.
 */
final class PackedLongs {
  private static final int[] NO_INTS = {};
  private static final long[] NO_LONGS = {};
  private static final int OBJECT_BYTES = 48;

  private long base;
  private boolean hasBase;
  private int capacity;
  private int[] narrowOffsets = NO_INTS;
  private long[] wideOffsets = NO_LONGS;

  private PackedLongs(boolean hasBase) {
    this.hasBase = hasBase;
  }

  /** Creates an array whose elements are initially 0. */
  static PackedLongs createZeroed() {
    return new PackedLongs(true);
  }

  /** Creates an array whose base is the first value that is set. Unset elements are undefined. */
  static PackedLongs createUninitialized() {
    return new PackedLongs(false);
  }

  long getValue(int index) {
    if (index < narrowOffsets.length) {
      return base + narrowOffsets[index];
    }
    return index < wideOffsets.length ? base + wideOffsets[index] : base;
  }

  void setValue(int index, long value) {
    long offset = value - base;
    if (index < narrowOffsets.length && offset == (int) offset) {
      narrowOffsets[index] = (int) offset;
    } else {
      setOtherValue(index, value);
    }
  }

  /** Is separate, so that the compiler inlines {@link #setValue}. */
  private void setOtherValue(int index, long value) {
    long offset = value - base;
    if (index < wideOffsets.length) {
      wideOffsets[index] = offset;
    } else if (!hasBase) {
      base = value;
      hasBase = true;
    } else if (offset != 0) {
      widenElements(index, offset);
    }
  }

  /** Sets an element, and returns its previous value. */
  long replaceValue(int index, long value) {
    long previous = getValue(index);
    setValue(index, value);
    return previous;
  }

  /** Sets the element at each of {@code indexes[from, to)} to {@code value}. */
  void fillValues(int[] indexes, int from, int to, long value) {
    if (hasBase && value == base && narrowOffsets.length == 0 && wideOffsets.length == 0) {
      return;
    }
    for (int position = from; position < to; position++) {
      setValue(indexes[position], value);
    }
  }

  /** Sets the element at each of {@code indexes[from, to)} to that of {@code values}. */
  void setValues(int[] indexes, long[] values, int from, int to) {
    for (int position = from; position < to; position++) {
      setValue(indexes[position], values[position]);
    }
  }

  /**
   * Like {@link #setValues}, but adds to a zeroed array. Returns the position of the first value
   * whose sum does not fit the elements' present width, or {@code to}.
   */
  int addValues(int[] indexes, long[] values, int from, int to) {
    int position = from;
    for (int[] narrow = narrowOffsets; narrow.length > 0 && position < to; position++) {
      // A sum that overflows 64 bits is far outside the range of an int.
      long sum = narrow[indexes[position]] + values[position];
      if (sum != (int) sum) {
        break;
      }
      narrow[indexes[position]] = (int) sum;
    }
    for (long[] wide = wideOffsets; wide.length > 0 && position < to; position++) {
      long previous = wide[indexes[position]];
      long sum = previous + values[position];
      if (((previous ^ sum) & (values[position] ^ sum)) < 0) {
        break;
      }
      wide[indexes[position]] = sum;
    }
    return position;
  }

  void growCapacity(int newCapacity) {
    capacity = newCapacity;
    if (narrowOffsets.length > 0) {
      narrowOffsets = Arrays.copyOf(narrowOffsets, capacity);
    } else if (wideOffsets.length > 0) {
      wideOffsets = Arrays.copyOf(wideOffsets, capacity);
    }
  }

  long getAllocatedBytes() {
    return OBJECT_BYTES
        + (long) Integer.BYTES * narrowOffsets.length
        + (long) Long.BYTES * wideOffsets.length;
  }

  private void widenElements(int index, long offset) {
    Objects.checkIndex(index, capacity);
    if (offset == (int) offset) {
      narrowOffsets = new int[capacity];
      narrowOffsets[index] = (int) offset;
      return;
    }
    wideOffsets = new long[capacity];
    for (int other = 0; other < narrowOffsets.length; other++) {
      wideOffsets[other] = narrowOffsets[other];
    }
    narrowOffsets = NO_INTS;
    wideOffsets[index] = offset;
  }
}
