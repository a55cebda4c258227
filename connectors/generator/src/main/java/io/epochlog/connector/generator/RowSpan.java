package io.epochlog.connector.generator;

import io.epochlog.core.row.KeyHasher;
import io.epochlog.core.row.RowBatch;

/**
 * Reserved rows of a batch whose values are being generated, with what all columns derive from.
 *
 * <p>The JIT compiler vectorizes a loop only if it has no table lookup and uses one index for all
 * its arrays. So arithmetic has loops of its own over the scratch arrays, which are indexed from 0.
 *
 * @param firstRow the batch index of the first row
 * @param salt the mixed seed, for values that belong to a key and not to a row
 */
record RowSpan(RowBatch batch, int firstRow, int rowCount, long salt, Scratch scratch) {
  private static final long STREAM_STEP = 0xD1342543DE82EF95L;

  /**
   * Reusable arrays of one length.
   *
   * @param states each row's hash of (seed, vnode, sequence)
   * @param keys each row's key number
   * @param times each row's event time in microseconds, increasing within a vnode
   * @param bits the result of {@link #drawBits}
   * @param values for a filler's intermediate results
   */
  record Scratch(long[] states, long[] keys, long[] times, long[] bits, long[] values) {
    static Scratch allocateArrays(int length) {
      return new Scratch(
          new long[length], new long[length], new long[length], new long[length], new long[length]);
    }
  }

  long[] getLongVector(int column) {
    return batch.getColumn(column).getLongVector(0);
  }

  /** Copies a scratch array into the span's rows of a column. */
  void storeValues(long[] values, int column, int vectorIndex) {
    System.arraycopy(
        values, 0, batch.getColumn(column).getLongVector(vectorIndex), firstRow, rowCount);
  }

  /**
   * Returns 64 random bits for each row, valid until the next call. They depend on the row and on
   * {@code stream} only. The caller may overwrite them.
   */
  long[] drawBits(int stream) {
    return mixValues(scratch.states, stream * STREAM_STEP, scratch.bits);
  }

  /** Returns the scratch values, sampled with {@link #drawBits} of {@code stream}. */
  long[] drawSamples(BucketSampler sampler, int stream) {
    sampler.sampleValues(drawBits(stream), scratch.values, 0, rowCount);
    return scratch.values;
  }

  /**
   * Stores 64 random bits for each of {@code ids} in {@code target}, and returns it. They depend on
   * the seed, the id and {@code stream} only.
   */
  long[] drawEntityBits(long[] ids, int stream, long[] target) {
    return mixValues(ids, salt + stream * STREAM_STEP, target);
  }

  /** Stores the hash of each value plus {@code addend} in {@code target}, and returns it. */
  long[] mixValues(long[] values, long addend, long[] target) {
    for (int index = 0; index < rowCount; index++) {
      target[index] = KeyHasher.mixBits(values[index] + addend);
    }
    return target;
  }

  static long deriveBits(long state, int stream) {
    return KeyHasher.mixBits(state + stream * STREAM_STEP);
  }

  /** Maps the high 32 random bits to {@code [0, bound)}, for a bound up to 2^31. */
  static long reduceToRange(long random, long bound) {
    return ((random >>> 32) * bound) >>> 32;
  }
}
