package io.epochlog.coordinator.blobs;

import com.google.common.primitives.Longs;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/**
 * Divides the blob disks among the jobs, in bytes of one replica. A pure function of the space and
 * the jobs' usage, so every leader computes the same budget. See journal/decisions/disk-budget.md.
 *
 * <ol>
 *   <li>A job's <em>share</em> is its cap and a quarter, and its default retention. If those exceed
 *       the capacity, the largest are cut to a common level.
 *   <li>A share grows while the job needs more to reach its cap or its next commit. That cuts no
 *       other share that covers its job's cap.
 *   <li>Saved rows cannot be given back, so up to a ninth of the capacity is guaranteed to the next
 *       job to be submitted.
 *   <li>A job's <em>limit</em> is its share, plus a part of the space that is guaranteed to nobody.
 *       It is below the share only while others hold more than theirs, or free space is on too few
 *       nodes. It is never below a minimum, for which the nodes keep separate space.
 *   <li>Retention beyond the default is shortened before a job reaches its limit. It can be given
 *       back, so it may also use other jobs' shares while half of the capacity is free.
 * </ol>
 */
final class DiskBudget {
  /** Indexes and delivered rows in undeleted blobs need space beyond the cap. */
  private static final int CAP_PER_OVERHEAD = 4;

  /** However small its cap, a job is guaranteed this fraction of an equal share. */
  private static final int EQUAL_SHARE_PER_MIN_SHARE = 8;

  private static final int LARGEST_SHARE_PER_NEXT_JOB_SHARE = 8;
  private static final int LIMIT_PER_MIN_HEADROOM = 16;
  private static final double MAX_HEADROOM_FRACTION = 0.75;
  private static final int LIMIT_PER_COMMIT_RESERVE = CAP_PER_OVERHEAD + 1;
  private static final long MAX_COMMIT_RESERVE_BYTES = 4L << 30;

  /** A loan ends at half of the capacity, so this ratio keeps four fifths of the stored bytes. */
  private static final double MIN_CAPACITY_PER_USED_BYTE_WITH_LOAN = 1.6;

  /**
   * What a job holds and needs.
   *
   * @param capBytes the backlog cap, or 0 once the input has ended
   * @param usedBytes all bytes of the job's blobs
   * @param undeliveredBytes the part of {@code usedBytes} that counts toward the cap
   * @param retainedBytes the part that only retention keeps
   * @param guaranteedBytes the part of {@code retainedBytes} within the default retention
   * @param reclaimableBytes the part that is about to be deleted
   * @param expectedBytes what the job will write before a release of retained rows frees space
   * @param stagedBytes the part of {@code undeliveredBytes} that open writers have not committed
   * @param abortedBytes the part of {@code usedBytes} that no checkpoint or cut names
   * @param external whether an outside engine takes the checkpoints
   */
  record Usage(
      long capBytes,
      long usedBytes,
      long undeliveredBytes,
      long retainedBytes,
      long guaranteedBytes,
      long reclaimableBytes,
      long expectedBytes,
      long stagedBytes,
      long abortedBytes,
      boolean external) {
    long getReleasableBytes() {
      return retainedBytes - guaranteedBytes;
    }
  }

  /**
   * What a job may hold.
   *
   * @param shareBytes what is guaranteed to it
   * @param limitBytes what it can hold in all
   * @param availableBytes what its writers may add now
   * @param commitReserveBytes the last part of the limit, which is kept for the rows that an
   *     outside engine has to write before its next barrier
   * @param overdraftBytes how much of that reserve may lie beyond the limit, which can fall below
   *     the staged rows
   */
  record Allocation(
      long shareBytes,
      long limitBytes,
      long availableBytes,
      long commitReserveBytes,
      long overdraftBytes) {
    static final Allocation NONE = new Allocation(0, 0, 0, 0, 0);
  }

  private final DiskSpace space;
  private final List<Usage> jobs;
  private final long capacityBytes;
  private final long[] demands;
  private final long[] shares;
  private final long[] limits;
  private final long[] available;

