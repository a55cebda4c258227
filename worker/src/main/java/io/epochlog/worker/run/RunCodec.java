package io.epochlog.worker.run;

import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import io.epochlog.client.connector.ChangeBatch;
import io.epochlog.core.block.BlockDecoder;
import io.epochlog.core.block.BlockEncoder;
import io.epochlog.core.block.BlockHeader;
import io.epochlog.core.block.BlockKey;
import io.epochlog.core.block.BlockTag;
import io.epochlog.core.block.EncodedBlock;
import io.epochlog.core.frame.CorruptDataException;
import io.epochlog.core.id.Generation;
import io.epochlog.core.id.LogId;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.row.ColumnVector;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.schema.Column;
import io.epochlog.core.schema.ColumnType;
import io.epochlog.core.schema.Schema;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Converts changes to and from block frames, encrypted with the log's key. Not thread-safe.
 *
 * <p>A block has the position and the wide sums of each change, and then each long vector as an
 * int64 column, because a sum may exceed its type. Its header names the run, the section, and the
 * index of its first change in that section.
 */
public final class RunCodec {
  /** Part of the digest, so that no release reads a run of another format. */
  public static final int FORMAT_VERSION = 1;

  private static final int VNODE_COLUMN = 0;
  private static final int EPOCH_COLUMN = 1;
  private static final int SEQUENCE_COLUMN = 2;
  private static final int WIDE_SUMS_COLUMN = 3;
  private static final int FIRST_VALUE_COLUMN = 4;

  /** No writer has it, and a log with a key accepts no plaintext block of it. */
  private static final Generation GENERATION = new Generation(Long.MAX_VALUE);

  /** Where a block belongs. */
  public record BlockPosition(long runId, int section, long firstChangeIndex) {}

  private final LogId logId;
  private final Schema schema;
  private final Supplier<@Nullable BlockKey> keyLoader;
  private final RowBatch stored;
  private final BlockEncoder encoder = new BlockEncoder();
  private final BlockDecoder decoder = new BlockDecoder();

  /** Creates a codec for changes of {@code schema}, which {@link #canStore} must accept. */
  public RunCodec(LogId logId, Schema schema, Supplier<@Nullable BlockKey> keyLoader) {
    this.logId = logId;
    this.schema = schema;
    this.keyLoader = keyLoader;
    stored = new RowBatch(new Schema(listStoredColumns(schema), List.of()));
  }

  /** Returns false if {@code schema} has too many columns. */
  public static boolean canStore(Schema schema) {
    return listStoredColumns(schema).size() <= Schema.MAX_COLUMN_COUNT;
  }

  /** Throws {@link IllegalArgumentException} if a change exceeds the size of a row. */
  public List<EncodedBlock> encodeChanges(
      ChangeBatch changes, BlockPosition position, int blockBytes) {
    RowBatch rows = changes.getRows();
    int count = rows.getRowCount();
    stored.clear();
    stored.reserveRows(count);
    Arrays.fill(stored.getVnodes(), 0, count, position.section());
    System.arraycopy(rows.getOperationCodes(), 0, stored.getOperationCodes(), 0, count);
    System.arraycopy(rows.getSequences(), 0, getLongs(SEQUENCE_COLUMN), 0, count);
    int[] wideColumns =
        IntStream.range(0, schema.getColumnCount()).filter(changes::hasWideSums).toArray();
    for (int row = 0; row < count; row++) {
      getLongs(VNODE_COLUMN)[row] = rows.getVnode(row);
      getLongs(EPOCH_COLUMN)[row] = changes.getEpoch(row);
      writeWideSums(changes, wideColumns, row);
    }
    copyValues(rows, count, /* isEncoding= */ true);
    stored.commitRows(count);
    encoder.setKey(keyLoader.get());
    return encoder.encodeBlocks(
        stored,
        createTag(position),
        new VnodeRange(position.section(), position.section() + 1),
        new long[] {position.firstChangeIndex()},
        blockBytes);
  }

