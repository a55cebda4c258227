package io.epochlog.connector.kafka.source;

import com.google.common.hash.Hashing;
import io.epochlog.connector.kafka.source.fetch.RecordChunk;
import io.epochlog.core.row.KeyHasher;
import io.epochlog.core.row.Operation;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.schema.Schema;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Finds a record key that has several values of the schema's key, of which compaction would keep
 * only one. Each slot keeps the record key with the lowest hash, so a repetition is found at any
 * distance. Not thread-safe.
 */
final class RecordKeySample {
  private static final int SLOT_COUNT = 1024;

  /** The slots of each partition that are saved in its offset, and so survive a restart. */
  static final int SAVED_SLOT_COUNT = 4;

  private final KeyHasher hasher;

  /** Pairs of a record key's hash, which is negative, and the hash of the schema's key. */
  private final long[] slots = new long[2 * SLOT_COUNT];

  private final AtomicBoolean hasCoarseKey;

  /**
   * Creates a sample that shares {@code hasCoarseKey} with the topic's other readers on a worker.
   */
  RecordKeySample(Schema schema, AtomicBoolean hasCoarseKey) {
    this.hasCoarseKey = hasCoarseKey;
    hasher = new KeyHasher(schema);
  }

  static long hashRecordKey(RecordChunk chunk, int index) {
    RecordChunk.Entry entry = chunk.getEntry(index);
    return Hashing.farmHashFingerprint64()
        .hashBytes(chunk.getData(), entry.keyStart(), entry.keyLength())
        .asLong();
  }

  /** Returns the message for a gap at {@code gapOffset} in a topic with a coarse record key. */
  static String describeGap(KafkaOptions options, int partition, long gapOffset) {
    return "%s: compaction has removed unread records, and one record key has several values of the schema's key, so upsert may lack their rows; key the records by the schema's key or set cleanup.policy to delete; %s"
        .formatted(
            options.describePosition(partition, gapOffset),
            options.describeAcceptance("reload this partition's rows from their origin"));
  }

  boolean hasCoarseKey() {
    return hasCoarseKey.get();
  }

  void markCoarseKey() {
    hasCoarseKey.set(true);
  }

  /**
   * Adds record {@code index}, whose row is the last of {@code rows}, also to {@code savedSlots}.
   */
  void addRecord(RecordChunk chunk, int index, RowBatch rows, long[] savedSlots) {
    int row = rows.getRowCount() - 1;
    if (hasCoarseKey()
        || chunk.getEntry(index).keyLength() < 0
        || rows.getOperation(row) == Operation.DELETE) {
      return;
    }
    long recordKeyHash = hashRecordKey(chunk, index) | Long.MIN_VALUE;
    updateSlot(slots, recordKeyHash, rows, row);
    updateSlot(savedSlots, recordKeyHash, rows, row);
  }

  private void updateSlot(long[] table, long recordKeyHash, RowBatch rows, int row) {
    int slotIndex = (2 * (int) recordKeyHash) & (table.length - 1);
    if (recordKeyHash < table[slotIndex]) {
      table[slotIndex] = recordKeyHash;
      table[slotIndex + 1] = hasher.computeHash(rows, row);
    } else if (recordKeyHash == table[slotIndex]
        && table[slotIndex + 1] != hasher.computeHash(rows, row)) {
      markCoarseKey();
    }
  }
}
