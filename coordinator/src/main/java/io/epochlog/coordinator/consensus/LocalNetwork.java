package io.epochlog.coordinator.consensus;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.epochlog.core.runtime.EventLoop;
import io.epochlog.core.runtime.TaskExecutor;
import io.epochlog.rpc.Endpoint;
import io.epochlog.rpc.NodeRuntime;
import io.epochlog.rpc.Reply;
import io.epochlog.rpc.RequestHandler;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.Response;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/**
 * Every endpoint of a warm-up. It serializes each call and passes it to its handler, on one loop.
 */
public record LocalNetwork(
    NodeRuntime runtime, EventLoop loop, Map<String, RequestHandler> handlers)
    implements NodeRuntime, Endpoint {
  @Override
  public CompletableFuture<Reply> call(
      String address, Request request, ByteBuf payload, Duration timeout) {
    return CompletableFuture.supplyAsync(() -> Objects.requireNonNull(handlers.get(address)), loop)
        .thenCompose(
            handler -> handler.handleRequest(copyMessage(request, Request.parser()), payload))
        .thenApplyAsync(
            reply -> new Reply(copyMessage(reply.response(), Response.parser()), reply.payload()),
            loop);
  }

  private static <T extends MessageLite> T copyMessage(T message, Parser<T> parser) {
    try {
      return parser.parseFrom(message.toByteArray());
    } catch (InvalidProtocolBufferException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  @Override
  public void listen(String address, RequestHandler handler) {
    handlers.put(address, handler);
  }

  @Override
  public EventLoop getLoop() {
    return loop;
  }

  @Override
  public ByteBufAllocator getAllocator() {
    return createAllocator();
  }

  @Override
  public void connect(String address) {}

  @Override
  public long getSilenceNanos(String address) {
    return 0;
  }

  @Override
  public Endpoint createEndpoint(String name) {
    return this;
  }

  @Override
  public TaskExecutor createExecutor(String name, int threadCount) {
    return runtime.createExecutor(name, threadCount);
  }

  @Override
  public RandomGenerator createRandom() {
    return runtime.createRandom();
  }

  @Override
  public ByteBufAllocator createAllocator() {
    return runtime.createAllocator();
  }

  @Override
  public int getProcessorCount() {
    return runtime.getProcessorCount();
  }

  @Override
  public void close() {}
}
