package io.epochlog.worker.combine;

import io.epochlog.core.row.RowBatch;
import java.util.Arrays;

/**
 * Numbers the distinct keys of {@link KeyedRows} from 0. It is a hash table with linear probing.
 */
final class KeyIndex {
  static final int NUMBER_BITS = 24;
  static final int NUMBER_MASK = (1 << NUMBER_BITS) - 1;

  private static final int SMALL_CAPACITY = 256;

  /** The words of every key, or 0 if a column has a variable width. */
  private final int fixedWordCount;

  /** 0 if free; otherwise the key's number plus 1, and above that the low bits of its hash. */
  private int[] slots = new int[8];

  private long[] words = new long[0];

  /** Where each key starts in {@link #words}, unless all have one size. */
  private int[] offsets = new int[1];

  private int keyCount;

  KeyIndex(TableDefinition definition) {
    fixedWordCount = definition.hasVariableWidthKey ? 0 : definition.fixedWordCount;
  }

  /**
   * Returns a capacity for {@code size} elements. Small arrays grow fast, and large ones waste
   * little.
   */
  static int computeCapacity(int size) {
    return size + Math.max(size / 8, Math.min(size, SMALL_CAPACITY));
  }

  int getKeyCount() {
    return keyCount;
  }

  /**
   * Sets {@code keys.entries} of rows {@code [fromRow, toRow)} to their key numbers, and adds new
   * keys.
   */
  void numberKeys(KeyedRows keys, int fromRow, int toRow) {
    if (keyCount == 0) {
      reserveKeys(keys, fromRow, Math.min(toRow - fromRow, SMALL_CAPACITY));
      Arrays.fill(keys.entries, fromRow, toRow, -1);
    } else {
      findCandidates(keys, fromRow, toRow);
    }
    for (int row = fromRow; row < toRow; row++) {
      int key = keys.entries[row];
      int start = keys.offsets[row];
      int end = keys.offsets[row + 1];
      if (key < 0 || !isEqual(key, keys.words, start, end)) {
        keys.entries[row] = findOrAddKey(keys.words, start, end, keys.hashes[row]);
      }
    }
  }

  /**
   * Sets {@code keys.entries} to a key with each row's tag and first word, or to -1. The first and
   * the last loop have no branch on a loaded value, so the cache misses of many rows overlap.
   */
  private void findCandidates(KeyedRows keys, int fromRow, int toRow) {
    int[] entries = keys.entries;
    for (int row = fromRow; row < toRow; row++) {
      entries[row] = slots[getFirstSlot(keys.hashes[row])];
    }
    for (int row = fromRow; row < toRow; row++) {
      entries[row] = findCandidate(keys.hashes[row], entries[row]);
    }
    for (int row = fromRow; row < toRow; row++) {
      int key = entries[row];
      long difference =
          words[getOffset(key & ~(key >> (Integer.SIZE - 1)))] ^ keys.words[keys.offsets[row]];
      entries[row] = key | (int) ((difference | -difference) >> (Long.SIZE - 1));
    }
  }

  /** Returns the first key whose slot has the tag of {@code hash}, or -1. */
  private int findCandidate(long hash, int firstStored) {
    int stored = firstStored;
    int slot = getFirstSlot(hash);
    while (stored != 0 && (stored & ~NUMBER_MASK) != (int) hash << NUMBER_BITS) {
      slot = getNextSlot(slot);
      stored = slots[slot];
    }
    return (stored & NUMBER_MASK) - 1;
  }

  /** Sizes an empty index for the keys of {@code rowCount} rows. */
  private void reserveKeys(KeyedRows keys, int fromRow, int rowCount) {
    slots = new int[Math.max(slots.length, 2 * Integer.highestOneBit(4 * rowCount / 3))];
    words = new long[keys.offsets[fromRow + rowCount] - keys.offsets[fromRow]];
    offsets = new int[fixedWordCount == 0 ? rowCount + 1 : 1];
  }

  long computeHash(int key) {
    return KeyedRows.computeHash(words, getOffset(key), getOffset(key + 1));
  }

  /** Writes a key to a reserved row. */
  void copyKey(int key, TableDefinition definition, RowBatch output, int row) {
    KeyedRows.decodeKey(definition, words, getOffset(key), output, row);
  }

  long getAllocatedBytes() {
    return (long) Integer.BYTES * (slots.length + offsets.length)
        + (long) Long.BYTES * words.length;
  }

  private int findOrAddKey(long[] source, int start, int end, long hash) {
    int tag = (int) hash << NUMBER_BITS;
    int slot = getFirstSlot(hash);
    for (int stored = slots[slot]; stored != 0; stored = slots[slot]) {
      int key = (stored & NUMBER_MASK) - 1;
      if ((stored & ~NUMBER_MASK) == tag && isEqual(key, source, start, end)) {
        return key;
      }
      slot = getNextSlot(slot);
    }
    slots[slot] = tag | (keyCount + 1);
    appendKey(source, start, end);
    return keyCount - 1;
  }

  /** No encoded key is a prefix of another, so a difference comes before the end of either. */
  private boolean isEqual(int key, long[] source, int start, int end) {
    int position = getOffset(key);
    for (int index = start; index < end; index++) {
      if (words[position++] != source[index]) {
        return false;
      }
    }
    return true;
  }

  private void appendKey(long[] source, int start, int end) {
    int offset = getOffset(keyCount++);
    int endOffset = offset + end - start;
    if (endOffset > words.length) {
      words = Arrays.copyOf(words, computeCapacity(endOffset));
    }
    System.arraycopy(source, start, words, offset, end - start);
    if (fixedWordCount == 0) {
      if (keyCount == offsets.length) {
        offsets = Arrays.copyOf(offsets, computeCapacity(keyCount + 1));
      }
      offsets[keyCount] = endOffset;
    }
    if (4 * keyCount > 3 * slots.length) {
      rebuildSlots();
    }
  }

  private void rebuildSlots() {
    slots = new int[2 * slots.length];
    for (int key = 0; key < keyCount; key++) {
      long hash = computeHash(key);
      int slot = getFirstSlot(hash);
      while (slots[slot] != 0) {
        slot = getNextSlot(slot);
      }
      slots[slot] = ((int) hash << NUMBER_BITS) | (key + 1);
    }
  }

  private int getFirstSlot(long hash) {
    return (int) (hash >>> Integer.SIZE) & (slots.length - 1);
  }

  private int getNextSlot(int slot) {
    return (slot + 1) & (slots.length - 1);
  }

  private int getOffset(int key) {
    return fixedWordCount > 0 ? key * fixedWordCount : offsets[key];
  }
}
