package io.epochlog.connector.digest;

import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.row.ColumnVector;
import io.epochlog.core.row.KeyHasher;
import io.epochlog.core.row.RowBatch;
import java.util.zip.CRC32C;

/**
 * Hashes rows into one digest per vnode. A row's hash covers its operation, sequence and values,
 * and its <i>position</i>: the count of the vnode's rows that arrived before it. So the sum of the
 * hashes depends on the order of arrival, but not on how rows are grouped into batches.
 *
 * <p>The hash detects faults, not forgery. Not thread-safe.
 */
public final class DigestAccumulator {
  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;
  private static final long NULL_MARKER = -1;

  private final int firstVnode;
  private final long[] positions;
  private final long[] rowCounts;
  private final long[] digests;
  private final CRC32C checksum = new CRC32C();
  private long[] hashes = new long[0];

  /** Creates an accumulator in which every vnode is at position 0. */
  public DigestAccumulator(VnodeRange vnodes) {
    firstVnode = vnodes.start();
    positions = new long[vnodes.end() - firstVnode];
    rowCounts = new long[positions.length];
    digests = new long[positions.length];
  }

  /** Sets the number of rows of {@code vnode} that precede the next one. */
  public void setPosition(int vnode, long position) {
    positions[vnode - firstVnode] = position;
  }

  /** Adds rows, whose vnodes must be in this accumulator's range. */
  public void addRows(RowBatch rows) {
    int rowCount = rows.getRowCount();
    if (hashes.length < rowCount) {
      hashes = new long[rowCount];
    }
    int[] vnodes = rows.getVnodes();
    byte[] operations = rows.getOperationCodes();
    for (int row = 0; row < rowCount; row++) {
      hashes[row] = mixValue(positions[vnodes[row] - firstVnode]++ << Byte.SIZE, operations[row]);
    }
    mixLongVector(hashes, rows.getSequences(), rowCount);
    for (int index = 0; index < rows.getSchema().getColumnCount(); index++) {
      mixColumn(rows.getColumn(index), rowCount);
    }
    for (int row = 0; row < rowCount; row++) {
      int index = vnodes[row] - firstVnode;
      rowCounts[index]++;
      digests[index] += KeyHasher.mixBits(hashes[row]);
    }
  }

  /** Returns the digest of the rows added to {@code vnode} since this was last called for it. */
  public VnodeDigest takeDigest(int vnode) {
    int index = vnode - firstVnode;
    VnodeDigest digest = new VnodeDigest(rowCounts[index], digests[index]);
    rowCounts[index] = 0;
    digests[index] = 0;
    return digest;
  }

  private void mixColumn(ColumnVector column, int rowCount) {
    for (int vectorIndex = 0; vectorIndex < column.getLongVectorCount(); vectorIndex++) {
      mixLongVector(hashes, column.getLongVector(vectorIndex), rowCount);
    }
    if (column.getLongVectorCount() == 0) {
      int[] offsets = column.getOffsets();
      for (int row = 0; row < rowCount; row++) {
        int length = offsets[row + 1] - offsets[row];
        checksum.reset();
        checksum.update(column.getData(), offsets[row], length);
        hashes[row] = mixValue(hashes[row], (long) length << Integer.SIZE | checksum.getValue());
      }
    }
    for (int row = 0; column.mayHaveNulls() && row < rowCount; row++) {
      if (column.isNull(row)) {
        hashes[row] = mixValue(hashes[row], NULL_MARKER);
      }
    }
  }

  /** The iterations are independent, so the compiler vectorizes them. */
  private static void mixLongVector(long[] hashes, long[] values, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      hashes[row] = mixValue(hashes[row], values[row]);
    }
  }

  /** A bijection of each argument, so one changed value always changes the row's hash. */
  private static long mixValue(long hash, long value) {
    return Long.rotateLeft((hash ^ value) * MULTIPLIER, 29);
  }
}
