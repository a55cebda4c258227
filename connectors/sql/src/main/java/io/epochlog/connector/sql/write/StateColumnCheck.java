package io.epochlog.connector.sql.write;

import io.epochlog.client.connector.Aggregation;
import io.epochlog.client.connector.SinkException;
import io.epochlog.connector.sql.SqlSinkOptions;
import io.epochlog.connector.sql.Statements;
import io.epochlog.connector.sql.TableColumn;
import io.epochlog.connector.sql.TableName;
import io.epochlog.connector.sql.dialect.SqlSession;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;

/**
 * Stops a sink whose table has values of a statistic or an ordered aggregate without their hidden
 * state, as after a column was renamed. The next row of a group would replace such a value.
 */
record StateColumnCheck(
    SqlSession session, Connection connection, SqlSinkOptions options, TableName table) {
  /** Runs before the sink adds the missing hidden columns. */
  void checkColumns() throws SQLException, SinkException {
    ColumnMatcher matcher = new ColumnMatcher(options);
    List<Aggregation.MergedColumn> columns =
        options.aggregation() == null ? List.of() : options.aggregation().columns();
    for (int index = 0; index < columns.size(); index++) {
      List<Integer> stateIndexes = columns.get(index).listStateIndexes();
      List<String> missingNames = listMissingNames(matcher, stateIndexes);
      if (missingNames.isEmpty()) {
        continue;
      }
      Optional<TableColumn> result = matcher.findColumn(session.describeTable(table), index);
      // The values may be from another sink task, which has added the columns meanwhile.
      if (result.isPresent()
          && hasValues(result.get())
          && !listMissingNames(matcher, stateIndexes).isEmpty()) {
        throw new SinkException(
            SinkException.Kind.REJECTED,
            "column \"%s\" of table %s has values, but the table lacks the columns %s, from which the sink would continue them; give those names to the columns that hold that state or, to aggregate only later rows, set the values to null"
                .formatted(result.get().name(), table, missingNames),
            null);
      }
    }
  }

  private List<String> listMissingNames(ColumnMatcher matcher, List<Integer> indexes)
      throws SQLException {
    List<TableColumn> tableColumns = indexes.isEmpty() ? List.of() : session.describeTable(table);
    return indexes.stream()
        .filter(index -> matcher.findColumn(tableColumns, index).isEmpty())
        .map(matcher::getTargetName)
        .toList();
  }

  private boolean hasValues(TableColumn column) throws SQLException {
    String sql =
        "SELECT 1 FROM %s WHERE %s IS NOT NULL LIMIT 1"
            .formatted(table, TableName.quoteIdentifier(column.name()));
    return !Statements.queryRows(connection, sql, _ -> true).isEmpty();
  }
}
