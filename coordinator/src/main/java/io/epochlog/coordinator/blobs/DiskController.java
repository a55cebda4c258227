package io.epochlog.coordinator.blobs;

import static io.epochlog.core.text.Quantities.formatByteSize;

import io.epochlog.coordinator.blobs.DiskBudget.Allocation;
import io.epochlog.coordinator.blobs.DiskBudget.Usage;
import io.epochlog.coordinator.state.LogState;
import io.epochlog.coordinator.term.MetadataBudget;
import io.epochlog.coordinator.term.Term;
import io.epochlog.rpc.proto.GetStatusResponse;
import io.epochlog.rpc.proto.JobStatus;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Computes the {@link DiskBudget} on each tick, applies it, and explains it in the status. */
public final class DiskController {
  /** The leader's controller of one job. */
  public interface Job {
    /** Returns the recent ingest, in stored bytes. */
    double getSavedBytesPerSecond();

    /** Returns about the retained bytes that {@link #shortenRetention} never releases. */
    long getGuaranteedBytes();

    /** Releases about {@code byteCount} of the oldest bytes beyond the default retention. */
    void shortenRetention(long byteCount, Shortage shortage);
  }

  /** Why retention is shortened. */
  public enum Shortage {
    DISKS("disks are short", "add blob nodes"),
    METADATA("the coordinators' memory is short", "give every coordinator a larger heap (-Xmx)");

    private final String cause;
    private final String remedy;

    Shortage(String cause, String remedy) {
      this.cause = cause;
      this.remedy = remedy;
    }

    /** Returns the warning for a job with {@code retention}. */
    public String describeShortening(Duration retention) {
      return "%s, so committed rows are kept for less than the retention of %d s, but for at least 60 s, and an older backup may be unable to rewind; %s"
          .formatted(cause, retention.toSeconds(), remedy);
    }
  }

  /** Exceeds the time from a release of retained rows until heartbeats report the free space. */
  private static final double RECLAMATION_SECONDS = 4;

  /** Delivered rows stay until their whole blob goes, so open blobs get this part of the limit. */
  private static final int LIMIT_PER_OPEN_BLOBS = 8;

  /** Placement and moves can even out the disks only to within one blob. */
  private static final int MIN_BLOBS_PER_NODE = 32;

  /** A writer ends a blob at this size, whatever the leader allows. */
  private static final long WRITER_MAX_BLOB_BYTES = 512 << 20;

  /** No other job is named as the cause of a limit that reaches this part of the share. */
  private static final double MIN_INTACT_SHARE_FRACTION = 0.9;

  private static final int MAX_LISTED_JOBS = 5;

  private record Entry(
      LogState log,
      long storedBytes,
      Usage usage,
      Allocation allocation,
      Optional<String> throttlingCause,
      Duration maxBlobAge) {
    String getName() {
      return log.getSpec().getName();
    }

    long getBytesAboveShare() {
      return usage.usedBytes() - allocation.shareBytes();
    }
  }

  private final Term term;
  private final BlobNodeRegistry nodes;
  private final DegradedBlobs degraded;
  private final BlobReclaimer reclaimer;
  private final AbsentNodes absentNodes;
  private final SpreadWait spreadWait;
  private final Map<LogState, Entry> entries = new LinkedHashMap<>();
  private long capacityBytes;
  private long smallestNodeBytes;

  /** Measuring the pending deletions scans every vnode, so it is done only while this is set. */
  private boolean spaceShort;

  DiskController(
      Term term, BlobNodeRegistry nodes, DegradedBlobs degraded, BlobReclaimer reclaimer) {
    this.term = term;
    this.nodes = nodes;
    this.degraded = degraded;
    this.reclaimer = reclaimer;
    absentNodes = new AbsentNodes(term, nodes);
    spreadWait = new SpreadWait(term, nodes);
  }

