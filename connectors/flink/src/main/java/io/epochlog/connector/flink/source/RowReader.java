package io.epochlog.connector.flink.source;

import io.epochlog.core.row.RowBatch;
import java.io.Serializable;
import org.jspecify.annotations.Nullable;

/** Turns a consumer's rows into records. It runs on a thread of its own in each subtask. */
@FunctionalInterface
public interface RowReader<T> extends Serializable {
  /** Returns a record that does not refer to {@code rows}, or null to skip the row. */
  @Nullable T readRecord(RowBatch rows, int rowIndex);
}
