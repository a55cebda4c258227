package io.epochlog.connector.postgres.write;

import java.lang.ref.SoftReference;

/**
 * Maps the hash of a key to the ctid that its row last had. All connections of a process share one
 * cache, so its memory does not depend on their number.
 *
 * <p>An entry is only a hint, which the statement verifies. So the cache needs no synchronization,
 * and the collector may free it.
 */
final class RowIdCache {
  /** No row has the offset 0. */
  static final long NO_ROW_ID = 0;

  /** A row id is a block number of 32 bits, and an offset of this many. */
  static final int OFFSET_BITS = 11;

  /** The other bits of an entry are a part of the hash. */
  private static final int ROW_ID_BITS = Integer.SIZE + OFFSET_BITS;

  private static final long ROW_ID_MASK = (1L << ROW_ID_BITS) - 1;

  /** The entries that may hold one key, which fill one cache line. */
  private static final int BUCKET_SIZE = 8;

  private static final long MAX_ENTRY_COUNT =
      Math.min(1 << 26, Runtime.getRuntime().maxMemory() / 16 / Long.BYTES);

  private static SoftReference<RowIdCache> instance = new SoftReference<>(null);

  private final long[] entries;

  private RowIdCache(int entryCount) {
    entries = new long[entryCount / BUCKET_SIZE * BUCKET_SIZE];
  }

  /** Returns the cache, after replacing one that is too small for {@code rowCount} rows. */
  static synchronized RowIdCache getCache(long rowCount) {
    RowIdCache cache = instance.get();
    if (cache == null || cache.entries.length + BUCKET_SIZE < Math.min(rowCount, MAX_ENTRY_COUNT)) {
      cache = new RowIdCache((int) Math.min(4 * rowCount + BUCKET_SIZE, MAX_ENTRY_COUNT));
      instance = new SoftReference<>(cache);
    }
    return cache;
  }

  long findRowId(long keyHash) {
    int startIndex = getBucketStart(keyHash);
    for (int index = startIndex; index < startIndex + BUCKET_SIZE; index++) {
      long entry = entries[index];
      if ((entry ^ keyHash) >>> ROW_ID_BITS == 0) {
        return entry & ROW_ID_MASK;
      }
    }
    return NO_ROW_ID;
  }

  /** Moves the key to the front of its bucket, which evicts the least recently written one. */
  void putRowId(long keyHash, long rowId) {
    int startIndex = getBucketStart(keyHash);
    long moved = (keyHash & ~ROW_ID_MASK) | (rowId & ROW_ID_MASK);
    for (int index = startIndex; index < startIndex + BUCKET_SIZE; index++) {
      long displaced = entries[index];
      entries[index] = moved;
      if (displaced == 0 || (displaced ^ keyHash) >>> ROW_ID_BITS == 0) {
        return;
      }
      moved = displaced;
    }
  }

  private int getBucketStart(long keyHash) {
    return (int) (((keyHash & 0xFFFFFFFFL) * (entries.length / BUCKET_SIZE)) >>> Integer.SIZE)
        * BUCKET_SIZE;
  }
}