  /** The part of each share that the bytes which others hold above theirs do not cut. */
  private final long[] keptShares;

  /** The level to which limits are cut, given what the jobs already hold. */
  private final long limitLevel;

  DiskBudget(DiskSpace space, List<Usage> jobs) {
    this(space, jobs, /* mayRegainSpace= */ false);
  }

  /** {@code mayRegainSpace} is true while {@code space} lacks a node that may soon return. */
  DiskBudget(DiskSpace space, List<Usage> jobs, boolean mayRegainSpace) {
    this.space = space;
    this.jobs = jobs;
    // If a node stays down, its replicas must fit on the others, where only retention can yield.
    capacityBytes =
        Math.min(
            space.capacityBytes(),
            space.upCapacityBytes() + sumJobs(job -> jobs.get(job).retainedBytes()));
    long writingCount = Math.max(1, sumJobs(job -> isWriting(job) ? 1 : 0));
    demands = mapJobs(job -> isWriting(job) ? computeDemand(job, writingCount) : 0);
    long[] zeros = new long[jobs.size()];
    long shareLevel = findLevel(capacityBytes, zeros, demands, true);
    shares = assignBytes(capacityBytes, zeros, shareLevel, shareLevel);

    long[] used = mapJobs(job -> jobs.get(job).usedBytes());
    long reachableBytes = Math.min(capacityBytes, sumJobs(job -> used[job]) + space.freeBytes());
    keptShares = findKeptShares(reachableBytes, shareLevel);
    long[] floors = mapJobs(job -> Math.max(used[job], keptShares[job]));
    limitLevel = findLevel(reachableBytes, floors, demands, true);
    long[] assigned = assignBytes(reachableBytes, floors, limitLevel, shareLevel);
    long spareBytes =
        Math.max(
            0,
            reachableBytes
                - sumJobs(job -> assigned[job])
                - computeNextJobShare(reachableBytes, limitLevel));
    double sparePerByte =
        (double) spareBytes / Math.max(1, sumJobs(job -> isWriting(job) ? assigned[job] : 0));
    long minimumBytes = space.minimumLimitBytes() / writingCount;
    // The end of a loan releases rows for good, although no job may need their space.
    long unlentBytes = mayRegainSpace ? 0 : capacityBytes / 2;
    long loanBytes =
        Math.max(0, reachableBytes - sumJobs(job -> used[job]) - unlentBytes)
            / Math.max(1, sumJobs(job -> jobs.get(job).getReleasableBytes() > 0 ? 1 : 0));
    limits =
        mapJobs(
            job ->
                isWriting(job)
                    ? Longs.max(
                        minimumBytes,
                        Math.min(shares[job], minimumBytes + computeTransientBytes(job)),
                        assigned[job] + (long) (assigned[job] * sparePerByte),
                        computeLimitWithLoan(job, loanBytes))
                    : used[job]);

    // A backlog can fill one node to its reserve, and the loss of another make every blob need it.
    // Jobs then get only their minimum limits, from the reserves.
    boolean usesReserves = space.writableBytes() == 0;
    long[] unused =
        mapJobs(
            job ->
                Math.max(
                    0,
                    Math.min(limits[job], usesReserves ? minimumBytes : Long.MAX_VALUE)
                        - used[job]));
    long writeLevel = findLevel(getWritableBytes(), zeros, unused, false);
    available = mapJobs(job -> Math.min(writeLevel, unused[job]));
  }

  /** Returns the space that is divided into shares. */
  long getCapacityBytes() {
    return capacityBytes;
  }

  /**
   * Returns the capacity that the stored bytes require, given that retention must yield to other
   * jobs' shares. Ingest alone does not raise it above the actual capacity.
   */
  long computeRequiredCapacityBytes() {
    long usedBytes = sumJobs(job -> jobs.get(job).usedBytes());
    long borrowedBytes =
        sumJobs(
            job ->
                Math.max(
                    0,
                    Math.min(
                        jobs.get(job).usedBytes() - shares[job],
                        jobs.get(job).getReleasableBytes())));
    return Math.clamp(
        sumJobs(job -> shares[job]) + borrowedBytes,
        usedBytes,
        (long) (MIN_CAPACITY_PER_USED_BYTE_WITH_LOAN * usedBytes));
  }

