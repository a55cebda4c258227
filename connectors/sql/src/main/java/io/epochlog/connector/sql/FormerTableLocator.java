package io.epochlog.connector.sql;

import com.google.common.collect.Iterables;
import io.epochlog.client.connector.FormerSink;
import io.epochlog.client.connector.FormerSink.Succession;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Finds the tables of former sinks, and compares their target with the present sink's. */
final class FormerTableLocator {
  private final SqlSession session;
  private final Connection connection;
  private final TableCatalog catalog;
  private final SqlSinkOptions options;
  private @Nullable List<String> tableIds;

  FormerTableLocator(SqlSession session, Connection connection, SqlSinkOptions options) {
    this.session = session;
    this.connection = connection;
    this.catalog = new TableCatalog(session, connection, options);
    this.options = options;
  }

  Optional<TableName> findKeyTable(FormerSink former) throws SQLException {
    TableName name = SinkTables.getKeyTable(former.sinkId(), getProgressName(former));
    for (TableName candidate : listLocations(former, name)) {
      try {
        if (catalog.hasTable(candidate)) {
          return Optional.of(candidate);
        }
      } catch (SQLException e) {
        // The search path of another role may have a schema that this one cannot use.
        if (former.succession() == Succession.INHERITED
            || candidate.equals(name)
            || !FormerSinks.INSUFFICIENT_PRIVILEGE.equals(e.getSQLState())) {
          throw e;
        }
      }
    }
    return Optional.empty();
  }

  /**
   * Returns whether this store has progress of {@code former}, or any that the user cannot read.
   */
  boolean hasStoredProgress(FormerSink former) throws SQLException {
    try {
      return !listGenerations(former, resolveProgressTable(former)).isEmpty();
    } catch (SQLException e) {
      if (FormerSinks.INSUFFICIENT_PRIVILEGE.equals(e.getSQLState())) {
        return true;
      }
      throw e;
    }
  }

  boolean hasSameId(FormerSink former) throws SQLException {
    if (former.tableIds().isEmpty()) {
      return false;
    }
    if (tableIds == null) {
      tableIds = session.listTableIds(catalog.resolveName(options.table()));
    }
    return !Collections.disjoint(former.tableIds(), tableIds);
  }

  boolean hasSameTable(FormerSink former) throws SQLException {
    TableName own = options.table();
    TableName other = SqlSinkOptions.parseTable(former.options());
    if (isKnownWriter(former) || !own.mayEqual(other)) {
      return isKnownWriter(former);
    }
    if ((own.schema() == null) == (other.schema() == null)) {
      return true;
    }
    String schema = session.findSchema(catalog.resolveName(new TableName(null, own.name())));
    return schema.equalsIgnoreCase(own.schema() == null ? other.schema() : own.schema());
  }

  /**
   * Returns whether {@code former} is of this job, and may not have been this table's last writer.
   */
  boolean isRemovedOrMoved(FormerSink former) throws SQLException {
    return former.succession() == Succession.REMOVED
        || (former.succession() == Succession.REPLACED && !hasSameTable(former));
  }

  TableName resolveProgressTable(FormerSink former) throws SQLException {
    List<TableName> locations = listLocations(former, getProgressName(former));
    for (TableName candidate : locations.subList(0, locations.size() - 1)) {
      if (hasReadableProgress(former, candidate)) {
        return candidate;
      }
    }
    return locations.getLast();
  }

  List<Long> listGenerations(FormerSink former, TableName table) throws SQLException {
    String sql = "SELECT DISTINCT generation FROM %s WHERE sink_id = ?".formatted(table);
    return catalog.hasTable(table)
        ? Statements.queryRows(connection, sql, row -> row.getLong(1), former.sinkId().toString())
        : List.of();
  }

  private boolean isKnownWriter(FormerSink former) throws SQLException {
    return former.succession() == Succession.INHERITED || hasSameId(former);
  }

  /** Other schemas have progress tables of the same name, also those of other roles. */
  private boolean hasReadableProgress(FormerSink former, TableName table) throws SQLException {
    try {
      return !listGenerations(former, table).isEmpty();
    } catch (SQLException e) {
      if (FormerSinks.INSUFFICIENT_PRIVILEGE.equals(e.getSQLState())) {
        return false;
      }
      throw e;
    }
  }

  /**
   * A predecessor in the same table may have found {@code table} through another search path. This
   * session's comes last. A renamed schema has taken {@code table} along, so the schemas of this
   * sink's tables are tried before that.
   */
  private List<TableName> listLocations(FormerSink former, TableName table) throws SQLException {
    List<String> schemas =
        table.schema() == null && isKnownWriter(former)
            ? session.listSearchSchemas(former.options())
            : List.of();
    List<TableName> locations = new ArrayList<>();
    if (!schemas.isEmpty()) {
      for (String schema : Iterables.concat(List.of(findSchema(options.table())), schemas)) {
        locations.add(new TableName(schema, table.name()));
      }
    }
    if (isRemovedOrMoved(former)
        || (former.succession() != Succession.INHERITED && hasSameId(former))) {
      locations.add(table);
      locations.add(new TableName(findSchema(options.table()), table.name()));
      if (options.progressTable() != null) {
        locations.add(new TableName(findSchema(options.progressTable()), table.name()));
      }
    }
    locations.add(table);
    return locations;
  }

  private String findSchema(TableName table) throws SQLException {
    TableName resolved = catalog.resolveName(table);
    return resolved.schema() != null ? resolved.schema() : session.findSchema(resolved);
  }

  private TableName getProgressName(FormerSink former) throws SQLException {
    return catalog.resolveProgressTable(
        catalog.resolveName(SqlSinkOptions.parseTable(former.options())),
        SqlSinkOptions.parseProgressTable(former.options()));
  }
}
