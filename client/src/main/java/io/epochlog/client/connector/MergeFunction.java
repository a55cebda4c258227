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
   * writeRows}. A string column holds numbers that fit no other type, as plain decimal text or as
   * {@code NaN}, {@code Infinity} or {@code -Infinity}.
   */
  SUM,

  /** Keeps the least value. Strings compare as UTF-8 bytes, and NaN is above every other float. */
  MIN,

  /** Keeps the greatest value, in the order of {@link #MIN}. */
  MAX,

  /** Replaces the stored value. */
  LAST,

  /**
   * Keeps the value of the side that has the greater text in the {@link #MAX} column {@link
   * Aggregation.MergedColumn#orderIndex}. Equal texts have equal values, and both columns are null
   * together.
   */
  ORDERED,

  /**
   * Is null in every partial aggregate. After each merge, the sink computes it as {@link
   * Aggregation.MergedColumn#statistic} says. The column's type is float64.
   */
  DERIVED,

  /** Appends a text. No query has it; a sink with windows merges its stored buckets with it. */
  APPEND;

  /** Returns whether the column identifies the group. */
  public boolean isKey() {
    return this == KEY || this == NULLABLE_KEY;
  }

  /** Returns whether values are added, and subtracted for a retraction. */
  public boolean isAdditive() {
    return this == COUNT || this == SUM;
  }
}
