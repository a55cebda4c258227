package io.epochlog.coordinator.leader;

import static io.epochlog.coordinator.state.Refusals.createError;

import com.google.common.math.LongMath;
import io.epochlog.coordinator.blobs.BlobService;
import io.epochlog.coordinator.plan.AvailableWorker;
import io.epochlog.coordinator.proto.Command;
import io.epochlog.coordinator.read.DefaultReadBudget;
import io.epochlog.coordinator.state.LogState;
import io.epochlog.coordinator.term.CommandQueue;
import io.epochlog.coordinator.term.LongPolls;
import io.epochlog.coordinator.term.PollTimeouts;
import io.epochlog.coordinator.term.Term;
import io.epochlog.coordinator.term.WorkerRegistry;
import io.epochlog.core.feature.FeatureLevel;
import io.epochlog.core.id.LogId;
import io.epochlog.rpc.AssignmentPager;
import io.epochlog.rpc.proto.BlobHeartbeatRequest;
import io.epochlog.rpc.proto.BlobHeartbeatResponse;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.JobSpec;
import io.epochlog.rpc.proto.PollAssignmentsRequest;
import io.epochlog.rpc.proto.PollAssignmentsResponse;
import io.epochlog.rpc.proto.WriterAssignment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Owns the leader's components and advances them on each tick. */
final class ClusterController {
  /**
   * Truncations and deletions share one log entry in this interval, because each entry costs every
   * coordinator an fsync. They wait up to as long again for an open checkpoint.
   */
  private static final Duration BACKGROUND_INTERVAL = Duration.ofMillis(250);

  /** Many jobs leave no gap between checkpoints, and a larger entry would delay some of them. */
  private static final int MAX_BACKGROUND_BYTES = 256 << 10;

  private static final Duration MAX_ANNOUNCED_BARRIER_DELAY = Duration.ofSeconds(1);

  private record UsableNodes(List<AvailableWorker> workers, List<String> unusableBlobNodeIds) {}

  private final Term term;
  private final CommandQueue backgroundCommands;
  private final FeatureLevelController featureLevels;
  private final WorkerRegistry workers;
  private final BlobService blobs;
  private final HealthController health;
  private final DefaultReadBudget defaultReadBudget;

  private final LongPolls assignmentPolls;
  private final WorkerJobIndex workerJobs;
  private final Map<LogId, JobController> jobsByLogId = new LinkedHashMap<>();

  private long lastFlushActiveNanos;
  private long lastStorageUpdateActiveNanos;
  private long lastBudgetUpdateActiveNanos;
  private UsableNodes usableNodes = new UsableNodes(List.of(), List.of());
  private boolean isAnnouncementScheduled;
  private boolean initializing;

  /** When the next barrier of any job was due at the last tick, if that was soon. */
  private OptionalLong nextBarrierNanos = OptionalLong.empty();

  ClusterController(Term term) {
    this.term = term;
    backgroundCommands = new CommandQueue(term);
    featureLevels = new FeatureLevelController(term);
    workers = new WorkerRegistry(term, backgroundCommands);
    blobs = new BlobService(term, backgroundCommands);
    health = new HealthController(term, workers, blobs.getNodes(), jobsByLogId.values());
    defaultReadBudget = new DefaultReadBudget(term, blobs.getNodes()::getUpNodeCount);
    assignmentPolls = new LongPolls(term.getLoop(), this::getHeartbeatTimeout);
    workerJobs = new WorkerJobIndex(term.getState());
    term.setAssignmentListener(this::announceAssignments);
  }

  void handleTick() {
    advanceState(/* isForced= */ false);
  }

  /**
   * Acts on a command at once. If there are too many jobs to check in each tick, it only starts the
   * new ones, and the ticks find the other changes.
   */
  void advanceState() {
    if (PollTimeouts.getBudgetUpdateInterval(jobsByLogId.size())
            .compareTo(term.getOptions().tickInterval())
        <= 0) {
      advanceState(/* isForced= */ true);
    } else if (term.getState().getFeatureLevel().canRunJobs()) {
      workers.updateWorkers();
      term.getState().getLogs().stream()
          .filter(log -> !jobsByLogId.containsKey(log.getId()))
          .forEach(log -> getJob(log).handleTick(Duration.ZERO));
    }
  }

