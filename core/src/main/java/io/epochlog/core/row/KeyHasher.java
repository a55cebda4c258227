package io.epochlog.core.row;

import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.schema.ColumnType.Kind;
import io.epochlog.core.schema.Schema;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.stream.IntStream;

/**
 * Maps a row's key to a vnode. Per-key order depends on this function, so it never changes.
 *
 * <p>The key is a sequence of 64-bit words: for each key column, its long vectors; or its length
 * followed by its bytes as little-endian words, the last one padded with zeros. Negative zero
 * counts as zero and every NaN as the canonical one. From 0, each word updates {@code hash =
 * mixBits(hash ^ word)}. The vnode is {@code start + ((hash >>> 32) * (end - start) >>> 32)}. A
 * schema without a key hashes all columns. Thread-safe.
 */
public final class KeyHasher {
  private static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private static final long SECOND_SEED = 0x243F6A8885A308D3L;

  private final int[] columnIndexes;

  /** Creates a hasher for batches of {@code schema}. */
  public KeyHasher(Schema schema) {
    columnIndexes =
        schema.key().isEmpty()
            ? IntStream.range(0, schema.getColumnCount()).toArray()
            : schema.getKeyIndexes();
  }

  /** Returns the vnode within {@code vnodes} for the key of {@code row}. */
  public int computeVnode(RowBatch rows, int row, VnodeRange vnodes) {
    long hash = computeHash(rows, row);
    return vnodes.start() + (int) (((hash >>> 32) * (vnodes.end() - vnodes.start())) >>> 32);
  }

  /** Returns the 64-bit hash of the key of {@code row}. */
  public long computeHash(RowBatch rows, int row) {
    return hashKey(0, rows, row);
  }

  /** Returns the hash from another seed, which extends {@link #computeHash} to 128 bits. */
  public long computeSecondHash(RowBatch rows, int row) {
    return hashKey(SECOND_SEED, rows, row);
  }

  private long hashKey(long seed, RowBatch rows, int row) {
    long hash = seed;
    for (int columnIndex : columnIndexes) {
      hash = hashValue(hash, rows.getColumn(columnIndex), row);
    }
    return hash;
  }

  /** Returns the first output of a SplitMix64 generator whose state is {@code value}. */
  public static long mixBits(long value) {
    long bits = value + 0x9E3779B97F4A7C15L;
    bits = (bits ^ (bits >>> 30)) * 0xBF58476D1CE4E5B9L;
    bits = (bits ^ (bits >>> 27)) * 0x94D049BB133111EBL;
    return bits ^ (bits >>> 31);
  }

  private static long hashValue(long seed, ColumnVector column, int row) {
    Kind kind = column.getDefinition().type().kind();
    // Adding positive zero turns negative zero into positive zero and changes no other number.
    if (kind == Kind.FLOAT32) {
      return mixBits(
          seed ^ Integer.toUnsignedLong(Float.floatToIntBits(column.getFloat(row) + 0.0f)));
    }
    if (kind == Kind.FLOAT64) {
      return mixBits(seed ^ Double.doubleToLongBits(column.getDouble(row) + 0.0));
    }
    if (column.getLongVectorCount() == 0) {
      return hashBytes(seed, column.getData(), column.getOffsets()[row], column.getLength(row));
    }
    long hash = seed;
    for (int vectorIndex = 0; vectorIndex < column.getLongVectorCount(); vectorIndex++) {
      hash = mixBits(hash ^ column.getLongVector(vectorIndex)[row]);
    }
    return hash;
  }

  private static long hashBytes(long seed, byte[] data, int offset, int length) {
    long hash = mixBits(seed ^ length);
    int index = 0;
    for (; index + Long.BYTES <= length; index += Long.BYTES) {
      hash = mixBits(hash ^ (long) LONG_VIEW.get(data, offset + index));
    }
    if (index == length) {
      return hash;
    }
    long lastWord = 0;
    for (int last = length - 1; last >= index; last--) {
      lastWord = (lastWord << Byte.SIZE) | (data[offset + last] & 0xFF);
    }
    return mixBits(hash ^ lastWord);
  }
}
