package io.epochlog.connector.sql;

import com.google.common.collect.Iterables;
import io.epochlog.client.connector.FormerSink;
import io.epochlog.client.connector.FormerSink.Succession;
import io.epochlog.client.connector.SinkClaim;
import io.epochlog.client.connector.SinkException;
import io.epochlog.client.connector.VnodeProgress;
import io.epochlog.core.id.VnodeRange;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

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

  static final String INSUFFICIENT_PRIVILEGE = "42501";

  private final SqlSession session;
  private final Connection connection;
  private final TableCatalog catalog;
  private final SqlSinkOptions options;
  private final SinkClaim claim;
  private @Nullable List<String> tableIds;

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
    boolean isMissing = !catalog.hasTable(keyTable);
    boolean needsKeptKeys = options.keyOrder().keepsDeletedKeys() && isMissing;
    List<FormerSink> writers = listTableWriters();
    if (isMissing
        && options.keyOrder().hasVersion()
        && options.keyOrder().deletedKeys().isEmpty()) {
      checkMissingChoice(writers, keyTable);
    }
    for (FormerSink former : writers) {
      Optional<TableName> source = isOtherJob(former) ? Optional.empty() : findKeyTable(former);
      if (source.isEmpty()) {
        continue;
      }
      boolean isRemoved = former.succession() == Succession.REMOVED;
      if (needsKeptKeys && isRemoved && hasOtherCandidate(writers, keyTable)) {
        adoptOtherJobsKeyTable(writers, keyTable);
        return;
      }
      boolean replacesOwn = former.succession() == Succession.INHERITED && isRestoredCopy();
      if (replacesOwn
          || (!catalog.hasTable(keyTable)
              && (!isRemoved || needsKeyTableOfRemovedSink(former, source.get(), keyTable)))) {
        moveKeyTable(source.get(), keyTable, replacesOwn, /* isOtherJob= */ false);
      }
      return;
    }
    if (needsKeptKeys) {
      adoptOtherJobsKeyTable(writers, keyTable);
    }
  }

  /** A sink that has written this very table outranks one of an earlier table of its name. */
  private List<FormerSink> listTableWriters() throws SQLException {
    List<FormerSink> writers = new ArrayList<>();
    List<FormerSink> ofEarlierTables = new ArrayList<>();
    boolean hasKnownWriter = false;
    for (FormerSink former : claim.formerSinks()) {
      if (hasSameTable(former) || mayHaveMoved(former)) {
        writers.add(former);
        hasKnownWriter = hasKnownWriter || (hasSameId(former) && hasStoredProgress(former));
        if (wasTableReplaced(former)) {
          ofEarlierTables.add(former);
        }
      }
    }
    if (hasKnownWriter) {
      writers.removeAll(ofEarlierTables);
    }
    return writers;
  }

  /** After a rename and a restore, neither the name nor the id shows this job's former table. */
  private boolean mayHaveMoved(FormerSink former) throws SQLException {
    TableName table = SqlSinkOptions.parseTable(former.options());
    return former.succession() == Succession.REMOVED
        && options.keyOrder().hasVersion()
        && hasVersions(former)
        && wasTableReplaced(former)
        && catalog.isCertainlyMissing(table);
  }

  /** The replay guard skips an empty table, and a job that has ended without rows. */
  private void checkMissingChoice(List<FormerSink> writers, TableName keyTable)
      throws SQLException, SinkException {
    if (writers.stream().noneMatch(FormerSinks::isOtherJob)) {
      return;
    }
    for (FormerSink former : writers) {
      Optional<TableName> source = findKeyTable(former);
      if (source.isPresent()) {
        if (isOtherJob(former)
            && (mayHaveRows()
                ? hasLostOwnKeyTable(writers.subList(writers.indexOf(former), writers.size()))
                : mayHaveOnlyDeletes(former, source.get()))) {
          stopWithoutKeyTable(
              keyTable,
              "the table's last job may have deleted every key, or has taken over this job's key table (see %s). Set the sink option deleted_keys: keep if the table is as that job left it, or forget if it was or is to be loaded again"
                  .formatted(source.get()));
        }
        return;
      }
    }
  }

  private boolean hasLostOwnKeyTable(List<FormerSink> writers) throws SQLException {
    for (FormerSink former : writers) {
      if (!isOtherJob(former) && hasVersions(former) && hasStoredProgress(former)) {
        return findKeyTable(former).isEmpty();
      }
    }
    return false;
  }

  /** Stops if the table may have got other rows since {@code removed}, of this job, wrote it. */
  private boolean needsKeyTableOfRemovedSink(
      FormerSink removed, TableName source, TableName keyTable) throws SQLException, SinkException {
    if (!options.keyOrder().hasVersion()) {
      return mayHaveRows();
    }
    boolean mayBeOutdated = wasTableReplaced(removed);
    for (FormerSink later : claim.formerSinks().subList(0, claim.formerSinks().indexOf(removed))) {
      mayBeOutdated |= isOtherJob(later) && hasSameTable(later) && hasStoredProgress(later);
    }
    if (!mayHaveRows() && !mayHaveOnlyDeletes(removed, source)) {
      return false;
    }
    if (mayBeOutdated) {
      stopWithoutKeyTable(
          keyTable,
          "the table was replaced, or another job has written it, since this job's sink with the key table %s was removed. Rename that key table to %s if its deletes still apply, or drop it if the table was loaded again"
              .formatted(source, keyTable));
    }
    return !mayBeOutdated;
  }

  /** Tells an empty table whose sink has deleted every key from one that someone has emptied. */
  private boolean mayHaveOnlyDeletes(FormerSink former, TableName source) throws SQLException {
    try {
      // After a change of shards, a key table has outdated entries of the other shards' keys.
      TableName progress = resolveProgressTable(former);
      Optional<VnodeRange> vnodes =
          former.options().getList("url").size() > 1 && catalog.hasTable(progress)
              ? ProgressStore.readClaimedVnodes(connection, progress, former.sinkId())
              : Optional.empty();
      return catalog.hasTable(catalog.resolveName(options.table()))
          && AdoptedKeyTable.hasOnlyDeletes(connection, source, vnodes);
    } catch (SQLException e) {
      if (INSUFFICIENT_PRIVILEGE.equals(e.getSQLState())) {
        return true;
      }
      // Another reader of this sink may have renamed it.
      if (connection.isClosed() || catalog.hasTable(source)) {
        throw e;
      }
      return false;
    }
  }

  /** Returns if another reader of this sink has got its key table in the meantime. */
  private void stopWithoutKeyTable(TableName keyTable, String message)
      throws SQLException, SinkException {
    if (!catalog.hasTable(keyTable)) {
      throw new SinkException(SinkException.Kind.REJECTED, message, null);
    }
  }

  /** Another job may have written the table since this job's sink was removed. */
  private boolean hasOtherCandidate(List<FormerSink> writers, TableName keyTable)
      throws SQLException {
    for (FormerSink former : writers) {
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
  private void adoptOtherJobsKeyTable(List<FormerSink> writers, TableName keyTable)
      throws SQLException, SinkException {
    TableName chosen = getChosenName(keyTable);
    if (catalog.hasTable(chosen)) {
      moveKeyTable(chosen, keyTable, /* replacesTarget= */ false, /* isOtherJob= */ true);
      return;
    }
    List<FormerSink> formers = new ArrayList<>();
    Set<TableName> found = new LinkedHashSet<>();
    for (FormerSink former : writers) {
      // A sink without progress here has written a table of this name in another database.
      if (isOtherJob(former) && hasStoredProgress(former)) {
        formers.add(former);
      }
      findKeyTable(former).ifPresent(found::add);
    }
    if (found.size() == 1 && !formers.isEmpty() && hasCertainKeyTable(formers.getFirst())) {
      moveKeyTable(
          found.iterator().next(), keyTable, /* replacesTarget= */ false, /* isOtherJob= */ true);
    } else if (!found.isEmpty()
        || formers.stream().anyMatch(FormerSinks::hasVersions)
        || (formers.isEmpty()
            && claim.mayOmitFormerSinks()
            && catalog.hasTable(catalog.resolveName(options.table())))
        || mayHaveRows()) {
      stopWithoutKeyTable(
          keyTable,
          "deleted_keys is keep, but no single key table certainly belongs to this table's last job (found, newest first: %s%s). Rename the table epochlog_keys_* that does to %s, if that job had the same key and version_column; or set deleted_keys: forget"
              .formatted(
                  found,
                  !formers.isEmpty() && wasTableReplaced(formers.getFirst())
                      ? ", from before the table was restored, or replaced by another of its name"
                      : "",
                  chosen));
    }
  }

  private boolean hasCertainKeyTable(FormerSink former) throws SQLException {
    // A sink that was updated to another table has taken its key table along.
    for (FormerSink later : claim.formerSinks().subList(0, claim.formerSinks().indexOf(former))) {
      if (later.sinkId().equals(former.sinkId()) && !hasSameTable(later)) {
        return false;
      }
    }
    return former.succession() == Succession.OTHER_JOB
        && (hasSameId(former) || (former.tableIds().isEmpty() && !mayHaveOtherSearchPath(former)))
        && findKeyTable(former).isPresent();
  }

  private Optional<TableName> findKeyTable(FormerSink former) throws SQLException {
    TableName name = SinkTables.getKeyTable(former.sinkId(), getProgressName(former));
    for (TableName candidate : listLocations(former, name)) {
      try {
        if (catalog.hasTable(candidate)) {
          return Optional.of(candidate);
        }
      } catch (SQLException e) {
        // The search path of another role may have a schema that this one cannot use.
        if (former.succession() == Succession.INHERITED
            || candidate.equals(name)
            || !INSUFFICIENT_PRIVILEGE.equals(e.getSQLState())) {
          throw e;
        }
      }
    }
    return Optional.empty();
  }

  /**
   * Returns whether this store has progress of {@code former}, or any that the user cannot read.
   */
  private boolean hasStoredProgress(FormerSink former) throws SQLException {
    try {
      return !listGenerations(former, resolveProgressTable(former)).isEmpty();
    } catch (SQLException e) {
      if (INSUFFICIENT_PRIVILEGE.equals(e.getSQLState())) {
        return true;
      }
      throw e;
    }
  }

  private boolean hasSameId(FormerSink former) throws SQLException {
    if (former.tableIds().isEmpty()) {
      return false;
    }
    if (tableIds == null) {
      tableIds = session.listTableIds(catalog.resolveName(options.table()));
    }
    return !Collections.disjoint(former.tableIds(), tableIds);
  }

  /** A sink that this one has replaced has had every row, wherever those are now. */
  private boolean wasTableReplaced(FormerSink former) throws SQLException {
    return (isOtherJob(former) || former.succession() == Succession.REMOVED)
        && !former.tableIds().isEmpty()
        && !hasSameId(former);
  }

  private static boolean hasVersions(FormerSink former) {
    return former.options().findString("version_column").isPresent();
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
    if (isKnownWriter(former) || !own.mayEqual(other)) {
      return isKnownWriter(former);
    }
    if ((own.schema() == null) == (other.schema() == null)) {
      return true;
    }
    String schema = session.findSchema(catalog.resolveName(new TableName(null, own.name())));
    return schema.equalsIgnoreCase(own.schema() == null ? other.schema() : own.schema());
  }

  private boolean isKnownWriter(FormerSink former) throws SQLException {
    return former.succession() == Succession.INHERITED || hasSameId(former);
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
   * session's comes last. A renamed schema has taken {@code table} along, so the schemas of this
   * sink's tables are tried before that.
   */
  private List<TableName> listLocations(FormerSink former, TableName table) throws SQLException {
    List<String> schemas =
        table.schema() == null && isKnownWriter(former)
            ? session.listSearchSchemas(former.options())
            : List.of();
    List<TableName> locations = new ArrayList<>();
    if (!schemas.isEmpty()) {
      for (String schema : Iterables.concat(List.of(findSchema(options.table())), schemas)) {
        locations.add(new TableName(schema, table.name()));
      }
    }
    if (former.succession() == Succession.REMOVED
        || (former.succession() != Succession.INHERITED && hasSameId(former))) {
      locations.add(table);
      locations.add(new TableName(findSchema(options.table()), table.name()));
      if (options.progressTable() != null) {
        locations.add(new TableName(findSchema(options.progressTable()), table.name()));
      }
    }
    locations.add(table);
    return locations;
  }

  private String findSchema(TableName table) throws SQLException {
    TableName resolved = catalog.resolveName(table);
    return resolved.schema() != null ? resolved.schema() : session.findSchema(resolved);
  }

  private TableName getProgressName(FormerSink former) throws SQLException {
    return catalog.resolveProgressTable(
        catalog.resolveName(SqlSinkOptions.parseTable(former.options())),
        SqlSinkOptions.parseProgressTable(former.options()));
  }
}
