package io.epochlog.client.connector;

import io.epochlog.core.row.RowBatch;
import io.epochlog.core.schema.Schema;
import java.math.BigDecimal;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Changes, each of which stands for rows of one key and vnode under a {@link CombiningRule}. A
 * change has the operation, epoch and sequence of its last row. Not thread-safe.
 *
 * <p>An integer or decimal sum may exceed the range or precision of its column's type. A sum that
 * its column cannot store, as every sum of floats, is a <i>wide sum</i>.
 */
public final class ChangeBatch {
  private final RowBatch rows;
  private final @Nullable BigDecimal[][] wideSums;
  private long[] epochs = new long[0];

  /** Creates an empty batch. */
  public ChangeBatch(Schema schema) {
    rows = new RowBatch(schema);
    wideSums = new @Nullable BigDecimal[schema.getColumnCount()][0];
  }

  /**
   * Returns the changes as rows. They have no common epoch, and zero or an empty text in the place
   * of a wide sum.
   */
  public RowBatch getRows() {
    return rows;
  }

  /** Returns the epoch of the change at {@code row}. */
  public long getEpoch(int row) {
    return epochs[row];
  }

  /** Sets the epoch of the change at {@code row}. */
  public void setEpoch(int row, long epoch) {
    if (row >= epochs.length) {
      epochs = Arrays.copyOf(epochs, row + row / 2 + 1);
    }
    epochs[row] = epoch;
  }

  /** Returns the sum if it is wide. Floats count as their shortest decimal form. */
  public @Nullable BigDecimal findWideSum(int columnIndex, int row) {
    return row < wideSums[columnIndex].length ? wideSums[columnIndex][row] : null;
  }

  /** Returns whether the column has any wide sum. */
  public boolean hasWideSums(int columnIndex) {
    return wideSums[columnIndex].length > 0;
  }

  /** Sets the wide sum of the change at {@code row}. */
  public void setWideSum(int columnIndex, int row, BigDecimal sum) {
    if (row >= wideSums[columnIndex].length) {
      wideSums[columnIndex] = Arrays.copyOf(wideSums[columnIndex], row + row / 2 + 1);
    }
    wideSums[columnIndex][row] = sum;
  }
}
