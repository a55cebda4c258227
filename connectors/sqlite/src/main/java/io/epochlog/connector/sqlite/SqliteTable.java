package io.epochlog.connector.sqlite;

import static java.util.Objects.requireNonNull;

import io.epochlog.client.connector.SinkException;
import io.epochlog.connector.sql.ColumnMapping;
import io.epochlog.connector.sql.Statements;
import io.epochlog.connector.sql.TableColumn;
import io.epochlog.connector.sql.TableName;
import io.epochlog.core.schema.ColumnType;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The parts of a table's definition, other than its columns, that decide what a write does.
 *
 * @param discardsOnConflict whether a constraint may have ON CONFLICT IGNORE or REPLACE
 * @param mayRollBack whether a constraint or a trigger may end the transaction
 * @param rowIdColumn the INTEGER PRIMARY KEY, which replaces null with a new number
 * @param uniqueIndexes for each unique index, the collation of each column by name
 */
record SqliteTable(
    TableName name,
    boolean hasTriggers,
    boolean hasBeforeInsertTrigger,
    boolean discardsOnConflict,
    boolean mayRollBack,
    @Nullable String rowIdColumn,
    List<Map<String, String>> uniqueIndexes) {
  static final String BINARY_COLLATION = "BINARY";

  /** Comments may separate the keywords. A false match only makes conflicts in triggers errors. */
  private static final Pattern DISCARDING_CLAUSE_PATTERN =
      Pattern.compile("(?is)\\bCONFLICT\\b.*\\b(IGNORE|REPLACE)\\b");

  private static final Pattern ROLLBACK_PATTERN = Pattern.compile("(?i)\\bROLLBACK\\b");

  /** BEFORE is the default. */
  private static final Pattern BEFORE_INSERT_PATTERN =
      Pattern.compile("(?i)(?<!\\bAFTER\\s{1,99})\\bINSERT\\s+ON\\b");

  private static final String INDEXES_SQL =
      """
      SELECT list.name, coalesce(info.name, ''), upper(info.coll)
      FROM pragma_index_list(?) list, pragma_index_xinfo(list.name) info
      WHERE list."unique" AND NOT list.partial AND info.key
      """;

  /** Every other primary key has an index. */
  private static final String ROW_ID_SQL =
      """
      SELECT name FROM pragma_table_info(?1)
      WHERE pk AND NOT EXISTS (SELECT 1 FROM pragma_index_list(?1) WHERE origin = 'pk')
      """;

  static List<TableColumn> readColumns(Connection connection, TableName table) throws SQLException {
    return Statements.queryRows(
        connection,
        // In a STRICT table, ANY has no affinity, like a column without a type.
        """
        SELECT name, CASE WHEN type = 'ANY' THEN
            iif((SELECT strict FROM pragma_table_list(?1)), '', type) ELSE type END, hidden > 1, "notnull"
        FROM pragma_table_xinfo(?1) WHERE hidden <> 1 ORDER BY cid
        """,
        row ->
            new TableColumn(
                row.getString(1),
                row.getString(2),
                row.getBoolean(3),
                row.getBoolean(4),
                /* isAlwaysIdentity= */ false),
        table.name());
  }

  /**
   * Throws {@code REJECTED} if the table is STRICT, and so would refuse every value of a column.
   */
  void verifyStrictTypes(Connection connection, List<ColumnMapping> columns)
      throws SQLException, SinkException {
    String sql = "SELECT strict FROM pragma_table_list(?)";
    if (!Statements.queryRows(connection, sql, row -> row.getBoolean(1), name.name())
        .contains(true)) {
      return;
    }
    for (ColumnMapping column : columns) {
      String typeName = column.target().typeName();
      ColumnType type = column.source().type();
      if (!typeName.isEmpty()
          && typeName.equals("BLOB") != (type.kind() == ColumnType.Kind.BYTES)) {
        throw new SinkException(
            SinkException.Kind.REJECTED,
            "column %s (%s) of the STRICT table %s cannot hold the schema's type %s"
                .formatted(column.getSqlName(), typeName, name, type),
            null);
      }
    }
  }

  static SqliteTable readTable(Connection connection, TableName table) throws SQLException {
    Map<String, Map<String, String>> indexesByName = new TreeMap<>();
    Statements.visitRows(
        connection,
        INDEXES_SQL,
        row ->
            indexesByName
                .computeIfAbsent(row.getString(1), _ -> new HashMap<>())
                .put(row.getString(2), row.getString(3)),
        table.name());
    List<String> triggers = readDefinitions(connection, table, "trigger");
    boolean hasTriggers = !triggers.isEmpty();
    List<String> definitions = readDefinitions(connection, table, "table");
    // A trigger can reach any other table and its triggers.
    List<String> reachableDefinitions =
        hasTriggers
            ? Statements.queryRows(
                connection,
                "SELECT sql FROM sqlite_schema WHERE sql LIKE '%rollback%'",
                row -> row.getString(1))
            : definitions;
    return new SqliteTable(
        table,
        hasTriggers,
        triggers.stream().anyMatch(BEFORE_INSERT_PATTERN.asPredicate()),
        definitions.stream().anyMatch(DISCARDING_CLAUSE_PATTERN.asPredicate()),
        reachableDefinitions.stream().anyMatch(ROLLBACK_PATTERN.asPredicate()),
        Statements.queryRows(connection, ROW_ID_SQL, row -> row.getString(1), table.name()).stream()
            .findFirst()
            .orElse(null),
        List.copyOf(indexesByName.values()));
  }

  /** Returns the collations of the coarsest unique index on exactly {@code columnNames}. */
  List<String> getCollations(List<String> columnNames) {
    return uniqueIndexes.stream()
        .filter(index -> index.keySet().equals(Set.copyOf(columnNames)))
        .map(
            index -> columnNames.stream().map(column -> requireNonNull(index.get(column))).toList())
        .min(Comparator.comparingInt(names -> Collections.frequency(names, BINARY_COLLATION)))
        .orElse(Collections.nCopies(columnNames.size(), BINARY_COLLATION));
  }

  /** Returns the collation with which the table tells apart the values of each key column. */
  List<String> getKeyCollations(List<ColumnMapping> keyColumns) {
    return getCollations(ColumnMapping.listTargetNames(keyColumns));
  }

  /** Returns whether a constraint on the log's columns relates the rows of different keys. */
  boolean hasCrossKeyConstraint(Connection connection, List<String> keyNames, List<String> logNames)
      throws SQLException {
    // An empty name stands for an expression, or for a foreign key to the same table.
    String sql =
        """
        SELECT list.seq, coalesce(info.name, '')
        FROM pragma_index_list(?1) list, pragma_index_info(list.name) info WHERE list."unique"
        UNION ALL SELECT -1, name FROM pragma_table_info(?1) WHERE pk
        UNION ALL SELECT -2, '' FROM pragma_foreign_key_list(?1) WHERE "table" = ?1 COLLATE NOCASE
        """;
    Map<Integer, Set<String>> namesByConstraint = new HashMap<>();
    Statements.visitRows(
        connection,
        sql,
        row ->
            namesByConstraint
                .computeIfAbsent(row.getInt(1), _ -> new HashSet<>())
                .add(row.getString(2)),
        name.name());
    return namesByConstraint.values().stream()
        .anyMatch(
            names ->
                !names.containsAll(keyNames)
                    && (names.contains("") || !Collections.disjoint(names, logNames)));
  }

  private static List<String> readDefinitions(Connection connection, TableName table, String type)
      throws SQLException {
    String sql =
        "SELECT sql FROM sqlite_schema WHERE type = ? AND tbl_name = ? COLLATE NOCASE AND "
            + TableMarkers.EXCLUDING_FILTER;
    return Statements.queryRows(connection, sql, row -> row.getString(1), type, table.name());
  }
}
