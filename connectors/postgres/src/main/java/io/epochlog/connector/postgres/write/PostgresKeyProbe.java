package io.epochlog.connector.postgres.write;

import io.epochlog.client.connector.SinkException;
import io.epochlog.connector.postgres.copy.ColumnEncoder;
import io.epochlog.connector.postgres.copy.CopyChunk;
import io.epochlog.connector.postgres.copy.StagingTable;
import io.epochlog.connector.sql.ColumnMapping;
import io.epochlog.connector.sql.RejectedRowException;
import io.epochlog.connector.sql.RowBuffer;
import io.epochlog.connector.sql.Statements;
import io.epochlog.connector.sql.dialect.KeyProbe;
import io.epochlog.connector.sql.dialect.SqlSession;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/** Encodes each key, and stages the others, because only the server knows an enum's labels. */
public final class PostgresKeyProbe implements KeyProbe {
  /** A data exception, or an index entry above the limit of a B-tree. */
  private static final String UNSTORABLE_STATES = "22...|54000";

  private final Connection connection;
  private final CopyChunk chunk;
  private final List<ColumnEncoder> encoders = new ArrayList<>();
  private final StagingTable staging;

  public PostgresKeyProbe(KeyedTarget target, List<ColumnMapping> keyColumns)
      throws SQLException, SinkException {
    connection = target.connection();
    chunk = target.channel().getChunk();
    for (ColumnMapping column : keyColumns) {
      if (!target.getType(column).needsTextInput(column)) {
        encoders.add(new ColumnEncoder(column, target.getType(column)));
      }
    }
    staging = target.createStagingTable("epochlog_probed_keys", keyColumns);
    copyCompression(target, keyColumns);
    Statements.executeSql(
        connection,
        "CREATE INDEX ON %s (%s)"
            .formatted(staging.getName(), ColumnMapping.joinNames(keyColumns)));
  }

  /** Otherwise the staging table's index could refuse a key that fits into the target's. */
  private void copyCompression(KeyedTarget target, List<ColumnMapping> keyColumns)
      throws SQLException {
    // Older catalogs have no column attcompression.
    List<String> actions =
        Statements.queryRows(
            connection,
            """
            SELECT format('ALTER %I SET COMPRESSION %s', attname, CASE method WHEN 'l' THEN 'lz4' ELSE 'pglz' END)
            FROM pg_attribute, LATERAL (SELECT to_jsonb(pg_attribute) ->> 'attcompression') own (method)
            WHERE attrelid = to_regclass(?) AND attname = ANY (?) AND method <> ''
            """,
            row -> row.getString(1),
            target.name().toString(),
            ColumnMapping.listTargetNames(keyColumns).toArray(String[]::new));
    for (String action : actions) {
      Statements.executeSql(connection, "ALTER TABLE %s %s".formatted(staging.getName(), action));
    }
  }

  @Override
  public BitSet findUnstorableKeys(RowBuffer rows, int[] rowIndexes) throws SQLException {
    BitSet unstorableRows = new BitSet();
    for (int row : rowIndexes) {
      unstorableRows.set(row, !canEncodeKey(rows, row));
    }
    bisectKeys(
        rows,
        Arrays.stream(rowIndexes).filter(row -> !unstorableRows.get(row)).toArray(),
        unstorableRows);
    return unstorableRows;
  }

  private boolean canEncodeKey(RowBuffer rows, int row) throws SQLException {
    try {
      for (ColumnEncoder encoder : encoders) {
        chunk.rowCount = 1;
        chunk.rows[0] = row;
        chunk.offsets[0] = 0;
        chunk.convertedFields.clear();
        byte[] field = new byte[encoder.measureFields(rows, chunk) + chunk.offsets[0]];
        chunk.offsets[0] = 0;
        encoder.writeFields(rows, chunk, field);
      }
      return true;
    } catch (RejectedRowException _) {
      return false;
    }
  }

  private void bisectKeys(RowBuffer rows, int[] rowIndexes, BitSet unstorableRows)
      throws SQLException {
    if (rowIndexes.length == 0 || tryStageKeys(rows, rowIndexes)) {
      return;
    }
    if (rowIndexes.length == 1) {
      unstorableRows.set(rowIndexes[0]);
      return;
    }
    int middle = rowIndexes.length / 2;
    bisectKeys(rows, Arrays.copyOfRange(rowIndexes, 0, middle), unstorableRows);
    bisectKeys(rows, Arrays.copyOfRange(rowIndexes, middle, rowIndexes.length), unstorableRows);
  }

  private boolean tryStageKeys(RowBuffer rows, int[] rowIndexes) throws SQLException {
    try {
      staging.stageRows(rows, rowIndexes);
    } catch (SQLException e) {
      if (!String.valueOf(e.getSQLState()).matches(UNSTORABLE_STATES)) {
        throw e;
      }
      Statements.executeSql(connection, "ROLLBACK TO " + SqlSession.ROWS_SAVEPOINT);
      return false;
    }
    Statements.executeSql(connection, staging.takeClearSql());
    return true;
  }
}
