package io.epochlog.client.connector;

import java.time.Instant;

/**
 * The coordinator's clock, and the counters of a sink with windows or expiry. Thread-safe.
 *
 * <p>A sink drops or deletes a row only if its target's clock agrees with this one, so the jump of
 * one clock loses nothing.
 */
public interface ExpiryContext {
  /** The context outside a sink task, under which nothing expires. */
  ExpiryContext NONE =
      new ExpiryContext() {
        @Override
        public Instant getCoordinatorTime() {
          return Instant.EPOCH;
        }

        @Override
        public Instant getCommittedTime() {
          return Instant.EPOCH;
        }

        @Override
        public void recordUntimelyRows(long expiredRowCount, long futureRowCount) {}
      };

  /** Returns the coordinator's time as of its last response. */
  Instant getCoordinatorTime();

  /**
   * Returns a time that is not later than the barrier of the last epoch that the connection's
   * vnodes have all committed, or {@link Instant#EPOCH}.
   */
  Instant getCommittedTime();

  /**
   * Called after a commit, with its rows that were too old or had no time, and those that were far
   * in the future.
   */
  void recordUntimelyRows(long expiredRowCount, long futureRowCount);
}
