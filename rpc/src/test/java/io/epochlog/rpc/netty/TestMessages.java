package io.epochlog.rpc.netty;

import io.epochlog.rpc.proto.AppendBlobRequest;
import io.epochlog.rpc.proto.Request;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.Random;

/** Requests and payloads with reproducible contents. */
final class TestMessages {
  static final int MEBIBYTE = 1 << 20;
  static final Request APPEND = createAppend(0);

  private TestMessages() {}

  static Request createAppend(long offset) {
    return Request.newBuilder()
        .setAppendBlob(AppendBlobRequest.newBuilder().setOffset(offset))
        .build();
  }

  static ByteBuf createPayload(int size) {
    return Unpooled.wrappedBuffer(createBytes(size));
  }

  static byte[] createBytes(int size) {
    byte[] bytes = new byte[size];
    new Random(size).nextBytes(bytes);
    return bytes;
  }
}
