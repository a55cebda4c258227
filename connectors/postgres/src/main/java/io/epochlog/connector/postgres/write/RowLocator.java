package io.epochlog.connector.postgres.write;

import static io.epochlog.connector.postgres.write.ColumnArrays.HEADER_BYTES;

import io.epochlog.connector.postgres.table.TransactionPrologue;
import io.epochlog.connector.sql.RowBuffer;
import io.epochlog.connector.sql.Statements;
import io.epochlog.core.row.KeyHasher;
import io.epochlog.core.schema.Schema;
import java.nio.ByteBuffer;
import java.sql.Array;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import org.postgresql.core.BaseConnection;
import org.postgresql.jdbc.PgArray;

/**
 * Gives an update the ctid of each key that it has updated before. That skips the index, and the
 * pruning of the row's page, which an index lookup does after every earlier update of that page.
 * Only pruning frees a page's space, so a random share of the keys still uses the index.
 */
final class RowLocator {
  private static final int TID_OID = 27;
  private static final int TID_ARRAY_OID = 1010;
  private static final int TID_BYTES = 6;
  private static final int ELEMENT_BYTES = Integer.BYTES + TID_BYTES;

  /** The index of a smaller table stays in the processor's cache. */
  private static final int MIN_ROW_COUNT = 10_000;

  /** A page is pruned this often in the updates that its free space takes, so few ever fill. */
  private static final int PRUNINGS_PER_FREE_SPACE = 10;

  private static final double MAX_INDEX_SHARE = 0.5;

  /** A statement with ctids fetches the row of each other key twice. */
  private static final double MIN_HIT_SHARE = 0.3;

  /** Below this share of known keys, a statement is cold, and only some of those return ctids. */
  private static final double MIN_REPEAT_SHARE = 0.01;

  private static final int COLD_STATEMENTS_PER_RECORDING = 8;

  private static final long STATISTICS_NANOS = Duration.ofSeconds(10).toNanos();
  private static final long SUSPENSION_NANOS = Duration.ofMinutes(1).toNanos();

  /** A ctid did not lead to its key's row. The statement's other updates must be rolled back. */
  static final class StaleRowIdException extends SQLException {
    private static final long serialVersionUID = 1L;
  }

  private record Statistics(long rowCount, double indexShare) {
    static final Statistics UNSUITABLE = new Statistics(0, 1);
  }

  private final KeyedTarget target;
  private final KeyHasher hasher;

  /** Separates this connection's entries from those of other tables and earlier connections. */
  private long salt = ThreadLocalRandom.current().nextLong();

  private Statistics statistics = Statistics.UNSUITABLE;
  private long expiryNanos = System.nanoTime();
  private long coldStatementCount;

  RowLocator(KeyedTarget target, Schema schema) {
    this.target = target;
    hasher = new KeyHasher(schema);
  }

  /** Returns whether the table is large, and its pages have room for many row versions. */
  boolean isUseful() throws SQLException {
    if (System.nanoTime() - expiryNanos >= 0) {
      expiryNanos = System.nanoTime() + STATISTICS_NANOS;
      statistics =
          Statements.queryRows(
                  target.connection(),
                  buildStatisticsSql(),
                  row -> new Statistics(row.getLong(1), PRUNINGS_PER_FREE_SPACE / row.getDouble(2)))
              .stream()
              .findFirst()
              .orElse(Statistics.UNSUITABLE);
    }
    return statistics.indexShare() <= MAX_INDEX_SHARE;
  }

  /**
   * Looks up the keys of one statement. Returns null if that should not return ctids, because its
   * keys seem not to repeat, as in a catch-up.
   */
  @Nullable Lookup findRows(RowBuffer rows, int[] rowIndexes) {
    RowIdCache cache = RowIdCache.getCache(statistics.rowCount());
    long[] keyHashes = hashKeys(rows, rowIndexes);
    long[] rowIds = Arrays.stream(keyHashes).map(cache::findRowId).toArray();
    if (countRowIds(rowIds) >= MIN_REPEAT_SHARE * rowIds.length
        || coldStatementCount++ % COLD_STATEMENTS_PER_RECORDING == 0) {
      return new Lookup(cache, keyHashes, rowIds);
    }
    for (int index = 0; index < rowIds.length; index++) {
      if (rowIds[index] != RowIdCache.NO_ROW_ID) {
        cache.putRowId(keyHashes[index], RowIdCache.NO_ROW_ID);
      }
    }
    return null;
  }

