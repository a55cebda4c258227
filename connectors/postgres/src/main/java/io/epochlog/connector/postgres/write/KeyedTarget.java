package io.epochlog.connector.postgres.write;

import static java.util.Objects.requireNonNull;

import io.epochlog.client.connector.SinkException;
import io.epochlog.connector.postgres.copy.CopyChannel;
import io.epochlog.connector.postgres.copy.PostgresType;
import io.epochlog.connector.postgres.copy.StagingTable;
import io.epochlog.connector.postgres.table.UniqueKey;
import io.epochlog.connector.sql.ColumnMapping;
import io.epochlog.connector.sql.RejectedRowException;
import io.epochlog.connector.sql.SqlSinkOptions;
import io.epochlog.connector.sql.Statements;
import io.epochlog.connector.sql.TableName;
import io.epochlog.connector.sql.dialect.SqlSession;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * The target table of mode upsert or increment, as one connection sees it.
 *
 * @param keyColumns in the order of the parts of {@code key}
 */
public record KeyedTarget(
    Connection connection,
    CopyChannel channel,
    TableName name,
    List<ColumnMapping> columns,
    Map<ColumnMapping, PostgresType> types,
    List<ColumnMapping> keyColumns,
    UniqueKey key) {
  public static KeyedTarget readTarget(
      Connection connection,
      CopyChannel channel,
      TableName name,
      List<ColumnMapping> columns,
      SqlSinkOptions options)
      throws SQLException, SinkException {
    List<ColumnMapping> keyColumns = options.listKeyColumns(columns);
    return new KeyedTarget(
        connection,
        channel,
        name,
        columns,
        PostgresType.readTargetTypes(connection, name, columns),
        keyColumns,
        UniqueKey.readKey(connection, name, ColumnMapping.listTargetNames(keyColumns)));
  }

  static RejectedRowException createRepeatedKeyError() {
    return RejectedRowException.createForValidRow(
        "a child table has its key too; keep one of those rows, or detach the child with ALTER TABLE ... NO INHERIT");
  }

  PostgresType getType(ColumnMapping column) {
    return requireNonNull(types.get(column));
  }

  /** See {@link PostgresType#convertsJsonNull}. */
  public boolean convertsJsonNull(int columnIndex) {
    ColumnMapping column = columns.get(columnIndex);
    return getType(column).convertsJsonNull(column.source().type());
  }

  List<ColumnMapping> listValueColumns() {
    return columns.stream().filter(column -> !keyColumns.contains(column)).toList();
  }

  /** Throws {@code REJECTED} if the table could hold several rows for a group with a null. */
  public void verifyNullableKeys(SqlSinkOptions options) throws SQLException, SinkException {
    List<ColumnMapping> nullableColumns = listNullableKeyColumns(options);
    // Older catalogs have no column indnullsnotdistinct.
    String sql =
        """
        SELECT FROM pg_index, LATERAL (SELECT array_agg(attname::text) AS names FROM pg_attribute
          WHERE attrelid = indrelid AND attnum = ANY ((indkey::int2[])[0:indnkeyatts - 1])) part
        WHERE indrelid = to_regclass(?) AND indisunique AND indisvalid AND indpred IS NULL
          AND (to_jsonb(pg_index) ->> 'indnullsnotdistinct')::boolean AND names @> ?::text[] AND indnkeyatts = ?
        """;
    if (!nullableColumns.isEmpty()
        && Statements.queryRows(
                connection,
                sql,
                _ -> true,
                name.toString(),
                ColumnMapping.listTargetNames(keyColumns).toArray(String[]::new),
                keyColumns.size())
            .isEmpty()) {
      throw new SinkException(
          SinkException.Kind.REJECTED,
          ("the group column %3$s can be null, and the unique index of table %1$s treats nulls as distinct;"
                  + " declare the column NOT NULL or, from PostgreSQL %4$d on, run: CREATE UNIQUE INDEX ON %1$s (%2$s) NULLS NOT DISTINCT")
              .formatted(
                  name,
                  ColumnMapping.joinNames(keyColumns),
                  nullableColumns.getFirst().getSqlName(),
                  UniqueKey.NULLS_NOT_DISTINCT_VERSION),
          null);
    }
  }

  /** Returns the key columns in which the sink may store a null. */
  List<ColumnMapping> listNullableKeyColumns(SqlSinkOptions options) {
    return keyColumns.stream()
        .filter(
            column -> options.isNullableKey(column.bufferIndex()) && !column.target().isNotNull())
        .toList();
  }

  /** Returns the key columns in which different values of the log can be equal. */
  public List<ColumnMapping> listInexactKeyColumns() throws SinkException {
    List<ColumnMapping> inexactColumns = new ArrayList<>();
    for (int index = 0; index < keyColumns.size(); index++) {
      ColumnMapping column = keyColumns.get(index);
      UniqueKey.Part part = key.parts().get(index);
      if (!getType(column).comparesAs(part.typeName())) {
        throw new SinkException(
            SinkException.Kind.REJECTED,
            "the unique index of table %s compares column %s (%s) as %s; create it with the default operator class"
                .formatted(name, column.getSqlName(), column.target().typeName(), part.typeName()),
            null);
      }
      if (!part.isDeterministic() || getType(column).mergesValues(column.source().type())) {
        inexactColumns.add(column);
      }
    }
    return inexactColumns;
  }

  /**
   * Implements {@link SqlSession#hasCrossKeyConstraint}. An expression is column 0 of its index.
   */
  public boolean hasCrossKeyConstraint(SqlSinkOptions options) throws SQLException {
    String sql =
        """
        SELECT EXISTS (SELECT FROM pg_constraint WHERE conrelid = id AND confrelid = id)
          OR EXISTS (SELECT FROM pg_index WHERE indrelid = id AND (indisunique OR indisexclusion)
            AND (indkey::int2[] && log_numbers OR indexprs IS NOT NULL)
            AND (indisexclusion OR NOT (indkey::int2[])[0:indnkeyatts - 1] @> key_numbers))
        FROM to_regclass(?) id, LATERAL (
          SELECT array_agg(attnum) AS log_numbers,
            array_agg(attnum) FILTER (WHERE attname = ANY (?)) AS key_numbers
          FROM pg_attribute WHERE attrelid = id AND attname = ANY (?)) numbers
        """;
    List<ColumnMapping> logColumns = columns.subList(0, options.schema().getColumnCount());
    return Statements.queryRows(
            connection,
            sql,
            row -> row.getBoolean(1),
            name.toString(),
            ColumnMapping.listTargetNames(keyColumns).toArray(String[]::new),
            ColumnMapping.listTargetNames(logColumns).toArray(String[]::new))
        .getFirst();
  }

  StagingTable createStagingTable(String tableName, List<ColumnMapping> stagedColumns)
      throws SQLException, SinkException {
    return new StagingTable(connection, channel, tableName, stagedColumns, types, key);
  }
}
