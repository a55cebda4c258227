package io.epochlog.connector.sql;

import com.google.common.collect.Iterables;
import io.epochlog.client.connector.FormerSink;
import io.epochlog.client.connector.FormerSink.Succession;
import io.epochlog.client.connector.SinkClaim;
import io.epochlog.client.connector.SinkException;
import io.epochlog.client.connector.VnodeProgress;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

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

  /** Makes every later transaction of the former sinks fail, and ends their open ones. */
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
        requireNoSession(former);
      }
    }
  }

  /** A reader without a session cannot commit, because no claim of an ended sink is accepted. */
  private void requireNoSession(FormerSink former) throws SQLException, SinkException {
    List<Integer> processIds = session.listSessionIds(former.sinkId());
    if (!processIds.isEmpty()) {
      throw new SinkException(
          SinkException.Kind.RETRYABLE,
          "the former sink %s of this table still has sessions (pid %s), and this user may not update its progress table to fence them; end them with pg_terminate_backend"
              .formatted(former.sinkId(), processIds),
          null);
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

  /**
   * Returns the newest predecessors whose rows are all superseded. In a store without progress of
   * this sink, those have outlived the progress that superseded them.
   */
  List<FormerSink> listSuperseded() throws SQLException {
    List<FormerSink> superseded = new ArrayList<>();
    for (FormerSink former : listInherited()) {
      List<Long> generations = listGenerations(former, resolveProgressTable(former));
      if (generations.equals(List.of(SUPERSEDED_GENERATION))) {
        superseded.add(former);
      } else if (!generations.isEmpty()) {
        break;
      }
    }
    return superseded;
  }

  /** Keeps every reader of this sink from continuing after the rows of {@code outdated}. */
  void deleteProgress(List<FormerSink> outdated) throws SQLException {
    for (FormerSink former : outdated) {
      Statements.executeUpdate(
          connection,
          "DELETE FROM %s WHERE sink_id = ?".formatted(resolveProgressTable(former)),
          former.sinkId().toString());
    }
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
   * Renames the key table of this table's previous sink to {@code keyTable}, because only that has
   * the versions of deleted keys. A table that was emptied after a removal starts anew.
   */
  void adoptKeyTable(TableName keyTable) throws SQLException, SinkException {
    if (options.mode() == WriteMode.APPEND) {
      return;
    }
    boolean needsKeptKeys = options.keyOrder().keepsDeletedKeys() && !catalog.hasTable(keyTable);
    for (FormerSink former : claim.formerSinks()) {
      Optional<TableName> source = isOtherJob(former) ? Optional.empty() : findKeyTable(former);
      if (source.isEmpty()) {
        continue;
      }
      if (needsKeptKeys
          && former.succession() == Succession.REMOVED
          && hasOtherCandidate(keyTable)) {
        adoptOtherJobsKeyTable(keyTable, source);
        return;
      }
      boolean replacesOwn = former.succession() == Succession.INHERITED && isRestoredCopy();
      if (replacesOwn
          || (!catalog.hasTable(keyTable)
              && (former.succession() != Succession.REMOVED || mayHaveRows()))) {
        moveKeyTable(source.get(), keyTable, replacesOwn, /* isOtherJob= */ false);
      }
      return;
    }
    if (needsKeptKeys) {
      adoptOtherJobsKeyTable(keyTable, Optional.empty());
    }
  }

  /** Another job may have written the table since this job's sink was removed. */
  private boolean hasOtherCandidate(TableName keyTable) throws SQLException {
    for (FormerSink former : claim.formerSinks()) {
      if (isOtherJob(former) && findKeyTable(former).isPresent()) {
        return true;
      }
    }
    return catalog.hasTable(getChosenName(keyTable));
  }

  private static TableName getChosenName(TableName keyTable) {
    return new TableName(keyTable.schema(), keyTable.name() + "_previous");
  }

  /** Stops unless the operator has chosen a key table, or only the last job's can be meant. */
  private void adoptOtherJobsKeyTable(TableName keyTable, Optional<TableName> removedSinkTable)
      throws SQLException, SinkException {
    TableName chosen = getChosenName(keyTable);
    if (catalog.hasTable(chosen)) {
      moveKeyTable(chosen, keyTable, /* replacesTarget= */ false, /* isOtherJob= */ true);
      return;
    }
    List<FormerSink> formers = new ArrayList<>();
    Set<TableName> found = new LinkedHashSet<>();
    removedSinkTable.ifPresent(found::add);
    for (FormerSink former : claim.formerSinks()) {
      if (isOtherJob(former) && hasSameTable(former)) {
        // A sink without progress here has written a table of this name in another database.
        if (!listGenerations(former, resolveProgressTable(former)).isEmpty()) {
          formers.add(former);
        }
        findKeyTable(former).ifPresent(found::add);
      }
    }
    if (found.size() == 1
        && !formers.isEmpty()
        && formers.getFirst().succession() == Succession.OTHER_JOB
        && !mayHaveOtherSearchPath(formers.getFirst())
        && findKeyTable(formers.getFirst()).isPresent()) {
      moveKeyTable(
          found.iterator().next(), keyTable, /* replacesTarget= */ false, /* isOtherJob= */ true);
    } else if ((!found.isEmpty() || mayHaveRows()) && !catalog.hasTable(keyTable)) {
      throw new SinkException(
          SinkException.Kind.REJECTED,
          "deleted_keys is keep, but no single key table certainly belongs to this table's last job (found: %s). Rename the table epochlog_keys_* that does to %s, if that job had the same key and version_column; or set deleted_keys: forget"
              .formatted(found, chosen),
          null);
    }
  }

  private Optional<TableName> findKeyTable(FormerSink former) throws SQLException {
    if (!hasSameTable(former)) {
      return Optional.empty();
    }
    TableName name = SinkTables.getKeyTable(former.sinkId(), getProgressName(former));
    for (TableName candidate : listLocations(former, name)) {
      if (catalog.hasTable(candidate)) {
        return Optional.of(candidate);
      }
    }
    return Optional.empty();
  }

  private static boolean isOtherJob(FormerSink former) {
    return former.succession() == Succession.OTHER_JOB
        || former.succession() == Succession.OTHER_SCHEMA;
  }

  /** Tables of one name in several schemas can share the schema of their progress table. */
  private boolean mayHaveOtherSearchPath(FormerSink former) {
    TableName progressTable = SqlSinkOptions.parseProgressTable(former.options());
    return SqlSinkOptions.parseTable(former.options()).schema() == null
        && progressTable != null
        && progressTable.schema() != null
        && !session.listSearchSchemas(former.options()).isEmpty();
  }

  /** Returns whether the predecessor's tables are from before this sink's first claim. */
  private boolean isRestoredCopy() throws SQLException {
    List<ProgressRow> rows = readInheritedRows();
    return !rows.isEmpty() && rows.getLast().generation() != SUPERSEDED_GENERATION;
  }

  private boolean mayHaveRows() throws SQLException {
    return session.mayHaveRows(catalog.resolveName(options.table()));
  }

  private void moveKeyTable(
      TableName source, TableName target, boolean replacesTarget, boolean isOtherJob)
      throws SQLException, SinkException {
    try {
      if (isOtherJob) {
        AdoptedKeyTable.markTable(session, source, claim.sinkId());
      }
      session.renameKeyTable(source, target, replacesTarget);
    } catch (SQLException e) {
      // Another reader of this sink may have been first.
      if (connection.isClosed()) {
        throw e;
      } else if (catalog.hasTable(source)) {
        boolean isDenied = INSUFFICIENT_PRIVILEGE.equals(e.getSQLState());
        throw new SinkException(
            isDenied ? SinkException.Kind.REJECTED : SinkException.Kind.RETRYABLE,
            "cannot take over the key table %s, which has the versions of deleted keys: %s%s"
                .formatted(
                    source,
                    session.translateError(e).getMessage(),
                    isDenied ? "; make this sink's user its owner" : ""),
            e);
      }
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
    List<TableName> locations = listLocations(former, getProgressName(former));
    for (TableName candidate : locations.subList(0, locations.size() - 1)) {
      if (hasReadableProgress(former, candidate)) {
        return candidate;
      }
    }
    return locations.getLast();
  }

  /** Other schemas have progress tables of the same name, also those of other roles. */
  private boolean hasReadableProgress(FormerSink former, TableName table) throws SQLException {
    try {
      return !listGenerations(former, table).isEmpty();
    } catch (SQLException e) {
      if (INSUFFICIENT_PRIVILEGE.equals(e.getSQLState())) {
        return false;
      }
      throw e;
    }
  }

  private List<Long> listGenerations(FormerSink former, TableName table) throws SQLException {
    String sql = "SELECT DISTINCT generation FROM %s WHERE sink_id = ?".formatted(table);
    return catalog.hasTable(table)
        ? Statements.queryRows(connection, sql, row -> row.getLong(1), former.sinkId().toString())
        : List.of();
  }

  /**
   * A predecessor in the same table may have found {@code table} through another search path. This
   * session's comes last.
   */
  private List<TableName> listLocations(FormerSink former, TableName table) throws SQLException {
    List<String> schemas =
        table.schema() == null && former.succession() == Succession.INHERITED
            ? session.listSearchSchemas(former.options())
            : List.of();
    List<TableName> locations = new ArrayList<>();
    if (!schemas.isEmpty()) {
      TableName target = catalog.resolveName(options.table());
      String targetSchema = target.schema() != null ? target.schema() : session.findSchema(target);
      for (String schema : Iterables.concat(List.of(targetSchema), schemas)) {
        locations.add(new TableName(schema, table.name()));
      }
    }
    locations.add(table);
    return locations;
  }

  private TableName getProgressName(FormerSink former) throws SQLException {
    return catalog.resolveProgressTable(
        catalog.resolveName(SqlSinkOptions.parseTable(former.options())),
        SqlSinkOptions.parseProgressTable(former.options()));
  }
}
