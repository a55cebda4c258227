package io.epochlog.system.faults;

import io.epochlog.cli.cluster.LocalNode;
import io.epochlog.rpc.tls.Role;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;

/** A way in which one node is slow or half-connected. */
enum Degradation {
  /** A link of 15 Mbit/s each way. */
  THROTTLED,
  /** What the node sends arrives 400 ms late. */
  DELAYED,
  /** A tenth of what the node sends is retransmitted. */
  LOSSY,
  /** The process runs for 10 ms in every 200. */
  STARVED,
  /** The link is down for 3 s in every 8. */
  FLAPPING,
  /** Each fsync takes 500 ms. */
  SLOW_DISK,
  CANNOT_SEND_TO_COORDINATORS,
  CANNOT_RECEIVE_FROM_COORDINATORS,
  CANNOT_SEND_TO_BLOBS,
  CANNOT_RECEIVE_FROM_BLOBS,
  CANNOT_SEND_TO_WORKERS,
  CANNOT_RECEIVE_FROM_WORKERS;

  private static final long THROTTLED_BITS_PER_SECOND = 15_000_000;

  /** Workers have no disk, and no connection to each other. */
  boolean appliesTo(Role role) {
    return role != Role.WORKER
        || (this != SLOW_DISK
            && this != CANNOT_SEND_TO_WORKERS
            && this != CANNOT_RECEIVE_FROM_WORKERS);
  }

  /** Degrades {@code node} until the result is closed. */
  FaultProxy.Removal applyTo(LocalNode node, ProxiedCluster cluster) throws IOException {
    FaultProxy proxy = cluster.proxy();
    Predicate<FaultProxy.Route> sent = route -> route.from().equals(node.getId().value());
    Predicate<FaultProxy.Route> received = route -> route.to().equals(node.getId().value());
    Function<Role, FaultProxy.Removal> blockSending =
        role -> proxy.blockTraffic(sent.and(route -> route.to().startsWith(role.getName())));
    Function<Role, FaultProxy.Removal> blockReceiving =
        role -> proxy.blockTraffic(received.and(route -> route.from().startsWith(role.getName())));
    return switch (this) {
      case THROTTLED -> {
        FaultProxy.Removal outbound = proxy.getShaper().limitRate(sent, THROTTLED_BITS_PER_SECOND);
        FaultProxy.Removal inbound =
            proxy.getShaper().limitRate(received, THROTTLED_BITS_PER_SECOND);
        yield () -> {
          outbound.close();
          inbound.close();
        };
      }
      case DELAYED -> proxy.getShaper().addDelay(sent, Duration.ofMillis(400), 0);
      case LOSSY -> proxy.getShaper().addDelay(sent, Duration.ZERO, 0.1);
      case STARVED -> starveProcess(node);
      case FLAPPING -> {
        long startNanos = System.nanoTime();
        yield proxy.blockTraffic(
            sent.or(received)
                .and(_ -> TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - startNanos) % 8 < 3));
      }
      case SLOW_DISK -> {
        cluster.getControl(node).setValue(FaultControl.Setting.SYNC_DELAY_MILLIS, 500);
        yield () -> cluster.getControl(node).setValue(FaultControl.Setting.SYNC_DELAY_MILLIS, 0);
      }
      case CANNOT_SEND_TO_COORDINATORS -> blockSending.apply(Role.COORDINATOR);
      case CANNOT_RECEIVE_FROM_COORDINATORS -> blockReceiving.apply(Role.COORDINATOR);
      case CANNOT_SEND_TO_BLOBS -> blockSending.apply(Role.BLOB);
      case CANNOT_RECEIVE_FROM_BLOBS -> blockReceiving.apply(Role.BLOB);
      case CANNOT_SEND_TO_WORKERS -> blockSending.apply(Role.WORKER);
      case CANNOT_RECEIVE_FROM_WORKERS -> blockReceiving.apply(Role.WORKER);
    };
  }

  /** The loop ends when its standard input closes, so it cannot outlive this JVM. */
  private static FaultProxy.Removal starveProcess(LocalNode node) throws IOException {
    Process loop =
        new ProcessBuilder(
                "bash",
                "-c",
                "while kill -STOP $0; do read -t 0.19; kill -CONT $0; read -t 0.01; (($? > 128)) || break; done",
                Long.toString(node.findProcess().orElseThrow().pid()))
            .start();
    return () -> {
      try {
        loop.getOutputStream().close();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      loop.onExit().join();
    };
  }
}
