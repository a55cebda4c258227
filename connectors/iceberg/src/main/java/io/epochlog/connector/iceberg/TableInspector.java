package io.epochlog.connector.iceberg;

import io.epochlog.client.connector.InvalidOptionException;
import io.epochlog.client.connector.Sink;
import io.epochlog.client.connector.SinkException;
import io.epochlog.client.connector.TargetHistory;
import io.epochlog.core.id.SinkId;
import io.epochlog.core.schema.Column;
import io.epochlog.core.schema.Schema;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.apache.iceberg.CatalogProperties;
import org.apache.iceberg.HasTableOperations;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.catalog.Catalog;

/** The command line's access to a sink's table. */
record TableInspector(IcebergOptions options) {
  private static final long TIMEOUT_SECONDS = 10;

  /** Keeps a JDBC catalog from creating or migrating its own tables. */
  private static final Map<String, String> READ_ONLY_PROPERTIES =
      Map.of("jdbc.init-catalog-tables", "false", "jdbc.schema-version", "V0");

  /** Refuses a new column of the job that the table has with another type. */
  void checkAddedColumn(Column column) {
    Optional<String> conflict =
        fetchMetadata().stream()
            .flatMap(metadata -> metadata.schema().columns().stream())
            .filter(field -> field.name().equalsIgnoreCase(column.name()))
            .flatMap(field -> TableSchemas.findTypeConflict(field, column).stream())
            .findFirst();
    if (conflict.isPresent()) {
      throw new InvalidOptionException("table", "table " + options.table() + " " + conflict.get());
    }
  }

  /** Implements {@link Sink#checkTarget}. */
  void checkTable(Schema schema) throws SinkException {
    Optional<SinkException> rejection;
    try {
      rejection =
          awaitQuery(READ_ONLY_PROPERTIES, catalog -> findRejection(catalog, schema))
              .orElseThrow(this::createUnreadableError);
    } catch (ExecutionException | TimeoutException failure) {
      throw convertFailure(failure);
    }
    if (rejection.isPresent()) {
      throw rejection.get();
    }
  }

  private Optional<SinkException> findRejection(Catalog catalog, Schema schema) {
    try {
      if (catalog.tableExists(options.table())) {
        var _ =
            TableSchemas.findFieldIds(
                catalog.loadTable(options.table()),
                schema,
                new PropertyKeys(new SinkId(UUID.randomUUID())));
      }
      return Optional.empty();
    } catch (SinkException rejection) {
      return Optional.of(rejection);
    }
  }

  void checkCatalogAccess() throws SinkException {
    if (runQuery(catalog -> catalog.tableExists(options.table())).isEmpty()) {
      throw createUnreadableError();
    }
  }

  /** A sink that has inherited its progress has only its field ids under its own id. */
  TargetHistory fetchHistory() throws SinkException {
    if (isCatalogFileMissing(options.resolveProperties())) {
      return new TargetHistory(Set.of(), false);
    }
    Set<String> keys =
        runQuery(
                catalog ->
                    catalog.tableExists(options.table())
                        ? catalog.loadTable(options.table()).properties().keySet()
                        : Set.<String>of())
            .orElseThrow(this::createUnreadableError);
    boolean hasCommits =
        keys.stream().anyMatch(key -> key.startsWith(PropertyKeys.PROGRESS_PREFIX));
    return new TargetHistory(
        keys.stream()
            .filter(
                key ->
                    key.startsWith(PropertyKeys.PROGRESS_PREFIX)
                        || (hasCommits && key.startsWith(PropertyKeys.FIELD_IDS_PREFIX)))
            .map(key -> SinkId.parse(key.substring(key.lastIndexOf('.') + 1)))
            .collect(Collectors.toUnmodifiableSet()),
        hasCommits);
  }

  /** See {@link SinkFence}. A missing table has no commit on its way. */
  void fenceSink(SinkId sinkId) throws SinkException {
    try {
      Optional<Boolean> result =
          awaitQuery(
              Map.of(),
              catalog -> {
                if (options.needsUploadDirectory()) {
                  UploadDirectory.INSTANCE.createIfMissing();
                }
                if (catalog.tableExists(options.table())) {
                  SinkFence.fenceSink(catalog.loadTable(options.table()), sinkId);
                }
                return true;
              });
      if (result.isEmpty()) {
        throw createUnreadableError();
      }
    } catch (ExecutionException | TimeoutException failure) {
      throw convertFailure(failure);
    }
  }

  private SinkException convertFailure(Exception failure) {
    String reason =
        failure.getCause() == null
            ? "no reply within " + TIMEOUT_SECONDS + " s"
            : failure.getCause().getMessage();
    return new SinkException(
        SinkException.Kind.RETRYABLE,
        options.redactSecrets("table " + options.table() + ": " + reason),
        null);
  }

  private SinkException createUnreadableError() {
    return new SinkException(
        SinkException.Kind.RETRYABLE,
        "the catalog of table " + options.table() + " cannot be read",
        null);
  }

  private static boolean isCatalogFileMissing(Map<String, String> properties) {
    return Catalogs.findSqliteFile(properties.getOrDefault(CatalogProperties.URI, ""))
        .filter(Files::notExists)
        .isPresent();
  }

  /**
   * A table that exists may be rolled back to a snapshot with rows, so only a missing one counts.
   */
  boolean isTableMissing() {
    return runQuery(catalog -> !catalog.tableExists(options.table())).orElse(false);
  }

  private Optional<TableMetadata> fetchMetadata() {
    return runQuery(
        catalog ->
            ((HasTableOperations) catalog.loadTable(options.table())).operations().current());
  }

  private <T> Optional<T> runQuery(Function<Catalog, T> query) {
    try {
      return awaitQuery(Map.of(), query);
    } catch (ExecutionException | TimeoutException _) {
      return Optional.empty();
    }
  }

  private <T> Optional<T> awaitQuery(Map<String, String> overrides, Function<Catalog, T> query)
      throws ExecutionException, TimeoutException {
    FutureTask<Optional<T>> task = new FutureTask<>(() -> queryCatalog(overrides, query));
    // An interrupt closes the socket on which a virtual thread waits.
    Thread thread = Thread.ofVirtual().unstarted(task);
    thread.setContextClassLoader(TableInspector.class.getClassLoader());
    thread.start();
    try {
      return task.get(TIMEOUT_SECONDS, TimeUnit.SECONDS);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      return Optional.empty();
    } finally {
      task.cancel(true);
    }
  }

  private <T> Optional<T> queryCatalog(Map<String, String> overrides, Function<Catalog, T> query)
      throws SinkException, IOException {
    Map<String, String> properties = options.resolveProperties();
    properties.putAll(overrides);
    if (isCatalogFileMissing(properties)) {
      return Optional.empty();
    }
    Catalog catalog = Catalogs.openCatalog(options.catalogName(), properties);
    try (Closeable _ = (Closeable) catalog) {
      return Optional.of(query.apply(catalog));
    }
  }
}
