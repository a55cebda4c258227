package io.epochlog.connector.generator;

/** Generates one column. Columns are filled in order, so a filler may read earlier ones. */
interface ColumnFiller {
  /** Writes the column's value in every row of {@code span}. */
  void fillColumn(RowSpan span, int column);
}
