package io.epochlog.connector.sql.keys;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import io.epochlog.connector.sql.RowBuffer;
import io.epochlog.connector.sql.RowCodec;
import io.epochlog.connector.sql.SqlSinkOptions;
import io.epochlog.connector.sql.dialect.RowWriter;
import io.epochlog.core.row.RowBatch;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Keeps the latest value of each column that mode increment does not sum, if one key of the table
 * can be in several vnodes: the table treats different keys of the log as equal, or the writers'
 * key mapping is unproven. Sink tasks apply those in any order. So the key table has the epoch of
 * each such value, and an earlier epoch's value is passed on as null.
 */
final class LatestValueWriter implements RowWriter {
  /**
   * A {@link KeyHistory} of a version column that no schema has, which an upsert takes for empty.
   */
  private static final ByteString HEADER = ByteString.copyFrom(new byte[] {1, -1, -2});

  /** See {@link KeyTable#isStoredAsNull}. */
  interface NullTest {
    boolean isStoredAsNull(RowBuffer rows, int columnIndex, int row);
  }

  private final NullTest nullTest;
  private final RowWriter increments;
  private final KeyTable keyTable;

  /** Ascending. Columns are only appended to a schema, so a stored history is a prefix. */
  private final int[] columnIndexes;

  LatestValueWriter(
      RowWriter increments, KeyTable keyTable, SqlSinkOptions options, NullTest nullTest) {
    this.nullTest = nullTest;
    this.increments = increments;
    this.keyTable = keyTable;
    columnIndexes = options.streamLatestValueIndexes().toArray();
  }

  @Override
  public void writeRows(RowBuffer rows, int[] rowIndexes) throws SQLException {
    keyTable.lockKeys(rows, rowIndexes);
    for (int[] part : KeyTable.splitRows(rowIndexes)) {
      writePart(rows, part);
    }
  }

  /**
   * Only the insertion of a key can store an omitted value as null. The table then lacks the later
   * value, as after a restore without the key table, so the row's own is the latest.
   */
  @Override
  public Optional<RowWriter> findFallback(SQLException error) {
    if (!isNullViolation(error)) {
      return Optional.empty();
    }
    return Optional.of(
        (rows, rowIndexes) -> {
          if (rowIndexes.length > 1) {
            throw error;
          }
          increments.writeRows(rows, rowIndexes);
        });
  }

  private void writePart(RowBuffer rows, int[] rowIndexes) throws SQLException {
    List<KeyTable.Entry> entries = keyTable.readEntries(rows, rowIndexes);
    Map<String, long[]> epochsByRowId = new HashMap<>();
    RowBuffer current = new RowBuffer(rows.getRows().getSchema());
    RowBatch decoded = new RowBatch(rows.getRows().getSchema());
    for (int index = 0; index < rowIndexes.length; index++) {
      KeyTable.Entry entry = entries.get(index);
      long[] epochs =
          epochsByRowId.computeIfAbsent(entry.rowId(), _ -> decodeEpochs(entry.history()));
      int row = rowIndexes[index];
      RowCodec.decodeRow(RowCodec.encodeRow(rows, row, recordValues(rows, row, epochs)), decoded);
      current.appendRows(decoded);
    }
    keyTable.writeHistories(Maps.transformValues(epochsByRowId, LatestValueWriter::encodeEpochs));
    increments.writeRows(current, IntStream.range(0, rowIndexes.length).toArray());
  }

  /** Raises {@code epochs}, and returns the columns in which {@code row} has an outdated value. */
  private BitSet recordValues(RowBuffer rows, int row, long[] epochs) {
    BitSet outdatedColumns = new BitSet();
    for (int index = 0; index < epochs.length; index++) {
      if (rows.getEpoch(row) < epochs[index]) {
        outdatedColumns.set(columnIndexes[index]);
      } else if (!rows.isRetraction(row)
          && !nullTest.isStoredAsNull(rows, columnIndexes[index], row)) {
        epochs[index] = rows.getEpoch(row);
      }
    }
    return outdatedColumns;
  }

  /** SQLite has no SQLSTATE, and does not translate its messages. */
  private static boolean isNullViolation(SQLException error) {
    return "23502".equals(error.getSQLState())
        || String.valueOf(error.getMessage()).startsWith("[SQLITE_CONSTRAINT_NOTNULL]");
  }

  private long[] decodeEpochs(ByteString history) {
    long[] epochs = new long[columnIndexes.length];
    if (history.startsWith(HEADER)) {
      ByteBuffer input = history.substring(HEADER.size()).asReadOnlyByteBuffer();
      input.asLongBuffer().get(epochs, 0, Math.min(epochs.length, input.remaining() / Long.BYTES));
    }
    return epochs;
  }

  private static byte[] encodeEpochs(long[] epochs) {
    byte[] history = new byte[HEADER.size() + Long.BYTES * epochs.length];
    ByteBuffer.wrap(history).put(HEADER.asReadOnlyByteBuffer()).asLongBuffer().put(epochs);
    return history;
  }
}