  /** Returns the allocation of the job at index {@code job}. */
  Allocation getAllocation(int job) {
    long reserveBytes = computeCommitReserve(job);
    return new Allocation(
        shares[job],
        limits[job],
        available[job],
        reserveBytes,
        Math.min(reserveBytes, getWritableBytes() / 2));
  }

  /**
   * Returns the bytes that each job should release. Longer retention yields to repairs and to any
   * job that is near its limit. The default retention never yields: its job is throttled instead.
   */
  List<Long> listReleases() {
    long[] shortfalls = mapJobs(this::computeShortfall);
    long repairShortfall =
        sumJobs(job -> jobs.get(job).usedBytes() - jobs.get(job).reclaimableBytes())
            - space.capacityBytes();
    long totalShortfall = sumJobs(job -> shortfalls[job]) + Math.max(0, repairShortfall);
    return IntStream.range(0, jobs.size())
        .mapToObj(
            job ->
                Math.min(
                    jobs.get(job).retainedBytes(),
                    Math.max(
                        shortfalls[job], Math.min(totalShortfall, computeBorrowedRetention(job)))))
        .toList();
  }

  /** Returns the space above the nodes' reserves or, once that is full, within them. */
  private long getWritableBytes() {
    return space.writableBytes() == 0 ? space.lastResortBytes() : space.writableBytes();
  }

  private boolean isWriting(int job) {
    return jobs.get(job).capBytes() > 0;
  }

  private long computeDemand(int job, long writingCount) {
    long capBytes = Math.min(jobs.get(job).capBytes(), capacityBytes);
    return Math.max(
        capBytes + capBytes / CAP_PER_OVERHEAD + jobs.get(job).guaranteedBytes(),
        capacityBytes / writingCount / EQUAL_SHARE_PER_MIN_SHARE);
  }

  /**
   * Returns the bytes with which a job reaches its cap although blobs keep delivered rows, as while
   * one shard is down, or with which it can double the rows ahead of its engine's barrier.
   */
  private long computeNeed(int job) {
    Usage usage = jobs.get(job);
    if (!isWriting(job)) {
      return 0;
    }
    long pinnedBytes =
        usage.usedBytes()
            - usage.undeliveredBytes()
            - usage.retainedBytes()
            - usage.reclaimableBytes()
            - usage.abortedBytes();
    long rowBytes = Math.max(Math.min(usage.capBytes(), capacityBytes), 2 * usage.stagedBytes());
    long neededBytes = rowBytes + usage.guaranteedBytes() + pinnedBytes;
    if (usage.external() && pinnedBytes > usage.capBytes() / CAP_PER_OVERHEAD) {
      // The commit reserve is no space for a backlog.
      neededBytes += Math.min(MAX_COMMIT_RESERVE_BYTES, neededBytes / CAP_PER_OVERHEAD);
    }
    return Math.max(demands[job], neededBytes);
  }

  /** Returns the shares that cover their jobs' caps, if all fit beside the used bytes, or zeros. */
  private long[] findKeptShares(long totalBytes, long shareLevel) {
    long[] covering =
        mapJobs(
            job -> jobs.get(job).capBytes() <= shareLevel ? Math.min(shareLevel, demands[job]) : 0);
    return sumJobs(job -> Math.max(jobs.get(job).usedBytes(), covering[job])) <= totalBytes
        ? covering
        : new long[jobs.size()];
  }

  /**
   * Gives each job its demand up to {@code level}, and at least its floor. A job that needs more
   * then competes with the jobs whose caps exceed {@code shareLevel}, which are out of reach
   * anyway.
   */
  private long[] assignBytes(long totalBytes, long[] floors, long level, long shareLevel) {
    long[] assigned = mapJobs(job -> Math.max(floors[job], Math.min(level, demands[job])));
    long[] needs = mapJobs(this::computeNeed);
    if (Arrays.equals(needs, demands)) {
      return assigned;
    }
    long[] kept =
        mapJobs(job -> jobs.get(job).capBytes() <= shareLevel ? assigned[job] : floors[job]);
    long needLevel =
        findLevel(totalBytes - computeNextJobShare(totalBytes, level), kept, needs, false);
    return mapJobs(job -> Math.max(kept[job], Math.min(needLevel, needs[job])));
  }

