package io.epochlog.connector.postgres.copy;

import io.epochlog.client.connector.SinkException;
import io.epochlog.connector.sql.ColumnMapping;
import io.epochlog.connector.sql.RowBuffer;
import io.epochlog.core.row.ColumnVector;
import java.nio.ByteBuffer;
import java.sql.SQLException;

/**
 * Writes one column of a {@link CopyChunk}: it is first measured, and then written between the
 * others.
 */
public final class ColumnEncoder {
  private static final int UUID_BYTES = 16;
  private static final byte JSONB_VERSION = 1;

  private final int bufferIndex;
  private final FieldEncoder fields;
  private final int width;
  private final int prefixBytes;

  /** Where the measured chunk's fields start in {@link CopyChunk#convertedFields}, or -1. */
  private int convertedOffset;

  public ColumnEncoder(ColumnMapping column, PostgresType targetType) throws SinkException {
    bufferIndex = column.bufferIndex();
    fields = new FieldEncoder(column, targetType);
    width = fields.getFixedWidth();
    prefixBytes = fields.isJsonb() ? 1 : 0;
  }

  /** Returns the bytes that every row needs, and adds the further ones to the chunk's offsets. */
  public int measureFields(RowBuffer buffer, CopyChunk chunk) throws SQLException {
    ColumnVector values = buffer.getColumn(bufferIndex);
    convertedOffset = -1;
    if (width > 0) {
      for (int index = 0; values.mayHaveNulls() && index < chunk.rowCount; index++) {
        chunk.offsets[index] -= values.isNull(chunk.rows[index]) ? width : 0;
      }
      return Integer.BYTES + width;
    }
    if (fields.canCopyBytes(values, chunk)) {
      for (int index = 0; index < chunk.rowCount; index++) {
        int row = chunk.rows[index];
        chunk.offsets[index] += values.isNull(row) ? 0 : prefixBytes + values.getLength(row);
      }
      return Integer.BYTES;
    }
    convertedOffset = chunk.convertedFields.getSize();
    for (int index = 0; index < chunk.rowCount; index++) {
      int previousSize = chunk.convertedFields.getSize();
      fields.convertField(buffer, chunk.rows[index], chunk.convertedFields);
      chunk.offsets[index] += chunk.convertedFields.getSize() - previousSize;
    }
    return 0;
  }

  /**
   * Writes the fields at the chunk's offsets, and advances those. The chunk may have lost its last
   * rows.
   */
  public void writeFields(RowBuffer buffer, CopyChunk chunk, byte[] output) throws SQLException {
    ColumnVector values = buffer.getColumn(bufferIndex);
    if (convertedOffset >= 0) {
      copyConvertedFields(chunk, output);
    } else if (width == 0) {
      copyBytes(values, chunk, output);
    } else if (width == UUID_BYTES) {
      writeUuids(values, chunk, output);
    } else {
      fields.convertValues(buffer, chunk);
      if (values.mayHaveNulls()) {
        writeNullableValues(values, chunk, output);
      } else {
        CopyBuffer.writeFields(output, chunk.offsets, width, chunk.values, chunk.rowCount);
      }
    }
  }

  private void writeNullableValues(ColumnVector values, CopyChunk chunk, byte[] output) {
    for (int index = 0; index < chunk.rowCount; index++) {
      int offset = chunk.offsets[index];
      chunk.offsets[index] =
          values.isNull(chunk.rows[index])
              ? CopyBuffer.writeLength(output, offset, CopyBuffer.NULL_LENGTH)
              : CopyBuffer.writeField(output, offset, width, chunk.values[index]);
    }
  }

  private static void writeUuids(ColumnVector values, CopyChunk chunk, byte[] output) {
    for (int index = 0; index < chunk.rowCount; index++) {
      int row = chunk.rows[index];
      boolean isNull = values.isNull(row);
      int offset =
          CopyBuffer.writeLength(
              output, chunk.offsets[index], isNull ? CopyBuffer.NULL_LENGTH : UUID_BYTES);
      if (!isNull) {
        offset = CopyBuffer.writeLong(output, offset, values.getLongVector(0)[row]);
        offset = CopyBuffer.writeLong(output, offset, values.getLongVector(1)[row]);
      }
      chunk.offsets[index] = offset;
    }
  }

  private void copyBytes(ColumnVector values, CopyChunk chunk, byte[] output) {
    for (int index = 0; index < chunk.rowCount; index++) {
      int row = chunk.rows[index];
      int length = values.getLength(row);
      boolean isNull = values.isNull(row);
      int offset =
          CopyBuffer.writeLength(
              output, chunk.offsets[index], isNull ? CopyBuffer.NULL_LENGTH : prefixBytes + length);
      if (prefixBytes > 0 && !isNull) {
        output[offset++] = JSONB_VERSION;
      }
      System.arraycopy(values.getData(), values.getOffsets()[row], output, offset, length);
      chunk.offsets[index] = offset + length;
    }
  }

  private void copyConvertedFields(CopyChunk chunk, byte[] output) {
    ByteBuffer source = ByteBuffer.wrap(chunk.convertedFields.getArray()).position(convertedOffset);
    for (int index = 0; index < chunk.rowCount; index++) {
      int fieldBytes = Integer.BYTES + Math.max(0, source.getInt(source.position()));
      source.get(output, chunk.offsets[index], fieldBytes);
      chunk.offsets[index] += fieldBytes;
    }
  }
}
