package io.epochlog.connector.flink;

import static com.google.common.base.Preconditions.checkState;

import io.epochlog.core.row.Operation;
import io.epochlog.core.row.RowBuilder;

/** Enforces {@link EpochlogSink#withInsertOnlyInput}. */
record InsertOnlyMapper<T>(RowMapper<T> mapper) implements RowMapper<T> {
  @Override
  public void setColumns(T record, RowBuilder row) {
    mapper.setColumns(record, row);
  }

  @Override
  public Operation getOperation(T record) {
    Operation operation = mapper.getOperation(record);
    checkState(
        operation == Operation.INSERT,
        "a record's operation is %s; remove withInsertOnlyInput()",
        operation);
    return operation;
  }
}
