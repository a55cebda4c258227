package io.epochlog.connector.sql.write;

import static java.util.stream.Collectors.joining;

import io.epochlog.client.connector.MergeFunction;
import io.epochlog.client.connector.SinkException;
import io.epochlog.connector.sql.ColumnMapping;
import io.epochlog.connector.sql.RowBuffer;
import io.epochlog.connector.sql.SqlSinkOptions;
import io.epochlog.connector.sql.Statements;
import io.epochlog.connector.sql.TableColumn;
import io.epochlog.connector.sql.TableName;
import io.epochlog.connector.sql.WriteMode;
import io.epochlog.connector.sql.dialect.SqlSession;
import io.epochlog.connector.sql.progress.ProgressStore;
import io.epochlog.core.schema.ColumnType;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds, creates and extends a sink's tables. Each statement commits by itself, so a reader that
 * freezes holds no lock; losing a race against another reader's identical statement is harmless.
 */
public final class TableCatalog {
  private final SqlSession session;
  private final Connection connection;
  private final SqlSinkOptions options;
  private final ColumnMatcher matcher;

  /** Creates a catalog, without I/O. */
  public TableCatalog(SqlSession session, Connection connection, SqlSinkOptions options) {
    this.session = session;
    this.connection = connection;
    this.options = options;
    matcher = new ColumnMatcher(options);
  }

  /** Returns {@code table}, or its lower-case spelling if only that exists. */
  public TableName resolveName(TableName table) throws SQLException {
    return !hasTable(table) && hasTable(table.toLowerCase()) ? table.toLowerCase() : table;
  }

  /** Returns the progress table of {@code target}, given the option {@code progressTable}. */
  public TableName resolveProgressTable(TableName target, @Nullable TableName progressTable)
      throws SQLException {
    return progressTable == null
        ? new TableName(target.schema(), ProgressStore.DEFAULT_TABLE_NAME)
        : resolveName(progressTable);
  }

  /** Runs {@code createSql} only if the table is missing, because it needs a privilege. */
  public void createTableIfMissing(TableName table, String createSql) throws SQLException {
    if (hasTable(table)) {
      return;
    }
    try {
      Statements.executeSql(connection, createSql);
    } catch (SQLException e) {
      if (connection.isClosed() || !hasTable(table)) {
        throw e;
      }
    }
  }

  /**
   * Creates the target table, or adds internal columns and those from {@code initialColumnCount}
   * on.
   */
  public void prepareTarget(TableName table, int initialColumnCount, boolean hasCommittedRows)
      throws SQLException, SinkException {
    if (hasCommittedRows && !hasTable(table)) {
      throw createRejection(
          "table %s is missing, although this sink has committed rows to it; restore it, or create"
                  .formatted(table)
              + " an empty one to continue without those rows");
    }
    if (!hasTable(table)) {
      createTableIfMissing(table, buildCreateTargetSql(table));
    }
    new StateColumnCheck(session, connection, options, table).checkColumns();
    for (int index = 0; index < options.schema().getColumnCount(); index++) {
      if (index >= initialColumnCount || options.isInternal(index)) {
        addColumnIfMissing(table, index);
      }
    }
  }

  /** Matches every log column, and the metadata columns that the table has, by name. */
  public List<ColumnMapping> matchColumns(TableName table, List<TableColumn> tableColumns)
      throws SinkException {
    List<ColumnMapping> mappings = matcher.matchColumns(tableColumns);
    for (int index = 0; index < options.schema().getColumnCount(); index++) {
      if (index == mappings.size() || mappings.get(index).bufferIndex() != index) {
        throw createRejection(
            "table %s has no column \"%s\"; it has %s. To add it, run: %s"
                .formatted(
                    table,
                    matcher.getTargetName(index),
                    tableColumns.stream().map(TableColumn::name).toList(),
                    buildAddColumnSql(table, index)));
      }
    }
    return mappings;
  }

