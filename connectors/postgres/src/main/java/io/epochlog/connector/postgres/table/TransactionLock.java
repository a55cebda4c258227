package io.epochlog.connector.postgres.table;

import io.epochlog.connector.sql.SqlSinkOptions;
import io.epochlog.connector.sql.Statements;
import io.epochlog.connector.sql.TableName;
import io.epochlog.core.id.SinkId;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;

/**
 * Serializes a sink's transactions on one shard after one of them has deadlocked, as they do if
 * sink tasks share a key or a trigger updates shared rows. It outlives a sink task's connections.
 * Thread-safe.
 *
 * <p>Every transaction takes the sink's advisory lock, normally in shared mode. A sink task that
 * has deadlocked holds a second one, the flag, which makes all sink tasks take the first
 * exclusively.
 */
public final class TransactionLock {
  private static final long MIN_PERIOD_NANOS = Duration.ofMinutes(1).toNanos();
  private static final long MAX_PERIOD_NANOS = Duration.ofHours(4).toNanos();
  private static final int PERIOD_GROWTH_FACTOR = 4;

  /** The first key of the advisory locks on target tables: "eplg" in ASCII. */
  private static final int TABLE_LOCK_CLASS = 0x65706c67;

  /** The time after a conflict, which grows if the conflict recurs. */
  private static final class ConflictPeriod {
    private long startNanos;

    /** Is 0 before the first conflict. */
    private long durationNanos;

    void recordConflict() {
      long nowNanos = System.nanoTime();
      boolean isRepeated = hasStarted() && nowNanos - startNanos < 2 * durationNanos;
      durationNanos =
          isRepeated
              ? Math.min(PERIOD_GROWTH_FACTOR * durationNanos, MAX_PERIOD_NANOS)
              : MIN_PERIOD_NANOS;
      startNanos = nowNanos;
    }

    boolean hasStarted() {
      return durationNanos > 0;
    }

    boolean isActive() {
      return hasStarted() && System.nanoTime() - startNanos < durationNanos;
    }
  }

  /** The flag is held during this period. */
  private final ConflictPeriod deadlockPeriod = new ConflictPeriod();

  private final ConflictPeriod rowLockTimeoutPeriod = new ConflictPeriod();

  public synchronized void recordDeadlock() {
    deadlockPeriod.recordConflict();
  }

  /** The retries behind one long transaction of another client do not extend the period. */
  public synchronized void recordRowLockTimeout() {
    if (!rowLockTimeoutPeriod.isActive()) {
      rowLockTimeoutPeriod.recordConflict();
    }
  }

  /**
   * Returns whether the sink is serialized, or this sink task has just waited too long for a row.
   */
  public boolean hasConflicts(Connection connection, SinkId sinkId) throws SQLException {
    return hasOwnConflicts()
        || !Statements.hasRow(connection, "SELECT WHERE " + buildFreeFlagCondition(sinkId));
  }

  /**
   * Returns the expressions that the next transaction selects before it writes rows.
   *
   * <p>Groups that span vnodes take the lock of {@code table}, which the server grants in the order
   * of the requests. A frequent group would serialize them too, but with deadlocks. The owners of
   * hash buckets share that lock, until one has deadlocked with another job's.
   */
  public synchronized String buildLockCalls(
      SqlSinkOptions options, TableName table, SinkId sinkId) {
    if (options.spansVnodes() || options.shardsByGroupKey()) {
      return "pg_advisory_xact_lock%s(%d, %s::oid::integer)"
          .formatted(
              options.spansVnodes() || deadlockPeriod.isActive() ? "" : "_shared",
              TABLE_LOCK_CLASS,
              TransactionPrologue.buildRegclass(table));
    }
    long lockKey = sinkId.value().getLeastSignificantBits();
    if (deadlockPeriod.isActive()) {
      return "pg_try_advisory_lock(%d), pg_advisory_xact_lock(%d)"
          .formatted(getFlagKey(sinkId), lockKey);
    }
    return (deadlockPeriod.hasStarted() ? "pg_advisory_unlock_all(), " : "")
        + """
        CASE WHEN %1$s
          THEN pg_advisory_xact_lock_shared(%2$d) ELSE pg_advisory_xact_lock(%2$d) END
        """
            .formatted(buildFreeFlagCondition(sinkId), lockKey);
  }

  private synchronized boolean hasOwnConflicts() {
    return deadlockPeriod.isActive() || rowLockTimeoutPeriod.isActive();
  }

  private static String buildFreeFlagCondition(SinkId sinkId) {
    return "pg_try_advisory_lock_shared(%1$d) AND pg_advisory_unlock_shared(%1$d)"
        .formatted(getFlagKey(sinkId));
  }

  private static long getFlagKey(SinkId sinkId) {
    return sinkId.value().getLeastSignificantBits() ^ 1;
  }
}
