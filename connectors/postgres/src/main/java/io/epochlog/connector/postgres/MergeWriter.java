package io.epochlog.connector.postgres;

import static java.util.stream.Collectors.joining;

import io.epochlog.client.connector.SinkException;
import io.epochlog.connector.sql.ColumnMapping;
import io.epochlog.connector.sql.RowBuffer;
import io.epochlog.connector.sql.RowWriter;
import io.epochlog.connector.sql.SqlSession;
import io.epochlog.connector.sql.SqlSinkOptions;
import io.epochlog.connector.sql.Statements;
import io.epochlog.connector.sql.TableColumn;
import io.epochlog.connector.sql.TableName;
import io.epochlog.connector.sql.WriteMode;
import io.epochlog.core.schema.Column;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Applies upserts and increments: it copies the rows to a temporary table, reduces them to one
 * change per key in log order, and merges those into the target. Superseded rows are staged too, so
 * that the server checks and sums their values, but they are not sorted by log position.
 */
final class MergeWriter implements RowWriter {
  private static final TableName STAGING_TABLE = new TableName("pg_temp", "epochlog_staging");
  private static final String IS_RETRACTION = "_op IN ('delete', 'update_before')";
  private static final String NEWEST_FIRST = "_epoch DESC, _vnode DESC, _seq DESC";

  /** TRUNCATE replaces the table's files, which costs more than scanning this many dead rows. */
  private static final int MAX_DEAD_ROW_COUNT = 4096;

  private static final PostgresType INT64 = new PostgresType("int8recv", -1, "bigint");
  private static final PostgresType TEXT = new PostgresType("textrecv", -1, "text");

  private final Connection connection;
  private final TableName table;
  private final SqlSinkOptions options;
  private final List<ColumnMapping> columns;
  private final List<ColumnMapping> keyColumns;
  private final List<ColumnMapping> valueColumns;
  private final CopyWriter stagingWriter;
  private final BooleanSupplier isPlainTable;
  private final Merge generalMerge;
  private @Nullable Merge directIncrement;
  private long stagedRowCount;

  /** The SQL for a staging table without retractions, and for one with them. */
  private record Merge(String insertionsSql, String changesSql) {
    Merge(Function<Boolean, String> buildSql) {
      this(buildSql.apply(false), buildSql.apply(true));
    }
  }

  /**
   * Creates the staging table.
   *
   * @param isPlainTable see {@link TransactionPrologue#isPlainTable}
   */
  MergeWriter(
      Connection connection,
      CopyChannel channel,
      TableName table,
      List<ColumnMapping> columns,
      List<PostgresType> types,
      SqlSinkOptions options,
      BooleanSupplier isPlainTable)
      throws SQLException, SinkException {
    this.connection = connection;
    this.table = table;
    this.options = options;
    this.columns = columns;
    keyColumns = columns.stream().filter(column -> options.isKey(column.source())).toList();
    valueColumns = columns.stream().filter(column -> !keyColumns.contains(column)).toList();
    rejectFloatingPointSums(types);
    stagingWriter = createStagingTable(channel, types);
    this.isPlainTable = isPlainTable;
    boolean upserts = options.mode() == WriteMode.UPSERT;
    generalMerge = new Merge(upserts ? this::buildUpsertSql : this::buildIncrementSql);
    directIncrement = upserts ? null : new Merge(this::buildDirectIncrementSql);
    verifyUniqueKey();
  }

  @Override
  public void writeRows(RowBuffer rows, int fromRow, int toRow) throws SQLException {
    if (directIncrement == null || !isPlainTable.getAsBoolean()) {
      mergeRows(generalMerge, rows, fromRow, toRow);
      return;
    }
    try {
      mergeRows(directIncrement, rows, fromRow, toRow);
    } catch (SQLException e) {
      if (!PostgresSession.hasRowErrorState(e)) {
        throw e;
      }
      Statements.executeSql(connection, "ROLLBACK TO " + SqlSession.ROWS_SAVEPOINT);
      mergeRows(generalMerge, rows, fromRow, toRow);
      // The table has refused a delta and accepted its sum, and is likely to do so again.
      directIncrement = null;
    }
  }

