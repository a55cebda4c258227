package io.epochlog.connector.postgres;

import static java.util.Objects.requireNonNull;

import io.epochlog.client.connector.ConnectionQuota;
import io.epochlog.client.connector.KeyOrderRule;
import io.epochlog.client.connector.SinkClaim;
import io.epochlog.client.connector.SinkException;
import io.epochlog.client.connector.StoreIdentity;
import io.epochlog.connector.postgres.connection.ConnectionMonitor;
import io.epochlog.connector.postgres.connection.PoolerCheck;
import io.epochlog.connector.postgres.connection.PostgresConnections;
import io.epochlog.connector.postgres.connection.PostgresOptions;
import io.epochlog.connector.postgres.connection.PrimaryServer;
import io.epochlog.connector.postgres.connection.SessionDefaults;
import io.epochlog.connector.postgres.connection.SessionName;
import io.epochlog.connector.postgres.connection.ShardHosts;
import io.epochlog.connector.postgres.connection.StoreIdentifier;
import io.epochlog.connector.postgres.copy.CopyChannel;
import io.epochlog.connector.postgres.copy.PostgresType;
import io.epochlog.connector.postgres.copy.RowLoader;
import io.epochlog.connector.postgres.socket.AbortableSocketFactory;
import io.epochlog.connector.postgres.socket.SocketGuard;
import io.epochlog.connector.postgres.socket.TrackedSocket;
import io.epochlog.connector.postgres.table.EmptyTableCheck;
import io.epochlog.connector.postgres.table.FirstWriteCheck;
import io.epochlog.connector.postgres.table.Relation;
import io.epochlog.connector.postgres.table.ServerErrors;
import io.epochlog.connector.postgres.table.TableGuard;
import io.epochlog.connector.postgres.table.TemporaryTables;
import io.epochlog.connector.postgres.table.TransactionPrologue;
import io.epochlog.connector.postgres.table.UniqueKey;
import io.epochlog.connector.postgres.write.AggregateWriter;
import io.epochlog.connector.postgres.write.AppendWriter;
import io.epochlog.connector.postgres.write.KeyedTarget;
import io.epochlog.connector.postgres.write.KeyedWriter;
import io.epochlog.connector.postgres.write.LegacyKeyCheck;
import io.epochlog.connector.postgres.write.PostgresKeyProbe;
import io.epochlog.connector.postgres.write.PostgresKeyTable;
import io.epochlog.connector.postgres.write.RowErrors;
import io.epochlog.connector.postgres.write.UpsertWriter;
import io.epochlog.connector.sql.BoundStatement;
import io.epochlog.connector.sql.ColumnMapping;
import io.epochlog.connector.sql.SinkTables;
import io.epochlog.connector.sql.SqlSinkOptions;
import io.epochlog.connector.sql.Statements;
import io.epochlog.connector.sql.TableColumn;
import io.epochlog.connector.sql.TableName;
import io.epochlog.connector.sql.WriteMode;
import io.epochlog.connector.sql.dialect.KeyProbe;
import io.epochlog.connector.sql.dialect.PositionColumns;
import io.epochlog.connector.sql.dialect.PositionTable;
import io.epochlog.connector.sql.dialect.RowWriter;
import io.epochlog.connector.sql.dialect.ShardReader;
import io.epochlog.connector.sql.dialect.SqlSession;
import io.epochlog.connector.sql.dialect.StatementLimit;
import io.epochlog.connector.sql.progress.ProgressStore;
import io.epochlog.connector.sql.write.TableCatalog;
import io.epochlog.core.id.Generation;
import io.epochlog.core.id.SinkId;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.schema.ColumnType;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.jdbc.AutoSave;

/** A connection to one PostgreSQL shard. */
final class PostgresSession implements SqlSession {

  private final PostgresOptions options;
  private final SinkClaim claim;
  private final ObservedHazards hazards;
  private final SocketGuard socketGuard;
  private final ErrorTranslator errors;
  private final ShardHosts hosts;
  private final String url;
  private StoreIdentity recordedStore = StoreIdentity.UNKNOWN;
  private volatile Properties credentials = new Properties();

