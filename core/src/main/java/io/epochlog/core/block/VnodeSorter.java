package io.epochlog.core.block;

import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.row.RowBatch;
import java.util.Arrays;

/** Computes the stable order of a batch's rows by vnode with a counting sort. Rows do not move. */
final class VnodeSorter {
  private int[] order = new int[0];
  private int[] positions = new int[0];
  private boolean alreadySorted;

  /** Returns the row indexes of a non-empty batch in sorted order, valid until the next call. */
  int[] sortRows(RowBatch rows, VnodeRange range) {
    int rowCount = rows.getRowCount();
    int[] vnodes = rows.getVnodes();
    int minVnode = vnodes[0];
    int maxVnode = vnodes[0];
    int descents = 0;
    for (int row = 1; row < rowCount; row++) {
      minVnode = Math.min(minVnode, vnodes[row]);
      maxVnode = Math.max(maxVnode, vnodes[row]);
      descents |= vnodes[row] - vnodes[row - 1];
    }
    if (!range.contains(minVnode) || !range.contains(maxVnode)) {
      throw new IllegalArgumentException(
          "rows have vnodes %d to %d; expected vnodes in %s".formatted(minVnode, maxVnode, range));
    }
    if (order.length < rowCount) {
      order = new int[rowCount + rowCount / 4];
    }
    alreadySorted = descents >= 0;
    if (alreadySorted) {
      for (int row = 0; row < rowCount; row++) {
        order[row] = row;
      }
    } else {
      distributeRows(vnodes, rowCount, minVnode, maxVnode - minVnode + 1);
    }
    return order;
  }

  /** Returns whether the last order is the identity. */
  boolean wasAlreadySorted() {
    return alreadySorted;
  }

  private void distributeRows(int[] vnodes, int rowCount, int minVnode, int vnodeCount) {
    if (positions.length <= vnodeCount) {
      positions = new int[vnodeCount + 1];
    }
    Arrays.fill(positions, 0, vnodeCount + 1, 0);
    for (int row = 0; row < rowCount; row++) {
      positions[vnodes[row] - minVnode + 1]++;
    }
    for (int index = 1; index < vnodeCount; index++) {
      positions[index] += positions[index - 1];
    }
    for (int row = 0; row < rowCount; row++) {
      order[positions[vnodes[row] - minVnode]++] = row;
    }
  }
}
