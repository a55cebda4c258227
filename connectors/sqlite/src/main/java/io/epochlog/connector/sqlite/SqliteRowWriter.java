package io.epochlog.connector.sqlite;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import com.google.common.base.Throwables;
import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import com.google.common.primitives.Ints;
import io.epochlog.connector.sql.ColumnMapping;
import io.epochlog.connector.sql.KeyOrderOptions;
import io.epochlog.connector.sql.RejectedRowException;
import io.epochlog.connector.sql.RowBuffer;
import io.epochlog.connector.sql.SqlSinkOptions;
import io.epochlog.connector.sql.Statements;
import io.epochlog.connector.sql.TableColumn;
import io.epochlog.connector.sql.TableName;
import io.epochlog.connector.sql.WriteMode;
import io.epochlog.connector.sql.dialect.PositionColumns;
import io.epochlog.connector.sql.dialect.RowWriter;
import io.epochlog.core.schema.ColumnType;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.sqlite.SQLiteErrorCode;
import org.sqlite.SQLiteException;

/** Applies rows in log order. */
final class SqliteRowWriter implements RowWriter {
  /** The values in one statement of mode append. More take longer to prepare and are no faster. */
  private static final int APPEND_PARAMETER_COUNT = 512;

  private final StatementCache statements;
  private final SqliteTable table;
  private final List<ColumnMapping> columns;
  private final List<ColumnMapping> keyColumns;

  /** The quoted names of the columns that get their defaults. */
  private final List<String> otherColumnNames;

  private final SqlSinkOptions options;
  private final SqliteValues[] converters;
  private final ExactAddFunction addFunction;
  private final boolean storesUtf8;
  private final int rowIdIndex;
  private final int[] floatKeyIndexes;
  private final int groupRowCount;
  private final String groupSql;
  private final String insertSql;
  private final @Nullable String updateSql;
  private final @Nullable String deleteSql;
  private final @Nullable String lookupSql;
  private final @Nullable SqlitePositionColumns positionReader;

  /** Null unless the statements compare positions. */
  private final @Nullable SqlitePositionColumns positions;

  /**
   * Whether the current row's key is bound as {@link SqliteValues#convertLegacyFloat} returns it.
   */
  private boolean bindsLegacyKey;

  SqliteRowWriter(
      Connection connection,
      SqliteTable table,
      List<ColumnMapping> columns,
      SqlSinkOptions options,
      boolean checksKeyOrder)
      throws SQLException {
    statements = new StatementCache(connection);
    this.table = table;
    this.columns = columns;
    this.options = options;
    storesUtf8 =
        Statements.queryRows(connection, "PRAGMA encoding", row -> row.getString(1))
            .contains("UTF-8");
    keyColumns = options.listKeyColumns(columns);
    otherColumnNames =
        SqliteTable.readColumns(connection, table.name()).stream()
            .filter(other -> !other.isGenerated())
            .map(TableColumn::name)
            .filter(name -> !ColumnMapping.listTargetNames(columns).contains(name))
            .map(TableName::quoteIdentifier)
            .toList();
    converters =
        columns.stream()
            .map(column -> new SqliteValues(column, options.isSummed(column.bufferIndex())))
            .toArray(SqliteValues[]::new);
    addFunction = new ExactAddFunction(converters);
    org.sqlite.Function.create(connection, ExactAddFunction.NAME, addFunction);
    org.sqlite.Function.create(connection, CompareFunction.NAME, new CompareFunction(columns));
    org.sqlite.Function.create(
        connection, StatisticFunction.NAME, new StatisticFunction(options, converters));
    rowIdIndex =
        Iterables.indexOf(columns, column -> column.target().name().equals(table.rowIdColumn()));
    floatKeyIndexes =
        keyColumns.stream()
            .filter(
                column ->
                    options.mode() != WriteMode.APPEND
                        && !options.isGrouped()
                        && column.source().type().kind() == ColumnType.Kind.FLOAT32)
            .mapToInt(columns::indexOf)
            .toArray();
    Optional<PositionColumns.Names> names = PositionColumns.Names.findNames(columns, options);
    positionReader =
        options.mode() != WriteMode.APPEND && names.isPresent()
            ? new SqlitePositionColumns(
                connection,
                table,
                names.get(),
                (expressions, rows, row) ->
                    bindRow(buildLookupSql(expressions), rows, row).executeQuery())
            : null;
    positions = checksKeyOrder ? positionReader : null;
    groupRowCount = Math.max(1, APPEND_PARAMETER_COUNT / converters.length);
    String tuple = "(" + String.join(", ", Collections.nCopies(converters.length, "?")) + ")";
    groupSql = buildInsertSql(String.join(", ", Collections.nCopies(groupRowCount, tuple)));
    insertSql = buildInsertSql();
    updateSql = options.mode() == WriteMode.INCREMENT ? buildUpdateSql() : null;
    boolean upserts = options.mode() == WriteMode.UPSERT;
    deleteSql = upserts ? "DELETE FROM " + table.name() + buildWriteFilter() : null;
    lookupSql = options.mode() == WriteMode.APPEND ? null : buildLookupSql();
    prepareStatements();
  }

