package io.epochlog.connector.valkey;

import java.io.IOException;
import java.net.Socket;
import java.util.Arrays;
import java.util.List;
import redis.clients.jedis.Connection;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.JedisClientConfig;
import redis.clients.jedis.commands.ProtocolCommand;
import redis.clients.jedis.exceptions.JedisConnectionException;

/**
 * Encodes commands for one write to the socket. The client library copies each argument twice, and
 * writes every 8 KiB, each of which costs the server a wake-up and a write of its replies.
 */
final class CommandBuffer {
  /** The connection that every {@link ValkeySession} has. */
  static final class BufferConnection extends Connection {
    private final Socket socket;

    BufferConnection(Socket socket, JedisClientConfig config) {
      // It never gets a second socket, which could lead to a server that was not checked.
      super(() -> socket, config);
      this.socket = socket;
    }

    private List<Object> runCommands(byte[] bytes, int length, int commandCount) {
      try {
        socket.getOutputStream().write(bytes, 0, length);
      } catch (IOException e) {
        throw new JedisConnectionException(e);
      }
      return getMany(commandCount);
    }
  }

  private static final int MAX_HEADER_BYTES = 13;

  private final Jedis client;
  private byte[] bytes;
  private int length;
  private int commandCount;

  CommandBuffer(Jedis client, int expectedBytes) {
    this.client = client;
    bytes = new byte[expectedBytes];
  }

  /** Begins a command, for which {@code argumentCount} calls of {@link #addArgument} follow. */
  void startCommand(ProtocolCommand command, int argumentCount) {
    reserveBytes(MAX_HEADER_BYTES);
    writeHeader('*', 1 + argumentCount);
    addArgument(command.getRaw());
    commandCount++;
  }

  void addArgument(byte[] argument) {
    reserveBytes(MAX_HEADER_BYTES + argument.length + 2);
    writeHeader('$', argument.length);
    System.arraycopy(argument, 0, bytes, length, argument.length);
    length += argument.length;
    endLine();
  }

  void addCommand(ProtocolCommand command, List<byte[]> arguments) {
    startCommand(command, arguments.size());
    arguments.forEach(this::addArgument);
  }

  /** Returns the reply to each command. That of a failed one is a {@code JedisDataException}. */
  List<Object> runCommands() {
    return ((BufferConnection) client.getConnection()).runCommands(bytes, length, commandCount);
  }

  private void writeHeader(char type, int number) {
    bytes[length++] = (byte) type;
    for (int rest = number; rest >= 10; rest /= 10) {
      length++;
    }
    int index = length++;
    for (int rest = number; ; rest /= 10) {
      bytes[index--] = (byte) ('0' + rest % 10);
      if (rest < 10) {
        break;
      }
    }
    endLine();
  }

  private void endLine() {
    bytes[length++] = '\r';
    bytes[length++] = '\n';
  }

  private void reserveBytes(int byteCount) {
    if (bytes.length - length < byteCount) {
      bytes = Arrays.copyOf(bytes, Math.max(2 * bytes.length, length + byteCount));
    }
  }
}
