package io.epochlog.connector.sql.sink;

import static java.util.Objects.requireNonNull;

import io.epochlog.client.connector.ChangeBatch;
import io.epochlog.client.connector.ConnectionQuota;
import io.epochlog.client.connector.DeadLetterListener;
import io.epochlog.client.connector.ExpiryContext;
import io.epochlog.client.connector.KeyOrderRule;
import io.epochlog.client.connector.MemoryDemand;
import io.epochlog.client.connector.ProgressUpdate;
import io.epochlog.client.connector.SinkClaim;
import io.epochlog.client.connector.SinkConnection;
import io.epochlog.client.connector.SinkException;
import io.epochlog.client.connector.StoreIdentity;
import io.epochlog.client.connector.VnodeProgress;
import io.epochlog.client.ownership.OwnershipChecks;
import io.epochlog.connector.sql.RowBuffer;
import io.epochlog.connector.sql.SinkFailure;
import io.epochlog.connector.sql.SinkTables;
import io.epochlog.connector.sql.SqlSinkOptions;
import io.epochlog.connector.sql.TableName;
import io.epochlog.connector.sql.WriteMode;
import io.epochlog.connector.sql.dialect.SqlSession;
import io.epochlog.connector.sql.order.MovedKeys;
import io.epochlog.connector.sql.ownership.InheritedProgress;
import io.epochlog.connector.sql.ownership.LaterWriterCheck;
import io.epochlog.connector.sql.ownership.OtherLog;
import io.epochlog.connector.sql.ownership.ReplayOrderCheck;
import io.epochlog.connector.sql.ownership.SumCountCheck;
import io.epochlog.connector.sql.ownership.TableOwnership;
import io.epochlog.connector.sql.progress.ProgressStore;
import io.epochlog.connector.sql.registry.ProgressFence;
import io.epochlog.connector.sql.registry.TargetLocation;
import io.epochlog.connector.sql.window.ExpiryRule;
import io.epochlog.connector.sql.window.TableExpiry;
import io.epochlog.connector.sql.write.DeadLetterTable;
import io.epochlog.connector.sql.write.HeldRowTable;
import io.epochlog.connector.sql.write.TableCatalog;
import io.epochlog.connector.sql.write.TargetTable;
import io.epochlog.connector.sql.write.UpdatePairer;
import io.epochlog.core.id.LogId;
import io.epochlog.core.id.SinkId;
import io.epochlog.core.row.RowBatch;
import io.epochlog.rpc.QueryPlans;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A sink connection that commits rows and progress in one SQL transaction. Rows are buffered, and
 * the transaction opens with the first bulk write, so that locks are held briefly.
 */
public final class SqlSinkConnection implements SinkConnection {
  private static final Logger LOG = LoggerFactory.getLogger(SqlSinkConnection.class);

  private record TableNames(TableName target, TableName progress) {}

  /** The heap of a connection apart from its rows: the driver, encoding buffers and filters. */
  private static final long FIXED_BYTES = 256 << 10;

  private static final long MIN_MEMORY_BYTES = 512 << 10;

  /** A buffer's arrays have spare capacity, and a write adds row indexes. */
  private static final int HEAP_BYTES_PER_ROW_BYTE = 2;

  private final SqlSession session;
  private final SqlSinkOptions options;
  private final SinkClaim claim;
  private final RowBuffer buffer;
  private long maxBufferHeapBytes;
  private @Nullable Connection connection;
  private @Nullable TableNames names;
  private boolean hasRecordedStore;
  private @Nullable TableOwnership ownership;
  private @Nullable ReplayOrderCheck pendingOrderCheck;
  private @Nullable LaterWriterCheck laterWriterCheck;
  private @Nullable ProgressStore progress;
  private @Nullable TargetTable target;
  private @Nullable DeadLetterTable deadLetters;
  private DeadLetterListener deadLetterListener = (_, _) -> {};
  private ExpiryContext expiryContext = ExpiryContext.NONE;
  private @Nullable TableExpiry expiry;
  private @Nullable UpdatePairer updatePairer;
  private @Nullable Supplier<KeyOrderRule> keyOrderRules;

  /** Creates an unopened connection. */
  public SqlSinkConnection(SqlSession session, SqlSinkOptions options, SinkClaim claim) {
    this.session = session;
    this.options = options;
    this.claim = claim;
    this.buffer = new RowBuffer(options.schema());
    setMemoryLimit(computeMemoryDemand(options).maxBytes());
  }

  static MemoryDemand computeMemoryDemand(SqlSinkOptions options) {
    return new MemoryDemand(
        MIN_MEMORY_BYTES, MIN_MEMORY_BYTES + HEAP_BYTES_PER_ROW_BYTE * options.bufferBytes());
  }

