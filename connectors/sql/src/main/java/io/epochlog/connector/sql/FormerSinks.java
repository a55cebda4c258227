package io.epochlog.connector.sql;

import io.epochlog.client.connector.FormerSink;
import io.epochlog.client.connector.FormerSink.Succession;
import io.epochlog.client.connector.SinkClaim;
import io.epochlog.client.connector.SinkException;
import io.epochlog.client.connector.VnodeProgress;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;

/**
 * Takes over a table from the sinks that wrote it before: fences them, and continues from their
 * progress and their key table. Each statement commits by itself, and may be repeated.
 */
final class FormerSinks {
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

  /** Makes every later transaction of the former sinks fail, and ends their open ones. */
  void fenceSinks() throws SQLException, SinkException {
    for (FormerSink former : claim.formerSinks()) {
      TableName table = resolveProgressTable(former);
      if (hasSameTable(former) && catalog.hasTable(table)) {
        session.evictSink(former.sinkId());
        try {
          Statements.executeUpdate(
              connection,
              "UPDATE %s SET generation = ? WHERE sink_id = ? AND generation < ?".formatted(table),
              Long.MAX_VALUE,
              former.sinkId().toString(),
              Long.MAX_VALUE);
        } catch (SQLException e) {
          SinkException error = session.translateError(e);
          throw new SinkException(
              error.getKind(),
              "cannot update the progress in %s, to fence the former sink %s of this table: %s"
                  .formatted(table, former.sinkId(), error.getMessage()),
              e);
        }
      }
    }
  }

  /**
   * Returns {@code initial}, with the newest predecessor's progress for each vnode that has any.
   */
  List<VnodeProgress> inheritProgress(List<VnodeProgress> initial) throws SQLException {
    RangeProgress inherited = new RangeProgress(claim.vnodes());
    initial.forEach(inherited::setProgress);
    for (FormerSink former : claim.formerSinks().reversed()) {
      if (former.succession() != Succession.INHERITED) {
        continue;
      }
      TableName table = resolveProgressTable(former);
      if (catalog.hasTable(table)) {
        Statements.queryRows(
                connection,
                "SELECT * FROM %s WHERE %s".formatted(table, ProgressStore.OVERLAP_FILTER),
                ProgressRow::readRow,
                former.sinkId().toString(),
                claim.vnodes().start(),
                claim.vnodes().end())
            .forEach(row -> inherited.copyOverlap(row.progress()));
      }
    }
    return inherited.listProgress();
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
      String schema =
          target.schema() != null
              ? target.schema()
              : Statements.queryRows(connection, "SELECT current_schema()", row -> row.getString(1))
                  .getFirst();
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

  private boolean hasSameTable(FormerSink former) {
    return options.table().mayEqual(SqlSinkOptions.parseTable(former.options()));
  }

  private TableName resolveProgressTable(FormerSink former) throws SQLException {
    return catalog.resolveProgressTable(
        catalog.resolveName(SqlSinkOptions.parseTable(former.options())),
        SqlSinkOptions.parseProgressTable(former.options()));
  }
}