  /** The monitor's thread reads it too. */
  private volatile @Nullable PrimaryServer server;

  private @Nullable StoreIdentifier identifier;
  private int backendPid;
  private boolean isPooled;
  private Consumer<String> waitListener = _ -> {};
  private boolean isRewindRequested;
  private @Nullable Connection connection;
  private @Nullable TransactionPrologue prologue;
  private @Nullable TableGuard guard;
  private @Nullable SinkTables sinkTables;
  private List<ColumnMapping> writtenColumns = List.of();
  private @Nullable KeyedTarget keyedTarget;
  private boolean mergesKeys;
  private Optional<PositionColumns> positionColumns = Optional.empty();
  private Optional<PositionColumns> positionReader = Optional.empty();
  private boolean hasCrossKeyConstraint;
  private boolean hasWrittenRows;

  PostgresSession(
      PostgresOptions options, SinkClaim claim, ObservedHazards hazards, ShardHosts hosts) {
    this.hosts = hosts;
    this.options = options;
    this.claim = claim;
    this.hazards = hazards;
    socketGuard = new SocketGuard(options.timeout());
    errors = new ErrorTranslator(options, hazards, socketGuard);
    url = options.urls().get(claim.shardIndex());
  }

  @Override
  public String getLocation() {
    return url.replaceFirst("^jdbc:", "").replaceFirst("\\?.*", "");
  }

  @Override
  public Connection openConnection() throws SQLException, SinkException {
    credentials = options.loadCredentials();
    String hostUrl =
        hosts.selectPrimary(
            recordedStore, credentials, () -> socketGuard.getCloseReason().isPresent());
    ConnectionMonitor.Client client =
        new ConnectionMonitor.Client(
            new SessionName(claim).toString(),
            socketGuard,
            hazards.doublingCount(),
            this::hasOtherPrimary,
            waitListener);
    Consumer<TrackedSocket> listener =
        socket -> {
          socketGuard.setSocket(socket);
          ConnectionMonitor monitor = ConnectionMonitor.getMonitor(hostUrl, options);
          monitor.addSocket(socket, client, this::reloadCredentials);
          if (hazards.hasTimedOut().get()) {
            socket.extendReads(
                options.timeout(), () -> monitor.isBusy(client, reloadCredentials()));
          }
        };
    Properties properties = PostgresConnections.buildSinkProperties(credentials, options.timeout());
    PrimaryServer connected =
        ScopedValue.where(AbortableSocketFactory.SOCKET_LISTENER, listener)
            .call(() -> PrimaryServer.connectToHost(hostUrl, properties));
    server = connected;
    identifier = new StoreIdentifier(connected, claim.sinkId());
    Connection opened = connected.connection();
    try {
      opened.setNetworkTimeout(Runnable::run, (int) options.timeout().toMillis());
      // The release of the driver's own savepoints would release those of the sink too.
      opened.unwrap(PGConnection.class).setAutosave(AutoSave.NEVER);
      PoolerCheck.Backend backend = PoolerCheck.verifySession(connected, credentials);
      backendPid = backend.pid();
      isPooled = backend.isPooled();
      SessionDefaults.restoreSettings(opened, hostUrl);
      configureSession(opened);
    } catch (SQLException e) {
      opened.close();
      throw e;
    }
    connection = opened;
    return opened;
  }

  @Override
  public Connection openTrialConnection() throws SQLException, SinkException {
    Connection opened = openConnection();
    // As in auto-commit mode, a failed statement then does not abort the later ones.
    opened.unwrap(PGConnection.class).setAutosave(AutoSave.ALWAYS);
    opened.setAutoCommit(false);
    return opened;
  }

  @Override
  public void verifyFirstWrite(TableName table, List<ColumnMapping> columns)
      throws SQLException, SinkException {
    new FirstWriteCheck(requireNonNull(connection), requireNonNull(guard), table)
        .verifyTarget(columns, options.sql());
  }

  @Override
  public List<String> listRequiredColumns(TableName table) throws SQLException {
    return Relation.listRequiredColumns(requireNonNull(connection), table);
  }

  @Override
  public List<TableColumn> describeTable(TableName table) throws SQLException {
    return TransactionPrologue.describeTable(requireNonNull(connection), table);
  }

