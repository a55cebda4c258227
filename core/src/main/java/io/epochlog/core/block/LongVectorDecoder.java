package io.epochlog.core.block;

/** Reverses {@link LongVectorEncoder}. */
final class LongVectorDecoder {
  private final ByteReader input;
  private final LongVectorPool pool;

  LongVectorDecoder(ByteReader input, LongVectorPool pool) {
    this.input = input;
    this.pool = pool;
  }

  /** Reads {@code count} values into {@code target} from index {@code start}. */
  void decodeLongVector(long[] target, int start, int count, int[] runLengths) {
    decodeNested(target, start, count, runLengths, 0);
  }

  /** An encoding cannot contain itself, which bounds the recursion and the scratch memory. */
  private void decodeNested(long[] target, int start, int count, int[] runLengths, int enclosing) {
    Encoding encoding = Encoding.readTag(input);
    if (encoding.isIn(enclosing)) {
      throw encoding.createMisplacedError("a long vector nested in the same encoding");
    }
    int nesting = enclosing | encoding.getMask();
    switch (encoding) {
      case PLAIN -> BitPacking.readPacked(input, target, start, count);
      case SCALED -> decodeScaled(target, start, count, runLengths, nesting);
      case DELTA -> decodeDelta(target, start, count, runLengths, nesting);
      case PATCHED -> decodePatched(target, start, count);
      case SPARSE -> decodeSparse(target, start, count, nesting);
      case DICTIONARY -> decodeDictionary(target, start, count);
      default -> throw encoding.createMisplacedError("integers");
    }
  }

  private void decodeScaled(long[] target, int start, int count, int[] runLengths, int nesting) {
    long divisor = input.readVarint();
    decodeNested(target, start, count, runLengths, nesting);
    for (int index = start; index < start + count; index++) {
      target[index] *= divisor;
    }
  }

  private void decodeDelta(long[] target, int start, int count, int[] runLengths, int nesting) {
    int runCount = runLengths.length;
    int deltaCount = ByteReader.checkRange("delta count", count - runCount, 1, count);
    long[] firstValues = pool.acquireLongVector(runCount);
    BitPacking.readPacked(input, firstValues, 0, runCount);
    long[] deltas = pool.acquireLongVector(deltaCount);
    decodeNested(deltas, 0, deltaCount, new int[] {deltaCount}, nesting);
    int runStart = 0;
    for (int run = 0; run < runCount; run++) {
      long value = firstValues[run];
      target[start + runStart] = value;
      int runEnd = runStart + runLengths[run];
      for (int index = runStart + 1; index < runEnd; index++) {
        value += deltas[index - run - 1];
        target[start + index] = value;
      }
      runStart = runEnd;
    }
  }

  private void decodePatched(long[] target, int start, int count) {
    BitPacking.readPacked(input, target, start, count);
    int outlierCount = input.readCount("outlier count", 0, count);
    long[] indexes = pool.acquireLongVector(outlierCount);
    long[] outliers = pool.acquireLongVector(outlierCount);
    BitPacking.readPacked(input, indexes, 0, outlierCount);
    BitPacking.readPacked(input, outliers, 0, outlierCount);
    for (int outlier = 0; outlier < outlierCount; outlier++) {
      int index = ByteReader.checkRange("outlier index", indexes[outlier], 0, count - 1);
      target[start + index] = outliers[outlier];
    }
  }

  private void decodeSparse(long[] target, int start, int count, int nesting) {
    long frequentValue = input.readSignedVarint();
    long[] flags = pool.acquireLongVector(count);
    int otherCount = ByteReader.checkRange("set flag count", readFlags(flags, count), 1, count);
    decodeNested(target, start, otherCount, new int[] {otherCount}, nesting);
    expandValues(target, start, count, flags, otherCount, frequentValue);
  }

  private void decodeDictionary(long[] target, int start, int count) {
    long[] codes = pool.acquireLongVector(count);
    int entryCount = DictionaryBuilder.readCodes(input, codes, count);
    long[] entries = pool.acquireLongVector(entryCount);
    BitPacking.readPacked(input, entries, 0, entryCount);
    lookUpCodes(codes, entries, target, start, count);
  }

  /** Reads packed flags, of which only the lowest bit counts, and returns how many are set. */
  int readFlags(long[] flags, int count) {
    BitPacking.readPacked(input, flags, 0, count);
    long setCount = 0;
    for (int index = 0; index < count; index++) {
      setCount += flags[index] & 1;
    }
    return (int) setCount;
  }

  /** Moves the first {@code setCount} values to the flagged indexes and fills in the others. */
  static void expandValues(
      long[] values, int start, int count, long[] flags, int setCount, long fillValue) {
    int source = start + setCount;
    for (int index = count - 1; index >= 0; index--) {
      long flag = flags[index] & 1;
      source -= (int) flag;
      values[start + index] = fillValue ^ ((values[source] ^ fillValue) & -flag);
    }
  }

  static void lookUpCodes(long[] codes, long[] entries, long[] target, int start, int count) {
    for (int index = 0; index < count; index++) {
      target[start + index] = entries[(int) codes[index]];
    }
  }
}
