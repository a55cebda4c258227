package io.epochlog.core.schema;

import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The columns and the key of a log. Columns are only ever appended, so the column count identifies
 * a version of the schema.
 *
 * @param key names of the key columns, in hash order; empty if rows have no key
 */
public record Schema(List<Column> columns, List<String> key) {
  public static final int MAX_COLUMN_COUNT = 4096;

  /** Validates that column names are unique and that the key names existing columns. */
  public Schema {
    columns = List.copyOf(columns);
    key = List.copyOf(key);
    if (columns.isEmpty() || columns.size() > MAX_COLUMN_COUNT) {
      throw new IllegalArgumentException(
          "schema has %d columns; expected 1 to %d".formatted(columns.size(), MAX_COLUMN_COUNT));
    }
    Set<String> columnNames = new HashSet<>();
    for (Column column : columns) {
      if (!columnNames.add(column.name())) {
        throw new IllegalArgumentException("duplicate column name \"" + column.name() + "\"");
      }
    }
    Set<String> keyNames = new HashSet<>();
    for (String name : key) {
      if (!columnNames.contains(name)) {
        throw new IllegalArgumentException("key column \"" + name + "\" is not among the columns");
      }
      if (!keyNames.add(name)) {
        throw new IllegalArgumentException("key lists column \"" + name + "\" twice");
      }
    }
  }

  /** Returns the number of columns, which is also the schema id. */
  public int getColumnCount() {
    return columns.size();
  }

  /** Returns the column at {@code columnIndex}. */
  public Column getColumn(int columnIndex) {
    return columns.get(columnIndex);
  }

  /** Returns the index of the column with exactly this name, or -1. Takes linear time. */
  public int findColumnIndex(String name) {
    for (int index = 0; index < columns.size(); index++) {
      if (columns.get(index).name().equals(name)) {
        return index;
      }
    }
    return -1;
  }

  /** Returns a new array with the indexes of the key columns, in key order. */
  public int[] getKeyIndexes() {
    return key.stream().mapToInt(this::findColumnIndex).toArray();
  }
}
