package io.epochlog.connector.generator;

import io.epochlog.connector.generator.RowSpan.Scratch;
import io.epochlog.core.row.KeyHasher;
import io.epochlog.core.row.Operation;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.schema.Schema;
import java.util.Arrays;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;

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
  private final int keysPerVnode;
  private final boolean isPartitionedByKey;
  private final long[] eventGapsMicros;

  /** A stack with one element for each thread that has generated rows at the same time. */
  private final Deque<Scratch> idleScratchBuffers = new ConcurrentLinkedDeque<>();

  /** Creates a generator of the schema of {@code options.shape()}. */
  public RowGenerator(GeneratorOptions options, int vnodeCount) {
    this(options, createDefaultSchema(options), vnodeCount);
  }

  /** Creates a generator of any schema. Columns that the shape lacks get values by type. */
  public RowGenerator(GeneratorOptions options, Schema schema, int vnodeCount) {
    this.schema = schema;
    isPartitionedByKey = GenericColumns.hasUniqueKeys(schema, options.hasSmallKeys());
    salt = KeyHasher.mixBits(options.seed());
    layout = RowLayout.createForSchema(schema, options.shape(), options.rowBytes());
    keySpace = new KeySpace(salt, options.distribution(), options.keyCount(), vnodeCount);
    keysPerVnode = keySpace.hasUniqueKeys() ? 0 : options.keyCount() / vnodeCount;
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

  /** Appends a row for each key that {@code vnode} repeats. Only the key columns are meaningful. */
  public void appendKeys(RowBatch output, int vnode) {
    int firstRow = output.reserveRows(keysPerVnode);
    storePositions(output, firstRow, vnode, 0, keysPerVnode);
    Scratch scratch = Scratch.allocateArrays(keysPerVnode);
    Arrays.setAll(scratch.keys(), keyIndex -> keySpace.getKey(vnode, keyIndex));
    layout.fillColumns(new RowSpan(output, firstRow, keysPerVnode, salt, scratch));
    output.commitRows(keysPerVnode);
  }

  boolean isPartitionedByKey() {
    return isPartitionedByKey;
  }

  KeySpace getKeySpace() {
    return keySpace;
  }

  static void storePositions(
      RowBatch output, int firstRow, int vnode, long firstSequence, int count) {
    int[] vnodes = output.getVnodes();
    long[] sequences = output.getSequences();
    Arrays.fill(vnodes, firstRow, firstRow + count, vnode);
    for (int index = 0; index < count; index++) {
      sequences[firstRow + index] = firstSequence + index;
    }
  }

  /** Generates and commits reserved rows whose vnodes and sequences are stored. */
  void commitGeneratedRows(RowBatch output, int rowCount) {
    int firstRow = output.getRowCount();
    Scratch scratch = idleScratchBuffers.poll();
    if (scratch == null || scratch.states().length < rowCount) {
      scratch = Scratch.allocateArrays(rowCount + rowCount / 4);
    }
    RowSpan span = new RowSpan(output, firstRow, rowCount, salt, scratch);
    computeStates(span);
    long[] keyBits = span.drawBits(Schema.MAX_COLUMN_COUNT);
    long[] firstKeyBits = span.mixValues(keyBits, 0, scratch.values());
    int[] vnodes = output.getVnodes();
    for (int start = 0, end = 0; start < rowCount; start = end) {
      int vnode = vnodes[firstRow + start];
      while (end < rowCount && vnodes[firstRow + end] == vnode) {
        end++;
      }
      if (keySpace.hasUniqueKeys()) {
        for (int index = start; index < end; index++) {
          scratch.keys()[index] = keySpace.getKey(vnode, output.getSequences()[firstRow + index]);
        }
      } else {
        keySpace.sampleKeys(vnode, keyBits, firstKeyBits, scratch.keys(), start, end);
      }
      computeTimes(scratch, eventGapsMicros[vnode], start, end);
    }
    Arrays.fill(
        output.getOperationCodes(), firstRow, firstRow + rowCount, Operation.INSERT.getCode());
    layout.fillColumns(span);
    idleScratchBuffers.push(scratch);
    output.commitRows(rowCount);
  }

  /** Computes the states, and leaves the sequences in the array of times. */
  private void computeStates(RowSpan span) {
    int[] vnodes = span.batch().getVnodes();
    long[] sequences = span.scratch().times();
    long[] states = span.scratch().states();
    System.arraycopy(span.batch().getSequences(), span.firstRow(), sequences, 0, span.rowCount());
    for (int index = 0; index < span.rowCount(); index++) {
      states[index] =
          salt ^ (((long) vnodes[span.firstRow() + index] << SEQUENCE_BITS) + sequences[index]);
    }
    span.mixValues(states, 0, states);
  }

  /** Replaces the sequences of rows {@code [from, to)} of one vnode with their event times. */
  private static void computeTimes(Scratch scratch, long gapMicros, int from, int to) {
    long[] times = scratch.times();
    long[] states = scratch.states();
    for (int index = from; index < to; index++) {
      times[index] =
          FIRST_EVENT_MICROS
              + times[index] * gapMicros
              + RowSpan.reduceToRange(states[index], gapMicros);
    }
  }
}
