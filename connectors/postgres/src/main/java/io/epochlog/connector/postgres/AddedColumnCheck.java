package io.epochlog.connector.postgres;

import io.epochlog.client.connector.InvalidOptionException;
import io.epochlog.client.connector.SinkException;
import io.epochlog.connector.postgres.connection.PostgresConnections;
import io.epochlog.connector.postgres.connection.PostgresOptions;
import io.epochlog.connector.postgres.copy.FieldEncoder;
import io.epochlog.connector.postgres.copy.PostgresType;
import io.epochlog.connector.postgres.table.TransactionPrologue;
import io.epochlog.connector.postgres.write.MergeExpressions;
import io.epochlog.connector.sql.ColumnMapping;
import io.epochlog.connector.sql.SqlSinkOptions;
import io.epochlog.connector.sql.Statements;
import io.epochlog.connector.sql.TableColumn;
import io.epochlog.connector.sql.TableName;
import io.epochlog.connector.sql.write.ColumnMatcher;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Checks, without changing anything, that the existing tables can take a schema's columns. */
final class AddedColumnCheck {
  private static final Logger LOG = LoggerFactory.getLogger(AddedColumnCheck.class);

  private AddedColumnCheck() {}

  /** Ends at the first shard that this process cannot reach, so that it waits only once. */
  static void checkShards(PostgresOptions options) {
    try {
      for (String url : options.urls()) {
        try (Connection connection = PostgresConnections.openCheckConnection(url, options)) {
          checkShard(connection, options.sql());
        }
      }
    } catch (SQLException | SinkException e) {
      LOG.debug("table {} is not checked", options.sql().table(), e);
    }
  }

  private static void checkShard(Connection connection, SqlSinkOptions options)
      throws SQLException {
    for (TableName table : List.of(options.table(), options.table().toLowerCase())) {
      List<TableColumn> columns = TransactionPrologue.describeTable(connection, table);
      if (!columns.isEmpty()) {
        try {
          checkTable(
              connection, options, table, new ColumnMatcher(options).matchAfterAddition(columns));
          return;
        } catch (SinkException e) {
          throw new InvalidOptionException("table", "table " + table + ": " + e.getMessage());
        }
      }
    }
  }

  private static void checkTable(
      Connection connection, SqlSinkOptions options, TableName table, List<ColumnMapping> columns)
      throws SQLException, SinkException {
    int logColumnCount = options.schema().getColumnCount();
    int missingCount = logColumnCount;
    for (Map.Entry<ColumnMapping, PostgresType> column :
        PostgresType.readTargetTypes(connection, table, columns).entrySet()) {
      FieldEncoder _ = new FieldEncoder(column.getKey(), column.getValue());
      MergeExpressions.verifyType(column.getKey(), column.getValue(), options);
      missingCount -= column.getKey().bufferIndex() < logColumnCount ? 1 : 0;
    }
    String sql = "SELECT max(relnatts) FROM pg_class WHERE oid = to_regclass(?)";
    int usedCount =
        Statements.queryRows(connection, sql, row -> row.getInt(1), table.toString()).getFirst();
    if (usedCount + missingCount > PostgresOptions.MAX_COLUMN_COUNT) {
      throw new InvalidOptionException(
          "table",
          "table %s has %d columns, including dropped ones, and PostgreSQL allows %d"
              .formatted(table, usedCount, PostgresOptions.MAX_COLUMN_COUNT));
    }
  }
}
