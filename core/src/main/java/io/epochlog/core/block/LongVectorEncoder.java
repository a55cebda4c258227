package io.epochlog.core.block;

import static io.epochlog.core.block.Encoding.DELTA;
import static io.epochlog.core.block.Encoding.DICTIONARY;
import static io.epochlog.core.block.Encoding.PATCHED;
import static io.epochlog.core.block.Encoding.PLAIN;
import static io.epochlog.core.block.Encoding.SCALED;
import static io.epochlog.core.block.Encoding.SPARSE;

/**
 * Encodes a long vector of 64-bit integers. A sample proposes encodings, and the first that saves
 * enough over plain bit-packing is used. Arithmetic wraps, so every encoding is exact for every
 * value.
 */
final class LongVectorEncoder {
  private static final int MIN_ADAPTIVE_COUNT = 8;
  private static final int MIN_ADAPTIVE_WIDTH = 5;
  private static final int MIN_SAVED_BITS_PER_ROW = 3;

  private final ByteWriter output;
  private final LongVectorPool pool;
  private final DictionaryBuilder dictionary;
  private final LongVectorSample sample = new LongVectorSample();

  LongVectorEncoder(ByteWriter output, LongVectorPool pool, DictionaryBuilder dictionary) {
    this.output = output;
    this.pool = pool;
    this.dictionary = dictionary;
  }

  /**
   * Writes {@code values}, and may overwrite them.
   *
   * @param runLengths positive lengths, adding up to {@code count}, of the runs that deltas span
   * @param candidates the {@link Encoding#getMask} bits of the encodings to consider
   */
  void encodeLongVector(long[] values, int count, int[] runLengths, int candidates) {
    LongVectorBounds bounds = LongVectorBounds.findBounds(values, count);
    int width = bounds.getPackedWidth();
    if (count >= MIN_ADAPTIVE_COUNT && width >= MIN_ADAPTIVE_WIDTH) {
      sample.sampleLongVector(values, count, runLengths);
      if ((SCALED.isIn(candidates) && tryScaled(values, count, runLengths, candidates))
          || (DELTA.isIn(candidates) && tryDelta(values, count, runLengths, width, candidates))
          || (PATCHED.isIn(candidates) && tryPatched(values, count, width))
          || (SPARSE.isIn(candidates) && trySparse(values, count, width, candidates))
          || (DICTIONARY.isIn(candidates) && tryDictionary(values, count, width))) {
        return;
      }
    }
    PLAIN.writeTag(output);
    BitPacking.writePacked(values, count, bounds.minimum(), width, output);
  }

  private boolean tryScaled(long[] values, int count, int[] runLengths, int candidates) {
    long divisor = sample.findDivisor();
    if (Words.getBitWidth(divisor) <= MIN_SAVED_BITS_PER_ROW) {
      return false;
    }
    long[] quotients = pool.acquireLongVector(count);
    for (int index = 0; index < count; index++) {
      quotients[index] = values[index] / divisor;
      if (quotients[index] * divisor != values[index]) {
        return false;
      }
    }
    SCALED.writeTag(output);
    output.writeVarint(divisor);
    encodeLongVector(quotients, count, runLengths, candidates & ~SCALED.getMask());
    return true;
  }

  private boolean tryDelta(long[] values, int count, int[] runLengths, int width, int candidates) {
    int runCount = runLengths.length;
    // Comparing with the sample's own width keeps a long vector with outliers from looking ordered.
    int savedWidth = Math.min(width, Words.getBitWidth(sample.getRange())) - sample.getDeltaWidth();
    if (savedWidth * (count - runCount) < MIN_SAVED_BITS_PER_ROW * count) {
      return false;
    }
    long[] firstValues = pool.acquireLongVector(runCount);
    int runStart = 0;
    for (int run = 0; run < runCount; run++) {
      firstValues[run] = values[runStart];
      long previous = values[runStart];
      int runEnd = runStart + runLengths[run];
      for (int index = runStart + 1; index < runEnd; index++) {
        long value = values[index];
        values[index - run - 1] = value - previous;
        previous = value;
      }
      runStart = runEnd;
    }
    DELTA.writeTag(output);
    BitPacking.writePacked(firstValues, runCount, output);
    int deltaCount = count - runCount;
    int deltaCandidates = candidates & (PATCHED.getMask() | SPARSE.getMask());
    encodeLongVector(values, deltaCount, new int[] {deltaCount}, deltaCandidates);
    return true;
  }

  private boolean tryPatched(long[] values, int count, int width) {
    // The window is wider than the sample's range, so that most unsampled values fit too.
    long margin = sample.getRange() >>> 2;
    int windowWidth = Words.getBitWidth(sample.getRange() + 2 * margin);
    if (sample.getRange() >>> 54 != 0 || windowWidth + MIN_SAVED_BITS_PER_ROW >= width) {
      return false;
    }
    long base = sample.getMinimum() - margin;
    long[] indexes = pool.acquireLongVector(count);
    int outlierCount = 0;
    for (int index = 0; index < count; index++) {
      indexes[outlierCount] = index;
      outlierCount += Words.flagNonZero((values[index] - base) >>> windowWidth);
    }
    int outlierBits = outlierCount * (width + Words.getBitWidth(count));
    if (outlierBits > count * (width - windowWidth - MIN_SAVED_BITS_PER_ROW)) {
      return false;
    }
    long[] outliers = pool.acquireLongVector(outlierCount);
    for (int outlier = 0; outlier < outlierCount; outlier++) {
      outliers[outlier] = values[(int) indexes[outlier]];
      values[(int) indexes[outlier]] = base;
    }
    PATCHED.writeTag(output);
    BitPacking.writePacked(values, count, base, windowWidth, output);
    output.writeVarint(outlierCount);
    BitPacking.writePacked(indexes, outlierCount, output);
    BitPacking.writePacked(outliers, outlierCount, output);
    return true;
  }

  private boolean trySparse(long[] values, int count, int width, int candidates) {
    long frequentValue = sample.isFrequent(0) ? 0 : sample.findMajorityCandidate();
    // A narrow long vector with a frequent value is usually a small set, which a dictionary codes
    // better.
    if (width <= 2 * Byte.SIZE || !sample.isFrequent(frequentValue)) {
      return false;
    }
    long[] flags = pool.acquireLongVector(count);
    int otherCount = 0;
    for (int index = 0; index < count; index++) {
      long value = values[index];
      int flag = Words.flagNonZero(value ^ frequentValue);
      flags[index] = flag;
      values[otherCount] = value;
      otherCount += flag;
    }
    SPARSE.writeTag(output);
    output.writeSignedVarint(frequentValue);
    BitPacking.writePacked(flags, count, 0, 1, output);
    // The long vector is not constant, so otherCount is positive.
    encodeLongVector(values, otherCount, new int[] {otherCount}, candidates & ~SPARSE.getMask());
    return true;
  }

  private boolean tryDictionary(long[] values, int count, int width) {
    if (!dictionary.probePrefix(values, count, width) || !dictionary.completeCodes(values, count)) {
      return false;
    }
    dictionary.writeCodes(count, output);
    BitPacking.writePacked(dictionary.getEntries(), dictionary.getEntryCount(), output);
    return true;
  }
}
