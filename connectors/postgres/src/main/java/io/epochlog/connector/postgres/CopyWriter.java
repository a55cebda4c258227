package io.epochlog.connector.postgres;

import static java.util.Objects.requireNonNull;

import io.epochlog.client.connector.SinkException;
import io.epochlog.connector.sql.ColumnMapping;
import io.epochlog.connector.sql.RowBuffer;
import io.epochlog.connector.sql.TableName;
import io.epochlog.core.row.ColumnVector;
import java.math.BigDecimal;
import java.sql.SQLDataException;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.postgresql.copy.CopyIn;

/** Appends rows with binary COPY. The server ingests one chunk while the next is encoded. */
final class CopyWriter {
  private static final int CHUNK_BYTES = 64 << 10;

  private final CopyChannel channel;
  private final String copySql;
  private final List<ColumnMapping> columns;
  private final FieldEncoder[] encoders;
  private final boolean hasControlColumns;
  private final CopyBuffer buffer;
  private long insertedCount;

  CopyWriter(
      CopyChannel channel,
      TableName table,
      List<ColumnMapping> columns,
      Map<ColumnMapping, PostgresType> types,
      boolean hasControlColumns)
      throws SinkException {
    this.channel = channel;
    this.buffer = channel.getBuffer();
    this.columns = columns;
    this.hasControlColumns = hasControlColumns;
    copySql =
        "COPY %s (%s%s) FROM STDIN (FORMAT binary)"
            .formatted(
                table,
                ColumnMapping.joinNames(columns),
                hasControlColumns ? ", " + String.join(", ", StagingTable.CONTROL_COLUMNS) : "");
    encoders = new FieldEncoder[columns.size()];
    for (int index = 0; index < encoders.length; index++) {
      encoders[index] =
          new FieldEncoder(columns.get(index), requireNonNull(types.get(columns.get(index))));
    }
  }

  /** Returns the number of rows that the server has inserted, which a trigger can reduce. */
  long copyRows(RowBuffer rows, int[] rowIndexes) throws SQLException {
    ColumnVector[] vectors =
        columns.stream()
            .map(column -> rows.getColumn(column.bufferIndex()))
            .toArray(ColumnVector[]::new);
    insertedCount = 0;
    try {
      for (int index = 0; index < rowIndexes.length; ) {
        index = executeCopy(rows, vectors, rowIndexes, index);
      }
    } finally {
      buffer.shrinkCapacity();
    }
    return insertedCount;
  }

  /** Runs one COPY of at least one row, and returns the index after its last in rowIndexes. */
  private int executeCopy(RowBuffer rows, ColumnVector[] vectors, int[] rowIndexes, int startIndex)
      throws SQLException {
    int maxBytes = channel.getMaxCopyBytes();
    CopyIn copy = channel.startCopy(copySql);
    buffer.clear();
    buffer.putHeader();
    int index = startIndex;
    try {
      for (; index < rowIndexes.length; index++) {
        int row = rowIndexes[index];
        int rowOffset = buffer.getSize();
        encodeRow(rows, vectors, row);
        if (hasControlColumns) {
          buffer.beginField(Integer.BYTES).putInt(row);
          buffer.putBoolean(rows.isRetraction(row));
        }
        if (buffer.getSize() > maxBytes && index > startIndex) {
          buffer.truncate(rowOffset);
          break;
        }
        if (buffer.getSize() >= CHUNK_BYTES && maxBytes > CHUNK_BYTES) {
          sendChunk(copy);
        }
      }
    } catch (SQLDataException e) {
      copy.cancelCopy();
      throw e;
    }
    buffer.putFieldCount(-1);
    sendChunk(copy);
    insertedCount += channel.endCopy(copy);
    return index;
  }

  private void encodeRow(RowBuffer rows, ColumnVector[] vectors, int row) throws SQLException {
    buffer.putFieldCount(
        encoders.length + (hasControlColumns ? StagingTable.CONTROL_COLUMNS.size() : 0));
    for (int index = 0; index < encoders.length; index++) {
      BigDecimal wideSum =
          rows.isCombined() ? rows.findWideSum(columns.get(index).bufferIndex(), row) : null;
      if (wideSum == null) {
        encoders[index].encodeField(vectors[index], row, buffer);
      } else {
        encoders[index].encodeWideSum(wideSum, buffer);
      }
    }
  }

  private void sendChunk(CopyIn copy) throws SQLException {
    copy.writeToCopy(buffer.getArray(), 0, buffer.getSize());
    buffer.clear();
  }
}
