package io.epochlog.coordinator.blobs;

import static io.epochlog.testing.ExpectedFailure.assertFailsWith;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.coordinator.blobs.DiskBudget.Usage;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The sizes, in KiB, are those of a run on six blob nodes, of which one zone was stopped. */
class LostZoneBudgetTest {
  @Test
  void admitsAJobInsideItsShareAfterRepairsHaveFilledTheOtherZones() {
    long totalBytes = 48 << 10;
    long freeBytes = totalBytes - new StorageNode("", "", 0, totalBytes).getSharedBytes();
    List<StorageNode> nodes =
        IntStream.range(0, 4)
            .mapToObj(
                index ->
                    new StorageNode("blob-" + index, "zone-" + index % 2, freeBytes, totalBytes))
            .toList();
    Usage stalled = new Usage(1 << 20, 73_817, 73_251, 0, 0, 0, 0, false);
    Usage healthy = new Usage(4096, 1650, 0, 1603, /* guaranteedBytes= */ 1603, 0, 0, false);

    DiskBudget.Allocation allocation =
        new DiskBudget(
                DiskSpace.measureNodes(nodes, nodes, nodes, 2, Long.MAX_VALUE, 0),
                List.of(stalled, healthy))
            .getAllocation(1);

    assertThat(allocation.shareBytes()).isGreaterThan(4 * healthy.usedBytes());
    assertFailsWith(
        "throttled inside its share",
        () ->
            assertThat(allocation.availableBytes()).as("throttled inside its share").isPositive());
  }
}
