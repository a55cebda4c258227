package io.epochlog.connector.postgres.copy;

import static java.util.Objects.requireNonNull;

import io.epochlog.client.connector.SinkException;
import io.epochlog.connector.postgres.connection.PostgresOptions;
import io.epochlog.connector.postgres.table.UniqueKey;
import io.epochlog.connector.sql.ColumnMapping;
import io.epochlog.connector.sql.RowBuffer;
import io.epochlog.connector.sql.Statements;
import io.epochlog.connector.sql.TableName;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;

/** A temporary table that holds rows in their target's types, and compares keys as it does. */
public final class StagingTable {
  /** The row's index in its buffer, which ascends in log order. */
  public static final String ROW_INDEX = PostgresOptions.ROW_INDEX_COLUMN;

  public static final String IS_RETRACTION = PostgresOptions.RETRACTION_COLUMN;

  /** TRUNCATE replaces the table's files, which costs more than scanning this many dead rows. */
  private static final int MAX_DEAD_ROW_COUNT = 4096;

  /** No vacuum reclaims the space of deleted rows. */
  private static final long MAX_DEAD_BYTES = 4 << 20;

  private final TableName name;
  private final RowLoader writer;
  private long stagedRowCount;
  private long stagedBytes;

  /** Creates the table. */
  public StagingTable(
      Connection connection,
      CopyChannel channel,
      String name,
      List<ColumnMapping> columns,
      Map<ColumnMapping, PostgresType> types,
      UniqueKey key)
      throws SQLException, SinkException {
    this.name = new TableName("pg_temp", name);
    writer =
        RowLoader.createLoader(
            connection, channel, this.name, columns, types, /* hasControlColumns= */ true);
    StringJoiner definitions = new StringJoiner(", ");
    for (ColumnMapping column : columns) {
      definitions.add(
          column.getSqlName()
              + " "
              + requireNonNull(types.get(column)).sqlName()
              + key.getCollateClause(column.target().name()));
    }
    Statements.executeSql(
        connection,
        "CREATE TABLE %s (%s, %s integer, %s boolean)"
            .formatted(this.name, definitions, ROW_INDEX, IS_RETRACTION));
  }

  public TableName getName() {
    return name;
  }

  public void stageRows(RowBuffer rows, int[] rowIndexes) throws SQLException {
    stagedRowCount += rowIndexes.length;
    stagedBytes += Arrays.stream(rowIndexes).mapToLong(rows::getValueBytes).sum();
    writer.copyRows(rows, rowIndexes);
  }

  /** Returns the statement that empties the table, which the caller executes. */
  public String takeClearSql() {
    if (stagedRowCount <= MAX_DEAD_ROW_COUNT && stagedBytes <= MAX_DEAD_BYTES) {
      return "DELETE FROM " + name;
    }
    stagedRowCount = 0;
    stagedBytes = 0;
    return "TRUNCATE " + name;
  }
}
