package io.epochlog.rpc.netty;

import java.time.Duration;

/**
 * The limits of one endpoint.
 *
 * @param maxMessageBytes the largest envelope plus payload
 * @param maxRequestBytes bounds the requests that a server is receiving or handling; further ones
 *     fail with {@code OVERLOADED}
 * @param maxReplyBytes bounds a server's unsent replies; further large ones become {@code
 *     OVERLOADED}
 * @param maxConnectionQueueBytes bounds one connection's unsent messages. Above it a client fails
 *     calls with {@code OVERLOADED}, and a server stops reading.
 * @param tickInterval the unit of the timeouts that detect dead connections
 * @param nativeLibraries whether to use epoll and BoringSSL where they load
 */
public record TransportOptions(
    int maxMessageBytes,
    long maxRequestBytes,
    long maxReplyBytes,
    long maxConnectionQueueBytes,
    Duration tickInterval,
    boolean nativeLibraries) {
  private static final int MEBIBYTE = 1 << 20;

  /** The production values, which fit in 512 MiB of direct memory. */
  public static final TransportOptions DEFAULT =
      new TransportOptions(
          64 * MEBIBYTE,
          160L * MEBIBYTE,
          160L * MEBIBYTE,
          96L * MEBIBYTE,
          Duration.ofMillis(500),
          true);
}
