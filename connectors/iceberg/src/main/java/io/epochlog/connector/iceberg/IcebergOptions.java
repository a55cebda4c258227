package io.epochlog.connector.iceberg;

import static io.epochlog.connector.iceberg.Catalogs.SQLITE_PREFIX;

import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.InvalidOptionException;
import io.epochlog.client.connector.SecretVariable;
import io.epochlog.client.connector.SinkException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.iceberg.CatalogProperties;
import org.apache.iceberg.CatalogUtil;
import org.apache.iceberg.catalog.TableIdentifier;

/**
 * The options of an Iceberg sink. They are replicated and shown, so they hold no secret.
 *
 * @param properties the properties of Iceberg's catalog client, with {@code type} and {@code uri}
 * @param secretVariables for each secret property, the worker's environment variable that holds it
 */
record IcebergOptions(
    String catalogName,
    TableIdentifier table,
    Map<String, String> properties,
    Map<String, SecretVariable> secretVariables,
    int maxConnections,
    List<String> partitionTerms) {
  private static final int DEFAULT_MAX_CONNECTIONS = 16;
  private static final Pattern SCHEME_PATTERN = Pattern.compile("^[A-Za-z][A-Za-z0-9+.-]*:");
  private static final String SECRET_ADVICE =
      "job options are replicated and shown; under \"secrets_env\", map the catalog property to"
          + " the name of an environment variable that holds it";

  static IcebergOptions parse(ConnectorOptions options) {
    options.findValue("mode", IcebergOptions::validateMode);
    if (!options.isStored()) {
      rejectSecrets(options);
    }
    Map<String, String> properties = new TreeMap<>(options.getMap("properties"));
    String uri = parseUri(options);
    boolean isJdbc = uri.startsWith("jdbc:");
    properties.put(CatalogProperties.URI, uri);
    properties.put(CatalogUtil.ICEBERG_CATALOG_TYPE, isJdbc ? "jdbc" : "rest");
    properties.putIfAbsent(CatalogProperties.FILE_IO_IMPL, WarehouseFileIo.class.getName());
    // A REST server may interpret the warehouse as a name.
    (isJdbc ? Optional.of(parseWarehouse(options)) : options.findString("warehouse"))
        .ifPresent(value -> properties.put(CatalogProperties.WAREHOUSE_LOCATION, value));
    return new IcebergOptions(
        options.getString("catalog_name", "default"),
        options
            .findValue("table", IcebergOptions::parseTable)
            .orElseThrow(() -> options.createMissingKeyError("table")),
        properties,
        options.getSecretVariables("secrets_env"),
        (int) options.getLong("max_connections", DEFAULT_MAX_CONNECTIONS, 1, 10_000),
        options.getList(PartitionTerms.KEY));
  }

  /** Returns the catalog's properties, with the secrets from this process's environment. */
  Map<String, String> resolveProperties() throws SinkException {
    Map<String, String> resolved = new TreeMap<>(properties);
    for (Map.Entry<String, SecretVariable> secret : secretVariables.entrySet()) {
      SecretVariable variable = secret.getValue();
      Optional<String> value = variable.findValue();
      if (value.isEmpty()) {
        throw new SinkException(SinkException.Kind.REJECTED, variable.describeMissingValue(), null);
      }
      resolved.put(secret.getKey(), value.get());
    }
    resolved.putIfAbsent(UploadDirectory.PROPERTY, UploadDirectory.INSTANCE.getPath().toString());
    return resolved;
  }

  /** Returns whether {@code io-impl} may use {@link UploadDirectory} and does not create it. */
  boolean needsUploadDirectory() {
    return properties
            .getOrDefault(CatalogProperties.FILE_IO_IMPL, "")
            .matches(".*[.](S3|Resolving)FileIO")
        && !properties.containsKey(UploadDirectory.PROPERTY);
  }

  /** Replaces each secret in {@code message} with the name of its variable. */
  String redactSecrets(String message) {
    String redacted = message;
    for (SecretVariable variable : secretVariables.values()) {
      redacted = variable.redactValue(redacted);
    }
    return redacted;
  }

  private static void rejectSecrets(ConnectorOptions options) {
    options
        .getMap("properties")
        .forEach(
            (key, value) -> {
              if (!PublicSettings.isPublicProperty(key, value)) {
                throw new InvalidOptionException(
                    "properties",
                    key + " is refused, because it may be a secret: " + SECRET_ADVICE);
              }
              rejectCredentials("properties." + key, value);
            });
    for (String key : List.of("uri", "warehouse")) {
      options.findString(key).ifPresent(value -> rejectCredentials(key, value.strip()));
    }
  }

  private static void rejectCredentials(String key, String value) {
    if (PublicSettings.hasCredentials(value)) {
      throw new InvalidOptionException(
          key, key + " must not contain credentials or unknown parameters: " + SECRET_ADVICE);
    }
  }

  /** No message repeats the URI, which may hold a password. */
  private static String parseUri(ConnectorOptions options) {
    String uri = options.getString("uri").strip();
    if (Stream.of("jdbc:", "http://", "https://").noneMatch(uri::startsWith)) {
      throw new InvalidOptionException(
          "uri", "uri: expected jdbc:... for a JDBC catalog, or http(s)://... for a REST catalog");
    }
    if (uri.startsWith(SQLITE_PREFIX) && !uri.startsWith(SQLITE_PREFIX + "file:")) {
      return SQLITE_PREFIX
          + options.getBaseDirectory().resolve(uri.substring(SQLITE_PREFIX.length()));
    }
    return uri;
  }

  private static String parseWarehouse(ConnectorOptions options) {
    String location = options.getString("warehouse");
    return SCHEME_PATTERN.matcher(location).find()
        ? location
        : options.getPath("warehouse").toString();
  }

  private static TableIdentifier parseTable(String name) {
    if (!name.matches("[^./]+(\\.[^./]+)+")) {
      throw new IllegalArgumentException("expected NAMESPACE.TABLE, but got \"" + name + "\"");
    }
    return TableIdentifier.parse(name);
  }

  private static String validateMode(String mode) {
    if (!mode.equalsIgnoreCase("append")) {
      throw new IllegalArgumentException(
          "an iceberg sink supports only append, but got \"" + mode + "\"");
    }
    return mode;
  }
}