  @Override
  public void alterTable(TableName table, String sql) throws SQLException {
    hazards.columnAdder().alterTable(requireNonNull(connection), table, sql, options.lockTimeout());
  }

  @Override
  public String getTypeName(ColumnType type, boolean isSummed) {
    if (!isSummed) {
      return PostgresType.getName(type);
    }
    return switch (type.kind()) {
      case INT8, INT16, INT32, INT64 -> "bigint";
      default -> getWideSumTypeName();
    };
  }

  /**
   * A catch-up updates every row of a page, and skips the index only if both versions fit in it.
   */
  @Override
  public String getStorageClause() {
    return options.sql().mode() == WriteMode.INCREMENT ? " WITH (fillfactor = 45)" : "";
  }

  @Override
  public Optional<String> buildReplicaIdentitySql(TableName table) {
    return Optional.of("ALTER TABLE %s REPLICA IDENTITY FULL".formatted(table));
  }

  @Override
  public String getWideSumTypeName() {
    return "numeric";
  }

  @Override
  public String getQuotientTypeName() {
    return "numeric";
  }

  @Override
  public String getNullableKeyConstraint() throws SQLException, SinkException {
    int version = requireNonNull(connection).getMetaData().getDatabaseMajorVersion();
    if (version < UniqueKey.NULLS_NOT_DISTINCT_VERSION) {
      throw new SinkException(
          SinkException.Kind.REJECTED,
          "a GROUP BY column can be null, which needs PostgreSQL %d, but the server has version %d; create table %s with a primary key on the group columns, and exclude nulls with WHERE"
              .formatted(UniqueKey.NULLS_NOT_DISTINCT_VERSION, version, options.sql().table()),
          null);
    }
    return "UNIQUE NULLS NOT DISTINCT";
  }

  @Override
  public RowWriter createRowWriter(
      SinkTables tables, List<ColumnMapping> columns, @Nullable Supplier<KeyOrderRule> rules)
      throws SQLException, SinkException {
    Connection opened = requireNonNull(connection);
    SqlSinkOptions sqlOptions = options.sql();
    TableName table = tables.target();
    sinkTables = tables;
    writtenColumns = columns;
    guard = new TableGuard(opened, tables, sqlOptions.mode());
    guard.verifyClaim();
    prologue =
        new TransactionPrologue(opened, guard, table, columns, sqlOptions.mode(), backendPid);
    CopyChannel channel = new CopyChannel(opened, hazards.hasReceivedMessages());
    TruncatedTableCheck truncation = new TruncatedTableCheck(opened, tables);
    if (isRewindRequested) {
      truncation.examineRestoredTable(recordedStore, identifyStore(table, tables.progress()));
    }
    if (sqlOptions.mode() == WriteMode.APPEND) {
      truncation.verifyRows(columns, options.timeout());
      Map<ColumnMapping, PostgresType> types = PostgresType.readTargetTypes(opened, table, columns);
      guard.verifyCopyTarget(columns);
      RowLoader copy =
          RowLoader.createLoader(
              opened, channel, table, columns, types, /* hasControlColumns= */ false);
      return sqlOptions.verifiesWrites()
          ? new AppendWriter(opened, table, copy, guard)
          : copy::copyRows;
    }
    truncation.enforceVerdict();
    KeyedTarget target = KeyedTarget.readTarget(opened, channel, table, columns, sqlOptions);
    keyedTarget = target;
    target.verifyNullableKeys(sqlOptions);
    boolean needsKeyTable = sqlOptions.needsKeyTable(target.listInexactKeyColumns(), claim);
    KeyedWriter writer =
        sqlOptions.mode() == WriteMode.UPSERT
            ? new UpsertWriter(target, sqlOptions, guard, prologue)
            : new AggregateWriter(
                target,
                sqlOptions,
                guard,
                prologue,
                /* writesOtherTable= */ rules != null || needsKeyTable);
    hasCrossKeyConstraint = target.hasCrossKeyConstraint(sqlOptions);
    mergesKeys = sqlOptions.mergesKeys(target.listInexactKeyColumns());
    positionReader = writer.findPositionColumns();
    if (rules != null && !mergesKeys) {
      positionColumns = positionReader;
    }
    if (!needsKeyTable) {
      return LegacyKeyCheck.wrapWriter(writer, target);
    }
    guard.addKeyTable();
    TableCatalog catalog = new TableCatalog(this, opened, sqlOptions);
    return LegacyKeyCheck.wrapWriter(
        new PostgresKeyTable(target, catalog, tables.getKeyTable())
            .createOrderingWriter(
                writer, sqlOptions, claim, describeTable(tables.getKeyTable()), rules, mergesKeys),
        target);
  }

