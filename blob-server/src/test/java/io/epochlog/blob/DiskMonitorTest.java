package io.epochlog.blob;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.core.id.BlobId;
import io.epochlog.fake.FakeCluster;
import io.epochlog.fake.FakeNode;
import io.epochlog.rpc.proto.ErrorCode;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class DiskMonitorTest {
  private static final Duration ERROR_DURATION = TestCluster.OPTIONS.appends().errorDuration();

  private final FakeCluster cluster = new FakeCluster(1);

  @Test
  void expiresARefusalWhileSmallerAppendsFit() throws IOException {
    DiskMonitor monitor = refuseAppend(/* freeBytes= */ 1000);
    cluster.runFor(ERROR_DURATION.minusMillis(1));
    assertThat(monitor.describeError()).isEqualTo("disk full: 1000 bytes free");

    cluster.runFor(Duration.ofMillis(1));

    assertThat(monitor.isFull()).isFalse();
    assertThat(monitor.describeError()).isEmpty();
  }

  @Test
  void reportsAFullDiskForAsLongAsNoSpaceIsFree() throws IOException {
    DiskMonitor monitor = refuseAppend(/* freeBytes= */ 0);

    cluster.runFor(ERROR_DURATION.multipliedBy(10));

    assertThat(monitor.isFull()).isTrue();
  }

  private DiskMonitor refuseAppend(long freeBytes) throws IOException {
    FakeBlobDisk disk = new FakeBlobDisk();
    disk.setFreeBytes(TestCluster.OPTIONS.reserveBytes() + freeBytes);
    FakeNode node = cluster.createNode("blob-0");
    DiskMonitor monitor =
        new DiskMonitor(
            new BlobContext(
                node.createEndpoint("main").getLoop(), disk, new Inventory(), TestCluster.OPTIONS),
            node.createExecutor("disk", 1));
    assertThat(monitor.recordRefusal(new BlobId(1), freeBytes + 1).getCode())
        .isEqualTo(ErrorCode.DISK_FULL);
    return monitor;
  }
}
