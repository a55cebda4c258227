package io.epochlog.connector.postgres.connection;

import static java.util.stream.Collectors.toMap;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.util.concurrent.Uninterruptibles;
import io.epochlog.connector.postgres.socket.AbortableSocketFactory;
import io.epochlog.connector.postgres.socket.SocketGuard;
import io.epochlog.connector.postgres.socket.TrackedSocket;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells a worker's broken connections to one host from slow ones, which no timeout can. While any
 * of them is blocked, it asks the server over one more connection. A connection is broken if its
 * backend is gone or waits for the client, while the client waits for the backend. Thread-safe.
 */
public final class ConnectionMonitor {
  private static final Logger LOG = LoggerFactory.getLogger(ConnectionMonitor.class);
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(500);
  private static final long MIN_BLOCKED_NANOS = Duration.ofMillis(1500).toNanos();
  private static final int PROBE_TIMEOUT_SECONDS = 2;
  private static final int MAX_DOUBLING_COUNT = 10;
  private static final String BUSY_BACKENDS_SQL =
      """
      SELECT application_name, coalesce(wait_event, '') FROM pg_stat_activity
      WHERE application_name LIKE 'epochlog/%' AND wait_event_type IS DISTINCT FROM 'Client'
      """;

  /** A worker creates a sink for each sink task, and all of them share one probe connection. */
  private static final LoadingCache<PostgresOptions.Login, ConnectionMonitor> MONITORS =
      CacheBuilder.newBuilder()
          .weakValues()
          .build(CacheLoader.from(login -> new ConnectionMonitor(login.url())));

  /**
   * What the monitor needs of a sink task's connection.
   *
   * @param doublingCount the sink task's closures since its last commit. A very slow network looks
   *     broken, so each doubles the threshold.
   * @param isReplaced whether another host has taken over from the connection's; it may block
   *     briefly
   * @param waitListener is told what the server waits for while the connection is blocked
   */
  public record Client(
      String applicationName,
      SocketGuard guard,
      AtomicInteger doublingCount,
      BooleanSupplier isReplaced,
      Consumer<String> waitListener) {}

  private static final class Entry {
    private final TrackedSocket socket;
    private final Client client;

    /** The start of the operation during which the previous probe found no busy backend. */
    private @Nullable Long suspectStartNanos;

    Entry(TrackedSocket socket, Client client) {
      this.socket = socket;
      this.client = client;
    }
  }

  private record BlockedOperation(Entry entry, long startNanos) {}

  private final String url;
  private final List<Entry> entries = new ArrayList<>();
  private boolean running;

  private ConnectionMonitor(String url) {
    this.url = url;
  }

  /** Returns this process's monitor of the host at {@code url}. */
  public static ConnectionMonitor getMonitor(String url, PostgresOptions options) {
    return MONITORS.getUnchecked(options.getLogin(url));
  }

  /**
   * Watches {@code socket} until it is closed.
   *
   * @param credentials gives the properties with which the probe logs in
   */
  public synchronized void addSocket(
      TrackedSocket socket, Client client, Supplier<Properties> credentials) {
    entries.add(new Entry(socket, client));
    if (!running) {
      Thread.ofPlatform().daemon().name("postgres-monitor").start(() -> runChecks(credentials));
      running = true;
    }
  }

  /** Asks the server whether it is executing a request of {@code client}. */
  public boolean isBusy(Client client, Properties credentials) {
    Properties properties =
        PostgresConnections.buildProbeProperties(
            credentials, PostgresConnections.CHECK_TIMEOUT_SECONDS);
    // The probe's socket does not belong to the client, even while that is connecting.
    return ScopedValue.where(AbortableSocketFactory.SOCKET_LISTENER, _ -> {})
        .call(
            () -> {
              try (Connection probe = PostgresConnections.openConnection(url, properties)) {
                return readWaitEvents(probe).containsKey(client.applicationName);
              } catch (SQLException e) {
                LOG.debug("the probe failed, so the timeout applies", e);
                return false;
              }
            });
  }

