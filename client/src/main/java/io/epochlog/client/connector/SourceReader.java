package io.epochlog.client.connector;

import com.google.protobuf.ByteString;
import io.epochlog.core.row.RowBatch;
import java.util.List;
import java.util.Map;

/** Reads the splits of one actor. Calls never overlap, but may come from different threads. */
public interface SourceReader extends AutoCloseable {
  /**
   * Appends the rows that are available now, each with a vnode in its split's range. It does not
   * wait for input, because the actor handles barriers between polls. Appending nothing means that
   * the source is idle.
   *
   * <p>A split that cannot be read appends its rows up to the fault, appears in {@link #getErrors},
   * and is retried from there now and then. A thrown exception instead discards the rows of this
   * poll, and the reader is created again from the offsets of the previous one.
   *
   * @param maxRowCount the most rows to append
   * @param maxBytes the poll stops at about this many appended bytes, after at least one row
   */
  void pollRows(RowBatch output, int maxRowCount, long maxBytes);

  /**
   * Sets, before the first poll, a listener that the reader may run on any thread when input has
   * arrived. An idle reader is then polled at once, and otherwise about every 500 ms. The listener
   * is only a hint, and does not poll on the calling thread.
   */
  default void setInputListener(Runnable listener) {}

  /**
   * Returns whether the last poll left input unread, as in a backlog or until a pending request
   * ends. Once it is available, the reader runs the input listener. That call is then never
   * deferred to collect more rows.
   */
  default boolean hasBlockedInput() {
    return false;
  }

  /**
   * Returns, by split id, about how many rows are known to exist beyond those appended so far. It
   * may omit any split. The coordinator moves splits away from a worker that is behind the others.
   */
  default Map<String, Long> getUnreadRowCounts() {
    return Map.of();
  }

  /** Returns, by split id, the offset that follows the rows appended so far. */
  Map<String, ByteString> getOffsets();

  /** Returns the number of splits that have not reached their end. */
  int getUnfinishedSplitCount();

  /**
   * Returns whether a finished split can become unfinished again, as a file that grows does. Such a
   * reader is polled until every actor of the job has finished in the same checkpoint.
   */
  default boolean canReopenSplits() {
    return false;
  }

  /** Returns why splits are stopped. */
  default List<SplitError> getErrors() {
    return List.of();
  }

  @Override
  void close();
}
