package io.epochlog.client.query;

import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.row.ColumnVector;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.schema.ColumnType;
import io.epochlog.core.schema.Schema;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.zip.CRC32;

/**
 * The published hash of {@code shard_by: group_key}: the CRC-32 of a group's encoded values.
 * Applications compute it too, so it can never change; docs/sharding.md defines it. Not
 * thread-safe.
 */
public final class GroupHash {
  private final int[] columnIndexes;
  private final CRC32 checksum = new CRC32();
  private final ByteBuffer buffer = ByteBuffer.allocate(1 + 2 * Long.BYTES);

  /** Hashes the columns {@code groupKey} of rows of {@code schema}, in that order. */
  public GroupHash(Schema schema, List<String> groupKey) {
    columnIndexes = groupKey.stream().mapToInt(schema::findColumnIndex).toArray();
  }

  /** Returns the index of the shard that stores the groups with {@code hash}. */
  public static int findShard(long hash, int shardCount) {
    return (int) (hash % shardCount);
  }

  /** Returns the bucket of {@code hash}. Shards divide the buckets as they divide vnodes. */
  public static int findBucket(long hash, int shardCount, int bucketCount) {
    VnodeRange buckets =
        new VnodeRange(0, bucketCount).getPart(findShard(hash, shardCount), shardCount);
    return buckets.start() + (int) (hash / shardCount % buckets.getSize());
  }

  /** Returns the hash of the group of {@code row}, from 0 to 2^32 - 1. */
  public long computeHash(RowBatch rows, int row) {
    checksum.reset();
    for (int columnIndex : columnIndexes) {
      ColumnVector column = rows.getColumn(columnIndex);
      buffer.clear().put((byte) (column.isNull(row) ? 0 : 1));
      if (!column.isNull(row)) {
        encodeValue(column, row);
      }
      checksum.update(buffer.array(), 0, buffer.position());
      if (column.getLongVectorCount() == 0) {
        checksum.update(column.getData(), column.getOffsets()[row], column.getLength(row));
      }
    }
    return checksum.getValue();
  }

  /** Of a variable-width value it writes only the length. */
  private void encodeValue(ColumnVector column, int row) {
    ColumnType type = column.getDefinition().type();
    if (type.isVariableWidth()) {
      buffer.putInt(column.getLength(row));
    } else if (type.isFloat()) {
      double value = type.equals(ColumnType.FLOAT32) ? column.getFloat(row) : column.getDouble(row);
      // The addition turns negative zero into zero.
      buffer.putLong(Double.doubleToLongBits(value + 0.0));
    } else if (type.getLongVectorCount() == 2) {
      buffer.putLong(column.getLongVector(0)[row]).putLong(column.getLongVector(1)[row]);
    } else if (type.kind() == ColumnType.Kind.DECIMAL) {
      buffer.putLong(column.getLong(row) >> (Long.SIZE - 1)).putLong(column.getLong(row));
    } else {
      buffer.putLong(column.getLong(row));
    }
  }
}
