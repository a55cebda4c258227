package io.epochlog.connector.postgres;

import io.epochlog.connector.sql.ColumnMapping;
import io.epochlog.connector.sql.Statements;
import io.epochlog.connector.sql.TableName;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLTransientException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The type of a column, with domains resolved to their base type.
 *
 * @param receiveFunction the server's function for binary input, which identifies the wire format
 * @param modifier the length, precision or scale as the catalog encodes it, or -1
 * @param sqlName the base type for use in SQL, with its modifier
 */
record PostgresType(String receiveFunction, int modifier, String sqlName) {
  private static final int MODIFIER_HEADER_BYTES = 4;
  private static final String BASE_TYPES_SQL =
      """
      WITH RECURSIVE chain (name, type, modifier) AS (
        SELECT attname, atttypid, atttypmod FROM pg_attribute
        WHERE attrelid = to_regclass(?) AND attnum > 0 AND NOT attisdropped
        UNION ALL
        SELECT name, typbasetype, typtypmod FROM chain JOIN pg_type ON oid = type
        WHERE typtype = 'd')
      SELECT name, coalesce(proname, ''), modifier, format_type(type, modifier)
      FROM chain JOIN pg_type ON pg_type.oid = type AND typtype <> 'd'
        LEFT JOIN pg_proc ON pg_proc.oid = typreceive
      """;

  /** Returns the type of the target of each of {@code columns}. */
  static List<PostgresType> readTypes(
      Connection connection, TableName table, List<ColumnMapping> columns) throws SQLException {
    Map<String, PostgresType> typesByName = new HashMap<>();
    Statements.queryRows(
            connection,
            BASE_TYPES_SQL,
            row ->
                Map.entry(
                    row.getString(1),
                    new PostgresType(row.getString(2), row.getInt(3), row.getString(4))),
            table.toString())
        .forEach(entry -> typesByName.put(entry.getKey(), entry.getValue()));
    List<PostgresType> types = new ArrayList<>();
    for (ColumnMapping column : columns) {
      PostgresType type = typesByName.get(column.target().name());
      if (type == null) {
        throw new SQLTransientException("the columns of table " + table + " have changed");
      }
      types.add(type);
    }
    return types;
  }

  boolean isFloatingPoint() {
    return receiveFunction.startsWith("float");
  }

  /** Returns the length limit of varchar or char, in characters. */
  int getMaxLength() {
    return modifier < 0 ? Integer.MAX_VALUE : modifier - MODIFIER_HEADER_BYTES;
  }

  /** Returns the scale of numeric, which the modifier holds as 11 signed bits. */
  int getScale() {
    return modifier < 0
        ? Integer.MAX_VALUE
        : (((modifier - MODIFIER_HEADER_BYTES) & 0x7ff) ^ 0x400) - 0x400;
  }
}
