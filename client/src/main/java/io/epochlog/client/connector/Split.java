package io.epochlog.client.connector;

import com.google.protobuf.ByteString;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.row.RowBatch;

/**
 * A part of a source that is read in order by one actor at a time.
 *
 * @param vnodes the range that the split is bound to; other splits of the actor may share it
 * @param offset where to resume, from {@link SourceReader#getOffsets}; empty at the start
 * @param vnodeOffset tells the splits that share a range apart; see {@link #shiftVnodes}
 */
public record Split(String id, VnodeRange vnodes, ByteString offset, int vnodeOffset) {
  /** Creates a split without a vnode offset. */
  public Split(String id, VnodeRange vnodes, ByteString offset) {
    this(id, vnodes, offset, 0);
  }

  /**
   * Rotates the vnodes of this split's rows, from {@code firstRow} on, within its range. A key then
   * has different vnodes in splits that share the range, by which a sink detects that it has moved.
   */
  public void shiftVnodes(RowBatch rows, int firstRow) {
    int[] rowVnodes = rows.getVnodes();
    for (int row = firstRow; vnodeOffset > 0 && row < rows.getRowCount(); row++) {
      rowVnodes[row] =
          vnodes.start() + (rowVnodes[row] - vnodes.start() + vnodeOffset) % vnodes.getSize();
    }
  }
}
