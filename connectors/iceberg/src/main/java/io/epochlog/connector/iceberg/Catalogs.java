package io.epochlog.connector.iceberg;

import io.epochlog.connector.postgres.connection.PrimaryConnector.HostState;
import io.epochlog.connector.postgres.connection.TlsDefault;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.iceberg.CatalogProperties;
import org.apache.iceberg.CatalogUtil;
import org.apache.iceberg.catalog.Catalog;
import org.apache.iceberg.jdbc.JdbcCatalog;
import org.apache.iceberg.jdbc.UncheckedSQLException;
import org.apache.iceberg.util.PropertyUtil;

/** Opens catalog clients with durable commits. One in PostgreSQL gets {@link TlsDefault}. */
public final class Catalogs {
  static final String SQLITE_PREFIX = "jdbc:sqlite:";

  private Catalogs() {}

  /** Returns the client of the catalog whose {@code type} and {@code uri} are in the properties. */
  public static Catalog openCatalog(String name, Map<String, String> properties) {
    return openCatalog(name, properties, new AtomicReference<>());
  }

  /** A catalog in PostgreSQL updates {@code hostState} before each action. */
  static Catalog openCatalog(
      String name, Map<String, String> properties, AtomicReference<HostState> hostState) {
    Properties driverProperties = new Properties();
    driverProperties.putAll(
        PropertyUtil.propertiesWithPrefix(properties, JdbcCatalog.PROPERTY_PREFIX));
    TlsDefault tls =
        new TlsDefault(properties.getOrDefault(CatalogProperties.URI, ""), driverProperties);
    Map<String, String> effective = new HashMap<>(properties);
    tls.getProperties()
        .forEach((key, value) -> effective.put(JdbcCatalog.PROPERTY_PREFIX + key, value));
    try {
      return buildCatalog(name, effective, hostState);
    } catch (UncheckedSQLException failure) {
      if (failure.getCause() instanceof SQLException cause) {
        SQLException explained = tls.explainFailure(cause);
        throw new UncheckedSQLException(
            explained, "cannot open the catalog: %s", explained.getMessage());
      }
      throw failure;
    }
  }

  /** Returns the database file, if {@code uri} is that of a SQLite catalog. */
  static Optional<Path> findSqliteFile(String uri) {
    return uri.startsWith(SQLITE_PREFIX)
        ? Optional.of(Path.of(uri.substring(SQLITE_PREFIX.length()).replaceAll("^file:|\\?.*", "")))
        : Optional.empty();
  }

  private static Catalog buildCatalog(
      String name, Map<String, String> properties, AtomicReference<HostState> hostState) {
    String uri = properties.getOrDefault(CatalogProperties.URI, "");
    boolean isSqlite = uri.startsWith(SQLITE_PREFIX);
    if (!isSqlite && !uri.startsWith("jdbc:postgresql:")) {
      return CatalogUtil.buildIcebergCatalog(name, properties, null);
    }
    JdbcCatalog catalog =
        new JdbcCatalog(
            null,
            isSqlite
                ? DurableSqlitePool::new
                : settings -> new DurablePostgresPool(settings, hostState),
            /* initializeCatalogTables= */ true);
    catalog.initialize(name, properties);
    return catalog;
  }
}
