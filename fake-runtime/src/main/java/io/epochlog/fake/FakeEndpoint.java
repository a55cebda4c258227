package io.epochlog.fake;

import com.google.common.primitives.Longs;
import io.epochlog.core.runtime.ScheduledTask;
import io.epochlog.rpc.Endpoint;
import io.epochlog.rpc.Reply;
import io.epochlog.rpc.RequestHandler;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.Response;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.sql.Connection;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** An endpoint on a {@link FakeNetwork}. Payloads are copied, so nodes share no buffer. */
final class FakeEndpoint implements Endpoint {
  private static final byte[] NO_BYTES = new byte[0];

  private final FakeNode node;
  private final FakeNetwork network;
  private final FakeLoop loop;
  private final Map<String, FakeNetwork.Connection> connectionsByAddress = new HashMap<>();
  private final Set<Call> servedCalls = new LinkedHashSet<>();
  private @Nullable RequestHandler handler;
  private boolean stopped;

  FakeEndpoint(FakeNode node) {
    this.node = node;
    this.network = node.getCluster().getNetwork();
    this.loop = new FakeLoop(node);
  }

  @Override
  public FakeLoop getLoop() {
    return loop;
  }

  @Override
  public ByteBufAllocator getAllocator() {
    return node.createAllocator();
  }

  @Override
  public CompletableFuture<Reply> call(
      String address, Request request, ByteBuf payload, Duration timeout) {
    return startCall(address, request, payload, timeout).result;
  }

  @Override
  public CompletableFuture<Reply> callUntilLost(
      String address, Request request, Duration lossTimeout, Duration timeout) {
    Call call = startCall(address, request, Unpooled.EMPTY_BUFFER, timeout);
    call.scheduleLossCheck(lossTimeout);
    return call.result;
  }

  private Call startCall(String address, Request request, ByteBuf payload, Duration timeout) {
    if (node.getCluster().getCurrentTask() != null) {
      throw new IllegalStateException(
          "Endpoint.call was invoked on an executor; expected the loop");
    }
    Call call = new Call(address, request, timeout);
    call.sendRequest(takeBytes(payload));
    return call;
  }

  /** Has no effect, because a fake connection needs no handshake. */
  @Override
  public void connect(String address) {}

  /** Keepalives are not simulated as messages, so a peer is silent if it is frozen or cut off. */
  @Override
  public long getSilenceNanos(String address) {
    FakeEndpoint server = network.findListener(address);
    return server == null
        ? 0
        : Longs.max(
            server.node.getFrozenNanos(),
            network.getSegmentEndNanos(node.getName(), server.node.getName()),
            network.getSegmentEndNanos(server.node.getName(), node.getName()));
  }

  @Override
  public void listen(String address, RequestHandler requestHandler) {
    handler = requestHandler;
    network.bindAddress(address, this);
  }

  @Override
  public void close() {
    stopEndpoint(true);
  }

  void stopEndpoint(boolean resetConnections) {
    stopped = true;
    loop.stopLoop();
    if (resetConnections) {
      List.copyOf(servedCalls).forEach(call -> call.refuseCall(this));
    }
    servedCalls.clear();
  }

  private static byte[] takeBytes(ByteBuf payload) {
    byte[] bytes = payload.isReadable() ? ByteBufUtil.getBytes(payload) : NO_BYTES;
    payload.release();
    return bytes;
  }

  private ByteBuf createPayload(byte[] bytes) {
    return bytes.length == 0
        ? Unpooled.EMPTY_BUFFER
        : getAllocator().buffer(bytes.length).writeBytes(bytes);
  }

  private final class Call {
    private final String address;
    private final Request request;
    private final FakeNetwork.Connection connection;
    private final CompletableFuture<Reply> result = new CompletableFuture<>();
    private final ScheduledTask timer;
    private @Nullable FakeEndpoint receiver;
    private boolean dropped;

    Call(String address, Request request, Duration timeout) {
      this.address = address;
      this.request = request;
      connection = connectionsByAddress.computeIfAbsent(address, key -> network.new Connection());
      timer = loop.schedule(timeout, () -> failCall(ErrorCode.TIMEOUT, "no reply from " + address));
    }

    void scheduleLossCheck(Duration lossTimeout) {
      loop.schedule(
          lossTimeout,
          () -> {
            if (dropped || (receiver != null && receiver.stopped)) {
              failCall(ErrorCode.TIMEOUT, "no reply from " + address);
            } else if (!result.isDone()) {
              scheduleLossCheck(lossTimeout);
            }
          });
    }

    void sendRequest(byte[] bytes) {
      FakeEndpoint server = network.findListener(address);
      receiver = server;
      if (server == null) {
        loop.execute(() -> failCall(ErrorCode.UNAVAILABLE, "nothing listens on " + address));
      } else if (server.stopped) {
        refuseCall(server);
      } else {
        server.servedCalls.add(this);
        result.whenComplete((reply, failure) -> server.servedCalls.remove(this));
        dropped |=
            !connection.queueMessage(
                new FakeNetwork.Message(
                    node.getName(),
                    server.node.getName(),
                    request,
                    false,
                    (long) request.getSerializedSize() + bytes.length),
                server.loop,
                () -> serveRequest(server, bytes));
      }
    }

    void refuseCall(FakeEndpoint server) {
      RpcException failure =
          new RpcException(ErrorCode.UNAVAILABLE, "the connection to " + address + " is closed");
      sendResponse(server, Response.newBuilder().setError(failure.getError()).build(), NO_BYTES);
    }

    private void serveRequest(FakeEndpoint server, byte[] bytes) {
      if (request.hasWarmUp()) {
        sendResponse(server, Response.getDefaultInstance(), NO_BYTES);
        return;
      }
      long arrivalNanos = network.getNanoTime();
      CompletableFuture<Reply> reply;
      try {
        reply =
            Objects.requireNonNull(server.handler)
                .handleRequest(request, server.createPayload(bytes));
      } catch (RpcException failure) {
        reply = CompletableFuture.failedFuture(failure);
      }
      reply.whenComplete(
          (value, failure) -> {
            Response response =
                network.notifyObserver(server.node, request, arrivalNanos, value, failure);
            sendResponse(server, response, failure == null ? takeBytes(value.payload()) : NO_BYTES);
          });
    }

    private void sendResponse(FakeEndpoint server, Response response, byte[] bytes) {
      dropped |=
          !connection.queueMessage(
              new FakeNetwork.Message(
                  server.node.getName(),
                  node.getName(),
                  request,
                  true,
                  (long) response.getSerializedSize() + bytes.length),
              loop,
              () -> completeCall(response, bytes));
    }

    private void completeCall(Response response, byte[] bytes) {
      timer.cancel();
      if (response.hasError()) {
        result.completeExceptionally(new RpcException(response.getError()));
      } else if (!result.isDone()) {
        result.complete(new Reply(response, createPayload(bytes)));
      }
    }

    private void failCall(ErrorCode code, String message) {
      timer.cancel();
      result.completeExceptionally(new RpcException(code, message));
    }
  }
}
