package io.epochlog.connector.sql.window;

import io.epochlog.client.connector.Aggregation;
import io.epochlog.client.connector.ChangeBatch;
import io.epochlog.client.connector.ExpiryContext;
import io.epochlog.client.connector.SinkException;
import io.epochlog.connector.sql.ColumnMapping;
import io.epochlog.connector.sql.SqlSinkOptions;
import io.epochlog.connector.sql.Statements;
import io.epochlog.connector.sql.TableName;
import io.epochlog.connector.sql.dialect.SqlSession;
import io.epochlog.connector.sql.write.TableCatalog;
import io.epochlog.core.row.RowBatch;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLTransientException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the horizon of one connection's table, and removes what is behind it.
 *
 * <p>A horizon commits before anything is dropped or deleted because of it. So every backup or
 * standby that lacks a row also has a horizon that excludes it.
 */
public final class TableExpiry {
  private static final Logger LOG = LoggerFactory.getLogger(TableExpiry.class);
  private static final int COMPACTION_ROW_COUNT = 256;
  private static final int DELETION_ROW_COUNT = 4096;

  /** A row that is due, and what remains of its buckets. */
  private record CompactedRow(List<@Nullable Object> rowId, Buckets buckets) {}

  private final SqlSession session;
  private final Connection connection;
  private final WindowDialect dialect;
  private final ExpiringTable table;
  private final ExpiryRule rule;
  private final ExpiryFilter filter;
  private final String definition;
  private final SweepPacer pacer = new SweepPacer();

  /** A sweep has found no row before this time. */
  private long sweptTime = Long.MIN_VALUE;

  private boolean hasSweepFailed;

  /** Creates the expiry of an existing table, without changing it. */
  public TableExpiry(
      SqlSession session,
      Connection connection,
      SqlSinkOptions options,
      TableName name,
      ExpiryContext context)
      throws SQLException, SinkException {
    this.session = session;
    this.connection = connection;
    dialect = session.getShardReader().getWindowDialect();
    rule = options.expiryRule().orElseThrow();
    filter = new ExpiryFilter(rule, context, /* samplesCompactions= */ true);
    definition = rule.formatDefinition();
    List<ColumnMapping> columns =
        new TableCatalog(session, connection, options)
            .matchColumns(name, session.describeTable(name));
    table =
        new ExpiringTable(
            session.getShardReader().qualifyName(connection, name),
            options.listKeyColumns(columns),
            options.columnNames());
  }

  /**
   * Creates what the table lacks. A new sink of an empty table also starts a new horizon, because
   * the stored one belongs to rows that are gone.
   *
   * @param hasOtherWriters whether a sink of another job may still write, with the stored
   *     definition
   */
  public void prepareTable(TableCatalog catalog, boolean hasCommittedRows, boolean hasOtherWriters)
      throws SQLException, SinkException {
    TableName horizons = table.getHorizonTable();
    catalog.createTableIfMissing(
        horizons,
        "CREATE TABLE %s (id integer PRIMARY KEY, horizon bigint NOT NULL, definition text NOT NULL)"
            .formatted(horizons));
    long now =
        Statements.queryRows(connection, "SELECT " + dialect.getClockSql(), row -> row.getLong(1))
            .getFirst();
    boolean isNew = !hasCommittedRows && !session.mayHaveRows(table.name());
    String conflictAction =
        isNew && !hasOtherWriters
            ? "UPDATE SET horizon = excluded.horizon, definition = excluded.definition WHERE NOT EXISTS (SELECT 1 FROM %s)"
                .formatted(table.name())
            : "NOTHING";
    Statements.executeUpdate(
        connection,
        "INSERT INTO %s VALUES (1, ?, ?) ON CONFLICT (id) DO %s"
            .formatted(horizons, conflictAction),
        isNew ? filter.computeFirstHorizon(now) : filter.computeNextHorizon(now),
        definition);
    if (!tryRaiseHorizon()) {
      throw new SinkException(
          SinkException.Kind.REJECTED,
          ExpiryRule.describeOtherDefinition("table " + table.name()),
          null);
    }
    if (isNew) {
      createIndex();
    }
    if (rule.windows().isPresent()) {
      addHistoryColumn();
      dialect.createReader(connection, table, rule.windows().get());
    }
    // This fails if the role lacks the privilege.
    Statements.executeSql(
        connection,
        "DELETE FROM %s WHERE false AND %s".formatted(table.name(), buildDueCondition()));
  }

