package io.epochlog.connector.flink.source;

import io.epochlog.client.query.SinkQuery;
import io.epochlog.core.row.RowBatch;
import java.io.Serializable;
import org.jspecify.annotations.Nullable;

/** Turns a consumer's rows into records. It runs on a thread of its own in each subtask. */
@FunctionalInterface
public interface RowReader<T> extends Serializable {
  /** Returns a record that does not refer to {@code rows}, or null to skip the row. */
  @Nullable T readRecord(RowBatch rows, int rowIndex);

  /** Throws if the records would be wrong under the consumer's query. Precedes the first row. */
  default void verifyQuery(SinkQuery query) {}
}
