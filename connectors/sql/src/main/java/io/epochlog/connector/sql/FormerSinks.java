package io.epochlog.connector.sql;

import io.epochlog.client.connector.FormerSink;
import io.epochlog.client.connector.FormerSink.Succession;
import io.epochlog.client.connector.SinkClaim;
import io.epochlog.client.connector.SinkException;
import io.epochlog.client.connector.VnodeProgress;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/**
 * Takes over a table from the sinks that wrote it before: fences them, and continues from their
 * progress and their key table. Each statement commits by itself, and may be repeated.
 */
final class FormerSinks {
  /** No reader of a former sink can claim or commit in its progress rows any more. */
  private static final long FENCED_GENERATION = Long.MAX_VALUE - 1;

  /**
   * The rows are also outdated, because a successor may have committed in this copy of the store.
   */
  private static final long SUPERSEDED_GENERATION = Long.MAX_VALUE;

  private static final String INSUFFICIENT_PRIVILEGE = "42501";

  private final SqlSession session;
  private final Connection connection;
  private final TableCatalog catalog;
  private final SqlSinkOptions options;
  private final SinkClaim claim;

  FormerSinks(SqlSession session, Connection connection, SqlSinkOptions options, SinkClaim claim) {
    this.session = session;
    this.connection = connection;
    this.catalog = new TableCatalog(session, connection, options);
    this.options = options;
    this.claim = claim;
  }

  /**
   * Makes every later transaction of the former sinks fail, and ends their open ones. Progress that
   * this user may not update is another team's, unless this sink continues from it.
   */
  void fenceSinks() throws SQLException, SinkException {
    for (FormerSink former : claim.formerSinks()) {
      try {
        if (hasSameTable(former)) {
          session.evictSink(former.sinkId());
          raiseGeneration(former, FENCED_GENERATION);
        }
      } catch (SQLException e) {
        if (former.succession() == Succession.INHERITED
            || !INSUFFICIENT_PRIVILEGE.equals(e.getSQLState())) {
          SinkException error = session.translateError(e);
          throw new SinkException(
              error.getKind(),
              "cannot update the progress of the former sink %s of this table, to fence it: %s"
                  .formatted(former.sinkId(), error.getMessage()),
              e);
        }
      }
    }
  }

  /** Returns the predecessors' progress rows that overlap the claim, oldest predecessor first. */
  List<ProgressRow> readInheritedRows() throws SQLException {
    List<ProgressRow> rows = new ArrayList<>();
    for (FormerSink former : listInherited().reversed()) {
      TableName table = resolveProgressTable(former);
      if (catalog.hasTable(table)) {
        rows.addAll(
            Statements.queryRows(
                connection,
                "SELECT * FROM %s WHERE %s".formatted(table, ProgressStore.OVERLAP_FILTER),
                ProgressRow::readRow,
                former.sinkId().toString(),
                claim.vnodes().start(),
                claim.vnodes().end()));
      }
    }
    return rows;
  }

  /**
   * Returns {@code initial}, with the newest predecessor's progress for each vnode that has any. A
   * superseded row does not stand in for missing progress, because later rows may be in the table.
   *
   * @param hasOwnProgress whether any vnode had progress of this sink after {@code rows} were read
   */
  List<VnodeProgress> inheritProgress(
      List<VnodeProgress> initial, List<ProgressRow> rows, boolean hasOwnProgress) {
    if (!hasOwnProgress
        && initial.stream().anyMatch(VnodeProgress::isMissing)
        && !rows.isEmpty()
        && rows.getLast().generation() == SUPERSEDED_GENERATION) {
      return initial;
    }
    RangeProgress inherited = new RangeProgress(claim.vnodes());
    initial.forEach(inherited::setProgress);
    rows.forEach(row -> inherited.copyOverlap(row.progress()));
    return inherited.listProgress();
  }

  /** Runs once this sink has its own progress in the store, and before its first commit there. */
  void supersedeProgress() throws SQLException {
    for (FormerSink former : listInherited()) {
      raiseGeneration(former, SUPERSEDED_GENERATION);
    }
  }

  private List<FormerSink> listInherited() {
    return claim.formerSinks().stream()
        .filter(former -> former.succession() == Succession.INHERITED)
        .toList();
  }

  private void raiseGeneration(FormerSink former, long generation) throws SQLException {
    TableName table = resolveProgressTable(former);
    if (catalog.hasTable(table)) {
      Statements.executeUpdate(
          connection,
          "UPDATE %s SET generation = ? WHERE sink_id = ? AND generation < ?".formatted(table),
          generation,
          former.sinkId().toString(),
          generation);
    }
  }

  /**
   * Renames the key table of the job's previous sink of this table to {@code keyTable}, because
   * only that has the versions of deleted keys. A table that was emptied after a removal starts
   * anew, and the positions in another job's key table are those of another log.
   */
  void adoptKeyTable(TableName keyTable) throws SQLException {
    for (FormerSink former : claim.formerSinks()) {
      if (former.succession() == Succession.OTHER_JOB
          || !hasSameTable(former)
          || options.mode() == WriteMode.APPEND
          || catalog.hasTable(keyTable)
          || (former.succession() == Succession.REMOVED
              && !session.mayHaveRows(catalog.resolveName(options.table())))) {
        continue;
      }
      TableName source = SinkTables.getKeyTable(former.sinkId(), resolveProgressTable(former));
      try {
        moveTable(source, keyTable);
      } catch (SQLException e) {
        // Another reader of this sink may have been first.
        if (connection.isClosed() || !catalog.hasTable(keyTable)) {
          throw e;
        }
      }
    }
  }

  /** Does nothing if {@code source} is missing. Only PostgreSQL has several schemas. */
  private void moveTable(TableName source, TableName target) throws SQLException {
    TableName moved = new TableName(target.schema(), source.name());
    if (catalog.hasTable(source) && !catalog.hasTable(moved)) {
      String schema = target.schema() != null ? target.schema() : session.findSchema(target);
      session.alterTable(
          source,
          "ALTER TABLE %s SET SCHEMA %s".formatted(source, TableName.quoteIdentifier(schema)));
    }
    if (catalog.hasTable(moved)) {
      session.alterTable(
          moved,
          "ALTER TABLE %s RENAME TO %s".formatted(moved, TableName.quoteIdentifier(target.name())));
    }
  }

  private boolean hasSameTable(FormerSink former) throws SQLException {
    TableName own = options.table();
    TableName other = SqlSinkOptions.parseTable(former.options());
    if (former.succession() == Succession.INHERITED || !own.mayEqual(other)) {
      return former.succession() == Succession.INHERITED;
    }
    if ((own.schema() == null) == (other.schema() == null)) {
      return true;
    }
    String schema = session.findSchema(catalog.resolveName(new TableName(null, own.name())));
    return schema.equalsIgnoreCase(own.schema() == null ? other.schema() : own.schema());
  }

  private TableName resolveProgressTable(FormerSink former) throws SQLException {
    return catalog.resolveProgressTable(
        catalog.resolveName(SqlSinkOptions.parseTable(former.options())),
        SqlSinkOptions.parseProgressTable(former.options()));
  }
}
