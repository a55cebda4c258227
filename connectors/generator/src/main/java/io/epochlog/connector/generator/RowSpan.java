package io.epochlog.connector.generator;

import io.epochlog.core.row.KeyHasher;
import io.epochlog.core.row.RowBatch;

/**
 * Reserved rows of a batch whose values are being generated, with what all columns derive from.
 *
 * @param firstRow the batch index of the first row; the arrays are indexed from 0
 * @param salt the mixed seed, for values that belong to a key and not to a row
 * @param states each row's hash of (seed, vnode, sequence)
 * @param keys each row's key number
 * @param times each row's event time in microseconds, increasing within a vnode
 * @param bits scratch memory for {@link #drawBits}
 */
record RowSpan(
    RowBatch batch, int firstRow, long salt, long[] states, int[] keys, long[] times, long[] bits) {
  private static final long STREAM_STEP = 0xD1342543DE82EF95L;

  int getRowCount() {
    return states.length;
  }

  long[] getLane(int column) {
    return batch.getColumn(column).getLane(0);
  }

  /**
   * Returns 64 random bits for each row, valid until the next call. They depend on the row and on
   * {@code stream} only. Mixing has its own loop, which the JIT compiler vectorizes.
   */
  long[] drawBits(int stream) {
    for (int index = 0; index < states.length; index++) {
      bits[index] = deriveBits(states[index], stream);
    }
    return bits;
  }

  /** Returns 64 random bits that depend on the seed, {@code id} and {@code stream} only. */
  long drawEntityBits(long id, int stream) {
    return deriveBits(salt + id, stream);
  }

  static long deriveBits(long state, int stream) {
    return KeyHasher.mixBits(state + stream * STREAM_STEP);
  }

  /** Maps the high 32 random bits to {@code [0, bound)}, for a bound up to 2^31. */
  static long reduceToRange(long random, long bound) {
    return ((random >>> 32) * bound) >>> 32;
  }
}
