package io.epochlog.simulation.model;

import io.epochlog.core.row.KeyHasher;
import io.epochlog.core.row.Operation;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.row.RowBuilder;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * A row that a source has produced once. A replay produces other rows at the same positions, so the
 * rows of a split form a tree, and an offset names one path through it.
 *
 * @param id unique in the job, and increasing in the order of production
 * @param previousId the row before this one in its split, or {@link #NONE}
 * @param position the number of earlier rows in its split
 * @param columnCount the size of the schema that the row was written with
 */
public record SourceRow(
    int id, int previousId, int position, int vnode, int paddingBytes, int columnCount) {
  public static final int NONE = -1;

  public static final int KEY_COLUMN = 2;
  public static final int AMOUNT_COLUMN = 3;
  private static final int PADDING_COLUMN = 1;

  /**
   * Returns whether {@code row} of {@code rows} has this row's vnode, operation and values. A
   * grouped query has no added columns.
   */
  public boolean matchesRow(RowBatch rows, int row, SimulatedQuery query) {
    boolean matches =
        rows.getVnode(row) == vnode
            && rows.getOperation(row) == getOperation()
            && rows.getColumn(KEY_COLUMN).getLong(row) == getKey()
            && rows.getColumn(AMOUNT_COLUMN).getLong(row) == getAmount()
            && (query == SimulatedQuery.GROUPED || rows.getSchema().getColumnCount() >= columnCount)
            && Arrays.equals(
                (byte @Nullable []) rows.getColumn(PADDING_COLUMN).getObject(row), createPadding());
    for (int column = AMOUNT_COLUMN + 1; column < rows.getSchema().getColumnCount(); column++) {
      matches &=
          column < columnCount
              ? rows.getColumn(column).getLong(row) == id + column
              : rows.getColumn(column).isNull(row);
    }
    return matches;
  }

  void appendTo(RowBatch rows) {
    RowBuilder builder = rows.beginRow().setLong(0, id).setBytes(PADDING_COLUMN, createPadding());
    builder.setLong(KEY_COLUMN, getKey()).setLong(AMOUNT_COLUMN, getAmount());
    for (int column = AMOUNT_COLUMN + 1; column < columnCount; column++) {
      builder.setLong(column, (long) id + column);
    }
    builder.endRow(getOperation(), vnode);
  }

  /** Returns one of a few keys, except in every fourth vnode, whose keys never repeat. */
  public long getKey() {
    return vnode % 4 == 3 ? id : Math.floorMod(KeyHasher.mixBits(id), 2 + 3 * vnode);
  }

  /** Returns random bits, so that a sum identifies its rows. */
  public long getAmount() {
    return KeyHasher.mixBits(id) >> 24;
  }

  public Operation getOperation() {
    return Operation.fromCode((byte) (id % 4));
  }

  private byte[] createPadding() {
    byte[] padding = new byte[paddingBytes];
    new SplittableRandom(id).nextBytes(padding);
    return padding;
  }
}
