package io.epochlog.coordinator.state.sink;

import com.google.common.collect.Comparators;
import com.google.common.primitives.Longs;
import com.google.protobuf.InvalidProtocolBufferException;
import io.epochlog.coordinator.proto.AdvanceRetention;
import io.epochlog.coordinator.proto.Confirmation;
import io.epochlog.coordinator.proto.RetentionRecord;
import io.epochlog.coordinator.proto.RetentionSnapshot;
import io.epochlog.coordinator.state.LogState;
import io.epochlog.coordinator.state.StateMachineOnly;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.rpc.JobRetention;
import io.epochlog.rpc.VnodeRanges;
import io.epochlog.rpc.proto.JobSpec;
import io.epochlog.rpc.proto.TruncationPoints;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * The rows that a sink has committed and that the log keeps, in case the sink loses its last
 * commits. They lie between the released positions, which only rise, and the committed ones.
 *
 * <p>A snapshot holds the committed positions at one time. A vnode is released up to a snapshot
 * once the sink was seen to hold its rows a full retention after that time, so an outage releases
 * nothing. Times are those of a replicated clock that leaders advance by their monotonic time: a
 * jump of a wall clock has no effect, and a change of leader only lengthens the retention.
 *
 * <p>A restore can remove rows, and a late commit or another restore can put them back. After a
 * restore, the retention of all retained rows therefore starts again. A shortage of space can still
 * release the rows that it could release before, or a long retention would keep a job from its cap.
 */
public final class Retention {
  /** The retention of a job that sets none. */
  public static final Duration DEFAULT_DURATION = JobRetention.DEFAULT_DURATION;

  private static final int SNAPSHOTS_PER_DEFAULT_DURATION = 4;
  private static final int SNAPSHOTS_PER_LONGER_DURATION = 8;

  private final VnodePositions committed;
  private final VnodePositions released;
  private final List<RetentionSnapshot> snapshots;
  private final long[] confirmedTimesMillis;
  private long timeMillis;
  private long restartTimeMillis;

  /** Snapshots up to this time had been held for the default retention before a restart. */
  private long releasableTimeMillis;

  /** Derived from the snapshots when the leader asks for it. */
  private OptionalLong releasableEndBytes = OptionalLong.empty();

  @StateMachineOnly
  public Retention(RetentionRecord stored, VnodePositions committed) {
    this.committed = committed;
    VnodeRange vnodes = committed.getAllVnodes();
    released =
        new VnodePositions(
            stored.hasReleased() ? stored.getReleased() : committed.copyPoints(vnodes));
    snapshots = new ArrayList<>(stored.getSnapshotsList());
    confirmedTimesMillis =
        Arrays.copyOf(Longs.toArray(stored.getConfirmedTimesMsList()), vnodes.getSize());
    timeMillis = stored.getTimeMs();
    restartTimeMillis = stored.getRestartTimeMs();
    releasableTimeMillis = stored.getReleasableTimeMs();
  }

  /** Returns the part of the retention of {@code job} that short disks never release. */
  public static Duration getGuaranteedDuration(JobSpec job) {
    return Comparators.min(JobRetention.getDuration(job), DEFAULT_DURATION);
  }

  /** Returns whether the retention of {@code job} has a part that yields to a shortage. */
  public static boolean exceedsDefault(JobSpec job) {
    return JobRetention.getDuration(job).compareTo(DEFAULT_DURATION) > 0;
  }

  RetentionRecord toRecord() {
    return RetentionRecord.newBuilder()
        .setTimeMs(timeMillis)
        .setRestartTimeMs(restartTimeMillis)
        .setReleasableTimeMs(releasableTimeMillis)
        .setReleased(released.copyPoints(released.getAllVnodes()))
        .addAllSnapshots(snapshots)
        .addAllConfirmedTimesMs(Longs.asList(confirmedTimesMillis))
        .build();
  }

  /** Returns the time of the retention clock. */
  public long getTimeMillis() {
    return timeMillis;
  }

  /** Returns the number of rows that are committed and not released. */
  public long getRetainedRowCount() {
    return committed.getCounters().getTotalRows() - released.getCounters().getTotalRows();
  }

  /** Returns whether no replicated confirmation follows the commit of some retained row. */
  public boolean hasUnconfirmedRows() {
    return getRetainedRowCount() > 0
        && (snapshots.isEmpty()
            || Longs.min(confirmedTimesMillis) < snapshots.getLast().getTimeMs()
            || decodeSnapshot(snapshots.getLast()).getCounters().getTotalRows()
                < committed.getCounters().getTotalRows());
  }

  /** Returns the stored bytes from the start of the log to the released positions. */
  public long getReleasedBytes() {
    return released.getCounters().getTotalBytes();
  }

