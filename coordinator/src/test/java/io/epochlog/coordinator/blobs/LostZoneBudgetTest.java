package io.epochlog.coordinator.blobs;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.coordinator.blobs.DiskBudget.Usage;
import io.epochlog.testing.ExpectedFailure;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The sizes, in KiB, are those of a run on six blob nodes, of which one zone was stopped. */
class LostZoneBudgetTest {
  private static final long MINIMUM_LIMIT_KIB = 1638;

  @Test
  void admitsAJobInsideItsShareAfterRepairsHaveFilledTheOtherZones() {
    Usage healthy = new Usage(4096, 1650, 0, 1603, /* guaranteedBytes= */ 1603, 0, 0, 0, 0, false);

    DiskBudget.Allocation allocation = computeAllocation(healthy);

    assertThat(allocation.shareBytes()).isGreaterThan(4 * healthy.usedBytes());
    assertThat(allocation.availableBytes()).isEqualTo(MINIMUM_LIMIT_KIB);
  }

  @Test
  void keepsASecondBacklogWithinItsMinimumLimit() {
    Usage backlog = new Usage(4096, MINIMUM_LIMIT_KIB, MINIMUM_LIMIT_KIB, 0, 0, 0, 0, 0, 0, false);

    assertThat(computeAllocation(backlog).availableBytes()).isZero();
  }

  @Test
  void admitsAJobUpToItsShareAfterRepairsHaveFilledTheOtherZones() {
    DiskBudget.Allocation allocation =
        computeAllocation(new Usage(4096, 0, 0, 0, 0, 0, 0, 0, 0, false));

    assertThat(allocation.availableBytes()).isEqualTo(MINIMUM_LIMIT_KIB);
    ExpectedFailure.assertFailsWith(
        "space for the share",
        () ->
            assertThat(allocation.availableBytes())
                .as("space for the share")
                .isGreaterThanOrEqualTo(allocation.shareBytes()));
  }

  private static DiskBudget.Allocation computeAllocation(Usage job) {
    long totalBytes = 48 << 10;
    long freeBytes = totalBytes - new StorageNode("", "", 0, totalBytes).getSharedBytes();
    List<StorageNode> nodes =
        IntStream.range(0, 4)
            .mapToObj(
                index ->
                    new StorageNode("blob-" + index, "zone-" + index % 2, freeBytes, totalBytes))
            .toList();
    Usage stalled = new Usage(1 << 20, 73_817, 73_251, 0, 0, 0, 0, 0, 0, false);
    return new DiskBudget(
            DiskSpace.measureNodes(nodes, nodes, nodes, 2, Long.MAX_VALUE, 0),
            List.of(stalled, job))
        .getAllocation(1);
  }
}
