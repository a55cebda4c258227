package io.epochlog.coordinator.consensus;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Chooses loopback addresses for servers that tests stop and start again. */
public final class FreeAddresses {
  private static final Set<Integer> CHOSEN_PORTS = ConcurrentHashMap.newKeySet();

  private FreeAddresses() {}

  /** The port is below the ephemeral range, so no outgoing connection takes it in between. */
  public static String findFreeAddress() {
    int port;
    do {
      port = new Random().nextInt(20_000, 30_000);
    } while (!CHOSEN_PORTS.add(port) || !isPortFree(port));
    return "127.0.0.1:" + port;
  }

  private static boolean isPortFree(int port) {
    try (ServerSocket socket = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return socket.isBound();
    } catch (IOException inUse) {
      return false;
    }
  }
}