  /** Makes this connection check key order. It precedes {@link #claimVnodes}. */
  void setKeyOrderRules(Supplier<KeyOrderRule> rules) {
    keyOrderRules = rules;
  }

  /** Opens the connection only to read the moved keys of {@code logId}. */
  void readMovedKeys(LogId logId, Consumer<String> consumer) throws SinkException {
    MovedKeys.readKeys(session, options, logId, consumer);
  }

  @Override
  public void setMemoryLimit(long limitBytes) {
    maxBufferHeapBytes = limitBytes - FIXED_BYTES;
  }

  @Override
  public void setDeadLetterListener(DeadLetterListener listener) {
    deadLetterListener = listener;
  }

  @Override
  public void setExpiryContext(ExpiryContext context) {
    expiryContext = context;
  }

  @Override
  public List<VnodeProgress> claimVnodes(List<VnodeProgress> initial) throws SinkException {
    try {
      connection = session.openConnection();
      TableCatalog catalog = new TableCatalog(session, connection, options);
      names = resolveNames(catalog);
      TargetLocation location =
          TargetLocation.resolveLocation(session.getShardReader(), connection, options);
      InheritedProgress inherited = new InheritedProgress(session, location, claim);
      List<VnodeProgress> start = inherited.resolveStart(initial);
      boolean hasProgress = location.hasProgress(claim);
      if (!hasProgress && start.stream().anyMatch(VnodeProgress::isMissing)) {
        // The reader stops, and a created table would conflict with the one that is being restored.
        return start;
      }
      if (!hasProgress) {
        catalog.createTableIfMissing(
            names.progress(),
            session.createProgressStore(names.progress(), claim).getCreateTableSql());
      }
      if (!location.hasTable(names.target())) {
        catalog.prepareTarget(
            names.target(), options.schema().getColumnCount(), location.hasCommittedRows(claim));
      }
      ownership = new TableOwnership(session, location, options, claim);
      ownership.acquireTable(start, hasRecordedStore);
      new SumCountCheck(location, options, claim).checkCounts();
      ProgressStore store = prepareTables(connection, catalog, names.target(), names.progress());
      List<VnodeProgress> stored = store.claimVnodes(start, getSubmittedColumnCount());
      inherited.supersedeProgress(store);
      if (stored.stream().noneMatch(VnodeProgress::isMissing)) {
        ownership.confirmClaim();
      }
      session.verifyCommit();
      progress = store;
      pendingOrderCheck = new ReplayOrderCheck(location, options, claim);
      laterWriterCheck = LaterWriterCheck.createCheck(location, options, claim).orElse(null);
      return stored;
    } catch (SQLException | SinkException e) {
      throw closeAfterError(e);
    }
  }

  /** Opens the connection only to fence an ended sink that had the options of this one. */
  void fenceSink(SinkId endedId) throws SinkException {
    try {
      connection = session.openConnection();
      new ProgressFence(session, connection)
          .fenceEndedSink(
              endedId,
              TargetLocation.resolveLocation(session.getShardReader(), connection, options));
    } catch (SQLException | SinkException e) {
      throw closeAfterError(e);
    }
  }

  /** Prepares the tables as a first claim does, in a transaction that {@link #close} rolls back. */
  void checkTables() throws SinkException {
    try {
      connection = session.openTrialConnection();
      TableCatalog catalog = new TableCatalog(session, connection, options);
      names = resolveNames(catalog);
      prepareTables(connection, catalog, names.target(), names.progress());
      catalog.verifyFirstWrite(names.target());
    } catch (SQLException | SinkException e) {
      throw closeAfterError(e);
    }
  }

  @Override
  public void setRecordedStore(StoreIdentity store) {
    hasRecordedStore = !store.systemId().isEmpty();
    session.setRecordedStore(store);
  }

  @Override
  public void setWaitListener(Consumer<String> listener) {
    session.setWaitListener(listener);
  }

  @Override
  public void setRewindRequested() {
    session.setRewindRequested();
  }

  @Override
  public StoreIdentity identifyStore() throws SinkException {
    try {
      return session.identifyStore(requireNonNull(names).target(), names.progress());
    } catch (SQLException e) {
      throw closeAfterError(e);
    }
  }

  @Override
  public boolean hasRowsWithoutProgress() throws SinkException {
    try {
      return (progress == null || progress.readHistory().isEmpty())
          && session.mayHaveRows(requireNonNull(names).target());
    } catch (SQLException e) {
      throw closeAfterError(e);
    }
  }

  @Override
  public Optional<ConnectionQuota> readConnectionQuota() throws SinkException {
    try {
      return session.readConnectionQuota();
    } catch (SQLException e) {
      throw closeAfterError(e);
    }
  }