  /** Divides the disks again, and shortens retention where space is short. */
  public void updateBudget(Function<LogState, Job> jobs) {
    boolean measuredDeletions = spaceShort;
    List<LogState> logs = List.copyOf(term.getState().getLogs());
    List<Usage> usages = logs.stream().map(log -> measureUsage(log, jobs.apply(log))).toList();
    absentNodes.updateNodes();
    DiskBudget budget = new DiskBudget(nodes.getSpace(), usages, absentNodes.mayRegainSpace());
    capacityBytes = budget.getCapacityBytes();
    smallestNodeBytes =
        nodes.getTargets().nodes().stream().mapToLong(StorageNode::totalBytes).min().orElse(0);
    List<Long> releases = budget.listReleases();
    MetadataBudget metadata = new MetadataBudget(term);
    BlobAgePolicy ages = new BlobAgePolicy(term.getState(), metadata.getMaxBlobCount());
    boolean isDeleting = usages.stream().anyMatch(usage -> usage.reclaimableBytes() > 0);
    spaceShort =
        releases.stream().anyMatch(byteCount -> byteCount > 0)
            || isDeleting
            || logs.stream().anyMatch(metadata::needsRelease);
    long usedBytes = usages.stream().mapToLong(Usage::usedBytes).sum();

    spreadWait.updateCapacity(budget);
    boolean mayRelease =
        measuredDeletions
            && nodes.isSpaceKnown()
            && !absentNodes.isReturnExpected(usedBytes)
            && !spreadWait.isWaiting();
    entries.clear();
    for (int index = 0; index < logs.size(); index++) {
      LogState log = logs.get(index);
      entries.put(
          log,
          new Entry(
              log,
              getStoredBytes(log),
              usages.get(index),
              budget.getAllocation(index),
              metadata.findThrottlingCause(log),
              ages.getMaxAge(log)));
      if (releases.get(index) > 0 && mayRelease) {
        jobs.apply(log).shortenRetention(releases.get(index), Shortage.DISKS);
      } else if (measuredDeletions && !isDeleting && metadata.needsRelease(log)) {
        // One byte releases the oldest mark, and the next waits until its blobs are deleted.
        jobs.apply(log).shortenRetention(1, Shortage.METADATA);
      }
    }
  }

  /** Returns how many more stored bytes the writers of {@code log} may commit or stage. */
  public long getAvailableBytes(LogState log) {
    Entry entry = entries.get(log);
    if (entry == null || entry.throttlingCause().isPresent()) {
      return 0;
    }
    long growthBytes = Math.max(0, getStoredBytes(log) - entry.storedBytes());
    return Math.max(0, entry.allocation().availableBytes() - growthBytes);
  }

  /** Returns the part of {@link #getAvailableBytes} that an outside engine's barrier may need. */
  public long getCommitReserveBytes(LogState log) {
    return getAllocation(log).commitReserveBytes();
  }

  /**
   * Returns the space beyond its limit that an external job may use to reach a commit. An engine
   * that keeps restarting without one gets none, once it has abandoned twice its share.
   */
  public long getOverdraftBytes(LogState log, long abandonedBytes) {
    Allocation allocation = getAllocation(log);
    return abandonedBytes > 2 * allocation.shareBytes() ? 0 : allocation.overdraftBytes();
  }

  /** Returns the size at which each of {@code writerCount} writers ends a blob, or 0 if unknown. */
  public long getMaxBlobBytes(LogState log, int writerCount) {
    return Math.min(
        smallestNodeBytes / MIN_BLOBS_PER_NODE,
        getAllocation(log).limitBytes() / LIMIT_PER_OPEN_BLOBS / Math.max(1, writerCount));
  }

  /** Returns the age at which the writers of {@code log} end a blob, or zero if unknown. */
  public Duration getMaxBlobAge(LogState log) {
    Entry entry = entries.get(log);
    return entry == null ? Duration.ZERO : entry.maxBlobAge();
  }

  /** Adds the size of the metadata, and how long it would last if every sink stopped now. */
  public void describeMetadata(Function<LogState, Job> jobs, GetStatusResponse.Builder status) {
    MetadataBudget metadata = new MetadataBudget(term);
    BlobAgePolicy ages = new BlobAgePolicy(term.getState(), metadata.getMaxBlobCount());
    double blobsPerSecond = 0;
    for (LogState log : term.getState().getLogs()) {
      long blobBytes = Math.min(WRITER_MAX_BLOB_BYTES, getMaxBlobBytes(log, log.countWriters()));
      blobsPerSecond +=
          Math.max(
              ages.estimateBlobsPerSecond(log),
              blobBytes == 0 ? 0 : jobs.apply(log).getSavedBytesPerSecond() / blobBytes);
    }
    metadata.describeUsage(blobsPerSecond, status);
  }

  /** Adds a job's share and its effective cap to {@code status}, and says what lowers that cap. */
  public void describeJob(LogState log, JobStatus.Builder status) {
    long capBytes = log.getSpec().getBacklogCapBytes();
    status.setEffectiveCapBytes(capBytes);
    Entry entry = entries.get(log);
    if (entry == null) {
      return;
    }
    Allocation allocation = entry.allocation();
    status.setDiskUsedBytes(entry.usage().usedBytes()).setDiskShareBytes(allocation.shareBytes());
    if (log.hasInputEnded() || !nodes.isSpaceKnown()) {
      return;
    }
    entry.throttlingCause().ifPresent(status::addWarnings);
    if (spreadWait.isWaiting() && entry.usage().getReleasableBytes() > 0) {
      status.addWarnings(
          "the capacity has fallen to that of the smallest failure domain, so the job may be throttled for up to 10 minutes before its retention is shortened; add that domain's other blob nodes, or remove all of them");
    }
    long effectiveBytes = entry.usage().undeliveredBytes() + computeRoomBytes(entry);
    if (effectiveBytes >= capBytes) {
      return;
    }
    Entry holder = findLargestBorrower(entry).orElse(entry);
    status
        .setEffectiveCapBytes(effectiveBytes)
        .setDiskHolder(holder.getName())
        .addWarnings(
            "disk space limits the backlog to %s, below the backlog_cap of %s: job %s holds %s and its share is %s; add blob nodes, lower other caps or let that job's sinks catch up"
                .formatted(
                    formatByteSize(effectiveBytes),
                    formatByteSize(capBytes),
                    holder.getName(),
                    formatByteSize(holder.usage().usedBytes()),
                    formatByteSize(holder.allocation().shareBytes())));
  }

