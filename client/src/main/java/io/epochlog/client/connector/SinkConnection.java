package io.epochlog.client.connector;

import io.epochlog.core.row.RowBatch;
import java.util.List;
import java.util.OptionalLong;

/**
 * One reader's connection to a sink. Calls may block and never overlap, except {@link #abort}.
 * After any exception the reader closes the connection and claims again through a new one.
 */
public interface SinkConnection extends AutoCloseable {
  /**
   * Limits the heap that this connection holds between calls, within {@link Sink#getMemoryDemand}.
   * It is called before {@link #claimVnodes}, and between later calls when the limit rises. During
   * {@link #writeRows} the connection may also hold two copies of that call's rows.
   */
  default void setMemoryLimit(long limitBytes) {}

  /**
   * Opens the connection and stores the claim's generation for each of its vnodes, with a write
   * that is ordered after every commit still in flight.
   *
   * @param initial for each vnode in order, the progress to store and return if the sink has none.
   *     After a vnode's first claim it is {@linkplain VnodeProgress#isMissing missing}: a claim
   *     that returns it stops the reader, and need not store anything.
   * @return the sink's progress for each vnode in order
   * @throws SinkException of kind {@code FENCED} if a vnode has a higher generation
   */
  List<VnodeProgress> claimVnodes(List<VnodeProgress> initial) throws SinkException;

  /**
   * Passes the store that the shard's readers have last used, before {@link #claimVnodes}. A
   * connection with a choice of servers prefers one whose timeline is not lower.
   */
  default void setRecordedStore(StoreIdentity store) {}

  /** Returns the identity of the connected store. Called after the claim, between transactions. */
  default StoreIdentity identifyStore() throws SinkException {
    return StoreIdentity.UNKNOWN;
  }

  /**
   * Returns whether the target may hold rows of this sink, although it has no progress for any of
   * its vnodes. A failover then does not explain the missing progress. Called after a claim that
   * has returned {@linkplain VnodeProgress#isMissing missing} progress.
   */
  default boolean hasRowsWithoutProgress() throws SinkException {
    return false;
  }

  /**
   * Returns whether a server that has replaced this one may be about to become reachable. The log
   * then releases no row on the evidence of this store. Called after {@link #identifyStore}, and
   * does not block.
   */
  default boolean isFailoverSuspected() {
    return false;
  }

  /**
   * Reads the progress of the claimed vnodes from the store again, every few seconds and between
   * transactions. The log keeps committed rows until such a read has confirmed them. If the result
   * is empty, the reader closes this connection and claims through a new one instead.
   */
  default List<VnodeProgress> readClaimedProgress() throws SinkException {
    return List.of();
  }

  /**
   * Returns the sum of the next sequences that the store holds for this sink, in the vnodes of all
   * claims. Called after the claim, and before commits that closely follow an order barrier. A sink
   * that needs key order should implement it: after a restore, it keeps this reader from writing a
   * key whose earlier rows another reader has lost.
   */
  default OptionalLong readSequenceSum() throws SinkException {
    return OptionalLong.empty();
  }

  /**
   * Adds rows of one epoch to the open transaction, and opens one if there is none. The rows of a
   * vnode arrive in log order. {@code rows} is reused after the call.
   */
  void writeRows(RowBatch rows) throws SinkException;

  /**
   * Returns whether this table needs every row, although the sink has a {@link
   * Sink#getCombiningRule rule}. Combined changes reach it vnode by vnode, and rows epoch by epoch.
   * Called after the claim.
   */
  default boolean requiresEveryRow() {
    return false;
  }

  /**
   * Adds changes to the open transaction, and opens one if there is none. It is called only if the
   * sink has a {@link Sink#getCombiningRule rule}. A transaction has either changes or rows, and
   * the changes of a vnode arrive in log order.
   *
   * @return false if the table refuses a change. The whole transaction is then rolled back, the
   *     connection stays usable, and the reader passes the original rows to {@link #writeRows}.
   */
  default boolean writeChanges(ChangeBatch changes) throws SinkException {
    return false;
  }

  /**
   * Commits the written rows durably, together with {@code updates}, or neither.
   *
   * @param updates one for each vnode that got rows, in ascending vnode order
   * @throws SinkException of kind {@code FENCED} if a vnode's generation is not the claim's or its
   *     sequence is not the expected one; after kind {@code RETRYABLE} the outcome is unknown
   */
  void commitRows(List<ProgressUpdate> updates) throws SinkException;

  /**
   * Makes a blocked call fail soon, and releases the transaction's locks. It runs on another
   * thread. A call that still does not return is interrupted and abandoned, and the reader goes on
   * with a new connection.
   */
  void abort();

  /** Rolls back an open transaction and frees the connection. */
  @Override
  void close();
}
