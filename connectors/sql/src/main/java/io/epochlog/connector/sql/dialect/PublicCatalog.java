package io.epochlog.connector.sql.dialect;

import io.epochlog.connector.sql.TableName;
import io.epochlog.rpc.proto.WriterRecord;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The facts about tables that every role may read, and that a dump keeps. The defaults are those of
 * a store without roles, whose table ids survive a restore.
 */
public interface PublicCatalog {
  /** Returns the {@code WriterRecord.table_marker} of each table that has one. */
  default Map<TableName, String> readTableMarkers() throws SQLException {
    return Map.of();
  }

  /** Gives {@code table} a marker within the open transaction, if it has none and can get one. */
  default void markTable(TableName table) throws SQLException {}

  /** Publishes which tables the sinks of {@code progressTable} write, if the role may do so. */
  default void publishRecords(TableName progressTable, RecordReader reader) throws SQLException {}

  /** Returns what {@link #publishRecords} has stored. */
  default List<WriterRecord> readPublishedRecords(TableName progressTable) throws SQLException {
    return List.of();
  }

  /** Returns a role that may write both tables, and whose sinks may be unpublished. */
  default Optional<String> findUnpublishedRole(
      TableName progressTable, TableName table, boolean includesSuperusers) throws SQLException {
    return Optional.empty();
  }

  /** Reads the records to publish, while other publications of their progress table wait. */
  interface RecordReader {
    /** Returns records without any field that other roles must not see. */
    List<WriterRecord> readRecords() throws SQLException;
  }
}
