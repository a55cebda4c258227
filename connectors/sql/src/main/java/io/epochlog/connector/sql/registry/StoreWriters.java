package io.epochlog.connector.sql.registry;

import com.google.common.collect.Maps;
import io.epochlog.connector.sql.Statements;
import io.epochlog.connector.sql.TableName;
import io.epochlog.connector.sql.dialect.ShardReader;
import io.epochlog.core.id.SinkId;
import io.epochlog.rpc.proto.WriterRecord;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** The sinks that have written any table of one store, read from all of its progress tables. */
final class StoreWriters {
  private record Progress(
      String sinkId, boolean hasCommitted, boolean isFenced, long sequenceSum) {}

  private final TargetLocation location;
  private final KnownSinks knownSinks;
  private final List<TableWriter> writers = new ArrayList<>();
  private final List<String> tableIds;
  private final Map<String, Long> unknownSequenceSums = new TreeMap<>();
  private final List<TableName> unreadableTables = new ArrayList<>();
  private final List<TableWriter> hiddenWriters = new ArrayList<>();

  /** The sinks of other clusters that are recorded in a renamed or copied progress table. */
  private final List<TableWriter> relocatedWriters = new ArrayList<>();

  StoreWriters(TargetLocation location, KnownSinks knownSinks) throws SQLException {
    this.location = location;
    this.knownSinks = knownSinks;
    tableIds = location.listTableIds(location.table());
    for (ShardReader.FoundTable table :
        location.reader().listProgressTables(location.connection(), location.progressTable())) {
      if (table.isReadable()) {
        addReadableWriters(table);
      } else {
        addUnreadableWriters(table);
      }
    }
    addRelocatedWriters();
    addWritersWithoutProgress();
    writers.sort(Comparator.comparingLong(writer -> -writer.record().getOrdinal()));
  }

  /** Returns an entry for each table of each sink, newest first. */
  List<TableWriter> getWriters() {
    return writers;
  }

  /** Returns whether {@code record} has an id of the sink's table. */
  boolean hasTableId(WriterRecord record) {
    return !Collections.disjoint(record.getTableIdsList(), tableIds);
  }

  boolean hasTableId(String tableId) {
    return tableIds.contains(tableId);
  }

  /** Returns the sequence sum of each sink in the store that no record or catalog knows. */
  Map<String, Long> getUnknownSequenceSums() {
    return unknownSequenceSums;
  }

  /** Returns a progress table beside the table that the role may not read. */
  Optional<TableName> findUnreadableTable() {
    return unreadableTables.stream().filter(location::isAdjacent).findFirst();
  }

  List<TableName> getUnreadableTables() {
    return unreadableTables;
  }

  /** Returns the sinks of other clusters of which the role may read only the published record. */
  List<TableWriter> getHiddenWriters() {
    return hiddenWriters;
  }

  private void addReadableWriters(ShardReader.FoundTable table) throws SQLException {
    // A sink stores its record before its progress, so they are read in the other order.
    Map<String, Progress> progressById = readProgress(table.name());
    Set<String> recordedIds = new HashSet<>();
    for (WriterRows.Row row : new WriterRows(location.connection(), table.name()).readAllRows()) {
      WriterRecord record = row.record();
      boolean hasMoved = !recordedIds.add(record.getSinkId());
      Progress progress = progressById.get(record.getSinkId());
      boolean isRelocated = !isProgressTable(record, table);
      TableWriter writer =
          new TableWriter(
              record,
              /* isRecorded= */ true,
              table,
              isRelocated || (progress == null ? record.getClaimed() : progress.hasCommitted()),
              getState(record, row.isFenced()),
              hasMoved);
      if (!isRelocated) {
        writers.add(writer);
      } else if (knownSinks.getState(record) == TableWriter.State.UNKNOWN) {
        relocatedWriters.add(writer);
      }
    }
    progressById.keySet().removeAll(recordedIds);
    for (KnownSinks.Target target : knownSinks.getTargets()) {
      Progress progress = progressById.get(target.record().getSinkId());
      if (progress != null && isProgressTable(target.record(), table)) {
        addKnownWriter(target, table, progress.hasCommitted(), progress.isFenced());
      }
    }
    for (Progress progress : progressById.values()) {
      if (progress.hasCommitted() && !knownSinks.containsSink(progress.sinkId())) {
        unknownSequenceSums.merge(progress.sinkId(), progress.sequenceSum(), Long::sum);
      }
    }
  }

