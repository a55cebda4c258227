package io.epochlog.rpc;

import io.epochlog.rpc.proto.Request;
import io.netty.buffer.ByteBuf;
import java.util.concurrent.CompletableFuture;

/** Serves the requests of an {@link Endpoint}, on its loop. */
@FunctionalInterface
public interface RequestHandler {
  /**
   * Handles a request that the transport has already authorized.
   *
   * @param payload bytes that followed the request; the handler releases them
   * @return the reply, completed on the loop. An {@link RpcException}, thrown or as the future's
   *     failure, reaches the caller with its code and message.
   */
  CompletableFuture<Reply> handleRequest(Request request, ByteBuf payload);
}
