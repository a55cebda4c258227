package io.epochlog.client.connector;

/**
 * How a sink merges one column of a partial aggregate into its group's stored row. Outside the key,
 * a null leaves the stored value as it is, and any other value replaces a stored null.
 */
public enum MergeFunction {
  /** A group column that is never null. */
  KEY,

  /** A group column in which null is a value of its own, equal to every other null. */
  NULLABLE_KEY,

  /** Adds an int64 that is never null. */
  COUNT,

  /**
   * Adds exactly. The column has the type of the summed values, so the sum can exceed that type. A
   * float counts as its shortest decimal form, and can be NaN or infinite only in {@code
   * writeRows}.
   */
  SUM,

  /** Keeps the least value. Strings compare as UTF-8 bytes, and NaN is above every other float. */
  MIN,

  /** Keeps the greatest value, in the order of {@link #MIN}. */
  MAX,

  /** Replaces the stored value. */
  LAST;

  /** Returns whether the column identifies the group. */
  public boolean isKey() {
    return this == KEY || this == NULLABLE_KEY;
  }

  /** Returns whether values are added, and subtracted for a retraction. */
  public boolean isAdditive() {
    return this == COUNT || this == SUM;
  }
}