  /** Unless {@code isForced}, the work that grows with the cluster runs only when it is due. */
  private void advanceState(boolean isForced) {
    initializeMetadata();
    health.advanceState();
    workers.updateWorkers();
    removeDroppedJobs();
    PollTimeouts timeouts = term.getOptions().pollTimeouts();
    if (isForced
        || term.hasElapsed(
            lastStorageUpdateActiveNanos,
            timeouts.getStorageUpdateInterval(
                blobs.getNodes().getUpNodeCount(), jobsByLogId.size()))) {
      lastStorageUpdateActiveNanos = term.getActiveNanos();
      blobs.advanceState();
      if (isForced
          || term.hasElapsed(
              lastBudgetUpdateActiveNanos,
              PollTimeouts.getBudgetUpdateInterval(jobsByLogId.size()))) {
        lastBudgetUpdateActiveNanos = term.getActiveNanos();
        term.updateActorCounts();
        blobs.getDisks().updateBudget(this::getJob);
      }
    }
    advanceJobs(isForced);
    long delayNanos = getNanosUntilBarrier();
    nextBarrierNanos =
        delayNanos > MAX_ANNOUNCED_BARRIER_DELAY.toNanos()
            ? OptionalLong.empty()
            : OptionalLong.of(term.getLoop().getNanoTime() + delayNanos);
    defaultReadBudget.advanceState();
    assignmentPolls.releaseExpired();
    flushBackgroundCommands();
  }

  /** A change of the usable nodes concerns every job at once. */
  private void advanceJobs(boolean isForced) {
    if (!term.getState().getFeatureLevel().canRunJobs()) {
      return;
    }
    UsableNodes previous = usableNodes;
    usableNodes =
        new UsableNodes(workers.getAvailableWorkers(), blobs.getNodes().getUnusableNodeIds());
    Duration checkInterval =
        isForced || !usableNodes.equals(previous)
            ? Duration.ZERO
            : term.getOptions().pollTimeouts().getJobCheckInterval(jobsByLogId.size());
    term.getState().getLogs().forEach(log -> getJob(log).handleTick(checkInterval));
  }

  /**
   * A new leader's first generation waits for the last node, and should not also wait for a tick.
   */
  private void advanceSoon() {
    term.getLoop()
        .execute(
            () -> {
              if (!term.isStopped()) {
                advanceState(/* isForced= */ true);
              }
            });
  }

  private Duration getBackgroundInterval() {
    boolean checkpointOpen =
        jobsByLogId.values().stream().anyMatch(job -> job.getWriters().isCheckpointOpen());
    return BACKGROUND_INTERVAL.multipliedBy(checkpointOpen ? 2 : 1);
  }

  private void flushBackgroundCommands() {
    if (backgroundCommands.hasWaitingCommands()
        && (backgroundCommands.getWaitingBytes() > MAX_BACKGROUND_BYTES
            || term.hasElapsed(lastFlushActiveNanos, getBackgroundInterval()))) {
      lastFlushActiveNanos = term.getActiveNanos();
      backgroundCommands.flushCommands();
    }
  }

  CompletableFuture<Void> prepareHandover() {
    return new HandoverTimer(term, backgroundCommands, this::getNanosUntilBarrier).waitForGap();
  }

  void stop() {
    jobsByLogId.values().forEach(JobController::stop);
    blobs.stop();
    defaultReadBudget.stop();
    assignmentPolls.failAll();
    backgroundCommands.flushCommands();
  }

  CompletableFuture<PollAssignmentsResponse> pollAssignments(PollAssignmentsRequest poll) {
    featureLevels.admitNode(poll.getWorker().getNodeId(), poll.getNodeVersion());
    if (workers.isLastUnknownWorker(poll.getWorker().getNodeId())) {
      advanceSoon();
    }
    health.recordHeartbeat(poll);
    poll.getClosedWriterGenerationsMap()
        .forEach(
            (logId, generation) ->
                findJob(logId)
                    .ifPresent(
                        job -> job.getWriters().recordClosedWriter(poll.getWorker(), generation)));
    return assignmentPolls.answerPoll(
        poll.getWorker().getNodeId(),
        () -> poll.getLeaving() || lacksAssignments(poll),
        () -> {
          // The level may have risen while the poll was held.
          featureLevels.requireSupport(poll.getWorker().getNodeId(), poll.getNodeVersion());
          PollAssignmentsResponse.Builder response =
              lacksAssignments(poll) ? listAssignments(poll) : PollAssignmentsResponse.newBuilder();
          health.findProbeTask(poll.getWorker().getNodeId()).ifPresent(response::setProbe);
          response.setNeedsVariableNames(workers.needsVariableNames(poll.getWorker().getNodeId()));
          return response
              .setVersion(term.getAssignmentVersion(poll.getWorker().getNodeId()))
              .build();
        });
  }

  Duration getHeartbeatTimeout() {
    return term.getOptions().pollTimeouts().getHeartbeatTimeout(workers.estimateAvailableCount());
  }

  void releaseHeartbeatEarly(String workerId) {
    assignmentPolls.releaseEarly(workerId);
  }

