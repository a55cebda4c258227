package io.epochlog.connector.postgres;

import java.io.IOException;
import java.net.Socket;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Closes a connection's TCP socket from any thread, on request or when a write stalls. */
final class SocketGuard {
  private static final Logger LOG = LoggerFactory.getLogger(SocketGuard.class);

  private final Duration timeout;
  private @Nullable Socket socket;
  private @Nullable String closeReason;

  /** A call that may block in a socket write, to which no socket option sets a timeout. */
  interface BlockingCall {
    void run() throws SQLException;
  }

  SocketGuard(Duration timeout) {
    this.timeout = timeout;
  }

  synchronized void setSocket(Socket socket) {
    this.socket = socket;
    if (closeReason != null) {
      closeSocket(closeReason);
    }
  }

  synchronized Optional<String> getCloseReason() {
    return Optional.ofNullable(closeReason);
  }

  synchronized void closeSocket(String reason) {
    closeReason = reason;
    try {
      if (socket != null) {
        socket.close();
      }
    } catch (IOException e) {
      LOG.debug("closing {} failed", socket, e);
    }
  }

  String describeTimeout() {
    return "the server did not respond within timeout (" + timeout.toMillis() + " ms)";
  }

  void runWithTimeout(BlockingCall call) throws SQLException {
    CompletableFuture<Boolean> completion = new CompletableFuture<>();
    completion
        .completeOnTimeout(false, timeout.toMillis(), TimeUnit.MILLISECONDS)
        .thenAccept(
            completed -> {
              if (!completed) {
                closeSocket(describeTimeout());
              }
            });
    try {
      call.run();
    } finally {
      completion.complete(true);
    }
  }
}
