package io.epochlog.connector.postgres;

import io.epochlog.client.connector.SinkClaim;
import io.epochlog.connector.sql.Statements;
import io.epochlog.connector.sql.TableName;
import io.epochlog.connector.sql.progress.ProgressStore;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;

/** Adds the locks that a database with concurrent writers needs. */
final class PostgresProgressStore extends ProgressStore {
  private final Connection connection;
  private final TableName table;
  private final SinkClaim claim;

  PostgresProgressStore(Connection connection, TableName table, SinkClaim claim) {
    super(connection, table, claim);
    this.connection = connection;
    this.table = table;
    this.claim = claim;
  }

  /** Free space in each page lets an update skip the index, and needs no vacuum. */
  @Override
  public String getCreateTableSql() {
    return super.getCreateTableSql() + "WITH (fillfactor = 40)";
  }

  /**
   * The advisory lock also covers vnodes that have no row yet. The timeout frees it if its holder
   * is cut off from the server, which would otherwise block the claims of other vnodes too.
   */
  @Override
  protected void lockOverlappingRows() throws SQLException {
    String sql =
        """
        SET LOCAL idle_in_transaction_session_timeout = '5s';
        SELECT pg_advisory_xact_lock(?);
        SELECT FROM %s WHERE %s ORDER BY start_vnode FOR UPDATE
        """
            .formatted(table, OVERLAP_FILTER);
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      Statements.bindParameters(
          statement,
          claim.sinkId().value().getMostSignificantBits(),
          claim.sinkId().toString(),
          claim.vnodes().start(),
          claim.vnodes().end());
      statement.execute();
    }
  }
}
