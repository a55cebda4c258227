package io.epochlog.coordinator.blobs;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.coordinator.blobs.DiskBudget.Usage;
import io.epochlog.testing.ExpectedFailure;
import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DiskBudgetTest {
  private static final long CAPACITY_BYTES = 9000;
  private static final long MINIMUM_LIMIT_BYTES = 500;

  @Test
  void keepsAShareFreeWhileAnotherBacklogTakesAllItCan() {
    long stalledBytes = 0;
    for (int step = 0; step < 100; step++) {
      stalledBytes +=
          divideDisks(createUsage(Long.MAX_VALUE, stalledBytes, 0), createUsage(2000, 0, 0))
              .getAllocation(0)
              .availableBytes();
    }
    DiskBudget budget =
        divideDisks(createUsage(Long.MAX_VALUE, stalledBytes, 0), createUsage(2000, 0, 0));

    assertThat(stalledBytes).isEqualTo(5778).isEqualTo(budget.getAllocation(0).shareBytes());
    assertThat(budget.getAllocation(1).shareBytes()).isEqualTo(2500);
    assertThat(budget.getAllocation(1).availableBytes()).isEqualTo(2500);
  }

  @Test
  void lendsOnlySpaceThatIsGuaranteedToNobody() {
    long retainedBytes = 0;
    for (int step = 0; step < 100; step++) {
      DiskBudget budget = divideDisks(createUsage(800, 0, retainedBytes), createUsage(2000, 0, 0));
      retainedBytes += budget.getAllocation(0).availableBytes();
      assertThat(budget.getAllocation(1).availableBytes()).isGreaterThanOrEqualTo(2500);
    }
    assertThat(retainedBytes).isBetween(5490L, 5500L);
  }

  @Test
  void keepsALongRetentionInAnUnusedShareWhileHalfOfTheCapacityIsFree() {
    Usage unused = createUsage(Long.MAX_VALUE, 0, 0);
    DiskBudget budget = divideDisks(createUsage(800, 0, 3000), unused);

    assertThat(budget.listReleases()).containsOnly(0L);
    assertThat(budget.getAllocation(0).availableBytes()).isGreaterThanOrEqualTo(800);
    assertThat(divideDisks(createUsage(800, 0, 4500), unused).listReleases().getFirst())
        .isPositive();
  }

  @Test
  void returnsAShareFromALongRetentionAsItsOwnerGrows() {
    long retainedBytes = 4000;
    long backlogBytes = 0;
    long shareBytes = 0;
    for (int step = 0; step < 1000; step++) {
      DiskBudget budget =
          divideDisks(
              createUsage(800, 0, retainedBytes), createUsage(Long.MAX_VALUE, backlogBytes, 0));
      retainedBytes -= budget.listReleases().getFirst();
      backlogBytes += Math.min(20, budget.getAllocation(1).availableBytes());
      shareBytes = budget.getAllocation(1).shareBytes();
    }

    assertThat(backlogBytes).isGreaterThanOrEqualTo(shareBytes).isGreaterThan(7000);
  }

  @Test
  void leavesSpaceForEachJobThatIsSubmittedAfterTheOthersHaveFilledTheirLimits() {
    Usage first = createUsage(Long.MAX_VALUE, 8000, 0);
    Usage empty = createUsage(Long.MAX_VALUE, 0, 0);
    assertThat(divideDisks(first).getAllocation(0).availableBytes()).isZero();
    assertThat(divideDisks(first, empty).getAllocation(1).availableBytes()).isEqualTo(889);
    assertThat(
            divideDisks(first, createUsage(Long.MAX_VALUE, 889, 0), empty)
                .getAllocation(2)
                .availableBytes())
        .isEqualTo(MINIMUM_LIMIT_BYTES / 3);
  }

  @Test
  void givesTheSpaceToRepairOnceANodeIsDownAndKeepsTheMinimumLimit() {
    DiskBudget budget =
        new DiskBudget(
            new DiskSpace(CAPACITY_BYTES, 4000, MINIMUM_LIMIT_BYTES, 1000, 1500, 2000, 0),
            List.of(createUsage(Long.MAX_VALUE, 4000, 0), createUsage(1000, 0, 0)));

    assertThat(budget.getAllocation(0).availableBytes()).isZero();
    assertThat(budget.getAllocation(1).availableBytes()).isEqualTo(MINIMUM_LIMIT_BYTES / 2);
  }

  @Test
  void shortensBorrowedRetentionForTheJobThatNeedsSpace() {
    Usage borrower = createUsage(800, 800, 4700);
    assertThat(divideDisks(borrower, createUsage(2000, 1000, 1000)).listReleases())
        .containsOnly(0L);
    assertThat(divideDisks(borrower, createUsage(2000, 1400, 1000)).listReleases())
        .containsExactly(56L, 56L);
    assertThat(divideDisks(borrower, createUsage(2000, 1450, 1000)).listReleases())
        .containsExactly(106L, 106L);
  }

  @Test
  void addsTheDefaultRetentionToAShareBesideAJobThatCouldTakeAllOtherSpace() {
    Usage fast = new Usage(400, 2000, 0, 2000, /* guaranteedBytes= */ 2000, 0, 0, 0, 0, false);

    DiskBudget budget = divideDisks(createUsage(Long.MAX_VALUE, 0, 0), fast);

    assertThat(budget.getAllocation(1).shareBytes()).isEqualTo(2500);
    assertThat(budget.getAllocation(1).availableBytes()).isEqualTo(500);
  }

  @Test
  void keepsRetentionWhileANodeRestarts() {
    DiskBudget budget =
        new DiskBudget(
            new DiskSpace(CAPACITY_BYTES, 6750, MINIMUM_LIMIT_BYTES, 1500, 2000, 2500, 0),
            List.of(createUsage(800, 0, 7000)));

    assertThat(budget.listReleases()).containsOnly(0L);
    assertThat(budget.getAllocation(0).availableBytes()).isPositive();
  }

  @Test
  void grantsOnlyWhatFitsIfAllWritersUseTheFullestReplicaSet() {
    List<StorageNode> nodes =
        IntStream.range(0, 4)
            .mapToObj(index -> new StorageNode("blob-" + index, "rack-" + index, 3000, 3000))
            .toList();
    DiskBudget budget =
        new DiskBudget(
            DiskSpace.measureNodes(nodes, nodes, nodes, 3, Long.MAX_VALUE, 0),
            List.of(createUsage(9000, 0, 0)));

    assertThat(budget.getAllocation(0).limitBytes()).isGreaterThan(3000);
    assertThat(budget.getAllocation(0).availableBytes()).isEqualTo(2700);
  }

  @Test
  void grantsTheMinimumLimitWhileEveryBlobNeedsANodeThatIsFullUpToItsReserve() {
    List<StorageNode> nodes =
        List.of(
            new StorageNode("blob-0", "rack-0", 990, 10_000),
            new StorageNode("blob-1", "rack-1", 3000, 10_000),
            new StorageNode("blob-2", "rack-2", 3000, 10_000));
    DiskBudget budget =
        new DiskBudget(
            DiskSpace.measureNodes(nodes, nodes, nodes, 3, Long.MAX_VALUE, 0),
            List.of(createUsage(Long.MAX_VALUE, 9010, 0), createUsage(1000, 0, 0)));

    assertThat(budget.getAllocation(0).availableBytes()).isZero();
    assertThat(budget.getAllocation(1).availableBytes()).isEqualTo(250);
  }

  /** The abandoned copies of a stalled job's resent appends stay as long as their blobs. */
  @Test
  void grantsSpaceAfterResentAppendsHaveTakenHalfOfTheReserves() {
    assertThat(computeLastResortGrant(470)).isPositive();
  }

  @Test
  void grantsSpaceAfterResentAppendsHaveTakenMostOfTheReserves() {
    assertThat(computeLastResortGrant(200)).isEqualTo(100);
  }

  /** One of four shards is down, and its rows keep the blobs with the other shards' rows. */
  @Test
  void reachesTheCapWhileOneShardIsDown() {
    Usage unlimited = createUsage(Long.MAX_VALUE, 0, 0);

    assertThat(fillJob(unlimited, DiskBudgetTest::createShardedUsage)).isGreaterThan(4 * 790);
  }

  /** The other job is idle, so nearly all of its share is free. */
  @Test
  void admitsAnExternalCheckpointAboveItsShareOnEmptyDisks() {
    Usage unlimited = createUsage(Long.MAX_VALUE, 0, 0);

    long stagedBytes = fillJob(unlimited, DiskBudgetTest::createStagingUsage);

    DiskBudget budget = divideDisks(unlimited, createStagingUsage(stagedBytes));
    assertThat(stagedBytes).isGreaterThan(4000);
    assertThat(budget.getAllocation(0).availableBytes())
        .isGreaterThanOrEqualTo(Math.max(stagedBytes, budget.getAllocation(0).shareBytes()));
  }

  @Test
  void growsBeyondTheCapAndAQuarterWhileOneShardIsDown() {
    Usage sharded = new Usage(2000, 2500, /* undeliveredBytes= */ 625, 0, 0, 0, 0, 0, 0, false);

    DiskBudget.Allocation allocation =
        divideDisks(createUsage(Long.MAX_VALUE, 0, 0), sharded).getAllocation(1);

    assertThat(allocation.limitBytes()).as("the cap and the delivered rows").isEqualTo(3875);
    assertThat(allocation.availableBytes()).as("the rest of the cap").isEqualTo(1375);
  }

  @Test
  void doublesTheLimitOfAStagedCheckpointAndKeepsOneCommitReserveBeyondIt() {
    Usage unlimited = createUsage(Long.MAX_VALUE, 0, 0);
    DiskBudget.Allocation idle = divideDisks(unlimited, createStagingUsage(0)).getAllocation(1);
    DiskBudget.Allocation staging =
        divideDisks(unlimited, createStagingUsage(1000)).getAllocation(1);

    assertThat(idle.limitBytes()).as("the cap and a quarter").isEqualTo(1000);
    assertThat(idle.overdraftBytes()).as("one commit reserve").isEqualTo(200);
    assertThat(staging.limitBytes()).isEqualTo(2000);
    assertThat(staging.availableBytes()).isEqualTo(1000);
    assertThat(staging.overdraftBytes()).isEqualTo(400);
  }

  /** The job has staged its rows under a higher limit, before a node was lost. */
  @Test
  void takesACommitReserveFromTheReservesOfFullNodes() {
    DiskBudget.Allocation staging =
        new DiskBudget(
                new DiskSpace(CAPACITY_BYTES, CAPACITY_BYTES, MINIMUM_LIMIT_BYTES, 0, 0, 800, 0),
                List.of(createUsage(Long.MAX_VALUE, CAPACITY_BYTES, 0), createStagingUsage(1500)))
            .getAllocation(1);

    assertThat(staging.availableBytes()).isZero();
    assertThat(staging.overdraftBytes()).isEqualTo(staging.commitReserveBytes()).isPositive();
  }

  @Test
  void keepsAShareThatCoversItsCapBesideAJobThatNeedsMore() {
    Usage sized = createUsage(5000, 0, 0);
    for (LongFunction<Usage> growing :
        List.<LongFunction<Usage>>of(
            DiskBudgetTest::createShardedUsage, DiskBudgetTest::createStagingUsage)) {
      DiskBudget budget = divideDisks(sized, growing.apply(fillJob(sized, growing)));

      assertThat(budget.getAllocation(0).availableBytes()).isGreaterThanOrEqualTo(6250);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {2400, 3200})
  void keepsACoveredShareBesideAGrownAndAnUnlimitedJob(long capBytes) {
    Usage sized = createUsage(capBytes, 0, 0);
    Usage unlimited = createUsage(Long.MAX_VALUE, 0, 0);
    long shareBytes =
        divideDisks(sized, createStagingUsage(0), unlimited).getAllocation(0).shareBytes();
    long usedBytes = 0;
    for (int step = 0; step < 1000; step++) {
      usedBytes +=
          divideDisks(sized, createStagingUsage(usedBytes), unlimited)
              .getAllocation(1)
              .availableBytes();
    }

    assertThat(shareBytes).isGreaterThanOrEqualTo(capBytes);
    assertThat(usedBytes).isGreaterThan(2000);
    for (Usage grown : List.of(createStagingUsage(usedBytes), createUsage(800, usedBytes, 0))) {
      assertThat(divideDisks(sized, grown, unlimited).getAllocation(0).availableBytes())
          .isGreaterThanOrEqualTo(shareBytes);
    }
  }

  @Test
  void reachesTheCapOfAnExternalJobOutsideItsCommitReserveWhileOneShardIsDown() {
    long usedBytes = 0;
    for (int step = 0; step < 1000; step++) {
      Usage sharded = new Usage(400, usedBytes, usedBytes / 4, 0, 0, 0, 0, 0, 0, true);
      DiskBudget.Allocation allocation =
          divideDisks(createUsage(Long.MAX_VALUE, 0, 0), sharded).getAllocation(1);
      usedBytes += Math.max(0, allocation.availableBytes() - allocation.commitReserveBytes());
    }

    assertThat(usedBytes / 4).isGreaterThan(390);
  }

  /** Saved rows cannot be given back if the other job's sink goes down too. */
  @Test
  void reachesTheCapWhileOneShardIsDownBesideAnUnusedShareThatCoversItsCap() {
    long usedBytes = fillJob(createUsage(5000, 0, 0), DiskBudgetTest::createShardedUsage);

    assertThat(usedBytes).as("the space that is guaranteed to nobody").isGreaterThan(1700);
    ExpectedFailure.assertFailsWith(
        "throttled below the cap",
        () -> assertThat(usedBytes).as("throttled below the cap").isGreaterThan(4 * 790));
  }

  @Test
  void admitsAnExternalCheckpointBesideAnUnusedShareThatCoversItsCap() {
    long stagedBytes = fillJob(createUsage(5000, 0, 0), DiskBudgetTest::createStagingUsage);

    assertThat(stagedBytes).as("the space that is guaranteed to nobody").isGreaterThan(1700);
    ExpectedFailure.assertFailsWith(
        "space for the checkpoint",
        () -> assertThat(stagedBytes).as("space for the checkpoint").isGreaterThan(4000));
  }

  @Test
  void keepsTheRetentionOfAJobWhoseInputHasJustEnded() {
    Usage ended = new Usage(0, 100, 0, 100, 0, 0, /* expectedBytes= */ 100, 0, 0, false);
    assertThat(divideDisks(ended).listReleases()).containsExactly(0L);
  }

  @Test
  void releasesTheLongRetentionOfAFinishedJobForAJobAtItsLimit() {
    Usage finished = createUsage(0, 0, 6000);
    long limitBytes = divideDisks(finished, createUsage(4000, 0, 0)).getAllocation(1).limitBytes();

    List<Long> releases = divideDisks(finished, createUsage(4000, limitBytes, 0)).listReleases();

    assertThat(releases.getFirst()).isPositive();
  }

  /** Returns the used bytes of a job that writes all it can beside {@code other}. */
  private static long fillJob(Usage other, LongFunction<Usage> usageByUsedBytes) {
    long usedBytes = 0;
    for (int step = 0; step < 1000; step++) {
      usedBytes +=
          divideDisks(other, usageByUsedBytes.apply(usedBytes)).getAllocation(1).availableBytes();
    }
    return usedBytes;
  }

  private static Usage createShardedUsage(long usedBytes) {
    return new Usage(
        800, usedBytes, /* undeliveredBytes= */ usedBytes / 4, 0, 0, 0, 0, 0, 0, false);
  }

  private static Usage createStagingUsage(long stagedBytes) {
    return new Usage(800, stagedBytes, stagedBytes, 0, 0, 0, 0, stagedBytes, 0, true);
  }

  /** Returns what a new job may write on three nodes with a reserve of 1,000 bytes each. */
  private static long computeLastResortGrant(long freeBytes) {
    List<StorageNode> nodes =
        IntStream.range(0, 3)
            .mapToObj(index -> new StorageNode("blob-" + index, "rack-" + index, freeBytes, 10_000))
            .toList();
    return new DiskBudget(
            DiskSpace.measureNodes(nodes, nodes, nodes, 3, Long.MAX_VALUE, 0),
            List.of(createUsage(Long.MAX_VALUE, 10_000 - freeBytes, 0), createUsage(1000, 0, 0)))
        .getAllocation(1)
        .availableBytes();
  }

  private static Usage createUsage(long capBytes, long backlogBytes, long retainedBytes) {
    return new Usage(
        capBytes, backlogBytes + retainedBytes, backlogBytes, retainedBytes, 0, 0, 0, 0, 0, false);
  }

  private static DiskBudget divideDisks(Usage... jobs) {
    long freeBytes = CAPACITY_BYTES - Stream.of(jobs).mapToLong(Usage::usedBytes).sum();
    return new DiskBudget(
        new DiskSpace(
            CAPACITY_BYTES,
            CAPACITY_BYTES,
            MINIMUM_LIMIT_BYTES,
            freeBytes,
            freeBytes + MINIMUM_LIMIT_BYTES,
            freeBytes + 2 * MINIMUM_LIMIT_BYTES,
            0),
        List.of(jobs));
  }
}
