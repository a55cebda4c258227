package io.epochlog.connector.sql.keys;

import com.google.common.collect.Maps;
import io.epochlog.client.connector.KeyOrderRule;
import io.epochlog.connector.sql.RejectedRowException;
import io.epochlog.connector.sql.RowBuffer;
import io.epochlog.connector.sql.SqlSinkOptions;
import io.epochlog.connector.sql.dialect.RowWriter;
import io.epochlog.connector.sql.keys.KeyChange.Kind;
import io.epochlog.connector.sql.keys.KeyChange.Order;
import io.epochlog.core.row.ColumnVector;
import java.math.BigDecimal;
import java.sql.SQLException;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Passes on only the rows that are newer than every row of their key so far. An upsert needs it
 * where one table key has rows in several vnodes, which sink tasks apply in any order: with a
 * version column, and if the table treats different keys of the log as equal.
 */
final class NewestRowWriter implements RowWriter {
  private final RowWriter upserts;
  private final KeyTable keyTable;
  private final SqlSinkOptions options;
  private final @Nullable Supplier<KeyOrderRule> rules;
  private final boolean mergesKeys;
  private final KeyHistory.VersionIndexFilter versionIndexes;

  private record KeyInVnode(KeyHistory history, int vnode) {}

  NewestRowWriter(
      RowWriter upserts,
      KeyTable keyTable,
      SqlSinkOptions options,
      @Nullable Supplier<KeyOrderRule> rules,
      boolean mergesKeys,
      KeyHistory.VersionIndexFilter versionIndexes) {
    this.upserts = upserts;
    this.keyTable = keyTable;
    this.options = options;
    this.rules = rules;
    this.mergesKeys = mergesKeys;
    this.versionIndexes = versionIndexes;
  }

  @Override
  public void writeRows(RowBuffer rows, int[] rowIndexes) throws SQLException {
    keyTable.lockKeys(rows, rowIndexes);
    BitSet newerRows = new BitSet();
    for (int[] part : KeyTable.splitRows(rowIndexes)) {
      selectNewerRows(rows, part, newerRows);
    }
    if (!newerRows.isEmpty()) {
      upserts.writeRows(rows, newerRows.stream().toArray());
    }
  }

  @Override
  public Optional<RowWriter> findFallback(SQLException error) {
    return upserts
        .findFallback(error)
        .map(
            fallback ->
                new NewestRowWriter(
                    fallback, keyTable, options, rules, mergesKeys, versionIndexes));
  }

  /** A row of unknown order is rejected only if no later row decides the key's result. */
  private void selectNewerRows(RowBuffer rows, int[] rowIndexes, BitSet newerRows)
      throws SQLException {
    KeyOrderRule rule = rules == null ? null : rules.get();
    List<KeyTable.Entry> entries = keyTable.readEntries(rows, rowIndexes);
    Map<String, KeyHistory> historiesByRowId = new HashMap<>();
    Map<KeyInVnode, Integer> unorderedRows = new HashMap<>();
    for (int index = 0; index < rowIndexes.length; index++) {
      KeyTable.Entry entry = entries.get(index);
      KeyHistory history = historiesByRowId.get(entry.rowId());
      if (history == null) {
        history = new KeyHistory(entry.history(), options.keyOrder(), versionIndexes);
        history.setRule(rule, rule != null && !mergesKeys);
        historiesByRowId.put(entry.rowId(), history);
      }
      KeyChange change = createChange(rows, rowIndexes[index]);
      KeyInVnode key = new KeyInVnode(history, change.vnode());
      Order order = history.addChange(change);
      if (order == Order.UNKNOWN) {
        unorderedRows.put(key, rowIndexes[index]);
      } else if (order == Order.NEWER) {
        newerRows.set(rowIndexes[index]);
        // A delete that precedes this row in its vnode remains an operation of its own.
        Integer precedingRow = unorderedRows.remove(key);
        if (precedingRow != null && rows.isRetraction(precedingRow)) {
          newerRows.set(precedingRow);
        }
      }
    }
    for (KeyInVnode key : unorderedRows.keySet()) {
      if (key.history().compareToNewest(key.vnode()) != Order.OLDER) {
        throw createUnorderedError();
      }
    }
    keyTable.writeHistories(
        Maps.transformValues(historiesByRowId, history -> history.encodeChanges()));
  }

  private KeyChange createChange(RowBuffer rows, int row) throws SQLException {
    BigDecimal version = options.keyOrder().hasVersion() ? readVersion(rows, row) : null;
    Kind deletion = version == null ? Kind.UNVERSIONED_DELETE : Kind.DELETE;
    return new KeyChange(
        rows.isRetraction(row) ? deletion : Kind.UPSERT,
        rows.getRows().getVnode(row),
        rows.getEpoch(row),
        version);
  }

  private @Nullable BigDecimal readVersion(RowBuffer rows, int row) throws SQLException {
    ColumnVector versions = rows.getColumn(options.keyOrder().versionIndex());
    if (versions.isNull(row)) {
      if (rows.isRetraction(row)) {
        return null;
      }
      throw new RejectedRowException(describeVersionColumn() + " is null");
    }
    try {
      return switch (versions.getDefinition().type().kind()) {
        case DECIMAL -> versions.getDecimal(row);
        case FLOAT32 -> BigDecimal.valueOf(versions.getFloat(row));
        case FLOAT64 -> BigDecimal.valueOf(versions.getDouble(row));
        default -> BigDecimal.valueOf(versions.getLong(row));
      };
    } catch (NumberFormatException e) {
      throw new RejectedRowException(describeVersionColumn() + " is not finite");
    }
  }

  private String describeVersionColumn() {
    return "version_column \"%s\""
        .formatted(options.schema().getColumn(options.keyOrder().versionIndex()).name());
  }

  private RejectedRowException createUnorderedError() {
    return RejectedRowException.createForValidRow(
        options.keyOrder().hasVersion()
            ? ("its key has a row in one vnode and a delete whose %s is null in another, so their"
                    + " order is unknown (unordered_rows: by_position lets the later epoch win)")
                .formatted(describeVersionColumn())
            : ("its epoch has another value of the key %s that the table's unique index treats as"
                    + " equal, and the log does not order different keys (give the index a type and"
                    + " collation that compare exactly, or set version_column or unordered_rows: by_position)")
                .formatted(options.schema().key()));
  }
}
