package io.epochlog.blob;

import static io.epochlog.blob.TestCluster.assertFailure;
import static io.epochlog.blob.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.blob.disk.DiskFullException;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.Replica;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AppendTest {
  @AutoClose private final TestCluster cluster = new TestCluster();
  private final FakeBlobDisk disk = new FakeBlobDisk();
  private final TestBlob blob = TestBlob.create(1, 10, 1000);
  private final TestBlob otherBlob = TestBlob.create(2, 10, 1000);

  @ParameterizedTest
  @ValueSource(strings = {"sync 1", "directory sync"})
  void acknowledgesNeitherAppendNorDuplicateBeforeFsync(String operation) {
    Replica node = cluster.startServer(disk);
    CompletableFuture<Void> gate = disk.blockOperation(operation);
    CompletableFuture<Void> append = cluster.appendFrames(node, blob, 0, 10);
    CompletableFuture<Void> duplicate = cluster.appendFrames(node, blob, 0, 10);
    waitUntil(() -> !disk.listOperations(operation).isEmpty());

    assertFailure(cluster.readBlob(blob, node), ErrorCode.FAILED_PRECONDITION);
    assertThat(append).isNotDone();
    assertThat(duplicate).isNotDone();
    gate.complete(null);
    CompletableFuture.allOf(append, duplicate).join();
    assertThat(disk.copyDurableState().getContent(1)).isEqualTo(blob.content());
  }

  @Test
  void refusesAppendForAnotherNodeAtTheSameAddress() {
    Replica other = cluster.startServer(disk).toBuilder().setNodeId("blob-7").build();

    assertThat(assertFailure(cluster.appendFrames(other, blob, 0, 10), ErrorCode.UNAVAILABLE))
        .contains("a request for blob-7 reached blob-0");
    assertThat(disk.getContent(1)).isNull();
  }

  @Test
  void sharesOneFsyncAmongAppendsThatWaited() {
    Replica node = cluster.startServer(disk);
    CompletableFuture<Void> gate = disk.blockOperation("sync 1");
    List<CompletableFuture<Void>> appends = new ArrayList<>();
    for (int index = 0; index < 10; index++) {
      appends.add(cluster.appendFrames(node, blob, index, index + 1));
    }
    cluster.waitForDelivery(node);
    gate.complete(null);
    appends.forEach(CompletableFuture::join);

    assertThat(disk.listOperations("sync")).hasSize(2);
    assertThat(disk.getContent(1)).isEqualTo(blob.content());
  }

  @Test
  void refusesGapAndStoresOverlapOnce() {
    Replica node = cluster.startServer(disk);
    assertFailure(cluster.appendFrames(node, blob, 1, 2), ErrorCode.FAILED_PRECONDITION);
    cluster.appendFrames(node, blob, 0, 4).join();
    assertThat(assertFailure(cluster.appendFrames(node, blob, 5, 6), ErrorCode.FAILED_PRECONDITION))
        .contains("gap");
    cluster.appendFrames(node, blob, 1, 3).join();
    cluster.appendFrames(node, blob, 2, 10).join();
    assertThat(disk.getContent(1)).isEqualTo(blob.content());
  }

  /** A restored cluster allocates the id of a surviving writer's standby blob again. */
  @Test
  void confirmsNoAppendToTheReplicaOfAnotherWriter() {
    Replica node = cluster.startServer(disk);
    cluster.appendFrames(node, blob, 0, 4).join();

    for (int index : new int[] {0, 4}) {
      CompletableFuture<Void> append =
          cluster.appendBytes(
              node, blob.id(), /* writerToken= */ 2, blob.getOffset(index), blob.copyFrames(5, 6));
      assertThat(assertFailure(append, ErrorCode.FAILED_PRECONDITION)).contains("another writer");
    }

    cluster.appendFrames(node, blob, 4, 10).join();
    assertThat(disk.getContent(1)).isEqualTo(blob.content());
  }

  @Test
  void refusesInvalidAppends() {
    Replica node = cluster.startServer(disk);
    byte[] damaged = blob.copyFrames(0, 2);
    damaged[1500] ^= 1;
    assertFailure(cluster.appendBytes(node, 1, 0, damaged), ErrorCode.DATA_CORRUPT);
    assertFailure(
        cluster.appendBytes(node, 1, 0, Arrays.copyOf(blob.content(), 50)), ErrorCode.DATA_CORRUPT);
    assertFailure(cluster.appendBytes(node, 1, 0, new byte[0]), ErrorCode.INVALID_ARGUMENT);
    assertFailure(cluster.appendBytes(node, 1, -1, blob.content()), ErrorCode.INVALID_ARGUMENT);
    assertThat(disk.getContent(1)).isNull();
  }

  @Test
  void appendsWhileAnotherFsyncDeletionAndReadAreBlocked() {
    TestBlob deletedBlob = TestBlob.create(3, 1, 10);
    Replica node = cluster.startServer(disk, deletedBlob);
    List<String> operations = List.of("sync 1", "delete 3", "read 3");
    List<CompletableFuture<Void>> gates = operations.stream().map(disk::blockOperation).toList();
    cluster.appendFrames(node, blob, 0, 1);
    cluster.readBlob(deletedBlob, node);
    cluster.commandDeletion(node, 3);
    waitUntil(() -> disk.listOperations("").containsAll(operations));

    cluster.appendFrames(node, otherBlob, 0, 10).join();
    gates.forEach(gate -> gate.complete(null));
  }

  @Test
  void refusesBlobFromBeforeRestart() {
    cluster.appendFrames(cluster.startServer(disk), blob, 0, 5).join();
    Replica restarted = cluster.startServer(disk.copyDurableState());

    assertFailure(cluster.appendFrames(restarted, blob, 5, 6), ErrorCode.FAILED_PRECONDITION);
    cluster.waitForLength(restarted, 1, blob.getOffset(5));
  }

  @Test
  void neverRetriesFailedFsync() {
    Replica node = cluster.startServer(disk);
    cluster.appendFrames(node, blob, 0, 1).join();
    disk.failOnce("sync 1", new IOException("Input/output error"));
    CompletableFuture<Void> gate = disk.blockOperation("sync 1");
    CompletableFuture<Void> failing = cluster.appendFrames(node, blob, 1, 2);
    CompletableFuture<Void> queued = cluster.appendFrames(node, blob, 2, 3);
    cluster.waitForDelivery(node);
    gate.complete(null);

    assertFailure(failing, ErrorCode.INTERNAL);
    assertFailure(queued, ErrorCode.INTERNAL);
    assertFailure(cluster.appendFrames(node, blob, 1, 2), ErrorCode.FAILED_PRECONDITION);
    cluster.waitForHeartbeats(node);
    assertThat(disk.listOperations("sync")).hasSize(2);
    assertThat(cluster.coordinator.getLengths(node)).containsEntry(1L, (long) blob.getOffset(1));
    assertThat(cluster.coordinator.getLastHeartbeat(node).getDiskError()).contains("Input/output");
  }

  @Test
  void servesReadsAndDeletionsAtCapacityAndThenRecovers() {
    Replica node = cluster.startServer(disk, TestCluster.OPTIONS.withCapacityBytes(15_000));
    cluster.appendFrames(node, blob, 0, 10).join();
    assertFailure(cluster.appendFrames(node, otherBlob, 0, 10), ErrorCode.DISK_FULL);
    waitUntil(() -> cluster.coordinator.getLastHeartbeat(node).getDiskError().contains("full"));
    assertThat(cluster.readBlob(blob, node).join()).isEqualTo(blob.content());

    cluster.commandDeletion(node, 1);
    waitUntil(() -> cluster.coordinator.getLastHeartbeat(node).getDiskError().isEmpty());
    cluster.appendFrames(node, otherBlob, 0, 10).join();
    assertFailure(cluster.appendFrames(node, blob, 0, 1), ErrorCode.FAILED_PRECONDITION);
  }

  @Test
  void keepsReserveAndRecoversFromFullFileSystem() {
    disk.setFreeBytes(TestCluster.OPTIONS.reserveBytes() + 500);
    Replica node = cluster.startServer(disk);
    assertFailure(cluster.appendFrames(node, blob, 0, 1), ErrorCode.DISK_FULL);

    disk.setFreeBytes(1 << 30);
    waitUntil(() -> cluster.coordinator.getLastHeartbeat(node).getFreeBytes() > 1 << 20);
    disk.failOnce("write 1", new DiskFullException("No space left on device"));
    assertFailure(cluster.appendFrames(node, blob, 0, 1), ErrorCode.DISK_FULL);
    waitUntil(() -> cluster.appendFrames(node, otherBlob, 0, 1).handle((v, f) -> f == null).join());
  }

  @Test
  void refusesAppendsBeyondPendingLimit() {
    TestBlob largeBlob = TestBlob.create(1, 2, 600_000);
    Replica node = cluster.startServer(disk);
    CompletableFuture<Void> gate = disk.blockOperation("sync 1");
    CompletableFuture<Void> first = cluster.appendFrames(node, largeBlob, 0, 1);
    assertFailure(cluster.appendFrames(node, largeBlob, 1, 2), ErrorCode.OVERLOADED);
    gate.complete(null);
    first.join();
    cluster.appendFrames(node, largeBlob, 1, 2).join();
  }

  @Test
  void closesIdleFileAndReopensIt() {
    Replica node =
        cluster.startServer(
            disk, TestCluster.createOptions(Duration.ofMillis(1), Duration.ofDays(1)));
    cluster.appendFrames(node, blob, 0, 5).join();
    waitUntil(() -> !disk.listOperations("close 1").isEmpty());
    cluster.appendFrames(node, blob, 5, 10).join();

    assertThat(disk.listOperations("reopen 1")).hasSize(1);
    assertThat(disk.getContent(1)).isEqualTo(blob.content());
  }
}
