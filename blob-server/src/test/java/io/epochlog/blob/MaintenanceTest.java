package io.epochlog.blob;

import static io.epochlog.blob.TestCluster.assertFailure;
import static io.epochlog.blob.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.rpc.Reply;
import io.epochlog.rpc.proto.BlobHeartbeatResponse;
import io.epochlog.rpc.proto.CheckpointWatermark;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.ProbeBlobNodeRequest;
import io.epochlog.rpc.proto.ReadPriority;
import io.epochlog.rpc.proto.Replica;
import io.epochlog.rpc.proto.ReplicaLength;
import io.epochlog.rpc.proto.Request;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MaintenanceTest {
  @AutoClose private final TestCluster cluster = new TestCluster();
  private final FakeCoordinator coordinator = cluster.coordinator;
  private final FakeBlobDisk disk = new FakeBlobDisk();
  private final FakeBlobDisk sourceDisk = new FakeBlobDisk();
  private final TestBlob blob = TestBlob.create(1, 10, 1000);

  @Test
  void sendsChangesOnlyAndRepeatsThemUntilAcknowledged() {
    for (int id = 2; id <= 100_000; id++) {
      disk.putBlob(id, new byte[1]);
    }
    Replica node = cluster.startServer(disk);
    cluster.waitForHeartbeats(node);
    assertThat(coordinator.getLastHeartbeat(node).getReplicasList()).isEmpty();

    coordinator.setFailing(true);
    cluster.appendFrames(node, blob, 0, 10).join();
    cluster.waitForHeartbeats(node);
    assertThat(coordinator.getLastHeartbeat(node).getReplicasList()).hasSize(1);
    coordinator.setFailing(false);
    cluster.waitForLength(node, 1, blob.content().length);

    coordinator.forgetInventories();
    waitUntil(() -> coordinator.getLengths(node).size() == 100_000);
  }

  @Test
  void ignoresCommandsWithAnotherMetadataIdAfterRestart() {
    cluster.waitForHeartbeats(cluster.startServer(disk, blob));
    waitUntil(() -> disk.loadMetadataId().isPresent());
    coordinator.setMetadataId("metadata-2");
    FakeBlobDisk restartedDisk = disk.copyDurableState();
    Replica node = cluster.startServer(restartedDisk);
    cluster.commandDeletion(node, 1);
    cluster.waitForHeartbeats(node);
    assertThat(restartedDisk.listOperations("delete")).isEmpty();

    coordinator.setMetadataId("metadata-1");
    cluster.waitForLength(node, 1, -1);
    assertThat(restartedDisk.getContent(1)).isNull();
  }

  @Test
  void reportsTheLastCheckpointWatermarkAfterRestart() {
    CheckpointWatermark watermark =
        CheckpointWatermark.newBuilder().setLogId("log").setEpoch(7).build();
    coordinator.setCommands(
        cluster.startServer(disk, blob),
        BlobHeartbeatResponse.newBuilder().setCheckpointWatermark(watermark));
    waitUntil(() -> disk.loadCheckpointWatermark().isPresent());

    Replica restarted = cluster.startServer(disk.copyDurableState());
    cluster.waitForHeartbeats(restarted);

    assertThat(coordinator.getLastHeartbeat(restarted).getCheckpointWatermark())
        .isEqualTo(watermark);
    assertThat(coordinator.getLastHeartbeat(restarted).getHighestBlobId()).isEqualTo(1);
  }

  @Test
  void reportsADiskErrorAfterARepairCannotWrite() {
    Replica source = cluster.startServer(new FakeBlobDisk(), blob);
    Replica node = cluster.startServer(disk);
    disk.failOnce("replace 1", new IOException("Input/output error"));

    cluster.commandRepair(node, blob, source);

    waitUntil(() -> coordinator.getLastHeartbeat(node).getDiskError().contains("Input/output"));
  }

  @Test
  void deletesOnlyAfterRunningCreationHasFinished() {
    Replica node = cluster.startServer(disk);
    CompletableFuture<Void> gate = disk.blockOperation("create 1");
    cluster.appendFrames(node, blob, 0, 1);
    cluster.waitForDelivery(node);
    cluster.commandDeletion(node, 1);
    cluster.waitForHeartbeats(node);
    gate.complete(null);

    cluster.waitForLength(node, 1, -1);
    assertThat(disk.getContent(1)).isNull();
  }

  @Test
  void truncatesAReplicaAfterItsRunningAppendAndRefusesLaterOnes() {
    Replica node = cluster.startServer(disk);
    cluster.appendFrames(node, blob, 0, 4).join();
    CompletableFuture<Void> gate = disk.blockOperation("write 1");
    cluster.appendFrames(node, blob, 4, 8);
    cluster.waitForDelivery(node);
    commandTruncation(node, blob.getOffset(3));
    gate.complete(null);

    cluster.waitForLength(node, 1, blob.getOffset(3));
    waitUntil(() -> disk.getContent(1).length == blob.getOffset(3));
    assertThat(disk.getContent(1)).isEqualTo(blob.copyFrames(0, 3));
    assertThat(coordinator.getLastHeartbeat(node).getUsedBytes()).isEqualTo(blob.getOffset(3));
    assertFailure(cluster.appendFrames(node, blob, 3, 4), ErrorCode.FAILED_PRECONDITION);
  }

  @Test
  void reportsNoDamageIfATruncationOvertakesAVerification() {
    CompletableFuture<Void> gate = disk.blockOperation("read 1");
    disk.putBlob(1, blob.content());
    Replica node =
        cluster.startServer(
            disk, TestCluster.createOptions(TestCluster.TIMEOUT, Duration.ofMillis(10)));
    waitUntil(() -> disk.listOperations("read").size() == 1);
    commandTruncation(node, blob.getOffset(1));
    waitUntil(() -> disk.getContent(1).length == blob.getOffset(1));

    gate.complete(null);
    waitUntil(() -> disk.listOperations("read").size() > 2);

    cluster.waitForHeartbeats(node);
    assertThat(coordinator.getLengths(node)).containsEntry(1L, (long) blob.getOffset(1));
  }

  private void commandTruncation(Replica node, long length) {
    coordinator.setCommands(
        node,
        BlobHeartbeatResponse.newBuilder()
            .addTruncations(ReplicaLength.newBuilder().setBlobId(1).setLength(length)));
    cluster.waitForHeartbeats(node);
  }

  @Test
  void scrubReportsValidPrefixAndLaterFramesStayReadable() {
    Replica node =
        cluster.startServer(
            disk, TestCluster.createOptions(TestCluster.TIMEOUT, Duration.ofMillis(10)));
    cluster.appendFrames(node, blob, 0, 9).join();
    disk.flipBit(1, blob.getOffset(5) + 20);

    cluster.waitForLength(node, 1, blob.getOffset(5));
    assertThat(cluster.readFrames(1, blob.frames().subList(6, 9), ReadPriority.TAIL, node).join())
        .isEqualTo(blob.copyFrames(6, 9));
    assertFailure(cluster.appendFrames(node, blob, 9, 10), ErrorCode.FAILED_PRECONDITION);
  }

  @Test
  void scrubReturnsToOldReplicasWhileNewOnesArriveFasterThanItVerifies() {
    BlobServerOptions options = TestCluster.OPTIONS;
    Duration interval = Duration.ofMillis(10);
    // At this rate, the scrub spends 250 ms on each replica.
    BlobServerOptions.Maintenance slowScrub =
        new BlobServerOptions.Maintenance(interval, 2, 1 << 20, 512 << 10, interval);
    disk.putBlob(1, blob.content());
    Replica node =
        cluster.startServer(
            disk,
            new BlobServerOptions(
                Long.MAX_VALUE, 0, options.appends(), options.reads(), slowScrub));
    AtomicLong lastBlobId = new AtomicLong(1);
    Runnable appendBlob =
        () ->
            cluster
                .appendFrames(node, TestBlob.create(lastBlobId.incrementAndGet(), 1, 100), 0, 1)
                .join();
    waitUntil(
        () -> {
          appendBlob.run();
          return !disk.listOperations("read 2").isEmpty();
        });

    disk.flipBit(1, blob.getOffset(5) + 20);

    waitUntil(
        () -> {
          appendBlob.run();
          return coordinator.getLengths(node).get(1L) == blob.getOffset(5);
        });
  }

  @Test
  void answersProbeOnlyAfterFsyncAndKeepsNoFile() {
    Replica node = cluster.startServer(disk, blob);
    CompletableFuture<Void> gate = disk.blockOperation("sync 0");
    Request request =
        Request.newBuilder().setProbeBlobNode(ProbeBlobNodeRequest.getDefaultInstance()).build();
    CompletableFuture<Reply> reply =
        cluster.callOnLoop(
            () ->
                cluster.endpoint.call(
                    node.getAddress(),
                    request,
                    Unpooled.wrappedBuffer(new byte[1000]),
                    TestCluster.TIMEOUT));
    waitUntil(() -> !disk.listOperations("sync 0").isEmpty());
    cluster.waitForDelivery(node);
    assertThat(reply).isNotDone();

    gate.complete(null);

    assertThat(reply.join().response().getProbeBlobNode().getUsedBytes())
        .isEqualTo(blob.content().length);
    assertThat(disk.listOperations("discard 0")).hasSize(1);
  }

  @Test
  void scrubReportsNoDamageInReplicaThatIsBeingDeleted() {
    Replica node =
        cluster.startServer(
            disk, TestCluster.createOptions(TestCluster.TIMEOUT, Duration.ofMillis(1)));
    cluster.appendFrames(node, blob, 0, 9).join();
    cluster.waitForLength(node, 1, blob.getOffset(9));
    CompletableFuture<Void> gate = disk.blockOperation("shrink 1");
    cluster.commandDeletion(node, 1);
    waitUntil(() -> !disk.listOperations("shrink").isEmpty());
    for (int count = 0; count < 10; count++) {
      cluster.waitForHeartbeats(node);
    }

    assertThat(coordinator.getLengths(node)).containsEntry(1L, (long) blob.getOffset(9));
    gate.complete(null);
    cluster.waitForLength(node, 1, -1);
  }

  @Test
  void reportsFileThatWasTruncatedWhileRunning() {
    Replica node = cluster.startServer(disk, blob);
    disk.putBlob(1, Arrays.copyOf(blob.content(), blob.getOffset(5) + 20));
    assertFailure(cluster.readBlob(blob, node), ErrorCode.DATA_CORRUPT);
    cluster.waitForLength(node, 1, blob.getOffset(5));
  }

  @ParameterizedTest
  @ValueSource(ints = {1000, 9000})
  void repairsFromReplicasThatAreAllDamaged(int payloadBytes) {
    TestBlob damaged = TestBlob.create(1, 10, payloadBytes);
    FakeBlobDisk shortDisk = new FakeBlobDisk();
    shortDisk.putBlob(1, damaged.copyFrames(0, 3));
    Replica node = cluster.startServer(disk, damaged);
    Replica source = cluster.startServer(sourceDisk, damaged);
    List.of(2, 5).forEach(index -> disk.flipBit(1, damaged.getOffset(index) + 6));
    List.of(2, 7).forEach(index -> sourceDisk.flipBit(1, damaged.getOffset(index) + 50));
    assertFailure(cluster.readBlob(damaged, node), ErrorCode.DATA_CORRUPT);
    cluster.waitForLength(node, 1, damaged.getOffset(2));
    cluster.waitForHeartbeats(node);
    assertThat(coordinator.getLastHeartbeat(node).getNoDamagedReplica()).isFalse();

    cluster.commandRepair(node, damaged, source, cluster.startServer(shortDisk));
    cluster.waitForLength(node, 1, damaged.content().length);
    cluster.waitForHeartbeats(node);
    assertThat(coordinator.getLastHeartbeat(node).getNoDamagedReplica()).isTrue();
    assertThat(disk.copyDurableState().getContent(1)).isEqualTo(damaged.content());
    assertThat(disk.listOperations("commit")).hasSize(1);
  }

  @Test
  void keepsDamagedReplicaUntilSomeSourceHasTheFrame() {
    disk.putBlob(1, blob.copyFrames(0, 4));
    Replica node = cluster.startServer(disk);
    Replica source = cluster.startServer(sourceDisk, blob);
    sourceDisk.flipBit(1, blob.getOffset(6));
    cluster.commandRepair(node, blob, source);
    waitUntil(() -> !disk.listOperations("discard").isEmpty());
    assertThat(disk.getContent(1)).isEqualTo(blob.copyFrames(0, 4));

    sourceDisk.flipBit(1, blob.getOffset(6));
    cluster.waitForLength(node, 1, blob.content().length);
  }

  @Test
  void refusesAppendsToRepairedBlob() {
    Replica node = cluster.startServer(disk);
    cluster.appendFrames(node, blob, 0, 2).join();
    cluster.commandRepair(node, TestBlob.create(1, 5, 1000), cluster.startServer(sourceDisk, blob));
    cluster.waitForLength(node, 1, blob.getOffset(5));
    assertFailure(cluster.appendFrames(node, blob, 5, 6), ErrorCode.FAILED_PRECONDITION);
  }

  @ParameterizedTest
  @ValueSource(strings = {"write 1", "close 1", "commit 1"})
  void deletionDuringRepairLeavesNoReplica(String operation) {
    Replica node = cluster.startServer(disk);
    CompletableFuture<Void> gate = disk.blockOperation(operation);
    cluster.commandRepair(node, blob, cluster.startServer(sourceDisk, blob));
    waitUntil(() -> !disk.listOperations(operation).isEmpty());
    cluster.commandDeletion(node, 1);
    cluster.waitForHeartbeats(node);
    coordinator.setCommands(node, BlobHeartbeatResponse.newBuilder());
    cluster.waitForHeartbeats(node);
    gate.complete(null);

    waitUntil(
        () -> disk.listOperations("discard").size() + disk.listOperations("commit").size() > 0);
    cluster.waitForLength(node, 1, -1);
    assertThat(disk.getContent(1)).isNull();
  }
}
