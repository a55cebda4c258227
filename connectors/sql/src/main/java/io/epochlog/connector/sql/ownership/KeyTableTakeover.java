package io.epochlog.connector.sql.ownership;

import io.epochlog.client.connector.PredecessorSink;
import io.epochlog.client.connector.ReplacementKind;
import io.epochlog.client.connector.SinkClaim;
import io.epochlog.client.connector.SinkException;
import io.epochlog.client.ownership.OwnershipChecks;
import io.epochlog.connector.sql.KeyOrderOptions;
import io.epochlog.connector.sql.SinkTables;
import io.epochlog.connector.sql.SqlSinkOptions;
import io.epochlog.connector.sql.Statements;
import io.epochlog.connector.sql.TableColumn;
import io.epochlog.connector.sql.TableName;
import io.epochlog.connector.sql.WriteMode;
import io.epochlog.connector.sql.dialect.ShardReader;
import io.epochlog.connector.sql.dialect.SqlSession;
import io.epochlog.connector.sql.keys.AdoptedKeyTable;
import io.epochlog.connector.sql.keys.KeyChange;
import io.epochlog.connector.sql.keys.VersionColumns;
import io.epochlog.connector.sql.registry.TableWriter;
import io.epochlog.connector.sql.registry.TableWriters;
import io.epochlog.connector.sql.registry.TargetLocation;
import io.epochlog.core.id.SinkId;
import io.epochlog.rpc.KeyVersions;
import io.epochlog.rpc.proto.JobRecord;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Decides which key table a sink continues with in a table that is new to it. Only the key table of
 * the table's last writer has the versions of its deleted keys. Where the records do not prove that
 * those still apply, the sink stops until the operator has chosen.
 */
final class KeyTableTakeover {
  private static final String INSUFFICIENT_PRIVILEGE = "42501";

  /** What becomes of the sink's key table. */
  sealed interface Decision {}

  /** The sink keeps its own key table, or creates it. */
  record Unchanged() implements Decision {}

  /** The sink drops its own key table. */
  record Cleared() implements Decision {}

  /**
   * {@code table} replaces the sink's own key table.
   *
   * @param isOtherLog whether its epochs and vnodes may be those of another log
   * @param isCopied see {@code WriterRecord.key_table_copied}
   */
  record Adopted(TableName table, boolean isOtherLog, boolean isCopied) implements Decision {}

  private final TargetLocation location;
  private final SqlSinkOptions options;
  private final SinkClaim claim;
  private final TableWriters writers;
  private final TableName ownTable;
  private final Optional<String> choice;

  /** {@code choice} is the operator's pending choice: a table, or an empty string for none. */
  KeyTableTakeover(
      TargetLocation location,
      SqlSinkOptions options,
      SinkClaim claim,
      TableWriters writers,
      Optional<String> choice) {
    this.location = location;
    this.options = options;
    this.claim = claim;
    this.writers = writers;
    this.choice = choice;
    ownTable = SinkTables.getKeyTable(claim.sinkId(), location.progressTable());
  }

