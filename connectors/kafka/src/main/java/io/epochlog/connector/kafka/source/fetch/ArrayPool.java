package io.epochlog.connector.kafka.source.fetch;

import com.google.common.collect.Sets;
import com.google.common.math.IntMath;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Reuses the arrays of responses and of decompression. A new one must be zeroed, and from half a
 * region on it makes G1 start a marking cycle. Thread-safe.
 *
 * <p>The capacity covers borrowed arrays too, so it bounds the heap that no reservation includes.
 */
final class ArrayPool {
  static final ArrayPool SHARED =
      new ArrayPool(Math.min(64 << 20, Runtime.getRuntime().maxMemory() / 32));

  private final long capacityBytes;
  private final Set<byte[]> borrowedArrays = Sets.newIdentityHashSet();
  private final List<byte[]> idleArrays = new ArrayList<>();
  private long ownedBytes;

  ArrayPool(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  /** Returns an array of at least {@code length} bytes, with undefined content. */
  byte[] borrowArray(int length) {
    byte[] pooled =
        length > capacityBytes / 4
            ? null
            : tryBorrowArray(IntMath.ceilingPowerOfTwo(Math.max(length, 64 << 10)));
    return pooled != null ? pooled : new byte[length];
  }

  /** Makes {@code array} available again, if it is a borrowed one of this pool. */
  synchronized void returnArray(byte[] array) {
    if (borrowedArrays.remove(array)) {
      idleArrays.add(array);
    }
  }

  /** Frees the capacity of {@code array}, which may still be in use. */
  synchronized void abandonArray(byte[] array) {
    if (borrowedArrays.remove(array)) {
      ownedBytes -= array.length;
    }
  }

  private synchronized byte @Nullable [] tryBorrowArray(int length) {
    for (int index = idleArrays.size() - 1; index >= 0; index--) {
      if (idleArrays.get(index).length == length) {
        borrowedArrays.add(idleArrays.get(index));
        return idleArrays.remove(index);
      }
    }
    while (ownedBytes + length > capacityBytes) {
      if (idleArrays.isEmpty()) {
        return null;
      }
      ownedBytes -= idleArrays.removeFirst().length;
    }
    byte[] array = new byte[length];
    ownedBytes += length;
    borrowedArrays.add(array);
    return array;
  }
}
