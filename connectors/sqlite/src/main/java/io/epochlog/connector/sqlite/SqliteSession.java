package io.epochlog.connector.sqlite;

import static java.util.Objects.requireNonNull;

import io.epochlog.client.connector.KeyOrderRule;
import io.epochlog.client.connector.SinkClaim;
import io.epochlog.client.connector.SinkException;
import io.epochlog.client.connector.StoreIdentity;
import io.epochlog.connector.sql.BoundStatement;
import io.epochlog.connector.sql.ColumnMapping;
import io.epochlog.connector.sql.RowBuffer;
import io.epochlog.connector.sql.SinkTables;
import io.epochlog.connector.sql.SqlSinkOptions;
import io.epochlog.connector.sql.Statements;
import io.epochlog.connector.sql.TableColumn;
import io.epochlog.connector.sql.TableName;
import io.epochlog.connector.sql.WriteMode;
import io.epochlog.connector.sql.dialect.DatabaseFile;
import io.epochlog.connector.sql.dialect.KeyProbe;
import io.epochlog.connector.sql.dialect.PositionColumns;
import io.epochlog.connector.sql.dialect.PositionTable;
import io.epochlog.connector.sql.dialect.RolledBackRows;
import io.epochlog.connector.sql.dialect.RowWriter;
import io.epochlog.connector.sql.dialect.ShardReader;
import io.epochlog.connector.sql.dialect.SqlSession;
import io.epochlog.connector.sql.dialect.SqlSession.Violation;
import io.epochlog.connector.sql.progress.ProgressStore;
import io.epochlog.connector.sql.write.TableCatalog;
import io.epochlog.core.schema.ColumnType;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLDataException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.sqlite.BusyHandler;
import org.sqlite.SQLiteConfig;
import org.sqlite.SQLiteErrorCode;
import org.sqlite.SQLiteException;
import org.sqlite.SQLiteOpenMode;

/** A connection to one SQLite file, in write-ahead mode with a sync on every commit. */
final class SqliteSession implements SqlSession {
  private static final long LOCK_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  private final List<Path> files;
  private final Path file;
  private final SinkClaim claim;
  private final SqlSinkOptions options;
  private final Duration lockTimeout;
  private final boolean marksTables;
  private final RolledBackRows rolledBackRows;
  private volatile boolean aborted;
  private volatile @Nullable Connection connection;
  private @Nullable DatabaseFile openedFile;
  private @Nullable StatementCache statements;
  private @Nullable SqliteTable targetTable;
  private @Nullable TableMarkers markers;
  private @Nullable SqliteRowWriter rowWriter;
  private boolean mergesKeys;
  private boolean hasCrossKeyConstraint;
  private List<TableColumn> targetColumns = List.of();
  private long describedSchemaVersion = Long.MIN_VALUE;

  SqliteSession(
      List<Path> files,
      SinkClaim claim,
      SqlSinkOptions options,
      Duration lockTimeout,
      boolean marksTables,
      RolledBackRows rolledBackRows) {
    this.rolledBackRows = rolledBackRows;
    this.marksTables = marksTables;
    this.files = files;
    this.claim = claim;
    file = files.get(claim.shardIndex());
    this.options = options;
    this.lockTimeout = lockTimeout;
  }

  @Override
  public String getLocation() {
    return "SQLite database " + file;
  }

  @Override
  public Connection openConnection() throws SQLException {
    checkNotAborted();
    SqliteShardReader.createParentDirectory(file);
    SQLiteConfig config = new SQLiteConfig();
    config.setTransactionMode(SQLiteConfig.TransactionMode.IMMEDIATE);
    config.setGetGeneratedKeys(false);
    Connection opened = config.createConnection("jdbc:sqlite:" + file);
    try {
      BusyHandler.setHandler(opened, new LockWaiter());
      // The page size applies only to a new file. Larger pages need fewer system calls.
      Statements.executeSql(opened, "PRAGMA page_size = 16384");
      // 16 MiB, which holds the hot pages of a keyed table.
      Statements.executeSql(opened, "PRAGMA cache_size = -16384");
      enableWriteAheadLog(opened);
      // As FULL in WAL mode, and durable with a rollback journal too, if the file cannot use WAL.
      Statements.executeSql(opened, "PRAGMA synchronous = EXTRA");
      Statements.executeSql(opened, "PRAGMA fullfsync = ON");
      // SQLite ignores foreign keys unless each connection asks for them.
      Statements.executeSql(opened, "PRAGMA foreign_keys = ON");
      openedFile = new DatabaseFile(file);
    } catch (SQLException e) {
      opened.close();
      throw e;
    }
    statements = new StatementCache(opened);
    connection = opened;
    return opened;
  }

