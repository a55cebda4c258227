package io.epochlog.client.connector;

import io.epochlog.core.row.RowBatch;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * One reader's connection to a sink. Calls may block and never overlap, except {@link #abort}.
 * After any exception the reader closes the connection and claims again through a new one.
 *
 * <p>{@link FailoverDetection} and {@link ChangeWriting} are optional capabilities, which a
 * connection gains by overriding their methods.
 */
public interface SinkConnection extends FailoverDetection, ChangeWriting, AutoCloseable {
  /**
   * Limits the heap that this connection holds between calls, within {@link Sink#getMemoryDemand}.
   * It is called before {@link #claimVnodes}, and between later calls when the limit rises. During
   * {@link #writeRows} the connection may also hold two copies of that call's rows.
   */
  default void setMemoryLimit(long limitBytes) {}

  /**
   * Returns the quota of the connected server. A sink with a quota gets only as many connections as
   * its load needs and its share allows. Called after the claim, and every few seconds between
   * transactions.
   */
  default Optional<ConnectionQuota> readConnectionQuota() throws SinkException {
    return Optional.empty();
  }

  /**
   * Called before {@link #claimVnodes}. A claim of many steps may pass {@code listener} a
   * description of each, such as "reading topic a", on any thread. That restarts the claim's
   * timeout, and the error of a timeout names the last step. A description must hold no secret.
   */
  default void setClaimListener(Consumer<String> listener) {}

  /**
   * Called before {@link #claimVnodes}. During a slow call, the connection may pass {@code
   * listener} its cause, such as "server a waits for a standby", on any thread. The error of a
   * timeout names the last one. It restarts no timeout, and must hold no secret.
   */
  default void setWaitListener(Consumer<String> listener) {}

  /** Called before {@link #claimVnodes}, for a sink that stores rejected rows as dead letters. */
  default void setDeadLetterListener(DeadLetterListener listener) {}

  /** Called before {@link #claimVnodes}, for a sink with windows or expiry. */
  default void setExpiryContext(ExpiryContext context) {}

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
   * Adds rows of one epoch to the open transaction, and opens one if there is none. The rows of a
   * vnode arrive in log order. {@code rows} is reused after the call.
   */
  void writeRows(RowBatch rows) throws SinkException;

  /**
   * Adds a dead letter to the open transaction, like {@link #writeRows}, for a row for which the
   * sink's query has failed. A sink without dead letters stops.
   *
   * @param input rows with the columns of the log that the query reads
   */
  default void rejectRow(RowBatch input, int row, String reason) throws SinkException {
    throw SinkException.createQueryRejection(input, row, reason, "");
  }

  /**
   * Commits the written rows durably, together with {@code updates}. After a failure, each vnode
   * has both its rows and its update, or neither. Some vnodes may have committed without the
   * others, unless the sink's {@link CombiningRule} merges changes across vnodes.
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
