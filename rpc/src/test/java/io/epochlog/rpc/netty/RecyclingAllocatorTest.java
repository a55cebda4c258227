package io.epochlog.rpc.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.core.id.NodeId;
import io.epochlog.rpc.Endpoint;
import io.epochlog.rpc.config.ClusterConfig;
import io.epochlog.rpc.config.CoordinatorAddress;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RecyclingAllocatorTest {
  private static final int MEBIBYTE = 1 << 20;

  private final RecyclingAllocator allocator = new RecyclingAllocator(4 * MEBIBYTE);

  @Test
  void reusesMemoryForABufferOfSimilarSize() {
    allocateBuffer(MEBIBYTE).writeLong(7).release();

    ByteBuf buffer = allocateBuffer(MEBIBYTE - 1000);

    assertThat(buffer.capacity()).isEqualTo(MEBIBYTE - 1000);
    assertThat(buffer.readableBytes()).isZero();
    assertThat(allocator.getRegionBytes()).isEqualTo(MEBIBYTE);
    buffer.release();
  }

  @Test
  void doesNotReuseMemoryWhileASliceIsRetained() {
    ByteBuf first = allocateBuffer(MEBIBYTE).writeLong(7);
    ByteBuf slice = first.retainedSlice();
    first.release();

    allocateBuffer(MEBIBYTE).writeLong(8).release();

    assertThat(slice.getLong(0)).isEqualTo(7);
    slice.release();
  }

  @Test
  void freesIdleMemoryAboveTheLimit() {
    List<ByteBuf> buffers = new ArrayList<>();
    for (int index = 0; index < 10; index++) {
      buffers.add(allocateBuffer(MEBIBYTE));
    }
    buffers.forEach(ByteBuf::release);
    assertThat(allocator.getRegionBytes()).isEqualTo(4 * MEBIBYTE);

    ByteBuf large = allocateBuffer(8 * MEBIBYTE);
    assertThat(allocator.getRegionBytes()).isEqualTo(8 * MEBIBYTE);
    large.release();
    assertThat(allocator.getRegionBytes()).isZero();
  }

  private ByteBuf allocateBuffer(int byteCount) {
    return allocator.buffer(byteCount, byteCount);
  }

  @Test
  void closedEndpointRetainsNoRegion() {
    try (NettyRuntime runtime =
        new NettyRuntime(
            new ClusterConfig(
                "test",
                List.of(new CoordinatorAddress(new NodeId("unused"), "127.0.0.1:1")),
                null))) {
      Endpoint endpoint = runtime.createEndpoint("writer");
      RecyclingAllocator ofEndpoint = (RecyclingAllocator) endpoint.getAllocator();
      ByteBuf late = ofEndpoint.directBuffer(MEBIBYTE, MEBIBYTE);
      ofEndpoint.directBuffer(MEBIBYTE, MEBIBYTE).release();

      endpoint.close();
      late.release();

      assertThat(ofEndpoint.getRegionBytes()).isZero();
    }
  }
}
