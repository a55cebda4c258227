package io.epochlog.connector.postgres;

import io.epochlog.connector.sql.Statements;
import io.epochlog.connector.sql.TableName;
import io.epochlog.core.id.SinkId;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Serializes a sink's transactions on one shard after one of them has deadlocked, as they do if
 * sink tasks share a key or a trigger updates shared rows. It outlives a sink task's connections.
 * Thread-safe.
 *
 * <p>Every transaction takes the sink's advisory lock, normally in shared mode. A sink task that
 * has deadlocked holds a second one, the flag, which makes all sink tasks take the first
 * exclusively.
 */
final class TransactionLock {
  private static final long MIN_PERIOD_NANOS = Duration.ofMinutes(1).toNanos();
  private static final long MAX_PERIOD_NANOS = Duration.ofHours(4).toNanos();
  private static final int PERIOD_GROWTH_FACTOR = 4;

  /** The first key of the advisory locks on target tables: "eplg" in ASCII. */
  private static final int TABLE_LOCK_CLASS = 0x65706c67;

  private long deadlockNanos;
  private @Nullable Long rowLockTimeoutNanos;

  /** How long the flag is held after the last deadlock, or 0 before the first. */
  private long periodNanos;

  /**
   * Returns the expression that serializes the transactions of all sinks whose groups in {@code
   * table} span vnodes. A frequent group would serialize them too, but with deadlocks. The server
   * grants the lock in the order of the requests.
   */
  static String buildTableLockCall(TableName table) {
    return "pg_advisory_xact_lock(%d, %s::oid::integer)"
        .formatted(TABLE_LOCK_CLASS, TransactionPrologue.buildRegclass(table));
  }

  synchronized void recordDeadlock() {
    long nowNanos = System.nanoTime();
    boolean isRepeated = periodNanos > 0 && nowNanos - deadlockNanos < 2 * periodNanos;
    periodNanos =
        isRepeated
            ? Math.min(PERIOD_GROWTH_FACTOR * periodNanos, MAX_PERIOD_NANOS)
            : MIN_PERIOD_NANOS;
    deadlockNanos = nowNanos;
  }

  synchronized void recordRowLockTimeout() {
    rowLockTimeoutNanos = System.nanoTime();
  }

  /**
   * Returns whether the sink is serialized, or this sink task has just waited too long for a row.
   */
  boolean hasConflicts(Connection connection, SinkId sinkId) throws SQLException {
    return hasOwnConflicts()
        || !Statements.hasRow(connection, "SELECT WHERE " + buildFreeFlagCondition(sinkId));
  }

  /** Returns the expressions that the next transaction selects before it writes rows. */
  synchronized String buildLockCalls(SinkId sinkId) {
    long lockKey = sinkId.value().getLeastSignificantBits();
    if (isSerializing()) {
      return "pg_try_advisory_lock(%d), pg_advisory_xact_lock(%d)"
          .formatted(getFlagKey(sinkId), lockKey);
    }
    return (periodNanos > 0 ? "pg_advisory_unlock_all(), " : "")
        + """
        CASE WHEN %1$s
          THEN pg_advisory_xact_lock_shared(%2$d) ELSE pg_advisory_xact_lock(%2$d) END
        """
            .formatted(buildFreeFlagCondition(sinkId), lockKey);
  }

  private synchronized boolean hasOwnConflicts() {
    return isSerializing()
        || (rowLockTimeoutNanos != null
            && System.nanoTime() - rowLockTimeoutNanos < MIN_PERIOD_NANOS);
  }

  private synchronized boolean isSerializing() {
    return periodNanos > 0 && System.nanoTime() - deadlockNanos < periodNanos;
  }

  private static String buildFreeFlagCondition(SinkId sinkId) {
    return "pg_try_advisory_lock_shared(%1$d) AND pg_advisory_unlock_shared(%1$d)"
        .formatted(getFlagKey(sinkId));
  }

  private static long getFlagKey(SinkId sinkId) {
    return sinkId.value().getLeastSignificantBits() ^ 1;
  }
}
