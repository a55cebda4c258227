package io.epochlog.blob;

import static io.epochlog.blob.TestCluster.assertFailure;
import static io.epochlog.blob.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.blob.disk.FileBlobDisk;
import io.epochlog.core.id.NodeId;
import io.epochlog.core.storage.DataDirectory;
import io.epochlog.rpc.Reply;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.Replica;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.RunLeases;
import io.epochlog.rpc.proto.RunRange;
import io.epochlog.rpc.proto.RunRequest;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RunCacheTest {
  private static final int CAPACITY_BYTES = 100_000;

  @TempDir private Path path;
  @AutoClose private final TestCluster cluster = new TestCluster();
  @AutoClose private DataDirectory directory;
  private final byte[] content = new byte[15_000];
  private Replica node;

  @BeforeEach
  void openDirectory() throws IOException {
    new Random(1).nextBytes(content);
    directory = DataDirectory.open(path, "test", new NodeId("blob"));
    startServer();
  }

  @Test
  void servesAppendedBytesAlsoAfterARestart() throws IOException {
    appendBytes(7, 0).join();
    appendBytes(7, content.length).join();
    startServer();

    ByteBuf bytes = readBytes(7, content.length - 10, 30).join().payload();

    assertThat(ByteBufUtil.getBytes(bytes))
        .startsWith(Arrays.copyOfRange(content, content.length - 10, content.length))
        .endsWith(Arrays.copyOf(content, 20));
    bytes.release();
    assertFailure(readBytes(7, content.length, content.length + 1), ErrorCode.NOT_FOUND);
    assertFailure(appendBytes(7, content.length), ErrorCode.FAILED_PRECONDITION);
    assertFailure(appendBytes(8, 1), ErrorCode.FAILED_PRECONDITION);
  }

  @Test
  void deletesARunOnRequest() {
    appendBytes(1, 0).join();
    appendBytes(2, 0).join();

    assertThat(renewRuns(RunLeases.newBuilder().addDeletedRunIds(1))).containsExactly(2L);

    waitUntil(() -> Files.notExists(path.resolve("runs/1.blob")));
  }

  @Test
  void refusesARunRatherThanEvictAnother() {
    appendBytes(1, 0).join();
    appendBytes(2, 0).join();

    assertFailure(appendBytes(3, 0), ErrorCode.DISK_FULL);

    assertThat(renewRuns(RunLeases.newBuilder())).containsExactly(1L, 2L);
  }

  @Test
  void givesItsWholeCapacityToBlobs() {
    appendBytes(1, 0).join();
    appendBytes(2, 0).join();

    cluster.appendFrames(node, TestBlob.create(1, 95, 1000), 0, 95).join();

    waitUntil(() -> renewRuns(RunLeases.newBuilder()).isEmpty());
  }

  private void startServer() throws IOException {
    node =
        cluster.startServer(
            new FileBlobDisk(directory, true),
            TestCluster.OPTIONS.withCapacityBytes(CAPACITY_BYTES));
  }

  private CompletableFuture<Reply> appendBytes(long runId, long offset) {
    return sendRequest(
        RunRequest.newBuilder().setRunId(runId).setAppendOffset(offset),
        Unpooled.wrappedBuffer(content));
  }

  private CompletableFuture<Reply> readBytes(long runId, long offset, long length) {
    return sendRequest(
        RunRequest.newBuilder()
            .setRunId(runId)
            .setRead(RunRange.newBuilder().setOffset(offset).setLength(length)),
        Unpooled.EMPTY_BUFFER);
  }

  private List<Long> renewRuns(RunLeases.Builder leases) {
    leases.addAllRenewedRunIds(List.of(1L, 2L, 3L));
    return sendRequest(RunRequest.newBuilder().setLeases(leases), Unpooled.EMPTY_BUFFER)
        .join()
        .response()
        .getAccessRun()
        .getPresentRunIdsList();
  }

  private CompletableFuture<Reply> sendRequest(RunRequest.Builder run, ByteBuf payload) {
    Request request = Request.newBuilder().setAccessRun(run).build();
    return cluster.callOnLoop(
        () -> cluster.endpoint.call(node.getAddress(), request, payload, TestCluster.TIMEOUT));
  }
}
