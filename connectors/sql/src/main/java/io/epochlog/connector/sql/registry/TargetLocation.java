package io.epochlog.connector.sql.registry;

import io.epochlog.client.connector.SinkClaim;
import io.epochlog.client.connector.SinkException;
import io.epochlog.connector.sql.SqlSinkOptions;
import io.epochlog.connector.sql.TableName;
import io.epochlog.connector.sql.dialect.PublicCatalog;
import io.epochlog.connector.sql.dialect.ShardReader;
import io.epochlog.connector.sql.progress.ProgressStore;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A sink's table and its progress table in one shard, each with its schema. Both may be missing.
 */
public record TargetLocation(
    ShardReader reader, Connection connection, TableName table, TableName progressTable) {
  public static final String VNODE_COLUMN_NAME = "_vnode";

  public static TargetLocation resolveLocation(
      ShardReader reader, Connection connection, SqlSinkOptions options) throws SQLException {
    return resolveLocation(reader, connection, options.table(), options.progressTable());
  }

  /** Resolves the values of the options {@code table} and {@code progress_table}. */
  public static TargetLocation resolveLocation(
      ShardReader reader,
      Connection connection,
      TableName tableOption,
      @Nullable TableName progressTableOption)
      throws SQLException {
    TableName table = reader.resolveName(connection, tableOption);
    TableName progressTable =
        progressTableOption == null
            ? new TableName(table.schema(), ProgressStore.DEFAULT_TABLE_NAME)
            : reader.resolveName(connection, progressTableOption);
    return new TargetLocation(
        reader,
        connection,
        reader.qualifyName(connection, table),
        reader.qualifyName(connection, progressTable));
  }

  public boolean hasTable(TableName name) throws SQLException {
    return !reader.describeTable(connection, name).isEmpty();
  }

  /** Is {@link #hasTable} for a schema that the role may not use. */
  public boolean isListed(TableName name) throws SQLException {
    return reader.isListed(connection, name);
  }

  public List<String> listTableIds(TableName name) throws SQLException {
    return reader.listTableIds(connection, name);
  }

  public List<ShardReader.FoundTable> listProgressTables() throws SQLException {
    return reader.listProgressTables(connection, progressTable);
  }

  public PublicCatalog getPublicCatalog() {
    return reader.getPublicCatalog(connection);
  }

  /** Opens a transaction that excludes other changes of the table's records. */
  public void beginRecordTransaction() throws SQLException {
    connection.setAutoCommit(false);
    reader.lockWriterRecords(connection, table);
  }

  public SinkException createChangedWritersError() {
    return new SinkException(
        SinkException.Kind.RETRYABLE,
        "the writers of table %s changed during the claim".formatted(table),
        null);
  }

  public boolean hasProgress(SinkClaim claim) throws SQLException {
    return hasTable(progressTable)
        && new ProgressStore(connection, progressTable, claim).readHistory().isPresent();
  }

  public boolean hasCommittedRows(SinkClaim claim) throws SQLException {
    return new ProgressStore(connection, progressTable, claim)
        .readHistory()
        .filter(ProgressStore.History::hasCommittedRows)
        .isPresent();
  }

  public boolean hasRows() throws SQLException {
    return hasTable(table) && reader.mayHaveRows(connection, table);
  }

  /** Returns whether it is certain that no row that was written to the table remains anywhere. */
  public boolean isEmpty() throws SQLException {
    return !hasTable(table)
        || !(reader.mayRedirectRows(connection, table) || reader.mayHaveRows(connection, table));
  }

  public boolean hasVnodeColumn() throws SQLException {
    return reader.describeTable(connection, table).stream()
        .anyMatch(column -> column.name().equals(VNODE_COLUMN_NAME));
  }

  /** Returns whether {@code other} is the progress table, or is in the schema of the table. */
  public boolean isAdjacent(TableName other) {
    return other.equals(progressTable) || Objects.equals(other.schema(), table.schema());
  }
}
