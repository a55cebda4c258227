package io.epochlog.connector.kafka.sink;

import com.google.protobuf.ByteString;
import io.epochlog.client.connector.UpdateBeforeFilter;
import io.epochlog.core.row.Operation;
import java.io.DataInputStream;
import java.io.DataOutput;
import java.io.IOException;

/**
 * An encoded row of a log with a key.
 *
 * @param value empty for a retraction
 */
record KeyedRecord(Operation operation, ByteString key, ByteString value) {
  static final UpdateBeforeFilter.RowCodec<KeyedRecord> CODEC = new Codec();

  private static final class Codec implements UpdateBeforeFilter.RowCodec<KeyedRecord> {
    private static final int FIXED_HEAP_BYTES = 72;

    @Override
    public ByteString getKey(KeyedRecord row) {
      return row.key;
    }

    @Override
    public Operation getOperation(KeyedRecord row) {
      return row.operation;
    }

    @Override
    public long estimateHeapBytes(KeyedRecord row) {
      return (long) FIXED_HEAP_BYTES + row.key.size() + row.value.size();
    }

    @Override
    public void writeRow(KeyedRecord row, DataOutput output) throws IOException {
      output.writeByte(row.operation.getCode());
      output.writeInt(row.key.size());
      output.write(row.key.toByteArray());
      output.writeInt(row.value.size());
      output.write(row.value.toByteArray());
    }

    @Override
    public KeyedRecord readRow(DataInputStream input) throws IOException {
      return new KeyedRecord(
          Operation.fromCode(input.readByte()),
          ByteString.copyFrom(input.readNBytes(input.readInt())),
          ByteString.copyFrom(input.readNBytes(input.readInt())));
    }
  }
}
