package io.epochlog.connector.sql;

import static java.util.Objects.requireNonNull;

import io.epochlog.client.connector.ChangeBatch;
import io.epochlog.client.connector.KeyPosition;
import io.epochlog.core.row.ColumnVector;
import io.epochlog.core.row.Operation;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.schema.Column;
import io.epochlog.core.schema.ColumnType;
import io.epochlog.core.schema.Schema;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Rows of any number of epochs that await one bulk write, with their log positions as columns. */
public final class RowBuffer {
  /** The columns that follow those of the log in {@link #getColumn}. */
  public static final Schema METADATA_SCHEMA =
      new Schema(
          List.of(
              new Column("_epoch", ColumnType.INT64),
              new Column("_vnode", ColumnType.INT32),
              new Column("_seq", ColumnType.INT64),
              new Column("_op", ColumnType.STRING)),
          List.of());

  public static final int OPERATION_INDEX = 3;

  public static final int EPOCH_INDEX = 0;
  public static final int VNODE_INDEX = 1;
  private static final int SEQUENCE_INDEX = 2;
  private static final byte[][] OPERATION_NAMES =
      Arrays.stream(Operation.values())
          .map(operation -> getOperationName(operation).getBytes(StandardCharsets.US_ASCII))
          .toArray(byte[][]::new);

  private RowBatch rows;
  private RowBatch metadata = new RowBatch(METADATA_SCHEMA);
  private int namedRowCount;
  private @Nullable ChangeBatch changes;

  /** Whether the operations are only metadata, because retractions have been subtracted. */
  private boolean hasNetSums;

  public RowBuffer(Schema schema) {
    rows = new RowBatch(schema);
  }

  /** Creates a buffer that holds {@code changes}, without a copy. */
  public RowBuffer(ChangeBatch changes, WriteMode mode) {
    this.changes = changes;
    rows = changes.getRows();
    hasNetSums = mode == WriteMode.INCREMENT;
    appendPositions();
    long[] epochs = metadata.getColumn(EPOCH_INDEX).getLongVector(0);
    for (int row = 0; row < rows.getRowCount(); row++) {
      epochs[row] = changes.getEpoch(row);
    }
  }

  /** Returns the value of the column {@code _op} for {@code operation}. */
  public static String getOperationName(Operation operation) {
    return operation.name().toLowerCase(Locale.ROOT);
  }

  /** Returns a column of the log or, after those, of {@link #METADATA_SCHEMA}. */
  public ColumnVector getColumn(int bufferIndex) {
    int columnCount = rows.getSchema().getColumnCount();
    if (bufferIndex == columnCount + OPERATION_INDEX) {
      fillOperationNames();
    }
    return bufferIndex < columnCount
        ? rows.getColumn(bufferIndex)
        : metadata.getColumn(bufferIndex - columnCount);
  }

  /** Returns whether {@code row} withdraws an earlier row. */
  public boolean isRetraction(int row) {
    Operation operation = rows.getOperation(row);
    return !hasNetSums && (operation == Operation.DELETE || operation == Operation.UPDATE_BEFORE);
  }

  /** Returns whether the rows are combined changes, in which a key rarely repeats. */
  public boolean isCombined() {
    return changes != null;
  }

  /** Returns whether {@link #findWideSum} replaces any value of a column. */
  public boolean hasWideSums(int bufferIndex) {
    return changes != null
        && bufferIndex < rows.getSchema().getColumnCount()
        && changes.hasWideSums(bufferIndex);
  }

  /** See {@link ChangeBatch#findWideSum}. */
  public @Nullable BigDecimal findWideSum(int bufferIndex, int row) {
    return hasWideSums(bufferIndex) ? requireNonNull(changes).findWideSum(bufferIndex, row) : null;
  }

  /** See {@link RowBatch#getValueBytes(int)}. */
  public long getValueBytes(int row) {
    return rows.getValueBytes(row);
  }

  public RowBatch getRows() {
    return rows;
  }

  public long getEpoch(int row) {
    return metadata.getColumn(EPOCH_INDEX).getLong(row);
  }

  /** Returns the vnode and epoch of {@code row}. */
  public KeyPosition getPosition(int row) {
    return new KeyPosition(rows.getVnode(row), getEpoch(row));
  }

  public long estimateMemoryBytes() {
    return rows.estimateMemoryBytes() + metadata.estimateMemoryBytes();
  }

  public void appendRows(RowBatch batch) {
    rows.appendRows(batch);
    int firstRow = appendPositions();
    Arrays.fill(
        metadata.getColumn(EPOCH_INDEX).getLongVector(0),
        firstRow,
        rows.getRowCount(),
        batch.getEpoch().value());
  }

  /**
   * Copies uncombined rows, with null in {@code omittedColumns} where {@code omitsValues} holds.
   */
  public RowBuffer copyRows(int[] rowIndexes, IntPredicate omitsValues, BitSet omittedColumns) {
    RowBuffer copy = new RowBuffer(rows.getSchema());
    // A group column can be null, which a builder refuses in a key.
    RowBatch decoded = new RowBatch(new Schema(rows.getSchema().columns(), List.of()));
    for (int row : rowIndexes) {
      RowCodec.decodeRow(
          RowCodec.encodeRow(this, row, omitsValues.test(row) ? omittedColumns : new BitSet()),
          decoded);
      copy.appendRows(decoded);
    }
    return copy;
  }

  /** Adds the vnodes and sequences of the rows without metadata, and returns the first of those. */
  private int appendPositions() {
    int endRow = rows.getRowCount();
    int firstRow = metadata.reserveRows(endRow - metadata.getRowCount());
    long[] sequences = metadata.getColumn(SEQUENCE_INDEX).getLongVector(0);
    System.arraycopy(rows.getSequences(), firstRow, sequences, firstRow, endRow - firstRow);
    long[] vnodes = metadata.getColumn(VNODE_INDEX).getLongVector(0);
    for (int row = firstRow; row < endRow; row++) {
      vnodes[row] = rows.getVnode(row);
    }
    metadata.commitRows(endRow - firstRow);
    return firstRow;
  }

  /** Few tables have this column, so it is filled only when it is read. */
  private void fillOperationNames() {
    ColumnVector operations = metadata.getColumn(OPERATION_INDEX);
    int[] offsets = operations.getOffsets();
    for (int row = namedRowCount; row < rows.getRowCount(); row++) {
      byte[] name = OPERATION_NAMES[rows.getOperation(row).ordinal()];
      System.arraycopy(
          name, 0, operations.reserveData(row, name.length), offsets[row], name.length);
      offsets[row + 1] = offsets[row] + name.length;
    }
    namedRowCount = rows.getRowCount();
  }

  public long getAllocatedBytes() {
    return rows.getAllocatedBytes() + metadata.getAllocatedBytes();
  }

  /** Removes all rows, and frees their storage if it exceeds {@code maxRetainedBytes}. */
  public void clear(long maxRetainedBytes) {
    if (getAllocatedBytes() > maxRetainedBytes) {
      metadata = new RowBatch(METADATA_SCHEMA);
      rows = new RowBatch(rows.getSchema());
    }
    rows.clear();
    metadata.clear();
    namedRowCount = 0;
  }
}
