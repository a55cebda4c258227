package io.epochlog.connector.sql.registry;

import com.google.common.base.Strings;
import io.epochlog.connector.sql.TableName;
import io.epochlog.core.id.SinkId;
import io.epochlog.rpc.proto.WriterRecord;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/**
 * Lists the partitions of a sink's table in its record, in the first transaction that can write
 * them. A detached partition thus keeps its writers.
 */
public final class PartitionRecorder {
  private final TargetLocation location;
  private final WriterRows rows;
  private final SinkId sinkId;
  private Set<String> recordedIds = Set.of();

  public PartitionRecorder(TargetLocation location, SinkId sinkId) {
    this.location = location;
    this.sinkId = sinkId;
    rows = new WriterRows(location.connection(), location.progressTable());
  }

  static TableName getTable(WriterRecord.Partition partition) {
    return new TableName(partition.getSchemaName(), partition.getTableName());
  }

  /** Runs after a transaction's writes, whose locks keep the written partitions attached. */
  public void recordPartitions(Set<String> partitionIds) throws SQLException {
    if (recordedIds.containsAll(partitionIds)) {
      return;
    }
    if (buildChangedRow(partitionIds).isPresent()) {
      location.reader().lockWriterRecords(location.connection(), location.table());
      WriterRows.Row changed = buildChangedRow(partitionIds).orElse(null);
      if (changed != null) {
        rows.writeRecord(changed.index(), changed.record());
        location.getPublicCatalog().publishRecords(rows.table(), rows::readPublicRecords);
      }
    }
    recordedIds = partitionIds;
  }

  /** Adds {@code partitionIds}, updates the names, and removes the dropped partitions. */
  private Optional<WriterRows.Row> buildChangedRow(Set<String> partitionIds) throws SQLException {
    List<WriterRows.Row> ownRows = rows.readRows(sinkId);
    if (ownRows.isEmpty()) {
      return Optional.empty();
    }
    WriterRows.Row own = ownRows.getFirst();
    Set<String> tableIds = new HashSet<>(partitionIds);
    own.record().getPartitionsList().forEach(partition -> tableIds.add(partition.getTableId()));
    Map<String, TableName> tablesById =
        new TreeMap<>(location.reader().listAllTables(location.connection()));
    tablesById.keySet().retainAll(tableIds);
    Set<TableName> names = new HashSet<>(tablesById.values());

    WriterRecord.Builder record = own.record().toBuilder().clearPartitions();
    own.record().getPartitionsList().stream()
        .filter(partition -> partition.getTableId().isEmpty())
        .filter(partition -> !names.contains(getTable(partition)))
        .forEachOrdered(record::addPartitions);
    tablesById.forEach(
        (tableId, table) ->
            record.addPartitions(
                WriterRecord.Partition.newBuilder()
                    .setTableId(tableId)
                    .setSchemaName(Strings.nullToEmpty(table.schema()))
                    .setTableName(table.name())));
    return Optional.of(new WriterRows.Row(own.index(), record.build(), own.isFenced()))
        .filter(changed -> !changed.equals(own));
  }
}
