package io.epochlog.benchmarks.headroom;

import java.util.SplittableRandom;

/**
 * The position of each vnode after each epoch, as a pure function, so that sink tasks need not read
 * an index. Vnodes differ in rate and epochs vary, so that reports compress no better than real
 * ones.
 */
final class LightLog {
  private static final long MIN_ROWS_PER_EPOCH = 300;
  private static final long ROW_RATE_RANGE = 400;
  private static final long ROW_COUNT_NOISE = 64;
  private static final long BYTES_PER_ROW = 72;
  private static final long BYTE_COUNT_NOISE = 512;

  private LightLog() {}

  /** Returns the number of rows in {@code vnode} through {@code epoch}. */
  static long computeSequence(int vnode, long epoch) {
    long rowsPerEpoch = MIN_ROWS_PER_EPOCH + drawNumber(vnode, 0, ROW_RATE_RANGE);
    return epoch == 0 ? 0 : epoch * rowsPerEpoch + drawNumber(vnode, epoch, ROW_COUNT_NOISE);
  }

  /** Returns the stored bytes of {@code vnode} through {@code epoch}. */
  static long computeStoredBytes(int vnode, long epoch) {
    return epoch == 0
        ? 0
        : computeSequence(vnode, epoch) * BYTES_PER_ROW
            + drawNumber(vnode, -epoch, BYTE_COUNT_NOISE);
  }

  private static long drawNumber(int vnode, long salt, long bound) {
    return new SplittableRandom(salt << Integer.SIZE | vnode).nextLong(bound);
  }
}