  private void mergeRows(Merge merge, RowBuffer rows, int fromRow, int toRow) throws SQLException {
    stagingWriter.writeRows(rows, fromRow, toRow);
    stagedRowCount += toRow - fromRow;
    boolean truncates = stagedRowCount > MAX_DEAD_ROW_COUNT;
    boolean hasRetractions = IntStream.range(fromRow, toRow).anyMatch(rows::isRetraction);
    Statements.executeSql(
        connection,
        (hasRetractions ? merge.changesSql() : merge.insertionsSql())
            + (truncates ? "; TRUNCATE " : "; DELETE FROM ")
            + STAGING_TABLE);
    if (truncates) {
      stagedRowCount = 0;
    }
  }

  private void rejectFloatingPointSums(List<PostgresType> types) throws SinkException {
    for (int index = 0; index < columns.size(); index++) {
      ColumnMapping column = columns.get(index);
      if (options.isSummed(column.source()) && types.get(index).isFloatingPoint()) {
        throw new SinkException(
            SinkException.Kind.REJECTED,
            "column %s has type %s, whose sums depend on how rows are batched; use numeric"
                .formatted(column.getSqlName(), column.target().typeName()),
            null);
      }
    }
  }

  /** Stages each log column in its target's type, and all metadata under the standard names. */
  private CopyWriter createStagingTable(CopyChannel channel, List<PostgresType> types)
      throws SQLException, SinkException {
    int columnCount = options.schema().getColumnCount();
    List<ColumnMapping> stagedColumns = new ArrayList<>(columns.subList(0, columnCount));
    List<PostgresType> stagedTypes = new ArrayList<>(types.subList(0, columnCount));
    for (Column column : RowBuffer.METADATA_SCHEMA.columns()) {
      PostgresType type = column.type().isVariableWidth() ? TEXT : INT64;
      TableColumn staged = new TableColumn(column.name(), type.sqlName());
      stagedColumns.add(new ColumnMapping(stagedColumns.size(), column, staged));
      stagedTypes.add(type);
    }
    String definitions =
        IntStream.range(0, stagedColumns.size())
            .mapToObj(i -> stagedColumns.get(i).getSqlName() + " " + stagedTypes.get(i).sqlName())
            .collect(joining(", "));
    Statements.executeSql(
        connection,
        "SET work_mem = '32MB'; SET jit = off; CREATE TABLE %s (%s, %s boolean)"
            .formatted(STAGING_TABLE, definitions, CopyWriter.SUPERSEDED_COLUMN));
    return new CopyWriter(
        channel, STAGING_TABLE, stagedColumns, stagedTypes, /* marksSuperseded= */ true);
  }

  /** Plans the merge on the empty staging table, so that a missing index fails the claim. */
  private void verifyUniqueKey() throws SQLException, SinkException {
    try {
      Statements.executeSql(connection, generalMerge.changesSql());
    } catch (SQLException e) {
      if (!"42P10".equals(e.getSQLState())) {
        throw e;
      }
      throw new SinkException(
          SinkException.Kind.REJECTED,
          "table %1$s needs a unique index on the key; run: CREATE UNIQUE INDEX ON %1$s (%2$s)"
              .formatted(table, ColumnMapping.joinNames(keyColumns)),
          e);
    }
  }

  /**
   * Deletes every retracted key, even one that a later row inserts again, so that the table's other
   * columns end up the same wherever the batch boundaries fall.
   */
  private String buildUpsertSql(boolean hasRetractions) {
    String keyNames = ColumnMapping.joinNames(keyColumns);
    String action =
        valueColumns.isEmpty()
            ? "NOTHING"
            : "UPDATE SET " + ColumnMapping.joinColumns(valueColumns, "%1$s = excluded.%1$s", ", ");
    String deletion =
        "DELETE FROM %s target USING %s epochlog_change WHERE epochlog_change.%s AND %s;"
            .formatted(table, STAGING_TABLE, IS_RETRACTION, buildKeyMatch());
    return """
        %4$s
        INSERT INTO %1$s (%5$s) SELECT %6$s
        FROM (SELECT DISTINCT ON (%7$s) * FROM %2$s WHERE NOT %10$s ORDER BY %7$s, %8$s) change
        WHERE NOT %3$s ON CONFLICT (%7$s) DO %9$s
        """
        .formatted(
            table,
            STAGING_TABLE,
            IS_RETRACTION,
            hasRetractions ? deletion : "",
            ColumnMapping.joinNames(columns),
            columns.stream().map(this::getStagedName).collect(joining(", ")),
            keyNames,
            NEWEST_FIRST,
            action,
            CopyWriter.SUPERSEDED_COLUMN);
  }

