package io.epochlog.core.block;

import io.epochlog.core.frame.CorruptDataException;
import io.epochlog.core.row.ColumnVector;
import io.epochlog.core.row.Operation;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.schema.Column;
import io.epochlog.core.schema.ColumnType;
import io.epochlog.core.schema.ColumnType.Kind;
import io.epochlog.core.schema.Schema;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Reverses {@link ColumnEncoder}. */
final class ColumnDecoder {
  private static final int MAX_RETAINED_COLUMN_BYTES = 128 << 10;

  private final ByteReader input;
  private final LongVectorPool pool = new LongVectorPool();
  private final LongVectorDecoder vectorDecoder;
  private final BytesDecoder bytesDecoder;

  /** Targets for columns that are decoded only to find their end. */
  private final Map<ColumnType, RowBatch> scratchByType = new HashMap<>();

  ColumnDecoder(ByteReader input, DecodeBudget budget) {
    this.input = input;
    vectorDecoder = new LongVectorDecoder(input, pool);
    bytesDecoder = new BytesDecoder(input, pool, vectorDecoder, budget);
  }

  /** Begins a block, and fills the operations of the reserved rows from {@code firstRow} on. */
  void decodeOperations(byte[] operationCodes, int firstRow, int count) {
    pool.releaseLongVectors();
    bytesDecoder.beginBlock();
    long[] values = pool.acquireLongVector(count);
    BitPacking.readPacked(input, values, 0, count);
    long bitUnion = 0;
    for (int index = 0; index < count; index++) {
      operationCodes[firstRow + index] = (byte) values[index];
      bitUnion |= values[index];
    }
    ByteReader.checkRange("union of operation codes", bitUnion, 0, Operation.DELETE.getCode());
  }

  /** Decodes the next column into the rows that are reserved from {@code firstRow} on. */
  void decodeColumn(BlockHeader header, ColumnVector column, int firstRow) {
    pool.releaseLongVectors();
    try {
      decodeValues(column, firstRow, header.rowCount(), header.vnodeRowCounts());
    } catch (CorruptDataException e) {
      throw new CorruptDataException("column " + column.getDefinition() + ": " + e.getMessage(), e);
    }
  }

  /** Advances past the next column. */
  void skipColumn(BlockHeader header, ColumnType type) {
    RowBatch scratch = scratchByType.remove(type);
    if (scratch == null) {
      scratch = new RowBatch(new Schema(List.of(new Column("unselected", type)), List.of()));
    }
    decodeColumn(header, scratch.getColumn(0), scratch.reserveRows(header.rowCount()));
    if (scratch.getAllocatedBytes() <= MAX_RETAINED_COLUMN_BYTES) {
      scratchByType.put(type, scratch);
    }
  }

  private void decodeValues(ColumnVector column, int firstRow, int count, int[] vnodeRowCounts) {
    int presentCount = count - input.readCount("null count", 0, count);
    boolean hasNulls = presentCount < count;
    long[] flags = pool.acquireLongVector(hasNulls ? count : 0);
    if (hasNulls) {
      int setCount = vectorDecoder.readFlags(flags, count);
      ByteReader.checkRange("non-null flag count", setCount, presentCount, presentCount);
    }
    int[] runLengths = hasNulls ? new int[] {presentCount} : vnodeRowCounts;
    if (column.getLongVectorCount() == 0) {
      long[] lengths = pool.acquireLongVector(count);
      if (presentCount > 0) {
        bytesDecoder.decodeValues(column, firstRow, lengths, presentCount, runLengths);
      }
      if (hasNulls) {
        LongVectorDecoder.expandValues(lengths, 0, count, flags, presentCount, 0);
      }
      storeOffsets(lengths, count, column.getOffsets(), firstRow);
    } else if (presentCount > 0) {
      decodeLongVectors(column, firstRow, presentCount, runLengths);
    }
    if (hasNulls) {
      for (int vectorIndex = 0; vectorIndex < column.getLongVectorCount(); vectorIndex++) {
        LongVectorDecoder.expandValues(
            column.getLongVector(vectorIndex), firstRow, count, flags, presentCount, 0);
      }
      column.setNullFlags(firstRow, flags, count);
    }
  }

  private static void storeOffsets(long[] lengths, int count, int[] offsets, int firstRow) {
    int offset = offsets[firstRow];
    for (int index = 0; index < count; index++) {
      offset += (int) lengths[index];
      offsets[firstRow + index + 1] = offset;
    }
  }

  private void decodeLongVectors(ColumnVector column, int firstRow, int count, int[] runLengths) {
    Kind kind = column.getDefinition().type().kind();
    if (kind == Kind.FLOAT32 || kind == Kind.FLOAT64) {
      FloatTransform.decodeFloats(
          input,
          vectorDecoder,
          kind == Kind.FLOAT64,
          column.getLongVector(0),
          firstRow,
          count,
          runLengths);
      return;
    }
    Encoding encoding = column.getLongVectorCount() == 1 ? Encoding.PLAIN : Encoding.readTag(input);
    switch (encoding) {
      case PLAIN -> {
        for (int vectorIndex = 0; vectorIndex < column.getLongVectorCount(); vectorIndex++) {
          vectorDecoder.decodeLongVector(
              column.getLongVector(vectorIndex), firstRow, count, runLengths);
        }
      }
      case DICTIONARY -> decodePairDictionary(column, firstRow, count);
      default -> throw encoding.createMisplacedError("128-bit values");
    }
  }

  private void decodePairDictionary(ColumnVector column, int firstRow, int count) {
    long[] codes = pool.acquireLongVector(count);
    int entryCount = DictionaryBuilder.readCodes(input, codes, count);
    long[] entries = pool.acquireLongVector(entryCount);
    for (int vectorIndex = 0; vectorIndex < column.getLongVectorCount(); vectorIndex++) {
      vectorDecoder.decodeLongVector(entries, 0, entryCount, new int[] {entryCount});
      LongVectorDecoder.lookUpCodes(
          codes, entries, column.getLongVector(vectorIndex), firstRow, count);
    }
  }
}
