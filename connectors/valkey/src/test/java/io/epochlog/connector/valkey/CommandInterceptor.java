package io.epochlog.connector.valkey;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.function.Predicate;
import redis.clients.jedis.CommandArguments;
import redis.clients.jedis.Protocol;
import redis.clients.jedis.exceptions.JedisConnectionException;
import redis.clients.jedis.util.RedisInputStream;
import redis.clients.jedis.util.RedisOutputStream;

/** A loopback proxy that asks a filter before it forwards each command. */
final class CommandInterceptor implements AutoCloseable {
  private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  private final int serverPort;
  private final Predicate<List<String>> filter;

  /** The connection closes, instead of forwarding a command, if {@code filter} returns false. */
  CommandInterceptor(int serverPort, Predicate<List<String>> filter) throws IOException {
    this.serverPort = serverPort;
    this.filter = filter;
    Thread.startVirtualThread(this::acceptConnections);
  }

  String getUrl() {
    return "redis://127.0.0.1:" + listener.getLocalPort();
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }

  private void acceptConnections() {
    try {
      while (true) {
        Socket client = listener.accept();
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
      RedisInputStream input = new RedisInputStream(client.getInputStream());
      RedisOutputStream output = new RedisOutputStream(server.getOutputStream());
      while (true) {
        List<byte[]> command = Lists.transform((List<?>) Protocol.read(input), byte[].class::cast);
        if (!filter.test(Lists.transform(command, bytes -> new String(bytes, ISO_8859_1)))) {
          return;
        }
        Protocol.sendCommand(
            output,
            new CommandArguments(command::getFirst).addObjects(command.subList(1, command.size())));
        output.flush();
      }
    } catch (IOException | JedisConnectionException _) {
      // A peer has closed its socket.
    }
  }

  private static void forwardReplies(Socket server, Socket client) {
    try (client) {
      server.getInputStream().transferTo(client.getOutputStream());
    } catch (IOException _) {
      // A peer has closed its socket.
    }
  }
}
