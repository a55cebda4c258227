package io.epochlog.connector.postgres;

import io.epochlog.client.connector.SinkException;
import io.epochlog.connector.sql.CommittedSinks;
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
}
