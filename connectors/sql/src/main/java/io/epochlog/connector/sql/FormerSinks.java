package io.epochlog.connector.sql;

import io.epochlog.client.connector.FormerSink;
import io.epochlog.client.connector.FormerSink.Succession;
import io.epochlog.client.connector.SinkClaim;
import io.epochlog.client.connector.SinkException;
import io.epochlog.client.connector.VnodeProgress;
import io.epochlog.core.id.VnodeRange;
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

  static final String INSUFFICIENT_PRIVILEGE = "42501";

  private final SqlSession session;
  private final Connection connection;
  private final TableCatalog catalog;
  private final SqlSinkOptions options;
  private final SinkClaim claim;
  private final FormerTableLocator locator;

  FormerSinks(SqlSession session, Connection connection, SqlSinkOptions options, SinkClaim claim) {
    this.session = session;
    this.connection = connection;
    this.catalog = new TableCatalog(session, connection, options);
    this.options = options;
    this.claim = claim;
    this.locator = new FormerTableLocator(session, connection, options);
  }

  /** Makes every later transaction of the former sinks fail, and ends their open ones. */
  void fenceSinks() throws SQLException, SinkException {
    for (FormerSink former : claim.formerSinks()) {
      try {
        if (locator.hasSameTable(former)) {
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

  /** Keeps a replacement from ending a predecessor's stop at a table that lacks committed rows. */
  void verifyInheritedProgress(TableName target) throws SQLException, SinkException {
    for (FormerSink former : listInherited()) {
      TableName table = locator.resolveProgressTable(former);
      if (catalog.hasTable(table)) {
        session.verifyInheritedProgress(
            new SinkTables(former.sinkId(), target, table, null, /* hasCommittedRows= */ true));
      }
    }
  }

  /** Returns the predecessors' progress rows that overlap the claim, oldest predecessor first. */
  List<ProgressRow> readInheritedRows() throws SQLException {
    List<ProgressRow> rows = new ArrayList<>();
    for (FormerSink former : listInherited().reversed()) {
      TableName table = locator.resolveProgressTable(former);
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
      List<Long> generations =
          locator.listGenerations(former, locator.resolveProgressTable(former));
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
          "DELETE FROM %s WHERE sink_id = ?".formatted(locator.resolveProgressTable(former)),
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
    TableName table = locator.resolveProgressTable(former);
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
    if (isMissing && options.keyOrder().hasVersion() && !needsKeptKeys) {
      if (options.keyOrder().deletedKeys().isEmpty()) {
        checkMissingChoice(writers, keyTable);
      } else {
        checkOwnDeletesAreNotForgotten(writers, keyTable);
      }
    }
    for (FormerSink former : writers) {
      Optional<TableName> source =
          isOtherJob(former) ? Optional.empty() : locator.findKeyTable(former);
      if (source.isEmpty()) {
        continue;
      }
      boolean isRemoved = locator.isRemovedOrMoved(former);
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
      if (locator.hasSameTable(former) || mayHaveMoved(former)) {
        writers.add(former);
        hasKnownWriter =
            hasKnownWriter || (locator.hasSameId(former) && locator.hasStoredProgress(former));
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

  /**
   * Neither the name nor the id shows this job's former table in a copy, or after a rename and a
   * restore.
   */
  private boolean mayHaveMoved(FormerSink former) throws SQLException {
    TableName table = SqlSinkOptions.parseTable(former.options());
    return locator.isRemovedOrMoved(former)
        && options.keyOrder().hasVersion()
        && hasVersions(former)
        && wasTableReplaced(former)
        && (catalog.isCertainlyMissing(table)
            || (former.succession() == Succession.REPLACED && hasVisibleRow()));
  }

  private boolean hasVisibleRow() throws SQLException {
    TableName table = catalog.resolveName(options.table());
    return catalog.hasTable(table) && CommittedSinks.hasRow(connection, "SELECT 1 FROM " + table);
  }

  /** {@code forget} concerns other jobs' deletes, and may be older than this job's removed sink. */
  private void checkOwnDeletesAreNotForgotten(List<FormerSink> writers, TableName keyTable)
      throws SQLException, SinkException {
    for (FormerSink former : writers) {
      if (!hasLostOwnKeyTable(writers.subList(writers.indexOf(former), writers.size()))) {
        return;
      }
      Optional<TableName> source = locator.findKeyTable(former);
      if (source.isPresent()) {
        if (isOtherJob(former)
            && AdoptedKeyTable.isAdopted(session, source.get())
            && (mayHaveRows() || mayHaveOnlyDeletes(former, source.get()))) {
          stopWithoutKeyTable(
              keyTable,
              "deleted_keys is forget, but another job has taken over the key table with this job's own deletes. Set deleted_keys: keep if the table is as that job left it. If it was or is to be loaded again, run: DROP TABLE "
                  + source.get());
        }
        return;
      }
    }
  }

  /** The replay guard skips an empty table, and a job that has ended without rows. */
  private void checkMissingChoice(List<FormerSink> writers, TableName keyTable)
      throws SQLException, SinkException {
    if (writers.stream().noneMatch(FormerSinks::isOtherJob)) {
      return;
    }
    for (FormerSink former : writers) {
      Optional<TableName> source = locator.findKeyTable(former);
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
      if (!isOtherJob(former) && hasVersions(former) && locator.hasStoredProgress(former)) {
        return locator.findKeyTable(former).isEmpty();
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
      mayBeOutdated |=
          isOtherJob(later) && locator.hasSameTable(later) && locator.hasStoredProgress(later);
    }
    if (!mayHaveRows()) {
      if (!mayHaveOnlyDeletes(removed, source)) {
        return false;
      }
      // The vnode of an earlier job's entry does not show which shard had its row.
      mayBeOutdated |=
          isSharded(removed)
              && AdoptedKeyTable.isAdopted(session, source)
              && !mayHaveOnlyDeletes(removed, source, /* skipsOtherShards= */ false);
    }
    if (mayBeOutdated) {
      stopWithoutKeyTable(
          keyTable,
          "the table was replaced or emptied, or another job has written it, since the end of this job's sink with the key table %s. Rename that key table to %s if its deletes still apply, or drop it if the table was loaded again"
              .formatted(source, keyTable));
    }
    return !mayBeOutdated;
  }

  /** Tells an empty table whose sink has deleted every key from one that someone has emptied. */
  private boolean mayHaveOnlyDeletes(FormerSink former, TableName source) throws SQLException {
    return mayHaveOnlyDeletes(former, source, isSharded(former));
  }

  private boolean mayHaveOnlyDeletes(FormerSink former, TableName source, boolean skipsOtherShards)
      throws SQLException {
    try {
      // After a change of shards, a key table has outdated entries of the other shards' keys.
      TableName progress = locator.resolveProgressTable(former);
      Optional<VnodeRange> vnodes =
          skipsOtherShards && catalog.hasTable(progress)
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
      if (isOtherJob(former) && locator.findKeyTable(former).isPresent()) {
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
      if (isOtherJob(former) && locator.hasStoredProgress(former)) {
        formers.add(former);
      }
      locator.findKeyTable(former).ifPresent(found::add);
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
      if (later.sinkId().equals(former.sinkId()) && !locator.hasSameTable(later)) {
        return false;
      }
    }
    return former.succession() == Succession.OTHER_JOB
        && (locator.hasSameId(former)
            || (former.tableIds().isEmpty() && !mayHaveOtherSearchPath(former)))
        && locator.findKeyTable(former).isPresent();
  }

  /**
   * A sink that this one has replaced under its table's name has had every row, wherever those are
   * now.
   */
  private boolean wasTableReplaced(FormerSink former) throws SQLException {
    return (isOtherJob(former) || locator.isRemovedOrMoved(former))
        && !former.tableIds().isEmpty()
        && !locator.hasSameId(former);
  }

  private static boolean isSharded(FormerSink former) {
    return former.options().getList("url").size() > 1;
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
}
