package io.epochlog.connector.postgres;

import io.epochlog.client.connector.SinkException;
import io.epochlog.connector.sql.CommittedSinks;
import io.epochlog.connector.sql.Statements;
import io.epochlog.connector.sql.TableColumn;
import io.epochlog.connector.sql.TableName;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;

/** Reads the primary of each shard for the replay guard. A standby may lack the latest rows. */
record PostgresShardReader(PostgresOptions options) implements CommittedSinks.ShardReader {
  private static final String INVALID_CATALOG_NAME = "3D000";
  private static final String INSUFFICIENT_PRIVILEGE = "42501";

  @Override
  public Optional<Connection> openConnection(int shardIndex) throws SQLException, SinkException {
    try {
      return Optional.of(
          PostgresConnections.openCheckConnection(options.urls().get(shardIndex), options));
    } catch (SQLException e) {
      if (INVALID_CATALOG_NAME.equals(e.getSQLState())) {
        return Optional.empty();
      }
      throw e;
    }
  }

  @Override
  public List<TableColumn> describeTable(Connection connection, TableName table)
      throws SQLException {
    return TransactionPrologue.describeTable(connection, table);
  }

  @Override
  public boolean isPermissionError(SQLException error) {
    return INSUFFICIENT_PRIVILEGE.equals(error.getSQLState());
  }

  @Override
  public List<String> listTableIds(Connection connection, TableName table) throws SQLException {
    String systemId = ServerIdentity.readIdentity(connection).systemId();
    return Statements.queryRows(
        connection,
        "SELECT concat(to_regclass(?)::oid)",
        row -> systemId + "/" + row.getString(1),
        table.toString());
  }

  /** Every role may read the size of a table, which is 0 until its first row and after TRUNCATE. */
  @Override
  public boolean mayHaveRows(Connection connection, TableName table) throws SQLException {
    return hidesRows(connection, table)
        ? queryCondition(
            connection,
            Relation.buildTreeSql(List.of(table))
                + "SELECT sum(pg_relation_size(id)) > 0 FROM tree")
        : CommittedSinks.ShardReader.super.mayHaveRows(connection, table);
  }

  @Override
  public boolean hidesRows(Connection connection, TableName table) throws SQLException {
    return queryCondition(
        connection,
        "SELECT NOT has_table_privilege(%1$s, 'SELECT') OR row_security_active(%1$s)"
            .formatted(TransactionPrologue.buildRegclass(table)));
  }

  private static boolean queryCondition(Connection connection, String sql) throws SQLException {
    return Statements.queryRows(connection, sql, row -> row.getBoolean(1)).getFirst();
  }
}
