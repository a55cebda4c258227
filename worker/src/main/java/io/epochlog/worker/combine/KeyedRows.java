package io.epochlog.worker.combine;

import io.epochlog.core.row.ColumnVector;
import io.epochlog.core.row.KeyHasher;
import io.epochlog.core.row.RowBatch;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.function.IntFunction;

/**
 * A batch of rows with their encoded keys, and the scratch arrays with which tables process it. A
 * key is a sequence of 64-bit words: for each column its long vectors, or its length and then its
 * bytes. A null has the length -1, or a flag before its long vectors.
 */
public final class KeyedRows {
  private static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private static final int NULL_LENGTH = -1;

  /** Rows {@code [fromRow, toRow)} of a batch that was read from the log. */
  public record LogRows(RowBatch rows, int fromRow, int toRow) {}

  private final TableDefinition definition;

  /** The key of a row is {@code words[offsets[row], offsets[row + 1])}. */
  long[] words = new long[0];

  int[] offsets = new int[1];
  long[] hashes = new long[0];

  /** For each row, the table entry that takes its values, or -1. */
  int[] entries = new int[0];

  /** Creates the scratch arrays for the rows of such tables. */
  public KeyedRows(TableDefinition definition) {
    this.definition = definition;
  }

  /**
   * Extends a table over each run of one vnode's rows in {@code input}, and returns how the tables
   * have grown.
   *
   * @param output the query's rows for {@code input}, which lack those that its filter has removed
   * @param tableFinder returns the table for the run that starts at a row of {@code input}
   */
  public TableSize addRows(LogRows input, RowBatch output, IntFunction<ChangeTable> tableFinder) {
    encodeKeys(output);
    TableSize growth = TableSize.ZERO;
    int[] vnodes = input.rows().getVnodes();
    int outputEnd = 0;
    for (int fromRow = input.fromRow(), toRow = fromRow; fromRow < input.toRow(); fromRow = toRow) {
      while (toRow < input.toRow() && vnodes[toRow] == vnodes[fromRow]) {
        toRow++;
      }
      ChangeTable table = tableFinder.apply(fromRow);
      table.extendSequences(input.rows().getSequence(fromRow), toRow - fromRow);
      int outputStart = outputEnd;
      while (outputEnd < output.getRowCount()
          && output.getVnode(outputEnd) == vnodes[fromRow]
          && output.getSequence(outputEnd) < table.getEndSequence()) {
        outputEnd++;
      }
      TableSize previousSize = table.getSize();
      table.addRows(output, this, outputStart, outputEnd);
      growth = growth.addSize(table.getSize()).subtractSize(previousSize);
    }
    return growth;
  }

  void encodeKeys(RowBatch rows) {
    int rowCount = rows.getRowCount();
    computeOffsets(rows);
    int[] positions = entries;
    System.arraycopy(offsets, 0, positions, 0, rowCount);
    for (int position = 0; position < definition.keyIndexes.length; position++) {
      ColumnVector column = rows.getColumn(definition.keyIndexes[position]);
      for (int row = 0; definition.hasNullWord[position] && row < rowCount; row++) {
        words[positions[row]++] = column.isNull(row) ? 1 : 0;
      }
      for (int vectorIndex = 0; vectorIndex < column.getLongVectorCount(); vectorIndex++) {
        long[] values = column.getLongVector(vectorIndex);
        for (int row = 0; row < rowCount; row++) {
          words[positions[row]++] = values[row];
        }
      }
      for (int row = 0; column.getLongVectorCount() == 0 && row < rowCount; row++) {
        positions[row] = encodeBytes(column, row, positions[row]);
      }
    }
    for (int row = 0; row < rowCount; row++) {
      hashes[row] = computeHash(words, offsets[row], offsets[row + 1]);
    }
  }

  /** The seed makes it independent of the hash that all keys of a vnode have in common. */
  static long computeHash(long[] words, int start, int end) {
    long hash = 0x2545F4914F6CDD1DL;
    for (int index = start; index < end; index++) {
      hash = KeyHasher.mixBits(hash ^ words[index]);
    }
    return hash;
  }

  /** Returns the part of {@code hash} by which runs are sorted. A change needs a new format. */
  static long getSortHash(long hash) {
    return hash >>> Integer.SIZE;
  }

  /** Writes the key at {@code start} to a reserved row. */
  static void decodeKey(
      TableDefinition definition, long[] words, int start, RowBatch output, int row) {
    int wordIndex = start;
    for (int position = 0; position < definition.keyIndexes.length; position++) {
      ColumnVector column = output.getColumn(definition.keyIndexes[position]);
      boolean isNull = definition.hasNullWord[position] && words[wordIndex++] != 0;
      wordIndex = decodeValue(words, wordIndex, column, row);
      if (isNull) {
        column.setNull(row);
      }
    }
  }

  /** Writes the value at {@code start} to a reserved row, and returns the index after it. */
  private static int decodeValue(long[] words, int start, ColumnVector output, int row) {
    for (int vectorIndex = 0; vectorIndex < output.getLongVectorCount(); vectorIndex++) {
      output.getLongVector(vectorIndex)[row] = words[start + vectorIndex];
    }
    if (output.getLongVectorCount() > 0) {
      return start + output.getLongVectorCount();
    }
    int length = (int) words[start];
    if (length == NULL_LENGTH) {
      output.setNull(row);
      return start + 1;
    }
    byte[] data = output.reserveData(row, length);
    int offset = output.getOffsets()[row];
    for (int index = 0; index < length; index++) {
      data[offset + index] =
          (byte) (words[start + 1 + index / Long.BYTES] >>> (index % Long.BYTES * Byte.SIZE));
    }
    output.getOffsets()[row + 1] = offset + length;
    return start + countWords(length);
  }

  private static int countWords(int byteCount) {
    return 1 + Math.ceilDiv(byteCount, Long.BYTES);
  }

  private void computeOffsets(RowBatch rows) {
    int rowCount = rows.getRowCount();
    if (entries.length < rowCount) {
      entries = new int[rowCount + rowCount / 4];
      hashes = new long[entries.length];
      offsets = new int[entries.length + 1];
    }
    Arrays.fill(offsets, 0, rowCount + 1, 0);
    for (int index : definition.keyIndexes) {
      ColumnVector column = rows.getColumn(index);

      for (int row = 0; column.getLongVectorCount() == 0 && row < rowCount; row++) {
        offsets[row + 1] += countWords(column.getLength(row));
      }
    }
    for (int row = 0; row < rowCount; row++) {
      offsets[row + 1] += offsets[row] + definition.fixedWordCount;
    }
    int wordCount = offsets[rowCount];
    // The second case frees what a batch of large keys needed.
    if (words.length < wordCount || words.length > 4 * (wordCount + entries.length)) {
      words = new long[wordCount + wordCount / 4];
    }
  }

  private int encodeBytes(ColumnVector column, int row, int start) {
    byte[] data = column.getData();
    int offset = column.getOffsets()[row];
    int endOffset = column.getOffsets()[row + 1];
    int position = start;
    words[position++] = column.isNull(row) ? NULL_LENGTH : column.getLength(row);
    for (; offset + Long.BYTES <= endOffset; offset += Long.BYTES) {
      words[position++] = (long) LONG_VIEW.get(data, offset);
    }
    if (offset < endOffset) {
      long word = 0;
      for (int index = endOffset - 1; index >= offset; index--) {
        word = (word << Byte.SIZE) | (data[index] & 0xFF);
      }
      words[position++] = word;
    }
    return position;
  }
}
