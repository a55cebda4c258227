package io.epochlog.connector.generator;

import io.epochlog.core.row.KeyHasher;
import io.epochlog.core.row.Operation;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.schema.Schema;
import java.util.Arrays;

/** Computes the row at any (vnode, sequence), for the source and for checkers. Thread-safe. */
public final class RowGenerator {
  /** Event times start at 2027-01-01T00:00Z and advance as at 2 million rows a second. */
  private static final long FIRST_EVENT_MICROS = 1_798_761_600_000_000L;

  private static final double NOMINAL_ROWS_PER_MICRO = 2;
  private static final int SEQUENCE_BITS = 48;

  private final long salt;
  private final RowLayout layout;
  private final Schema schema;
  private final KeySpace keySpace;
  private final long[] eventGapsMicros;

  /** Creates a generator of the schema of {@code options.shape()}. */
  public RowGenerator(GeneratorOptions options, int vnodeCount) {
    this(options, createDefaultSchema(options), vnodeCount);
  }

  /** Creates a generator of any schema. Columns that the shape lacks get values by type. */
  public RowGenerator(GeneratorOptions options, Schema schema, int vnodeCount) {
    this.schema = schema;
    salt = KeyHasher.mixBits(options.seed());
    layout = RowLayout.createForSchema(schema, options.shape(), options.rowBytes());
    keySpace = new KeySpace(salt, options.distribution(), vnodeCount);
    eventGapsMicros = new long[vnodeCount];
    for (int vnode = 0; vnode < vnodeCount; vnode++) {
      double gapMicros = 1 / (NOMINAL_ROWS_PER_MICRO * keySpace.getShare(vnode));
      eventGapsMicros[vnode] = Math.max(1, Math.round(gapMicros));
    }
  }

  static Schema createDefaultSchema(GeneratorOptions options) {
    return RowLayout.createForShape(options.shape(), options.rowBytes()).createSchema();
  }

  public Schema getSchema() {
    return schema;
  }

  /** Returns the approximate size of a row's values. */
  public int getEstimatedRowBytes() {
    return layout.getEstimatedRowBytes();
  }

  /** Appends {@code rowCount} consecutive rows of {@code vnode}, with their sequences. */
  public void appendRows(RowBatch output, int vnode, long firstSequence, int rowCount) {
    int firstRow = output.reserveRows(rowCount);
    storePositions(output, firstRow, vnode, firstSequence, rowCount);
    commitGeneratedRows(output, rowCount);
  }

  /** Appends the rows that belong at the vnodes and sequences of {@code actual}, in its order. */
  public void appendExpectedRows(RowBatch output, RowBatch actual) {
    int firstRow = output.reserveRows(actual.getRowCount());
    System.arraycopy(actual.getVnodes(), 0, output.getVnodes(), firstRow, actual.getRowCount());
    System.arraycopy(
        actual.getSequences(), 0, output.getSequences(), firstRow, actual.getRowCount());
    commitGeneratedRows(output, actual.getRowCount());
  }

  KeySpace getKeySpace() {
    return keySpace;
  }

  static void storePositions(
      RowBatch output, int firstRow, int vnode, long firstSequence, int count) {
    int[] vnodes = output.getVnodes();
    long[] sequences = output.getSequences();
    for (int index = 0; index < count; index++) {
      vnodes[firstRow + index] = vnode;
      sequences[firstRow + index] = firstSequence + index;
    }
  }

  /** Generates and commits reserved rows whose vnodes and sequences are stored. */
  void commitGeneratedRows(RowBatch output, int rowCount) {
    int firstRow = output.getRowCount();
    int[] vnodes = output.getVnodes();
    long[] sequences = output.getSequences();
    long[] states = new long[rowCount];
    int[] keys = new int[rowCount];
    long[] times = new long[rowCount];
    for (int index = 0; index < rowCount; index++) {
      int vnode = vnodes[firstRow + index];
      long sequence = sequences[firstRow + index];
      long state = KeyHasher.mixBits(salt ^ (((long) vnode << SEQUENCE_BITS) + sequence));
      states[index] = state;
      keys[index] = keySpace.sampleKey(vnode, RowSpan.deriveBits(state, Schema.MAX_COLUMN_COUNT));
      long gapMicros = eventGapsMicros[vnode];
      times[index] =
          FIRST_EVENT_MICROS + sequence * gapMicros + RowSpan.reduceToRange(state, gapMicros);
    }
    Arrays.fill(
        output.getOperationCodes(), firstRow, firstRow + rowCount, Operation.INSERT.getCode());
    layout.fillColumns(
        new RowSpan(output, firstRow, salt, states, keys, times, new long[rowCount]));
    output.commitRows(rowCount);
  }
}
