package io.epochlog.simulation;

import io.epochlog.coordinator.proto.Command;
import io.epochlog.rpc.proto.GetStatusResponse;
import io.epochlog.rpc.proto.JobStatus;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.SplitState;
import io.epochlog.rpc.proto.SubmitJobRequest;
import io.epochlog.simulation.model.Observer;
import io.epochlog.simulation.model.SimulatedJob;
import io.epochlog.simulation.model.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * Offers rows to every split of the only job at a constant rate, and measures how they are saved.
 */
final class SteadyLoad implements Observer {
  /**
   * What was observed during one call.
   *
   * @param maxSaveDelayMillis the greatest age of an offered row that was not saved yet
   */
  record Period(
      long maxCheckpointMillis,
      long p99CheckpointMillis,
      long maxSaveDelayMillis,
      long rollbackCount,
      Set<String> unhealthyWorkerIds) {}

  private static final int SPLITS_PER_WORKER = 4;
  private static final int ROW_BYTES = 2000;
  private static final long STEP_MILLIS = 200;
  private static final int HOT_SPLIT_FACTOR = 8;

  /** Exceeds the longest commit interval of a sink. */
  private static final long MAX_SINK_LAG_STEPS = 8_000 / STEP_MILLIS;

  static final long WORKER_BYTES_PER_SECOND = 1000L * SPLITS_PER_WORKER * ROW_BYTES / STEP_MILLIS;

  private final World world;
  private final Administrator admin;
  private final SimulatedJob job;

  private final List<Long> checkpointMillis = new ArrayList<>();
  private final Set<String> unhealthyWorkerIds = new TreeSet<>();
  private final Set<String> unplannedWorkerIds = new TreeSet<>();
  private final Set<String> replannedWorkerIds = new TreeSet<>();
  private GetStatusResponse status = GetStatusResponse.getDefaultInstance();
  private CompletableFuture<?> statusCall = CompletableFuture.completedFuture(null);
  private boolean awaitsEachStatus;
  private long stepCount;
  private int hotSplitFactor;

  /** The first split's rows by now, less {@code hotSplitFactor} for each step. */
  private long hotSplitRowOffset;

  SteadyLoad(World world, Administrator admin, boolean hasHotSplit) {
    this.world = world;
    this.admin = admin;
    hotSplitFactor = hasHotSplit ? HOT_SPLIT_FACTOR : 1;
    job = world.getJobs().getFirst();
    job.getSource().setFixedPaddingBytes(ROW_BYTES);
    world.addObserver(this);
  }

  /** Submits a job with an actor for each split, and no limit on its ingest. */
  static void submitJob(World world, Administrator admin, int workerCount) {
    int splitCount = SPLITS_PER_WORKER * workerCount;
    SimulatedJob job = new SimulatedJob(world, "steady", () -> 2 * splitCount, () -> splitCount);
    world.addJob(job);
    SubmitJobRequest.Builder submission = job.drawSubmission().toBuilder();
    submission
        .getJobBuilder()
        .setParallelism(submission.getSplitIdsCount())
        .setCheckpointIntervalMs(world.chooseCheckpointIntervalMillis(1000))
        .setBacklogCapBytes(SimulatedJob.UNREACHABLE_CAP_BYTES)
        .getSourceBuilder()
        .clearRowsPerSecond();
    admin.sendRequest(Request.newBuilder().setSubmitJob(submission));
  }

  @Override
  public void observeAppliedCommand(Command command) {
    if (command.hasCommitCheckpoint()) {
      checkpointMillis.add(admin.getWallTimeMillis() - command.getCommitCheckpoint().getDueAtMs());
    }
    if (command.hasReplaceGroups()
        || (command.hasStartGeneration() && command.getStartGeneration().getSinkId().isEmpty())) {
      for (String nodeId : world.getMetadata().getWorkers().keySet()) {
        if (!hasWriters(nodeId)) {
          unplannedWorkerIds.add(nodeId);
        } else if (unplannedWorkerIds.contains(nodeId)) {
          replannedWorkerIds.add(nodeId);
        }
      }
    }
  }