  /** Decides for a sink without progress in this store. */
  Decision decideForNewSink(boolean isTableEmpty) throws SQLException, SinkException {
    if (options.mode() == WriteMode.APPEND) {
      return new Unchanged();
    }
    Optional<Adopted> inherited = findInheritedKeyTable();
    if (inherited.isPresent()) {
      return inherited.get();
    }
    // An operator may have renamed a key table, and may be about to move it to this schema.
    Optional<TableName> renamed = findKeyTable(claim.sinkId(), location.progressTable());
    if (renamed.isPresent()) {
      return renamed.get().equals(ownTable) ? new Unchanged() : adoptChosenTable(renamed.get());
    }
    if (location.isListed(getChosenName())) {
      return adoptChosenTable(getChosenName());
    }
    List<TableWriter> candidates = listCandidates();
    if (candidates.isEmpty()) {
      // Without the catalog, the claim's predecessors may omit a sink that has deleted every key.
      boolean mayOmitWriter =
          !OwnershipChecks.isRecording(claim)
              && claim.predecessors().size() >= KeyVersions.MAX_FORMER_SINK_COUNT;
      return options.keyOrder().keepsDeletedKeys() && (mayOmitWriter || location.hasRows())
          ? requireChoice(
              "deleted_keys is keep, but no sink with a version_column is recorded for the table",
              Optional.empty())
          : new Unchanged();
    }
    TableWriter last = candidates.getFirst();
    Optional<TableName> keyTable = findKeyTable(last);
    if (!options.keyOrder().hasVersion()) {
      return keyTable.isPresent()
              && last.belongsTo(claim.logId())
              && last.hasEnded()
              && !isTableEmpty
              && findDoubt(last, candidates).isEmpty()
          ? adoptTable(last, keyTable.get())
          : new Unchanged();
    }
    if (isTableEmpty
        && !(options.keyOrder().keepsDeletedKeys() && !last.belongsTo(claim.logId()))) {
      if (keyTable.isEmpty() || !mayHaveEntry(keyTable.get(), KeyChange.Kind.DELETE)) {
        return new Unchanged();
      }
      // A key whose newest change is a row shows that someone has emptied the table for a reload.
      if (isReadable(keyTable.get()) && mayHaveEntry(keyTable.get(), KeyChange.Kind.UPSERT)) {
        return last.record().getKeyTableCopied() && !options.keyOrder().forgetsDeletedKeys()
            ? requireChoice(
                "the table is empty, and its key table has live keys, which may be those of other shards",
                keyTable)
            : new Unchanged();
      }
    }
    return decideWithVersions(last, keyTable, candidates);
  }

  /**
   * Decides for a sink that has progress, and finds another table than in its last claim. It takes
   * its key table along, unless the table has its own.
   *
   * @param hadKeyTable whether the sink's record shows that it had a key table with versions
   * @param isFenced whether another sink has taken over the table, and may have deleted keys since
   */
  Decision decideForMovedSink(boolean hadKeyTable, boolean isFenced)
      throws SQLException, SinkException {
    if (!options.keyOrder().hasVersion() || !(isFenced || location.hasRows())) {
      return new Unchanged();
    }
    if (hadKeyTable && !location.hasTable(ownTable)) {
      return requireChoice(
          "the sink's key table %s is missing; restore it with the table".formatted(ownTable),
          Optional.empty());
    }
    for (TableWriter writer : writers.getWriters()) {
      if (!isFenced && writer.getSinkId().equals(claim.sinkId()) && !writer.hasMoved()) {
        return new Unchanged();
      }
    }
    for (TableWriter writer : writers.getWriters()) {
      Optional<TableName> keyTable = findKeyTable(writer).filter(table -> !table.equals(ownTable));
      if (writer.hasVersions()
          && keyTable.isPresent()
          && !options.keyOrder().forgetsDeletedKeys()) {
        return requireChoice(
            "the table has the key table of %s, and this sink has its own, %s"
                .formatted(writer.describeSink(), ownTable),
            keyTable);
      }
    }
    return new Unchanged();
  }

  /**
   * Returns the sinks of other clusters that would record later deletes in their own key tables.
   * The job's first sink of the table must fence them, unless {@code deleted_keys} is {@code
   * forget}.
   */
  List<TableWriter> listCompetingWriters() throws SinkException {
    if (!options.keyOrder().hasVersion()
        || options.keyOrder().forgetsDeletedKeys()
        || writers.getWriters().stream().anyMatch(writer -> writer.belongsTo(claim.logId()))) {
      return List.of();
    }
    List<TableWriter> competing =
        writers.getWriters().stream()
            .filter(writer -> writer.state() == TableWriter.State.UNKNOWN)
            .filter(writer -> writer.hasVersions() && !writer.hasMoved())
            .toList();
    for (TableWriter writer : competing) {
      if (!writer.progressTable().isWritable()) {
        throw new SinkException(
            SinkException.Kind.REJECTED,
            "%s may still delete keys from table %s. Grant this user UPDATE on %s, so that it can fence that sink, or set deleted_keys: forget if the jobs have no key in common"
                .formatted(writer.describeSink(), location.table(), writer.progressTable().name()),
            null);
      }
    }
    return competing;
  }

