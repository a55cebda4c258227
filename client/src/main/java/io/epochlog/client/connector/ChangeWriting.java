package io.epochlog.client.connector;

/**
 * The capability of a {@link SinkConnection} to take one net change for each key instead of its
 * rows. By default every row reaches {@link SinkConnection#writeRows}.
 */
public interface ChangeWriting {
  /**
   * Returns whether this table needs every row, although the sink has a {@link
   * Sink#getCombiningRule rule}. Combined changes reach it vnode by vnode, and rows epoch by epoch.
   * Called after the claim.
   */
  default boolean requiresEveryRow() {
    return false;
  }

  /**
   * Returns whether other transactions wait for the locks of this connection's. A transaction of
   * changes then waits for the rate limit before it begins, and not between its writes. Called
   * after the claim, and periodically between transactions.
   */
  default boolean hasLockConflicts() throws SinkException {
    return false;
  }

  /**
   * Adds changes to the open transaction, and opens one if there is none. It is called only if the
   * sink has a {@link Sink#getCombiningRule rule}. A transaction has either changes or rows, and
   * the changes of a vnode arrive in log order, unless the sink {@link Sink#acceptsKeysInAnyOrder}.
   * {@code changes} takes up to a third of the {@link SinkConnection#setMemoryLimit memory limit}.
   *
   * @return false if the table refuses a change. The whole transaction is then rolled back, the
   *     connection stays usable, and the reader passes the original rows to {@link
   *     SinkConnection#writeRows}.
   */
  default boolean writeChanges(ChangeBatch changes) throws SinkException {
    return false;
  }
}
