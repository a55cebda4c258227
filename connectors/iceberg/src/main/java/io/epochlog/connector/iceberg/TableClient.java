package io.epochlog.connector.iceberg;

import static java.util.Objects.requireNonNull;

import io.epochlog.client.connector.SinkException;
import io.epochlog.connector.postgres.connection.PrimaryConnector.HostState;
import io.epochlog.core.schema.Schema;
import java.io.Closeable;
import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.iceberg.CatalogProperties;
import org.apache.iceberg.HasTableOperations;
import org.apache.iceberg.Table;
import org.apache.iceberg.catalog.Catalog;
import org.apache.iceberg.exceptions.NoSuchNamespaceException;
import org.apache.iceberg.exceptions.NoSuchTableException;
import org.apache.iceberg.rest.RESTCatalogProperties;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A catalog client and the sink's table in it, both opened on first use. Not thread-safe. */
final class TableClient implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(TableClient.class);

  private final IcebergOptions options;
  private final Schema schema;
  private final PropertyKeys keys;
  private final boolean omitsSnapshots;
  private final AtomicReference<HostState> hostState = new AtomicReference<>(HostState.REACHABLE);
  private @Nullable Catalog catalog;
  private @Nullable Table table;

  /** With {@code omitsSnapshots}, {@link #prepareTable} must not be called. */
  TableClient(IcebergOptions options, Schema schema, PropertyKeys keys, boolean omitsSnapshots) {
    this.options = options;
    this.schema = schema;
    this.keys = keys;
    this.omitsSnapshots = omitsSnapshots;
  }

  /** Describes the server of the last catalog call. Any thread may call it. */
  HostState getHostState() {
    return requireNonNull(hostState.get());
  }

  /** Requires an earlier call to have returned field ids. */
  Table getTable() {
    return requireNonNull(table);
  }

  boolean hasTable() throws SinkException {
    try {
      getCatalog().loadTable(options.table());
      return true;
    } catch (NoSuchTableException | NoSuchNamespaceException missing) {
      return false;
    }
  }

  /** Creates or refreshes the table, and calls {@link TableSchemas#prepareTable}. */
  Map<String, Integer> prepareTable() throws SinkException {
    if (table == null) {
      table = TableSchemas.openTable(getCatalog(), options, schema);
    } else {
      table.refresh();
    }
    return TableSchemas.prepareTable(table, schema, keys);
  }

  /** Returns the result of {@link #prepareTable}, unless that would create or change the table. */
  Optional<Map<String, Integer>> findFieldIds() throws SinkException {
    if (table == null) {
      try {
        table = getCatalog().loadTable(options.table());
      } catch (NoSuchTableException | NoSuchNamespaceException missing) {
        return Optional.empty();
      }
    } else {
      table.refresh();
    }
    return TableSchemas.findFieldIds(table, schema, keys);
  }

  /**
   * Throws if this worker's heap may not hold the table's snapshots. It loads none of them, and
   * passes a table that is missing or whose metadata file it cannot read.
   */
  static void checkSnapshotCount(
      IcebergOptions options, Schema schema, PropertyKeys keys, SnapshotLimit limit)
      throws SinkException {
    int snapshotCount;
    try (TableClient client = new TableClient(options, schema, keys, /* omitsSnapshots= */ true)) {
      Table table;
      try {
        table = client.getCatalog().loadTable(options.table());
      } catch (NoSuchTableException | NoSuchNamespaceException missing) {
        return;
      }
      try {
        String location =
            ((HasTableOperations) table).operations().current().metadataFileLocation();
        snapshotCount =
            SnapshotFilterFileIo.countSnapshots(
                SnapshotFilterFileIo.unwrapFileIo(table.io()).newInputFile(location));
      } catch (IOException | RuntimeException failure) {
        // A REST catalog may deny access to its metadata files.
        LOG.debug("cannot count the snapshots: {}", failure.getClass().getName());
        return;
      }
    }
    Optional<String> excess = limit.recordCountBeforeLoad(keys, snapshotCount);
    if (excess.isPresent()) {
      throw new IllegalArgumentException(excess.get());
    }
  }

  @Override
  public void close() {
    try {
      if (catalog instanceof Closeable closeable) {
        closeable.close();
      }
    } catch (IOException | RuntimeException failure) {
      LOG.debug("closing catalog {} failed", options.catalogName(), failure);
    }
  }

  private Catalog getCatalog() throws SinkException {
    if (catalog == null) {
      Map<String, String> properties = options.resolveProperties();
      if (omitsSnapshots
          && properties.getOrDefault(CatalogProperties.URI, "").startsWith("jdbc:")) {
        properties = SnapshotFilterFileIo.wrapFileIo(properties);
      } else if (omitsSnapshots) {
        properties.putIfAbsent(RESTCatalogProperties.SNAPSHOT_LOADING_MODE, "refs");
      }
      catalog = Catalogs.openCatalog(options.catalogName(), properties, hostState);
    }
    return catalog;
  }
}
