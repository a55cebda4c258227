package io.epochlog.connector.iceberg;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Striped;
import io.epochlog.client.connector.CoordinatedConnection;
import io.epochlog.client.connector.SinkClaim;
import io.epochlog.client.connector.SinkException;
import io.epochlog.client.connector.TableProgress;
import io.epochlog.client.connector.VnodeProgress;
import io.epochlog.core.id.Epoch;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.schema.Schema;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.locks.Lock;
import java.util.stream.Stream;
import org.apache.iceberg.Table;
import org.apache.iceberg.exceptions.BadRequestException;
import org.apache.iceberg.exceptions.NoSuchTableException;
import org.apache.iceberg.exceptions.NotFoundException;
import org.jspecify.annotations.Nullable;

/** One sink task's catalog client and unstaged files. */
final class IcebergConnection implements CoordinatedConnection {
  /**
   * Lets one sink task of a sink at a time load the snapshots, as all may do after a new column.
   */
  private static final Striped<Lock> CHANGE_LOCKS = Striped.lazyWeakLock(1024);

  /** Hadoop's and Iceberg's classes load others through the context class loader. */
  private static final ClassLoader CLASS_LOADER = IcebergConnection.class.getClassLoader();

  private final IcebergOptions options;
  private final Schema schema;
  private final SinkClaim claim;
  private final PropertyKeys keys;
  private final DictionaryAdvisor dictionaries = new DictionaryAdvisor();

  /**
   * Runs catalog calls. Neither catalog client can be aborted, but an interrupt closes the socket
   * on which a virtual thread waits.
   */
  private final ExecutorService catalogExecutor =
      Executors.newSingleThreadExecutor(Thread.ofVirtual().name("iceberg-catalog").factory());

  private volatile @Nullable Future<?> catalogCall;
  private volatile @Nullable Future<?> prefetchCall;
  private volatile boolean aborted;
  private volatile boolean wasClaimed;
  private volatile Runnable progressListener = () -> {};
  private volatile @Nullable Duration retention;
  private @Nullable FileStager stager;
  private boolean lastRangeHadRows;
  private WriterMemory memory;

  // Confined to catalogExecutor.
  private final TableClient commitClient;
  private final TableClient stagingClient;
  private final WriterCheck writerCheck;
  private @Nullable SnapshotCommitter committer;

  IcebergConnection(IcebergOptions options, Schema schema, SinkClaim claim) {
    this.options = options;
    this.schema = schema;
    this.claim = claim;
    keys = PropertyKeys.createKeys(claim, schema);
    writerCheck = new WriterCheck(options, claim, keys);
    commitClient = new TableClient(options, schema, keys, /* omitsSnapshots= */ false);
    stagingClient =
        isCommittingSinkTask()
            ? commitClient
            : new TableClient(options, schema, keys, /* omitsSnapshots= */ true);
    int columnCount = schema.getColumnCount();
    memory = new WriterMemory(WriterMemory.computeDemand(columnCount).maxBytes(), columnCount);
  }

  @Override
  public void setMemoryLimit(long limitBytes) {
    memory = new WriterMemory(limitBytes, schema.getColumnCount());
  }

  @Override
  public void setProgressListener(Runnable listener) {
    progressListener = listener;
  }

  @Override
  public void setRetention(Duration newRetention) {
    retention = newRetention;
  }

  /** Only the committing sink task needs the progress, and so the snapshots. */
  @Override
  public List<VnodeProgress> claimVnodes(List<VnodeProgress> initial) throws SinkException {
    wasClaimed = initial.stream().allMatch(VnodeProgress::isMissing);
    if (isCommittingSinkTask()) {
      if (callCatalog(this::isTableLost)) {
        return initial;
      }
      callCatalog(
          () -> {
            getCommitter().fencePredecessors(claim.predecessors());
            getCommitter().checkWriters(writerCheck);
            return true;
          });
      return CoordinatedConnection.super.claimVnodes(initial);
    }
    callCatalog(
        () -> {
          if (stagingClient.findFieldIds().isEmpty() && !isTableLost()) {
            prepareStagingTable();
          }
          return true;
        });
    return initial.stream().map(item -> new VnodeProgress(item.vnode(), new Epoch(0), 0)).toList();
  }