  /**
   * Returns the key table of the sink that this one has replaced under the same table name. That
   * sink has had every row, wherever those are now. After a restore it replaces the sink's own.
   */
  private Optional<Adopted> findInheritedKeyTable() throws SQLException {
    for (PredecessorSink predecessor : claim.predecessors()) {
      if (options.mode() == WriteMode.APPEND
          || !predecessor.kind().isReplaced()
          || !hasSameTable(predecessor)) {
        break;
      }
      Optional<TableName> keyTable = findKeyTable(predecessor.sinkId(), location.progressTable());
      if (keyTable.isPresent()) {
        boolean isCopied =
            writers.getWriters().stream()
                .filter(writer -> writer.getSinkId().equals(predecessor.sinkId()))
                .map(TableWriter::record)
                .allMatch(
                    record ->
                        record.getKeyTableCopied()
                            || record.getShardCount() != options.shardCount());
        return Optional.of(new Adopted(keyTable.get(), /* isOtherLog= */ false, isCopied));
      }
    }
    return Optional.empty();
  }

  /** Applies {@code decision} within the open transaction. */
  void applyDecision(SqlSession session, Decision decision, Optional<JobRecord> job)
      throws SQLException, SinkException {
    if (!(decision instanceof Unchanged)) {
      Statements.executeSql(location.connection(), "DROP TABLE IF EXISTS " + ownTable);
    }
    if (decision instanceof Adopted adopted) {
      try {
        session.renameKeyTable(adopted.table(), ownTable);
      } catch (SQLException e) {
        if (!INSUFFICIENT_PRIVILEGE.equals(e.getSQLState())) {
          throw e;
        }
        throw new SinkException(
            SinkException.Kind.REJECTED,
            "cannot take over the key table %s, which has the versions of deleted keys: %s; make this sink's user its owner, with USAGE on its schema"
                .formatted(adopted.table(), session.translateError(e).getMessage()),
            e);
      }
      if (adopted.isOtherLog()) {
        AdoptedKeyTable.markTable(location, ownTable, claim.sinkId());
      } else if (job.isPresent() && choice.isEmpty() && hasOtherVersionColumn(adopted, job.get())) {
        // That column may have had the index of the present one.
        Statements.executeSql(location.connection(), "DROP TABLE " + ownTable);
      }
    }
  }

  private boolean hasOtherVersionColumn(Adopted adopted, JobRecord job) {
    VersionColumns columns = new VersionColumns(claim, options);
    return findOwner(adopted.table())
        .filter(owner -> columns.hasChangedSince(job, owner.getSinkId()))
        .isPresent();
  }

  private Decision decideWithVersions(
      TableWriter last, Optional<TableName> keyTable, List<TableWriter> candidates)
      throws SQLException, SinkException {
    KeyOrderOptions order = options.keyOrder();
    boolean isOwnJob = last.belongsTo(claim.logId());
    if (!isOwnJob && !order.keepsDeletedKeys()) {
      // The option concerns other jobs' deletes, and may be older than this job's removed sink.
      Optional<TableName> ownDeletes = findOwnDeletes(candidates, keyTable);
      if (ownDeletes.isPresent() && order.forgetsDeletedKeys()) {
        return requireChoice(
            "deleted_keys is forget, but this job's earlier sink has deleted keys too, and %s has written the table since"
                .formatted(last.describeSink()),
            ownDeletes);
      }
      return order.forgetsDeletedKeys()
          ? new Unchanged()
          : requireChoice(
              last.describeSink()
                  + " has written the table. Set the sink option deleted_keys: keep if the table is as that job left it, or forget if it was or is to be loaded again",
              keyTable);
    }
    if (keyTable.isEmpty()) {
      return isOwnJob && !last.isRecorded()
          ? new Unchanged()
          : requireChoice(
              "the key table of %s is missing".formatted(last.describeSink()), keyTable);
    }
    Optional<String> doubt = findDoubt(last, candidates);
    return doubt.isPresent()
        ? requireChoice(doubt.get(), keyTable)
        : adoptTable(last, keyTable.get());
  }

  /**
   * Returns the key table of this job's earlier sink, which {@code lastKeyTable} may have become.
   */
  private Optional<TableName> findOwnDeletes(
      List<TableWriter> candidates, Optional<TableName> lastKeyTable) throws SQLException {
    Optional<TableWriter> own =
        candidates.stream().filter(writer -> writer.belongsTo(claim.logId())).findFirst();
    if (own.isEmpty()) {
      return Optional.empty();
    }
    Optional<TableName> keyTable = findKeyTable(own.get());
    if (keyTable.isPresent() || lastKeyTable.isEmpty()) {
      return keyTable;
    }
    return !isReadable(lastKeyTable.get())
            || AdoptedKeyTable.findTagColumn(location, lastKeyTable.get()).isPresent()
        ? lastKeyTable
        : Optional.empty();
  }