  /**
   * Compiles the statements for the current database schema. That fails if a keyed mode has no
   * unique index, or a trigger is invalid. An error during their execution is then the row's.
   */
  void prepareStatements() throws SQLException {
    statements.closeStatements();
    for (String sql : Arrays.asList(insertSql, updateSql, deleteSql)) {
      if (sql != null) {
        statements.getStatement(sql);
      }
    }
  }

  Optional<PositionColumns> findPositionColumns() {
    return Optional.ofNullable(positions);
  }

  Optional<PositionColumns> findPositionReader() {
    return Optional.ofNullable(positionReader);
  }

  @Override
  public void writeRows(RowBuffer rows, int[] rowIndexes) throws SQLException {
    writeRows(rows, rowIndexes, updateSql);
  }

  /**
   * An upsert checks the row that it would insert, with defaults in the other columns, before it
   * finds the key.
   */
  @Override
  public Optional<RowWriter> findFallback(SQLException error) {
    boolean mayConcernDefaults =
        error instanceof SQLiteException failure
            ? failure.getResultCode() == SQLiteErrorCode.SQLITE_CONSTRAINT_CHECK
                || failure.getResultCode() == SQLiteErrorCode.SQLITE_CONSTRAINT_NOTNULL
            : error.getCause() instanceof SQLiteException;
    // Without other columns, the trial would pass only because the trigger has caused the error.
    boolean isTriggerError = table.hasBeforeInsertTrigger() && otherColumnNames.isEmpty();
    if (options.mode() != WriteMode.UPSERT || !mayConcernDefaults || isTriggerError) {
      return Optional.empty();
    }
    RowWriter updates = (rows, rowIndexes) -> writeRows(rows, rowIndexes, buildUpdateSql());
    return Optional.of(
        table.hasBeforeInsertTrigger()
            ? RowWriter.createTrialWriter(
                (rows, rowIndexes) -> {
                  checkWithoutDefaults(rows, rowIndexes, error);
                  updates.writeRows(rows, rowIndexes);
                },
                error,
                "replace that trigger with AFTER INSERT and AFTER UPDATE triggers")
            : updates);
  }

  /** Throws {@code error} if it recurs with the key's stored values in place of the defaults. */
  private void checkWithoutDefaults(RowBuffer rows, int[] rowIndexes, SQLException error)
      throws SQLException {
    if (table.mayRollBack()) {
      return;
    }
    String otherNames = String.join(", ", otherColumnNames);
    String sql =
        "INSERT %s INTO %s (%s, %s) SELECT %s, %s FROM %s%s"
            .formatted(
                getConflictClause(),
                table.name(),
                ColumnMapping.joinNames(columns),
                otherNames,
                joinNewValues(),
                otherNames,
                table.name(),
                buildKeyFilter() + buildConflictAction());
    try {
      writeRows(rows, rowIndexes, sql);
    } catch (SQLException e) {
      boolean isRowError =
          e instanceof RejectedRowException
              || (e.getErrorCode() & 0xff) == SQLiteErrorCode.SQLITE_CONSTRAINT.code;
      if (!isRowError
          || Objects.equals(
              Throwables.getRootCause(e).getMessage(),
              Throwables.getRootCause(error).getMessage())) {
        throw e;
      }
    }
  }

  /** Inserts a row only if {@code firstSql} is null or changes nothing. */
  private void writeRows(RowBuffer rows, int[] rowIndexes, @Nullable String firstSql)
      throws SQLException {
    try {
      int start = options.mode() == WriteMode.APPEND ? appendGroups(rows, rowIndexes) : 0;
      for (int index = start; index < rowIndexes.length; index++) {
        writeRow(rows, rowIndexes[index], firstSql);
      }
    } catch (SQLException e) {
      statements.closeStatements();
      throw e;
    }
    statements.clearParameters();
  }