  /** Keeps one status request open at a time, so that these alone saturate no slow leader. */
  void awaitEachStatus() {
    awaitsEachStatus = true;
  }

  /** Limits each worker to {@code factor} times an equal share of the even load. */
  void setWorkerCapacity(double factor) {
    job.getSource().setMaxRowsPerSecond((int) (factor * WORKER_BYTES_PER_SECOND / ROW_BYTES));
  }

  /** Gives the first split {@code factor} times the rows of any other from now on. */
  void setHotSplitFactor(int factor) {
    hotSplitRowOffset += stepCount * (hotSplitFactor - factor);
    hotSplitFactor = factor;
  }

  Period runFor(Duration duration) {
    return runUntil(() -> false, duration);
  }

  Period runUntil(BooleanSupplier condition, Duration timeout) {
    checkpointMillis.clear();
    unhealthyWorkerIds.clear();
    long earlierRollbackCount = countRollbacks();
    long maxSaveDelayMillis = 0;
    for (long step = 0;
        step < timeout.toMillis() / STEP_MILLIS
            && world.getViolation() == null
            && !condition.getAsBoolean();
        step++) {
      stepCount++;
      for (SplitState split : job.getLog().getSplits().getSplits()) {
        boolean isHot = split.getSplitIndex() == 0;
        int rowsPerStep = isHot ? hotSplitFactor : 1;
        long savedRowCount = job.getSource().countRowsBefore(split.getOffset());
        long unsavedStepCount =
            stepCount - 1 - (savedRowCount - (isHot ? hotSplitRowOffset : 0)) / rowsPerStep;
        maxSaveDelayMillis = Math.max(maxSaveDelayMillis, unsavedStepCount * STEP_MILLIS);
        job.getSource().offerRows(split.getSplitIndex(), rowsPerStep);
      }
      if (!awaitsEachStatus || statusCall.isDone()) {
        statusCall = admin.fetchStatus().thenAccept(this::recordStatus);
      }
      world.getCluster().runFor(Duration.ofMillis(STEP_MILLIS));
    }
    List<Long> sorted =
        checkpointMillis.isEmpty()
            ? List.of(Long.MAX_VALUE)
            : checkpointMillis.stream().sorted().toList();
    return new Period(
        sorted.getLast(),
        sorted.get(Math.ceilDiv(99 * sorted.size(), 100) - 1),
        maxSaveDelayMillis,
        countRollbacks() - earlierRollbackCount,
        new TreeSet<>(unhealthyWorkerIds));
  }

  boolean isInUse(String nodeId) {
    return hasWriters(nodeId)
        && status.getNodesList().stream()
            .anyMatch(node -> node.getId().equals(nodeId) && node.getHealth().equals("healthy"));
  }

  /** Returns whether a plan has included a worker that an earlier plan left out. */
  boolean hasRegainedWriters(String nodeId) {
    return replannedWorkerIds.contains(nodeId);
  }

  long getWriterGeneration() {
    return job.getLog().getWriters().getGeneration().value();
  }

  boolean areSinksCurrent() {
    return job.getLog().getBacklogRows()
        <= MAX_SINK_LAG_STEPS * job.getLog().getSplits().getSplitCount();
  }

  boolean hasWriters(String nodeId) {
    return job.getLog().getWriters().getPlan().getGroupsList().stream()
        .anyMatch(group -> group.getWorker().getNodeId().equals(nodeId));
  }

  private long countRollbacks() {
    return status.getJobsList().stream().mapToLong(JobStatus::getRollbackCount).sum();
  }

  private void recordStatus(GetStatusResponse fetched) {
    status = fetched;
    status.getNodesList().stream()
        .filter(node -> node.getRole().equals("worker") && !node.getHealth().equals("healthy"))
        .forEach(node -> unhealthyWorkerIds.add(node.getId()));
  }
}
