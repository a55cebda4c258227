package io.epochlog.connector.sql.write;

import com.google.common.collect.Maps;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import io.epochlog.client.connector.SinkException;
import io.epochlog.connector.sql.RowBuffer;
import io.epochlog.connector.sql.RowCodec;
import io.epochlog.core.row.Operation;
import io.epochlog.core.row.RowBatch;
import java.sql.SQLException;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/**
 * Writes the buffers of mode upsert so that an update is never a delete. An UPDATE_BEFORE is
 * <i>open</i> until the next row of its key and vnode. If that is an UPDATE_AFTER, the former is
 * dropped. If it is another row, or the transaction ends first, the former is a delete.
 *
 * <p>Rows of other keys normally pass the open rows of earlier buffers. A buffer waits for them if
 * it depends on a held delete: it has a later row of that key, or the table refuses it, as when an
 * update changes the key and keeps a unique value.
 */
public final class UpdatePairer {
  private final TargetTable target;
  private final HeldRowTable heldRows;

  /** Whether no row may pass an open one: it may have its table key, or a refusal may be final. */
  private final boolean keepsOrder;

  /** The number of the next buffer. Those from {@link #firstHeldNumber} may have held rows. */
  private int bufferNumber;

  private int firstHeldNumber;

  /** The last buffer with held rows that no later row may pass. */
  private int lastBlockingNumber = -1;

  public UpdatePairer(TargetTable target, HeldRowTable heldRows, boolean keepsOrder) {
    this.keepsOrder = keepsOrder;
    this.target = target;
    this.heldRows = heldRows;
  }

  /** Applies or holds the rows of {@code buffer}. Nothing is held if the commit follows. */
  public void writeRows(RowBuffer buffer, boolean beforeCommit) throws SQLException, SinkException {
    Map<ByteString, Integer> openRowsByKey = new HashMap<>();
    BitSet remainingRows = pairRows(buffer.getRows(), openRowsByKey);
    releaseHeldRows(
        beforeCommit || !heldRows.hasOpenRows()
            ? bufferNumber
            : heldRows.readFirstOpenBufferNumber());
    if (beforeCommit || (openRowsByKey.isEmpty() && !heldRows.hasOpenRows())) {
      target.writeRows(buffer, remainingRows.stream().toArray());
      firstHeldNumber++;
    } else {
      writeOrHoldRows(buffer, remainingRows, openRowsByKey);
    }
    bufferNumber++;
    if (beforeCommit) {
      heldRows.dropTable();
      bufferNumber = 0;
      firstHeldNumber = 0;
      lastBlockingNumber = -1;
    }
  }

  /** Returns the rows that are not dropped, and puts the open ones in {@code openRowsByKey}. */
  private BitSet pairRows(RowBatch rows, Map<ByteString, Integer> openRowsByKey)
      throws SQLException {
    int[] keyIndexes = rows.getSchema().getKeyIndexes();
    Map<ByteString, Boolean> completesUpdateByHeldKey = new HashMap<>();
    BitSet remainingRows = new BitSet();
    remainingRows.set(0, rows.getRowCount());
    for (int row = 0; row < rows.getRowCount(); row++) {
      Operation operation = rows.getOperation(row);
      boolean opensUpdate = operation == Operation.UPDATE_BEFORE;
      if (!opensUpdate && openRowsByKey.isEmpty() && !heldRows.hasOpenRows()) {
        continue;
      }
      ByteString key = RowCodec.encodeKey(rows, keyIndexes, row);
      if (heldRows.hasOpenRows() && heldRows.mayHaveOpenRow(key)) {
        completesUpdateByHeldKey.putIfAbsent(key, operation == Operation.UPDATE_AFTER);
      }
      Integer openRow = opensUpdate ? openRowsByKey.put(key, row) : openRowsByKey.remove(key);
      if (openRow != null && operation == Operation.UPDATE_AFTER) {
        remainingRows.clear(openRow);
      }
    }
    if (!completesUpdateByHeldKey.isEmpty()) {
      pairHeldRows(completesUpdateByHeldKey);
    }
    return remainingRows;
  }

  private void pairHeldRows(Map<ByteString, Boolean> completesUpdateByKey) throws SQLException {
    heldRows.deleteOpenRows(
        Maps.filterValues(completesUpdateByKey, completes -> completes).keySet());
    if (heldRows.closeOpenRows(
        Maps.filterValues(completesUpdateByKey, completes -> !completes).keySet())) {
      lastBlockingNumber = bufferNumber - 1;
    }
    target.retainChanges();
  }

  private void releaseHeldRows(int endNumber) throws SQLException, SinkException {
    for (; firstHeldNumber < endNumber; firstHeldNumber++) {
      target.writeRows(heldRows.readRows(firstHeldNumber));
    }
  }

  private void writeOrHoldRows(
      RowBuffer buffer, BitSet remainingRows, Map<ByteString, Integer> openRowsByKey)
      throws SQLException {
    BitSet closedRows = (BitSet) remainingRows.clone();
    openRowsByKey.values().forEach(closedRows::clear);
    int[] heldIndexes = Ints.toArray(openRowsByKey.values());
    if (keepsOrder
        || lastBlockingNumber >= firstHeldNumber
        || target.tryWriteRows(buffer, closedRows.stream().toArray()).isPresent()) {
      heldIndexes = remainingRows.stream().toArray();
      lastBlockingNumber = bufferNumber;
    }
    heldRows.insertRows(bufferNumber, buffer, heldIndexes, openRowsByKey);
    target.retainChanges();
  }
}
