package io.epochlog.connector.postgres;

import io.epochlog.client.connector.ProgressUpdate;
import io.epochlog.client.connector.SinkClaim;
import io.epochlog.client.connector.SinkException;
import io.epochlog.connector.sql.ProgressStore;
import io.epochlog.connector.sql.Statements;
import io.epochlog.connector.sql.TableName;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;

/**
 * Updates all vnodes of a commit in one statement; one statement per vnode costs as much as copying
 * tens of thousands of rows. Arrays indexed by vnode leave the planner no join to get wrong.
 *
 * <p>The statement locks rows in the order of its scan. A claim terminates the older connections
 * first, so it can deadlock with one only if that belongs to another role; both then retry.
 */
final class PostgresProgressStore extends ProgressStore {
  private static final long NO_UPDATE = -1;

  private final Connection connection;
  private final SinkClaim claim;
  private final String updateSql;

  PostgresProgressStore(Connection connection, TableName table, SinkClaim claim) {
    super(connection, table, claim);
    this.connection = connection;
    this.claim = claim;
    updateSql =
        """
        UPDATE %1$s SET epoch = (?::bigint[])[vnode - %2$d + 1],
          next_sequence = (?::bigint[])[vnode - %2$d + 1]
        WHERE sink_id = ? AND vnode >= %2$d AND vnode < %3$d AND generation = ?
          AND next_sequence = (?::bigint[])[vnode - %2$d + 1]
        """
            .formatted(table, claim.vnodes().start(), claim.vnodes().end());
  }

  /** Free space in each page lets an update skip the index, and needs no vacuum. */
  @Override
  public String getCreateTableSql() {
    return super.getCreateTableSql() + "WITH (fillfactor = 40)";
  }

  @Override
  public void updateProgress(List<ProgressUpdate> updates) throws SQLException, SinkException {
    long[] epochs = new long[claim.vnodes().getSize()];
    long[] nextSequences = new long[epochs.length];
    long[] expectedSequences = new long[epochs.length];
    Arrays.fill(expectedSequences, NO_UPDATE);
    for (ProgressUpdate update : updates) {
      int index = update.progress().vnode() - claim.vnodes().start();
      epochs[index] = update.progress().epoch().value();
      nextSequences[index] = update.progress().nextSequence();
      expectedSequences[index] = update.expectedSequence();
    }
    String sinkId = claim.sinkId().toString();
    long generation = claim.generation().value();
    try (PreparedStatement statement = connection.prepareStatement(updateSql)) {
      Statements.bindParameters(
          statement, epochs, nextSequences, sinkId, generation, expectedSequences);
      int mismatchCount = updates.size() - statement.executeUpdate();
      if (mismatchCount != 0) {
        throw createFencedError(
            "%d of the vnodes %s have another generation or sequence"
                .formatted(mismatchCount, claim.vnodes()));
      }
    }
  }
}