  @Override
  public boolean isFailoverSuspected() {
    return session.isFailoverSuspected();
  }

  @Override
  public boolean hasUnreachableHost() {
    return session.hasUnreachableHost();
  }

  @Override
  public List<VnodeProgress> readClaimedProgress() throws SinkException {
    try {
      if (session.hasOtherPrimary()) {
        return List.of();
      }
      session.maintainTables();
      if (expiry != null) {
        expiry.sweepTable(/* isForced= */ true);
      }
      return requireNonNull(progress).readClaimedProgress();
    } catch (SQLException | SinkException e) {
      throw closeAfterError(e);
    }
  }

  @Override
  public OptionalLong readSequenceSum() throws SinkException {
    try {
      return progress == null || options.mode() == WriteMode.APPEND
          ? OptionalLong.empty()
          : OptionalLong.of(progress.readSequenceSum());
    } catch (SQLException e) {
      throw closeAfterError(e);
    }
  }

  @Override
  public void writeRows(RowBatch rows) throws SinkException {
    try {
      buffer.appendRows(expiry == null ? rows : expiry.convertRows(rows));
      if (isBufferFull()) {
        if (!isInTransaction()) {
          beginTransaction(List.of());
        }
        flushBuffer(/* beforeCommit= */ false);
      }
    } catch (SQLException | SinkException e) {
      throw closeAfterError(e);
    }
  }

  @Override
  public void rejectRow(RowBatch input, int row, String reason) throws SinkException {
    try {
      if (deadLetters == null) {
        throw SinkException.createQueryRejection(input, row, reason, "dead_letter_table or ");
      }
      if (!isInTransaction()) {
        beginTransaction(List.of());
      }
      requireNonNull(target).writeDeadLetter(input, row, reason);
    } catch (SQLException | SinkException e) {
      throw closeAfterError(e);
    }
  }

  /**
   * The changes of one key in two vnodes do not show which has a column's later value. A value that
   * is stored as null would displace the last one that is not.
   */
  @Override
  public boolean requiresEveryRow() {
    return session.hasCrossKeyConstraint()
        || session.findRolledBackRows().isPresent()
        || options.hasUnorderedLatestValues(claim)
        || (options.hasLatestValueColumn()
            && (session.mergesKeys()
                || options.streamLatestValueIndexes().anyMatch(session::mayStoreValueAsNull)));
  }

  @Override
  public boolean hasLockConflicts() throws SinkException {
    try {
      return session.hasLockConflicts();
    } catch (SQLException e) {
      throw closeAfterError(e);
    }
  }

  @Override
  public boolean writeChanges(ChangeBatch changes) throws SinkException {
    try {
      // The changes take the memory of the buffer.
      buffer.clear(0);
      if (!isInTransaction()) {
        beginTransaction(List.of());
      }
      ChangeBatch stored = expiry == null ? changes : expiry.convertChanges(changes);
      if (requireNonNull(target).writeChanges(new RowBuffer(stored, options.mode()))) {
        return true;
      }
      if (expiry != null) {
        expiry.recordRollback();
      }
      requireNonNull(connection).rollback();
      connection.setAutoCommit(true);
      return false;
    } catch (SQLException | SinkException e) {
      throw closeAfterError(e);
    }
  }

  @Override
  public void commitRows(List<ProgressUpdate> updates) throws SinkException {
    if (updates.isEmpty() && buffer.getRows().isEmpty()) {
      return;
    }
    try {
      if (isInTransaction()) {
        flushBuffer(/* beforeCommit= */ true);
        ProgressStore store = requireNonNull(progress);
        store.verifyUpdate(store.buildUpdate(updates).executeUpdate(requireNonNull(connection)));
      } else {
        beginTransaction(updates);
        flushBuffer(/* beforeCommit= */ true);
      }
      commitTransaction();
    } catch (SQLException | SinkException e) {
      throw closeAfterError(e);
    }
  }

  @Override
  public void abort() {
    session.abort();
  }

  @Override
  public void close() {
    try {
      if (connection != null) {
        connection.close();
      }
    } catch (SQLException e) {
      LOG.debug("closing the connection to {} failed", session.getLocation(), e);
    }
  }

  private TableNames resolveNames(TableCatalog catalog) throws SQLException {
    TableName table = catalog.resolveName(options.table());
    return new TableNames(table, catalog.resolveProgressTable(table, options.progressTable()));
  }

