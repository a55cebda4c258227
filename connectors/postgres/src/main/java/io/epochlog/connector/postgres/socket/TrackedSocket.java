package io.epochlog.connector.postgres.socket;

import java.io.FilterInputStream;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.Socket;
import java.net.SocketAddress;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** A socket that tells other threads since when its one user has been blocked in it. */
public final class TrackedSocket extends Socket {
  /** A larger write is split, so that a slow transfer does not appear as one blocked operation. */
  private static final int MAX_WRITE_BYTES = 128 << 10;

  private volatile @Nullable Long operationStartNanos;
  private volatile boolean writing;
  private volatile long minExtendedTimeoutMillis = Long.MAX_VALUE;
  private volatile BooleanSupplier isServerBusy = () -> false;

  /**
   * Continues a read after {@code timeout} as long as {@code isServerBusy} holds. The driver polls
   * with shorter timeouts, which stay in effect.
   */
  public void extendReads(Duration timeout, BooleanSupplier isServerBusy) {
    this.isServerBusy = isServerBusy;
    minExtendedTimeoutMillis = timeout.toMillis();
  }

  boolean isWriting() {
    return writing;
  }

  /** Returns when the running connect, read or write began, or null if there is none. */
  public @Nullable Long getOperationStartNanos() {
    return operationStartNanos;
  }

  @Override
  public void connect(SocketAddress address, int timeoutMillis) throws IOException {
    operationStartNanos = System.nanoTime();
    try {
      super.connect(address, timeoutMillis);
    } finally {
      operationStartNanos = null;
    }
  }

  @Override
  public InputStream getInputStream() throws IOException {
    return new FilterInputStream(super.getInputStream()) {
      @Override
      public int read(byte[] bytes, int offset, int length) throws IOException {
        operationStartNanos = System.nanoTime();
        try {
          while (true) {
            try {
              return in.read(bytes, offset, length);
            } catch (SocketTimeoutException timeout) {
              // The reply may have arrived during the check.
              if (getSoTimeout() < minExtendedTimeoutMillis
                  || !(isServerBusy.getAsBoolean() || in.available() > 0)) {
                throw timeout;
              }
            }
          }
        } finally {
          operationStartNanos = null;
        }
      }
    };
  }

  @Override
  public OutputStream getOutputStream() throws IOException {
    return new FilterOutputStream(new StartupFilter(super.getOutputStream())) {
      @Override
      public void write(byte[] bytes, int offset, int length) throws IOException {
        writing = true;
        try {
          for (int sentBytes = 0; sentBytes < length; sentBytes += MAX_WRITE_BYTES) {
            operationStartNanos = System.nanoTime();
            out.write(bytes, offset + sentBytes, Math.min(MAX_WRITE_BYTES, length - sentBytes));
          }
        } finally {
          writing = false;
          operationStartNanos = null;
        }
      }
    };
  }
}
