package io.epochlog.coordinator.write;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.epochlog.coordinator.blobs.BlobNodeRegistry;
import io.epochlog.coordinator.blobs.ExtentVerifier;
import io.epochlog.coordinator.proto.BlobRecord;
import io.epochlog.coordinator.proto.CommandResult;
import io.epochlog.coordinator.proto.CommitCheckpoint;
import io.epochlog.coordinator.state.LogState;
import io.epochlog.coordinator.term.CommandQueue;
import io.epochlog.coordinator.term.Term;
import io.epochlog.coordinator.write.checkpoint.Barrier;
import io.epochlog.coordinator.write.checkpoint.BarrierSchedule;
import io.epochlog.coordinator.write.checkpoint.CheckpointTimer;
import io.epochlog.coordinator.write.checkpoint.CompletionRecorder;
import io.epochlog.core.feature.FeatureLevel;
import io.epochlog.core.runtime.ScheduledTask;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.proto.BlobExtent;
import io.epochlog.rpc.proto.CheckpointRecord;
import io.epochlog.rpc.proto.PhaseId;
import io.epochlog.rpc.proto.PhaseKind;
import io.epochlog.rpc.proto.PollWriterResponse;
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
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Issues the barriers of one log, and commits the segments of its groups as epochs.
 *
 * <p>Epochs are committed in order, from {@link LogState#getNextEpoch}. Their barriers stay open
 * while groups are replaced: the others' reports still count, and a new group's first segment ends
 * at the oldest.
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
  private final Consumer<Barrier> onBarrier;
  private final Runnable onDue;
  private @Nullable ScheduledTask dueTimer;
  private long barrierEpoch;
  private long segmentEndNanos;
  private boolean finalBarrierIssued;

  /** The committed epochs whose barriers some group's committed segments do not cover yet. */
  private final Queue<Long> incompleteEpochs = new ArrayDeque<>();

  private final Map<WriterGroup, Long> fragmentedBlobIds = new HashMap<>();

  /**
   * {@code onBarrier} gets each new barrier. {@code onDue} runs when a barrier may be issued, or
   * the wait for late groups has ended.
   */
  EpochCommitter(
      Term term,
      LogState log,
      WriterGroups groups,
      BlobNodeRegistry blobNodes,
      CommandQueue backgroundCommands,
      Consumer<Barrier> onBarrier,
      Runnable onDue) {
    this.term = term;
    this.log = log;
    this.groups = groups;
    this.onBarrier = onBarrier;
    this.onDue = onDue;
    extents = new ExtentVerifier(term, blobNodes);
    completions = new CompletionRecorder(term, log, backgroundCommands);
    schedule = new BarrierSchedule(term.getLoop(), log);
    timer = new CheckpointTimer(term, log);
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

  /** Returns whether the epoch of some barrier is not committed yet. */
  boolean isBarrierOpen() {
    return schedule.findOldestBarrier() != null;
  }

  /** Returns whether all groups have reported the oldest open barrier. */
  boolean areReportsComplete() {
    return isBarrierOpen() && getOldestBarrier().getMissingCount() == 0;
  }

  private Barrier getOldestBarrier() {
    return requireNonNull(schedule.findOldestBarrier());
  }

  /** Returns whether all splits have ended, and no barrier has been issued since. */
  boolean needsFinalBarrier() {
    return !finalBarrierIssued && groups.haveSplitsEnded();
  }

  /**
   * Issues the barriers that are due or may be planned ahead, and one if none is open and {@code
   * isUrgent}. If none is open then, it schedules {@code onDue}.
   */
  void issueBarriers(BooleanSupplier isUrgent) {
    schedule.startIfNew();
    if (!isBarrierOpen()) {
      issueFirstBarrier(isUrgent);
    }
    while (isBarrierOpen() && BarrierSchedule.plansAhead(term, log) && schedule.canPlanAhead()) {
      addBarrier(schedule.openBarrier(groups.countGroups()));
    }
  }

  /** Opens at least the next epoch's barrier, for the groups of an earlier leader. */
  void issueInheritedBarriers() {
    if (BarrierSchedule.plansAhead(term, log)) {
      inheritBarriers(schedule.getLastEpoch() + schedule.countInheritedBarriers());
    }
    issueBarriers(() -> true);
  }

  /** Opens the barriers through {@code epoch}, which a writer has from an earlier leader. */
  void inheritBarriers(long epoch) {
    if (term.getState().getFeatureLevel().isAtLeast(FeatureLevel.V0_6)
        && epoch < log.getNextEpoch().value() + BarrierSchedule.MAX_OPEN_COUNT) {
      while (schedule.getLastEpoch() < epoch) {
        addBarrier(schedule.openInheritedBarrier());
      }
    }
  }

  private void issueFirstBarrier(BooleanSupplier isUrgent) {
    if (schedule.followInterval()) {
      cancelTimer();
    }
    long waitNanos = schedule.getNanosUntilAnnouncement(groups.countGroups());
    // Such a barrier waits for all, or a group that is always late would cause one after another.
    boolean collectsLateSegments =
        getNanosUntilDue() > MAX_LATE_SEGMENT_DELAY.toNanos() && hasLateSegments();
    if (waitNanos > 0 && !collectsLateSegments && !isUrgent.getAsBoolean()) {
      scheduleTimer(waitNanos);
      return;
    }
    addBarrier(schedule.openBarrier(groups.countGroups()));
    if (collectsLateSegments) {
      getOldestBarrier().requireAllGroups();
    }
  }

  private void addBarrier(Barrier barrier) {
    if (barrier.equals(getOldestBarrier())) {
      cancelTimer();
    }
    barrierEpoch = barrier.getEpoch();
    segmentEndNanos = barrier.getSegmentEndNanos();
    barrier.setMissingCount(groups.countGroups());
    if (groups.haveSplitsEnded()) {
      finalBarrierIssued = true;
      // The input ends only in an epoch with all groups.
      barrier.requireAllGroups();
    }
    onBarrier.accept(barrier);
  }

  /** Adds the barriers of {@code group}, and which of its reports are missing, to a response. */
  void describeBarriers(WriterGroup group, PollWriterResponse.Builder response) {
    long lastEpoch = group.limitBarrier(barrierEpoch);
    int missingCount = 0;
    for (Barrier barrier : schedule.listOpenBarriers()) {
      if (barrier.getEpoch() < lastEpoch) {
        response.addEarlierBarrierDelaysUs(computeDelayMicros(barrier.getSegmentEndNanos()));
        missingCount += group.hasReported(barrier.getEpoch()) ? 0 : 1;
      }
    }
    response
        .setClockId(term.getFirstAssignmentVersion())
        .setClockUs(Math.floorDiv(term.getLoop().getNanoTime(), 1_000))
        .setBarrierEpoch(lastEpoch)
        .setNeedsReport(!group.hasReported(lastEpoch))
        .setEarlierMissingReportCount(missingCount)
        .setBarrierDelayUs(computeDelayMicros(segmentEndNanos))
        .setNextBarrierInMs(Math.max(0, TimeUnit.NANOSECONDS.toMillis(getNanosUntilDue())));
  }

  private long computeDelayMicros(long timeNanos) {
    return Math.max(0, Math.ceilDiv(timeNanos - term.getLoop().getNanoTime(), 1_000));
  }

  private boolean hasLateSegments() {
    return !incompleteEpochs.isEmpty()
        && groups.listGroups().stream().anyMatch(group -> !group.listFinishedSegments(0).isEmpty());
  }

  /** Records that {@code group} has just finished its segment of {@code epoch}. */
  void recordReport(WriterGroup group, long epoch) {
    long nowNanos = term.getLoop().getNanoTime();
    for (Barrier barrier : schedule.listOpenBarriers()) {
      if (barrier.getEpoch() == epoch) {
        barrier.recordReport(group.getNodeId(), nowNanos);
        timer.recordReport(barrier);
        if (log.getSpec().hasMaxBarrierWaitMs()
            && 2 * barrier.getMissingCount() <= groups.countGroups()) {
          barrier.limitWait(
              nowNanos + TimeUnit.MILLISECONDS.toNanos(log.getSpec().getMaxBarrierWaitMs()));
          scheduleWaitEnd();
        }
      }
    }
  }

  private void scheduleWaitEnd() {
    if (isBarrierOpen() && !hasWaitEnded()) {
      getOldestBarrier()
          .findWaitEndNanos()
          .ifPresent(nanos -> scheduleTimer(Math.max(0, nanos - term.getLoop().getNanoTime())));
    }
  }

  private boolean hasWaitEnded() {
    OptionalLong endNanos = getOldestBarrier().findWaitEndNanos();
    return endNanos.isPresent() && term.getLoop().getNanoTime() >= endNanos.getAsLong();
  }

  /** Returns whether the oldest open epoch has the reports that it waits for. */
  private boolean isEpochDue() {
    return isBarrierOpen() && (areReportsComplete() || hasWaitEnded());
  }

  /** Follows a change of the groups. Without a live one, the open barriers become due again. */
  void followGroups() {
    finalBarrierIssued = false;
    fragmentedBlobIds.keySet().removeIf(WriterGroup::isFenced);
    for (Barrier barrier : schedule.listOpenBarriers()) {
      barrier.setMissingCount(
          (int)
              groups.listGroups().stream()
                  .filter(group -> !group.hasReported(barrier.getEpoch()))
                  .count());
    }
    if (!groups.hasLiveGroup()) {
      cancelTimer();
      schedule.abortBarriers();
      barrierEpoch = 0;
    }
  }

  /**
   * Returns the segments of the oldest open epoch, or nothing while it has to wait for a report or
   * for the confirmation of a replica. A group whose replicas have lost a segment fails.
   */
  List<Contribution> collectEpoch() {
    if (!isEpochDue()) {
      scheduleWaitEnd();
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
    return punctualCount >= (hasWaitEnded() ? 1 : groups.countGroups()) ? epoch : List.of();
  }

  private boolean isPunctual(Contribution contribution) {
    return contribution.segments().getLast().getNumber() == getOldestBarrier().getEpoch();
  }

  private List<WriterGroup.Segment> listConfirmedSegments(WriterGroup group) {
    try {
      return group.listFinishedSegments(0).stream()
          .takeWhile(
              segment ->
                  segment.getNumber() <= getOldestBarrier().getEpoch()
                      && extents.areConfirmed(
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
    long epochNumber = getOldestBarrier().getEpoch();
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
                    .setEpoch(epochNumber))
            .setHasLateGroups(
                epoch.size() < groups.countGroups()
                    || segments.getFirst().getNumber() < epochNumber)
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
    cancelTimer();
    Barrier barrier = getOldestBarrier();
    for (Contribution contribution : epoch) {
      contribution.group().recordCommit(contribution.segments().getLast());
      if (contribution.segments().getFirst().getNumber() < barrier.getEpoch()) {
        findFragmentedBlob(contribution);
      }
    }
    incompleteEpochs.add(barrier.getEpoch());
    long coveredEpoch =
        groups.listGroups().stream().mapToLong(WriterGroup::findCoveredBarrier).min().orElseThrow();
    while (!incompleteEpochs.isEmpty() && incompleteEpochs.element() <= coveredEpoch) {
      completions.recordCompletion(incompleteEpochs.remove());
    }
    timer.recordCommit(barrier);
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

  /** Returns the time until the segments of the next epoch end, which is 0 if they have. */
  long getNanosUntilBarrier() {
    return Math.max(
        0,
        isBarrierOpen()
            ? getOldestBarrier().getSegmentEndNanos() - term.getLoop().getNanoTime()
            : getNanosUntilDue());
  }

  private long getNanosUntilDue() {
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
