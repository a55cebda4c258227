package io.epochlog.connector.postgres.connection;

import static java.util.Objects.requireNonNullElse;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLTransientConnectionException;
import java.sql.Statement;
import java.time.Duration;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGProperty;
import org.postgresql.PGStatement;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a process from filling the queue of a pooler that has no free session. PgBouncer counts a
 * waiting client against {@code max_client_conn} even after that has disconnected, so repeated
 * attempts would exclude all other clients.
 *
 * <p>Once an attempt has failed between its login and its first reply, one connection waits in the
 * queue, and further attempts fail without connecting until it gets a session. Unlike a backoff,
 * that adds no delay when a session becomes free. Thread-safe.
 */
final class PoolerQueue {
  private static final Logger LOG = LoggerFactory.getLogger(PoolerQueue.class);
  private static final int LOGIN_TIMEOUT_SECONDS = 2;

  /** Limits the wait for a pooler that has vanished without closing the connection. */
  private static final Duration WAIT_TIMEOUT = Duration.ofSeconds(60);

  /** A shorter wait is no sign of a queue. */
  private static final long MIN_WAIT_NANOS = Duration.ofMillis(500).toNanos();

  record Pool(String url, @Nullable String user) {}

  private static final Map<Pool, PoolerQueue> ACTIVE_QUEUES = new ConcurrentHashMap<>();

  private volatile @Nullable Long waitStartNanos;

  private PoolerQueue() {}

  /** Returns a connection that has a session on the server. */
  static Connection openSession(String url, Properties properties) throws SQLException {
    Pool pool = new Pool(url, PGProperty.USER.getOrNull(properties));
    PoolerQueue active = ACTIVE_QUEUES.get(pool);
    if (active != null && active.isWaiting()) {
      throw new SQLTransientConnectionException(
          "the pooler accepts logins but has no free server session; check that its server is up, and raise its pool size"
              + " (default_pool_size in PgBouncer) or lower the sink's max_connections",
          "53300");
    }
    Connection connection = PostgresConnections.authenticateUser(url, properties);
    try {
      acquireSession(connection);
      return connection;
    } catch (SQLException failure) {
      connection.close();
      joinQueue(pool, properties);
      throw failure;
    }
  }

  /** Asks the pool for a session, and returns the request, which may be an earlier one. */
  static PoolerQueue joinQueue(Pool pool, Properties credentials) {
    PoolerQueue queue = new PoolerQueue();
    PoolerQueue active = ACTIVE_QUEUES.putIfAbsent(pool, queue);
    if (active != null) {
      return active;
    }
    Thread.ofVirtual()
        .name("postgres-pooler-queue")
        .start(() -> queue.waitForSession(pool, credentials));
    return queue;
  }

  /** Prepares no statement on the server, where a pooler would leave it to another client. */
  private static void acquireSession(Connection connection) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.unwrap(PGStatement.class).setPrepareThreshold(0);
      statement.execute("SELECT 1");
    }
  }

  /** Returns whether this request has logged in, and has long been without a session. */
  boolean isWaiting() {
    Long startNanos = waitStartNanos;
    return startNanos != null && System.nanoTime() - startNanos >= MIN_WAIT_NANOS;
  }

  private void waitForSession(Pool pool, Properties credentials) {
    Properties properties =
        PostgresConnections.buildProbeProperties(credentials, LOGIN_TIMEOUT_SECONDS);
    try {
      for (boolean hasTimedOut = true; hasTimedOut; ) {
        try (Connection probe = PostgresConnections.authenticateUser(pool.url, properties)) {
          hasTimedOut = waitInQueue(probe);
        }
      }
    } catch (SQLException failure) {
      LOG.debug("the probe of the pooler's queue failed", failure);
    } finally {
      waitStartNanos = null;
      ACTIVE_QUEUES.remove(pool);
    }
  }

  /** Returns whether a wait has ended without a session, as at the pooler's own timeout. */
  private boolean waitInQueue(Connection probe) {
    long startNanos = System.nanoTime();
    waitStartNanos = requireNonNullElse(waitStartNanos, startNanos);
    try {
      probe.setNetworkTimeout(Runnable::run, (int) WAIT_TIMEOUT.toMillis());
      acquireSession(probe);
      return false;
    } catch (SQLException failure) {
      LOG.debug("the pooler has assigned no session", failure);
      return System.nanoTime() - startNanos >= MIN_WAIT_NANOS;
    }
  }
}
