package io.epochlog.core.block;

/**
 * Assigns dictionary codes to 64-bit keys, in two steps so that a long vector with few repeats
 * costs only a short prefix: {@link #probePrefix}, then {@link #completeCodes}.
 *
 * <p>The hash table is direct-mapped, so there is no probe loop. A key that a collision evicted
 * gets a second code, which costs space but not correctness. Stale slots need no clearing, because
 * a hit is confirmed against the current entries.
 */
final class DictionaryBuilder {
  /**
   * A smaller saving is not worth the CPU time of hashing; see journal/decisions/block-encoding.md.
   */
  private static final int MIN_SAVED_BITS_PER_ROW = 4;

  private static final int SLOT_BITS = 14;
  private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

  private char[] slots = new char[0];
  private long[] entries = new long[0];
  private long[] codes = new long[0];
  private int[] entryRows = new int[0];
  private int entryCount;
  private int maxEntryCount;

  /** Returns how many of {@code count} keys {@link #probePrefix} reads. */
  static int getPrefixLength(int count) {
    return Math.min(count, Math.max(16, Math.min(count / 8, 384)));
  }

  /**
   * Starts a dictionary and returns whether it is likely to pay.
   *
   * @param valueBits the positive size of a value without a dictionary
   */
  boolean probePrefix(long[] keys, int count, int valueBits) {
    maxEntryCount = computeMaxEntryCount(count, valueBits);
    if (maxEntryCount == 0) {
      return false;
    }
    if (codes.length < count) {
      slots = slots.length == 0 ? new char[1 << SLOT_BITS] : slots;
      codes = new long[count + count / 4];
      entries = new long[codes.length];
    }
    entryCount = 0;
    int prefixLength = getPrefixLength(count);
    // By the birthday bound, a set small enough to pay most likely repeats within this many keys.
    int birthdayLength = Math.min(prefixLength, (int) (2.5 * Math.sqrt(maxEntryCount)));
    assignCodes(keys, 0, birthdayLength);
    if (entryCount == birthdayLength) {
      return false;
    }
    assignCodes(keys, birthdayLength, prefixLength);
    // The share of distinct keys falls as rows are added; its square approximates the final share.
    double distinctShare = (double) entryCount / prefixLength;
    return distinctShare * distinctShare * count <= maxEntryCount;
  }

  /** Codes the keys after the prefix and returns whether the dictionary pays. */
  boolean completeCodes(long[] keys, int count) {
    assignCodes(keys, getPrefixLength(count), count);
    return entryCount <= maxEntryCount;
  }

  int getEntryCount() {
    return entryCount;
  }

  /** Returns the keys by code. Codes are numbered in order of first use. */
  long[] getEntries() {
    return entries;
  }

  /** Returns the codes by row. */
  long[] getCodes() {
    return codes;
  }

  /** Returns the first row with each code, for keys that are hashes of the selected rows. */
  RowSelection selectEntryRows(RowSelection selection) {
    if (entryRows.length < entryCount) {
      entryRows = new int[codes.length];
    }
    int[] rows = selection.rows();
    for (int index = selection.count() - 1; index >= 0; index--) {
      entryRows[(int) codes[index]] = rows[index];
    }
    return RowSelection.createSingleRun(entryRows, entryCount);
  }

  /** Writes the tag, the entry count and the codes. The entries must follow. */
  void writeCodes(int count, ByteWriter output) {
    Encoding.DICTIONARY.writeTag(output);
    output.writeVarint(entryCount);
    BitPacking.writePacked(codes, count, 0, Words.getBitWidth(entryCount - 1), output);
  }

  /** Reads what {@link #writeCodes} wrote after the tag, and returns the entry count. */
  static int readCodes(ByteReader input, long[] codes, int count) {
    int entryCount = input.readCount("dictionary size", 1, count);
    BitPacking.readPacked(input, codes, 0, count);
    LongVectorBounds bounds = LongVectorBounds.findBounds(codes, count);
    ByteReader.checkRange("dictionary code", bounds.minimum(), 0, entryCount - 1);
    ByteReader.checkRange("dictionary code", bounds.maximum(), 0, entryCount - 1);
    return entryCount;
  }

  private static int computeMaxEntryCount(int count, int valueBits) {
    for (int codeBits = Words.getBitWidth(count - 1); codeBits >= 0; codeBits--) {
      long entryBits = (long) count * (valueBits - MIN_SAVED_BITS_PER_ROW - codeBits);
      if (entryBits >= (long) valueBits << codeBits) {
        return 1 << codeBits;
      }
      if (2 * entryBits > (long) valueBits << codeBits) {
        return (int) (entryBits / valueBits);
      }
    }
    return 0;
  }

  private void assignCodes(long[] keys, int from, int to) {
    char[] table = slots;
    long[] distinctKeys = entries;
    long[] rowCodes = codes;
    int size = entryCount;
    for (int index = from; index < to; index++) {
      long key = keys[index];
      int slot = (int) ((key * HASH_MULTIPLIER) >>> (Long.SIZE - SLOT_BITS));
      int code = table[slot];
      if (code >= size || distinctKeys[code] != key) {
        code = size++;
        distinctKeys[code] = key;
        table[slot] = (char) code;
      }
      rowCodes[index] = code;
    }
    entryCount = size;
  }
}
