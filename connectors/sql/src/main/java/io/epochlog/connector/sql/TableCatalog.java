package io.epochlog.connector.sql;

import static java.util.stream.Collectors.joining;

import io.epochlog.client.connector.SinkException;
import io.epochlog.core.schema.Column;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Finds, creates and extends a sink's tables. Each statement commits by itself, so a reader that
 * freezes holds no lock; losing a race against another reader's identical statement is harmless.
 */
final class TableCatalog {
  private final SqlSession session;
  private final Connection connection;
  private final SqlSinkOptions options;

  TableCatalog(SqlSession session, Connection connection, SqlSinkOptions options) {
    this.session = session;
    this.connection = connection;
    this.options = options;
  }

  /** Returns {@code table}, or its lower-case spelling if only that exists. */
  TableName resolveName(TableName table) throws SQLException {
    return !hasTable(table) && hasTable(table.toLowerCase()) ? table.toLowerCase() : table;
  }

  /** Runs {@code createSql} only if the table is missing, because it needs a privilege. */
  void createTableIfMissing(TableName table, String createSql) throws SQLException {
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

  /** Creates the target table, or adds the columns that the schema gained since the first claim. */
  void prepareTarget(TableName table, Optional<ProgressStore.History> history)
      throws SQLException, SinkException {
    if (history.isPresent() && history.get().hasCommittedRows() && !hasTable(table)) {
      throw createRejection(
          "table %s is missing, although this sink has committed rows to it; restore it, or create"
                  .formatted(table)
              + " an empty one to continue without those rows");
    }
    createTableIfMissing(table, buildCreateTargetSql(table));
    List<Column> columns = options.schema().columns();
    int firstAddedIndex =
        history.map(ProgressStore.History::initialColumnCount).orElse(columns.size());
    for (int index = firstAddedIndex; index < columns.size(); index++) {
      addColumnIfMissing(table, columns.get(index));
    }
  }

  /** Matches every log column, and the metadata columns that the table has, by name. */
  List<ColumnMapping> matchColumns(TableName table, List<TableColumn> tableColumns)
      throws SinkException {
    List<Column> sources = new ArrayList<>(options.schema().columns());
    sources.addAll(RowBuffer.METADATA_SCHEMA.columns());
    List<ColumnMapping> mappings = new ArrayList<>();
    for (int index = 0; index < sources.size(); index++) {
      Column source = sources.get(index);
      Optional<TableColumn> target = findColumn(tableColumns, source);
      if (target.isPresent()) {
        mappings.add(new ColumnMapping(index, source, target.get()));
      } else if (index < options.schema().getColumnCount()) {
        throw createRejection(
            "table %s has no column \"%s\"; it has %s. To add it, run: %s"
                .formatted(
                    table,
                    source.name(),
                    tableColumns.stream().map(TableColumn::name).toList(),
                    buildAddColumnSql(table, source)));
      }
    }
    return mappings;
  }

  private boolean hasTable(TableName table) throws SQLException {
    return !session.describeTable(table).isEmpty();
  }

  private void addColumnIfMissing(TableName table, Column column) throws SQLException {
    if (findColumn(session.describeTable(table), column).isPresent()) {
      return;
    }
    try {
      Statements.executeSql(connection, buildAddColumnSql(table, column));
    } catch (SQLException e) {
      if (connection.isClosed() || findColumn(session.describeTable(table), column).isEmpty()) {
        throw e;
      }
    }
  }

  /** Prefers the exact name, then one in another case that no other log column has. */
  private Optional<TableColumn> findColumn(List<TableColumn> tableColumns, Column source) {
    return tableColumns.stream()
        .filter(column -> column.name().equals(source.name()))
        .findFirst()
        .or(
            () ->
                tableColumns.stream()
                    .filter(column -> column.name().equalsIgnoreCase(source.name()))
                    .filter(column -> options.schema().findColumnIndex(column.name()) < 0)
                    .findFirst());
  }

  private String buildCreateTargetSql(TableName table) {
    List<String> definitions = new ArrayList<>();
    for (Column column : options.schema().columns()) {
      definitions.add(defineColumn(column) + (options.isKey(column) ? " NOT NULL" : ""));
    }
    for (Column column :
        RowBuffer.METADATA_SCHEMA.columns().subList(0, RowBuffer.OPERATION_INDEX)) {
      definitions.add(defineColumn(column));
    }
    if (options.mode() != WriteMode.APPEND) {
      definitions.add(
          options.schema().key().stream()
              .map(TableName::quoteIdentifier)
              .collect(joining(", ", "PRIMARY KEY (", ")")));
    }
    return "CREATE TABLE %s (%s)".formatted(table, String.join(", ", definitions));
  }

  private String buildAddColumnSql(TableName table, Column column) {
    return "ALTER TABLE %s ADD COLUMN %s".formatted(table, defineColumn(column));
  }

  private String defineColumn(Column column) {
    return TableName.quoteIdentifier(column.name()) + " " + session.getTypeName(column);
  }

  private static SinkException createRejection(String message) {
    return new SinkException(SinkException.Kind.REJECTED, message, null);
  }
}