  /**
   * Returns the stored bytes from the start of the log to the newest snapshot that every vnode has
   * held for the default retention, before the last restart or since.
   */
  public long getReleasableEndBytes() {
    if (releasableEndBytes.isEmpty()) {
      releasableEndBytes = OptionalLong.of(findSnapshotEndBytes(computeReleasableTimeMillis()));
    }
    return Math.max(getReleasedBytes(), releasableEndBytes.getAsLong());
  }

  /** Returns the stored bytes from the log's start to the newest snapshot by {@code dueMillis}. */
  private long findSnapshotEndBytes(long dueMillis) {
    return snapshots.reversed().stream()
        .filter(snapshot -> snapshot.getTimeMs() <= dueMillis)
        .findFirst()
        .map(snapshot -> decodeSnapshot(snapshot).getCounters().getTotalBytes())
        .orElse(0L);
  }

  /**
   * Returns whether each row of {@code log} through {@code epoch} is released, or the sink was seen
   * to hold it for {@code duration}.
   */
  boolean isHeldThrough(long epoch, LogState log, Duration duration) {
    PositionTest covers =
        (positions, vnode) ->
            positions.getEpoch(vnode) >= epoch
                || positions.getSequence(vnode) == log.getSaved().getSequence(vnode);
    int[] pending = streamVnodes().filter(vnode -> !covers.isHeld(released, vnode)).toArray();
    for (RetentionSnapshot snapshot : snapshots) {
      VnodePositions marked = decodeSnapshot(snapshot);
      long dueMillis = getStartTimeMillis(snapshot) + duration.toMillis();
      pending =
          Arrays.stream(pending)
              .filter(
                  vnode -> confirmedTimesMillis[vnode] < dueMillis || !covers.isHeld(marked, vnode))
              .toArray();
    }
    return pending.length == 0;
  }

  @StateMachineOnly
  public long getRetentionSnapshotBytes() {
    return snapshots.stream().mapToLong(snapshot -> snapshot.getPoints().size()).sum();
  }

  @StateMachineOnly
  public VnodePositions getReleased() {
    return released;
  }

  /** Follows a rise of the committed position of {@code vnode}. Empty epochs are not retained. */
  @StateMachineOnly
  public void recordCommit(int vnode, boolean retainRows) {
    if (!retainRows || released.getSequence(vnode) == committed.getSequence(vnode)) {
      released.copyPosition(vnode, committed);
    }
  }

  /**
   * Applies {@code command}, and releases rows only of the vnodes that are {@code verified}.
   *
   * @param hasBuckets whether each vnode's confirmation is that of a bucket, which has rows of all
   *     vnodes
   */
  @StateMachineOnly
  public void advanceTime(
      AdvanceRetention command, JobSpec job, IntPredicate verified, boolean hasBuckets) {
    for (Confirmation confirmation : command.getConfirmationsList()) {
      VnodeRange vnodes = VnodeRanges.fromMessage(confirmation.getVnodes());
      for (int vnode = vnodes.start(); vnode < vnodes.end(); vnode++) {
        confirmedTimesMillis[vnode] =
            Math.max(confirmedTimesMillis[vnode], confirmation.getTimeMs());
      }
    }
    timeMillis += command.getElapsedMs();
    releasableEndBytes = OptionalLong.empty();
    if (snapshots.isEmpty()
        || decodeSnapshot(snapshots.getLast()).getCounters().getTotalRows()
            < committed.getCounters().getTotalRows()) {
      snapshots.add(encodeSnapshot(timeMillis, committed));
    }

    long retentionMillis = JobRetention.getDuration(job).toMillis();
    long guaranteedMillis = getGuaranteedDuration(job).toMillis();
    BitSet healthy = new BitSet();
    command.getHealthyVnodesList().forEach(range -> healthy.set(range.getStart(), range.getEnd()));
    for (RetentionSnapshot snapshot : snapshots) {
      boolean needsSpace = getReleasedBytes() < command.getTargetReleasedBytes();
      long startMillis =
          needsSpace && snapshot.getTimeMs() <= releasableTimeMillis
              ? snapshot.getTimeMs()
              : getStartTimeMillis(snapshot);
      long dueMillis = startMillis + (needsSpace ? guaranteedMillis : retentionMillis);
      IntPredicate isDue =
          verified.and(
              vnode ->
                  confirmedTimesMillis[vnode] >= dueMillis || (needsSpace && healthy.get(vnode)));
      if (!hasBuckets || streamVnodes().allMatch(isDue)) {
        releaseSnapshot(snapshot, command, isDue);
      }
    }
    while (!snapshots.isEmpty() && isReleased(decodeSnapshot(snapshots.getFirst()), command)) {
      snapshots.removeFirst();
    }
    thinSnapshots(
        guaranteedMillis / SNAPSHOTS_PER_DEFAULT_DURATION,
        retentionMillis / SNAPSHOTS_PER_LONGER_DURATION);
  }

  /** Decides whether a sink holds all rows of a vnode up to a position. */
  interface PositionTest {
    boolean isHeld(VnodePositions positions, int vnode);
  }

