package io.epochlog.rpc.netty;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;

/** Makes a plaintext socket read large bodies straight into their final buffer. */
final class DirectReadAllocator extends DefaultMaxMessagesRecvByteBufAllocator {
  private static final int HEADER_READ_BYTES = 16 * 1024;

  private final MessageDecoder decoder;

  DirectReadAllocator(MessageDecoder decoder) {
    this.decoder = decoder;
  }

  @Override
  public ExtendedHandle newHandle() {
    return new MaxMessageHandle() {
      @Override
      public int guess() {
        return HEADER_READ_BYTES;
      }

      @Override
      public ByteBuf allocate(ByteBufAllocator allocator) {
        ByteBuf target = decoder.createReadTarget();
        return target != null ? target : super.allocate(allocator);
      }
    };
  }
}
