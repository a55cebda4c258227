package io.epochlog.cli.cluster;

import io.epochlog.cli.common.CommandException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.OptionalInt;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** Tests loopback ports by binding them; it never connects to another process. */
public final class LocalPorts {
  static final String HOST = "127.0.0.1";

  // Below the ephemeral range, so that no outgoing connection takes a stopped node's port.
  private static final int MIN_PORT = 20_000;
  private static final int MAX_PORT = 32_000;
  private static final int MAX_ATTEMPT_COUNT = 100;

  private LocalPorts() {}

  /** Returns the first of {@code portCount} consecutive free ports. */
  public static int findFreeRange(int portCount) {
    for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
      int firstPort = ThreadLocalRandom.current().nextInt(MIN_PORT, MAX_PORT - portCount);
      if (findUsedPort(firstPort, portCount).isEmpty()) {
        return firstPort;
      }
    }
    throw new CommandException(
        "found no %s consecutive free ports from %s to %s"
            .formatted(portCount, MIN_PORT, MAX_PORT));
  }

  static OptionalInt findUsedPort(int firstPort, int portCount) {
    return IntStream.range(firstPort, firstPort + portCount)
        .filter(port -> !canBind(port))
        .findFirst();
  }

  private static boolean canBind(int port) {
    try (ServerSocket socket = new ServerSocket()) {
      socket.setReuseAddress(true);
      socket.bind(new InetSocketAddress(HOST, port));
      return true;
    } catch (IOException e) {
      return false;
    }
  }
}
