package io.epochlog.coordinator.write;

import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.ByteString;
import io.epochlog.coordinator.blobs.BlobNodeRegistry;
import io.epochlog.coordinator.blobs.ExtentVerifier;
import io.epochlog.coordinator.proto.BlobRecord;
import io.epochlog.coordinator.proto.CommandResult;
import io.epochlog.coordinator.proto.CommitCheckpoint;
import io.epochlog.coordinator.state.LogState;
import io.epochlog.coordinator.term.CommandQueue;
import io.epochlog.coordinator.term.Term;
import io.epochlog.coordinator.write.checkpoint.BarrierSchedule;
import io.epochlog.coordinator.write.checkpoint.CheckpointTimer;
import io.epochlog.coordinator.write.checkpoint.CompletionRecorder;
import io.epochlog.core.runtime.ScheduledTask;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.proto.BlobExtent;
import io.epochlog.rpc.proto.CheckpointRecord;
import io.epochlog.rpc.proto.PhaseId;
import io.epochlog.rpc.proto.PhaseKind;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Issues the barriers of one log, and commits the segments of its groups as epochs.
 *
 * <p>One barrier is open at a time, so the only one that any leader can have issued beyond the last
 * checkpoint is that of {@link LogState#getNextEpoch}. It stays open while groups are replaced: the
 * others' reports still count, and a new group's first segment ends at it.
 *
 * <p>An epoch waits for all groups, or for at most the job's {@code max_barrier_wait} once half
 * have reported. A late segment joins the next epoch. A barrier's checkpoint completes only when
 * the segments of all groups are committed through it, so its latency hides no late group.
 */
final class EpochCommitter {
  /** The segments that one group adds to an epoch. */
  record Contribution(WriterGroup group, List<WriterGroup.Segment> segments) {}

  /** A late segment gets an early barrier if the next one is further away. */
  private static final Duration MAX_LATE_SEGMENT_DELAY = Duration.ofSeconds(1);

  /** A blob's record grows whenever its segments change between late and punctual. */
  private static final int MAX_SEGMENT_RUN_COUNT = 16;

  private final Term term;
  private final LogState log;
  private final WriterGroups groups;
  private final ExtentVerifier extents;
  private final CompletionRecorder completions;
  private final BarrierSchedule schedule;
  private final CheckpointTimer timer;
  private final Runnable onDue;
  private @Nullable ScheduledTask dueTimer;
  private long barrierEpoch;
  private long segmentEndNanos;
  private boolean barrierOpen;
  private boolean finalBarrierIssued;
  private boolean waitsForAllGroups;

  /** When the open epoch stops waiting for late groups. */
  private OptionalLong waitEndNanos = OptionalLong.empty();

  /** The committed epochs whose barriers some group's committed segments do not cover yet. */
  private final Queue<Long> incompleteEpochs = new ArrayDeque<>();

  private final Map<WriterGroup, Long> fragmentedBlobIds = new HashMap<>();

  /** The groups that have not reported the open barrier. */
  private int missingCount;

  /** {@code onDue} runs when a barrier may be issued, or the wait for late groups has ended. */
  EpochCommitter(
      Term term,
      LogState log,
      WriterGroups groups,
      BlobNodeRegistry blobNodes,
      CommandQueue backgroundCommands,
      Runnable onDue) {
    this.term = term;
    this.log = log;
    this.groups = groups;
    this.onDue = onDue;
    extents = new ExtentVerifier(term, blobNodes);
    completions = new CompletionRecorder(term, log, backgroundCommands);
    schedule = new BarrierSchedule(term.getLoop(), log);
    timer = new CheckpointTimer(term.getLoop(), log);
    segmentEndNanos = term.getLoop().getNanoTime();
  }

  /** Returns the last barrier that was issued, or 0. */
  long getBarrierEpoch() {
    return barrierEpoch;
  }

  /** Returns when the segments of the last barrier have ended, or will end. */
  long getSegmentEndNanos() {
    return segmentEndNanos;
  }

  /** Returns whether the last barrier's epoch is not committed yet. */
  boolean isBarrierOpen() {
    return barrierOpen;
  }

  boolean areReportsComplete() {
    return barrierOpen && missingCount == 0;
  }

  /** Returns whether all splits have ended, and no barrier has been issued since. */
  boolean needsFinalBarrier() {
    return !finalBarrierIssued && groups.haveSplitsEnded();
  }

  /**
   * Issues a barrier and returns true if one is due or {@code isUrgent}. Otherwise it schedules
   * {@code onDue}.
   */
  boolean tryIssueBarrier(BooleanSupplier isUrgent) {
    checkState(!barrierOpen, "a barrier follows epoch %s, which is open", barrierEpoch);
    schedule.startIfNew();
    if (schedule.followInterval()) {
      cancelTimer();
    }
    long waitNanos = schedule.getNanosUntilAnnouncement(groups.countGroups());
    // Such a barrier waits for all, or a group that is always late would cause one after another.
    boolean collectsLateSegments =
        getNanosUntilDue() > MAX_LATE_SEGMENT_DELAY.toNanos() && hasLateSegments();
    if (waitNanos > 0 && !collectsLateSegments && !isUrgent.getAsBoolean()) {
      scheduleTimer(waitNanos);
      return false;
    }
    cancelTimer();
    segmentEndNanos = schedule.chooseSegmentEndNanos(groups.countGroups());
    schedule.recordBarrier(segmentEndNanos);
    timer.recordBarrier(segmentEndNanos);
    barrierEpoch = log.getNextEpoch().value();
    barrierOpen = true;
    finalBarrierIssued |= groups.haveSplitsEnded();
    // The input ends only in an epoch with all groups.
    waitsForAllGroups = collectsLateSegments || groups.haveSplitsEnded();
    waitEndNanos = OptionalLong.empty();
    missingCount = groups.countGroups();
    return true;
  }

  private boolean hasLateSegments() {
    return !incompleteEpochs.isEmpty()
        && groups.listGroups().stream().anyMatch(group -> !group.listFinishedSegments(0).isEmpty());
  }

  /** Records that {@code group} has just reported the last barrier. */
  void recordReport(WriterGroup group) {
    if (!barrierOpen) {
      return;
    }
    missingCount--;
    timer.recordReport(group.getNodeId());
    if (log.getSpec().hasMaxBarrierWaitMs()
        && !waitsForAllGroups
        && waitEndNanos.isEmpty()
        && 2 * missingCount <= groups.countGroups()) {
      long waitNanos = TimeUnit.MILLISECONDS.toNanos(log.getSpec().getMaxBarrierWaitMs());
      waitEndNanos = OptionalLong.of(term.getLoop().getNanoTime() + waitNanos);
      scheduleTimer(waitNanos);
    }
  }

  /** Follows a change of the groups. Without a live one, the open barrier becomes due again. */
  void followGroups() {
    finalBarrierIssued = false;
    fragmentedBlobIds.keySet().removeIf(WriterGroup::isFenced);
    missingCount =
        (int)
            groups.listGroups().stream().filter(group -> !group.hasReported(barrierEpoch)).count();
    if (!groups.hasLiveGroup()) {
      cancelTimer();
      if (barrierOpen) {
        schedule.recordAbort();
      }
      barrierOpen = false;
      barrierEpoch = 0;
    }
  }

  /**
   * Returns the segments of the open epoch, or nothing while it has to wait for a report or for the
   * confirmation of a replica. A group whose replicas have lost a segment fails.
   */
  List<Contribution> collectEpoch() {
    boolean hasWaitEnded =
        waitEndNanos.isPresent() && term.getLoop().getNanoTime() >= waitEndNanos.getAsLong();
    if (!areReportsComplete() && !hasWaitEnded) {
      return List.of();
    }
    List<Contribution> epoch = new ArrayList<>();
    for (WriterGroup group : groups.listGroups()) {
      List<WriterGroup.Segment> segments = listConfirmedSegments(group);
      if (!segments.isEmpty()) {
        epoch.add(new Contribution(group, segments));
      }
    }
    long punctualCount = epoch.stream().filter(this::isPunctual).count();
    return punctualCount >= (hasWaitEnded ? 1 : groups.countGroups()) ? epoch : List.of();
  }

  private boolean isPunctual(Contribution contribution) {
    return contribution.segments().getLast().getNumber() == barrierEpoch;
  }

  private List<WriterGroup.Segment> listConfirmedSegments(WriterGroup group) {
    try {
      return group.listFinishedSegments(0).stream()
          .takeWhile(
              segment ->
                  extents.areConfirmed(
                      segment.listExtents(), segment.startVerification(term.getActiveNanos())))
          .toList();
    } catch (RpcException loss) {
      group.recordFailure(loss.getError().getMessage());
      return List.of();
    }
  }

  /** Replicates the result of {@link #collectEpoch}. */
  CompletableFuture<CommandResult> submitEpoch(List<Contribution> epoch) {
    cancelTimer();
    // No report starts another wait.
    waitsForAllGroups = true;
    List<WriterGroup.Segment> segments =
        epoch.stream()
            .flatMap(contribution -> contribution.segments().stream())
            .sorted(Comparator.comparingLong(WriterGroup.Segment::getNumber))
            .toList();
    CommitCheckpoint.Builder command =
        CommitCheckpoint.newBuilder()
            .setPhase(
                PhaseId.newBuilder()
                    .setLogId(log.getId().toString())
                    .setKind(PhaseKind.CHECKPOINT)
                    .setGeneration(groups.getPlanGeneration())
                    .setEpoch(barrierEpoch))
            .setHasLateGroups(
                epoch.size() < groups.countGroups()
                    || segments.getFirst().getNumber() < barrierEpoch)
            .setPreviousEpoch(log.getCommittedEpoch().value())
            .setDueAtMs(schedule.getOldestDueAtMillis())
            .setNextDueAtMs(schedule.getNextDueAtMillis());
    // Concatenated protobuf messages parse as their merge.
    ByteString encoded = command.build().toByteString();
    for (WriterGroup.Segment segment : segments) {
      command.addAllReports(segment.getReports());
      encoded = encoded.concat(segment.getEncodedReports());
      extents.recordGrowth(segment.listExtents());
    }
    return term.getSharedCommands().submitCheckpoint(command.build(), encoded);
  }

  /** Records that {@link #submitEpoch} has succeeded. */
  void recordCommit(List<Contribution> epoch) {
    barrierOpen = false;
    for (Contribution contribution : epoch) {
      contribution.group().recordCommit(contribution.segments().getLast());
      if (contribution.segments().getFirst().getNumber() < barrierEpoch) {
        findFragmentedBlob(contribution);
      }
    }
    incompleteEpochs.add(barrierEpoch);
    long coveredEpoch =
        groups.listGroups().stream().mapToLong(WriterGroup::findCoveredBarrier).min().orElseThrow();
    while (!incompleteEpochs.isEmpty() && incompleteEpochs.element() <= coveredEpoch) {
      completions.recordCompletion(incompleteEpochs.remove());
    }
    timer.recordCommit(term.getActorCounts().writingJobCount());
    schedule.alignNextBarrier();
    schedule.recordCheckpoint();
  }

  private void findFragmentedBlob(Contribution contribution) {
    for (BlobExtent extent : contribution.segments().getLast().listExtents()) {
      BlobRecord blob = term.getState().getBlobs().findBlob(extent.getBlobId());
      if (blob != null && blob.getSegmentRunsCount() >= MAX_SEGMENT_RUN_COUNT) {
        fragmentedBlobIds.put(contribution.group(), blob.getBlobId());
      }
    }
  }

  /** Returns the last blob that {@code group} should end, to limit the size of its record. */
  Optional<Long> findBlobToEnd(WriterGroup group) {
    return Optional.ofNullable(fragmentedBlobIds.get(group));
  }

  /** Returns the time until the next barrier is due, which is not positive if it is. */
  long getNanosUntilDue() {
    return schedule.getNanosUntilDue();
  }

  /** Adds the completion time of {@code checkpoint}, whose replication may still be pending. */
  CheckpointRecord addCompletion(CheckpointRecord checkpoint) {
    return completions.addCompletion(checkpoint);
  }

  private void scheduleTimer(long waitNanos) {
    if (dueTimer == null) {
      dueTimer =
          term.getLoop()
              .schedule(
                  Duration.ofNanos(waitNanos),
                  () -> {
                    dueTimer = null;
                    onDue.run();
                  });
    }
  }

  void cancelTimer() {
    if (dueTimer != null) {
      dueTimer.cancel();
      dueTimer = null;
    }
  }
}
