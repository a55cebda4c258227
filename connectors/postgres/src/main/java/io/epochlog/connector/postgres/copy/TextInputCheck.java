package io.epochlog.connector.postgres.copy;

import io.epochlog.connector.sql.ColumnMapping;
import io.epochlog.connector.sql.Statements;
import io.epochlog.connector.sql.TableName;
import io.epochlog.core.schema.ColumnType.Kind;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Finds the staged texts of one column that its type would alter without an error. It applies the
 * rule of each scalar type to the elements of arrays, the bounds of ranges and the fields of
 * composite values too.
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

  /** The same for a time of day, which also drops a date. */
  private static final String TIME_CONDITION =
      "value::timetz NOT IN ((value::time || '+00')::timetz, value::time::timetz) OR value ~ '[0-9]{4}-[0-9]{2}-[0-9]{2}'";

  /** Every date and time type parses a text to the microsecond. */
  private static final String NANOSECOND_CONDITION = "value ~ '[.][0-9]{6}0*[1-9]'";

  /** Selects seconds, milliseconds or microseconds below a microsecond, and years below a month. */
  private static final String INTERVAL_CONDITION =
      "value ~* '[.]([0-9]{6}0*[1-9][0-9]* *(s|ago|$)|[0-9]{3}0*[1-9][0-9]* *(ms|millis)|0*[1-9][0-9]* *(us|micros)|(?!(0|25|5|75)0* *y)[0-9]+ *y)'";

  /** Captures the bounds of each range, which are quoted like the fields of a composite value. */
  private static final String BOUNDS_PATTERN =
      "$$[[(]((?:\"(?:[^\"\\\\]|\\\\.)*\"|\\\\.|[^])\"\\\\])*)[])]$$";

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
    // ArrayLiterals has checked the keys of a JSON array.
    if (column.source().type().kind() != Kind.JSON || !type.members().getFirst().isJsonb()) {
      addQueries("SELECT %s FROM %s".formatted(column.getSqlName(), textTable), type);
    }
  }

  /** Throws a rejection if a staged text is invalid, or would be altered. */
  void verifyTexts() throws SQLException {
    boolean isAltered = false;
    try {
      Statements.hasRow(connection, parseSql);
      for (ScalarQuery query : scalarQueries) {
        isAltered |=
            Statements.queryRows(
                    connection, query.sql(), row -> isExact(row.getString(1), query.type()))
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
    } else if (type.hasBounds()) {
      addQueries(
          "SELECT unnest(ARRAY[(bounds).field_0, (bounds).field_1]) FROM (SELECT ('(' || (regexp_matches(value, %s, 'g'))[1] || ')')::%s%s) ranges (bounds)"
              .formatted(BOUNDS_PATTERN, createTextRowType(2), source),
          type.members().getFirst());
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
      case "time_recv" -> conditions.add(TIME_CONDITION);
      case "interval_recv" -> conditions.add(INTERVAL_CONDITION);
      case "jsonb_recv" -> conditions.add("strpos(value, '{') > 0");
      default -> {}
    }
    if (type.receiveFunction().matches("(date|time.*)_recv")) {
      conditions.add(NANOSECOND_CONDITION);
    }
    return String.join(" OR ", conditions);
  }

  /** Selects a decimal number that is not the shortest form of its float of {@code typeName}. */
  private static String buildFloatCondition(String typeName) {
    return "CASE WHEN value ~* '^[-+0-9.e[:space:]]+$' THEN value::numeric <> value::%s::text::numeric END"
        .formatted(typeName);
  }

  /** Returns whether {@code type} keeps {@code text}, although its condition has selected it. */
  private static boolean isExact(String text, PostgresType type) {
    if (type.isJsonb()) {
      byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
      return JsonKeys.hasUniqueKeys(bytes, 0, bytes.length);
    }
    return type.receiveFunction().matches("float[48]recv") && isExactFloat(text, type);
  }

  /**
   * Returns whether the float of {@code type} agrees with every digit of {@code text}, as after
   * {@code printf("%.17g")}, or after a conversion from float32 to float64.
   */
  private static boolean isExactFloat(String text, PostgresType type) {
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
