package io.epochlog.testing;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;

/** A loopback proxy whose connections can stay open and discard their bytes for good. */
public final class BlackHoleProxy implements AutoCloseable {
  private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  private final List<Socket> sockets = new CopyOnWriteArrayList<>();
  private final AtomicInteger outageCount = new AtomicInteger();
  private volatile int serverPort;
  private volatile boolean forwarding = true;

  /** Listens on a free port, and forwards to the server on {@code serverPort}. */
  public BlackHoleProxy(int serverPort) throws IOException {
    this.serverPort = serverPort;
    Thread.startVirtualThread(this::acceptConnections);
  }

  public int getPort() {
    return listener.getLocalPort();
  }

  /** Returns the JDBC URL of the database {@code postgres} through this proxy. */
  public String getUrl() {
    return "jdbc:postgresql://127.0.0.1:" + listener.getLocalPort() + "/postgres";
  }

  /** Forwards later connections to {@code port}, and leaves the open ones with their server. */
  public void redirectConnections(int port) {
    serverPort = port;
  }

  /** Abandons the open connections, and those that arrive before {@link #resumeForwarding}. */
  public void abandonConnections() {
    forwarding = false;
    outageCount.incrementAndGet();
  }

  /** Forwards the connections that arrive from now on. */
  public void resumeForwarding() {
    forwarding = true;
  }

  @Override
  public void close() throws IOException {
    listener.close();
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  private void acceptConnections() {
    try {
      while (true) {
        Socket client = listener.accept();
        sockets.add(client);
        if (forwarding) {
          Socket server = new Socket(InetAddress.getLoopbackAddress(), serverPort);
          sockets.add(server);
          int initialOutageCount = outageCount.get();
          Thread.startVirtualThread(() -> copyBytes(client, server, initialOutageCount));
          Thread.startVirtualThread(() -> copyBytes(server, client, initialOutageCount));
        }
      }
    } catch (IOException _) {
      // The proxy is closed.
    }
  }

  private void copyBytes(Socket source, Socket target, int initialOutageCount) {
    byte[] buffer = new byte[8192];
    try {
      for (int count; (count = source.getInputStream().read(buffer)) >= 0; ) {
        if (outageCount.get() == initialOutageCount) {
          target.getOutputStream().write(buffer, 0, count);
        }
      }
    } catch (IOException _) {
      // The proxy or the peer has closed the socket.
    }
  }
}
