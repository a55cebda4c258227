package io.epochlog.connector.postgres;

import static java.util.Objects.requireNonNull;

import io.epochlog.client.connector.SinkException;
import io.epochlog.connector.sql.ColumnMapping;
import io.epochlog.connector.sql.RowBuffer;
import io.epochlog.connector.sql.Statements;
import io.epochlog.connector.sql.TableName;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;

/**
 * Loads a table with columns whose values only the server can parse: it stages those as text, and
 * casts them.
 */
final class TextInputLoader implements RowLoader {
  /** Some input functions, such as those of tsvector and hstore, report no data exception. */
  private static final String INPUT_ERROR_STATES = "22...|42601|42602|42704|XX000";

  private final Connection connection;
  private final StagingTable textTable;
  private final String insertSql;

  /**
   * For each cast column, a query that fails at invalid text, and has a row if a value is rounded.
   */
  private final Map<ColumnMapping, String> checkQueries = new LinkedHashMap<>();

  TextInputLoader(
      Connection connection,
      CopyChannel channel,
      TableName table,
      List<ColumnMapping> columns,
      Map<ColumnMapping, PostgresType> types,
      boolean hasControlColumns)
      throws SQLException, SinkException {
    this.connection = connection;
    Map<ColumnMapping, PostgresType> stagedTypes = new HashMap<>(types);
    stagedTypes.replaceAll(
        (column, type) ->
            type.needsTextInput(column.source().type()) ? type.withTextStorage() : type);
    textTable =
        new StagingTable(
            connection,
            channel,
            (hasControlColumns ? table.name() : "epochlog") + "_text",
            columns,
            stagedTypes,
            new UniqueKey(List.of()));
    StringJoiner values = new StringJoiner(", ");
    for (ColumnMapping column : columns) {
      PostgresType type = requireNonNull(types.get(column));
      String value = column.getSqlName();
      if (type.needsTextInput(column.source().type())) {
        value += "::" + type.unmodifiedName();
        checkQueries.put(
            column,
            "SELECT FROM %s WHERE %s"
                .formatted(
                    textTable.getName(),
                    type.mayRoundInput()
                        ? "%1$s <> %1$s::%2$s".formatted(value, type.sqlName())
                        : "num_nulls(%s) > 1".formatted(value)));
      }
      values.add(value);
    }
    String controlNames =
        hasControlColumns ? ", " + String.join(", ", StagingTable.CONTROL_COLUMNS) : "";
    insertSql =
        "INSERT INTO %s (%s) OVERRIDING SYSTEM VALUE SELECT %s FROM %s ORDER BY %s"
            .formatted(
                table,
                ColumnMapping.joinNames(columns) + controlNames,
                values + controlNames,
                textTable.getName(),
                StagingTable.ROW_INDEX);
  }

  @Override
  public long copyRows(RowBuffer rows, int[] rowIndexes) throws SQLException {
    textTable.stageRows(rows, rowIndexes);
    for (Map.Entry<ColumnMapping, String> check : checkQueries.entrySet()) {
      verifyText(check.getKey(), check.getValue());
    }
    int rowCount = Statements.executeUpdate(connection, insertSql);
    Statements.executeSql(connection, textTable.takeClearSql());
    return rowCount;
  }

  private void verifyText(ColumnMapping column, String query) throws SQLException {
    boolean isRounded;
    try {
      isRounded = Statements.hasRow(connection, query);
    } catch (SQLException e) {
      if (!String.valueOf(e.getSQLState()).matches(INPUT_ERROR_STATES)) {
        throw e;
      }
      throw column.createConversionError("text that is not a valid value of its type");
    }
    if (isRounded) {
      throw column.createConversionError("a value that it would round or truncate");
    }
  }
}
