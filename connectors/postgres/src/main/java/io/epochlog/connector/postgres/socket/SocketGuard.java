package io.epochlog.connector.postgres.socket;

import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Closes a connection's TCP socket from any thread, on request or when a write stalls. */
public final class SocketGuard {
  private static final Logger LOG = LoggerFactory.getLogger(SocketGuard.class);
  private static final long MAX_CHECK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final Duration timeout;
  private @Nullable TrackedSocket socket;
  private @Nullable String closeReason;
  private boolean hadUnreadInput;

  public SocketGuard(Duration timeout) {
    this.timeout = timeout;
  }

  public synchronized void setSocket(TrackedSocket socket) {
    this.socket = socket;
    if (closeReason != null) {
      closeSocket(closeReason);
    }
    checkWrite(socket);
  }

  public synchronized Optional<String> getCloseReason() {
    return Optional.ofNullable(closeReason);
  }

  /** Returns whether the socket was closed in a write, while the server's data awaited a read. */
  public synchronized boolean hadUnreadInput() {
    return hadUnreadInput;
  }

  public synchronized void closeSocket(String reason) {
    closeReason = reason;
    if (socket == null || socket.isClosed()) {
      return;
    }
    try (TrackedSocket closing = socket) {
      hadUnreadInput = closing.isWriting() && closing.getInputStream().available() > 0;
      // A FIN would queue behind the unsent bytes, which a busy server does not read.
      closing.setSoLinger(true, 0);
    } catch (IOException e) {
      LOG.debug("closing {} failed", socket, e);
    }
  }

  public String describeTimeout() {
    return "the server did not respond within timeout (" + timeout.toMillis() + " ms)";
  }

  /** Repeats until the socket is closed. No socket option sets a timeout for writes. */
  private void checkWrite(TrackedSocket checked) {
    Long startNanos = checked.getOperationStartNanos();
    long blockedNanos =
        startNanos != null && checked.isWriting() ? System.nanoTime() - startNanos : 0;
    if (blockedNanos >= timeout.toNanos()) {
      closeSocket(describeTimeout());
    } else if (!checked.isClosed()) {
      CompletableFuture.delayedExecutor(
              Math.min(timeout.toNanos() - blockedNanos, MAX_CHECK_INTERVAL_NANOS),
              TimeUnit.NANOSECONDS,
              Runnable::run)
          .execute(() -> checkWrite(checked));
    }
  }
}
