package io.epochlog.connector.sql.dialect;

import io.epochlog.client.connector.ConnectionQuota;
import io.epochlog.client.connector.KeyOrderRule;
import io.epochlog.client.connector.SinkClaim;
import io.epochlog.client.connector.SinkConnection;
import io.epochlog.client.connector.SinkException;
import io.epochlog.client.connector.StoreIdentity;
import io.epochlog.connector.sql.BoundStatement;
import io.epochlog.connector.sql.ColumnMapping;
import io.epochlog.connector.sql.SinkTables;
import io.epochlog.connector.sql.Statements;
import io.epochlog.connector.sql.TableColumn;
import io.epochlog.connector.sql.TableName;
import io.epochlog.connector.sql.progress.ProgressStore;
import io.epochlog.core.id.SinkId;
import io.epochlog.core.schema.ColumnType;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One connection to a database, with everything that differs between databases. */
public interface SqlSession {
  /** The savepoint that precedes each bulk write. */
  String ROWS_SAVEPOINT = "epochlog_rows";

  /**
   * The results of {@link #prepareTransaction}.
   *
   * @param progressRowCount the number of rows that the progress update changed
   */
  record TransactionStart(int progressRowCount, List<TableColumn> columns) {}

  /** A foreign key, with the name that {@code dead_letter_foreign_keys} lists it by. */
  record ForeignKey(String name, boolean isSelfReferencing) {}

  /** The kinds of row error, other than a foreign key's, that a valid row can cause. */
  enum Violation {
    /** A constraint that relates rows of different keys, and so depends on their order. */
    CROSS_KEY,
    /** No partition takes the row yet. */
    MISSING_PARTITION,
    NOT_NULL,
    ROW_SECURITY,
    /** A sequence is exhausted, or returns a value that is in use. */
    SEQUENCE,
    OTHER
  }

  /** Returns the database's location for messages. It holds no secret. */
  String getLocation();

  /** Opens the connection in auto-commit mode, and evicts the claim's predecessors if possible. */
  Connection openConnection() throws SQLException, SinkException;

  /** Opens the connection in a transaction, and changes nothing that its rollback would leave. */
  Connection openTrialConnection() throws SQLException, SinkException;

  /** Returns the NOT NULL columns of {@code table} that no default or trigger can fill. */
  List<String> listRequiredColumns(TableName table) throws SQLException;

  /**
   * Throws {@code REJECTED} for what only the first write of {@code columns} would show. A dry run
   * calls it after {@link #createRowWriter}.
   */
  void verifyFirstWrite(TableName table, List<ColumnMapping> columns)
      throws SQLException, SinkException;

  /** Returns the columns of {@code table} in order, or nothing if the table does not exist. */
  List<TableColumn> describeTable(TableName table) throws SQLException;

  /** Executes {@code sql}, which adds a column to {@code table}, in auto-commit mode. */
  void alterTable(TableName table, String sql) throws SQLException;

  /** Returns the SQL type with which a column of {@code type}, or of its sums, is created. */
  String getTypeName(ColumnType type, boolean isSummed);

  /** Returns the SQL type of a sum of integers that may exceed 64 bits. */
  String getWideSumTypeName();

  /** Returns the SQL type of a mean or a variance of integers or decimals. */
  String getQuotientTypeName();

  /**
   * Returns the keywords of a table constraint on group columns that can be null.
   *
   * @throws SinkException of kind {@code REJECTED} if the database has none
   */
  String getNullableKeyConstraint() throws SQLException, SinkException;

  /**
   * Creates the writer of the sink's mode.
   *
   * @param rules null unless the connection checks key order
   * @throws SinkException of kind {@code REJECTED} if the table does not suit the columns
   */
  RowWriter createRowWriter(
      SinkTables tables, List<ColumnMapping> columns, @Nullable Supplier<KeyOrderRule> rules)
      throws SQLException, SinkException;

  /** Creates the probe of that writer's table, in mode upsert. Runs in auto-commit mode. */
  KeyProbe createKeyProbe(List<ColumnMapping> keyColumns) throws SQLException, SinkException;

  /**
   * Is present if that writer checks key order, and each row of its table is one key of the log.
   */
  Optional<PositionColumns> findPositionColumns();

  /** Is present if the table of a keyed mode has position columns, whoever checks them. */
  Optional<PositionColumns> findPositionReader();

  /** Creates the access to the position table {@code name}, without I/O. */
  PositionTable createPositionTable(TableName name);

  /** Streams the rows of a query that may be slow. It takes no lock that a writer waits for. */
  void visitAllRows(String sql, Statements.RowVisitor visitor) throws SQLException;

  /**
   * Returns whether the table of {@link #createRowWriter} treats different keys of the log as
   * equal.
   */
  boolean mergesKeys();

  /** Returns whether that table stores some values of the column at {@code columnIndex} as null. */
  default boolean mayStoreValueAsNull(int columnIndex) {
    return false;
  }

  /**
   * Returns whether a unique, exclusion or foreign key constraint of that table relates the rows of
   * different keys.
   */
  boolean hasCrossKeyConstraint();

