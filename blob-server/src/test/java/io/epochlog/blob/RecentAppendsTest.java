package io.epochlog.blob;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.blob.disk.BlobFiles.Extent;
import io.epochlog.core.id.BlobId;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecentAppendsTest {
  /** The appends of three replicas wrap the ring many times, and some exceed it. */
  @ParameterizedTest
  @ValueSource(ints = {0, 5000, 600_000})
  void returnsTheAppendedBytesOrNothing(int capacityBytes) {
    Random random = new Random(capacityBytes);
    RecentAppends appends = new RecentAppends(capacityBytes);
    List<LocalReplica> replicas =
        IntStream.range(0, 3)
            .mapToObj(id -> new LocalReplica(new BlobId(id + 1), 0, true))
            .toList();
    List<ByteBuf> contents = replicas.stream().map(_ -> Unpooled.buffer()).toList();
    int olderHitCount = 0;
    for (int step = 0; step < 1000; step++) {
      int index = random.nextInt(3);
      ByteBuf content = contents.get(index);
      byte[] bytes = new byte[1 + random.nextInt(2 + (capacityBytes >> random.nextInt(10)))];
      random.nextBytes(bytes);
      int offset = content.writerIndex();
      content.writeBytes(bytes);
      appends.addAppend(replicas.get(index), offset, Unpooled.wrappedBuffer(bytes));

      int start = Math.max(0, offset - random.nextInt(1 + capacityBytes / 2));
      for (Extent extent :
          List.of(
              new Extent(offset, bytes.length), new Extent(start, content.writerIndex() - start))) {
        Optional<List<RecentAppends.Slice>> slices =
            appends.findSlices(replicas.get(index), List.of(extent));
        if (slices.isPresent()) {
          ByteBuf actual = Unpooled.buffer();
          appends.copySlices(slices.get(), actual);
          assertThat(actual.equals(content.slice((int) extent.offset(), extent.length())))
              .as("%s at step %d", extent, step)
              .isTrue();
          olderHitCount += extent.offset() < offset ? 1 : 0;
        } else if (extent.offset() == offset) {
          assertThat(bytes.length).isGreaterThan(capacityBytes / 2);
        }
      }
    }
    assertThat(olderHitCount > 0).isEqualTo(capacityBytes > 0);
  }
}