  /** See {@link ExpiryFilter#convertRows}. */
  public RowBatch convertRows(RowBatch rows) {
    pacer.recordChanges(rows.getRowCount());
    return filter.convertRows(rows);
  }

  /** See {@link ExpiryFilter#convertChanges}. */
  public ChangeBatch convertChanges(ChangeBatch changes) {
    pacer.recordChanges(changes.getRows().getRowCount());
    Aggregation groups = rule.aggregation();
    return filter.convertChanges(changes, groups.spansVnodes() || groups.shardsByGroupKey());
  }

  /** Ends a transaction that was rolled back. */
  public void recordRollback() {
    filter.discardCounts();
  }

  /** Ends a transaction that has committed, and sweeps if that is due. */
  public void recordCommit() throws SQLException, SinkException {
    filter.reportCounts();
    sweepTable(/* isForced= */ false);
  }

  /**
   * Raises the horizon, and removes what has expired for a limited time. Needs auto-commit mode.
   */
  public void sweepTable(boolean isForced) throws SQLException, SinkException {
    if (!pacer.tryStartSweep(isForced)) {
      return;
    }
    if (!tryRaiseHorizon()) {
      throw new SQLTransientException("table " + table.getHorizonTable() + " has changed");
    }
    long oldestTime = rule.computeOldestTime(filter.getHorizon());
    boolean hasMoreWork = rule.windows().isPresent() || oldestTime != sweptTime;
    try {
      while (hasMoreWork && pacer.hasTimeLeft()) {
        hasMoreWork = sweepBatch();
      }
      sweptTime = hasMoreWork ? sweptTime : oldestTime;
      hasSweepFailed = false;
    } catch (SQLException e) {
      recoverFromFailure(e);
      hasMoreWork = false;
    }
    pacer.finishSweep(hasMoreWork);
  }

  /** A foreign key or a lock may prevent a sweep, which must not keep rows from the table. */
  private void recoverFromFailure(SQLException failure) throws SQLException {
    if (connection.isClosed()) {
      throw failure;
    }
    if (!connection.getAutoCommit()) {
      connection.rollback();
      connection.setAutoCommit(true);
    }
    if (!hasSweepFailed) {
      LOG.warn(
          "table {} keeps its expired data until a later attempt: {}",
          table.name(),
          session.translateError(failure).getMessage());
    }
    hasSweepFailed = true;
  }

  /** Returns false if the table has no horizon with this sink's definition. */
  private boolean tryRaiseHorizon() throws SQLException {
    TableName horizons = table.getHorizonTable();
    List<long[]> rows =
        Statements.queryRows(
            connection,
            "SELECT horizon, %s FROM %s WHERE definition = ?"
                .formatted(dialect.getClockSql(), horizons),
            row -> new long[] {row.getLong(1), row.getLong(2)},
            definition);
    if (rows.isEmpty()) {
      return false;
    }
    long horizon = rows.getFirst()[0];
    long now = rows.getFirst()[1];
    long next = filter.computeNextHorizon(now);
    if (next > horizon) {
      String sql = "UPDATE " + horizons + " SET horizon = ? WHERE horizon < ? AND definition = ?";
      // Without a row, another connection was faster, and the next sweep reads its horizon.
      int rowCount = Statements.executeUpdate(connection, sql, next, next, definition);
      horizon = rowCount > 0 ? next : horizon;
    }
    filter.setTimes(horizon, now);
    return true;
  }

  /** Returns whether more rows may be due. */
  private boolean sweepBatch() throws SQLException, SinkException {
    // A connection that was paused must not apply its horizon to a table that was loaded again.
    String condition =
        "%s AND EXISTS (SELECT 1 FROM %s WHERE horizon >= %d AND definition = ?)"
            .formatted(buildDueCondition(), table.getHorizonTable(), filter.getHorizon());
    connection.setAutoCommit(false);
    dialect.configureSweep(connection);
    boolean hasMoreRows;
    if (rule.windows().isPresent()) {
      hasMoreRows = compactRows(condition) == COMPACTION_ROW_COUNT;
    } else {
      String sql = dialect.buildDeleteSql(table.name(), condition, DELETION_ROW_COUNT);
      hasMoreRows = Statements.executeUpdate(connection, sql, definition) >= DELETION_ROW_COUNT;
    }
    connection.setAutoCommit(true);
    return hasMoreRows;
  }

