package io.epochlog.connector.sql.registry;

import io.epochlog.connector.sql.TableName;
import io.epochlog.rpc.proto.WriterRecord;
import java.sql.SQLException;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Finds the table of a record whose table id no longer applies. If the progress table has another
 * id too, both were restored. The table's marker then identifies it, and without one only its name,
 * which a rename may have given to another table.
 */
public final class TableIdentities {
  private final TargetLocation location;
  private final Map<TableName, List<String>> idsByProgressTable = new HashMap<>();
  private @Nullable Map<TableName, String> markersByTable;

  public TableIdentities(TargetLocation location) {
    this.location = location;
  }

  /** Returns whether the marker or the name in {@code record} leads to {@code table}. */
  public boolean matchesWithoutId(WriterRecord record, TableName progressTable, TableName table)
      throws SQLException {
    TableName recordedName = WriterRows.getTable(record, progressTable);
    if (!isRestored(record, progressTable)) {
      return record.getTableIdsCount() == 0 && recordedName.equals(table);
    }
    String marker = record.getTableMarker();
    if (!hasMarkedTable(record)) {
      return recordedName.equals(table) && (marker.isEmpty() || readMarker(table).isEmpty());
    }
    // A restored copy has the marker too.
    return readMarker(recordedName).equals(marker)
        ? recordedName.equals(table)
        : readMarker(table).equals(marker);
  }

  /** Returns whether a restore has left no proof of which table has the rows of {@code record}. */
  public boolean isAmbiguous(WriterRecord record, TableName progressTable) throws SQLException {
    return record.getMatchedByName()
        || (isRestored(record, progressTable) && !hasMarkedTable(record));
  }

  /** Returns the partitions of {@code record}, without the ids that a restore has invalidated. */
  public List<WriterRecord.Partition> listPartitions(WriterRecord record, TableName progressTable)
      throws SQLException {
    return !isRestored(record, progressTable)
        ? record.getPartitionsList()
        : record.getPartitionsList().stream()
            .map(partition -> partition.toBuilder().clearTableId().build())
            .toList();
  }

  /** Returns an empty string if {@code table} has no marker. */
  public String readMarker(TableName table) throws SQLException {
    return readMarkers().getOrDefault(table, "");
  }

  boolean isRestored(WriterRecord record, TableName progressTable) throws SQLException {
    if (record.getTableIdsCount() == 0 || record.getProgressTableIdsCount() == 0) {
      return false;
    }
    List<String> progressTableIds = idsByProgressTable.get(progressTable);
    if (progressTableIds == null) {
      progressTableIds = location.listTableIds(progressTable);
      idsByProgressTable.put(progressTable, progressTableIds);
    }
    return Collections.disjoint(record.getProgressTableIdsList(), progressTableIds);
  }

  private boolean hasMarkedTable(WriterRecord record) throws SQLException {
    return readMarkers().containsValue(record.getTableMarker());
  }

  private Map<TableName, String> readMarkers() throws SQLException {
    if (markersByTable == null) {
      markersByTable = location.getPublicCatalog().readTableMarkers();
    }
    return markersByTable;
  }
}