  /** Says why the key table of {@code last} may not match the table. */
  private Optional<String> findDoubt(TableWriter last, List<TableWriter> candidates)
      throws SQLException {
    String sink = last.describeSink();
    if (!writers.isCertainWriter(last)) {
      return Optional.of(
          "the table may be a copy of %s, which %s has written, or may have replaced it"
              .formatted(last.getTable(), sink));
    }
    if (last.record().getTableIdsCount() == 0 || writers.isAmbiguous(last)) {
      for (TableWriter possible : writers.listPossibleWriters()) {
        Optional<TableName> other = findKeyTable(possible);
        if (possible.hasVersions() && other.isPresent() && !other.equals(findKeyTable(last))) {
          return Optional.of(
              "the table was restored, and may be the former table %s, whose key table is %s"
                  .formatted(possible.getTable(), other.get()));
        }
      }
    }
    if (last.hasMoved()) {
      return Optional.of(sink + " has taken its key table along to another table");
    }
    if (last.state() == TableWriter.State.PRESENT) {
      return Optional.of(sink + " still uses its key table; remove that sink first");
    }
    for (TableWriter later : writers.getWriters().subList(0, writers.getWriters().indexOf(last))) {
      if (!later.belongsTo(claim.logId()) && later.mayHaveCommitted()) {
        return Optional.of(
            "%s has written the table after %s".formatted(later.describeSink(), sink));
      }
    }
    boolean isOwnJob = last.belongsTo(claim.logId());
    if (isOwnJob && !options.keyOrder().keepsDeletedKeys()) {
      return Optional.empty();
    }
    if (!isOwnJob && !last.record().getVersionSignature().equals(options.getVersionSignature())) {
      return Optional.of(
          "%s had another key or version_column (%s)"
              .formatted(sink, last.record().getVersionSignature()));
    }
    for (TableWriter earlier : candidates) {
      Optional<TableName> other = findKeyTable(earlier);
      if (!earlier.getSinkId().equals(last.getSinkId()) && other.isPresent()) {
        return Optional.of(
            "%s has a key table of this table too, %s"
                .formatted(earlier.describeSink(), other.get()));
      }
    }
    return Optional.empty();
  }

  /**
   * Returns the sinks whose key table may be this table's, newest first. An ended sink of this job
   * with another table counts if this table may be a copy of that one.
   */
  private List<TableWriter> listCandidates() throws SQLException {
    List<TableWriter> candidates = new ArrayList<>();
    for (TableWriter writer : writers.getWriters()) {
      if (mayHaveKeyHistory(writer)) {
        candidates.add(writer);
      }
    }
    boolean hasOwnWriter = candidates.stream().anyMatch(writer -> writer.belongsTo(claim.logId()));
    for (TableWriter writer : writers.listOtherWriters()) {
      if (options.keyOrder().hasVersion()
          && writer.belongsTo(claim.logId())
          && writer.hasEnded()
          && writer.hasVersions()
          && mayHaveKeyHistory(writer)
          && (((hasOwnWriter || claim.hasReplaced(writer.getSinkId()))
                  && !writers.hasSameName(writer)
                  && location.hasRows())
              || (writers.getWriters().isEmpty() && writers.isTableGone(writer)))) {
        candidates.add(writer);
      }
    }
    candidates.sort(Comparator.comparingLong(writer -> -writer.record().getOrdinal()));
    return candidates;
  }

  /** A sink without commits has a history only if it has taken over a key table. */
  private boolean mayHaveKeyHistory(TableWriter writer) throws SQLException {
    if (writer.getSinkId().equals(claim.sinkId())
        || !(writer.hasVersions() || writer.belongsTo(claim.logId()))) {
      return false;
    }
    Optional<TableName> keyTable = findKeyTable(writer);
    if (keyTable.isEmpty()) {
      return writer.hasVersions()
          && (writer.mayHaveCommitted() || writer.state() == TableWriter.State.PRESENT);
    }
    return writer.mayHaveCommitted()
        || writer.state() == TableWriter.State.PRESENT
        || !isReadable(keyTable.get())
        || Statements.hasRow(location.connection(), "SELECT 1 FROM " + keyTable.get());
  }

