package io.epochlog.connector.flink.table;

import io.epochlog.connector.flink.RowMapper;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.row.RowBuilder;
import java.util.List;
import org.apache.flink.table.data.GenericRowData;
import org.apache.flink.table.data.RowData;

/** Converts between the records of a table and the rows of its log. */
record TableMapper(List<TableColumn> columns) implements RowMapper<RowData> {
  @Override
  public void setColumns(RowData record, RowBuilder row) {
    for (TableColumn column : columns) {
      column.writeValue(record, row);
    }
  }

  /** Returns an insert that does not refer to {@code rows}. */
  RowData readRecord(RowBatch rows, int rowIndex) {
    GenericRowData record = new GenericRowData(columns.size());
    for (TableColumn column : columns) {
      record.setField(column.fieldIndex(), column.readValue(rows, rowIndex));
    }
    return record;
  }
}
