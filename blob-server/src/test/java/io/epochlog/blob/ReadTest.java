package io.epochlog.blob;

import static io.epochlog.blob.TestCluster.assertFailure;
import static io.epochlog.blob.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.client.blob.BlobClient;
import io.epochlog.client.blob.FrameRange;
import io.epochlog.rpc.Endpoint;
import io.epochlog.rpc.Reply;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.ReadPriority;
import io.epochlog.rpc.proto.Replica;
import io.epochlog.rpc.proto.Response;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class ReadTest {
  @AutoClose private final TestCluster cluster = new TestCluster();
  private final FakeBlobDisk disk = new FakeBlobDisk();
  private final FakeBlobDisk otherDisk = new FakeBlobDisk();
  private final TestBlob blob = TestBlob.create(1, 10, 1000);

  @Test
  void returnsRangesInRequestOrder() {
    List<FrameRange> frames = blob.frames();
    List<FrameRange> ranges = List.of(frames.get(7), frames.get(1), frames.get(2));
    byte[] bytes =
        cluster.readFrames(1, ranges, ReadPriority.TAIL, cluster.startServer(disk, blob)).join();

    assertThat(bytes).startsWith(blob.copyFrames(7, 8)).endsWith(blob.copyFrames(1, 3));
  }

  @Test
  void servesOnlyTailReadsOfTheLastAppendsFromMemory() {
    Replica node = cluster.startServer(disk);
    for (int index = 0; index < 10; index++) {
      cluster.appendFrames(node, blob, index, index + 1).join();
    }
    List<FrameRange> lastFrames = blob.frames().subList(6, 10);

    assertThat(cluster.readFrames(1, lastFrames, ReadPriority.TAIL, node).join())
        .isEqualTo(blob.copyFrames(6, 10));
    assertThat(disk.listOperations("read")).isEmpty();
    assertThat(cluster.readFrames(1, lastFrames, ReadPriority.HISTORICAL, node).join())
        .isEqualTo(blob.copyFrames(6, 10));
    assertThat(disk.listOperations("read")).hasSize(1);
    assertThat(cluster.readFrames(1, blob.frames(), ReadPriority.TAIL, node).join())
        .isEqualTo(blob.content());
    assertThat(disk.listOperations("read")).hasSize(2);
  }

  @Test
  void dividesRangesThatExceedTheLimitOfOneRead() {
    TestBlob large = TestBlob.create(1, (BlobClient.MAX_READ_BYTES >> 20) + 1, 1 << 20);

    byte[] bytes = cluster.readBlob(large, cluster.startServer(disk, large)).join();

    assertThat(Arrays.mismatch(bytes, large.content())).isEqualTo(-1);
  }

  @Test
  void distinguishesMissingEmptyAndShortReplicas() {
    Replica missing = cluster.startServer(new FakeBlobDisk());
    disk.putBlob(1, new byte[0]);
    Replica empty = cluster.startServer(disk);
    otherDisk.putBlob(1, blob.copyFrames(0, 9));
    Replica truncated = cluster.startServer(otherDisk);

    assertFailure(cluster.readBlob(blob, missing), ErrorCode.NOT_FOUND);
    assertThat(
            assertFailure(
                cluster.readBlob(blob, missing, empty, truncated), ErrorCode.FAILED_PRECONDITION))
        .contains("blob 1", "blob-0: NOT_FOUND", "it has 0 bytes", "it has 9108 bytes");
    Replica intact = cluster.startServer(new FakeBlobDisk(), blob);
    for (int attempt = 0; attempt < 4; attempt++) {
      assertThat(cluster.readBlob(blob, missing, empty, truncated, intact).join())
          .isEqualTo(blob.content());
    }
  }

  @Test
  void refusesInvalidRanges() {
    Replica node = cluster.startServer(disk, blob);
    for (FrameRange range :
        List.of(
            new FrameRange(-1, 10),
            new FrameRange(5, -1),
            new FrameRange(Long.MAX_VALUE, 10),
            new FrameRange(0, BlobClient.MAX_READ_BYTES + 1))) {
      assertFailure(
          cluster.readFrames(1, List.of(range), ReadPriority.TAIL, node),
          ErrorCode.INVALID_ARGUMENT);
    }
  }

  @Test
  void combinesReplicasThatAreDamagedInDifferentFrames() {
    Replica first = cluster.startServer(disk, blob);
    Replica second = cluster.startServer(otherDisk, blob);
    disk.flipBit(1, blob.getOffset(3) + 100);
    otherDisk.flipBit(1, blob.getOffset(4) + 5);

    assertThat(cluster.readBlob(blob, first, second).join()).isEqualTo(blob.content());
    cluster.waitForLength(first, 1, blob.getOffset(3));
    cluster.waitForLength(second, 1, blob.getOffset(4));
  }

  @Test
  void rejectsIntactFrameWithUnexpectedChecksum() {
    disk.putBlob(1, TestBlob.create(2, 10, 1000).content());
    assertThat(
            assertFailure(
                cluster.readBlob(blob, cluster.startServer(disk)), ErrorCode.DATA_CORRUPT))
        .contains("expected one frame with checksum");
  }

  @Test
  void readsFromFrozenNodeOnlyOnceAndUsesItAfterItReturns() {
    AtomicInteger readCount = new AtomicInteger();
    CompletableFuture<Reply> resumption = new CompletableFuture<>();
    Replica frozen = startSilentNode(readCount, resumption).build();
    Replica healthy = cluster.startServer(disk, blob);
    for (int attempt = 0; attempt < 20 || readCount.get() == 0; attempt++) {
      assertThat(readHistory(frozen, healthy).join()).isEqualTo(blob.content());
    }
    assertThat(readCount).hasValue(1);

    resumption.complete(new Reply(Response.getDefaultInstance()));
    waitUntil(() -> readHistory(frozen, healthy).join() != null && readCount.get() > 1);
  }

  @Test
  void waitsForOnlyTwoNodesOfLostZoneAndForNoDegradedReplica() {
    Replica healthy = cluster.startServer(disk, blob).toBuilder().setFailureDomain("b").build();
    AtomicInteger readCount = new AtomicInteger();
    Replica degraded =
        startSilentNode(readCount, new CompletableFuture<>()).setDegraded(true).build();
    for (int attempt = 0; attempt < 10; attempt++) {
      readHistory(degraded, healthy).join();
    }
    assertThat(readCount).hasValue(0);

    for (int node = 0; node < 6; node++) {
      Replica lost =
          startSilentNode(readCount, new CompletableFuture<>()).setFailureDomain("a").build();
      for (int attempt = 0; attempt < 4; attempt++) {
        assertThat(readHistory(lost, healthy).join()).isEqualTo(blob.content());
      }
    }
    assertThat(readCount).hasValue(2);
  }

  /** Unlike a tail read, this one is not hedged. */
  private CompletableFuture<byte[]> readHistory(Replica... nodes) {
    return cluster.readFrames(blob.id(), blob.frames(), ReadPriority.HISTORICAL, nodes);
  }

  private Replica.Builder startSilentNode(AtomicInteger readCount, CompletableFuture<Reply> reply) {
    Replica node = cluster.createReplica();
    cluster
        .runtime
        .createEndpoint("silent")
        .listen(
            node.getAddress(),
            (request, _) -> {
              readCount.addAndGet(request.getReadBlob().getOffsetsCount() > 0 ? 1 : 0);
              return reply;
            });
    return node.toBuilder();
  }

  @Test
  void doesNotDuplicateReadThatWaitsForBusyDisk() {
    Replica first = cluster.startServer(disk, blob);
    Replica second = cluster.startServer(otherDisk, blob);
    cluster.waitForDelivery(first);
    cluster.waitForDelivery(second);
    for (FakeBlobDisk busyDisk : List.of(disk, otherDisk)) {
      busyDisk.blockOperation("read 1").completeOnTimeout(null, 1500, TimeUnit.MILLISECONDS);
    }
    assertThat(readHistory(first, second).join()).isEqualTo(blob.content());
    assertThat(disk.listOperations("read").size() + otherDisk.listOperations("read").size())
        .isOne();
  }

  @Test
  void spreadsConcurrentReadsOverReplicasAndSkipsUnavailableOne() {
    Replica first = cluster.startServer(disk, blob);
    Replica second = cluster.startServer(otherDisk, blob);
    Endpoint stopped = cluster.runtime.createEndpoint("stopped");
    Replica unavailable = cluster.createReplica();
    stopped.listen(
        unavailable.getAddress(),
        (request, payload) -> {
          throw new RpcException(ErrorCode.UNAVAILABLE, "stopping");
        });
    List<CompletableFuture<byte[]>> reads = new ArrayList<>();
    for (int index = 0; index < 12; index++) {
      reads.add(cluster.readBlob(blob, unavailable, first, second));
    }
    reads.forEach(read -> assertThat(read.join()).isEqualTo(blob.content()));
    assertThat(disk.listOperations("read")).isNotEmpty();
    assertThat(otherDisk.listOperations("read")).isNotEmpty();
  }

  @Test
  void ordersClassesByPriorityWithShareForLowerOnes() {
    TestBlob repairBlob = TestBlob.create(2, 1, 10);
    TestBlob tailBlob = TestBlob.create(3, 1, 10);
    Replica node = cluster.startServer(disk, blob, repairBlob, tailBlob);
    CompletableFuture<Void> gate = disk.blockOperation("read 1");
    List<CompletableFuture<byte[]>> reads = new ArrayList<>();
    for (int index = 0; index < 17; index++) {
      reads.add(cluster.readFrames(1, blob.frames(), ReadPriority.HISTORICAL, node));
    }
    assertFailure(
        cluster.readFrames(1, blob.frames(), ReadPriority.HISTORICAL, node), ErrorCode.OVERLOADED);
    for (int index = 0; index < 5; index++) {
      reads.add(cluster.readFrames(2, repairBlob.frames(), ReadPriority.REPAIR, node));
    }
    cluster.readBlob(tailBlob, node).join();
    gate.complete(null);
    reads.forEach(CompletableFuture::join);

    assertThat(disk.listOperations("read").subList(2, 9))
        .containsExactly("read 2", "read 2", "read 2", "read 2", "read 1", "read 2", "read 1");
  }

  @Test
  void holdsReadsUntilMemoryIsReleasedAndExpiresThem() {
    ReadScheduler scheduler =
        new ReadScheduler(
            cluster.endpoint.getLoop(),
            new BlobServerOptions.Reads(2, 2, 1000, 10, Duration.ofMillis(100), 150, 0),
            () -> 0);
    ByteBuf unsent = scheduleRead(scheduler, ReadClass.HISTORICAL).join();

    assertFailure(scheduleRead(scheduler, ReadClass.HISTORICAL), ErrorCode.OVERLOADED);
    scheduleRead(scheduler, ReadClass.TAIL).join().release();
    unsent.release();
    scheduleRead(scheduler, ReadClass.HISTORICAL).join().release();
  }

  private CompletableFuture<ByteBuf> scheduleRead(ReadScheduler scheduler, ReadClass readClass) {
    ByteBuf bytes = Unpooled.wrappedBuffer(new byte[100]);
    return cluster.callOnLoop(
        () ->
            scheduler.scheduleRead(readClass, 100, () -> CompletableFuture.completedFuture(bytes)));
  }
}
