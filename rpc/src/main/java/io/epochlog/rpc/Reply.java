package io.epochlog.rpc;

import io.epochlog.rpc.proto.Response;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;

/** A response and the bytes that follow it. Whoever receives a reply releases its payload. */
public record Reply(Response response, ByteBuf payload) {
  /** Creates a reply without a payload. */
  public Reply(Response response) {
    this(response, Unpooled.EMPTY_BUFFER);
  }
}
