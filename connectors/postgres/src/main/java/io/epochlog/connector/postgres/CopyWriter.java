package io.epochlog.connector.postgres;

import io.epochlog.client.connector.SinkException;
import io.epochlog.connector.sql.ColumnMapping;
import io.epochlog.connector.sql.RowBuffer;
import io.epochlog.connector.sql.RowWriter;
import io.epochlog.connector.sql.TableName;
import io.epochlog.core.row.ColumnVector;
import java.sql.SQLDataException;
import java.sql.SQLException;
import java.util.List;
import org.postgresql.copy.CopyIn;

/** Appends rows with binary COPY. The server ingests one chunk while the next is encoded. */
final class CopyWriter implements RowWriter {
  /** The boolean column of a staging table that holds {@link RowBuffer#isSupersededByNext}. */
  static final String SUPERSEDED_COLUMN = "epochlog_superseded";

  private static final int CHUNK_BYTES = 64 << 10;

  private final CopyChannel channel;
  private final String copySql;
  private final List<ColumnMapping> columns;
  private final FieldEncoder[] encoders;
  private final boolean marksSuperseded;
  private final CopyBuffer buffer = new CopyBuffer();

  CopyWriter(
      CopyChannel channel,
      TableName table,
      List<ColumnMapping> columns,
      List<PostgresType> types,
      boolean marksSuperseded)
      throws SinkException {
    this.channel = channel;
    this.columns = columns;
    this.marksSuperseded = marksSuperseded;
    copySql =
        "COPY %s (%s%s) FROM STDIN (FORMAT binary)"
            .formatted(
                table,
                ColumnMapping.joinNames(columns),
                marksSuperseded ? ", " + SUPERSEDED_COLUMN : "");
    encoders = new FieldEncoder[columns.size()];
    for (int index = 0; index < encoders.length; index++) {
      encoders[index] = new FieldEncoder(columns.get(index), types.get(index));
    }
  }

  @Override
  public void writeRows(RowBuffer rows, int fromRow, int toRow) throws SQLException {
    ColumnVector[] vectors =
        columns.stream()
            .map(column -> rows.getColumn(column.bufferIndex()))
            .toArray(ColumnVector[]::new);
    for (int row = fromRow; row < toRow; ) {
      row = copyRows(rows, vectors, row, toRow);
    }
  }

  /** Runs one COPY of at least one row, and returns the first row that it has left out. */
  private int copyRows(RowBuffer rows, ColumnVector[] vectors, int fromRow, int toRow)
      throws SQLException {
    int maxBytes = channel.getMaxCopyBytes();
    CopyIn copy = channel.startCopy(copySql);
    buffer.clear();
    buffer.putHeader();
    int row = fromRow;
    try {
      for (; row < toRow; row++) {
        int rowOffset = buffer.getSize();
        encodeRow(vectors, row);
        if (marksSuperseded) {
          boolean isSuperseded = row + 1 < toRow && rows.isSupersededByNext(row);
          buffer.beginField(1).put((byte) (isSuperseded ? 1 : 0));
        }
        if (buffer.getSize() > maxBytes && row > fromRow) {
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
    channel.endCopy(copy);
    return row;
  }

  private void encodeRow(ColumnVector[] vectors, int row) throws SQLException {
    buffer.putFieldCount(encoders.length + (marksSuperseded ? 1 : 0));
    for (int index = 0; index < encoders.length; index++) {
      encoders[index].encodeField(vectors[index], row, buffer);
    }
  }

  private void sendChunk(CopyIn copy) throws SQLException {
    copy.writeToCopy(buffer.getArray(), 0, buffer.getSize());
    buffer.clear();
  }
}
