package io.epochlog.system.faults;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.primitives.Ints;
import io.epochlog.jobs.common.Polling;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;

/**
 * Carries every connection that a node opens. The source address names the node and the destination
 * port; see {@code fault_preload.c}. Blocked bytes are delivered late, as TCP does.
 */
final class FaultProxy implements AutoCloseable {
  /** The name of the sink's end of a connection. */
  static final String SINK = "sink";

  /** A direction between two names. */
  record Route(String from, String to) {}

  /** Ends a fault. */
  interface Removal extends AutoCloseable {
    @Override
    void close();
  }

  private record Link(Route route, Socket client, Socket server, AtomicBoolean abandoned) {}

  private static final Duration BLOCK_POLL_INTERVAL = Duration.ofMillis(10);

  private final ServerSocket listener = new ServerSocket(0, 1024, InetAddress.getLoopbackAddress());
  private final List<String> nodeIds;
  private final Map<Integer, String> namesByPort = new ConcurrentHashMap<>();
  private final List<Predicate<Route>> blocks = new CopyOnWriteArrayList<>();
  private final List<Predicate<Route>> refusals = new CopyOnWriteArrayList<>();
  private final Set<Link> links = ConcurrentHashMap.newKeySet();
  private final LinkShaper shaper = new LinkShaper();
  private volatile boolean dropsCommitReplies;

  FaultProxy(List<String> nodeIds) throws IOException {
    this.nodeIds = nodeIds;
    Thread.ofPlatform().daemon().start(this::acceptConnections);
  }

  int getPort() {
    return listener.getLocalPort();
  }

  LinkShaper getShaper() {
    return shaper;
  }

  /** Connections to any other port are refused. */
  void addDestination(int port, String name) {
    namesByPort.put(port, name);
  }

  /** Holds back the bytes that travel along {@code routes}. */
  Removal blockTraffic(Predicate<Route> routes) {
    blocks.add(routes);
    return () -> blocks.remove(routes);
  }

  /** Resets the connections that were opened along {@code routes}, and every new one. */
  Removal refuseConnections(Predicate<Route> routes) {
    refusals.add(routes);
    findLinks(routes).forEach(link -> closeSockets(link.client(), link.server()));
    return () -> refusals.remove(routes);
  }

  /** Resets one end of connections. The other end hears nothing until the removal. */
  Removal makeHalfOpen(Predicate<Route> routes, boolean keepsClient) {
    List<Link> selected = findLinks(routes);
    for (Link link : selected) {
      link.abandoned().set(true);
      closeSockets(keepsClient ? link.server() : link.client());
    }
    return () -> selected.forEach(link -> closeSockets(link.client(), link.server()));
  }

  /** Closes the connection in place of half of the sink's replies to COMMIT. */
  Removal dropCommitReplies() {
    dropsCommitReplies = true;
    return () -> dropsCommitReplies = false;
  }

  @Override
  public void close() throws IOException {
    listener.close();
    blocks.clear();
    links.forEach(link -> closeSockets(link.client(), link.server()));
  }

  private List<Link> findLinks(Predicate<Route> routes) {
    return links.stream().filter(link -> routes.test(link.route())).toList();
  }

  private void acceptConnections() {
    try {
      while (true) {
        Socket client = listener.accept();
        Thread.startVirtualThread(() -> serveConnection(client));
      }
    } catch (IOException _) {
      // The proxy is closed.
    }
  }

  private void serveConnection(Socket client) {
    int address = Ints.fromByteArray(client.getInetAddress().getAddress());
    int nodeIndex = (address >> 16 & 0xFF) - 1;
    int port = address & 0xFFFF;
    String destination = namesByPort.get(port);
    if (destination == null || nodeIndex < 0) {
      closeSockets(client);
      return;
    }
    Route route = new Route(nodeIds.get(nodeIndex), destination);
    Link link = new Link(route, client, new Socket(), new AtomicBoolean());
    links.add(link);
    try {
      waitUntilUnblocked(route);
      if (refusals.stream().anyMatch(routes -> routes.test(route))) {
        throw new IOException("refused");
      }
      link.server().connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
      Thread.startVirtualThread(
          () -> copyBytes(link, link.server(), client, new Route(destination, route.from())));
      copyBytes(link, client, link.server(), route);
    } catch (IOException _) {
      closeSockets(client, link.server());
    } finally {
      links.remove(link);
    }
  }

  private void copyBytes(Link link, Socket source, Socket target, Route direction) {
    byte[] buffer = new byte[64 << 10];
    CompletableFuture<Void> delayedWrites = CompletableFuture.completedFuture(null);
    try {
      target.setTcpNoDelay(true);
      for (int count; (count = source.getInputStream().read(buffer)) >= 0; ) {
        waitUntilUnblocked(direction);
        if (dropsCommitReplies
            && direction.from().equals(SINK)
            && new String(buffer, 0, count, ISO_8859_1).contains("COMMIT")
            && ThreadLocalRandom.current().nextBoolean()) {
          break;
        }
        shaper.waitForLink(direction, count);
        Duration delay = shaper.drawDelay(direction);
        if (delay.isZero() && delayedWrites.isDone()) {
          target.getOutputStream().write(buffer, 0, count);
        } else {
          byte[] chunk = Arrays.copyOf(buffer, count);
          long dueNanos = System.nanoTime() + delay.toNanos();
          delayedWrites =
              delayedWrites.thenRunAsync(
                  () -> writeWhenDue(target, chunk, dueNanos), Thread::startVirtualThread);
        }
      }
    } catch (IOException _) {
      // The other end learns of it below.
    }
    delayedWrites.join();
    waitUntilUnblocked(direction);
    if (!link.abandoned().get()) {
      closeSockets(source, target);
    }
  }

  private static void writeWhenDue(Socket target, byte[] chunk, long dueNanos) {
    Polling.sleepFor(Duration.ofNanos(Math.max(0, dueNanos - System.nanoTime())));
    try {
      target.getOutputStream().write(chunk);
    } catch (IOException _) {
      closeSockets(target);
    }
  }

  private void waitUntilUnblocked(Route direction) {
    while (blocks.stream().anyMatch(routes -> routes.test(direction))) {
      Polling.sleepFor(BLOCK_POLL_INTERVAL);
    }
  }

  private static void closeSockets(Socket... sockets) {
    for (Socket socket : sockets) {
      try {
        socket.close();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
