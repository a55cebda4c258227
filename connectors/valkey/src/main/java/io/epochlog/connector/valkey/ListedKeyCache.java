package io.epochlog.connector.valkey;

import com.google.common.hash.Hashing;
import java.util.Arrays;

/**
 * Fingerprints of keys whose entry in the compact {@link KeyList} names this connection's sink, so
 * that a commit need not read it. The server counts the replacements of entries, and each empties
 * the cache.
 */
final class ListedKeyCache {
  private static final int WAY_COUNT = 8;
  private static final int MIN_CAPACITY = 1024;

  private long[] fingerprints = new long[MIN_CAPACITY];
  private long maxCapacity = MIN_CAPACITY;
  private int size;
  private int evictionCount;
  private long replacementCount;

  void setLimitBytes(long limitBytes) {
    maxCapacity = limitBytes / Long.BYTES;
  }

  /** Returns whether this has emptied the cache. */
  boolean recordReplacementCount(long count) {
    if (count == replacementCount) {
      return false;
    }
    replacementCount = count;
    clearKeys();
    return true;
  }

  void clearKeys() {
    fingerprints = new long[MIN_CAPACITY];
    size = 0;
  }

  boolean containsKey(byte[] key) {
    long fingerprint = computeFingerprint(key);
    int index = findIndex(fingerprint);
    return index >= 0 && fingerprints[index] == fingerprint;
  }

  void addKey(byte[] key) {
    if (size > fingerprints.length / 2 && 2L * fingerprints.length <= maxCapacity) {
      long[] previous = fingerprints;
      fingerprints = new long[2 * previous.length];
      size = 0;
      Arrays.stream(previous).filter(value -> value != 0).forEach(this::addFingerprint);
    }
    addFingerprint(computeFingerprint(key));
  }

  private void addFingerprint(long fingerprint) {
    int index = findIndex(fingerprint);
    if (index < 0) {
      index = getSetStart(fingerprint) + (evictionCount++ & (WAY_COUNT - 1));
    }
    size += fingerprints[index] == 0 ? 1 : 0;
    fingerprints[index] = fingerprint;
  }

  /** Returns the index of the fingerprint or of a free element of its set, or -1. */
  private int findIndex(long fingerprint) {
    int start = getSetStart(fingerprint);
    for (int index = start; index < start + WAY_COUNT; index++) {
      if (fingerprints[index] == fingerprint || fingerprints[index] == 0) {
        return index;
      }
    }
    return -1;
  }

  private int getSetStart(long fingerprint) {
    return (int) fingerprint & (fingerprints.length - WAY_COUNT);
  }

  /** Zero marks a free element. */
  private static long computeFingerprint(byte[] key) {
    return Hashing.farmHashFingerprint64().hashBytes(key).asLong() | 1;
  }
}