  @Override
  public void markTable() throws SinkException {
    callCatalog(
        () -> {
          getCommitter().markTable();
          return true;
        });
  }

  @Override
  public boolean isTableMarked() throws SinkException {
    return callCatalog(() -> getCommitter().isTableMarked());
  }

  @Override
  public TableProgress readProgress() throws SinkException {
    return callCatalog(
        () -> {
          TableProgress progress = getCommitter().readProgress();
          if (isCommittingSinkTask()) {
            getCommitter().confirmProgress();
            getCommitter().setRetention(retention);
            getCommitter().storeRetention();
          }
          return progress;
        });
  }

  @Override
  public boolean isFailoverSuspected() {
    return commitClient.getHostState().isFailoverSuspected();
  }

  @Override
  public boolean hasUnreachableHost() {
    return commitClient.getHostState().hasUnreachableHost();
  }

  /** An idle sink task makes no catalog call. */
  @Override
  public void prepareStaging() throws SinkException {
    if (lastRangeHadRows) {
      FileStager created = callCatalog(this::createStager);
      stager = created;
      callStager(
          created,
          () -> {
            created.prepareWriter();
            return true;
          });
    }
  }

  @Override
  public void writeRows(RowBatch rows) throws SinkException {
    FileStager current = stager == null ? callCatalog(this::createStager) : stager;
    stager = current;
    callStager(
        current,
        () -> {
          current.writeRows(rows);
          return true;
        });
  }

  @Override
  public byte[] stageRows() throws SinkException {
    FileStager current = stager;
    byte[] description = current == null ? new byte[0] : callStager(current, current::finishFiles);
    stager = null;
    lastRangeHadRows = description.length > 0;
    return description;
  }

  @Override
  public void commitStagedRows(
      TableProgress expected, TableProgress next, List<byte[]> descriptions) throws SinkException {
    List<StagedFiles> staged = new ArrayList<>();
    callCatalog(
        () -> {
          for (byte[] description : descriptions) {
            if (description.length > 0) {
              staged.add(StagedFiles.decodeDescription(description));
            }
          }
          getCommitter().setRetention(retention);
          getCommitter().commitFiles(expected, next, staged, writerCheck);
          return true;
        });
    // Nothing waits for the result. A failure costs a later read, or leaves orphan files.
    prefetchCall =
        catalogExecutor.submit(
            () ->
                runCall(
                    () -> {
                      getCommitter().prefetchMetadata();
                      getCommitter().deleteStagedManifests(staged);
                      // A promoted standby refers to a file from before the outage.
                      if (!isFailoverSuspected() && !hasUnreachableHost()) {
                        getCommitter().deleteOldMetadata();
                      }
                      return true;
                    }));
  }

  @Override
  public void abort() {
    aborted = true;
    Stream.of(prefetchCall, catalogCall)
        .filter(Objects::nonNull)
        .forEach(call -> call.cancel(true));
  }

  /** Does not wait for the catalog or S3, which may still be in an aborted call. */
  @Override
  public void close() {
    if (catalogExecutor.isShutdown()) {
      return;
    }
    abort();
    if (stager != null && stager.isOnS3()) {
      catalogExecutor.execute(stager::discardFiles);
    } else if (stager != null) {
      stager.discardFiles();
    }
    catalogExecutor.execute(commitClient::close);
    if (!isCommittingSinkTask()) {
      catalogExecutor.execute(stagingClient::close);
    }
    catalogExecutor.shutdown();
  }

  private boolean isCommittingSinkTask() {
    return claim.vnodes().start() == 0;
  }

  /** An empty table in place of one that the sink has claimed would obstruct its restore. */
  private boolean isTableLost() throws SinkException {
    if (!wasClaimed) {
      return false;
    }
    try (TableClient client = new TableClient(options, schema, keys, /* omitsSnapshots= */ true)) {
      return !client.hasTable();
    }
  }

  private SnapshotCommitter getCommitter() throws SinkException, InterruptedException {
    if (committer == null) {
      Lock lock = CHANGE_LOCKS.get(claim.sinkId());
      lock.lockInterruptibly();
      try {
        TableClient.checkSnapshotCount(options, schema, keys, SnapshotLimit.PROCESS);
        commitClient.prepareTable();
      } finally {
        lock.unlock();
      }
      committer =
          new SnapshotCommitter(
              commitClient.getTable(),
              TableOwner.createOwner(options),
              keys,
              SnapshotLimit.PROCESS,
              () -> progressListener.run());
    }
    return committer;
  }