  /** Implements {@link SinkConnection#hasLockConflicts}. */
  default boolean hasLockConflicts() throws SQLException {
    return false;
  }

  /** Implements {@link SinkConnection#setRecordedStore}. */
  default void setRecordedStore(StoreIdentity store) {}

  /** Implements {@link SinkConnection#setRewindRequested}. */
  default void setRewindRequested() {}

  /** Implements {@link SinkConnection#identifyStore}. The tables need not exist. */
  default StoreIdentity identifyStore(TableName table, TableName progressTable)
      throws SQLException {
    return StoreIdentity.UNKNOWN;
  }

  /**
   * Returns whether a new connection would or might reach another server, which has replaced this
   * one.
   */
  default boolean hasOtherPrimary() {
    return false;
  }

  /** Implements {@link SinkConnection#isFailoverSuspected}. */
  default boolean isFailoverSuspected() {
    return false;
  }

  /** Implements {@link SinkConnection#setWaitListener}. */
  default void setWaitListener(Consumer<String> listener) {}

  /** Does periodic maintenance. Called between transactions, also while the sink gets no rows. */
  default void maintainTables() throws SQLException {}

  /** Implements {@link SinkConnection#hasUnreachableHost}. */
  default boolean hasUnreachableHost() {
    return false;
  }

  /**
   * Returns whether rows may have been written to {@code table}. Only a database with standbys
   * needs it.
   */
  default boolean mayHaveRows(TableName table) throws SQLException {
    return false;
  }

  /** Implements {@link SinkConnection#readConnectionQuota}. */
  default Optional<ConnectionQuota> readConnectionQuota() throws SQLException {
    return Optional.empty();
  }

  /** Creates the store of the claim's progress. */
  ProgressStore createProgressStore(TableName table, SinkClaim claim);

  /**
   * Opens a transaction that writes rows to {@code table}, and leaves auto-commit off. It executes
   * {@code progressUpdate}, keeps the table's columns from changing, and sets {@link
   * #ROWS_SAVEPOINT}.
   */
  TransactionStart prepareTransaction(TableName table, BoundStatement progressUpdate)
      throws SQLException;

  /** Runs after each insert into the dead-letter table. */
  default void recordDeadLetter() {}

  /** Returns what follows the column list of a created target table. */
  default String getStorageClause() {
    return "";
  }

  /** Returns the statement with which a published table without a primary key takes updates. */
  default Optional<String> buildReplicaIdentitySql(TableName table) {
    return Optional.empty();
  }

  /** Runs before each commit of rows, and throws if their tables have become unsuitable. */
  default void prepareCommit() throws SQLException {}

  /** Returns the table ids of the target's partitions, as of the last {@link #prepareCommit}. */
  default Set<String> listPartitionIds() {
    return Set.of();
  }

  /** Runs after each commit, and throws if the commit may not be durable. */
  default void verifyCommit() throws SQLException {}

  /** Returns whether the values of a row caused {@code error}, so that a retry cannot succeed. */
  boolean isRowError(SQLException error);

  /** Classifies a row error, after its statement has been rolled back. */
  Violation classifyViolation(SQLException error) throws SQLException;

  /** Returns the foreign keys that caused a single row's error, after its rollback. */
  List<ForeignKey> listViolatedForeignKeys(SQLException error) throws SQLException;

  /**
   * Is present if a row error may end the whole transaction, so that rows are written one by one.
   */
  default Optional<RolledBackRows> findRolledBackRows() {
    return Optional.empty();
  }

  /**
   * Switches the database's timeout within the open transaction, around a statement that cannot be
   * split.
   */
  default void setStatementTimeoutEnabled(boolean isEnabled) throws SQLException {}

  /** Returns whether the database's encoding has every character. */
  default boolean storesUnicode() throws SQLException {
    return true;
  }

  /** Returns whether the database has canceled a statement, which may succeed with fewer rows. */
  default boolean isStatementTimeout(SQLException error) {
    return false;
  }

  /** Returns whether the client has closed the connection because a statement took too long. */
  default boolean isNetworkTimeout(SQLException error) {
    return false;
  }

  /** Returns the limit for a new connection. It must outlast one that ends in a network timeout. */
  default StatementLimit getStatementLimit() {
    return new StatementLimit();
  }

  /** Returns the kind and the reason of {@code error}, with no row value in it or in its causes. */
  SinkException translateError(SQLException error);

  /** Implements {@link SinkConnection#abort}. */
  void abort();

  /** Ends the sessions of a sink that no longer exists, so that they keep no lock. */
  default void evictSink(SinkId sinkId) throws SQLException {}

  /** Returns the process ids of the sessions that any reader of a sink has in this database. */
  default List<Integer> listSessionIds(SinkId sinkId) throws SQLException {
    return List.of();
  }

  /** Renames a key table within the open transaction. Both names have a schema. */
  void renameKeyTable(TableName source, TableName target) throws SQLException;

  /** Returns the reader of this type of database. */
  ShardReader getShardReader();

  /** Throws {@code REJECTED} if the sink of {@code tables} has found committed rows missing. */
  default void verifyInheritedProgress(SinkTables tables) throws SQLException, SinkException {}
}
