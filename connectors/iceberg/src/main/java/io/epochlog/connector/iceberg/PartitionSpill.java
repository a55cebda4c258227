package io.epochlog.connector.iceberg;

import com.google.common.io.CountingOutputStream;
import io.epochlog.core.id.Epoch;
import io.epochlog.core.row.ColumnVector;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.schema.Schema;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.iceberg.PartitionKey;

/**
 * Holds the overflow of a {@link PartitionBuffer} in an unlinked temporary file, so that the size
 * of a data file does not depend on the long vector's memory.
 *
 * <p>A segment has the offset of its partition's previous segment, and then rows. So the heap holds
 * only one offset for each partition.
 */
final class PartitionSpill implements Closeable {
  private static final long NO_SEGMENT = -1;
  private static final int READ_BATCH_BYTES = 128 << 10;

  /** Receives rows of one partition and one epoch. */
  interface BatchConsumer {
    void acceptBatch(RowBatch rows) throws IOException;
  }

  private final Schema schema;
  private final FileChannel file;
  private final CountingOutputStream counter;
  private final DataOutputStream output;
  private final Map<PartitionKey, Long> lastSegmentOffsets = new LinkedHashMap<>();

  PartitionSpill(Schema schema) throws IOException {
    this.schema = schema;
    file =
        FileChannel.open(
            Files.createTempFile("epochlog-iceberg-", ".spill"),
            StandardOpenOption.READ,
            StandardOpenOption.WRITE,
            StandardOpenOption.DELETE_ON_CLOSE);
    counter = new CountingOutputStream(new BufferedOutputStream(Channels.newOutputStream(file)));
    output = new DataOutputStream(counter);
  }

  /** Must not follow a call of {@link #readRows}. */
  void writeSegment(PartitionKey partition, List<PartitionBuffer.Run> runs) throws IOException {
    output.writeLong(lastSegmentOffsets.getOrDefault(partition, NO_SEGMENT));
    lastSegmentOffsets.put(partition, counter.getCount() - Long.BYTES);
    for (PartitionBuffer.Run run : runs) {
      for (int row = run.startRow(); row < run.endRow(); row++) {
        output.writeBoolean(true);
        writeRow(run.rows(), row);
      }
    }
    output.writeBoolean(false);
  }

  Set<PartitionKey> getPartitions() {
    return lastSegmentOffsets.keySet();
  }

  long getFileBytes() {
    return counter.getCount();
  }

  long getRetainedBytes() {
    return (long) PartitionBuffer.PARTITION_BYTES * lastSegmentOffsets.size();
  }

  /** Passes the rows of {@code partition} to {@code consumer}, in the order of their writes. */
  void readRows(PartitionKey partition, BatchConsumer consumer) throws IOException {
    output.flush();
    Deque<Long> offsets = new ArrayDeque<>();
    for (long offset = lastSegmentOffsets.getOrDefault(partition, NO_SEGMENT);
        offset != NO_SEGMENT;
        offset = openInput(offset).readLong()) {
      offsets.addFirst(offset);
    }
    for (long offset : offsets) {
      readSegment(openInput(offset + Long.BYTES), consumer);
    }
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  private DataInputStream openInput(long offset) throws IOException {
    return new DataInputStream(
        new BufferedInputStream(Channels.newInputStream(file.position(offset))));
  }

  private void writeRow(RowBatch rows, int row) throws IOException {
    output.writeLong(rows.getEpoch().value());
    output.writeByte(rows.getOperationCodes()[row]);
    output.writeInt(rows.getVnode(row));
    output.writeLong(rows.getSequence(row));
    for (int index = 0; index < schema.getColumnCount(); index++) {
      ColumnVector column = rows.getColumn(index);
      output.writeBoolean(column.isNull(row));
      if (column.isNull(row)) {
        continue;
      }
      if (column.getLongVectorCount() == 0) {
        output.writeInt(column.getLength(row));
        output.write(column.getData(), column.getOffsets()[row], column.getLength(row));
      }
      for (int vectorIndex = 0; vectorIndex < column.getLongVectorCount(); vectorIndex++) {
        output.writeLong(column.getLongVector(vectorIndex)[row]);
      }
    }
  }

  private void readSegment(DataInputStream input, BatchConsumer consumer) throws IOException {
    RowBatch rows = new RowBatch(schema);
    while (input.readBoolean()) {
      Epoch epoch = new Epoch(input.readLong());
      if (!rows.isEmpty()
          && (!epoch.equals(rows.getEpoch()) || rows.estimateMemoryBytes() > READ_BATCH_BYTES)) {
        consumer.acceptBatch(rows);
        rows = new RowBatch(schema);
      }
      rows.setEpoch(epoch);
      int row = rows.reserveRows(1);
      rows.getOperationCodes()[row] = input.readByte();
      rows.getVnodes()[row] = input.readInt();
      rows.getSequences()[row] = input.readLong();
      for (int index = 0; index < schema.getColumnCount(); index++) {
        readValue(input, rows.getColumn(index), row);
      }
      rows.commitRows(1);
    }
    consumer.acceptBatch(rows);
  }

  private static void readValue(DataInputStream input, ColumnVector column, int row)
      throws IOException {
    if (input.readBoolean()) {
      column.setNull(row);
    } else if (column.getLongVectorCount() == 0) {
      int length = input.readInt();
      input.readFully(column.reserveData(row, length), column.getOffsets()[row], length);
      column.getOffsets()[row + 1] = column.getOffsets()[row] + length;
    } else {
      for (int vectorIndex = 0; vectorIndex < column.getLongVectorCount(); vectorIndex++) {
        column.getLongVector(vectorIndex)[row] = input.readLong();
      }
    }
  }
}
