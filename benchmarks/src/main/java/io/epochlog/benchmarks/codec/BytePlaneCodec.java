package io.epochlog.benchmarks.codec;

import io.epochlog.core.row.ColumnVector;
import io.epochlog.core.row.RowBatch;
import java.nio.ByteBuffer;
import java.util.List;

/** Each byte position of each lane stored contiguously, then one compressor call. No nulls. */
final class BytePlaneCodec implements CandidateCodec {
  private static final int BUFFER_BYTES = 20 << 20;

  private final Compressor compressor;
  private final byte[] planes = new byte[BUFFER_BYTES];
  private final byte[] compressed = new byte[Compressor.getMaxCompressedBytes(BUFFER_BYTES)];
  private final long[] lengths = new long[1 << 16];

  BytePlaneCodec(Compressor compressor) {
    this.compressor = compressor;
  }

  @Override
  public List<ByteBuffer> encodeRows(RowBatch rows) {
    int count = rows.getRowCount();
    int position = 0;
    for (int index = 0; index < rows.getSchema().getColumnCount(); index++) {
      ColumnVector column = rows.getColumn(index);
      for (int lane = 0; lane < column.getLaneCount(); lane++) {
        position = splitLane(column.getLane(lane), count, getLaneBytes(column), position);
      }
      if (column.getLaneCount() == 0) {
        for (int row = 0; row < count; row++) {
          lengths[row] = column.getLength(row);
        }
        position = splitLane(lengths, count, Integer.BYTES, position);
        System.arraycopy(column.getData(), 0, planes, position, column.getOffsets()[count]);
        position += column.getOffsets()[count];
      }
    }
    int byteCount = compressor.compress(planes, position, compressed);
    return List.of(
        ByteBuffer.allocate(Integer.BYTES + byteCount)
            .putInt(count)
            .put(compressed, 0, byteCount)
            .flip());
  }

  @Override
  public void decodeRows(ByteBuffer block, RowBatch output) {
    int count = block.getInt(0);
    compressor.decompress(
        block.array(), block.arrayOffset() + Integer.BYTES, block.limit() - Integer.BYTES, planes);
    output.reserveRows(count);
    int position = 0;
    for (int index = 0; index < output.getSchema().getColumnCount(); index++) {
      ColumnVector column = output.getColumn(index);
      for (int lane = 0; lane < column.getLaneCount(); lane++) {
        position = joinLane(column.getLane(lane), count, getLaneBytes(column), position);
      }
      if (column.getLaneCount() == 0) {
        position = joinLane(lengths, count, Integer.BYTES, position);
        int[] offsets = column.getOffsets();
        for (int row = 0; row < count; row++) {
          offsets[row + 1] = offsets[row] + (int) lengths[row];
        }
        System.arraycopy(
            planes, position, column.reserveData(0, offsets[count]), 0, offsets[count]);
        position += offsets[count];
      }
    }
    output.commitRows(count);
  }

  static int getLaneBytes(ColumnVector column) {
    return column.getDefinition().type().getFixedWidthBytes() / column.getLaneCount();
  }

  private int splitLane(long[] lane, int count, int laneBytes, int position) {
    for (int plane = 0; plane < laneBytes; plane++) {
      int start = position + plane * count;
      for (int row = 0; row < count; row++) {
        planes[start + row] = (byte) (lane[row] >>> (8 * plane));
      }
    }
    return position + laneBytes * count;
  }

  private int joinLane(long[] lane, int count, int laneBytes, int position) {
    for (int row = 0; row < count; row++) {
      lane[row] = planes[position + (laneBytes - 1) * count + row];
    }
    for (int plane = laneBytes - 2; plane >= 0; plane--) {
      int start = position + plane * count;
      for (int row = 0; row < count; row++) {
        lane[row] = (lane[row] << 8) | (planes[start + row] & 0xFF);
      }
    }
    return position + laneBytes * count;
  }
}
