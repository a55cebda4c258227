package io.epochlog.rpc;

import io.epochlog.core.runtime.EventLoop;
import io.epochlog.rpc.proto.Request;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * An event loop with its connections, one for each peer address. Handlers run and futures complete
 * on the loop, never inside the call that started them. Calls to one address are delivered in order
 * while its connection lasts, but callers must stay correct when a call is lost, delayed or
 * repeated.
 */
public interface Endpoint extends AutoCloseable {
  /** See {@link #getSilenceNanos}. */
  Duration KEEPALIVE_INTERVAL = Duration.ofMillis(20);

  /** Returns the loop that owns this endpoint. */
  EventLoop getLoop();

  /** Returns the allocator for payloads. */
  ByteBufAllocator getAllocator();

  /**
   * Sends a request. Must be called on the loop.
   *
   * @param address the peer, as {@code host:port}
   * @param payload bytes that follow the request without a copy; this call takes one reference
   * @return the reply, whose payload the caller releases. Fails with {@link RpcException} on a
   *     timeout, a connection failure or an error response.
   */
  CompletableFuture<Reply> call(String address, Request request, ByteBuf payload, Duration timeout);

  /** Sends a request without a payload. */
  default CompletableFuture<Reply> call(String address, Request request, Duration timeout) {
    return call(address, request, Unpooled.EMPTY_BUFFER, timeout);
  }

  /**
   * Sends a request to a server that may be slow, where a repetition would only add load. A network
   * that loses single messages fails the call with {@code TIMEOUT} within {@code lossTimeout} of
   * such a loss. TCP loses a message only with its connection, so there only {@code timeout}
   * applies.
   */
  default CompletableFuture<Reply> callUntilLost(
      String address, Request request, Duration lossTimeout, Duration timeout) {
    return call(address, request, timeout);
  }

  /**
   * Opens the connection to {@code address} ahead of its first call. Must be called on the loop.
   */
  void connect(String address);

  /**
   * Opens the connection to a blob node and sends it padding, once for each connection. The first
   * bulk transfer between two machines can take a retransmission timeout; see
   * journal/measurements/checkpoint-tail-at-scale.md. Must be called on the loop.
   *
   * @return a future that completes normally when that has ended, even if it failed
   */
  default CompletableFuture<?> warmUpConnection(String address) {
    connect(address);
    return CompletableFuture.completedFuture(true);
  }

  /**
   * Closes the connections that have sent a payload, and fails their calls. TCP keeps the
   * round-trip estimate and the window of a link that was once slow. Must be called on the loop.
   */
  default void closeUploadConnections() {}

  /**
   * Makes the connection that replaces a silent one use small TCP segments, because its link may
   * drop large packets without an ICMP error. Any thread may call this.
   */
  default void enableSmallSegmentFallback() {}

  /**
   * Returns the time since the peer at {@code address} last sent anything, or 0 without a
   * connection. A peer that is receiving or handling a request with a payload sends a keepalive
   * every {@link #KEEPALIVE_INTERVAL}, so a longer silence distinguishes a frozen or unreachable
   * peer from one with a slow disk or link. Must be called on the loop.
   */
  long getSilenceNanos(String address);

  /**
   * Serves requests on {@code address}. Returns once it is bound; must not be called on the loop.
   */
  void listen(String address, RequestHandler handler);

  /** Closes the connections and stops the loop. */
  @Override
  void close();
}