  /** Leaves the journal mode, whose change no rollback undoes. */
  @Override
  public Connection openTrialConnection() throws SQLException {
    SQLiteConfig config = new SQLiteConfig();
    config.resetOpenMode(SQLiteOpenMode.CREATE);
    config.enforceForeignKeys(true);
    config.setTransactionMode(SQLiteConfig.TransactionMode.IMMEDIATE);
    Connection opened = config.createConnection("jdbc:sqlite:" + file);
    try {
      opened.setAutoCommit(false);
    } catch (SQLException e) {
      opened.close();
      throw e;
    }
    connection = opened;
    return opened;
  }

  @Override
  public void verifyFirstWrite(TableName table, List<ColumnMapping> columns)
      throws SQLException, SinkException {
    requireNonNull(targetTable).verifyStrictTypes(requireNonNull(connection), columns);
  }

  @Override
  public List<String> listRequiredColumns(TableName table) throws SQLException {
    SqliteTable definition = SqliteTable.readTable(requireNonNull(connection), table);
    String sql = "SELECT name FROM pragma_table_info(?) WHERE \"notnull\" AND dflt_value IS NULL";
    return Statements.queryRows(connection, sql, row -> row.getString(1), table.name()).stream()
        .filter(
            name -> !definition.hasBeforeInsertTrigger() && !name.equals(definition.rowIdColumn()))
        .toList();
  }

  /**
   * The change of mode upgrades a read lock. If two connections do that at once, SQLite fails one
   * without calling its busy handler, because waiting would deadlock.
   */
  private void enableWriteAheadLog(Connection opened) throws SQLException {
    long startNanos = System.nanoTime();
    while (true) {
      try {
        Statements.executeSql(opened, "PRAGMA journal_mode = WAL");
        return;
      } catch (SQLException e) {
        if (getPrimaryCode(e) != SQLiteErrorCode.SQLITE_BUSY
            || !waitForLock(System.nanoTime() - startNanos)) {
          throw e;
        }
      }
    }
  }

  /** Pauses before another attempt at a lock; returns false after the timeout or an abort. */
  private boolean waitForLock(long elapsedNanos) {
    if (aborted || elapsedNanos >= lockTimeout.toNanos()) {
      return false;
    }
    LockSupport.parkNanos(LOCK_POLL_NANOS);
    return true;
  }

  @Override
  public List<TableColumn> describeTable(TableName table) throws SQLException {
    return SqliteTable.readColumns(requireNonNull(connection), table);
  }

  @Override
  public void alterTable(TableName table, String sql) throws SQLException {
    Statements.executeSql(requireNonNull(connection), sql);
  }

  @Override
  public void renameKeyTable(TableName source, TableName target) throws SQLException {
    alterTable(
        source,
        "ALTER TABLE %s RENAME TO %s".formatted(source, TableName.quoteIdentifier(target.name())));
  }

  /** A transaction excludes every other writer of the file. */
  @Override
  public boolean hasLockConflicts() {
    return true;
  }

  @Override
  public ShardReader getShardReader() {
    return new SqliteShardReader(files);
  }

  @Override
  public String getTypeName(ColumnType type, boolean isSummed) {
    return switch (type.kind()) {
      case BOOLEAN, INT8, INT16, INT32, INT64 -> "INTEGER";
      // Without an affinity, the column can keep a sum that no REAL holds.
      case FLOAT32, FLOAT64 -> isSummed ? getWideSumTypeName() : "REAL";
      case BYTES -> "BLOB";
      // A numeric affinity would round a decimal to binary floating point.
      case DECIMAL, STRING, UUID, DATE, TIMESTAMP, JSON -> "TEXT";
    };
  }

  @Override
  public String getWideSumTypeName() {
    return "";
  }

  @Override
  public String getQuotientTypeName() {
    return "REAL";
  }

  /** The index admits equal keys with a null, but the only writer inserts no key that exists. */
  @Override
  public String getNullableKeyConstraint() {
    return "UNIQUE";
  }

