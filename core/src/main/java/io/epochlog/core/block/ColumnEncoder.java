package io.epochlog.core.block;

import io.epochlog.core.row.ColumnVector;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.schema.ColumnType.Kind;
import org.jspecify.annotations.Nullable;

/** Encodes the operations and the columns of one block. */
final class ColumnEncoder {
  private static final long HASH_MULTIPLIER = 0x94D049BB133111EBL;

  private final ByteWriter output;
  private final int candidates;
  private final LongVectorPool pool = new LongVectorPool();
  private final DictionaryBuilder dictionary = new DictionaryBuilder();
  private final LongVectorEncoder vectorEncoder;
  private final BytesEncoder bytesEncoder;
  private int[] presentRows = new int[0];

  ColumnEncoder(ByteWriter output, int candidates) {
    this.output = output;
    this.candidates = candidates;
    vectorEncoder = new LongVectorEncoder(output, pool, dictionary);
    bytesEncoder = new BytesEncoder(output, pool, vectorEncoder, dictionary);
  }

  /** Returns the output position of each column, followed by that of the end. */
  int[] encodeColumns(RowBatch batch, RowSelection selection) {
    pool.releaseLongVectors();
    encodeOperations(batch.getOperationCodes(), selection);
    int[] offsets = new int[batch.getSchema().getColumnCount() + 1];
    offsets[0] = output.getPosition();
    for (int columnIndex = 0; columnIndex < batch.getSchema().getColumnCount(); columnIndex++) {
      pool.releaseLongVectors();
      ColumnVector column = batch.getColumn(columnIndex);
      RowSelection present = encodeNulls(column, selection);
      if (present.count() > 0) {
        encodeValues(column, present);
      }
      offsets[columnIndex + 1] = output.getPosition();
    }
    return offsets;
  }

  private void encodeOperations(byte[] operationCodes, RowSelection selection) {
    long[] values = pool.acquireLongVector(selection.count());
    int[] rows = selection.rows();
    for (int index = 0; index < selection.count(); index++) {
      values[index] = operationCodes[rows[index]];
    }
    BitPacking.writePacked(values, selection.count(), output);
  }

  /** Writes the null count and, if needed, the flags; returns the rows that are not null. */
  private RowSelection encodeNulls(ColumnVector column, RowSelection selection) {
    int count = selection.count();
    if (!column.mayHaveNulls()) {
      output.writeVarint(0);
      return selection;
    }
    if (presentRows.length < count) {
      presentRows = new int[selection.rows().length];
    }
    long[] flags = pool.acquireLongVector(count);
    int presentCount = 0;
    for (int index = 0; index < count; index++) {
      int row = selection.rows()[index];
      int flag = column.isNull(row) ? 0 : 1;
      flags[index] = flag;
      presentRows[presentCount] = row;
      presentCount += flag;
    }
    output.writeVarint(count - presentCount);
    if (presentCount == count) {
      return selection;
    }
    BitPacking.writePacked(flags, count, output);
    return RowSelection.createSingleRun(presentRows, presentCount);
  }

  private void encodeValues(ColumnVector column, RowSelection selection) {
    switch (column.getLongVectorCount()) {
      case 0 -> bytesEncoder.encodeValues(column, selection, candidates);
      case 1 -> encodeSingleLongVector(column, selection);
      default -> encodeLongVectorPair(column.getLongVector(0), column.getLongVector(1), selection);
    }
  }

  private void encodeSingleLongVector(ColumnVector column, RowSelection selection) {
    long[] values = selection.gatherLongVector(column.getLongVector(0), pool);
    Kind kind = column.getDefinition().type().kind();
    if (kind == Kind.FLOAT32 || kind == Kind.FLOAT64) {
      values =
          FloatTransform.applyTransform(
              values, selection.count(), kind == Kind.FLOAT64, candidates, pool, output);
    }
    vectorEncoder.encodeLongVector(values, selection.count(), selection.runLengths(), candidates);
  }

  private void encodeLongVectorPair(long[] highVector, long[] lowVector, RowSelection selection) {
    RowSelection entries =
        Encoding.DICTIONARY.isIn(candidates)
            ? buildDictionary(highVector, lowVector, selection)
            : null;
    if (entries == null) {
      Encoding.PLAIN.writeTag(output);
    } else {
      dictionary.writeCodes(selection.count(), output);
    }
    RowSelection stored = entries == null ? selection : entries;
    for (long[] vector : new long[][] {highVector, lowVector}) {
      long[] values = stored.gatherLongVector(vector, pool);
      vectorEncoder.encodeLongVector(values, stored.count(), stored.runLengths(), candidates);
    }
  }

  /** Returns the rows with distinct values, or null if a dictionary does not pay. */
  private @Nullable RowSelection buildDictionary(
      long[] highVector, long[] lowVector, RowSelection selection) {
    int count = selection.count();
    int prefixLength = DictionaryBuilder.getPrefixLength(count);
    long[] hashes = pool.acquireLongVector(count);
    long highDifferences =
        hashPairs(highVector, lowVector, selection.rows(), 0, prefixLength, hashes);
    // With a constant high long vector, as in most wide decimals, the low long vector's own
    // encodings suffice.
    if (highDifferences == 0 || !dictionary.probePrefix(hashes, count, 2 * Long.SIZE)) {
      return null;
    }
    hashPairs(highVector, lowVector, selection.rows(), prefixLength, count, hashes);
    if (!dictionary.completeCodes(hashes, count)) {
      return null;
    }
    // Equal hashes and equal high long vectors imply equal low long vectors.
    RowSelection entries = dictionary.selectEntryRows(selection);
    int[] entryRows = entries.rows();
    long[] codes = dictionary.getCodes();
    int[] rows = selection.rows();
    long collisions = 0;
    for (int index = 0; index < count; index++) {
      collisions |= highVector[rows[index]] ^ highVector[entryRows[(int) codes[index]]];
    }
    return collisions == 0 ? entries : null;
  }

  /**
   * Hashes the selected rows {@code [from, to)} and returns the high long vector's varying bits.
   */
  private static long hashPairs(
      long[] highVector, long[] lowVector, int[] rows, int from, int to, long[] hashes) {
    long firstHigh = highVector[rows[0]];
    long highDifferences = 0;
    for (int index = from; index < to; index++) {
      long high = highVector[rows[index]];
      hashes[index] = Long.rotateLeft(high * HASH_MULTIPLIER, 32) + lowVector[rows[index]];
      highDifferences |= high ^ firstHigh;
    }
    return highDifferences;
  }
}
