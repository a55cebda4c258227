package io.epochlog.connector.postgres;

import io.epochlog.connector.sql.ColumnMapping;
import io.epochlog.connector.sql.Statements;
import io.epochlog.connector.sql.TableName;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Finds the staged texts of one column that its type would alter without an error. It applies the
 * rule of each scalar type to the elements of arrays and the fields of composite values too.
 */
final class TextInputCheck {
  /** Some input functions, such as those of tsvector and hstore, report no data exception. */
  private static final String INPUT_ERROR_STATES = "22...|42601|42602|42704|XX000";

  /** Whatever the currency's symbols, an exact amount keeps its significant digits. */
  private static final String MONEY_CONDITION =
      "btrim(regexp_replace(value, '[^0-9]', '', 'g'), '0') <> btrim(regexp_replace(value::money::text, '[^0-9]', '', 'g'), '0')";

  /** Selects a text whose offset is neither that of UTC nor the session's. */
  private static final String OFFSET_CONDITION =
      "value::timestamptz NOT IN (value::timestamp AT TIME ZONE 'UTC', value::timestamp::timestamptz)";

  /** A query for the texts of {@code type} that may be altered. */
  private record ScalarQuery(String sql, PostgresType type) {}

  private final Connection connection;
  private final ColumnMapping column;
  private final String parseSql;
  private final List<ScalarQuery> scalarQueries = new ArrayList<>();

  /** Creates a temporary table for each composite type within {@code type}. */
  TextInputCheck(
      Connection connection, TableName textTable, ColumnMapping column, PostgresType type)
      throws SQLException {
    this.connection = connection;
    this.column = column;
    parseSql =
        "SELECT FROM %s WHERE num_nulls(%s::%s) > 1"
            .formatted(textTable, column.getSqlName(), type.unmodifiedName());
    addQueries("SELECT %s FROM %s".formatted(column.getSqlName(), textTable), type);
  }

  /** Throws a rejection if a staged text is invalid, or would be altered. */
  void verifyTexts() throws SQLException {
    boolean isAltered = false;
    try {
      Statements.hasRow(connection, parseSql);
      for (ScalarQuery query : scalarQueries) {
        isAltered |=
            Statements.queryRows(
                    connection, query.sql(), row -> isExactFloat(row.getString(1), query.type()))
                .contains(false);
      }
    } catch (SQLException e) {
      if (!String.valueOf(e.getSQLState()).matches(INPUT_ERROR_STATES)) {
        throw e;
      }
      throw column.createConversionError("text that is not a valid value of its type");
    }
    if (isAltered) {
      throw column.createConversionError("a value that it would round or truncate");
    }
  }

  /** {@code textsSql} selects one column with text forms of {@code type}. */
  private void addQueries(String textsSql, PostgresType type) throws SQLException {
    String source = " FROM (" + textsSql + ") input (value)";
    if (!mayAlterText(type)) {
      return;
    }
    if (type.isArray()) {
      addQueries("SELECT unnest(value::text[])" + source, type.members().getFirst());
    } else if (type.members().isEmpty()) {
      scalarQueries.add(
          new ScalarQuery("SELECT value" + source + " WHERE " + buildCondition(type), type));
    } else {
      String rowType = createTextRowType(type.members().size());
      for (int index = 0; index < type.members().size(); index++) {
        addQueries(
            "SELECT (value::%s).field_%d%s".formatted(rowType, index, source),
            type.members().get(index));
      }
    }
  }

  private static boolean mayAlterText(PostgresType type) {
    return type.members().isEmpty()
        ? !buildCondition(type).isEmpty()
        : type.members().stream().anyMatch(TextInputCheck::mayAlterText);
  }

  /** Returns a condition on the text {@code value}, or an empty string if none is altered. */
  private static String buildCondition(PostgresType type) {
    String name = type.unmodifiedName();
    List<String> conditions = new ArrayList<>();
    if (type.mayRoundInput()) {
      conditions.add("value::%s <> value::%s".formatted(name, type.sqlName()));
    }
    switch (type.receiveFunction()) {
      case "float4recv", "float8recv" -> conditions.add(buildFloatCondition(name));
      case "cash_recv" -> conditions.add(MONEY_CONDITION);
      case "namerecv" -> conditions.add("value::name::text <> value COLLATE \"C\"");
      case "charrecv" ->
          conditions.add("octet_length(value) > 1 AND value::\"char\"::text <> value");
      case "date_recv" -> conditions.add("value::date <> value::timestamp");
      case "timestamp_recv" -> conditions.add(OFFSET_CONDITION);
      default -> {}
    }
    return String.join(" OR ", conditions);
  }

  /** Selects a decimal number that is not the shortest form of its float of {@code typeName}. */
  private static String buildFloatCondition(String typeName) {
    return "CASE WHEN value ~* '^[-+0-9.e[:space:]]+$' THEN value::numeric <> value::%s::text::numeric END"
        .formatted(typeName);
  }

  /**
   * Returns whether {@code type} is a float whose value agrees with every digit of {@code text}, as
   * after {@code printf("%.17g")}, or after a conversion from float32 to float64.
   */
  private static boolean isExactFloat(String text, PostgresType type) {
    if (!type.receiveFunction().matches("float[48]recv")) {
      return false;
    }
    BigDecimal number = new BigDecimal(text.strip());
    double stored =
        type.receiveFunction().equals("float4recv") ? number.floatValue() : number.doubleValue();
    int scale = Math.max(number.stripTrailingZeros().scale(), Math.min(0, number.scale()));
    BigDecimal maxError = BigDecimal.valueOf(5, scale + 1);
    return new BigDecimal(stored).subtract(number).abs().compareTo(maxError) <= 0;
  }

  /** Returns a row type that parses a composite value's text into the texts of its fields. */
  private String createTextRowType(int fieldCount) throws SQLException {
    String name = "pg_temp.epochlog_fields_" + fieldCount;
    Statements.executeSql(
        connection,
        IntStream.range(0, fieldCount)
            .mapToObj(index -> "field_" + index + " text")
            .collect(Collectors.joining(", ", "CREATE TABLE IF NOT EXISTS " + name + " (", ")")));
    return name;
  }
}
