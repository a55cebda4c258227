package io.epochlog.connector.postgres.write;

import io.epochlog.client.connector.SinkException;
import io.epochlog.connector.postgres.copy.ColumnEncoder;
import io.epochlog.connector.postgres.copy.CopyBuffer;
import io.epochlog.connector.postgres.copy.CopyChunk;
import io.epochlog.connector.postgres.copy.PostgresType;
import io.epochlog.connector.sql.ColumnMapping;
import io.epochlog.connector.sql.RowBuffer;
import java.nio.ByteBuffer;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.postgresql.core.BaseConnection;
import org.postgresql.jdbc.PgArray;
import org.postgresql.jdbc.PreferQueryMode;

/** Binds each column of some rows as a binary array, whose elements are fields of binary COPY. */
final class ColumnArrays {
  /** The dimension count, the null flag, the element type, the length and the lower bound. */
  static final int HEADER_BYTES = 5 * Integer.BYTES;

  private final KeyedTarget target;
  private final List<ColumnEncoder> encoders = new ArrayList<>();

  ColumnArrays(KeyedTarget target) throws SinkException {
    this.target = target;
    for (ColumnMapping column : target.columns()) {
      encoders.add(new ColumnEncoder(column, target.getType(column)));
    }
  }

  /** The simple query protocol has no binary parameters. */
  boolean canBindColumns() throws SQLException {
    return target.connection().unwrap(BaseConnection.class).getPreferQueryMode()
            != PreferQueryMode.SIMPLE
        && target.columns().stream()
            .noneMatch(column -> target.getType(column).needsTextInput(column));
  }

  /** Returns a select list of the bound rows. In FROM, unnest would first store all of them. */
  String buildSelectList() {
    return ColumnMapping.joinColumns(target.columns(), "pg_catalog.unnest(?) AS %s", ", ");
  }

  /** Sets the first parameters of {@code statement}. */
  void bindRows(PreparedStatement statement, RowBuffer rows, int[] rowIndexes) throws SQLException {
    BaseConnection connection = target.connection().unwrap(BaseConnection.class);
    CopyBuffer buffer = target.channel().getBuffer();
    try {
      for (int index = 0; index < encoders.size(); index++) {
        PostgresType type = target.getType(target.columns().get(index));
        buffer.clear();
        buffer.skipBytes(HEADER_BYTES);
        putHeader(ByteBuffer.wrap(buffer.getArray()), type.oid(), rowIndexes.length);
        appendElements(encoders.get(index), rows, rowIndexes, buffer);
        statement.setArray(
            index + 1,
            new PgArray(
                connection, type.arrayOid(), Arrays.copyOf(buffer.getArray(), buffer.getSize())));
      }
    } finally {
      buffer.shrinkCapacity();
      target.channel().getChunk().convertedFields.shrinkCapacity();
    }
  }

  static void putHeader(ByteBuffer array, int elementOid, int elementCount) {
    array.putInt(1).putInt(1).putInt(elementOid).putInt(elementCount).putInt(1);
  }

  /** Decodes a binary {@code integer[]} without nulls. An empty one has a shorter header. */
  static int[] decodeIntegers(byte[] array) {
    ByteBuffer buffer = ByteBuffer.wrap(array);
    int[] values = new int[Math.max(0, array.length - HEADER_BYTES) / (2 * Integer.BYTES)];
    Arrays.setAll(values, index -> buffer.getInt(HEADER_BYTES + (2 * index + 1) * Integer.BYTES));
    return values;
  }

  private void appendElements(
      ColumnEncoder encoder, RowBuffer rows, int[] rowIndexes, CopyBuffer buffer)
      throws SQLException {
    CopyChunk chunk = target.channel().getChunk();
    for (int start = 0; start < rowIndexes.length; start += CopyChunk.MAX_ROW_COUNT) {
      chunk.rowCount = Math.min(CopyChunk.MAX_ROW_COUNT, rowIndexes.length - start);
      System.arraycopy(rowIndexes, start, chunk.rows, 0, chunk.rowCount);
      Arrays.fill(chunk.offsets, 0);
      chunk.convertedFields.clear();
      int commonBytes = encoder.measureFields(rows, chunk);
      int endOffset = buffer.getSize();
      for (int index = 0; index < chunk.rowCount; index++) {
        int fieldBytes = commonBytes + chunk.offsets[index];
        chunk.offsets[index] = endOffset;
        endOffset += fieldBytes;
      }
      buffer.skipBytes(endOffset - buffer.getSize());
      encoder.writeFields(rows, chunk, buffer.getArray());
    }
  }
}
