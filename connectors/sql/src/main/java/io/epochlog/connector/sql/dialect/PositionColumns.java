package io.epochlog.connector.sql.dialect;

import io.epochlog.client.connector.KeyOrderRule.EpochRange;
import io.epochlog.client.connector.KeyPosition;
import io.epochlog.connector.sql.ColumnMapping;
import io.epochlog.connector.sql.RowBuffer;
import io.epochlog.connector.sql.SqlSinkOptions;
import java.sql.SQLException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;

/**
 * The columns {@code _vnode} and {@code _epoch} of an upsert's target table. The statements that
 * write a row compare them, which costs no further lookup of its key.
 */
public interface PositionColumns {
  /** The quoted names of the two columns. */
  record Names(String vnode, String epoch) {
    private static final Set<String> INTEGER_TYPES = Set.of("smallint", "int", "integer", "bigint");

    /** Returns the names if {@code columns} has both with an integer type. */
    public static Optional<Names> findNames(List<ColumnMapping> columns, SqlSinkOptions options) {
      int columnCount = options.schema().getColumnCount();
      Optional<String> epoch = findName(columns, columnCount + RowBuffer.EPOCH_INDEX);
      return findName(columns, columnCount + RowBuffer.VNODE_INDEX)
          .flatMap(vnode -> epoch.map(name -> new Names(vnode, name)));
    }

    private static Optional<String> findName(List<ColumnMapping> columns, int bufferIndex) {
      return columns.stream()
          .filter(column -> column.bufferIndex() == bufferIndex)
          .filter(
              column -> INTEGER_TYPES.contains(column.target().typeName().toLowerCase(Locale.ROOT)))
          .map(ColumnMapping::getSqlName)
          .findFirst();
    }
  }

  /** Returns the table's highest epoch, 0 without one, or nothing if the scan has timed out. */
  OptionalLong readMaxEpoch() throws SQLException;

  /** Returns whether every upsert stores its position, which a trigger may prevent. */
  boolean storesEveryPosition();

  /** Returns whether the open transaction can lock a key that the table does not have. */
  boolean canLockAbsentKeys() throws SQLException;

  /**
   * Passes the rows to {@code writer}, and returns false if one meets a stored row of another vnode
   * within {@code epochs}. The caller then rolls back.
   *
   * @param locksAbsentKeys whether a delete must exclude a concurrent insert of its key
   */
  boolean tryWriteRows(
      RowWriter writer,
      RowBuffer rows,
      int[] rowIndexes,
      EpochRange epochs,
      boolean locksAbsentKeys)
      throws SQLException;

  /** Returns, by row index, the stored position of each row's key, if the table has one. */
  Map<Integer, KeyPosition> readPositions(RowBuffer rows, int[] rowIndexes) throws SQLException;
}