  /**
   * Only bytes that can be released may lie beyond the share. If the cap already keeps the backlog
   * within it, their indexes may too.
   */
  private long computeLimitWithLoan(int job, long loanBytes) {
    long releasableBytes = jobs.get(job).getReleasableBytes();
    long excessBytes = shares[job] >= demands[job] ? 2 * releasableBytes : releasableBytes;
    return releasableBytes <= 0 || loanBytes == 0
        ? 0
        : Math.min(shares[job] + excessBytes, jobs.get(job).usedBytes() + loanBytes);
  }

  /**
   * Returns the delivered bytes that leave within the default retention. They do not count toward
   * the minimum limit, which would otherwise admit its size only once in each retention.
   */
  private long computeTransientBytes(int job) {
    Usage usage = jobs.get(job);
    return Math.max(0, usage.usedBytes() - usage.undeliveredBytes() - usage.getReleasableBytes());
  }

  private long computeCommitReserve(int job) {
    return jobs.get(job).external()
        ? Math.min(MAX_COMMIT_RESERVE_BYTES, limits[job] / LIMIT_PER_COMMIT_RESERVE)
        : 0;
  }

  /** Returns the available bytes with which a job runs as fast as it would on larger disks. */
  private long computeHeadroom(int job) {
    Usage usage = jobs.get(job);
    long belowCapBytes = Math.max(0, usage.capBytes() - usage.undeliveredBytes());
    return Math.max(
        Math.min(belowCapBytes, limits[job] / LIMIT_PER_MIN_HEADROOM),
        Math.min(usage.expectedBytes(), (long) (limits[job] * MAX_HEADROOM_FRACTION)));
  }

  private long computeShortfall(int job) {
    if (!isWriting(job)) {
      return 0;
    }
    long pendingBytes = jobs.get(job).reclaimableBytes() + space.pendingDeletionBytes();
    return Math.max(
        0, computeHeadroom(job) + computeCommitReserve(job) - available[job] - pendingBytes);
  }

  /** Returns the retained bytes whose release would raise the limits of other jobs. */
  private long computeBorrowedRetention(int job) {
    Usage usage = jobs.get(job);
    return Math.clamp(
        usage.usedBytes()
            - usage.reclaimableBytes()
            - Math.max(keptShares[job], Math.min(limitLevel, demands[job])),
        0,
        usage.retainedBytes());
  }

  /**
   * Returns the highest level at which the jobs fit in {@code totalBytes}, when each takes the
   * level or its ceiling, whichever is less, and at least its floor. Returns 0 if the floors do not
   * fit.
   */
  private static long findLevel(
      long totalBytes, long[] floors, long[] ceilings, boolean includesNextJob) {
    long low = 0;
    long high = totalBytes;
    while (low < high) {
      long level = high - (high - low) / 2;
      long sum = includesNextJob ? computeNextJobShare(totalBytes, level) : 0;
      for (int job = 0; job < floors.length; job++) {
        sum += Math.max(floors[job], Math.min(level, ceilings[job]));
      }
      if (sum <= totalBytes) {
        low = level;
      } else {
        high = level - 1;
      }
    }
    return low;
  }

  private static long computeNextJobShare(long totalBytes, long level) {
    return Math.min(
        level / LARGEST_SHARE_PER_NEXT_JOB_SHARE,
        totalBytes / (LARGEST_SHARE_PER_NEXT_JOB_SHARE + 1));
  }

  private long[] mapJobs(IntToLongFunction function) {
    long[] values = new long[jobs.size()];
    Arrays.setAll(values, function);
    return values;
  }

  private long sumJobs(IntToLongFunction function) {
    return IntStream.range(0, jobs.size()).mapToLong(function).sum();
  }
}
