package io.epochlog.connector.postgres.copy;

import static java.util.Objects.requireNonNull;

import io.epochlog.client.connector.SinkException;
import io.epochlog.connector.postgres.connection.PostgresOptions;
import io.epochlog.connector.postgres.table.ErrorContext;
import io.epochlog.connector.sql.ColumnMapping;
import io.epochlog.connector.sql.RowBuffer;
import io.epochlog.connector.sql.TableName;
import java.sql.SQLDataException;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.postgresql.copy.CopyIn;
import org.postgresql.util.PSQLException;
import org.postgresql.util.ServerErrorMessage;

/** Appends rows with binary COPY. The server ingests one message while the next is encoded. */
final class CopyWriter implements RowLoader {
  private static final int MESSAGE_BYTES = 64 << 10;

  /** Each column writes all over a chunk, so that should stay in the first-level cache. */
  private static final int CHUNK_BYTES = 24 << 10;

  /** Two lengths, the row's index and its retraction flag. */
  private static final int CONTROL_FIELD_BYTES = 3 * Integer.BYTES + Byte.BYTES;

  private final CopyChannel channel;
  private final TableName table;
  private final List<String> columnNames;
  private final String copySql;

  private final ColumnEncoder[] encoders;
  private final boolean hasControlColumns;
  private final CopyBuffer buffer;
  private final CopyChunk chunk;
  private long insertedCount;

  CopyWriter(
      CopyChannel channel,
      TableName table,
      List<ColumnMapping> columns,
      Map<ColumnMapping, PostgresType> types,
      boolean hasControlColumns)
      throws SinkException {
    this.channel = channel;
    this.table = table;
    columnNames = ColumnMapping.listTargetNames(columns);
    this.buffer = channel.getBuffer();
    this.chunk = channel.getChunk();
    this.hasControlColumns = hasControlColumns;
    copySql =
        "COPY %s (%s%s) FROM STDIN (FORMAT binary)"
            .formatted(
                table,
                ColumnMapping.joinNames(columns),
                hasControlColumns ? ", " + String.join(", ", PostgresOptions.CONTROL_COLUMNS) : "");
    encoders = new ColumnEncoder[columns.size()];
    for (int index = 0; index < encoders.length; index++) {
      encoders[index] =
          new ColumnEncoder(columns.get(index), requireNonNull(types.get(columns.get(index))));
    }
  }

  @Override
  public long copyRows(RowBuffer rows, int[] rowIndexes) throws SQLException {
    insertedCount = 0;
    try {
      for (int index = 0; index < rowIndexes.length; ) {
        index = executeCopy(rows, rowIndexes, index);
      }
    } catch (PSQLException failure) {
      ServerErrorMessage message = failure.getServerErrorMessage();
      throw message == null ? failure : new ErrorContext.CopyException(message, table, columnNames);
    } finally {
      buffer.shrinkCapacity();
      chunk.convertedFields.shrinkCapacity();
    }
    return insertedCount;
  }

  /** Runs one COPY of at least one row, and returns the index after its last in rowIndexes. */
  private int executeCopy(RowBuffer rows, int[] rowIndexes, int startIndex) throws SQLException {
    int maxBytes = channel.getMaxCopyBytes();
    CopyIn copy = channel.startCopy(copySql);
    buffer.clear();
    buffer.putHeader();
    int index = startIndex;
    try {
      do {
        selectChunk(rows, rowIndexes, index);
        encodeChunk(rows, maxBytes);
        index += chunk.rowCount;
        if (buffer.getSize() >= MESSAGE_BYTES && maxBytes > MESSAGE_BYTES) {
          sendMessage(copy);
        }
      } while (index < rowIndexes.length && maxBytes > MESSAGE_BYTES);
    } catch (SQLDataException e) {
      copy.cancelCopy();
      throw e;
    }
    buffer.putTrailer();
    sendMessage(copy);
    insertedCount += channel.endCopy(copy);
    return index;
  }

  private void selectChunk(RowBuffer rows, int[] rowIndexes, int startIndex) {
    int maxRowCount = Math.min(CopyChunk.MAX_ROW_COUNT, rowIndexes.length - startIndex);
    long byteCount = 0;
    for (chunk.rowCount = 0;
        chunk.rowCount < maxRowCount && byteCount < CHUNK_BYTES;
        chunk.rowCount++) {
      int row = rowIndexes[startIndex + chunk.rowCount];
      chunk.rows[chunk.rowCount] = row;
      chunk.offsets[chunk.rowCount] = 0;
      byteCount += rows.getValueBytes(row) + (long) Integer.BYTES * encoders.length;
    }
  }

  /**
   * Appends the chunk to the buffer, after cutting it to at least one row and else {@code
   * maxBytes}.
   */
  private void encodeChunk(RowBuffer rows, int maxBytes) throws SQLException {
    int commonBytes = Short.BYTES + (hasControlColumns ? CONTROL_FIELD_BYTES : 0);
    chunk.convertedFields.clear();
    for (ColumnEncoder encoder : encoders) {
      commonBytes += encoder.measureFields(rows, chunk);
    }
    int endOffset = buffer.getSize();
    for (int index = 0; index < chunk.rowCount; index++) {
      int rowBytes = commonBytes + chunk.offsets[index];
      if (index > 0 && endOffset + rowBytes > maxBytes) {
        chunk.rowCount = index;
        break;
      }
      chunk.offsets[index] = endOffset;
      endOffset += rowBytes;
    }
    buffer.skipBytes(endOffset - buffer.getSize());
    writeChunk(rows, buffer.getArray());
  }

  private void writeChunk(RowBuffer rows, byte[] output) throws SQLException {
    short fieldCount =
        (short)
            (encoders.length + (hasControlColumns ? PostgresOptions.CONTROL_COLUMNS.size() : 0));
    for (int index = 0; index < chunk.rowCount; index++) {
      chunk.offsets[index] = CopyBuffer.writeShort(output, chunk.offsets[index], fieldCount);
    }
    for (ColumnEncoder encoder : encoders) {
      encoder.writeFields(rows, chunk, output);
    }
    for (int index = 0; hasControlColumns && index < chunk.rowCount; index++) {
      int row = chunk.rows[index];
      int offset = CopyBuffer.writeField(output, chunk.offsets[index], Integer.BYTES, row);
      CopyBuffer.writeField(output, offset, Byte.BYTES, rows.isRetraction(row) ? 1 : 0);
    }
  }

  private void sendMessage(CopyIn copy) throws SQLException {
    copy.writeToCopy(buffer.getArray(), 0, buffer.getSize());
    buffer.clear();
  }
}