  @Override
  public RowWriter createRowWriter(
      SinkTables tables, List<ColumnMapping> columns, @Nullable Supplier<KeyOrderRule> rules)
      throws SQLException, SinkException {
    Connection opened = requireNonNull(connection);
    targetTable = SqliteTable.readTable(opened, tables.target());
    markers = new TableMarkers(opened, tables, claim, marksTables);
    hasCrossKeyConstraint =
        targetTable.hasCrossKeyConstraint(
            opened,
            ColumnMapping.listTargetNames(options.listKeyColumns(columns)),
            ColumnMapping.listTargetNames(columns.subList(0, options.schema().getColumnCount())));
    rowWriter =
        new SqliteRowWriter(
            opened,
            targetTable,
            columns,
            options,
            rules != null && !options.keyOrder().hasVersion());
    RowWriter writer =
        options.mode() == WriteMode.APPEND
            ? rowWriter
            : orderKeys(rowWriter, tables, options.listKeyColumns(columns), rules);
    RowWriter abortableWriter =
        new RowWriter() {
          @Override
          public void writeRows(RowBuffer rows, int[] rowIndexes) throws SQLException {
            checkNotAborted();
            writer.writeRows(rows, rowIndexes);
          }

          @Override
          public Optional<RowWriter> findFallback(SQLException error) {
            return writer.findFallback(error);
          }
        };
    return new ForeignKeyTracer(opened, abortableWriter);
  }

  /** Only a collation merges keys: {@link SqliteValues} refuses what an affinity would alter. */
  private RowWriter orderKeys(
      RowWriter writer,
      SinkTables tables,
      List<ColumnMapping> keyColumns,
      @Nullable Supplier<KeyOrderRule> rules)
      throws SQLException, SinkException {
    List<String> collations = requireNonNull(targetTable).getKeyCollations(keyColumns);
    List<ColumnMapping> inexactColumns =
        IntStream.range(0, keyColumns.size())
            .filter(index -> !collations.get(index).equals(SqliteTable.BINARY_COLLATION))
            .mapToObj(keyColumns::get)
            .filter(column -> column.source().type().isVariableWidth())
            .toList();
    mergesKeys = options.mergesKeys(inexactColumns);
    if (!options.needsKeyTable(inexactColumns, claim)) {
      return writer;
    }
    Connection opened = requireNonNull(connection);
    TableCatalog catalog = new TableCatalog(this, opened, options);
    return new SqliteKeyTable(opened, catalog, tables.getKeyTable(), keyColumns, collations)
        .createOrderingWriter(
            writer, options, claim, describeTable(tables.getKeyTable()), rules, mergesKeys);
  }

  @Override
  public KeyProbe createKeyProbe(List<ColumnMapping> keyColumns) {
    return new SqliteKeyProbe(keyColumns);
  }

  @Override
  public Optional<PositionColumns> findPositionColumns() {
    return requireNonNull(rowWriter).findPositionColumns().filter(_ -> !mergesKeys);
  }

  @Override
  public Optional<PositionColumns> findPositionReader() {
    return requireNonNull(rowWriter).findPositionReader();
  }

  @Override
  public PositionTable createPositionTable(TableName name) {
    return new SqlitePositionTable(requireNonNull(connection), name);
  }

  @Override
  public void visitAllRows(String sql, Statements.RowVisitor visitor) throws SQLException {
    Statements.visitRows(requireNonNull(connection), sql, visitor);
  }

  @Override
  public boolean mayHaveRows(TableName table) throws SQLException {
    String sql = "SELECT 1 FROM " + table + " LIMIT 1";
    return !describeTable(table).isEmpty()
        && !Statements.queryRows(requireNonNull(connection), sql, row -> row.getInt(1)).isEmpty();
  }

  @Override
  public boolean mergesKeys() {
    return mergesKeys;
  }

  @Override
  public boolean hasCrossKeyConstraint() {
    return hasCrossKeyConstraint;
  }

  @Override
  public ProgressStore createProgressStore(TableName table, SinkClaim claim) {
    // The first claim of a vnode adds its starting sequence to the sum that a marker holds.
    return new ProgressStore(requireNonNull(connection), table, claim) {
      @Override
      protected void lockOverlappingRows() throws SQLException {
        requireNonNull(markers).verifyTables();
      }

      @Override
      protected void prepareClaimCommit() throws SQLException {
        requireNonNull(markers).renewMarkers();
      }
    };
  }

  @Override
  public TransactionStart prepareTransaction(TableName table, BoundStatement progressUpdate)
      throws SQLException {
    checkNotAborted();
    verifyCommit();
    Connection opened = requireNonNull(connection);
    opened.setAutoCommit(false);

    if (readSchemaVersion() != describedSchemaVersion) {
      requireNonNull(markers).verifyTables();
      if (!SqliteTable.readTable(opened, table).equals(targetTable)) {
        throw new SQLException("the definition of table " + table + " has changed");
      }
      requireNonNull(rowWriter).prepareStatements();
      targetColumns = describeTable(table);
    }
    PreparedStatement update = requireNonNull(statements).getStatement(progressUpdate.sql());
    Statements.bindParameters(update, progressUpdate.parameters().toArray());
    int progressRowCount = update.executeUpdate();
    statements.getStatement("SAVEPOINT " + ROWS_SAVEPOINT).execute();
    return new TransactionStart(progressRowCount, targetColumns);
  }

