package io.epochlog.connector.sql.window;

import static java.util.Objects.requireNonNull;

import io.epochlog.client.connector.GroupReading;
import io.epochlog.client.connector.GroupReading.StoredGroup;
import io.epochlog.client.connector.SinkException;
import io.epochlog.connector.sql.ColumnMapping;
import io.epochlog.connector.sql.RowBuffer;
import io.epochlog.connector.sql.SqlSinkOptions;
import io.epochlog.connector.sql.TableColumn;
import io.epochlog.connector.sql.TableName;
import io.epochlog.connector.sql.dialect.ShardReader;
import io.epochlog.connector.sql.write.ColumnMatcher;
import io.epochlog.core.id.Epoch;
import io.epochlog.core.row.RowBatch;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/** Implements {@link GroupReading#readGroup} for a SQL table. */
public record TableGroupReader(SqlSinkOptions options, ShardReader shards) {
  /** Reads the group {@code key} with one statement. */
  public StoredGroup readGroup(int shardIndex, RowBatch key, Optional<Instant> time)
      throws SinkException {
    try (Connection connection = shards.openConnection(shardIndex).orElse(null)) {
      TableName name = connection == null ? null : shards.resolveName(connection, options.table());
      List<TableColumn> tableColumns =
          name == null ? List.of() : shards.describeTable(requireNonNull(connection), name);
      if (connection == null || name == null || tableColumns.isEmpty()) {
        throw new SQLException("it does not exist; has the sink started?");
      }
      List<ColumnMapping> columns = new ColumnMatcher(options).matchColumns(tableColumns);
      if (columns.size() < options.schema().getColumnCount()
          || columns.get(options.schema().getColumnCount() - 1).bufferIndex()
              >= options.schema().getColumnCount()) {
        throw new SQLException("it lacks a column of the sink");
      }
      ExpiringTable table =
          new ExpiringTable(
              shards.qualifyName(connection, name),
              options.listKeyColumns(columns),
              options.columnNames());
      Optional<WindowLayout> windows = options.expiryRule().flatMap(ExpiryRule::windows);
      return windows.isPresent()
          ? readWindows(connection, table, key, windows.get(), time)
          : readValues(connection, table, key, columns);
    } catch (SQLException | IllegalArgumentException e) {
      throw new SinkException(
          SinkException.Kind.RETRYABLE,
          "cannot read table %s: %s".formatted(options.table(), e.getMessage()),
          e);
    }
  }

  private StoredGroup readWindows(
      Connection connection,
      ExpiringTable table,
      RowBatch key,
      WindowLayout layout,
      Optional<Instant> time)
      throws SQLException {
    String sql =
        "SELECT h.horizon, %s, h.definition, t.%s, t.%s FROM %s h LEFT JOIN %s t ON "
            .formatted(
                shards.getWindowDialect().getClockSql(),
                WindowLayout.HISTORY,
                WindowLayout.BUCKETS,
                table.getHorizonTable(),
                table.name());
    try (PreparedStatement statement = prepareQuery(connection, sql, table, key);
        ResultSet row = statement.executeQuery()) {
      if (!row.next() || !row.getString(3).equals(layout.formatDefinition())) {
        throw new SQLException("it does not have the windows of this sink; has the sink started?");
      }
      return new Buckets(layout, row.getLong(1))
          .addText(row.getString(4))
          .addText(row.getString(5))
          .computeWindows(
              time.isPresent() ? time.get().getEpochSecond() : row.getLong(2),
              /* isStored= */ row.getString(5) != null);
    }
  }

  private StoredGroup readValues(
      Connection connection, ExpiringTable table, RowBatch key, List<ColumnMapping> columns)
      throws SQLException {
    List<ColumnMapping> selected =
        columns.subList(0, options.schema().getColumnCount()).stream()
            .filter(column -> !options.isInternal(column.bufferIndex()))
            .toList();
    String sql =
        "SELECT %s FROM %s t WHERE ".formatted(ColumnMapping.joinNames(selected), table.name());
    Map<String, @Nullable Object> values = new LinkedHashMap<>();
    try (PreparedStatement statement = prepareQuery(connection, sql, table, key);
        ResultSet row = statement.executeQuery()) {
      boolean isStored = row.next();
      for (int index = 0; isStored && index < selected.size(); index++) {
        ColumnMapping column = selected.get(index);
        if (!options.isKey(column.bufferIndex())) {
          values.put(
              column.source().name(),
              GroupValues.parseValue(
                  column.source().type(),
                  options.getMergeFunction(column.bufferIndex()),
                  shards.getWindowDialect().readText(row, index + 1)));
        }
      }
      return new StoredGroup(isStored, values, Map.of());
    }
  }

  /** Appends the condition that the row {@code t} has {@code key} to {@code sql}. */
  private PreparedStatement prepareQuery(
      Connection connection, String sql, ExpiringTable table, RowBatch key) throws SQLException {
    RowBuffer buffer = new RowBuffer(key.getSchema());
    key.setEpoch(new Epoch(0));
    buffer.appendRows(key);
    StringJoiner condition = new StringJoiner(" AND ");
    List<ColumnMapping> boundColumns = new ArrayList<>();
    for (int index = 0; index < table.keyColumns().size(); index++) {
      ColumnMapping column = table.keyColumns().get(index);
      boolean isNull = key.getColumn(index).isNull(0);
      condition.add("t." + column.getSqlName() + (isNull ? " IS NULL" : " = ?"));
      if (!isNull) {
        boundColumns.add(
            new ColumnMapping(index, column.source(), column.target(), true, false, false));
      }
    }
    PreparedStatement statement = connection.prepareStatement(sql + condition);
    for (int index = 0; index < boundColumns.size(); index++) {
      shards.getWindowDialect().bindKey(statement, index + 1, boundColumns.get(index), buffer);
    }
    return statement;
  }
}