  /** Throws {@link CorruptDataException} unless the block is intact and has {@code position}. */
  public ChangeBatch decodeChanges(ByteBuffer frames, int offset, BlockPosition position) {
    stored.clear();
    decoder.setKey(keyLoader.get());
    BlockHeader header = decoder.decodeBlock(frames, offset, stored);
    if (!header.tag().equals(createTag(position))
        || !Arrays.equals(header.vnodes(), new int[] {position.section()})
        || header.firstSequences()[0] != position.firstChangeIndex()) {
      throw new CorruptDataException("the block is not that of " + position);
    }
    ChangeBatch changes = new ChangeBatch(schema);
    RowBatch rows = changes.getRows();
    int count = stored.getRowCount();
    rows.reserveRows(count);
    System.arraycopy(stored.getOperationCodes(), 0, rows.getOperationCodes(), 0, count);
    System.arraycopy(getLongs(SEQUENCE_COLUMN), 0, rows.getSequences(), 0, count);
    for (int row = count - 1; row >= 0; row--) {
      rows.getVnodes()[row] = (int) getLongs(VNODE_COLUMN)[row];
      changes.setEpoch(row, getLongs(EPOCH_COLUMN)[row]);
      readWideSums(changes, row);
    }
    copyValues(rows, count, /* isEncoding= */ false);
    rows.commitRows(count);
    return changes;
  }

  private static List<Column> listStoredColumns(Schema schema) {
    List<ColumnType> types =
        new ArrayList<>(
            List.of(ColumnType.INT64, ColumnType.INT64, ColumnType.INT64, ColumnType.BYTES));
    for (Column column : schema.columns()) {
      for (int index = 0; index < countStoredColumns(column.type()); index++) {
        types.add(column.type().isVariableWidth() ? ColumnType.BYTES : ColumnType.INT64);
      }
    }
    return IntStream.range(0, types.size())
        .mapToObj(index -> new Column(Integer.toString(index), types.get(index)))
        .toList();
  }

  private static int countStoredColumns(ColumnType type) {
    return Math.max(1, type.getLongVectorCount());
  }

  private BlockTag createTag(BlockPosition position) {
    return new BlockTag(logId, GENERATION, position.runId());
  }

  private long[] getLongs(int storedColumn) {
    return stored.getColumn(storedColumn).getLongVector(0);
  }

  private void copyValues(RowBatch rows, int count, boolean isEncoding) {
    int storedIndex = FIRST_VALUE_COLUMN;
    for (int column = 0; column < schema.getColumnCount(); column++) {
      ColumnVector values = rows.getColumn(column);
      for (int vector = 0; vector < countStoredColumns(schema.getColumn(column).type()); vector++) {
        if (isEncoding) {
          copyVector(values, vector, stored.getColumn(storedIndex++), 0, count);
        } else {
          copyVector(stored.getColumn(storedIndex++), 0, values, vector, count);
        }
      }
    }
  }

  private static void copyVector(
      ColumnVector source, int sourceVector, ColumnVector target, int targetVector, int count) {
    if (source.getLongVectorCount() > 0) {
      System.arraycopy(
          source.getLongVector(sourceVector), 0, target.getLongVector(targetVector), 0, count);
    } else {
      int byteCount = source.getOffsets()[count];
      System.arraycopy(source.getData(), 0, target.reserveData(0, byteCount), 0, byteCount);
      System.arraycopy(source.getOffsets(), 0, target.getOffsets(), 0, count + 1);
    }
    for (int row = 0; source.mayHaveNulls() && row < count; row++) {
      if (source.isNull(row)) {
        target.setNull(row);
      }
    }
  }

  /** Each is a column index, a scale, and the length and the bytes of the unscaled value. */
  private void writeWideSums(ChangeBatch changes, int[] wideColumns, int row) {
    ColumnVector target = stored.getColumn(WIDE_SUMS_COLUMN);
    int offset = target.getOffsets()[row];
    for (int column : wideColumns) {
      BigDecimal sum = changes.findWideSum(column, row);
      if (sum != null) {
        byte[] unscaled = sum.unscaledValue().toByteArray();
        ByteArrayDataOutput output = ByteStreams.newDataOutput();
        output.writeShort(column);
        output.writeInt(sum.scale());
        output.writeShort(unscaled.length);
        output.write(unscaled);
        byte[] bytes = output.toByteArray();
        byte[] data = target.reserveData(row, offset - target.getOffsets()[row] + bytes.length);
        System.arraycopy(bytes, 0, data, offset, bytes.length);
        offset += bytes.length;
      }
    }
    target.getOffsets()[row + 1] = offset;
  }

  private void readWideSums(ChangeBatch changes, int row) {
    ColumnVector source = stored.getColumn(WIDE_SUMS_COLUMN);
    if (source.getLength(row) == 0) {
      return;
    }
    ByteBuffer input =
        ByteBuffer.wrap(source.getData(), source.getOffsets()[row], source.getLength(row));
    while (input.hasRemaining()) {
      int column = input.getShort();
      int scale = input.getInt();
      byte[] unscaled = new byte[input.getShort()];
      input.get(unscaled);
      changes.setWideSum(column, row, new BigDecimal(new BigInteger(unscaled), scale));
    }
  }
}
