package io.epochlog.blob;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.epochlog.blob.disk.BlobDisk;
import io.epochlog.client.blob.BlobClient;
import io.epochlog.client.blob.FrameRange;
import io.epochlog.core.id.BlobId;
import io.epochlog.core.id.NodeId;
import io.epochlog.rpc.Endpoint;
import io.epochlog.rpc.NodeRuntime;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.config.ClusterConfig;
import io.epochlog.rpc.config.CoordinatorAddress;
import io.epochlog.rpc.config.LocalPorts;
import io.epochlog.rpc.config.NodeConfig;
import io.epochlog.rpc.netty.NettyRuntime;
import io.epochlog.rpc.proto.BlobHeartbeatResponse;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.ReadPriority;
import io.epochlog.rpc.proto.RepairTask;
import io.epochlog.rpc.proto.Replica;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.awaitility.Awaitility;

/** Blob servers, a fake coordinator and a client, on loopback sockets. */
final class TestCluster implements AutoCloseable {
  static final Duration TIMEOUT = Duration.ofSeconds(30);
  static final BlobServerOptions OPTIONS = createOptions(TIMEOUT, Duration.ofDays(1));

  final FakeCoordinator coordinator = new FakeCoordinator();
  final ClusterConfig config;
  final NodeRuntime runtime;
  final Endpoint endpoint;
  final BlobClient client;
  private int nodeCount;

  TestCluster() {
    String address = LocalPorts.findFreeAddress();
    config =
        new ClusterConfig(
            "test", List.of(new CoordinatorAddress(new NodeId("coordinator-0"), address)), null);
    runtime = new NettyRuntime(config);
    runtime.createEndpoint("coordinator").listen(address, coordinator);
    endpoint = runtime.createEndpoint("client");
    client = new BlobClient(endpoint);
  }

  static BlobServerOptions createOptions(Duration idleTimeout, Duration scrubPause) {
    return new BlobServerOptions(
        Long.MAX_VALUE,
        1 << 20,
        new BlobServerOptions.Appends(4, 1 << 20, idleTimeout, TIMEOUT),
        new BlobServerOptions.Reads(2, 4, 1, 16, TIMEOUT, 1 << 20, 8 << 10),
        new BlobServerOptions.Maintenance(Duration.ofMillis(10), 2, 2500, 1 << 30, scrubPause));
  }

  static void waitUntil(Callable<Boolean> condition) {
    Awaitility.await().atMost(TIMEOUT).pollInterval(Duration.ofMillis(5)).until(condition);
  }

  /** Asserts that {@code future} fails with {@code code}, and returns the message. */
  static String assertFailure(CompletableFuture<?> future, ErrorCode code) {
    Throwable failure = catchThrowable(future::join);
    assertThat(failure).as("failure with code %s", code).isNotNull();
    RpcException error = RpcException.convertFailure(failure);
    assertThat(error.getCode()).as(error.getMessage()).isEqualTo(code);
    return error.getMessage();
  }

  Replica createReplica() {
    return Replica.newBuilder()
        .setNodeId("blob-" + nodeCount++)
        .setAddress(LocalPorts.findFreeAddress())
        .build();
  }

  NodeConfig createNodeConfig(Replica node, Path dataDirectory) {
    String name = node.getNodeId();
    return new NodeConfig(
        new NodeId(name), name, node.getAddress(), node.getAddress(), dataDirectory, null, config);
  }

  Replica startServer(BlobDisk disk, BlobServerOptions options) {
    Replica node = createReplica();
    try {
      BlobServer.start(runtime, createNodeConfig(node, Path.of("unused")), disk, options);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    return node;
  }

  Replica startServer(FakeBlobDisk disk, TestBlob... storedBlobs) {
    for (TestBlob blob : storedBlobs) {
      disk.putBlob(blob.id(), blob.content());
    }
    return startServer(disk, OPTIONS);
  }

  <T> CompletableFuture<T> callOnLoop(Supplier<CompletableFuture<T>> call) {
    return CompletableFuture.supplyAsync(call, endpoint.getLoop()).thenCompose(result -> result);
  }

  CompletableFuture<Void> appendBytes(Replica node, long id, long offset, byte[] bytes) {
    return appendBytes(node, id, /* writerToken= */ 1, offset, bytes);
  }

  CompletableFuture<Void> appendBytes(
      Replica node, long id, long writerToken, long offset, byte[] bytes) {
    ByteBuf frames = Unpooled.wrappedBuffer(bytes);
    return callOnLoop(
        () ->
            client
                .appendFrames(node, new BlobId(id), writerToken, offset, frames, TIMEOUT)
                .thenAccept(diskTime -> {}));
  }

  CompletableFuture<Void> appendFrames(Replica node, TestBlob blob, int startIndex, int endIndex) {
    return appendBytes(
        node, blob.id(), blob.getOffset(startIndex), blob.copyFrames(startIndex, endIndex));
  }

  CompletableFuture<byte[]> readFrames(
      long id, List<FrameRange> ranges, ReadPriority priority, Replica... nodes) {
    return callOnLoop(() -> client.readFrames(new BlobId(id), List.of(nodes), ranges, priority))
        .thenApply(
            bytes -> {
              byte[] content = ByteBufUtil.getBytes(bytes);
              bytes.release();
              return content;
            });
  }

  CompletableFuture<byte[]> readBlob(TestBlob blob, Replica... nodes) {
    return readFrames(blob.id(), blob.frames(), ReadPriority.TAIL, nodes);
  }

  /** Returns once {@code node} has received every earlier request, by a probe behind them. */
  void waitForDelivery(Replica node) {
    readFrames(0, List.of(), ReadPriority.TAIL, node).join();
  }

  void waitForLength(Replica node, long id, long length) {
    waitUntil(() -> Long.valueOf(length).equals(coordinator.getLengths(node).get(id)));
  }

  /** Returns once {@code node} has handled several more heartbeat replies. */
  void waitForHeartbeats(Replica node) {
    long number = coordinator.getLastHeartbeat(node).getHeartbeatNumber();
    waitUntil(() -> coordinator.getLastHeartbeat(node).getHeartbeatNumber() > number + 3);
  }

  void commandDeletion(Replica node, long id) {
    coordinator.setCommands(node, BlobHeartbeatResponse.newBuilder().addDeleteBlobIds(id));
  }

  void commandRepair(Replica node, TestBlob blob, Replica... sources) {
    RepairTask.Builder task =
        RepairTask.newBuilder()
            .setBlobId(blob.id())
            .setLength(blob.content().length)
            .addAllSources(List.of(sources));
    coordinator.setCommands(node, BlobHeartbeatResponse.newBuilder().addRepairs(task));
  }

  @Override
  public void close() {
    runtime.close();
  }
}
