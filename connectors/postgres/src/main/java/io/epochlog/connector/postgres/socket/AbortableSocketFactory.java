package io.epochlog.connector.postgres.socket;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.function.Consumer;
import javax.net.SocketFactory;

/**
 * Hands the TCP socket of a JDBC connection to the code that opens it. The driver's own abort
 * closes the TLS socket, which waits for a blocked write, and is unavailable while connecting. The
 * class is public because the driver instantiates it by name.
 */
public final class AbortableSocketFactory extends SocketFactory {
  /** Receives each socket that the current thread creates. */
  public static final ScopedValue<Consumer<TrackedSocket>> SOCKET_LISTENER =
      ScopedValue.newInstance();

  @Override
  public Socket createSocket() {
    TrackedSocket socket = new TrackedSocket();
    if (SOCKET_LISTENER.isBound()) {
      SOCKET_LISTENER.get().accept(socket);
    }
    return socket;
  }

  @Override
  public Socket createSocket(String host, int port) throws IOException {
    return getDefault().createSocket(host, port);
  }

  @Override
  public Socket createSocket(String host, int port, InetAddress localHost, int localPort)
      throws IOException {
    return getDefault().createSocket(host, port, localHost, localPort);
  }

  @Override
  public Socket createSocket(InetAddress host, int port) throws IOException {
    return getDefault().createSocket(host, port);
  }

  @Override
  public Socket createSocket(InetAddress host, int port, InetAddress localHost, int localPort)
      throws IOException {
    return getDefault().createSocket(host, port, localHost, localPort);
  }
}
