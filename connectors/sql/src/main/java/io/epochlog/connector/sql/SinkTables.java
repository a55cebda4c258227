package io.epochlog.connector.sql;

import io.epochlog.core.id.SinkId;
import org.jspecify.annotations.Nullable;

/**
 * The tables that a sink's transactions write.
 *
 * @param hasCommittedRows whether the sink had committed any row when its connection opened
 */
public record SinkTables(
    SinkId sinkId,
    TableName target,
    TableName progress,
    @Nullable TableName deadLetters,
    boolean hasCommittedRows) {
  /** Returns the name of the sink's {@code KeyTable}, which exists only if the sink needs it. */
  public TableName getKeyTable() {
    return getKeyTable(sinkId, progress);
  }

  public static TableName getKeyTable(SinkId sinkId, TableName progress) {
    return getPrivateTable("keys", sinkId, progress);
  }

  /** Returns the name of a table that only this sink uses, in the progress table's schema. */
  public TableName getPrivateTable(String purpose) {
    return getPrivateTable(purpose, sinkId, progress);
  }

  private static TableName getPrivateTable(String purpose, SinkId sinkId, TableName progress) {
    return new TableName(
        progress.schema(), "epochlog_" + purpose + "_" + sinkId.toString().replace("-", ""));
  }
}
