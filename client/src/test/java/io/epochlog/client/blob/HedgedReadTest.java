package io.epochlog.client.blob;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.core.frame.FrameType;
import io.epochlog.core.frame.Frames;
import io.epochlog.core.id.BlobId;
import io.epochlog.fake.FakeCluster;
import io.epochlog.fake.FakeNode;
import io.epochlog.rpc.Reply;
import io.epochlog.rpc.proto.ReadPriority;
import io.epochlog.rpc.proto.Replica;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.Response;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads from three replicas in simulated time. */
class HedgedReadTest {
  private final FakeCluster cluster = new FakeCluster(1);
  private final BlobClient client =
      new BlobClient(cluster.createNode("worker").createEndpoint("reader"));
  private final ByteBuffer frame = Frames.createFrame(FrameType.BLOCK, ByteBuffer.allocate(100));
  private final List<FakeNode> nodes = new ArrayList<>();
  private final List<Replica> replicas = new ArrayList<>();
  private Duration serviceTime = Duration.ofMillis(1);
  private int requestCount;

  HedgedReadTest() {
    for (int index = 0; index < 3; index++) {
      String name = "blob-" + index;
      FakeNode node = cluster.createNode(name);
      node.createEndpoint("server").listen(name + ":1", (request, payload) -> answerRead(request));
      nodes.add(node);
      replicas.add(
          Replica.newBuilder()
              .setNodeId(name)
              .setAddress(name + ":1")
              .setFailureDomain(name)
              .build());
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void delaysATailReadByTensOfMillisecondsWhileReplicasAreFrozen(int frozenCount) {
    measureReads(20, ReadPriority.TAIL);
    nodes.subList(0, frozenCount).forEach(FakeNode::freeze);
    assertThat(measureReads(20, ReadPriority.TAIL))
        .isBetween(Duration.ofMillis(10), Duration.ofMillis(15L * frozenCount));
    assertThat(measureReads(20, ReadPriority.TAIL)).isLessThan(Duration.ofMillis(5));
  }

  @Test
  void sendsNoTailReadToADegradedReplicaWhileAnotherAnswers() {
    replicas.set(0, replicas.get(0).toBuilder().setDegraded(true).build());
    nodes.get(0).freeze();
    assertThat(measureReads(100, ReadPriority.TAIL)).isLessThan(Duration.ofMillis(5));
  }

  @Test
  void sendsEachReadOnceWhileAllReplicasAreFast() {
    measureReads(100, ReadPriority.TAIL);
    assertThat(requestCount).isEqualTo(100);
  }

  @Test
  void addsATenthOfTheTailReadsWhileAllReplicasAreSlow() {
    serviceTime = Duration.ofMillis(300);
    measureReads(100, ReadPriority.TAIL);
    requestCount = 0;
    measureReads(100, ReadPriority.TAIL);
    assertThat(requestCount).isBetween(101, 111);
  }

  @Test
  void sendsEachHistoricalReadOnceWhileAllReplicasAreSlow() {
    serviceTime = Duration.ofMillis(300);
    measureReads(20, ReadPriority.HISTORICAL);
    assertThat(requestCount).isEqualTo(20);
  }

  private CompletableFuture<Reply> answerRead(Request request) {
    if (request.getReadBlob().getOffsetsCount() == 0) {
      return CompletableFuture.completedFuture(new Reply(Response.getDefaultInstance()));
    }
    requestCount++;
    CompletableFuture<Reply> reply = new CompletableFuture<>();
    cluster.schedule(
        serviceTime,
        () ->
            reply.complete(
                new Reply(Response.getDefaultInstance(), Unpooled.wrappedBuffer(frame))));
    return reply;
  }

  /** Returns the longest of {@code readCount} consecutive reads. */
  private Duration measureReads(int readCount, ReadPriority priority) {
    long maxNanos = 0;
    for (int index = 0; index < readCount; index++) {
      long startNanos = cluster.getNanoTime();
      CompletableFuture<ByteBuf> read =
          client.readFrames(
              new BlobId(1), replicas, List.of(new FrameRange(0, frame.limit())), priority);
      assertThat(cluster.runUntil(read::isDone, Duration.ofSeconds(1))).isTrue();
      read.join().release();
      maxNanos = Math.max(maxNanos, cluster.getNanoTime() - startNanos);
    }
    return Duration.ofNanos(maxNanos);
  }
}