  private boolean hasSameTable(PredecessorSink predecessor) {
    if (predecessor.kind() == ReplacementKind.INHERITED
        || writers.getWriters().stream()
            .anyMatch(
                writer -> !writer.hasMoved() && writer.getSinkId().equals(predecessor.sinkId()))) {
      return true;
    }
    // A new shard has a copy of the key table, and no record.
    return writers.listOtherWriters().stream()
            .noneMatch(writer -> writer.getSinkId().equals(predecessor.sinkId()))
        && predecessor
            .options()
            .findValue("table", TableName::parse)
            .filter(location.table()::mayEqual)
            .isPresent();
  }

  private Decision requireChoice(String reason, Optional<TableName> keyTable)
      throws SQLException, SinkException {
    String problem =
        "cannot tell which keys were deleted from table %s: %s".formatted(location.table(), reason);
    if (choice.isPresent()) {
      if (choice.get().isEmpty()) {
        return new Cleared();
      }
      TableName chosen = TableName.parse(choice.get());
      for (ShardReader.FoundTable found :
          location.reader().findTables(location.connection(), chosen.name())) {
        if (found.name().mayEqual(chosen) && isKeyTable(found)) {
          return found.name().equals(ownTable) ? new Unchanged() : adoptChosenTable(found.name());
        }
      }
      problem += ". The chosen table %s is missing, or is no key table".formatted(chosen);
    }
    if (!OwnershipChecks.isRecording(claim)) {
      problem +=
          ". Without a cluster, a key table can be chosen by renaming it to " + getChosenName();
    }
    throw OwnershipChecks.createStop(
        claim,
        problem,
        "--forget-deleted-keys if the table was or is to be loaded again, or --key-table %s if the deletes in that key table apply"
            .formatted(keyTable.map(table -> table.schema() + "." + table.name()).orElse("NAME")));
  }

  private TableName getChosenName() {
    return new TableName(ownTable.schema(), ownTable.name() + "_previous");
  }

  private boolean isKeyTable(ShardReader.FoundTable table) throws SQLException {
    return !table.isReadable()
        || location.reader().describeTable(location.connection(), table.name()).stream()
            .map(TableColumn::name)
            .toList()
            .containsAll(List.of("key_1", "history"));
  }

  private Adopted adoptTable(TableWriter writer, TableName keyTable) {
    return new Adopted(
        keyTable, !writer.belongsTo(claim.logId()), writer.record().getKeyTableCopied());
  }

  private Adopted adoptChosenTable(TableName keyTable) {
    return findOwner(keyTable)
        .map(owner -> adoptTable(owner, keyTable))
        .orElseGet(() -> new Adopted(keyTable, /* isOtherLog= */ true, options.shardCount() > 1));
  }

  /** Returns the sink that has used {@code keyTable}. */
  Optional<TableWriter> findOwner(TableName keyTable) {
    return Stream.concat(writers.getWriters().stream(), writers.listOtherWriters().stream())
        .filter(writer -> SinkTables.getKeyTable(writer.getSinkId(), keyTable).equals(keyTable))
        .findFirst();
  }

  private Optional<TableName> findKeyTable(TableWriter writer) throws SQLException {
    return findKeyTable(writer.getSinkId(), writer.progressTable().name());
  }

  /** Prefers the one beside {@code progressTable} to a copy in another schema. */
  private Optional<TableName> findKeyTable(SinkId sinkId, TableName progressTable)
      throws SQLException {
    TableName expected = SinkTables.getKeyTable(sinkId, progressTable);
    return location.reader().findTables(location.connection(), expected.name()).stream()
        .map(ShardReader.FoundTable::name)
        .max(Comparator.comparing(expected::equals));
  }

  private boolean isReadable(TableName table) throws SQLException {
    return location.reader().findTables(location.connection(), table.name()).stream()
        .anyMatch(found -> found.name().equals(table) && found.isReadable());
  }

  private boolean mayHaveEntry(TableName keyTable, KeyChange.Kind kind) throws SQLException {
    return !isReadable(keyTable)
        || AdoptedKeyTable.hasNewestChange(location.connection(), keyTable, kind);
  }
}
