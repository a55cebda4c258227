package io.epochlog.connector.sql.registry;

import com.google.common.base.Strings;
import io.epochlog.client.connector.SinkClaim;
import io.epochlog.connector.sql.SqlSinkOptions;
import io.epochlog.connector.sql.Statements;
import io.epochlog.connector.sql.TableName;
import io.epochlog.core.id.SinkId;
import io.epochlog.rpc.proto.WriterRecord;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The sinks whose rows one table may have.
 *
 * <p>A record belongs to the table if it has the table's id, or {@link TableIdentities} leads to
 * the table. If no record does, the table has replaced the recorded one of its name, and may be a
 * copy of it.
 */
public final class TableWriters {
  private final TargetLocation location;
  private final KnownSinks knownSinks;
  private final StoreWriters store;
  private final List<TableWriter> matches = new ArrayList<>();
  private final TableIdentities identities;
  private final List<TableWriter> writers;
  private final boolean isReplaced;

  public TableWriters(TargetLocation location, KnownSinks knownSinks) throws SQLException {
    this.location = location;
    this.knownSinks = knownSinks;
    store = new StoreWriters(location, knownSinks);
    identities = new TableIdentities(location);
    List<TableWriter> sameName = new ArrayList<>();
    for (TableWriter writer : store.getWriters()) {
      if (isMatch(writer)) {
        matches.add(writer);
      } else if (hasSameName(writer)) {
        sameName.add(writer);
      }
    }
    isReplaced = matches.isEmpty() && !sameName.isEmpty();
    if (isReplaced) {
      matches.addAll(sameName);
    }
    Set<String> earlierIds = new HashSet<>();
    Set<String> obsoleteIds = new HashSet<>();
    Set<TableWriter> selected = new HashSet<>();
    for (TableWriter match : matches) {
      WriterRecord record = match.record();
      if (!obsoleteIds.contains(record.getSinkId())) {
        selected.add(match);
        record.getEarlierSinkIdsList().stream()
            .filter(id -> !obsoleteIds.contains(id))
            .forEach(earlierIds::add);
        obsoleteIds.addAll(record.getObsoleteSinkIdsList());
      }
    }
    selected.forEach(writer -> earlierIds.remove(writer.record().getSinkId()));
    writers =
        store.getWriters().stream()
            .filter(
                writer ->
                    selected.contains(writer)
                        || (!writer.hasMoved() && earlierIds.contains(writer.record().getSinkId())))
            .toList();
  }

  /** Returns the table's writers, newest first. */
  public List<TableWriter> getWriters() {
    return writers;
  }

  /**
   * Returns the newest recorded writer of another log whose rows the table may have, unless a later
   * sink of the claim's log has accepted them. That writer was compared with the earlier ones.
   */
  public Optional<TableWriter> findPreviousWriter(SinkClaim claim) throws SQLException {
    for (TableWriter writer : writers) {
      if (writer.belongsTo(claim.logId())) {
        if (writer.record().getStartedEmpty() || !writer.getSinkId().equals(claim.sinkId())) {
          break;
        }
      } else if (writer.isRecorded() && writer.mayHaveCommitted()) {
        return location.isEmpty() ? Optional.empty() : Optional.of(writer);
      }
    }
    return Optional.empty();
  }

  /** Says why the sink of {@code claim} is fenced. */
  public String describeTakeover(SinkClaim claim) {
    return writers.stream()
        .takeWhile(writer -> !writer.getSinkId().equals(claim.sinkId()))
        .filter(
            writer ->
                writer.belongsTo(claim.logId())
                    && !knownSinks.containsSink(writer.record().getSinkId()))
        .findFirst()
        .map(
            successor ->
                "%s has taken over table %s by a command that the coordinators have lost, and this sink would repeat its rows. Unless it has written none, restore the table and its progress from a backup that is not later than the coordinators'"
                    .formatted(successor.describeSink(), location.table()))
        .orElse(
            "another sink has taken over table %s, which had no row of this sink, or its key table. It may write the same input or delete the same keys, so remove one of the two sinks"
                .formatted(location.table()));
  }