  /**
   * Lowers the committed position of each of {@code vnodes} to the newest snapshot that the sink
   * holds, or else to the released position. Later snapshots are lowered too, because the retention
   * of rows that are committed again starts again.
   */
  void rewindVnodes(int[] vnodes, PositionTest test) {
    if (vnodes.length == 0) {
      return;
    }
    Arrays.stream(vnodes).forEach(vnode -> committed.copyPosition(vnode, released));
    for (int index = 0; index < snapshots.size(); index++) {
      VnodePositions marked = decodeSnapshot(snapshots.get(index));
      int[] lostVnodes =
          Arrays.stream(vnodes).filter(vnode -> !test.isHeld(marked, vnode)).toArray();
      Arrays.stream(lostVnodes).forEach(vnode -> marked.copyPosition(vnode, committed));
      for (int vnode : vnodes) {
        if (marked.getSequence(vnode) > committed.getSequence(vnode)) {
          committed.copyPosition(vnode, marked);
        }
      }
      snapshots.set(index, encodeSnapshot(snapshots.get(index).getTimeMs(), marked));
    }
  }

  /** Counts the retention of every retained row from {@code startTimeMillis} at the earliest. */
  void restartRetention(long startTimeMillis) {
    releasableTimeMillis = computeReleasableTimeMillis();
    restartTimeMillis = Math.max(restartTimeMillis, startTimeMillis);
  }

  /** Returns the time of the newest snapshots that a shortage of space can release. */
  private long computeReleasableTimeMillis() {
    long heldSinceMillis = Longs.min(confirmedTimesMillis) - DEFAULT_DURATION.toMillis();
    return heldSinceMillis >= restartTimeMillis ? heldSinceMillis : releasableTimeMillis;
  }

  private long getStartTimeMillis(RetentionSnapshot snapshot) {
    return Math.max(snapshot.getTimeMs(), restartTimeMillis);
  }

  private void releaseSnapshot(
      RetentionSnapshot snapshot, AdvanceRetention command, IntPredicate isDue) {
    int[] vnodes = streamVnodes().filter(isDue).toArray();
    if (vnodes.length == 0) {
      return;
    }
    VnodePositions marked = decodeSnapshot(snapshot);
    for (int vnode : vnodes) {
      if (isAfterRelease(marked, vnode, command)) {
        released.copyPosition(vnode, marked);
        recordCommit(vnode, /* retainRows= */ true);
      }
    }
  }

  private boolean isReleased(VnodePositions marked, AdvanceRetention command) {
    return streamVnodes().noneMatch(vnode -> isAfterRelease(marked, vnode, command));
  }

  /**
   * A blob is kept for the lowest released epoch of its vnodes, so epochs without a row count too.
   * After a rewind, a snapshot's epoch can exceed the committed one.
   */
  private boolean isAfterRelease(VnodePositions marked, int vnode, AdvanceRetention command) {
    return marked.getSequence(vnode) == released.getSequence(vnode)
        ? command.getReleaseEmptyEpochs()
            && marked.getEpoch(vnode) > released.getEpoch(vnode)
            && marked.getEpoch(vnode) <= committed.getEpoch(vnode)
        : marked.getSequence(vnode) > released.getSequence(vnode);
  }

  /** Lets the time between snapshots grow with their age, so that days need a few dozen. */
  private void thinSnapshots(long minGapMillis, long maxGapMillis) {
    for (int index = snapshots.size() - 2; index > 0; index--) {
      long nextMillis = snapshots.get(index + 1).getTimeMs();
      long ageMillis = timeMillis - nextMillis;
      // A snapshot beyond the retention waits for a shard in an outage, and has no upper bound.
      boolean isOverdue = ageMillis > 2 * SNAPSHOTS_PER_LONGER_DURATION * maxGapMillis;
      long gapMillis =
          Math.max(minGapMillis, isOverdue ? ageMillis : Math.min(ageMillis / 2, maxGapMillis));
      if (nextMillis - snapshots.get(index - 1).getTimeMs() <= gapMillis) {
        snapshots.remove(index);
      }
    }
  }

  private IntStream streamVnodes() {
    return IntStream.range(0, confirmedTimesMillis.length);
  }

  private static RetentionSnapshot encodeSnapshot(
      long snapshotTimeMillis, VnodePositions positions) {
    return RetentionSnapshot.newBuilder()
        .setTimeMs(snapshotTimeMillis)
        .setPoints(positions.copyPoints(positions.getAllVnodes()).toByteString())
        .build();
  }

  private static VnodePositions decodeSnapshot(RetentionSnapshot snapshot) {
    try {
      return new VnodePositions(TruncationPoints.parseFrom(snapshot.getPoints()));
    } catch (InvalidProtocolBufferException malformed) {
      throw new IllegalStateException(
          "the retention mark at " + snapshot.getTimeMs() + " ms is malformed", malformed);
    }
  }
}
