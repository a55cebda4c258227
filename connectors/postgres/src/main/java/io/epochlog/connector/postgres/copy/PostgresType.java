package io.epochlog.connector.postgres.copy;

import static java.util.stream.Collectors.toMap;

import io.epochlog.connector.sql.ColumnMapping;
import io.epochlog.connector.sql.Statements;
import io.epochlog.connector.sql.TableName;
import io.epochlog.core.schema.ColumnType;
import io.epochlog.core.schema.ColumnType.Kind;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLTransientException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.postgresql.core.Oid;

/**
 * The type of a column, with domains resolved to their base type.
 *
 * @param receiveFunction the server's function for binary input, which identifies the wire format
 * @param modifier the length, precision or scale as the catalog encodes it, or -1
 * @param sqlName the base type for use in SQL, with its modifier
 * @param unmodifiedName the same without a modifier
 * @param delimiter what separates values of this type in an array literal
 * @param members the element type of an array, the subtype of a range or multirange, or the field
 *     types of a composite type
 */
public record PostgresType(
    String receiveFunction,
    int modifier,
    String sqlName,
    String unmodifiedName,
    int oid,
    int arrayOid,
    char delimiter,
    List<PostgresType> members) {
  private static final int MODIFIER_HEADER_BYTES = 4;
  private static final Set<String> TEXT_FUNCTIONS =
      Set.of("textrecv", "varcharrecv", "bpcharrecv", "citextrecv");
  private static final String COLUMNS_SQL =
      "SELECT attname, attnum, atttypid, atttypmod FROM pg_attribute WHERE attnum > 0 AND NOT attisdropped AND attrelid = ";
  private static final String SUBTYPE_SQL =
      "SELECT ''::name, 0::int2, rngsubtype, -1 FROM pg_range WHERE ";

  /** Returns the type of the target of each of {@code columns}. */
  public static Map<ColumnMapping, PostgresType> readTargetTypes(
      Connection connection, TableName table, List<ColumnMapping> columns) throws SQLException {
    List<PostgresType> types = readTypes(connection, table, ColumnMapping.listTargetNames(columns));
    return IntStream.range(0, columns.size()).boxed().collect(toMap(columns::get, types::get));
  }

  public static List<PostgresType> readTypes(
      Connection connection, TableName table, List<String> columnNames) throws SQLException {
    Map<String, PostgresType> typesByName =
        queryTypes(
            connection,
            COLUMNS_SQL + "to_regclass(?) AND attname = ANY (?)",
            table.toString(),
            columnNames.toArray(String[]::new));
    List<PostgresType> types = new ArrayList<>();
    for (String columnName : columnNames) {
      PostgresType type = typesByName.get(columnName);
      if (type == null) {
        throw new SQLTransientException("the columns of table " + table + " have changed");
      }
      types.add(type);
    }
    return types;
  }

  private static Map<String, PostgresType> queryTypes(
      Connection connection, String sql, Object... parameters) throws SQLException {
    Map<String, PostgresType> typesByName = new LinkedHashMap<>();
    Statements.queryRows(
            connection,
            buildBaseTypesSql(sql),
            row ->
                Map.entry(
                    row.getString(1),
                    new PostgresType(
                        row.getString(2),
                        row.getInt(3),
                        row.getString(4),
                        row.getString(5),
                        row.getInt(6),
                        row.getInt(7),
                        row.getString(8).charAt(0),
                        List.copyOf(readMembers(connection, row).values()))),
            parameters)
        .forEach(entry -> typesByName.put(entry.getKey(), entry.getValue()));
    return typesByName;
  }

  /** Resolves the domains in a query for names, numbers, types and modifiers. */
  private static String buildBaseTypesSql(String columnsSql) {
    return """
      WITH RECURSIVE chain (name, number, type, modifier) AS (%s
        UNION ALL
        SELECT name, number, typbasetype, typtypmod FROM chain JOIN pg_type ON oid = type
        WHERE typtype = 'd')
      SELECT name, coalesce(proname, ''), modifier, format_type(type, modifier), format_type(type, -1),
        type::int4, typarray::int4, typdelim::text, typelem::int8, typrelid::int8
      FROM chain JOIN pg_type ON pg_type.oid = type AND typtype <> 'd'
        LEFT JOIN pg_proc ON pg_proc.oid = typreceive ORDER BY number
      """
        .formatted(columnsSql);
  }

  /**
   * {@code row} is a result of {@link #buildBaseTypesSql}. An array's modifier is its element's.
   */
  private static Map<String, PostgresType> readMembers(Connection connection, ResultSet row)
      throws SQLException {
    return switch (row.getString(2)) {
      case "array_recv" ->
          queryTypes(
              connection,
              "SELECT ''::name, 0::int2, ?::int8::oid, ?::int4",
              row.getLong(9),
              row.getInt(3));
      case "record_recv" -> queryTypes(connection, COLUMNS_SQL + "?::int8::oid", row.getLong(10));
      case "range_recv" ->
          queryTypes(connection, SUBTYPE_SQL + "rngtypid = ?::int4::oid", row.getInt(6));
      case "multirange_recv" ->
          queryTypes(connection, SUBTYPE_SQL + "rngmultitypid = ?::int4::oid", row.getInt(6));
      default -> Map.of();
    };
  }

  /** Returns the SQL type that holds every value of {@code type}. */
  public static String getName(ColumnType type) {
    return switch (type.kind()) {
      case BOOLEAN -> "boolean";
      case INT8, INT16 -> "smallint";
      case INT32 -> "integer";
      case INT64 -> "bigint";
      case FLOAT32 -> "real";
      case FLOAT64 -> "double precision";
      case DECIMAL -> "numeric(%d,%d)".formatted(type.precision(), type.scale());
      case STRING -> "text";
      case BYTES -> "bytea";
      case UUID -> "uuid";
      case DATE -> "date";
      case TIMESTAMP -> "timestamptz";
      case JSON -> "jsonb";
    };
  }

  /**
   * Returns whether the server must parse the values of {@code column}. The worker parses a sum.
   */
  public boolean needsTextInput(ColumnMapping column) {
    return !column.isSummed() && needsTextInput(column.source().type());
  }

  private boolean needsTextInput(ColumnType source) {
    if (sqlName.equals("text")) {
      return false;
    }
    return source.kind() == Kind.JSON
        ? isArray()
        : source.kind() == Kind.STRING
            && !isText()
            && !receiveFunction.matches("(enum|jsonb?|xml|uuid)_recv|bytearecv");
  }

  /** Returns the type of a staged column that holds this type's text form. */
  PostgresType withTextStorage() {
    return new PostgresType(
        isArray() ? receiveFunction : "textrecv",
        -1,
        "text",
        unmodifiedName,
        Oid.TEXT,
        Oid.TEXT_ARRAY,
        delimiter,
        members);
  }

  /**
   * Returns whether the modifier of a scalar rounds or truncates a value, where others refuse it.
   */
  boolean mayRoundInput() {
    return modifier >= 0
        && receiveFunction.matches("(numeric|time.*|interval)_recv|(var|bp)charrecv");
  }

  /** Returns whether this type stores the JSON value {@code null} of {@code source} as SQL null. */
  public boolean convertsJsonNull(ColumnType source) {
    return source.kind() == Kind.JSON && isArray();
  }

  public boolean isArray() {
    return receiveFunction.equals("array_recv");
  }

  /** Returns whether this is a range or a multirange. */
  boolean hasBounds() {
    return receiveFunction.matches("(multi)?range_recv");
  }

  boolean isJsonb() {
    return receiveFunction.equals("jsonb_recv");
  }

  public boolean isText() {
    return TEXT_FUNCTIONS.contains(receiveFunction);
  }

  /**
   * Returns whether different values of {@code source} can be equal in this type. A length, scale
   * or precision merges none, because {@link FieldEncoder} refuses what it would round or truncate.
   */
  public boolean mergesValues(ColumnType source) {
    return switch (receiveFunction) {
      case "citextrecv", "bpcharrecv", "jsonb_recv", "uuid_recv" -> source.isVariableWidth();
      // It takes a float32's exact value, and also its shortest decimal form.
      case "float4recv" -> source.kind() == Kind.FLOAT64 || source.kind() == Kind.DECIMAL;
      default -> needsTextInput(source);
    };
  }

  /** Returns whether an operator class for {@code operatorTypeName} has this type's equality. */
  public boolean comparesAs(String operatorTypeName) {
    return Stream.of("citext", "bpchar")
        .allMatch(name -> name.equals(operatorTypeName) == receiveFunction.equals(name + "recv"));
  }

  /** Returns a type of the same equality that stays valid when the column is widened. */
  public String getWidestName() {
    return switch (receiveFunction) {
      case "int2recv", "int4recv" -> "bigint";
      case "varcharrecv" -> "text";
      default -> unmodifiedName;
    };
  }

  public boolean isExactNumber() {
    return receiveFunction.matches("int[248]recv|numeric_recv");
  }

  /** Returns whether values of {@code source} keep their order in this type, under collation C. */
  public boolean keepsOrder(ColumnType source) {
    return switch (source.kind()) {
      case STRING -> receiveFunction.equals("textrecv") || receiveFunction.equals("varcharrecv");
      case JSON -> false;
      default -> !isText();
    };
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
