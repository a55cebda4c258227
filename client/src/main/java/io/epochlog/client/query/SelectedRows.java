package io.epochlog.client.query;

/** The selection vector of one evaluation: which input rows have an output row. */
final class SelectedRows {
  /** For each output row, the index of its input row, relative to {@link #fromRow}. */
  final int[] indexes;

  /** For each input row, the result of the last {@link Condition}. */
  final byte[] truthValues;

  int fromRow;
  int inputCount;
  int count;

  SelectedRows(int maxRowCount) {
    indexes = new int[maxRowCount];
    truthValues = new byte[maxRowCount];
  }

  boolean isTrue(int outputRow) {
    return truthValues[indexes[outputRow]] == Condition.TRUE;
  }

  /**
   * Copies the selected elements of {@code source}, whose input rows start at {@code firstIndex}.
   */
  void copyLongs(long[] source, int firstIndex, long[] target) {
    if (count == inputCount) {
      System.arraycopy(source, firstIndex, target, 0, count);
      return;
    }
    for (int row = 0; row < count; row++) {
      target[row] = source[firstIndex + indexes[row]];
    }
  }
}
