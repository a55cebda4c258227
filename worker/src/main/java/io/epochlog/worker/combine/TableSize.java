package io.epochlog.worker.combine;

/**
 * The size of one or more {@link ChangeTable}s.
 *
 * @param distantRepeatCount the rows that found their key's previous row in the older half of their
 *     table's rows. Tables over half as many rows would not have combined those.
 */
public record TableSize(long changeCount, long allocatedBytes, long distantRepeatCount) {
  public static final TableSize ZERO = new TableSize(0, 0, 0);

  /** Returns the sum of the two sizes. */
  public TableSize addSize(TableSize other) {
    return new TableSize(
        changeCount + other.changeCount,
        allocatedBytes + other.allocatedBytes,
        distantRepeatCount + other.distantRepeatCount);
  }

  TableSize subtractSize(TableSize other) {
    return new TableSize(
        changeCount - other.changeCount,
        allocatedBytes - other.allocatedBytes,
        distantRepeatCount - other.distantRepeatCount);
  }
}
