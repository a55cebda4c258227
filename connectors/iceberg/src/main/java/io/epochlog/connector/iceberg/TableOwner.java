package io.epochlog.connector.iceberg;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import java.util.Map;
import java.util.TreeMap;
import org.apache.iceberg.TableMetadata;

/**
 * The catalog entry that has written a table's metadata files. A registered copy shares the UUID
 * and the properties, and differs in its name or its catalog.
 *
 * @param catalogKey a property for one spelling of the catalog. A table collects them, so that
 *     sinks with different spellings do not take it for a copy at each commit.
 */
record TableOwner(String tableName, String catalogKey) {
  private static final String NAME_KEY = "epochlog.metadata-owner";
  private static final String CATALOG_PREFIX = "epochlog.metadata-catalog.";

  static TableOwner createOwner(IcebergOptions options) {
    // Many properties can select a catalog, such as a schema, a user or a header.
    Map<String, String> properties = new TreeMap<>(options.properties());
    options.secretVariables().keySet().forEach(key -> properties.put(key, ""));
    properties.keySet().removeIf(key -> key.startsWith("s3."));
    String catalog = options.catalogName() + properties;
    return new TableOwner(
        options.table().toString(),
        CATALOG_PREFIX + Hashing.farmHashFingerprint64().hashString(catalog, UTF_8));
  }

  Map<String, String> getProperties() {
    return Map.of(NAME_KEY, tableName, catalogKey, "true");
  }

  /** A table without an owner may be a copy of one that an earlier release or a user created. */
  boolean isRecordedIn(TableMetadata metadata) {
    return tableName.equalsIgnoreCase(metadata.property(NAME_KEY, ""))
        && metadata.properties().containsKey(catalogKey);
  }
}