  private static long countRowIds(long[] rowIds) {
    return Arrays.stream(rowIds).filter(rowId -> rowId != RowIdCache.NO_ROW_ID).count();
  }

  /** Removes the ctids of rows whose update has been rolled back. */
  void forgetRows(RowBuffer rows, int[] rowIndexes) {
    RowIdCache cache = RowIdCache.getCache(statistics.rowCount());
    for (long keyHash : hashKeys(rows, rowIndexes)) {
      cache.putRowId(keyHash, RowIdCache.NO_ROW_ID);
    }
  }

  /** Selects the row count, and the row versions that fit in the free space of a page. */
  private String buildStatisticsSql() {
    return """
      SELECT reltuples, reltuples / relpages * (100 - option_value::integer) / option_value::integer
      FROM pg_class, pg_options_to_table(reloptions)
      WHERE oid = %s AND option_name = 'fillfactor' AND reltuples >= %d AND relpages > 0 AND has_table_privilege(oid, 'SELECT')
      """
        .formatted(TransactionPrologue.buildRegclass(target.name()), MIN_ROW_COUNT);
  }

  private long[] hashKeys(RowBuffer rows, int[] rowIndexes) {
    long[] keyHashes = new long[rowIndexes.length];
    Arrays.setAll(
        keyHashes,
        index -> KeyHasher.mixBits(hasher.computeHash(rows.getRows(), rowIndexes[index]) ^ salt));
    return keyHashes;
  }

  /** A new salt abandons all entries, which the updates during the suspension make stale. */
  private void suspendLookups() {
    salt = ThreadLocalRandom.current().nextLong();
    statistics = Statistics.UNSUITABLE;
    expiryNanos = System.nanoTime() + SUSPENSION_NANOS;
  }

  /** The ctids of one statement's keys. */
  final class Lookup {
    private final RowIdCache cache;
    private final long[] keyHashes;
    private final long[] rowIds;

    private Lookup(RowIdCache cache, long[] keyHashes, long[] rowIds) {
      this.cache = cache;
      this.keyHashes = keyHashes;
      this.rowIds = rowIds;
      ThreadLocalRandom random = ThreadLocalRandom.current();
      for (int index = 0; index < rowIds.length; index++) {
        if (random.nextDouble() < statistics.indexShare()) {
          rowIds[index] = RowIdCache.NO_ROW_ID;
        }
      }
      if (countRowIds(rowIds) < MIN_HIT_SHARE * rowIds.length) {
        Arrays.fill(rowIds, RowIdCache.NO_ROW_ID);
      }
    }

    boolean hasRowIds() {
      return countRowIds(rowIds) > 0;
    }

    /** Returns a {@code tid[]} with null for each key that must use the index. */
    Array createRowIdArray() throws SQLException {
      ByteBuffer array = ByteBuffer.allocate(HEADER_BYTES + rowIds.length * ELEMENT_BYTES);
      ColumnArrays.putHeader(array, TID_OID, rowIds.length);
      for (long rowId : rowIds) {
        if (rowId == RowIdCache.NO_ROW_ID) {
          array.putInt(-1);
        } else {
          array
              .putInt(TID_BYTES)
              .putInt((int) (rowId >>> RowIdCache.OFFSET_BITS))
              .putShort((short) (rowId & ((1 << RowIdCache.OFFSET_BITS) - 1)));
        }
      }
      return new PgArray(
          target.connection().unwrap(BaseConnection.class),
          TID_ARRAY_OID,
          Arrays.copyOf(array.array(), array.position()));
    }

    /**
     * Stores the new ctids, and returns whether every given one led to its key's row.
     *
     * @param newRowIds a binary {@code tid[]}, in the order of {@code updatedIndexes}
     */
    boolean recordUpdate(int[] updatedIndexes, byte[] newRowIds) {
      ByteBuffer array = ByteBuffer.wrap(newRowIds);
      int offset = HEADER_BYTES + Integer.BYTES;
      for (int index : updatedIndexes) {
        long blockNumber = Integer.toUnsignedLong(array.getInt(offset));
        cache.putRowId(
            keyHashes[index],
            (blockNumber << RowIdCache.OFFSET_BITS) | array.getShort(offset + Integer.BYTES));
        rowIds[index] = RowIdCache.NO_ROW_ID;
        offset += ELEMENT_BYTES;
      }
      long staleCount = countRowIds(rowIds);
      // One can be a collision of hashes. More show another writer, a delete or a rewrite.
      if (staleCount > 1) {
        suspendLookups();
      }
      return staleCount == 0;
    }
  }
}
