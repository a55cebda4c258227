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
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;

/**
 * Loads a table with columns whose values only the server can parse: it stages those as text, and
 * casts them.
 */
final class TextInputLoader implements RowLoader {
  private final Connection connection;
  private final StagingTable textTable;
  private final String insertSql;

  private final List<TextInputCheck> checks = new ArrayList<>();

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
        (column, type) -> type.needsTextInput(column) ? type.withTextStorage() : type);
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
      if (type.needsTextInput(column)) {
        value += "::" + type.unmodifiedName();
        checks.add(new TextInputCheck(connection, textTable.getName(), column, type));
      }
      values.add(value);
    }
    String controlNames =
        hasControlColumns ? ", " + String.join(", ", PostgresOptions.CONTROL_COLUMNS) : "";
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
    for (TextInputCheck check : checks) {
      check.verifyTexts();
    }
    int rowCount = Statements.executeUpdate(connection, insertSql);
    Statements.executeSql(connection, textTable.takeClearSql());
    return rowCount;
  }
}
