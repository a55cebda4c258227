package io.epochlog.connector.postgres;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;

/** A loopback proxy whose connections can stay open and discard their bytes for good. */
final class BlackHoleProxy implements AutoCloseable {
  private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  private final List<Socket> sockets = new CopyOnWriteArrayList<>();
  private final AtomicInteger outageCount = new AtomicInteger();
  private final int serverPort;
  private volatile boolean forwarding = true;

  BlackHoleProxy(int serverPort) throws IOException {
    this.serverPort = serverPort;
    Thread.startVirtualThread(this::acceptConnections);
  }

  String getUrl() {
    return "jdbc:postgresql://127.0.0.1:" + listener.getLocalPort() + "/postgres";
  }

  /** Abandons the open connections, and those that arrive before {@link #resumeForwarding}. */
  void abandonConnections() {
    forwarding = false;
    outageCount.incrementAndGet();
  }

  void resumeForwarding() {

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
