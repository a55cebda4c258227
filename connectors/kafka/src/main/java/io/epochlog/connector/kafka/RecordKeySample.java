package io.epochlog.connector.kafka;

import com.google.common.hash.Hashing;
import io.epochlog.core.row.KeyHasher;
import io.epochlog.core.row.Operation;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.schema.Schema;

/**
 * Finds a record key that has several values of the schema's key, of which compaction would keep
 * only one. Each slot keeps the record key with the lowest hash, so a repetition is found at any
 * distance. Not thread-safe.
 */
final class RecordKeySample {
  private static final int SLOT_COUNT = 1024;

  private final KeyHasher hasher;

  /** Pairs of a record key's hash, which is negative, and the hash of the schema's key. */
  private final long[] slots = new long[2 * SLOT_COUNT];

  private boolean hasCoarseKey;

  RecordKeySample(Schema schema) {
    hasher = new KeyHasher(schema);
  }

  static long hashRecordKey(RecordChunk chunk, int index) {
    RecordChunk.Entry entry = chunk.getEntry(index);
    return Hashing.farmHashFingerprint64()
        .hashBytes(chunk.getData(), entry.keyStart(), entry.keyLength())
        .asLong();
  }

  boolean hasCoarseKey() {
    return hasCoarseKey;
  }

  /** Adds record {@code index}, whose row is the last of {@code rows}. */
  void addRecord(RecordChunk chunk, int index, RowBatch rows) {
    int row = rows.getRowCount() - 1;
    if (hasCoarseKey
        || chunk.getEntry(index).keyLength() < 0
        || rows.getOperation(row) == Operation.DELETE) {
      return;
    }
    long recordKeyHash = hashRecordKey(chunk, index) | Long.MIN_VALUE;
    int slotIndex = 2 * ((int) recordKeyHash & (SLOT_COUNT - 1));
    if (recordKeyHash < slots[slotIndex]) {
      slots[slotIndex] = recordKeyHash;
      slots[slotIndex + 1] = hasher.computeHash(rows, row);
    } else if (recordKeyHash == slots[slotIndex]) {
      hasCoarseKey = slots[slotIndex + 1] != hasher.computeHash(rows, row);
    }
  }
}