  /**
   * Inserts each key's delta, and adds it on a conflict. That also checks the table's constraints
   * against the delta, so it can fail where {@link #buildIncrementSql} succeeds. If it succeeds on
   * a plain table, the result is the same.
   */
  private String buildDirectIncrementSql(boolean hasRetractions) {
    return "INSERT INTO %1$s AS target (%2$s) %3$s ORDER BY %4$s ON CONFLICT (%4$s) DO UPDATE SET %5$s"
        .formatted(
            table,
            ColumnMapping.joinNames(columns),
            buildDeltaQuery(hasRetractions),
            ColumnMapping.joinNames(keyColumns),
            buildAssignments("excluded"));
  }

  /**
   * Updates the existing keys first, because an insert would check the table's constraints against
   * the delta. The conflict clause covers a key that another reader inserts meanwhile. The join is
   * FULL because that rules out a nested loop, which takes quadratic time.
   */
  private String buildIncrementSql(boolean hasRetractions) {
    String keyNames = ColumnMapping.joinNames(keyColumns);
    return """
        WITH epochlog_change AS (%2$s),
        epochlog_updated AS (UPDATE %1$s target SET %4$s FROM epochlog_change WHERE %5$s RETURNING %6$s)
        INSERT INTO %1$s AS target (%7$s) SELECT epochlog_change.*
        FROM epochlog_change FULL JOIN epochlog_updated target ON %5$s
        WHERE (%6$s) IS NULL ORDER BY %9$s
        ON CONFLICT (%3$s) DO UPDATE SET %8$s
        """
        .formatted(
            table,
            buildDeltaQuery(hasRetractions),
            keyNames,
            buildAssignments("epochlog_change"),
            buildKeyMatch(),
            ColumnMapping.joinColumns(keyColumns, "target.%s", ", "),
            ColumnMapping.joinNames(columns),
            buildAssignments("excluded"),
            ColumnMapping.joinColumns(keyColumns, "epochlog_change.%s", ", "));
  }

  private String buildDeltaQuery(boolean hasRetractions) {
    return "SELECT %s FROM %s GROUP BY %s"
        .formatted(
            columns.stream()
                .map(column -> buildAggregate(column, hasRetractions))
                .collect(joining(", ")),
            STAGING_TABLE,
            ColumnMapping.joinNames(keyColumns));
  }

  private String buildAggregate(ColumnMapping column, boolean hasRetractions) {
    String name = getStagedName(column);
    String aggregate;
    if (keyColumns.contains(column)) {
      aggregate = name;
    } else if (options.isSummed(column.source())) {
      aggregate =
          hasRetractions
              ? "sum(CASE WHEN %2$s THEN -%1$s::numeric ELSE %1$s END)"
                  .formatted(name, IS_RETRACTION)
              : "sum(" + name + ")";
    } else {
      String filter = "%s IS NOT NULL AND NOT %s".formatted(name, CopyWriter.SUPERSEDED_COLUMN);
      if (hasRetractions && !isMetadata(column)) {
        filter += " AND NOT " + IS_RETRACTION;
      }
      aggregate =
          "(array_agg(%s ORDER BY %s) FILTER (WHERE %s))[1]".formatted(name, NEWEST_FIRST, filter);
    }
    return aggregate + " AS " + column.getSqlName();
  }

  private String buildAssignments(String source) {
    return valueColumns.stream()
        .map(
            column ->
                (options.isSummed(column.source())
                        ? "%1$s = coalesce(target.%1$s + %2$s.%1$s, %2$s.%1$s, target.%1$s)"
                        : "%1$s = coalesce(%2$s.%1$s, target.%1$s)")
                    .formatted(column.getSqlName(), source))
        .collect(joining(", "));
  }

  private String buildKeyMatch() {
    return ColumnMapping.joinColumns(keyColumns, "target.%1$s = epochlog_change.%1$s", " AND ");
  }

  private String getStagedName(ColumnMapping column) {
    return isMetadata(column) ? column.source().name() : column.getSqlName();
  }

  private boolean isMetadata(ColumnMapping column) {
    return column.bufferIndex() >= options.schema().getColumnCount();
  }
}
