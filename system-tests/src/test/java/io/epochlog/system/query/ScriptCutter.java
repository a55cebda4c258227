package io.epochlog.system.query;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * A loopback proxy of a Valkey server that closes each connection at its second commit. It loses
 * that command and its reply in turn.
 */
final class ScriptCutter implements AutoCloseable {
  /** The argument that only a commit script outside a transaction has. */
  private static final List<String> MODE_ARGUMENTS =
      List.of("COMMIT_ALL_PARTS", "COMMIT_FIRST_PART");

  private final ServerSocket listener = new ServerSocket(0, 200, InetAddress.getLoopbackAddress());
  private final List<Socket> sockets = new CopyOnWriteArrayList<>();
  private final AtomicInteger closedConnectionCount = new AtomicInteger();
  private final int serverPort;

  ScriptCutter(int serverPort) throws IOException {
    this.serverPort = serverPort;
    Thread.startVirtualThread(this::acceptConnections);
  }

  String getUrl() {
    return "redis://127.0.0.1:" + listener.getLocalPort();
  }

  int getClosedConnectionCount() {
    return closedConnectionCount.get();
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
        Thread.startVirtualThread(() -> forwardCommands(client));
      }
    } catch (IOException _) {
      // The proxy is closed.
    }
  }

  private void forwardCommands(Socket client) {
    try (client;
        Socket server = new Socket(InetAddress.getLoopbackAddress(), serverPort)) {
      client.setTcpNoDelay(true);
      server.setTcpNoDelay(true);
      Thread.startVirtualThread(() -> forwardReplies(server, client));
      InputStream input = new BufferedInputStream(client.getInputStream());
      List<String> previous = List.of();
      for (int commitCount = 0; ; ) {
        ByteArrayOutputStream command = new ByteArrayOutputStream();
        List<String> arguments = readCommand(input, command);
        boolean isCommit =
            previous.contains("END_TRANSACTION")
                || (arguments.contains("EVALSHA")
                    && !Collections.disjoint(arguments, MODE_ARGUMENTS));
        previous = arguments;
        if (isCommit && ++commitCount == 2) {
          client.close();
          if (closedConnectionCount.incrementAndGet() % 2 == 0) {
            command.writeTo(server.getOutputStream());
          }
          return;
        }
        command.writeTo(server.getOutputStream());
      }
    } catch (IOException _) {
      // The proxy or a peer has closed a socket.
    }
  }

  private static void forwardReplies(Socket server, Socket client) {
    try (client) {
      server.getInputStream().transferTo(client.getOutputStream());
    } catch (IOException _) {
      // The proxy or a peer has closed a socket.
    }
  }

  /** Copies one array of strings, and returns them. */
  private static List<String> readCommand(InputStream input, ByteArrayOutputStream command)
      throws IOException {
    List<String> arguments = new ArrayList<>();
    for (int remainingCount = readLength(input, command); remainingCount > 0; remainingCount--) {
      byte[] bytes = input.readNBytes(readLength(input, command) + "\r\n".length());
      command.writeBytes(bytes);
      arguments.add(new String(bytes, ISO_8859_1).strip());
    }
    return arguments;
  }

  private static int readLength(InputStream input, ByteArrayOutputStream command)
      throws IOException {
    StringBuilder line = new StringBuilder();
    for (int next = 0; next != '\n'; ) {
      next = input.read();
      if (next < 0) {
        throw new EOFException();
      }
      command.write(next);
      line.append((char) next);
    }
    return Integer.parseInt(line.substring(1).strip());
  }
}