  /** Returns the writers of the store's other tables, newest first. */
  public List<TableWriter> listOtherWriters() {
    Set<TableWriter> own = new HashSet<>(matches);
    own.addAll(writers);
    return store.getWriters().stream().filter(writer -> !own.contains(writer)).toList();
  }

  /** Returns whether {@code writer} has written this very table, and not one that it may copy. */
  public boolean isCertainWriter(TableWriter writer) {
    return !isReplaced && matches.contains(writer);
  }

  public boolean hasSameName(TableWriter writer) {
    if (writer.isRecorded()) {
      return writer.getTable().equals(location.table());
    }
    // Options without a schema do not show the search path with which they were used.
    WriterRecord record = writer.record();
    return new TableName(Strings.emptyToNull(record.getSchemaName()), record.getTableName())
            .mayEqual(location.table())
        && (!record.getSchemaName().isEmpty()
            || location.isAdjacent(writer.progressTable().name()));
  }

  /**
   * Adds the writers of the table's partitions, and of the tables of which it is one, to its own.
   */
  public List<TableWriter> listOverlappingWriters() throws SQLException {
    List<TableWriter> found = new ArrayList<>(writers);
    found.addAll(selectPartitionWriters(listOtherWriters()));
    return found;
  }

  /** Returns the overlapping writers that have a record, even an unreadable one. */
  public Set<SinkId> listRecordedSinkIds() throws SQLException {
    return Stream.concat(listOverlappingWriters().stream(), listHiddenWriters().stream())
        .filter(TableWriter::isRecorded)
        .map(TableWriter::getSinkId)
        .collect(Collectors.toSet());
  }

  /**
   * Says why a progress table that the role may not read may record a writer of the table.
   *
   * @param includesSuperusers whether to count a role that may write every table
   */
  public Optional<String> findUnreadableWriter(boolean includesSuperusers) throws SQLException {
    List<TableWriter> hiddenWriters = listHiddenWriters();
    for (TableName progressTable : store.getUnreadableTables()) {
      Optional<String> reason =
          hiddenWriters.stream()
              .filter(writer -> writer.progressTable().name().equals(progressTable))
              .findFirst()
              .map(writer -> writer.describeSink() + " of another cluster");
      // A sink of this cluster explains the privileges on its own progress table.
      if (reason.isEmpty()
          && writers.stream()
              .noneMatch(known -> known.progressTable().name().equals(progressTable))) {
        reason =
            location
                .getPublicCatalog()
                .findUnpublishedRole(progressTable, location.table(), includesSuperusers)
                .map(role -> "a sink of role " + role);
      }
      if (reason.isPresent()) {
        return Optional.of(
            "%s may write table %s, and its input is unknown. Grant this user SELECT on %s and USAGE on that schema, which ends this stop if the inputs are disjoint"
                .formatted(reason.get(), location.table(), progressTable));
      }
    }
    return Optional.empty();
  }

  private List<TableWriter> listHiddenWriters() throws SQLException {
    List<TableWriter> found = selectPartitionWriters(store.getHiddenWriters());
    for (TableWriter writer : store.getHiddenWriters()) {
      if (isMatch(writer)
          || (isAmbiguous(writer)
              && location.isAdjacent(writer.getTable())
              && mayHaveEarlierRows())) {
        found.add(writer);
      }
    }
    return found;
  }

  private List<TableWriter> selectPartitionWriters(List<TableWriter> candidates)
      throws SQLException {
    List<TableWriter> found = new ArrayList<>();
    if (candidates.isEmpty()) {
      return found;
    }
    Map<String, TableName> tablesById =
        location.reader().findOverlappingTables(location.connection(), location.table());
    for (TableWriter writer : candidates) {
      if (writesAnyTable(writer, tablesById) || mayHaveDetachedRows(writer, tablesById)) {
        found.add(writer);
      }
    }
    return found;
  }