  BlobHeartbeatResponse recordBlobHeartbeat(BlobHeartbeatRequest heartbeat) {
    featureLevels.admitNode(heartbeat.getNode().getNodeId(), heartbeat.getNodeVersion());
    if (blobs.getNodes().isLastUnknownNode(heartbeat.getNode().getNodeId())) {
      advanceSoon();
    }
    long nowNanos = term.getLoop().getNanoTime();
    return blobs.recordHeartbeat(heartbeat).toBuilder()
        .setNextBarrierInMs(
            Math.max(
                0, TimeUnit.NANOSECONDS.toMillis(nextBarrierNanos.orElse(nowNanos) - nowNanos)))
        .setMinHeartbeatIntervalMs(
            term.getOptions()
                .pollTimeouts()
                .getBlobHeartbeatInterval(blobs.getNodes().getUpNodeCount())
                .toMillis())
        .build();
  }

  Optional<JobController> findJob(String logId) {
    return Optional.ofNullable(term.getState().findLog(logId)).map(this::getJob);
  }

  JobController getJob(String logId) {
    return findJob(logId)
        .orElseThrow(() -> createError(ErrorCode.FENCED, "log %s was dropped", logId));
  }

  JobController getJob(LogState log) {
    return jobsByLogId.computeIfAbsent(
        log.getId(),
        _ -> new JobController(term, log, workers, blobs, backgroundCommands, defaultReadBudget));
  }

  /** Returns the sum of the jobs' read limits, and of the default one if any job uses it. */
  long sumReadLimits() {
    List<JobSpec> jobs = term.getState().getLogs().stream().map(LogState::getSpec).toList();
    boolean usesDefault = !jobs.stream().allMatch(JobSpec::hasHistoricalReadLimit);
    return jobs.stream()
        .mapToLong(JobSpec::getHistoricalReadLimit)
        .reduce(usesDefault ? defaultReadBudget.getBytesPerSecond() : 0, LongMath::saturatedAdd);
  }

  FeatureLevelController getFeatureLevels() {
    return featureLevels;
  }

  WorkerRegistry getWorkers() {
    return workers;
  }

  BlobService getBlobs() {
    return blobs;
  }

  private boolean lacksAssignments(PollAssignmentsRequest poll) {
    return poll.getReceived().getIncomplete()
        || poll.getVersion() != term.getAssignmentVersion(poll.getWorker().getNodeId());
  }

  private PollAssignmentsResponse.Builder listAssignments(PollAssignmentsRequest poll) {
    List<WriterAssignment> writers = new ArrayList<>();
    List<AssignmentPager.Reader> readers = new ArrayList<>();
    Collection<LogState> logs =
        term.getState().getFeatureLevel().canRunJobs()
            ? workerJobs.listJobs(poll.getWorker().getNodeId())
            : List.of();
    for (LogState log : logs) {
      writers.addAll(getJob(log).getWriters().listAssignments(poll.getWorker()));
      readers.addAll(getJob(log).listReaders(poll.getWorker()));
    }
    return AssignmentPager.createPage(poll, writers, readers, term.getFirstAssignmentVersion());
  }

  private long getNanosUntilBarrier() {
    return jobsByLogId.values().stream()
        .mapToLong(job -> job.getWriters().getNanosUntilBarrier())
        .min()
        .orElse(Long.MAX_VALUE);
  }

  private void announceAssignments() {
    workerJobs.markStale();
    if (!isAnnouncementScheduled) {
      isAnnouncementScheduled = true;
      term.getLoop()
          .execute(
              () -> {
                isAnnouncementScheduled = false;
                assignmentPolls.releaseUpdated();
              });
    }
  }

  private void initializeMetadata() {
    if (term.getState().getMetadataId().isEmpty() && !initializing) {
      initializing = true;
      FeatureLevel level = featureLevels.chooseInitialLevel();
      if (level != FeatureLevel.OLDEST) {
        // Both commands share one log entry.
        backgroundCommands.deferCommand(
            Command.newBuilder().setRaiseFeatureLevel(level.getNumber()));
      }
      String id = new UUID(term.getRandom().nextLong(), term.getRandom().nextLong()).toString();
      backgroundCommands
          .submitCommand(Command.newBuilder().setInitializeMetadataId(id))
          .whenComplete((_, _) -> initializing = false);
    }
  }

  private void removeDroppedJobs() {
    for (JobController job : List.copyOf(jobsByLogId.values())) {
      if (job.getLog().isDropped()) {
        jobsByLogId.remove(job.getLog().getId());
        workerJobs.removeJob(job.getLog());
        job.stop();
        blobs.getNodes().findDeletions();
        term.invalidateAssignments();
        term.recordEvent("job " + job.getLog().getSpec().getName() + " was dropped");
      }
    }
  }
}
