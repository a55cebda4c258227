package io.epochlog.connector.postgres.connection;

import io.epochlog.connector.sql.Statements;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Properties;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGProperty;

/**
 * Learns the size of a session pool, which a pooler tells only its administrators: it is the number
 * of the role's sessions while a further client waits. Thread-safe.
 */
final class PoolSize {
  /** The server must answer twice during one wait, so that a stalled pooler is no full one. */
  private static final long PROBE_INTERVAL_NANOS = Duration.ofSeconds(2).toNanos();

  /** A pool that was enlarged shows that only once the sinks use more of it. */
  private static final long EXPIRY_NANOS = Duration.ofMinutes(10).toNanos();

  private static final String SESSION_COUNT_SQL =
      "SELECT count(*) FROM pg_stat_activity WHERE usename = session_user AND datname = current_database()";

  private static final Map<PoolerQueue.Pool, PoolSize> SIZES = new ConcurrentHashMap<>();

  private @Nullable PoolerQueue request;
  private long probeNanos;
  private boolean wasWaiting;
  private OptionalInt size = OptionalInt.empty();
  private long measurementNanos;

  private PoolSize() {}

  /** Returns the size of the pool of {@code server}, if this process has recently found it full. */
  static OptionalInt findSize(PrimaryServer server, Properties credentials) throws SQLException {
    int sessionCount =
        Statements.queryRows(server.connection(), SESSION_COUNT_SQL, row -> row.getInt(1))
            .getFirst();
    PoolerQueue.Pool pool =
        new PoolerQueue.Pool(server.url(), PGProperty.USER.getOrNull(credentials));
    return SIZES
        .computeIfAbsent(pool, _ -> new PoolSize())
        .updateSize(sessionCount, pool, credentials);
  }

  private synchronized OptionalInt updateSize(
      int sessionCount, PoolerQueue.Pool pool, Properties credentials) {
    long nowNanos = System.nanoTime();
    if (request == null || nowNanos - probeNanos >= PROBE_INTERVAL_NANOS) {
      boolean isWaiting = request != null && request.isWaiting();
      if (isWaiting && wasWaiting) {
        size = OptionalInt.of(sessionCount);
        measurementNanos = nowNanos;
      } else if (!isWaiting) {
        request = PoolerQueue.joinQueue(pool, credentials);
      }
      wasWaiting = isWaiting;
      probeNanos = nowNanos;
    }
    return nowNanos - measurementNanos < EXPIRY_NANOS ? size : OptionalInt.empty();
  }
}