  @Override
  public KeyProbe createKeyProbe(List<ColumnMapping> keyColumns)
      throws SQLException, SinkException {
    return new PostgresKeyProbe(requireNonNull(keyedTarget), keyColumns);
  }

  @Override
  public void verifyInheritedProgress(SinkTables tables) throws SQLException, SinkException {
    new TruncatedTableCheck(requireNonNull(connection), tables).enforceVerdict();
  }

  @Override
  public Optional<PositionColumns> findPositionColumns() {
    return positionColumns;
  }

  @Override
  public Optional<PositionColumns> findPositionReader() {
    return positionReader;
  }

  @Override
  public PositionTable createPositionTable(TableName name) {
    return new PostgresPositionTable(requireNonNull(connection), name);
  }

  @Override
  public void visitAllRows(String sql, Statements.RowVisitor visitor) throws SQLException {
    Connection opened = requireNonNull(connection);
    // The driver streams rows only within a transaction.
    opened.setAutoCommit(false);
    Statements.visitRows(opened, sql, visitor);
    opened.setAutoCommit(true);
  }

  @Override
  public void setRecordedStore(StoreIdentity store) {
    recordedStore = store;
  }

  @Override
  public void setWaitListener(Consumer<String> listener) {
    waitListener = listener;
  }

  @Override
  public void setRewindRequested() {
    isRewindRequested = true;
  }

  @Override
  public StoreIdentity identifyStore(TableName table, TableName progressTable) throws SQLException {
    return requireNonNull(identifier).identifyStore(table, progressTable);
  }

  @Override
  public boolean hasOtherPrimary() {
    PrimaryServer connected = server;
    return connected != null && hosts.hasOtherPrimary(connected, reloadCredentials());
  }

  /** A probe opens a new connection, and the password may have changed since this one's login. */
  private Properties reloadCredentials() {
    try {
      credentials = options.loadCredentials();
    } catch (SinkException _) {
      // The file is being replaced, or the next connection reports that it is missing.
    }
    return credentials;
  }

  @Override
  public Optional<ConnectionQuota> readConnectionQuota() throws SQLException {
    return Optional.of(
        PostgresConnections.readQuota(requireNonNull(server), reloadCredentials(), isPooled));
  }

  @Override
  public boolean isFailoverSuspected() {
    return hosts.isReturnIncomplete(requireNonNull(server));
  }

  @Override
  public void maintainTables() throws SQLException {
    TemporaryTables.freezeOldTables(requireNonNull(connection));
  }

  @Override
  public boolean hasUnreachableHost() {
    return hosts.hasUnreachableHost(requireNonNull(server));
  }

  @Override
  public boolean mayHaveRows(TableName table) throws SQLException {
    return !EmptyTableCheck.isTableEmpty(requireNonNull(connection), table);
  }

  @Override
  public boolean mergesKeys() {
    return mergesKeys;
  }

  @Override
  public boolean mayStoreValueAsNull(int columnIndex) {
    return requireNonNull(keyedTarget).convertsJsonNull(columnIndex);
  }

  @Override
  public boolean hasCrossKeyConstraint() {
    return hasCrossKeyConstraint;
  }

  @Override
  public boolean hasLockConflicts() throws SQLException {
    return hazards.transactionLock().hasConflicts(requireNonNull(connection), claim.sinkId());
  }

