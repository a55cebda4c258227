package io.epochlog.connector.valkey;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import io.epochlog.client.connector.UpdateBeforeFilter;
import io.epochlog.core.row.Operation;
import java.io.DataInputStream;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One row or combined change, as text.
 *
 * @param values those of {@link ValkeyOptions#listValueIndexes}
 */
record Change(
    ByteString key, Operation operation, int vnode, long epoch, List<byte @Nullable []> values) {
  private static final int FIXED_HEAP_BYTES = 144;
  private static final int VALUE_HEAP_BYTES = 28;

  static final UpdateBeforeFilter.RowCodec<Change> CODEC = new Codec();

  /** A commit can end between two vnodes, so only the rows of one vnode are paired. */
  private static final class Codec implements UpdateBeforeFilter.RowCodec<Change> {
    @Override
    public ByteString getKey(Change row) {
      return row.key.concat(ByteString.copyFrom(Ints.toByteArray(row.vnode)));
    }

    @Override
    public Operation getOperation(Change row) {
      return row.operation;
    }

    @Override
    public long estimateHeapBytes(Change row) {
      return row.estimateHeapBytes();
    }

    @Override
    public void writeRow(Change row, DataOutput output) throws IOException {
      output.writeInt(row.vnode);
      row.writeChange(output);
    }

    @Override
    public Change readRow(DataInputStream input) throws IOException {
      return readChange(input, input.readInt());
    }
  }

  static Change readChange(DataInputStream input, int vnode) throws IOException {
    ByteString key = ByteString.copyFrom(input.readNBytes(input.readInt()));
    Operation operation = Operation.fromCode(input.readByte());
    long epoch = input.readLong();
    List<byte @Nullable []> values = new ArrayList<>();
    for (int remainingCount = input.readInt(); remainingCount > 0; remainingCount--) {
      int length = input.readInt();
      values.add(length < 0 ? null : input.readNBytes(length));
    }
    return new Change(key, operation, vnode, epoch, values);
  }

  void writeChange(DataOutput output) throws IOException {
    output.writeInt(key.size());
    output.write(key.toByteArray());
    output.writeByte(operation.getCode());
    output.writeLong(epoch);
    output.writeInt(values.size());
    for (byte[] value : values) {
      output.writeInt(value == null ? -1 : value.length);
      if (value != null) {
        output.write(value);
      }
    }
  }

  boolean isRetraction() {
    return Operation.isRetraction(operation.getCode());
  }

  long estimateHeapBytes() {
    long byteCount = FIXED_HEAP_BYTES + (long) key.size();
    for (byte[] value : values) {
      byteCount += VALUE_HEAP_BYTES + (value == null ? 0 : value.length);
    }
    return byteCount;
  }
}