  /** Throws, for a dry run, what would stop the sink at its first row or its first dead letter. */
  public void verifyFirstWrite(TableName table) throws SQLException, SinkException {
    List<ColumnMapping> columns = matchColumns(table, session.describeTable(table));
    verifyRequiredColumns(table, ColumnMapping.listTargetNames(columns));
    session.verifyFirstWrite(table, columns);
    if (options.deadLetterTable() != null) {
      DeadLetterTable.checkWriteAccess(connection, resolveName(options.deadLetterTable()));
    }
  }

  /**
   * Throws if the table would reject every row, because it requires a column that the log lacks.
   */
  private void verifyRequiredColumns(TableName table, List<String> writtenNames)
      throws SQLException, SinkException {
    for (String name : session.listRequiredColumns(table)) {
      // A keyed mode can still update the existing rows.
      if (!writtenNames.contains(name)
          && (options.mode() == WriteMode.APPEND || !session.mayHaveRows(table))) {
        throw createRejection(
            "table %s has the NOT NULL column \"%s\", which the schema lacks; give it a default, or remove NOT NULL"
                .formatted(table, name));
      }
    }
  }

  public boolean hasTable(TableName table) throws SQLException {
    return !session.describeTable(table).isEmpty();
  }

  private void addColumnIfMissing(TableName table, int index) throws SQLException {
    if (matcher.findColumn(session.describeTable(table), index).isPresent()) {
      return;
    }
    try {
      session.alterTable(table, buildAddColumnSql(table, index));
    } catch (SQLException e) {
      if (connection.isClosed()
          || matcher.findColumn(session.describeTable(table), index).isEmpty()) {
        throw e;
      }
    }
  }

  private String buildCreateTargetSql(TableName table) throws SQLException, SinkException {
    List<String> definitions = new ArrayList<>();
    int columnCount = options.schema().getColumnCount();
    for (int index = 0; index < columnCount + RowBuffer.OPERATION_INDEX; index++) {
      definitions.add(
          defineColumn(index)
              + (options.isKey(index) && !options.isNullableKey(index) ? " NOT NULL" : ""));
    }
    boolean hasNullableKey =
        Arrays.stream(options.schema().getKeyIndexes()).anyMatch(options::isNullableKey);
    if (options.mode() != WriteMode.APPEND) {
      String constraint = hasNullableKey ? session.getNullableKeyConstraint() : "PRIMARY KEY";
      definitions.add(
          Arrays.stream(options.schema().getKeyIndexes())
              .mapToObj(index -> TableName.quoteIdentifier(matcher.getTargetName(index)))
              .collect(joining(", ", constraint + " (", ")")));
    }
    // Both statements are one implicit transaction.
    return "CREATE TABLE %s (%s)%s"
            .formatted(table, String.join(", ", definitions), session.getStorageClause())
        + session
            .buildReplicaIdentitySql(table)
            .filter(_ -> hasNullableKey)
            .map(sql -> "; " + sql)
            .orElse("");
  }

  private String buildAddColumnSql(TableName table, int index) {
    return "ALTER TABLE %s ADD COLUMN %s".formatted(table, defineColumn(index));
  }

  private String defineColumn(int index) {
    ColumnType type = matcher.getSource(index).type();
    boolean isWideSum =
        options.isGrouped()
            && type.equals(ColumnType.INT64)
            && options.getMergeFunction(index) == MergeFunction.SUM;
    String typeName =
        isWideSum
            ? session.getWideSumTypeName()
            : session.getTypeName(type, options.isSummed(index));
    boolean isExactStatistic =
        options.findStatistic(index).filter(statistic -> !statistic.isFloat()).isPresent();
    return TableName.quoteIdentifier(matcher.getTargetName(index))
        + " "
        + (isExactStatistic ? session.getQuotientTypeName() : typeName);
  }

  private static SinkException createRejection(String message) {
    return new SinkException(SinkException.Kind.REJECTED, message, null);
  }
}
