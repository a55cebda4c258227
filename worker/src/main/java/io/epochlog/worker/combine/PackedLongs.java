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
    } else if (index < wideOffsets.length) {
      wideOffsets[index] = offset;
    } else if (!hasBase) {
      base = value;
      hasBase = true;
    } else if (offset != 0) {
      widenElements(index, offset);
    }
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