  /** Returns by application name the wait event of each busy backend, or an empty string. */
  private static Map<String, String> readWaitEvents(Connection probe) throws SQLException {
    return PostgresConnections.queryAsLogin(
            probe, BUSY_BACKENDS_SQL, row -> Map.entry(row.getString(1), row.getString(2)))
        .stream()
        .collect(toMap(Map.Entry::getKey, Map.Entry::getValue, (first, _) -> first));
  }

  private String describeWait(String waitEvent) {
    String host = ShardHosts.getHostName(url);
    return switch (waitEvent) {
      case "" -> "server " + host + " is executing it";
      case "SyncRep" ->
          "server %s waits for a synchronous standby; compare synchronous_standby_names with pg_stat_replication"
              .formatted(host);
      default -> "server %s reports the wait event %s".formatted(host, waitEvent);
    };
  }

  private void runChecks(Supplier<Properties> credentials) {
    while (continueRunning()) {
      if (!listBlockedOperations().isEmpty()) {
        Properties properties =
            PostgresConnections.buildProbeProperties(credentials.get(), PROBE_TIMEOUT_SECONDS);
        try (Connection probe = PostgresConnections.openConnection(url, properties)) {
          probeWhileBlocked(probe);
        } catch (SQLException | RuntimeException e) {
          LOG.debug("the probe failed, so the blocked connections keep their timeouts", e);
          closeReplacedSockets();
        }
      }
      Uninterruptibles.sleepUninterruptibly(CHECK_INTERVAL);
    }
  }

  private void probeWhileBlocked(Connection probe) throws SQLException {
    for (List<BlockedOperation> blocked = listBlockedOperations();
        !blocked.isEmpty();
        blocked = listBlockedOperations()) {
      closeBrokenSockets(blocked, readWaitEvents(probe));
      Uninterruptibles.sleepUninterruptibly(CHECK_INTERVAL);
    }
  }

  private void closeReplacedSockets() {
    for (BlockedOperation operation : listBlockedOperations()) {
      Client client = operation.entry().client;
      if (client.isReplaced.getAsBoolean()) {
        client.guard.closeSocket(
            "the connection is broken: its server does not answer, and another host is a primary");
      }
    }
  }

  /** Two consecutive probes must agree, because a reply may be in flight during the first. */
  private synchronized void closeBrokenSockets(
      List<BlockedOperation> blocked, Map<String, String> waitEvents) {
    for (BlockedOperation operation : blocked) {
      Entry entry = operation.entry();
      Long startNanos = operation.startNanos();
      String waitEvent = waitEvents.get(entry.client.applicationName);
      if (waitEvent != null) {
        entry.client.waitListener.accept(describeWait(waitEvent));
        entry.suspectStartNanos = null;
      } else if (!startNanos.equals(entry.suspectStartNanos)) {
        entry.suspectStartNanos = startNanos;
      } else if (startNanos.equals(entry.socket.getOperationStartNanos())) {
        entry.client.guard.closeSocket(
            "the connection is broken: the server is up, and has no request of it in progress");
        entry.client.doublingCount.updateAndGet(count -> Math.min(count + 1, MAX_DOUBLING_COUNT));
      }
    }
  }

  private synchronized List<BlockedOperation> listBlockedOperations() {
    entries.removeIf(entry -> entry.socket.isClosed());
    List<BlockedOperation> blocked = new ArrayList<>();
    for (Entry entry : entries) {
      Long startNanos = entry.socket.getOperationStartNanos();
      if (startNanos != null
          && (startNanos.equals(entry.suspectStartNanos)
              || System.nanoTime() - startNanos
                  >= (MIN_BLOCKED_NANOS << entry.client.doublingCount.get()))) {
        blocked.add(new BlockedOperation(entry, startNanos));
      }
    }
    return blocked;
  }

  private synchronized boolean continueRunning() {
    running = !entries.isEmpty();
    return running;
  }
}
