package io.epochlog.fake;

import io.netty.buffer.AbstractByteBufAllocator;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.UnpooledHeapByteBuf;
import java.util.Arrays;

/**
 * Allocates heap buffers and counts those that are live. A released buffer is overwritten, so that
 * a view that outlives it fails its checksum.
 */
final class CountingAllocator extends AbstractByteBufAllocator {
  private static final byte RELEASED_FILL = (byte) 0xDD;

  private int liveBufferCount;
  private long liveBytes;

  int getLiveBufferCount() {
    return liveBufferCount;
  }

  long getLiveBytes() {
    return liveBytes;
  }

  @Override
  public boolean isDirectBufferPooled() {
    return false;
  }

  @Override
  protected ByteBuf newHeapBuffer(int initialCapacity, int maxCapacity) {
    liveBufferCount++;
    liveBytes += initialCapacity;
    return new UnpooledHeapByteBuf(this, initialCapacity, maxCapacity) {
      @Override
      protected void freeArray(byte[] array) {
        Arrays.fill(array, RELEASED_FILL);
      }

      @Override
      protected void deallocate() {
        liveBufferCount--;
        liveBytes -= initialCapacity;
        super.deallocate();
      }
    };
  }

  @Override
  protected ByteBuf newDirectBuffer(int initialCapacity, int maxCapacity) {
    return newHeapBuffer(initialCapacity, maxCapacity);
  }
}
