package io.epochlog.connector.iceberg;

import com.google.common.base.Throwables;
import io.epochlog.client.connector.CoordinatedConnection;
import io.epochlog.client.connector.SinkClaim;
import io.epochlog.client.connector.SinkException;
import io.epochlog.client.connector.TableProgress;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.schema.Schema;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.apache.iceberg.Table;
import org.apache.iceberg.catalog.Catalog;
import org.apache.iceberg.exceptions.BadRequestException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One lane's catalog client and unstaged files. */
final class IcebergConnection implements CoordinatedConnection {
  private static final Logger LOG = LoggerFactory.getLogger(IcebergConnection.class);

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
  private @Nullable FileStager stager;
  private boolean lastRangeHadRows;
  private WriterMemory memory;

  // Confined to catalogExecutor.
  private @Nullable Catalog catalog;
  private @Nullable Table table;
  private @Nullable SnapshotCommitter committer;

  IcebergConnection(IcebergOptions options, Schema schema, SinkClaim claim) {
    this.options = options;
    this.schema = schema;
    this.claim = claim;
    keys = PropertyKeys.createKeys(claim);
    int columnCount = schema.getColumnCount();
    memory = new WriterMemory(WriterMemory.computeDemand(columnCount).maxBytes(), columnCount);
  }

  @Override
  public void setMemoryLimit(long limitBytes) {
    memory = new WriterMemory(limitBytes, schema.getColumnCount());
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
          if (claim.vnodes().start() == 0) {
            getCommitter().confirmProgress();
          }
          return progress;
        });
  }

  /** An idle lane makes no catalog call. */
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
          getCommitter().commitFiles(expected, next, staged);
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
    catalogExecutor.execute(this::closeCatalog);
    catalogExecutor.shutdown();
  }

  private Table getTable() throws SinkException {
    if (catalog == null) {
      catalog = Catalogs.openCatalog(options.catalogName(), options.resolveProperties());
    }
    if (table == null) {
      table = TableSchemas.openTable(catalog, options.table(), schema, options.partitionTerms());
      TableSchemas.prepareTable(table, schema, keys);
    }
    return table;
  }

  private SnapshotCommitter getCommitter() throws SinkException {
    if (committer == null) {
      committer = new SnapshotCommitter(getTable(), keys);
    }
    return committer;
  }

  /** Each range is written with the table's latest schema, partitioning and properties. */
  private FileStager createStager() throws SinkException {
    Table current = getTable();
    current.refresh();
    RowView view = new RowView(current, schema, TableSchemas.prepareTable(current, schema, keys));
    return new FileStager(current, view, claim, dictionaries, () -> memory);
  }

  private void closeCatalog() {
    try {
      if (catalog instanceof Closeable closeable) {
        closeable.close();
      }
    } catch (IOException | RuntimeException failure) {
      LOG.debug("closing catalog {} failed", options.catalogName(), failure);
    }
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
    // The cause is left out, because its messages are not redacted.
    return new SinkException(
        isPermanent ? SinkException.Kind.REJECTED : SinkException.Kind.RETRYABLE,
        options.redactSecrets(
            "table " + options.table() + ": " + CommitClock.explainRefusal(message)),
        null);
  }
}
