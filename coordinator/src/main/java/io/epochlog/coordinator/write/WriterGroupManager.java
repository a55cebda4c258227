package io.epochlog.coordinator.write;

import io.epochlog.coordinator.plan.Planner;
import io.epochlog.coordinator.proto.Command;
import io.epochlog.coordinator.proto.CommandResult;
import io.epochlog.coordinator.proto.Plan;
import io.epochlog.coordinator.proto.StartGeneration;
import io.epochlog.coordinator.state.LogState;
import io.epochlog.coordinator.term.Term;
import io.epochlog.coordinator.term.WorkerRegistry;
import java.util.concurrent.CompletableFuture;

/** Decides which workers run the writers of one log, and replicates each new generation. */
final class WriterGroupManager {
  private final Term term;
  private final LogState log;
  private final WorkerRegistry workers;
  private final VnodeLoadMeter loads;

  WriterGroupManager(Term term, LogState log, WorkerRegistry workers) {
    this.term = term;
    this.log = log;
    this.workers = workers;
    loads = new VnodeLoadMeter(term, log);
  }

  /** Measures the load for the next plan. Called on each tick. */
  void sampleLoads() {
    loads.sampleLoads();
  }

  boolean hasAvailableWorker() {
    return !workers.getAvailableWorkers().isEmpty();
  }

  /**
   * Returns whether a new leader may continue the current generation. Its last checkpoint proves
   * that all its writers have started.
   */
  boolean canAdoptWriters() {
    Plan plan = log.getWriters().getPlan();
    long generation = log.getWriters().getGeneration().value();
    return term.getState().getFeatureLevel().canRunJobs()
        && plan.getGroupsCount() > 0
        && coversSplitsAndColumns(plan)
        && log.getHistory()
            .findLastRecord()
            .filter(last -> last.getGeneration() == generation)
            .isPresent();
  }

  /** Returns whether a worker of {@code current} may be alive without having found this leader. */
  boolean isWaitingForWorkers(WriterGeneration current) {
    return current.isAdopted() && workers.isWaitingForWorkers(log.getWriters().getPlan());
  }

  /** Returns whether a generation can be planned now. */
  boolean canPlanWriters() {
    return !log.hasInputEnded()
        && hasAvailableWorker()
        && !workers.isWaitingForWorkers(log.getWriters().getPlan());
  }

  boolean needsRescale(WriterGeneration current) {
    if (isWaitingForWorkers(current)) {
      return false;
    }
    Plan plan = log.getWriters().getPlan();
    return plan.getParallelism() != log.getSpec().getParallelism()
        || !coversSplitsAndColumns(plan)
        || workers.needsRebalance(
            log.getId().toString(),
            plan,
            createPlanner()
                .countWriterWorkers(plan.getParallelism(), log.getSplits().getRangeCount()));
  }

  void recordStartedWriters() {
    workers.recordStartedWriters(log.getId().toString());
  }

  Plan planWriters() {
    return createPlanner()
        .planWriters(
            log.getSpec().getParallelism(), log.getSplits().getRangeCount(), loads.getLoads())
        .setColumnCount(log.getSpec().getSchema().getColumnsCount())
        .setSplitCount(log.getSplits().getSplitCount())
        .build();
  }

  /** Replicates the next generation, which closes the blobs of the current one. */
  CompletableFuture<CommandResult> submitGeneration(Plan plan) {
    return term.getSharedCommands()
        .submitBatched(
            Command.newBuilder()
                .setStartGeneration(
                    StartGeneration.newBuilder()
                        .setLogId(log.getId().toString())
                        .setGeneration(log.getWriters().getGeneration().value() + 1)
                        .setPlan(plan)));
  }

  private boolean coversSplitsAndColumns(Plan plan) {
    return plan.getColumnCount() == log.getSpec().getSchema().getColumnsCount()
        && plan.getSplitCount() == log.getSplits().getSplitCount();
  }

  private Planner createPlanner() {
    return new Planner(
        workers.getAvailableWorkers(log.getId().toString()),
        log.getSpec().getVnodeCount(),
        log.getId().toString());
  }
}
