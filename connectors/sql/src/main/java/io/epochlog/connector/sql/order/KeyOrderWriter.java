package io.epochlog.connector.sql.order;

import io.epochlog.client.connector.KeyOrderRule;
import io.epochlog.client.connector.KeyOrderRule.EpochRange;
import io.epochlog.client.connector.KeyPosition;
import io.epochlog.connector.sql.RejectedRowException;
import io.epochlog.connector.sql.RowBuffer;
import io.epochlog.connector.sql.Statements;
import io.epochlog.connector.sql.dialect.PositionColumns;
import io.epochlog.connector.sql.dialect.PositionTable.Entry;
import io.epochlog.connector.sql.dialect.PositionTable.Header;
import io.epochlog.connector.sql.dialect.RowWriter;
import io.epochlog.connector.sql.dialect.SqlSession;
import io.epochlog.connector.sql.keys.KeyTable;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Passes rows on to an upsert only if the log orders each after its key's last row. It first writes
 * them with statements that only detect a key in two vnodes. If one does, {@link MovedKeyFilter}
 * decides row by row.
 *
 * <p>Two concurrent transactions with one key meet at its entry in the position table if both
 * record it. Otherwise they meet at its row in the target, and the later one reads the position
 * table after it has waited there.
 *
 * @param lastValueColumns the columns of an aggregation that depend on the order; empty for an
 *     upsert
 */
public record KeyOrderWriter(
    RowWriter upserts,
    Connection connection,
    KeyPositions positions,
    KeyDigests digests,
    Supplier<KeyOrderRule> rules,
    BitSet lastValueColumns)
    implements RowWriter {
  @Override
  public void writeRows(RowBuffer rows, int[] rowIndexes) throws SQLException {
    KeyOrderRule rule = rules.get();
    LongSummaryStatistics rowEpochs =
        Arrays.stream(rowIndexes).mapToLong(rows::getEpoch).summaryStatistics();
    EpochRange epochs =
        new EpochRange(
            rule.findUnorderedEpochs(rowEpochs.getMin()).first(),
            rule.findUnorderedEpochs(rowEpochs.getMax()).last());
    if (!digests.mayHaveKeyInTwoVnodes(rows.getRows(), rowIndexes)
        && tryWriteRows(rows, rowIndexes, rule, epochs)) {
      return;
    }
    Statements.executeSql(connection, "ROLLBACK TO " + SqlSession.ROWS_SAVEPOINT);
    int[] appliedRows = new MovedKeyFilter(positions, digests, rule).selectRows(rows, rowIndexes);
    if (appliedRows.length < rowIndexes.length && !lastValueColumns.isEmpty()) {
      if (rows.isCombined()) {
        throw new RejectedRowException("an outdated change needs its original rows");
      }
      // An outdated row still counts in the other aggregates.
      upserts.writeRows(
          rows.copyRows(
              rowIndexes, row -> Arrays.binarySearch(appliedRows, row) < 0, lastValueColumns),
          IntStream.range(0, rowIndexes.length).toArray());
    } else if (appliedRows.length > 0) {
      upserts.writeRows(rows, appliedRows);
    }
  }

  @Override
  public Optional<RowWriter> findFallback(SQLException error) {
    return upserts
        .findFallback(error)
        .map(
            fallback ->
                new KeyOrderWriter(
                    fallback, connection, positions, digests, rules, lastValueColumns));
  }

  /** Returns false if a key has a stored position in another vnode within {@code epochs}. */
  private boolean tryWriteRows(
      RowBuffer rows, int[] rowIndexes, KeyOrderRule rule, EpochRange epochs) throws SQLException {
    if (!positions.getHeader().recordsAllKeys()
        && needsAllKeys(rows, rowIndexes)
        && !positions.lockHeader().recordsAllKeys()) {
      throw positions.restartWithAllKeys();
    }
    if (positions.getHeader().recordsAllKeys()) {
      return tryRecordKeys(rows, rowIndexes, epochs) && tryUpsertRows(rows, rowIndexes, epochs);
    }
    if (!tryUpsertRows(rows, rowIndexes, epochs)) {
      return false;
    }
    Header header = positions.lockHeader();
    IntPredicate needsEntry =
        row ->
            header.recordsAllKeys()
                || rows.isRetraction(row)
                || rows.getEpoch(row) <= header.lastForeignEpoch();
    return (!header.hasEntries()
            || followsEntries(rows, selectRows(rowIndexes, needsEntry.negate()), rule))
        && tryRecordKeys(rows, selectRows(rowIndexes, needsEntry), epochs);
  }

  private boolean needsAllKeys(RowBuffer rows, int[] rowIndexes) throws SQLException {
    PositionColumns columns = positions.findColumns().orElseThrow();
    return !columns.storesEveryPosition()
        || (Arrays.stream(rowIndexes).anyMatch(rows::isRetraction) && !columns.canLockAbsentKeys());
  }

  private boolean tryUpsertRows(RowBuffer rows, int[] rowIndexes, EpochRange epochs)
      throws SQLException {
    Optional<PositionColumns> columns = positions.findColumns();
    if (columns.isEmpty()) {
      upserts.writeRows(rows, rowIndexes);
      return true;
    }
    Header header = positions.getHeader();
    EpochRange ownEpochs =
        new EpochRange(Math.max(epochs.first(), header.lastForeignEpoch() + 1), epochs.last());
    return columns
        .get()
        .tryWriteRows(upserts, rows, rowIndexes, ownEpochs, !header.recordsAllKeys());
  }

  private boolean tryRecordKeys(RowBuffer rows, int[] rowIndexes, EpochRange epochs)
      throws SQLException {
    String condition =
        "stored.vnode = excluded.vnode OR stored.epoch NOT BETWEEN %s AND %s"
            .formatted(epochs.first(), epochs.last());
    for (int[] part : KeyTable.splitRows(rowIndexes)) {
      Map<UUID, Entry> entries = createEntries(rows, part);
      if (positions.getTable().writeEntries(entries.values(), condition) < entries.size()) {
        return false;
      }
    }
    return true;
  }

  private boolean followsEntries(RowBuffer rows, int[] rowIndexes, KeyOrderRule rule)
      throws SQLException {
    for (int[] part : KeyTable.splitRows(rowIndexes)) {
      Map<UUID, KeyPosition> stored =
          positions.getTable().readPositions(digests.listHighHalves(rows.getRows(), part));
      for (int index = 0; !stored.isEmpty() && index < part.length; index++) {
        KeyPosition position = stored.get(digests.computeDigest(rows.getRows(), part[index]));
        if (position != null && !rule.areOrdered(position, rows.getPosition(part[index]))) {
          return false;
        }
      }
    }
    return true;
  }

  /** Returns the entry of each key's last row. */
  private Map<UUID, Entry> createEntries(RowBuffer rows, int[] rowIndexes) {
    Map<UUID, Entry> entries = HashMap.newHashMap(rowIndexes.length);
    for (int row : rowIndexes) {
      UUID digest = digests.computeDigest(rows.getRows(), row);
      entries.put(digest, new Entry(digest, rows.getPosition(row), null));
    }
    return entries;
  }

  private static int[] selectRows(int[] rowIndexes, IntPredicate condition) {
    return Arrays.stream(rowIndexes).filter(condition).toArray();
  }
}
