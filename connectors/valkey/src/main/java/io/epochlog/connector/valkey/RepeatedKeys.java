package io.epochlog.connector.valkey;

import com.google.protobuf.ByteString;
import java.util.BitSet;

/** Finds the keys that were added more than once, and some others, in a fixed amount of memory. */
final class RepeatedKeys {
  private static final int INDEX_BITS = 20;
  private static final int GOLDEN_RATIO = 0x9e3779b9;

  private final BitSet added = new BitSet(1 << INDEX_BITS);
  private final BitSet repeated = new BitSet(1 << INDEX_BITS);

  void addKey(ByteString key) {
    int index = computeIndex(key);
    (added.get(index) ? repeated : added).set(index);
  }

  boolean mightRepeat(ByteString key) {
    return repeated.get(computeIndex(key));
  }

  private static int computeIndex(ByteString key) {
    return (key.hashCode() * GOLDEN_RATIO) >>> (Integer.SIZE - INDEX_BITS);
  }
}
