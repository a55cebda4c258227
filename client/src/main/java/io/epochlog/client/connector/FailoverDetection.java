package io.epochlog.client.connector;

import java.util.List;
import java.util.OptionalLong;

/**
 * The capability of a {@link SinkConnection} to detect that its store has lost commits, so that the
 * log delivers their rows again. By default such a store stops the sink until {@code sink rewind}.
 */
public interface FailoverDetection {
  /**
   * Passes the store that the shard's readers have last used, before {@link
   * SinkConnection#claimVnodes}. A connection with a choice of servers prefers one whose timeline
   * is not lower.
   */
  default void setRecordedStore(StoreIdentity store) {}

  /**
   * Precedes {@link SinkConnection#claimVnodes} if this is the first claim since an administrator
   * has requested a rewind, so that the target has probably been restored.
   */
  default void setRewindRequested() {}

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
   * Returns whether another server of the store does not answer, and may have replaced this one.
   * Unlike {@link #isFailoverSuspected}, that may last: the log keeps the committed rows until the
   * server answers. Called after {@link #identifyStore}, and does not block.
   */
  default boolean hasUnreachableHost() {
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
   * whose result depends on key order should implement it: after a restore, it keeps this reader
   * from writing a key whose earlier rows another reader has lost.
   */
  default OptionalLong readSequenceSum() throws SinkException {
    return OptionalLong.empty();
  }
}
