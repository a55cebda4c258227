package io.epochlog.connector.postgres.copy;

/** The rows that are being encoded together, and the scratch arrays that their columns share. */
public final class CopyChunk {
  public static final int MAX_ROW_COUNT = 256;

  /** The rows' indexes in their buffer. */
  public final int[] rows = new int[MAX_ROW_COUNT];

  /**
   * For each row, first the bytes in which its size differs from the others', then the offset of
   * its next field.
   */
  public final int[] offsets = new int[MAX_ROW_COUNT];

  /** The values of the column that is being written, if those have a fixed width. */
  final long[] values = new long[MAX_ROW_COUNT];

  /** The fields whose size is known only after their conversion, column after column. */
  public final CopyBuffer convertedFields = new CopyBuffer(16 << 10);

  public int rowCount;
}