  private void writeRow(RowBuffer rows, int row, @Nullable String firstSql) throws SQLException {
    selectKeyForm(rows, row);
    if (positions != null) {
      positions.setCurrentVnode(rows.getPosition(row).vnode());
    }
    if (options.keyOrder().hasVersion() && hasNewerStoredVersion(rows, row)) {
      return;
    }
    if (deleteSql != null && rows.isRetraction(row)) {
      if (executeUpdate(bindRow(deleteSql, rows, row)) == 0 && table.hasTriggers()) {
        verifyApplied(!hasKey(rows, row));
      }
    } else if (firstSql == null || executeUpdate(bindRow(firstSql, rows, row)) == 0) {
      // An upsert of only key columns changes nothing if its key exists.
      boolean hasOnlyKey = deleteSql != null && columns.size() == keyColumns.size();
      verifyApplied(
          executeUpdate(bindRow(insertSql, rows, row)) == 1 || (hasOnlyKey && hasKey(rows, row)));
    }
  }

  /** Keeps using the row that release 0.1.0 has stored for a large float32 key. */
  private void selectKeyForm(RowBuffer rows, int row) throws SQLException {
    bindsLegacyKey = false;
    if (floatKeyIndexes.length == 0
        || Arrays.stream(floatKeyIndexes)
            .noneMatch(index -> converters[index].hasLegacyFloat(rows, row))) {
      return;
    }
    boolean hasCurrentKey = hasKey(rows, row);
    bindsLegacyKey = true;
    bindsLegacyKey = hasKey(rows, row);
    if (bindsLegacyKey && hasCurrentKey) {
      throw RejectedRowException.createForValidRow(
          "the table has two rows for its float32 key: the shortest decimal form, which release 0.1.0 stored, and the exact value; merge them into either");
    }
  }

  private boolean hasNewerStoredVersion(RowBuffer rows, int row) throws SQLException {
    try (ResultSet stored = lookUpKey(rows, row)) {
      Object version = stored.next() ? stored.getObject(1) : null;
      return version != null
          && StoredVersions.isNewer(
              version, rows.getColumn(options.keyOrder().versionIndex()), row);
    }
  }

  private boolean hasKey(RowBuffer rows, int row) throws SQLException {
    try (ResultSet stored = lookUpKey(rows, row)) {
      return stored.next();
    }
  }

  private ResultSet lookUpKey(RowBuffer rows, int row) throws SQLException {
    return bindRow(requireNonNull(lookupSql), rows, row).executeQuery();
  }

  /** Inserts whole groups of rows with one statement each, and returns the number of those rows. */
  private int appendGroups(RowBuffer rows, int[] rowIndexes) throws SQLException {
    int index = 0;
    while (rowIndexes.length - index >= groupRowCount) {
      PreparedStatement statement = statements.getStatement(groupSql);
      int parameterIndex = 1;
      for (int groupEnd = index + groupRowCount; index < groupEnd; index++) {
        for (int column = 0; column < converters.length; column++) {
          statement.setObject(parameterIndex++, convertValue(column, rows, rowIndexes[index]));
        }
      }
      verifyApplied(executeUpdate(statement) == groupRowCount);
    }
    return index;
  }

  /** Parameter N of {@code sql} is the Nth column, and the one after those is the row's sign. */
  private PreparedStatement bindRow(String sql, RowBuffer rows, int row) throws SQLException {
    PreparedStatement statement = statements.getStatement(sql);
    int parameterCount = statement.getParameterMetaData().getParameterCount();
    for (int index = 0; index < parameterCount; index++) {
      if (index < converters.length) {
        statement.setObject(index + 1, convertValue(index, rows, row));
      } else {
        statement.setInt(index + 1, rows.isRetraction(row) ? -1 : 1);
      }
    }
    return statement;
  }

  private @Nullable Object convertValue(int column, RowBuffer rows, int row) throws SQLException {
    Object value =
        bindsLegacyKey && Ints.contains(floatKeyIndexes, column)
            ? converters[column].convertLegacyFloat(rows, row)
            : converters[column].convertValue(rows, row);
    if (value == null && column == rowIdIndex && (deleteSql == null || !rows.isRetraction(row))) {
      throw converters[column].createError("null, which SQLite replaces with a new rowid");
    }
    return value;
  }