  /** A copy of a record may be outdated, so it counts only if the original is gone. */
  private void addRelocatedWriters() {
    Set<SinkId> originalIds =
        writers.stream().map(TableWriter::getSinkId).collect(Collectors.toSet());
    relocatedWriters.removeIf(writer -> originalIds.contains(writer.getSinkId()));
    writers.addAll(relocatedWriters);
  }

  private void addUnreadableWriters(ShardReader.FoundTable table) throws SQLException {
    unreadableTables.add(table.name());
    for (WriterRecord record : location.getPublicCatalog().readPublishedRecords(table.name())) {
      if (isProgressTable(record, table)
          && knownSinks.getState(record) == TableWriter.State.UNKNOWN) {
        hiddenWriters.add(
            new TableWriter(
                record,
                /* isRecorded= */ true,
                table,
                /* mayHaveCommitted= */ true,
                TableWriter.State.UNKNOWN,
                /* hasMoved= */ false));
      }
    }
    for (KnownSinks.Target target : knownSinks.getTargets()) {
      WriterRecord record = target.record();
      if (isProgressTable(record, table)
          && (hasTableId(record)
              || record.getTableIdsCount() == 0
              || !target.table().mayEqual(location.table()))) {
        addKnownWriter(target, table, /* mayHaveCommitted= */ true, /* isFenced= */ false);
      }
    }
  }

  /**
   * Adds the sinks whose progress was dropped. Databases from one template share their table ids,
   * so an id counts only beside rows that may be from a log.
   */
  private void addWritersWithoutProgress() throws SQLException {
    Set<SinkId> readableIds =
        writers.stream()
            .filter(writer -> writer.progressTable().isReadable())
            .map(TableWriter::getSinkId)
            .collect(Collectors.toSet());
    writers.removeIf(
        writer -> !writer.progressTable().isReadable() && readableIds.contains(writer.getSinkId()));
    Set<String> foundIds =
        writers.stream().map(writer -> writer.record().getSinkId()).collect(Collectors.toSet());
    for (KnownSinks.Target target : knownSinks.getTargets()) {
      if (!foundIds.contains(target.record().getSinkId())
          && hasTableId(target.record())
          && location.hasVnodeColumn()
          && location.hasRows()) {
        addKnownWriter(
            target,
            new ShardReader.FoundTable(
                location.progressTable(), /* isReadable= */ false, /* isWritable= */ false),
            /* mayHaveCommitted= */ true,
            /* isFenced= */ false);
      }
    }
  }

  private void addKnownWriter(
      KnownSinks.Target target,
      ShardReader.FoundTable table,
      boolean mayHaveCommitted,
      boolean isFenced) {
    WriterRecord record = target.record();
    KnownSinks.Target newest =
        knownSinks.getTargets().stream()
            .filter(other -> other.record().getSinkId().equals(record.getSinkId()))
            .findFirst()
            .orElseThrow();
    writers.add(
        new TableWriter(
            record,
            /* isRecorded= */ false,
            table,
            mayHaveCommitted,
            getState(record, isFenced),
            !newest.table().mayEqual(target.table())));
  }

  private TableWriter.State getState(WriterRecord record, boolean isFenced) {
    return isFenced ? TableWriter.State.FENCED : knownSinks.getState(record);
  }

  private static boolean isProgressTable(WriterRecord record, ShardReader.FoundTable table) {
    return record.getProgressTableName().equalsIgnoreCase(table.name().name());
  }

  private Map<String, Progress> readProgress(TableName table) throws SQLException {
    return new HashMap<>(
        Maps.uniqueIndex(
            Statements.queryRows(
                location.connection(),
                "SELECT sink_id, max(commit_count), min(generation), sum(sequence_sum) FROM %s WHERE end_vnode > start_vnode GROUP BY sink_id"
                    .formatted(table),
                row ->
                    new Progress(
                        row.getString(1),
                        row.getLong(2) > 0,
                        row.getLong(3) >= ProgressFence.FENCED_GENERATION,
                        row.getLong(4))),
            Progress::sinkId));
  }
}
