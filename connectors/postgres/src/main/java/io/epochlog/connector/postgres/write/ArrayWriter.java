package io.epochlog.connector.postgres.write;

import static io.epochlog.connector.postgres.copy.StagingTable.ROW_INDEX;

import io.epochlog.client.connector.SinkException;
import io.epochlog.connector.postgres.table.TableGuard;
import io.epochlog.connector.postgres.table.TransactionPrologue;
import io.epochlog.connector.sql.ColumnMapping;
import io.epochlog.connector.sql.RowBuffer;
import io.epochlog.connector.sql.Statements;
import io.epochlog.core.schema.ColumnType.Kind;
import io.epochlog.core.schema.Schema;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.postgresql.PGStatement;

/**
 * Writes rows with distinct keys to a plain table without staging them: it updates from arrays in
 * key order, and inserts the keys that the update has not found. The caller's staged write decides
 * about rows that the table refuses, and about a key that another session inserts meanwhile.
 */
final class ArrayWriter {
  /** Bounds the heap of the arrays, which the driver cannot stream. */
  private static final int MAX_STATEMENT_BYTES = 512 << 10;

  private static final String INSUFFICIENT_PRIVILEGE_STATE = "42501";
  private static final String SAVEPOINT = "epochlog_arrays";

  /** Leaves the planner only a lookup of each key, in the order of the arrays. */
  private static final String SETTINGS_SQL =
      "SET LOCAL enable_seqscan TO %1$s; SET LOCAL enable_hashjoin TO %1$s; SET LOCAL enable_mergejoin TO %1$s; SET LOCAL plan_cache_mode TO %2$s";

  /** No column of the table can have the name of a system column. */
  private static final String ROW_ID = "ctid";

  private final KeyedTarget target;
  private final TableGuard guard;
  private final TransactionPrologue prologue;
  private final String assignments;
  private final String insertSql;
  private final ColumnArrays arrays;
  private final RowLocator locator;
  private boolean supportsTable;

  /** Whether the running write has sent a statement, and with it its savepoint. */
  private boolean hasSavepoint;

  /** {@code assignments} and {@code initialValues} read the row {@code epochlog_change}. */
  ArrayWriter(
      KeyedTarget target,
      Schema schema,
      TableGuard guard,
      TransactionPrologue prologue,
      String assignments,
      String initialValues,
      int maxColumnCount)
      throws SQLException, SinkException {
    this.target = target;
    this.guard = guard;
    this.prologue = prologue;
    this.assignments = assignments;
    arrays = new ColumnArrays(target);
    locator = new RowLocator(target, schema);
    supportsTable =
        !assignments.isEmpty()
            && target.columns().size() <= maxColumnCount
            && hasExactKeys(target)
            && arrays.canBindColumns();
    insertSql =
        "INSERT INTO %s (%s) SELECT %s FROM (SELECT %s) epochlog_change"
            .formatted(
                target.name(),
                ColumnMapping.joinNames(target.columns()),
                initialValues,
                arrays.buildSelectList());
  }

  /** Keys must be equal only if their bits are, which those of 0.0 and -0.0 are not. */
  private static boolean hasExactKeys(KeyedTarget target) throws SinkException {
    return target.listInexactKeyColumns().isEmpty()
        && target.keyColumns().stream()
            .map(column -> column.source().type().kind())
            .noneMatch(kind -> kind == Kind.FLOAT32 || kind == Kind.FLOAT64);
  }

  /**
   * Writes all rows, or none and returns false.
   *
   * @param rowIndexes rows that are no retractions, and have no null key
   * @param condition under which a stored row is updated
   */
  boolean tryWriteRows(RowBuffer rows, int[] rowIndexes, String condition) throws SQLException {
    if (!mayWriteRows(rows, rowIndexes)) {
      return false;
    }
    Optional<int[]> sorted = KeySorter.sortDistinctKeys(rows, rowIndexes, target.keyColumns());
    if (sorted.isEmpty()) {
      return false;
    }
    hasSavepoint = false;
    try {
      insertRows(rows, updateExistingRows(rows, sorted.get(), condition));
    } catch (SQLException e) {
      if (INSUFFICIENT_PRIVILEGE_STATE.equals(e.getSQLState()) && !RowErrors.isRowError(e)) {
        // Unlike the staged write, the lookup of ctid needs SELECT on the whole table.
        supportsTable = false;
      } else if (!RowErrors.isRowError(e)) {
        throw e;
      }
      rollBackRows();
      return false;
    }
    // The caller's next savepoint or its commit releases this one.
    return true;
  }

  /** Returns false if {@link #tryWriteRows} certainly would. */
  boolean mayWriteRows(RowBuffer rows, int[] rowIndexes) {
    return supportsTable
        && rowIndexes.length > 0
        && guard.isPlainTable()
        && Arrays.stream(rowIndexes)
            .allMatch(row -> rows.getValueBytes(row) <= MAX_STATEMENT_BYTES);
  }

  private int[] updateExistingRows(RowBuffer rows, int[] rowIndexes, String condition)
      throws SQLException {
    try {
      return updateRows(rows, rowIndexes, condition, locator.isUseful());
    } catch (RowLocator.StaleRowIdException _) {
      // An update of only the missed rows would lock them out of key order, and could deadlock.
      rollBackRows();
      locator.forgetRows(rows, rowIndexes);
      return updateRows(rows, rowIndexes, condition, /* locatesRows= */ false);
    }
  }