  private ProgressStore prepareTables(
      Connection opened, TableCatalog catalog, TableName table, TableName progressTable)
      throws SQLException, SinkException {
    ProgressStore store = session.createProgressStore(progressTable, claim);
    catalog.createTableIfMissing(progressTable, store.getCreateTableSql());
    Optional<ProgressStore.History> history = store.readHistory();
    int initialColumnCount =
        history.map(ProgressStore.History::initialColumnCount).orElse(getSubmittedColumnCount());
    boolean hasCommittedRows = history.isPresent() && history.get().hasCommittedRows();
    catalog.prepareTarget(table, initialColumnCount, hasCommittedRows);
    if (options.expiryRule().isPresent()) {
      expiry = new TableExpiry(session, opened, options, table, expiryContext);
      expiry.prepareTable(
          catalog,
          hasCommittedRows,
          !hasCommittedRows
              && OwnershipChecks.isRecording(claim)
              && !requireNonNull(ownership).listOtherLogs().stream().allMatch(OtherLog::hasEnded));
    }
    TableName deadLetterTable = null;
    if (options.deadLetterTable() != null) {
      deadLetterTable = catalog.resolveName(options.deadLetterTable());
      deadLetters = new DeadLetterTable(opened, deadLetterTable, claim, store, session);
      catalog.createTableIfMissing(deadLetterTable, deadLetters.getCreateTableSql());
      deadLetters.checkReadAccess();
    }
    SinkTables tables =
        new SinkTables(claim.sinkId(), table, progressTable, deadLetterTable, hasCommittedRows);
    target =
        new TargetTable(
            session,
            opened,
            options,
            tables,
            new WriterAssembler(session, opened, options, claim, tables, ownership, keyOrderRules),
            deadLetters,
            findAddedColumns(initialColumnCount));
    if (options.mode() == WriteMode.UPSERT) {
      updatePairer =
          new UpdatePairer(
              target,
              new HeldRowTable(opened, options.schema()),
              session.mergesKeys() || session.findRolledBackRows().isPresent());
    }
    return store;
  }

  /** Returns the columns in which rows from before {@code job add-column} have null. */
  private BitSet findAddedColumns(int initialColumnCount) {
    BitSet added =
        claim
            .ownershipContext()
            .filter(_ -> options.expiryRule().flatMap(ExpiryRule::windows).isEmpty())
            .map(
                context -> QueryPlans.findAddedValues(context.job(), context.sink().getConnector()))
            .orElseGet(BitSet::new);
    int columnCount = options.schema().getColumnCount();
    added.set(Math.min(initialColumnCount, columnCount), columnCount);
    return added;
  }

  private int getSubmittedColumnCount() {
    return options.schema().getColumnCount() - claim.addedColumnCount();
  }

  private boolean isBufferFull() {
    long maxRowBytes =
        Math.min(options.bufferBytes(), maxBufferHeapBytes / HEAP_BYTES_PER_ROW_BYTE);
    return buffer.estimateMemoryBytes() >= maxRowBytes
        || buffer.getAllocatedBytes() > maxBufferHeapBytes;
  }

  private boolean isInTransaction() throws SQLException {
    return !requireNonNull(connection, "claimVnodes must be called first").getAutoCommit();
  }

  /** The progress row is the first lock, which costs a commit of one buffer no round trip. */
  private void beginTransaction(List<ProgressUpdate> updates) throws SQLException, SinkException {
    ProgressStore store = requireNonNull(progress);
    if (pendingOrderCheck != null) {
      pendingOrderCheck.checkFormerWriters();
      pendingOrderCheck = null;
    }
    store.verifyUpdate(requireNonNull(target).beginTransaction(store.buildUpdate(updates)));
  }

  private void flushBuffer(boolean beforeCommit) throws SQLException, SinkException {
    if (updatePairer == null) {
      requireNonNull(target).writeRows(buffer);
    } else {
      updatePairer.writeRows(buffer, beforeCommit);
    }
    buffer.clear(maxBufferHeapBytes);
  }

  private void commitTransaction() throws SQLException, SinkException {
    session.prepareCommit();
    requireNonNull(ownership).checkCommit();
    if (laterWriterCheck != null) {
      laterWriterCheck.checkCommit();
    }
    // This commits. Connection.commit would make the SQLite driver take the write lock again.
    requireNonNull(connection).setAutoCommit(true);
    session.verifyCommit();
    if (deadLetters != null) {
      deadLetters.reportCommit(deadLetterListener);
    }
    if (expiry != null) {
      expiry.recordCommit();
    }
  }

  /** Rolls back at once, so that no later call can commit a part of the failed transaction. */
  private SinkException closeAfterError(Exception cause) {
    close();
    SinkException error =
        switch (cause) {
          case SinkFailure failure -> failure.getFailure();
          case SQLException sqlError -> session.translateError(sqlError);
          default -> (SinkException) cause;
        };
    return new SinkException(
        error.getKind(), session.getLocation() + ": " + error.getMessage(), error.getCause());
  }
}