  /** Returns what the job can still write if no row is released, whatever its backlog cap. */
  public OptionalLong findRoomBytes(LogState log) {
    Entry entry = entries.get(log);
    return entry == null || !nodes.isSpaceKnown()
        ? OptionalLong.empty()
        : OptionalLong.of(computeRoomBytes(entry));
  }

  private long computeRoomBytes(Entry entry) {
    Allocation allocation = entry.allocation();
    long returnableBytes =
        entries.values().stream()
            .filter(other -> !other.equals(entry))
            .mapToLong(
                other ->
                    Math.max(
                        0,
                        Math.min(other.getBytesAboveShare(), other.usage().getReleasableBytes())))
            .sum();
    long limitBytes =
        Math.max(
            allocation.limitBytes(),
            Math.min(allocation.shareBytes(), allocation.limitBytes() + returnableBytes));
    long unusedBytes = limitBytes - allocation.commitReserveBytes() - entry.usage().usedBytes();
    return Math.max(0, unusedBytes + entry.usage().getReleasableBytes());
  }

  /** Adds the capacity to {@code status}, and a warning if it does not cover the caps. */
  void describeCluster(GetStatusResponse.Builder status) {
    status.setDiskCapacityBytes(capacityBytes);
    List<Entry> limited =
        entries.values().stream()
            .filter(entry -> entry.allocation().shareBytes() < entry.usage().capBytes())
            .sorted(Comparator.comparing(Entry::getName))
            .toList();
    if (limited.isEmpty() || !nodes.isSpaceKnown()) {
      return;
    }
    double totalCapBytes =
        entries.values().stream().mapToDouble(entry -> (double) entry.usage().capBytes()).sum();
    status.setDiskWarning(
        "the backlog caps exceed the disk space: they total %s, and the blob nodes hold %s of one replica, including overhead and space for a new job; each of these jobs is guaranteed only %s: %s%s; add blob nodes or lower a backlog_cap"
            .formatted(
                formatByteSize((long) totalCapBytes),
                formatByteSize(capacityBytes),
                formatByteSize(limited.getFirst().allocation().shareBytes()),
                limited.stream()
                    .limit(MAX_LISTED_JOBS)
                    .map(Entry::getName)
                    .collect(Collectors.joining(", ")),
                limited.size() > MAX_LISTED_JOBS
                    ? " and " + (limited.size() - MAX_LISTED_JOBS) + " more"
                    : ""));
  }

  /** Returns the job that holds the most above its share, if that lowers {@code limited}. */
  private Optional<Entry> findLargestBorrower(Entry limited) {
    return limited.allocation().limitBytes()
            >= MIN_INTACT_SHARE_FRACTION * limited.allocation().shareBytes()
        ? Optional.empty()
        : entries.values().stream()
            .filter(entry -> entry.getBytesAboveShare() > 0)
            .max(Comparator.comparingLong(Entry::getBytesAboveShare));
  }

  private Allocation getAllocation(LogState log) {
    Entry entry = entries.get(log);
    return entry == null ? Allocation.NONE : entry.allocation();
  }

  private long getStoredBytes(LogState log) {
    return term.getState().getBlobs().getLogBlobs(log).getStoredBytes();
  }

  private Usage measureUsage(LogState log, Job job) {
    double seconds = RECLAMATION_SECONDS + log.getSpec().getCheckpointIntervalMs() / 1e3;
    return new Usage(
        log.hasInputEnded() ? 0 : log.getSpec().getBacklogCapBytes(),
        getStoredBytes(log) + degraded.getAbortedBytes(log),
        log.getBacklogBytes() + log.getAttempts().getStagedBytes(),
        log.getRetainedBytes(),
        job.getGuaranteedBytes(),
        spaceShort ? reclaimer.getPendingBytes(log) : 0,
        (long) (job.getSavedBytesPerSecond() * seconds),
        log.getAttempts().getOpenStagedBytes(),
        degraded.getAbortedBytes(log),
        !log.getSpec().hasSource());
  }
}
