package io.epochlog.connector.flink.table;

import static com.google.common.base.Preconditions.checkState;

import io.epochlog.client.query.SinkQuery;
import io.epochlog.connector.flink.source.RowReader;
import io.epochlog.connector.flink.source.UpdateResolver;
import io.epochlog.connector.flink.table.EpochlogTableSource.Mode;
import io.epochlog.core.row.RowBatch;
import java.util.List;
import org.apache.flink.table.api.ValidationException;
import org.apache.flink.table.data.GenericRowData;
import org.apache.flink.table.data.RowData;
import org.apache.flink.types.RowKind;
import org.jspecify.annotations.Nullable;

/**
 * Converts rows, and refuses those that contradict the table's declaration.
 *
 * @param key has no columns if the table has no primary key
 */
record TableReader(List<TableColumn> columns, TableKey key, Mode mode)
    implements RowReader<RowData>, UpdateResolver<RowData> {
  @Override
  public void verifyQuery(SinkQuery query) {
    if (mode == Mode.UPSERT && query.maySkipLatestRowOfKey()) {
      throw new ValidationException(
          "the consumer's query skips rows, so a table in upsert mode would keep the earlier row of their keys; set filtered_rows: delete for the consumer in the job file, or filter only in Flink");
    }
    if (mode == Mode.RETRACT && query.deletesFilteredKeys()) {
      throw new ValidationException(
          "the consumer's query turns filtered rows into deletes, which a table in retract mode would subtract although they were never added; set filtered_rows: skip for the consumer in the job file, or read it in upsert mode");
    }
  }

  @Override
  public RowData readRecord(RowBatch rows, int rowIndex) {
    RowKind kind =
        switch (rows.getOperation(rowIndex)) {
          case INSERT -> mode == Mode.UPSERT ? RowKind.UPDATE_AFTER : RowKind.INSERT;
          case UPDATE_BEFORE -> RowKind.UPDATE_BEFORE;
          case UPDATE_AFTER -> RowKind.UPDATE_AFTER;
          case DELETE -> RowKind.DELETE;
        };
    checkState(
        mode != Mode.APPEND || kind == RowKind.INSERT,
        "the log has a row of kind %s, but the table expects only inserts; declare its PRIMARY KEY, or set 'scan.changelog-mode' to 'retract'",
        kind);
    boolean needsOnlyKey = mode == Mode.UPSERT && kind != RowKind.UPDATE_AFTER;
    GenericRowData record = new GenericRowData(kind, columns.size());
    for (TableColumn column : needsOnlyKey ? key.columns() : columns) {
      Object value = column.readValue(rows, rowIndex);
      checkState(
          value != null || column.isNullable(),
          "column %s has a null in the log; declare it without NOT NULL",
          column.name());
      record.setField(column.fieldIndex(), value);
    }
    return record;
  }

  /** Flink assumes that a table with a key pairs its updates, and may drop each first half. */
  @Override
  public boolean isUpdateBefore(RowData record) {
    return record.getRowKind() == RowKind.UPDATE_BEFORE && !key.columns().isEmpty();
  }

  @Override
  public @Nullable RowData resolveUpdateBefore(RowData updateBefore, @Nullable RowData successor) {
    boolean isReplaced =
        successor != null
            && (successor.getRowKind() == RowKind.UPDATE_AFTER
                || successor.getRowKind() == RowKind.INSERT)
            && key.hasSameKey(updateBefore, successor);
    if (!isReplaced) {
      updateBefore.setRowKind(RowKind.DELETE);
      return updateBefore;
    }
    return mode == Mode.UPSERT ? null : updateBefore;
  }
}
