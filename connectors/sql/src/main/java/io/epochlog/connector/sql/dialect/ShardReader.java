package io.epochlog.connector.sql.dialect;

import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.SinkException;
import io.epochlog.client.connector.TargetHistory;
import io.epochlog.connector.sql.Statements;
import io.epochlog.connector.sql.TableColumn;
import io.epochlog.connector.sql.TableName;
import io.epochlog.connector.sql.window.WindowDialect;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Reads the catalog and the tables of one sink's shards, and creates no table there. */
public interface ShardReader {
  /** A table, with its schema, and the role's privileges on it. */
  record FoundTable(TableName name, boolean isReadable, boolean isWritable) {}

  /** Opens a connection in auto-commit mode, unless the shard's database does not exist. */
  Optional<Connection> openConnection(int shardIndex) throws SQLException, SinkException;

  /** Is {@link #openConnection}, but first creates a missing database if a claim would. */
  default Connection openOrCreateDatabase(int shardIndex) throws SQLException, SinkException {
    return openConnection(shardIndex)
        .orElseThrow(() -> new SQLException("its database is missing"));
  }

  /** Returns a reader with the addresses and the user of another sink of this type. */
  ShardReader createReader(ConnectorOptions sinkOptions);

  /** Returns a text that is equal for two open connections only if they reach one database. */
  String identifyDatabase(Connection connection) throws SQLException;

  /** Returns the SQL of windows and expiry for this type of database. */
  WindowDialect getWindowDialect();

  /** Returns no column if {@code table} is missing. */
  List<TableColumn> describeTable(Connection connection, TableName table) throws SQLException;

  /** Returns {@code table} with the schema in which it is found, or would be created. */
  TableName qualifyName(Connection connection, TableName table) throws SQLException;

  /** Returns the tables called {@code name} in all schemas. */
  List<FoundTable> findTables(Connection connection, String name) throws SQLException;

  /** Returns {@code ownTable} if it exists, and the other progress tables of all schemas. */
  List<FoundTable> listProgressTables(Connection connection, TableName ownTable)
      throws SQLException;

  /** Implements {@link TargetHistory#tableIds}. A missing table has none. */
  List<String> listTableIds(Connection connection, TableName table) throws SQLException;

  /** Returns the partitions of {@code table}, and the tables of which it is one, by table id. */
  default Map<String, TableName> findOverlappingTables(Connection connection, TableName table)
      throws SQLException {
    return Map.of();
  }

  /** Returns every table by its id, if the store supports partitions. */
  default Map<String, TableName> listAllTables(Connection connection) throws SQLException {
    return Map.of();
  }

  /** Returns whether a sink has left a marker on {@code table}, which outlasts its progress. */
  default boolean hasSinkMarker(Connection connection, TableName table) throws SQLException {
    return getPublicCatalog(connection).readTableMarkers().containsKey(table);
  }

  /** Returns the catalog of the shard of {@code connection}. */
  default PublicCatalog getPublicCatalog(Connection connection) {
    return new PublicCatalog() {};
  }

  /** Excludes other changes of the records of {@code table} until the open transaction ends. */
  default void lockWriterRecords(Connection connection, TableName table) throws SQLException {}

  /** Returns whether a trigger or a rule of an existing table may have written rows elsewhere. */
  boolean mayRedirectRows(Connection connection, TableName table) throws SQLException;

  /** Returns whether an existing table has a row, or may have one that the role does not see. */
  default boolean mayHaveRows(Connection connection, TableName table) throws SQLException {
    return Statements.hasRow(connection, "SELECT 1 FROM " + table);
  }

  /** Returns whether the role may not read all rows of an existing table. */
  default boolean hidesRows(Connection connection, TableName table) throws SQLException {
    return false;
  }

  /** Returns {@code table}, or its lower-case spelling if only that exists. */
  default TableName resolveName(Connection connection, TableName table) throws SQLException {
    TableName lowerCase = table.toLowerCase();
    return !lowerCase.equals(table)
            && describeTable(connection, table).isEmpty()
            && !describeTable(connection, lowerCase).isEmpty()
        ? lowerCase
        : table;
  }

  /** Returns whether {@code table} exists, even in a schema that the role may not use. */
  default boolean isListed(Connection connection, TableName table) throws SQLException {
    return findTables(connection, table.name()).stream()
        .anyMatch(found -> found.name().mayEqual(table));
  }
}
