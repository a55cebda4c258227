package io.epochlog.rpc.config;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.Scanner;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** Tests loopback ports by binding them; it never connects to another process. */
public final class LocalPorts {
  public static final String HOST = "127.0.0.1";

  private static final int PORT_COUNT = 12_000;
  private static final int PREFERRED_MIN_PORT = 20_000;
  private static final int MIN_UNPRIVILEGED_PORT = 1024;
  private static final int MIN_PORT = chooseMinPort(readFirstEphemeralPort());
  private static final int MAX_PORT = MIN_PORT + PORT_COUNT;
  private static final int MAX_ATTEMPT_COUNT = 100;

  private static final int PORTS_PER_SLOT = 32;

  /** The lowest ports stand for the slots, which follow them. */
  private static final int SLOT_COUNT = PORT_COUNT / (PORTS_PER_SLOT + 1);

  /**
   * Bound and never listening. Each reserves its slot against other processes until this one exits.
   */
  private static final List<Socket> RESERVATIONS = new ArrayList<>();

  // The reserved ports that no call has returned yet.
  private static int nextPort;
  private static int reservedEndPort;

  private LocalPorts() {}

  /**
   * Returns the first of {@code portCount} consecutive free ports, which no other call returns, in
   * this process or another, even while they are unbound.
   */
  public static synchronized int findFreeRange(int portCount) {
    for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
      if (nextPort + portCount <= reservedEndPort || reservePorts(portCount)) {
        int firstPort = nextPort;
        nextPort += portCount;
        if (findUsedPort(firstPort, portCount).isEmpty()) {
          return firstPort;
        }
      }
    }
    throw new ConfigException(
        "found no %s consecutive free ports from %s to %s"
            .formatted(portCount, MIN_PORT, MAX_PORT));
  }

  /** Returns {@code host:port} with a port from {@link #findFreeRange}. */
  public static String findFreeAddress() {
    return HOST + ":" + findFreeRange(1);
  }

  /** Returns the lowest port of a range that cannot be bound. */
  public static OptionalInt findUsedPort(int firstPort, int portCount) {
    return IntStream.range(firstPort, firstPort + portCount)
        .filter(port -> !canBind(port))
        .findFirst();
  }

  /**
   * Places the ports below the ephemeral range if they fit there, so that no outgoing connection
   * takes a stopped node's port.
   */
  static int chooseMinPort(int firstEphemeralPort) {
    int minPort = Math.min(PREFERRED_MIN_PORT, firstEphemeralPort - PORT_COUNT);
    return minPort < MIN_UNPRIVILEGED_PORT ? PREFERRED_MIN_PORT : minPort;
  }

  private static int readFirstEphemeralPort() {
    try (Scanner range = new Scanner(Path.of("/proc/sys/net/ipv4/ip_local_port_range"), US_ASCII)) {
      return range.nextInt();
    } catch (IOException e) {
      return PREFERRED_MIN_PORT + PORT_COUNT;
    }
  }

  private static boolean reservePorts(int portCount) {
    int slotCount = (portCount + PORTS_PER_SLOT - 1) / PORTS_PER_SLOT;
    int firstSlot = ThreadLocalRandom.current().nextInt(SLOT_COUNT - slotCount);
    if (!IntStream.range(firstSlot, firstSlot + slotCount).allMatch(LocalPorts::reserveSlot)) {
      return false;
    }
    nextPort = MIN_PORT + SLOT_COUNT + firstSlot * PORTS_PER_SLOT;
    reservedEndPort = nextPort + slotCount * PORTS_PER_SLOT;
    return true;
  }

  private static boolean reserveSlot(int slot) {
    Socket socket = new Socket();
    RESERVATIONS.add(socket);
    try {
      socket.bind(new InetSocketAddress(HOST, MIN_PORT + slot));
      return true;
    } catch (IOException e) {
      return false;
    }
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
