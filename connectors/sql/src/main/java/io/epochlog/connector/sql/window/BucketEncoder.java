package io.epochlog.connector.sql.window;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.epochlog.client.connector.ChangeBatch;
import io.epochlog.core.row.ColumnVector;
import io.epochlog.core.row.Operation;
import io.epochlog.core.row.RowBatch;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** Converts partial aggregates of buckets that have not expired to rows of the stored schema. */
final class BucketEncoder {
  /** The buckets of one stored row, whose position is that of the input row {@code lastRow}. */
  private static final class PendingRow {
    final Buckets buckets;
    int lastRow;

    PendingRow(Buckets buckets, int lastRow) {
      this.buckets = buckets;
      this.lastRow = lastRow;
    }
  }

  private final WindowLayout layout;
  private final int timeIndex;
  private final long horizon;
  private final boolean samplesCompactions;

  BucketEncoder(ExpiryRule rule, long horizon, boolean samplesCompactions) {
    this.samplesCompactions = samplesCompactions;
    layout = rule.windows().orElseThrow();
    timeIndex = rule.timeIndex();
    this.horizon = horizon;
  }

  /** A retraction becomes the insert of its negation. */
  RowBatch encodeRows(RowBatch rows, int[] selected) {
    RowBatch output = new RowBatch(layout.storedSchema());
    output.setEpoch(rows.getEpoch());
    int[] keyIndexes = listKeyIndexes(rows);
    for (int row : selected) {
      boolean isRetraction = Operation.isRetraction(rows.getOperationCodes()[row]);
      @Nullable Object[] bucket = layout.createBucket();
      for (BucketColumn column : layout.stateColumns()) {
        Object value = column.readValue(rows, row);
        if (!isRetraction) {
          bucket[column.index()] = value;
        } else if (column.function().isAdditive() && value instanceof BigDecimal number) {
          bucket[column.index()] = number.negate();
        }
      }
      Buckets buckets = new Buckets(layout, horizon);
      buckets.addBucket(ExpiryRule.readTime(rows.getColumn(timeIndex), row), bucket);
      appendRow(output, rows, row, keyIndexes, buckets);
    }
    return output;
  }

  /** Makes one change of all buckets of a group, because distinct keys are faster to write. */
  ChangeBatch encodeChanges(ChangeBatch changes, int[] selected, boolean mergesVnodes) {
    RowBatch rows = changes.getRows();
    int[] keyIndexes = listKeyIndexes(rows);
    Map<List<@Nullable Object>, PendingRow> rowsByKey =
        LinkedHashMap.newLinkedHashMap(selected.length);
    for (int row : selected) {
      List<@Nullable Object> key = new ArrayList<>(keyIndexes.length + 1);
      key.add(mergesVnodes ? 0 : rows.getVnode(row));
      for (int keyIndex : keyIndexes) {
        Object value = rows.getColumn(keyIndex).getObject(row);
        key.add(value instanceof byte[] bytes ? ByteBuffer.wrap(bytes) : value);
      }
      PendingRow pending =
          rowsByKey.computeIfAbsent(key, _ -> new PendingRow(new Buckets(layout, horizon), row));
      if (rows.getSequence(row) > rows.getSequence(pending.lastRow)) {
        pending.lastRow = row;
      }
      @Nullable Object[] bucket = layout.createBucket();
      for (BucketColumn column : layout.stateColumns()) {
        BigDecimal wideSum = changes.findWideSum(column.inputIndex(), row);
        bucket[column.index()] = wideSum == null ? column.readValue(rows, row) : wideSum;
      }
      pending.buckets.addBucket(ExpiryRule.readTime(rows.getColumn(timeIndex), row), bucket);
    }
    ChangeBatch output = new ChangeBatch(layout.storedSchema());
    for (PendingRow pending : rowsByKey.values()) {
      output.setEpoch(output.getRows().getRowCount(), changes.getEpoch(pending.lastRow));
      appendRow(output.getRows(), rows, pending.lastRow, keyIndexes, pending.buckets);
    }
    return output;
  }

  private int[] listKeyIndexes(RowBatch rows) {
    return layout.storedSchema().key().stream()
        .mapToInt(rows.getSchema()::findColumnIndex)
        .toArray();
  }

  private void appendRow(
      RowBatch output, RowBatch input, int inputRow, int[] keyIndexes, Buckets buckets) {
    int row = output.reserveRows(1);
    for (int column = 0; column < keyIndexes.length; column++) {
      output.getColumn(column).copyRows(input.getColumn(keyIndexes[column]), inputRow, row, 1);
    }
    byte[] text = buckets.formatText().getBytes(UTF_8);
    ColumnVector texts = output.getColumn(keyIndexes.length);
    int offset = texts.getOffsets()[row];
    System.arraycopy(text, 0, texts.reserveData(row, text.length), offset, text.length);
    texts.getOffsets()[row + 1] = offset + text.length;
    // No result depends on when a compaction happens.
    boolean isDue =
        samplesCompactions
            && ThreadLocalRandom.current().nextInt(WindowLayout.BUCKETS_PER_COMPACTION)
                < buckets.getCount();
    output.getColumn(keyIndexes.length + 1).getLongVector(0)[row] =
        isDue ? WindowLayout.COMPACTION_DUE : buckets.computeSweepTime();
    output.getOperationCodes()[row] = Operation.INSERT.getCode();
    output.getVnodes()[row] = input.getVnode(inputRow);
    output.getSequences()[row] = input.getSequence(inputRow);
    output.commitRows(1);
  }
}
