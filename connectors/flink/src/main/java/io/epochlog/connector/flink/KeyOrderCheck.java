package io.epochlog.connector.flink;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.schema.Schema;
import io.epochlog.rpc.proto.KeyMapping;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Proves that the key selector gives each schema key one vnode, in one of two ways: one {@link
 * HashCodeFormula} yields the vnode of every row, or a table of all keys has no conflict. Each
 * writer reports its evidence with its cut. The assembler merges the reports before it creates the
 * checkpoint, and keeps the result in Flink state. For one thread at a time.
 */
final class KeyOrderCheck {
  /** The limit for a selector that matches no formula. */
  static final int MAX_KEY_COUNT = 1 << 21;

  /** A formula that matches this many keys is no coincidence, so the table is then discarded. */
  private static final int MAX_KEY_COUNT_WITH_FORMULA = 1 << 14;

  private final List<HashCodeFormula> formulas;
  private final int basicFormulaCount;

  /** The bit after the last formula marks evidence that covers all of them. */
  private final BitSet rejectedFormulas = new BitSet();

  private final KeyVnodeTable keys = new KeyVnodeTable(MAX_KEY_COUNT);

  KeyOrderCheck(Schema schema) {
    formulas = HashCodeFormula.listFormulas(schema);
    basicFormulaCount = HashCodeFormula.listBasicFormulas(schema).size();
    rejectedFormulas.set(formulas.size());
  }

  void addRows(RowBatch rows, KeyPartitioning partitioning) {
    compareFormulas(rows, partitioning);
    if (keys.isComplete()) {
      keys.addRows(rows);
      discardRedundantKeys();
    }
  }

  /** Like {@link #addRows}, but records no key, and so adds no state. */
  void compareFormulas(RowBatch rows, KeyPartitioning partitioning) {
    for (int index = rejectedFormulas.nextClearBit(0);
        index < formulas.size();
        index = rejectedFormulas.nextClearBit(index + 1)) {
      rejectedFormulas.set(index, !matchesRows(formulas.get(index), rows, partitioning));
    }
  }

  /** Adds a result of {@link #takeReport} or {@link #toBytes}. */
  void addReport(byte[] report) {
    int keysOffset = Integer.BYTES + Ints.fromByteArray(report);
    BitSet rejected = BitSet.valueOf(Arrays.copyOfRange(report, Integer.BYTES, keysOffset));
    if (!rejected.get(formulas.size())) {
      // An earlier release has not compared its rows with the other formulas.
      rejected.set(basicFormulaCount, formulas.size());
    }
    rejectedFormulas.or(rejected);
    keys.addSerialized(Arrays.copyOfRange(report, keysOffset, report.length));
    discardRedundantKeys();
  }

  /** Returns the evidence that is new since the last call. */
  byte[] takeReport() {
    return serializeWith(keys.takeChanges());
  }

  byte[] toBytes() {
    return serializeWith(keys.toBytes());
  }

  boolean hasConflict() {
    return keys.hasConflict();
  }

  boolean isProven() {
    return !keys.hasConflict() && (hasFormula() || keys.isComplete());
  }

  /**
   * Returns whether the table is incomplete because of its limit, which shows no wrong selector.
   */
  boolean hasTooManyKeys() {
    return !keys.hasConflict() && !keys.isComplete() && keys.getKeyCount() == MAX_KEY_COUNT;
  }

  /**
   * Returns the evidence for a checkpoint, which may have rows that only formulas were compared
   * with.
   */
  KeyMapping.Builder describeMapping(boolean hasUnrecordedKeys) {
    BitSet matching = new BitSet();
    matching.set(0, formulas.size());
    matching.andNot(rejectedFormulas);
    return KeyMapping.newBuilder()
        .setFunctions(ByteString.copyFrom(matching.toByteArray()))
        .setHasComparedKeys(keys.isComplete() && !hasUnrecordedKeys);
  }

  private boolean hasFormula() {
    return rejectedFormulas.nextClearBit(0) < formulas.size();
  }

  private boolean hasFormulaWithoutLocalTime() {
    return IntStream.iterate(
            rejectedFormulas.nextClearBit(0),
            index -> index < formulas.size(),
            index -> rejectedFormulas.nextClearBit(index + 1))
        .anyMatch(index -> !formulas.get(index).hasLocalTime());
  }

  private void discardRedundantKeys() {
    if (keys.isComplete()
        ? keys.getKeyCount() > MAX_KEY_COUNT_WITH_FORMULA && hasFormulaWithoutLocalTime()
        : hasFormula()) {
      keys.discardKeys();
    }
  }

  private byte[] serializeWith(byte[] keyBytes) {
    byte[] formulaBytes = rejectedFormulas.toByteArray();
    return Bytes.concat(Ints.toByteArray(formulaBytes.length), formulaBytes, keyBytes);
  }

  private static boolean matchesRows(
      HashCodeFormula formula, RowBatch rows, KeyPartitioning partitioning) {
    for (int row = 0; row < rows.getRowCount(); row++) {
      if (partitioning.findVnode(formula.computeHashCode(rows, row)) != rows.getVnode(row)) {
        return false;
      }
    }
    return true;
  }
}
