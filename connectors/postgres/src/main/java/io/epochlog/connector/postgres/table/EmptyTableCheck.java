package io.epochlog.connector.postgres.table;

import io.epochlog.client.connector.Sink;
import io.epochlog.client.connector.SinkException;
import io.epochlog.connector.postgres.connection.PostgresConnections;
import io.epochlog.connector.postgres.connection.PostgresOptions;
import io.epochlog.connector.sql.Statements;
import io.epochlog.connector.sql.TableName;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Implements {@link Sink#isTargetEmpty}. */
public final class EmptyTableCheck {
  private static final Logger LOG = LoggerFactory.getLogger(EmptyTableCheck.class);

  private EmptyTableCheck() {}

  public static boolean areShardsEmpty(PostgresOptions options) {
    TableName table = options.sql().table();
    for (String url : options.urls()) {
      try (Connection connection = PostgresConnections.openCheckConnection(url, options)) {
        if (!isTableEmpty(connection, table) || !isTableEmpty(connection, table.toLowerCase())) {
          return false;
        }
      } catch (SQLException | SinkException e) {
        LOG.debug("table {} is not checked", table, e);
        return false;
      }
    }
    return true;
  }

  /** A trigger or rule may have written the rows elsewhere, and row security may hide them. */
  public static boolean isTableEmpty(Connection connection, TableName table) throws SQLException {
    List<Relation> relations = Relation.readRelations(connection, List.of(table));
    if (mayRedirectRows(relations)) {
      return false;
    }
    return relations.isEmpty()
        || Statements.queryRows(
                connection, "SELECT 1 FROM " + table + " LIMIT 1", row -> row.getInt(1))
            .isEmpty();
  }

  public static boolean mayRedirectRows(List<Relation> relations) {
    return relations.stream()
        .anyMatch(part -> part.hasTriggers() || part.hasRules() || part.hasRowSecurity());
  }
}