  private boolean writesAnyTable(TableWriter writer, Map<String, TableName> tablesById)
      throws SQLException {
    for (Map.Entry<String, TableName> table : tablesById.entrySet()) {
      if (writer.record().getTableIdsList().contains(table.getKey())
          || matchesWithoutId(writer, table.getValue())) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns whether the table or one of {@code tablesById} is a former partition of the writer's.
   */
  private boolean mayHaveDetachedRows(TableWriter writer, Map<String, TableName> tablesById)
      throws SQLException {
    for (WriterRecord.Partition partition : listPartitions(writer)) {
      String tableId = partition.getTableId();
      TableName name = PartitionRecorder.getTable(partition);
      if (tableId.isEmpty() ? name.equals(location.table()) : store.hasTableId(tableId)) {
        return mayHaveEarlierRows();
      }
      if (tableId.isEmpty() ? tablesById.containsValue(name) : tablesById.containsKey(tableId)) {
        return location.hasRows();
      }
    }
    return false;
  }

  /**
   * Returns whether a partition of the writer's table may have been restored under another name.
   */
  private boolean mayHaveLostAPartition(TableWriter writer) throws SQLException {
    Set<TableName> names =
        listPartitions(writer).stream()
            .filter(partition -> partition.getTableId().isEmpty())
            .map(PartitionRecorder::getTable)
            .collect(Collectors.toSet());
    return !names.isEmpty()
        && !Set.copyOf(location.reader().listAllTables(location.connection()).values())
            .containsAll(names);
  }

  private List<WriterRecord.Partition> listPartitions(TableWriter writer) throws SQLException {
    return identities.listPartitions(writer.record(), writer.progressTable().name());
  }

  /**
   * Returns the recorded sinks of other tables that may be this one after a rename and a restore:
   * those whose table is gone, or cannot be identified.
   */
  public List<TableWriter> listPossibleWriters() throws SQLException {
    if (!mayHaveEarlierRows()) {
      return List.of();
    }
    List<TableWriter> possible = new ArrayList<>();
    for (TableWriter writer : listOtherWriters()) {
      if (writer.isRecorded()
          && ((isAmbiguous(writer) && writer.mayHaveCommitted())
              || mayHaveLostItsTable(writer)
              || mayHaveLostAPartition(writer))) {
        possible.add(writer);
      }
    }
    Predicate<TableWriter> hasWrittenVnodes = writer -> writer.record().getVnodeColumnPresent();
    if (possible.stream().anyMatch(hasWrittenVnodes)
        && (!location.hasVnodeColumn() || (showsVnodes() && !hasVnodeValues()))) {
      possible.removeIf(hasWrittenVnodes);
    }
    return possible;
  }

  /** Returns whether a present sink has yet to claim its restored table. */
  public boolean awaitsPresentSink() {
    return matches.stream()
        .anyMatch(
            match ->
                !store.hasTableId(match.record())
                    && match.state() == TableWriter.State.PRESENT
                    && !match.hasMoved());
  }

  /** Returns whether a record belongs to the table only because of its name. */
  public boolean hasAmbiguousMatch() throws SQLException {
    for (TableWriter match : matches) {
      if (isAmbiguous(match) && !isReplaced) {
        return true;
      }
    }
    return false;
  }

  /** See {@link TableIdentities#isAmbiguous}. */
  public boolean isAmbiguous(TableWriter writer) throws SQLException {
    return identities.isAmbiguous(writer.record(), writer.progressTable().name());
  }

  /** Returns whether the table may have rows from before its records. */
  private boolean mayHaveEarlierRows() throws SQLException {
    for (TableWriter match : matches) {
      if (!isReplaced
          && match.record().getStartedEmpty()
          && match.record().getTableIdsCount() > 0
          && !isAmbiguous(match)) {
        return false;
      }
    }
    return location.hasRows();
  }

  private boolean mayHaveLostItsTable(TableWriter writer) throws SQLException {
    return location.isAdjacent(writer.progressTable().name())
        && (writers.isEmpty() || writer.record().getTableIdsCount() == 0 || isAmbiguous(writer))
        && !awaitsPresentSink()
        && isTableGone(writer);
  }

  public boolean isTableGone(TableWriter writer) throws SQLException {
    return !location.isListed(writer.getTable());
  }

  /**
   * Says why the table may have rows of a log whose input is not recorded. It may read all rows.
   */
  public Optional<String> findUnrecordedRows(SqlSinkOptions options) throws SQLException {
    if (!location.hasRows()) {
      return Optional.empty();
    }
    if (matches.isEmpty()) {
      return findRowsWithoutWriter();
    }
    TableWriter newest = matches.getFirst();
    if (isReplaced
        && newest.isRecorded()
        && !newest.hasMoved()
        && !options.keyOrder().forgetsDeletedKeys()
        && (!showsVnodes() || hasVnodeValues())) {
      return Optional.of(
          "is not the table of that name that %s has written".formatted(newest.describeSink()));
    }
    Set<String> unresolvedIds = new TreeSet<>(newest.record().getEarlierSinkIdsList());
    store.getWriters().forEach(writer -> unresolvedIds.remove(writer.record().getSinkId()));
    return unresolvedIds.isEmpty()
        ? findUnrecordedCommits()
        : Optional.of(
            "has rows of the sinks %s, whose records are missing or unreadable"
                .formatted(unresolvedIds));
  }

  /** Returns the value of {@code unrecorded_sequence_sums} that accepts all present commits. */
  public Map<String, Long> getUnknownSequenceSums() {
    return store.getUnknownSequenceSums();
  }

  /** Progress without a record does not name its table, so any later commit may be to this one. */
  private Optional<String> findUnrecordedCommits() {
    Map<String, Long> sequenceSums = new TreeMap<>(store.getUnknownSequenceSums());
    for (TableWriter match : matches) {
      match.record().getUnrecordedSequenceSumsMap().forEach(sequenceSums::remove);
    }
    return sequenceSums.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "may have rows of the unrecorded sinks %s, whose progress in its database is from a cluster below feature level 0.4"
                .formatted(sequenceSums.keySet()));
  }

  private Optional<String> findRowsWithoutWriter() throws SQLException {
    String privilegeNote =
        store
            .findUnreadableTable()
            .map(table -> " (this user may not read " + table + ")")
            .orElse("");
    if (showsVnodes()) {
      return hasVnodeValues()
          ? Optional.of("has values in _vnode, and no record of their sink" + privilegeNote)
          : Optional.empty();
    }
    if (!store.getUnknownSequenceSums().isEmpty()) {
      return Optional.of(
          "has rows, and the progress in its database shows commits of the unrecorded sinks "
              + store.getUnknownSequenceSums().keySet());
    }
    if (store.getUnreadableTables().isEmpty()
        && location.reader().hasSinkMarker(location.connection(), location.table())) {
      return Optional.of("has rows and the marker of a sink, and no record of that sink");
    }
    return location.hasVnodeColumn() && !privilegeNote.isEmpty()
        ? Optional.of("has rows and the column _vnode, and no record of their sink" + privilegeNote)
        : Optional.empty();
  }

  private boolean showsVnodes() throws SQLException {
    return location.hasVnodeColumn()
        && !location.reader().hidesRows(location.connection(), location.table());
  }

  private boolean hasVnodeValues() throws SQLException {
    return Statements.hasRow(
        location.connection(),
        "SELECT 1 FROM %s WHERE %s IS NOT NULL"
            .formatted(location.table(), TargetLocation.VNODE_COLUMN_NAME));
  }

  private boolean isMatch(TableWriter writer) throws SQLException {
    return writer.record().getTableIdsCount() == 0
        ? hasSameName(writer)
        : store.hasTableId(writer.record()) || matchesWithoutId(writer, location.table());
  }

  private boolean matchesWithoutId(TableWriter writer, TableName table) throws SQLException {
    return identities.matchesWithoutId(writer.record(), writer.progressTable().name(), table);
  }
}