  /** Refreshes the table of {@link #stagingClient}, and returns the field id of each column. */
  private Map<String, Integer> prepareStagingTable() throws SinkException, InterruptedException {
    if (isCommittingSinkTask()) {
      return commitClient.prepareTable();
    }
    Optional<Map<String, Integer>> fieldIds = stagingClient.findFieldIds();
    while (fieldIds.isEmpty()) {
      if (isTableLost()) {
        throw new NoSuchTableException("it was dropped or renamed");
      }
      changeTable();
      fieldIds = stagingClient.findFieldIds();
    }
    return fieldIds.get();
  }

  /** Prepares the table, unless another sink task of this worker was doing so. */
  private void changeTable() throws SinkException, InterruptedException {
    Lock lock = CHANGE_LOCKS.get(claim.sinkId());
    boolean isFirst = lock.tryLock();
    if (!isFirst) {
      lock.lockInterruptibly();
    }
    try (TableClient client = new TableClient(options, schema, keys, /* omitsSnapshots= */ false)) {
      if (isFirst) {
        TableClient.checkSnapshotCount(options, schema, keys, SnapshotLimit.PROCESS);
        client.prepareTable();
      }
    } finally {
      lock.unlock();
    }
  }

  /** Each range is written with the table's latest schema, partitioning and properties. */
  private FileStager createStager() throws SinkException, InterruptedException {
    Map<String, Integer> fieldIds = prepareStagingTable();
    Table current = stagingClient.getTable();
    RowView view = new RowView(current, schema, fieldIds);
    return new FileStager(current, view, claim, dictionaries, () -> memory, progressListener);
  }

  /** A request to S3 can block for minutes, so it runs where {@link #abort} interrupts it. */
  private <T> T callStager(FileStager target, Callable<T> call) throws SinkException {
    return target.isOnS3() ? callCatalog(call) : runCall(call);
  }

  private <T> T callCatalog(Callable<T> call) throws SinkException {
    return runCall(
        () -> {
          if (options.needsUploadDirectory()) {
            UploadDirectory.INSTANCE.createIfMissing();
          }
          Future<T> result = catalogExecutor.submit(() -> runCall(call));
          catalogCall = result;
          if (aborted) {
            result.cancel(true);
          }
          return result.get();
        });
  }

  private <T> T runCall(Callable<T> call) throws SinkException {
    if (aborted) {
      throw new SinkException(SinkException.Kind.RETRYABLE, "the connection was aborted", null);
    }
    Thread thread = Thread.currentThread();
    ClassLoader previousLoader = thread.getContextClassLoader();
    thread.setContextClassLoader(CLASS_LOADER);
    try {
      return call.call();
    } catch (Exception failure) {
      throw convertFailure(failure);
    } finally {
      thread.setContextClassLoader(previousLoader);
    }
  }

  private SinkException convertFailure(Exception failure) {
    if (failure instanceof InterruptedException) {
      Thread.currentThread().interrupt();
    }
    List<Throwable> causes = Throwables.getCausalChain(failure);
    if (failure instanceof ExecutionException) {
      causes = causes.subList(1, causes.size());
    }
    Throwable first = causes.getFirst();
    if (first instanceof SinkException known) {
      return known;
    }
    boolean isPermanent =
        first instanceof IllegalArgumentException
            || first instanceof BadRequestException
            || first instanceof LinkageError;
    String message =
        causes.size() == 1 ? first.toString() : first.getMessage() + ": " + causes.getLast();
    if (causes.stream().anyMatch(NotFoundException.class::isInstance)
        && message.contains(".metadata.json")) {
      message +=
          "; if the catalog was restored from a backup older than the retention, set the table's"
              + " metadata_location in it to the newest metadata file";
    }
    // The cause is left out, because its messages are not redacted.
    return new SinkException(
        isPermanent ? SinkException.Kind.REJECTED : SinkException.Kind.RETRYABLE,
        options.redactSecrets(
            "table " + options.table() + ": " + CommitClock.explainRefusal(message)),
        null);
  }
}
