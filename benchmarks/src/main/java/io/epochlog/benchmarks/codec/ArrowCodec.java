package io.epochlog.benchmarks.codec;

import io.epochlog.core.row.ColumnVector;
import io.epochlog.core.row.RowBatch;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.Channels;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.apache.arrow.memory.ArrowBuf;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.compression.AbstractCompressionCodec;
import org.apache.arrow.vector.compression.CompressionUtil;
import org.apache.arrow.vector.ipc.ReadChannel;
import org.apache.arrow.vector.ipc.WriteChannel;
import org.apache.arrow.vector.ipc.message.ArrowFieldNode;
import org.apache.arrow.vector.ipc.message.ArrowRecordBatch;
import org.apache.arrow.vector.ipc.message.MessageSerializer;

/**
 * One Arrow IPC record batch message with compressed buffers. It favours Arrow: no schema message,
 * no validity buffers, no vector objects, and lz4 blocks without the frame format.
 */
final class ArrowCodec implements CandidateCodec {
  private final BufferAllocator allocator = new RootAllocator();
  private final BufferCodec codec;
  private final ByteArrayOutputStream stream = new ByteArrayOutputStream();

  ArrowCodec(Compressor compressor) {
    codec = new BufferCodec(compressor);
  }

  @Override
  public List<ByteBuffer> encodeRows(RowBatch rows) {
    int count = rows.getRowCount();
    List<ArrowFieldNode> nodes = new ArrayList<>();
    List<ArrowBuf> buffers = new ArrayList<>();
    for (int index = 0; index < rows.getSchema().getColumnCount(); index++) {
      ColumnVector column = rows.getColumn(index);
      nodes.add(new ArrowFieldNode(count, 0));
      buffers.add(allocator.getEmpty());
      if (column.getLaneCount() > 0) {
        buffers.add(codec.compress(allocator, writeLanes(column, count)));
      } else {
        ArrowBuf offsets = allocateBuffer(Integer.BYTES * (count + 1));
        createView(offsets).asIntBuffer().put(column.getOffsets(), 0, count + 1);
        buffers.add(codec.compress(allocator, offsets));
        ArrowBuf data = allocateBuffer(column.getOffsets()[count]);
        data.setBytes(0, column.getData(), 0, column.getOffsets()[count]);
        buffers.add(codec.compress(allocator, data));
      }
    }
    stream.reset();
    try (ArrowRecordBatch batch =
        new ArrowRecordBatch(
            count, nodes, buffers, CompressionUtil.createBodyCompression(codec), true, false)) {
      MessageSerializer.serialize(new WriteChannel(Channels.newChannel(stream)), batch);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return List.of(ByteBuffer.wrap(stream.toByteArray()));
  }

  @Override
  public void decodeRows(ByteBuffer block, RowBatch output) {
    ReadChannel channel =
        new ReadChannel(
            Channels.newChannel(
                new ByteArrayInputStream(block.array(), block.arrayOffset(), block.limit())));
    try (ArrowRecordBatch batch = MessageSerializer.deserializeRecordBatch(channel, allocator)) {
      int count = batch.getLength();
      output.reserveRows(count);
      Iterator<ArrowBuf> buffers = batch.getBuffers().iterator();
      for (int index = 0; index < output.getSchema().getColumnCount(); index++) {
        ColumnVector column = output.getColumn(index);
        buffers.next();
        try (ArrowBuf first = decompressBuffer(buffers.next())) {
          if (column.getLaneCount() > 0) {
            readLanes(createView(first), column, count);
            continue;
          }
          createView(first).asIntBuffer().get(column.getOffsets(), 0, count + 1);
        }
        try (ArrowBuf data = decompressBuffer(buffers.next())) {
          int byteCount = column.getOffsets()[count];
          data.getBytes(0, column.reserveData(0, byteCount), 0, byteCount);
        }
      }
      output.commitRows(count);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private ArrowBuf decompressBuffer(ArrowBuf buffer) {
    buffer.getReferenceManager().retain();
    return codec.decompress(allocator, buffer);
  }

  private ArrowBuf allocateBuffer(int byteCount) {
    return allocator.buffer(byteCount).writerIndex(byteCount);
  }

  private static ByteBuffer createView(ArrowBuf buffer) {
    return buffer.nioBuffer(0, (int) buffer.capacity()).order(ByteOrder.LITTLE_ENDIAN);
  }

  private ArrowBuf writeLanes(ColumnVector column, int count) {
    int width = column.getDefinition().type().getFixedWidthBytes();
    ArrowBuf buffer =
        allocator.buffer((long) width * count + Long.BYTES).writerIndex((long) width * count);
    ByteBuffer view = createView(buffer);
    for (int laneIndex = 0; laneIndex < column.getLaneCount(); laneIndex++) {
      long[] lane = column.getLane(laneIndex);
      for (int row = 0; row < count; row++) {
        view.putLong(row * width + laneIndex * Long.BYTES, lane[row]);
      }
    }
    return buffer;
  }

  private static void readLanes(ByteBuffer view, ColumnVector column, int count) {
    int width = column.getDefinition().type().getFixedWidthBytes();
    for (int laneIndex = 0; laneIndex < column.getLaneCount(); laneIndex++) {
      long[] lane = column.getLane(laneIndex);
      for (int row = 0; row < count; row++) {
        lane[row] =
            switch (width) {
              case 1 -> view.get(row);
              case 2 -> view.getShort(row * 2);
              case 4 -> view.getInt(row * 4);
              default -> view.getLong(row * width + laneIndex * Long.BYTES);
            };
      }
    }
  }

  private static final class BufferCodec extends AbstractCompressionCodec {
    private final Compressor compressor;

    BufferCodec(Compressor compressor) {
      this.compressor = compressor;
    }

    @Override
    protected ArrowBuf doCompress(BufferAllocator allocator, ArrowBuf source) {
      int sourceBytes = (int) source.writerIndex();
      int capacity = Compressor.getMaxCompressedBytes(sourceBytes);
      ArrowBuf target = allocator.buffer((long) Long.BYTES + capacity);
      long byteCount =
          compressor.compress(
              source.nioBuffer(0, sourceBytes), target.nioBuffer(Long.BYTES, capacity));
      return target.writerIndex(Long.BYTES + byteCount);
    }

    @Override
    protected ArrowBuf doDecompress(BufferAllocator allocator, ArrowBuf source) {
      int byteCount = (int) readUncompressedLength(source);
      ArrowBuf target = allocator.buffer(byteCount);
      compressor.decompress(
          source.nioBuffer(Long.BYTES, (int) source.writerIndex() - Long.BYTES),
          target.nioBuffer(0, byteCount));
      return target.writerIndex(byteCount);
    }

    @Override
    public CompressionUtil.CodecType getCodecType() {
      return compressor.isZstd()
          ? CompressionUtil.CodecType.ZSTD
          : CompressionUtil.CodecType.LZ4_FRAME;
    }
  }
}
