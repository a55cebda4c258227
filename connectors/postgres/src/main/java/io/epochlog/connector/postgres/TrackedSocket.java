package io.epochlog.connector.postgres;

import java.io.FilterInputStream;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.Socket;
import java.net.SocketAddress;
import org.jspecify.annotations.Nullable;

/** A socket that tells other threads since when its one user has been blocked in it. */
final class TrackedSocket extends Socket {
  /** A larger write is split, so that a slow transfer does not appear as one blocked operation. */
  private static final int MAX_WRITE_BYTES = 128 << 10;

  private volatile @Nullable Long operationStartNanos;
  private volatile boolean writing;

  boolean isWriting() {
    return writing;
  }

  /** Returns when the running connect, read or write began, or null if there is none. */
  @Nullable Long getOperationStartNanos() {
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
          return in.read(bytes, offset, length);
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
