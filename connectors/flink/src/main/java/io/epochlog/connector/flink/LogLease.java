package io.epochlog.connector.flink;

import com.google.common.base.Suppliers;
import io.epochlog.client.embedded.LogClient;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;
import org.apache.flink.api.common.JobID;
import org.jspecify.annotations.Nullable;

/**
 * One operator's use of the client that the tasks of a Flink job share within a task manager. The
 * last lease closes the client, so no thread outlives the job's class loader. Thread-safe.
 */
public final class LogLease implements AutoCloseable {
  private static final Map<Key, SharedClient> CLIENTS = new HashMap<>();

  private record Key(JobID flinkJob, LogAddress address) {}

  private final Key key;
  private final SharedClient shared;
  private boolean closed;

  /** Takes a lease, and does not connect yet. */
  public LogLease(JobID flinkJob, LogAddress address) {
    key = new Key(flinkJob, address);
    synchronized (CLIENTS) {
      shared = CLIENTS.computeIfAbsent(key, unused -> new SharedClient(address));
      shared.leaseCount++;
    }
  }

  /** Connects, unless another lease has. The caller must not close the client. */
  public LogClient getClient() {
    return shared.connection.get();
  }

  @Override
  public void close() {
    synchronized (CLIENTS) {
      boolean wasLast = !closed && --shared.leaseCount == 0;
      closed = true;
      if (!wasLast) {
        return;
      }
      CLIENTS.remove(key);
    }
    LogClient client = shared.client;
    if (client != null) {
      client.close();
    }
  }

  private static final class SharedClient {
    /** A failure is not memoized, so the next caller connects again. */
    final Supplier<LogClient> connection;

    volatile @Nullable LogClient client;
    int leaseCount;

    SharedClient(LogAddress address) {
      connection =
          Suppliers.memoize(
              () -> {
                LogClient connected = address.connect();
                client = connected;
                return connected;
              });
    }
  }
}
