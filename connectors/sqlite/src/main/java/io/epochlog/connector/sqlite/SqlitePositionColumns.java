package io.epochlog.connector.sqlite;

import io.epochlog.client.connector.KeyOrderRule.EpochRange;
import io.epochlog.client.connector.KeyPosition;
import io.epochlog.connector.sql.RowBuffer;
import io.epochlog.connector.sql.Statements;
import io.epochlog.connector.sql.dialect.PositionColumns;
import io.epochlog.connector.sql.dialect.RowWriter;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import org.sqlite.Function;

/** Adds the comparison of positions to the statements of a {@link SqliteRowWriter}. */
final class SqlitePositionColumns implements PositionColumns {
  private static final String FUNCTION_NAME = "epochlog_compare_position";

  /** Selects {@code expressions} from the target's row with the key of {@code row}. */
  interface KeyLookup {
    ResultSet lookUpKey(String expressions, RowBuffer rows, int row) throws SQLException;
  }

  private final Connection connection;
  private final SqliteTable table;
  private final Names names;
  private final KeyLookup lookup;
  private EpochRange checkedEpochs = new EpochRange(0, 0);
  private int currentVnode;
  private boolean hasConflict;

  SqlitePositionColumns(Connection connection, SqliteTable table, Names names, KeyLookup lookup)
      throws SQLException {
    this.connection = connection;
    this.table = table;
    this.names = names;
    this.lookup = lookup;
    Function.create(connection, FUNCTION_NAME, new ComparePositionFunction());
  }

  /** Sets the vnode of the row that the next statement writes. */
  void setCurrentVnode(int vnode) {
    currentVnode = vnode;
  }

  /** Returns a condition on the stored row, which is true and records a conflict. */
  String buildCheck() {
    return "(%1$s IS NULL OR %2$s(%1$s, %3$s))"
        .formatted(names.vnode(), FUNCTION_NAME, names.epoch());
  }

  /** Like {@link #buildCheck} for a conflict clause, where equal vnodes need no call into Java. */
  String buildUpsertCheck() {
    return "(%1$s = excluded.%1$s OR %2$s)".formatted(names.vnode(), buildCheck());
  }

  @Override
  public OptionalLong readMaxEpoch() throws SQLException {
    String sql = "SELECT max(%s) FROM %s".formatted(names.epoch(), table.name());
    return OptionalLong.of(Statements.queryRows(connection, sql, row -> row.getLong(1)).getFirst());
  }

  @Override
  public boolean storesEveryPosition() {
    return !table.hasTriggers();
  }

  /** A transaction locks the whole database. */
  @Override
  public boolean canLockAbsentKeys() {
    return true;
  }

  @Override
  public boolean tryWriteRows(
      RowWriter writer,
      RowBuffer rows,
      int[] rowIndexes,
      EpochRange epochs,
      boolean locksAbsentKeys)
      throws SQLException {
    checkedEpochs = epochs;
    hasConflict = false;
    writer.writeRows(rows, rowIndexes);
    return !hasConflict;
  }

  @Override
  public Map<Integer, KeyPosition> readPositions(RowBuffer rows, int[] rowIndexes)
      throws SQLException {
    Map<Integer, KeyPosition> positions = new HashMap<>();
    for (int row : rowIndexes) {
      try (ResultSet stored = lookup.lookUpKey(names.vnode() + ", " + names.epoch(), rows, row)) {
        if (stored.next() && stored.getObject(1) != null) {
          positions.put(row, new KeyPosition(stored.getInt(1), stored.getLong(2)));
        }
      }
    }
    return positions;
  }

  private final class ComparePositionFunction extends Function {
    @Override
    protected void xFunc() throws SQLException {
      hasConflict |= value_int(0) != currentVnode && checkedEpochs.contains(value_long(1));
      result(1);
    }
  }
}
