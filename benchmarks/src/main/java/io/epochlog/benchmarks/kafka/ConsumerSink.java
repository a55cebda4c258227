package io.epochlog.benchmarks.kafka;

import io.epochlog.core.row.RowBatch;
import java.sql.SQLException;
import java.util.Map;
import java.util.function.Consumer;

/** Where one consumer commits its rows together with its offsets. */
interface ConsumerSink {
  /** Returns the offset after the last commit of {@code partition}, or 0. */
  long readOffset(int partition) throws SQLException;

  void addRows(RowBatch rows);

  /** Commits the added rows. {@code nextOffsets} has the partitions that they came from. */
  void commitRows(Map<Integer, Long> nextOffsets) throws SQLException;

  /** Reports whatever the benchmark cannot read from a database, and releases the sink. */
  void finishRun(Consumer<ClientEvent> events) throws SQLException;
}