  @Override
  public void evictSink(SinkId sinkId) throws SQLException {
    VnodeRange allVnodes = new VnodeRange(0, VnodeRange.MAX_VNODE_COUNT);
    new SessionName(new SinkClaim(sinkId, new Generation(Long.MAX_VALUE), 0, allVnodes))
        .evictPredecessors(requireNonNull(server), isPooled, getLocation());
  }

  @Override
  public List<Integer> listSessionIds(SinkId sinkId) throws SQLException {
    return SessionName.listProcessIds(requireNonNull(connection), sinkId);
  }

  @Override
  public void renameKeyTable(TableName source, TableName target) throws SQLException {
    PostgresKeyTable.renameTable(requireNonNull(connection), source, target);
  }

  @Override
  public ShardReader getShardReader() {
    return new PostgresShardReader(options);
  }

  @Override
  public ProgressStore createProgressStore(TableName table, SinkClaim claim) {
    return new PostgresProgressStore(requireNonNull(connection), table, claim);
  }

  @Override
  public TransactionStart prepareTransaction(TableName table, BoundStatement progressUpdate)
      throws SQLException {
    hasWrittenRows = true;
    errors.setMayQuoteRows(false);
    TransactionStart start =
        requireNonNull(prologue)
            .executeStatements(
                progressUpdate,
                hazards.transactionLock().buildLockCalls(options.sql(), table, claim.sinkId()));
    errors.setMayQuoteRows(true);
    return start;
  }

  @Override
  public void recordDeadLetter() {
    requireNonNull(guard).recordDeadLetter();
  }

  @Override
  public void prepareCommit() throws SQLException {
    requireNonNull(guard).verifyBeforeCommit();
  }

  @Override
  public Set<String> listPartitionIds() {
    return requireNonNull(guard).listPartitionIds(requireNonNull(server).identity().systemId());
  }

  @Override
  public void verifyCommit() {
    if (hasWrittenRows) {
      hazards.doublingCount().set(0);
    }
  }

  @Override
  public boolean isRowError(SQLException error) {
    return RowErrors.isRowError(error);
  }

  @Override
  public Violation classifyViolation(SQLException error) throws SQLException {
    Connection opened = requireNonNull(connection);
    return RowErrors.isSequenceError(
            opened, requireNonNull(sinkTables).target(), writtenColumns, error)
        ? Violation.SEQUENCE
        : RowErrors.classifyViolation(options.sql().mode(), error);
  }

  @Override
  public List<ForeignKey> listViolatedForeignKeys(SQLException error) throws SQLException {
    return RowErrors.listViolatedForeignKeys(requireNonNull(connection), error);
  }

  @Override
  public void setStatementTimeoutEnabled(boolean isEnabled) throws SQLException {
    Statements.executeSql(
        requireNonNull(connection),
        "SET LOCAL statement_timeout TO " + (isEnabled ? "DEFAULT" : "0"));
  }

  @Override
  public boolean storesUnicode() throws SQLException {
    return PostgresConnections.storesUtf8(requireNonNull(connection));
  }

  @Override
  public boolean isStatementTimeout(SQLException error) {
    return ServerErrors.CANCELED_STATE.equals(error.getSQLState());
  }

  @Override
  public boolean isNetworkTimeout(SQLException error) {
    return errors.isNetworkTimeout(error);
  }

  @Override
  public StatementLimit getStatementLimit() {
    return hazards.statementLimit();
  }

  @Override
  public SinkException translateError(SQLException error) {
    return errors.translateError(error, isPooled, /* isConnected= */ connection != null);
  }

  @Override
  public void abort() {
    socketGuard.closeSocket("the connection was aborted");
  }

  private void configureSession(Connection opened) throws SQLException {
    SessionName name = new SessionName(claim);
    long lockTimeoutMillis = options.lockTimeout().toMillis();
    errors.setTimeoutHidesDeadlocks(
        Statements.queryRows(
                opened,
                SessionDefaults.CONFIGURE_SESSION_SQL,
                row -> row.getDouble(1) >= lockTimeoutMillis,
                name.toString(),
                Long.toString(lockTimeoutMillis))
            .getFirst());
    name.evictPredecessors(requireNonNull(server), isPooled, getLocation());
    PostgresConnections.enableConnectionCheck(opened, Duration.ofSeconds(1));
  }
}