  private int compactRows(String condition) throws SQLException {
    List<String> rowId = dialect.listRowIdExpressions(table.keyColumns());
    String sql =
        "SELECT %s, %s, %s FROM %s WHERE %s ORDER BY %s LIMIT %d %s"
            .formatted(
                WindowLayout.HISTORY,
                WindowLayout.BUCKETS,
                String.join(", ", rowId),
                table.name(),
                condition,
                WindowLayout.SWEEP_TIME,
                COMPACTION_ROW_COUNT,
                dialect.getLockClause());
    List<CompactedRow> rows =
        Statements.queryRows(connection, sql, row -> readRow(row, rowId.size()), definition);
    String match = dialect.buildRowMatch(table.keyColumns());
    Statements.executeBatch(
        connection,
        "DELETE FROM %s WHERE %s".formatted(table.name(), match),
        rows.stream().filter(row -> row.buckets().isEmpty()).toList(),
        (statement, row) -> bindRowId(statement, 1, row));
    Statements.executeBatch(
        connection,
        "UPDATE %s SET %s = ?, %s = ?, %s = '' WHERE %s"
            .formatted(
                table.name(),
                WindowLayout.HISTORY,
                WindowLayout.SWEEP_TIME,
                WindowLayout.BUCKETS,
                match),
        rows.stream().filter(row -> !row.buckets().isEmpty()).toList(),
        (statement, row) -> {
          statement.setString(1, row.buckets().formatText());
          statement.setLong(2, row.buckets().computeSweepTime());
          bindRowId(statement, 3, row);
        });
    return rows.size();
  }

  private CompactedRow readRow(ResultSet row, int rowIdLength) throws SQLException {
    List<@Nullable Object> rowId = new ArrayList<>();
    for (int index = 0; index < rowIdLength; index++) {
      rowId.add(row.getObject(3 + index));
    }
    Buckets buckets = new Buckets(rule.windows().orElseThrow(), filter.getHorizon());
    try {
      return new CompactedRow(rowId, buckets.addText(row.getString(1)).addText(row.getString(2)));
    } catch (IllegalArgumentException e) {
      throw new SQLException(e.getMessage(), e);
    }
  }

  private static void bindRowId(PreparedStatement statement, int firstParameter, CompactedRow row)
      throws SQLException {
    for (int index = 0; index < row.rowId().size(); index++) {
      statement.setObject(firstParameter + index, row.rowId().get(index));
    }
  }

  private String buildDueCondition() throws SinkException {
    long oldestTime = rule.computeOldestTime(filter.getHorizon());
    return getTimeName()
        + " < "
        + (rule.windows().isPresent()
            ? Long.toString(oldestTime)
            : dialect.formatTime(getTimeColumn(), Instant.ofEpochSecond(oldestTime)));
  }

  private String getTimeName() {
    return rule.windows().isPresent() ? WindowLayout.SWEEP_TIME : getTimeColumn().getSqlName();
  }

  private ColumnMapping getTimeColumn() {
    return table.keyColumns().stream()
        .filter(column -> column.bufferIndex() == rule.timeIndex())
        .findFirst()
        .orElseThrow();
  }

  /** Without the index a sweep scans the table, which is only slower. */
  private void createIndex() throws SQLException {
    TableName index = table.deriveName("_expiry");
    try {
      Statements.executeSql(
          connection, dialect.buildCreateIndexSql(index, table.name(), getTimeName()));
    } catch (SQLException e) {
      if (connection.isClosed()) {
        throw e;
      }
      LOG.info("index {} is not created: {}", index, session.translateError(e).getMessage());
    }
  }

  private void addHistoryColumn() throws SQLException {
    if (session.describeTable(table.name()).stream()
        .noneMatch(column -> column.name().equals(WindowLayout.HISTORY))) {
      session.alterTable(table.name(), dialect.buildAddHistorySql(table.name()));
    }
  }
}