  @Override
  public void prepareCommit() throws SQLException {
    requireNonNull(markers).renewMarkers();
    describedSchemaVersion = readSchemaVersion();
    rolledBackRows.clearRows();
  }

  private long readSchemaVersion() throws SQLException {
    try (ResultSet version =
        requireNonNull(statements).getStatement("PRAGMA schema_version").executeQuery()) {
      version.next();
      return version.getLong(1);
    }
  }

  /** Follows each read of the progress, which must not confirm the rows of a replaced file. */
  @Override
  public StoreIdentity identifyStore(TableName table, TableName progressTable) throws SQLException {
    requireNonNull(openedFile).verifyIdentity();
    return markers == null ? StoreIdentity.UNKNOWN : markers.identifyTables();
  }

  @Override
  public void verifyCommit() throws SQLException {
    requireNonNull(openedFile).verifyIdentity();
  }

  @Override
  public boolean isRowError(SQLException error) {
    return error instanceof SQLDataException
        || switch (getPrimaryCode(error)) {
          case SQLITE_CONSTRAINT, SQLITE_MISMATCH, SQLITE_TOOBIG -> true;
          default -> false;
        };
  }

  @Override
  public Violation classifyViolation(SQLException error) throws SQLException {
    if (!(error instanceof SQLiteException failure)) {
      return Violation.OTHER;
    }
    return switch (failure.getResultCode()) {
      case SQLITE_CONSTRAINT_UNIQUE, SQLITE_CONSTRAINT_PRIMARYKEY ->
          hasCrossKeyConstraint && options.mode() != WriteMode.APPEND
              ? Violation.CROSS_KEY
              : Violation.OTHER;
      case SQLITE_CONSTRAINT_NOTNULL -> Violation.NOT_NULL;
      default -> Violation.OTHER;
    };
  }

  @Override
  public List<ForeignKey> listViolatedForeignKeys(SQLException error) {
    return error instanceof ForeignKeyTracer.ViolationException violation
        ? violation.getForeignKeys()
        : List.of();
  }

  @Override
  public Optional<RolledBackRows> findRolledBackRows() {
    return targetTable != null && targetTable.mayRollBack()
        ? Optional.of(rolledBackRows)
        : Optional.empty();
  }

  @Override
  public SinkException translateError(SQLException error) {
    SQLiteErrorCode code = getPrimaryCode(error);
    if (code == SQLiteErrorCode.SQLITE_BUSY && !aborted) {
      return new SinkException(
          SinkException.Kind.RETRYABLE,
          "database is locked by another connection; the sink resumes when that transaction ends",
          error);
    }
    if (error instanceof SQLiteException failure
        && failure.getResultCode() == SQLiteErrorCode.SQLITE_CONSTRAINT_TRIGGER) {
      // The message of RAISE may quote the row.
      return new SinkException(
          SinkException.Kind.REJECTED,
          "a trigger, or a FOREIGN KEY with RESTRICT, has raised an error",
          null);
    }
    boolean permanent =
        isRowError(error)
            || code == SQLiteErrorCode.SQLITE_ERROR
            || code == SQLiteErrorCode.SQLITE_NOTADB;
    return new SinkException(
        permanent ? SinkException.Kind.REJECTED : SinkException.Kind.RETRYABLE,
        String.valueOf(error.getMessage()),
        isRowError(error) ? null : error);
  }

  /** Also closes the connection, so that a call which is abandoned does not keep the write lock. */
  @Override
  public void abort() {
    aborted = true;
    Connection opened = connection;
    try {
      if (opened != null) {
        opened.close();
      }
    } catch (SQLException e) {
      throw new IllegalStateException("cannot close " + getLocation(), e);
    }
  }

  private void checkNotAborted() throws SQLException {
    if (aborted) {
      throw new SQLException("the connection was aborted");
    }
  }

  private static SQLiteErrorCode getPrimaryCode(SQLException error) {
    return SQLiteErrorCode.getErrorCode(error.getErrorCode() & 0xff);
  }

  /** Waits for a lock until the timeout or an abort; SQLite's own timeout cannot be interrupted. */
  private final class LockWaiter extends BusyHandler {
    @Override
    protected int callback(int attemptCount) {
      return waitForLock(attemptCount * LOCK_POLL_NANOS) ? 1 : 0;
    }
  }
}
