package io.epochlog.core.schema;

import java.util.BitSet;
import java.util.Collection;
import java.util.List;

/** The columns of a log that a reader fetches and decodes. Immutable. */
public final class ColumnSelection {
  private final Schema logSchema;
  private final BitSet columnIndexes;
  private final Schema schema;

  private ColumnSelection(Schema logSchema, BitSet columnIndexes, Schema schema) {
    this.logSchema = logSchema;
    this.columnIndexes = columnIndexes;
    this.schema = schema;
  }

  /** Selects every column. */
  public static ColumnSelection selectAll(Schema logSchema) {
    BitSet columnIndexes = new BitSet();
    columnIndexes.set(0, logSchema.getColumnCount());
    return new ColumnSelection(logSchema, columnIndexes, logSchema);
  }

  /** Selects the named columns. A schema needs a column, so no name selects the first one. */
  public static ColumnSelection selectColumns(Schema logSchema, Collection<String> names) {
    BitSet columnIndexes = new BitSet();
    columnIndexes.set(0, names.isEmpty());
    for (String name : names) {
      int columnIndex = logSchema.findColumnIndex(name);
      if (columnIndex < 0) {
        throw new IllegalArgumentException("the schema has no column \"" + name + "\"");
      }
      columnIndexes.set(columnIndex);
    }
    List<String> key = names.containsAll(logSchema.key()) ? logSchema.key() : List.of();
    List<Column> columns = columnIndexes.stream().mapToObj(logSchema::getColumn).toList();
    return new ColumnSelection(logSchema, columnIndexes, new Schema(columns, key));
  }

  public Schema getLogSchema() {
    return logSchema;
  }

  /** Returns the selected columns in the log's order, with the log's key if they include it. */
  public Schema getSchema() {
    return schema;
  }

  /** Returns whether the log's column at {@code columnIndex} is selected. */
  public boolean isSelected(int columnIndex) {
    return columnIndexes.get(columnIndex);
  }

  /** Returns the index after the last selected column below {@code endIndex}, or 0. */
  public int findEndIndex(int endIndex) {
    return columnIndexes.previousSetBit(endIndex - 1) + 1;
  }

  /** Returns whether every column is selected. */
  public boolean isComplete() {
    return schema.getColumnCount() == logSchema.getColumnCount();
  }
}