  /** The messages of SQL functions may quote the row; those of constraints do not. */
  private int executeUpdate(PreparedStatement statement) throws SQLException {
    try {
      return statement.executeUpdate();
    } catch (SQLiteException e) {
      if (e.getResultCode() != SQLiteErrorCode.SQLITE_ERROR) {
        throw e;
      }
      String reason = "an expression of a constraint, column, index or trigger has failed";
      throw addFunction.takeFailure().orElseGet(() -> new RejectedRowException(reason, e));
    }
  }

  private void verifyApplied(boolean isApplied) throws RejectedRowException {
    if (!isApplied && table.hasTriggers() && options.verifiesWrites()) {
      throw RejectedRowException.createUnapplied(
          "a trigger has skipped it, with RAISE(IGNORE) or INSTEAD OF");
    }
  }

  /** In both keyed modes, the conflict clause makes SQLite demand a unique index on the key. */
  private String buildInsertSql() {
    String sql = buildInsertSql("(" + joinNewValues() + ")");
    return options.mode() == WriteMode.APPEND ? sql : sql + buildConflictAction();
  }

  private String buildInsertSql(String tuples) {
    return "INSERT %s INTO %s (%s) VALUES %s"
        .formatted(getConflictClause(), table.name(), ColumnMapping.joinNames(columns), tuples);
  }

  private String joinNewValues() {
    return columns.stream()
        .map(
            new ValueExpressions(columns, options, /* hasStoredRow= */ false, storesUtf8)
                ::buildValue)
        .collect(joining(", "));
  }

  private String buildConflictAction() {
    List<ColumnMapping> valueColumns =
        columns.stream().filter(column -> !keyColumns.contains(column)).toList();
    String action =
        valueColumns.isEmpty() || options.mode() == WriteMode.INCREMENT
            ? "NOTHING"
            : "UPDATE SET "
                + ColumnMapping.joinColumns(valueColumns, "%1$s = excluded.%1$s", ", ")
                + (positions == null ? "" : " WHERE " + positions.buildUpsertCheck());
    return " ON CONFLICT (%s) DO %s".formatted(joinKeyColumns("%1$s%3$s", ", "), action);
  }

  /** It is left out where possible, because it also overrides the clauses in trigger bodies. */
  private String getConflictClause() {
    return table.discardsOnConflict() && options.verifiesWrites() ? "OR ABORT" : "";
  }

  private String buildLookupSql() {
    KeyOrderOptions order = options.keyOrder();
    String version = order.hasVersion() ? columns.get(order.versionIndex()).getSqlName() : "NULL";
    return buildLookupSql(version);
  }

  private String buildLookupSql(String expressions) {
    return "SELECT " + expressions + " FROM " + table.name() + buildKeyFilter();
  }

  /** An upsert would check the table's constraints against the delta and not only the sum. */
  private String buildUpdateSql() {
    ValueExpressions values =
        new ValueExpressions(columns, options, /* hasStoredRow= */ true, storesUtf8);
    String assignments =
        columns.stream()
            // An upsert of only key columns assigns those.
            .filter(column -> !keyColumns.contains(column) || columns.size() == keyColumns.size())
            .map(column -> column.getSqlName() + " = " + values.buildValue(column))
            .collect(joining(", "));
    return "UPDATE %s %s SET %s%s"
        .formatted(getConflictClause(), table.name(), assignments, buildWriteFilter());
  }

  private String buildWriteFilter() {
    return buildKeyFilter() + (positions == null ? "" : " AND " + positions.buildCheck());
  }

  private String buildKeyFilter() {
    return " WHERE " + joinKeyColumns(options.isGrouped() ? "%s IS ?%d%s" : "%s = ?%d%s", " AND ");
  }

  /**
   * Formats each key column's name, parameter number and COLLATE clause. That is the unique
   * index's, whereas a comparison would default to the column's.
   */
  @SuppressWarnings("AnnotateFormatMethod") // The format's arguments are not the caller's.
  private String joinKeyColumns(String format, String separator) {
    return Streams.zip(
            keyColumns.stream(),
            table.getKeyCollations(keyColumns).stream(),
            (column, collation) ->
                format.formatted(
                    column.getSqlName(),
                    columns.indexOf(column) + 1,
                    columns.indexOf(column) == rowIdIndex
                        ? ""
                        : " COLLATE " + TableName.quoteIdentifier(collation)))
        .collect(joining(separator));
  }
}