  /** Returns the rows that it has not updated. */
  private int[] updateRows(RowBuffer rows, int[] rowIndexes, String condition, boolean locatesRows)
      throws SQLException {
    IntStream.Builder newRows = IntStream.builder();
    int columnCount = target.columns().size();
    for (int[] part : splitRows(rows, rowIndexes)) {
      RowLocator.Lookup lookup = locatesRows ? locator.findRows(rows, part) : null;
      boolean bindsRowIds = lookup != null && lookup.hasRowIds();
      String sql = buildUpdateSql(condition, bindsRowIds, lookup != null);
      try (PreparedStatement statement = prepareStatement(sql)) {
        if (!condition.equals("true")) {
          // The key order check has literal epochs, so a stored plan would not be reused.
          statement.unwrap(PGStatement.class).setPrepareThreshold(0);
        }
        arrays.bindRows(statement, rows, part);
        statement.setInt(columnCount + 1, part.length);
        if (lookup == null) {
          statement.setInt(columnCount + 2, part.length);
        } else if (bindsRowIds) {
          statement.setArray(columnCount + 2, lookup.createRowIdArray());
        }
        try (ResultSet result = executeQuery(statement)) {
          if (!result.next()) {
            continue;
          }
          int[] updatedIndexes = ColumnArrays.decodeIntegers(result.getBytes(1));
          if (lookup != null && !lookup.recordUpdate(updatedIndexes, result.getBytes(2))) {
            throw new RowLocator.StaleRowIdException();
          }
          for (int updatedIndex : updatedIndexes) {
            part[updatedIndex] = -1;
          }
          Arrays.stream(part).filter(row -> row >= 0).forEachOrdered(newRows);
        }
      }
    }
    return newRows.build().toArray();
  }

  private void insertRows(RowBuffer rows, int[] rowIndexes) throws SQLException {
    for (int[] part : splitRows(rows, rowIndexes)) {
      try (PreparedStatement statement = prepareStatement(insertSql)) {
        arrays.bindRows(statement, rows, part);
        statement.execute();
      }
    }
  }

  /** The savepoint and the settings take no round trip of their own. */
  private PreparedStatement prepareStatement(String sql) throws SQLException {
    return target
        .connection()
        .prepareStatement(
            "%s%s; %s; %s"
                .formatted(
                    hasSavepoint ? "" : "SAVEPOINT " + SAVEPOINT + "; ",
                    SETTINGS_SQL.formatted("off", "force_generic_plan"),
                    sql,
                    SETTINGS_SQL.formatted("DEFAULT", "DEFAULT")));
  }

  /** Returns the first result with rows. */
  private ResultSet executeQuery(PreparedStatement statement) throws SQLException {
    hasSavepoint = true;
    boolean hasRows = statement.execute();
    while (!hasRows) {
      hasRows = statement.getMoreResults();
    }
    return statement.getResultSet();
  }

  /** The worker may refuse a value before it has sent any statement. */
  private void rollBackRows() throws SQLException {
    if (hasSavepoint) {
      hasSavepoint = false;
      Statements.executeSql(
          target.connection(), "ROLLBACK TO " + SAVEPOINT + "; RELEASE " + SAVEPOINT);
    }
  }

  private List<int[]> splitRows(RowBuffer rows, int[] rowIndexes) {
    List<int[]> parts = new ArrayList<>();
    for (int end = 0; end < rowIndexes.length; ) {
      int start = end;
      for (long byteCount = 0; end < rowIndexes.length && byteCount < MAX_STATEMENT_BYTES; end++) {
        byteCount +=
            rows.getValueBytes(rowIndexes[end]) + (long) Integer.BYTES * target.columns().size();
      }
      parts.add(Arrays.copyOfRange(rowIndexes, start, end));
    }
    return parts;
  }

  /**
   * The planner may scan a table that it takes for tiny once for each key. A separate lookup of
   * each row's ctid rules that out, and is slower.
   */
  private String buildUpdateSql(String condition, boolean bindsRowIds, boolean returnsRowIds) {
    String match = target.key().buildMatch();
    String join;
    if (bindsRowIds) {
      join =
          "WHERE target.ctid = coalesce(epochlog_change.%3$s, (SELECT ctid FROM %1$s target WHERE %2$s)) AND (%2$s) IS TRUE"
              .formatted(target.name(), match, ROW_ID);
    } else if (prologue.seemsLarge()) {
      join = "WHERE " + match;
    } else {
      join =
          ", LATERAL (SELECT ctid AS id FROM %s target WHERE %s OFFSET 0) found WHERE target.ctid = found.id AND (%2$s) IS TRUE"
              .formatted(target.name(), match);
    }
    return """
        WITH epochlog_updated AS (UPDATE %1$s target SET %2$s
          FROM (SELECT %3$s, generate_series(0, ? - 1) AS %4$s%7$s) epochlog_change %5$s AND %6$s
          RETURNING epochlog_change.%4$s%8$s)
        SELECT array_send(coalesce(array_agg(%4$s), '{}'))%9$s FROM epochlog_updated %10$s
        """
        .formatted(
            target.name(),
            assignments,
            arrays.buildSelectList(),
            ROW_INDEX,
            join,
            condition,
            bindsRowIds ? ", pg_catalog.unnest(?) AS " + ROW_ID : "",
            returnsRowIds ? ", target.ctid AS id" : "",
            returnsRowIds ? ", array_send(coalesce(array_agg(id), '{}'))" : "",
            returnsRowIds ? "" : "HAVING count(*) < ?");
  }
}
