package io.epochlog.connector.sql;

import com.google.common.base.Strings;
import io.epochlog.rpc.proto.WriterRecord;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * The sinks whose rows one table may have.
 *
 * <p>A record belongs to the table if it has the table's id, or its name and the progress table has
 * got another id too, as in a restore of both. If no record does, the table has replaced the
 * recorded one of its name, and may be a copy of it.
 */
final class TableWriters {
  private final TargetLocation location;
  private final StoreWriters store;
  private final List<TableWriter> matches = new ArrayList<>();
  private final Map<TableName, List<String>> idsByProgressTable = new HashMap<>();
  private final List<TableWriter> writers;
  private final boolean isReplaced;

  TableWriters(TargetLocation location, KnownSinks knownSinks) throws SQLException {
    this.location = location;
    store = new StoreWriters(location, knownSinks);
    List<TableWriter> sameName = new ArrayList<>();
    for (TableWriter writer : store.getWriters()) {
      if (store.hasTableId(writer.record()) || (hasSameName(writer) && isIdOutdated(writer))) {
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
  List<TableWriter> getWriters() {
    return writers;
  }

  /** Returns the writers of the store's other tables, newest first. */
  List<TableWriter> listOtherWriters() {
    Set<TableWriter> own = new HashSet<>(matches);
    own.addAll(writers);
    return store.getWriters().stream().filter(writer -> !own.contains(writer)).toList();
  }

  /** Returns whether {@code writer} has written this very table, and not one that it may copy. */
  boolean isCertainWriter(TableWriter writer) {
    return !isReplaced && matches.contains(writer);
  }

  boolean hasSameName(TableWriter writer) {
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

  /** Returns the writers of the table's partitions, and of the tables of which it is one. */
  List<TableWriter> listPartitionWriters() throws SQLException {
    Map<String, TableName> tablesById =
        location.reader().findOverlappingTables(location.connection(), location.table());
    List<TableWriter> found = new ArrayList<>();
    for (TableWriter writer : listOtherWriters()) {
      if (writer.record().getTableIdsList().stream().anyMatch(tablesById::containsKey)
          || (tablesById.containsValue(writer.getTable()) && isIdOutdated(writer))) {
        found.add(writer);
      }
    }
    return found;
  }

  /**
   * Returns the recorded sinks whose table is gone, and may be this table after a rename and a
   * restore. Writers that match only by name do not exclude that, because the rename may have
   * replaced their table.
   */
  List<TableWriter> listPossibleWriters() throws SQLException {
    if (matches.stream().anyMatch(this::excludesRenamedTable) || !location.hasRows()) {
      return List.of();
    }
    List<TableWriter> possible = new ArrayList<>();
    for (TableWriter writer : listOtherWriters()) {
      if (writer.isRecorded()
          && location.isAdjacent(writer.progressTable().name())
          && (writers.isEmpty() || isIdOutdated(writer))
          && isTableGone(writer)) {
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

  /** An empty table had no earlier rows, and a present sink moves to its own restored table. */
  private boolean excludesRenamedTable(TableWriter match) {
    return hasTableId(match)
        ? match.record().getStartedEmpty()
        : match.state() == TableWriter.State.PRESENT && !match.hasMoved();
  }

  boolean hasTableId(TableWriter writer) {
    return store.hasTableId(writer.record());
  }

  boolean isTableGone(TableWriter writer) throws SQLException {
    return !location.isListed(writer.getTable());
  }

  /**
   * Says why the table may have rows of a log whose input is not recorded. It may read all rows.
   */
  Optional<String> findUnrecordedRows(SqlSinkOptions options) throws SQLException {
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
  Map<String, Long> getUnknownSequenceSums() {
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
            "may have rows of the unrecorded sinks %s, whose progress beside it is from a cluster below feature level 0.4"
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
          "has rows, and the progress beside it shows commits of the unrecorded sinks "
              + store.getUnknownSequenceSums().keySet());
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

  private boolean isIdOutdated(TableWriter writer) throws SQLException {
    TableName progressTable = writer.progressTable().name();
    List<String> progressTableIds = idsByProgressTable.get(progressTable);
    if (progressTableIds == null) {
      progressTableIds = location.listTableIds(progressTable);
      idsByProgressTable.put(progressTable, progressTableIds);
    }
    return isIdOutdated(writer.record(), progressTableIds);
  }

  /** Returns whether only its name identifies the table of {@code record}. */
  static boolean isIdOutdated(WriterRecord record, List<String> progressTableIds) {
    return record.getTableIdsCount() == 0
        || (record.getProgressTableIdsCount() > 0
            && Collections.disjoint(record.getProgressTableIdsList(), progressTableIds));
  }
}
