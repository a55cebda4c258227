package io.epochlog.connector.flink;

import io.epochlog.core.row.Operation;
import io.epochlog.core.row.RowBuilder;
import java.io.Serializable;

/** Turns a record into a row of the job's schema. A method may be called twice for one record. */
@FunctionalInterface
public interface RowMapper<T> extends Serializable {
  /** Sets the columns, by their index in the job file. A column that is not set is null. */
  void setColumns(T record, RowBuilder row);

  /**
   * Returns what the row does to the sink's table. By default that is the {@code RowKind} of a
   * {@code Row} or a {@code RowData}, and {@code INSERT} for any other record.
   */
  default Operation getOperation(T record) {
    return RowKinds.getOperation(record);
  }
}
