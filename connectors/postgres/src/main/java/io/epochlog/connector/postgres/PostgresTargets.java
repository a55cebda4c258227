package io.epochlog.connector.postgres;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Splitter;
import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.Locations;
import io.epochlog.client.connector.Sink;
import io.epochlog.client.connector.SinkException;
import io.epochlog.client.connector.SinkFactory;
import io.epochlog.connector.postgres.connection.PostgresConnections;
import io.epochlog.connector.postgres.connection.PostgresOptions;
import io.epochlog.connector.postgres.table.TransactionPrologue;
import io.epochlog.connector.sql.SqlSinkOptions;
import io.epochlog.connector.sql.Statements;
import io.epochlog.connector.sql.TableName;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Locale;
import java.util.Properties;
import java.util.Set;
import java.util.TreeSet;
import org.postgresql.Driver;
import org.postgresql.PGProperty;

/** Finds the tables that a sink's options name. */
final class PostgresTargets {
  private PostgresTargets() {}

  /**
   * Implements {@link SinkFactory#identifyTargets}, from only the options that locate the table.
   */
  static Set<String> identifyTargets(ConnectorOptions options) {
    // The sink writes the lower-case table if only that exists.
    TableName table = SqlSinkOptions.parseTable(options).toLowerCase();
    Properties defaults = new Properties();
    PGProperty.USER.set(defaults, options.findString("user").orElse(null));
    Set<String> ids = new TreeSet<>();
    for (String url : PostgresOptions.parseUrls(options)) {
      Properties parsed = requireNonNull(Driver.parseURL(url, defaults));
      String schema = requireNonNullElse(table.schema(), getDefaultSchema(parsed));
      String database = requireNonNullElse(PGProperty.PG_DBNAME.getOrNull(parsed), "");
      List<String> hosts = splitProperty(PGProperty.PG_HOST, parsed);
      List<String> ports = splitProperty(PGProperty.PG_PORT, parsed);
      for (int index = 0; index < hosts.size(); index++) {
        String port = ports.get(Math.min(index, ports.size() - 1));
        for (String host : Locations.resolveHost(hosts.get(index))) {
          ids.add("table %s.%s in %s:%s/%s".formatted(schema, table.name(), host, port, database));
        }
      }
    }
    return ids;
  }

  /** Implements {@link Sink#resolveTargets}. */
  static Set<String> resolveTargets(PostgresOptions options) throws SinkException {
    Set<String> ids = new TreeSet<>();
    for (String url : options.urls()) {
      try (Connection connection = PostgresConnections.openCheckConnection(url, options)) {
        TableName table = options.sql().table();
        if (TransactionPrologue.describeTable(connection, table).isEmpty()) {
          table = table.toLowerCase();
        }
        ids.add(
            "table %s.%s in database %s"
                .formatted(
                    table.schema() != null ? table.schema() : findSchema(connection, table),
                    table.name(),
                    identifyDatabase(connection)));
      } catch (SQLException e) {
        throw new SinkException(SinkException.Kind.RETRYABLE, String.valueOf(e.getMessage()), e);
      }
    }
    return ids;
  }

  /** The start time identifies a server under any address. */
  static String identifyDatabase(Connection connection) throws SQLException {
    String sql =
        "SELECT current_database() || ' of the server that started at ' || extract(epoch FROM pg_postmaster_start_time())";
    return Statements.queryRows(connection, sql, row -> row.getString(1)).getFirst();
  }

  /** Returns the schema in which a {@code table} without one is found, or would be created. */
  static String findSchema(Connection connection, TableName table) throws SQLException {
    String sql =
        """
        SELECT coalesce((SELECT nspname FROM pg_class JOIN pg_namespace ON pg_namespace.oid = relnamespace
          WHERE pg_class.oid = to_regclass(?)), current_schema(), '')
        """;
    return Statements.queryRows(connection, sql, row -> row.getString(1), table.toString())
        .getFirst();
  }

  private static String getDefaultSchema(Properties parsed) {
    List<String> schemas = splitProperty(PGProperty.CURRENT_SCHEMA, parsed);
    return schemas.isEmpty()
        ? "public"
        : schemas.getFirst().replace("\"", "").toLowerCase(Locale.ROOT);
  }

  private static List<String> splitProperty(PGProperty property, Properties parsed) {
    return Splitter.on(',')
        .trimResults()
        .omitEmptyStrings()
        .splitToList(requireNonNullElse(property.getOrNull(parsed), ""));
  }
}
