package io.epochlog.connector.flink.table;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.apache.flink.api.java.functions.KeySelector;
import org.apache.flink.table.api.ValidationException;
import org.apache.flink.table.data.RowData;

/** Selects the hash code of a record's key columns, which is all that the sink needs of a key. */
record TableKey(List<TableColumn> columns) implements KeySelector<RowData, Integer> {
  /**
   * Refuses a table that lacks the log's key, or declares another. Without a key all columns count,
   * so that a retraction has the vnode of its row.
   */
  static TableKey matchKey(
      List<TableColumn> columns, List<String> primaryKey, List<String> logKey) {
    if (!primaryKey.isEmpty() && !Set.copyOf(primaryKey).equals(Set.copyOf(logKey))) {
      throw new ValidationException(
          "the table's PRIMARY KEY is %s, but the log's key is %s; declare that key, or none"
              .formatted(primaryKey, logKey));
    }
    List<TableColumn> keyColumns = new ArrayList<>();
    for (String name : logKey) {
      keyColumns.add(
          columns.stream()
              .filter(column -> column.name().equals(name))
              .findAny()
              .orElseThrow(
                  () -> new ValidationException("the table lacks the log's key column " + name)));
    }
    return new TableKey(logKey.isEmpty() ? columns : keyColumns);
  }

  @Override
  public Integer getKey(RowData record) {
    int hashCode = 0;
    for (TableColumn column : columns) {
      hashCode =
          31 * hashCode
              + (record.isNullAt(column.fieldIndex()) ? 0 : column.getKeyValue(record).hashCode());
    }
    return hashCode;
  }

  /** Returns equal lists exactly for equal keys. They may refer to {@code record}. */
  List<Object> getValues(RowData record) {
    List<Object> values = new ArrayList<>(columns.size());
    for (TableColumn column : columns) {
      values.add(column.getKeyValue(record));
    }
    return values;
  }

  boolean hasSameKey(RowData first, RowData second) {
    return getValues(first).equals(getValues(second));
  }
}
