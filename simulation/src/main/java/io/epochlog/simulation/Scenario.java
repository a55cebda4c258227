package io.epochlog.simulation;

import java.util.Locale;

/**
 * What a seed simulates. In an {@code EXTERNAL} scenario an outside engine writes the jobs and
 * takes their checkpoints, and in the others the jobs have sources.
 */
enum Scenario {
  ORDINARY(FaultModel.RANDOM, false),
  EXTERNAL(FaultModel.RANDOM, true),
  SMALL_DISKS(FaultModel.SMALL_DISKS, false),
  EXTERNAL_SMALL_DISKS(FaultModel.SMALL_DISKS, true),
  BLOB_NODE_FAULT(FaultModel.BLOB_NODE_FAULT, false),
  EXTERNAL_BLOB_NODE_FAULT(FaultModel.BLOB_NODE_FAULT, true),
  WORKER_FAULT(FaultModel.WORKER_FAULT, false),
  WORKER_SHORTAGE(FaultModel.WORKER_SHORTAGE, false),
  LATE_GROUPS(FaultModel.LATE_GROUPS, false),
  LATE_WORKER(FaultModel.LATE_WORKER, false),
  SHORT_INTERVAL(FaultModel.SHORT_INTERVAL, false),
  PLANNED_BARRIERS(FaultModel.PLANNED_BARRIERS, false),
  SPARSE_JOB(FaultModel.SPARSE_JOB, false),
  STALE_ANSWERS(FaultModel.STALE_ANSWERS, false),
  EXTERNAL_STALE_ANSWERS(FaultModel.STALE_ANSWERS, true),
  RESTORES(FaultModel.RESTORES, false),
  UPGRADE(FaultModel.UPGRADE, false),
  EXTERNAL_UPGRADE(FaultModel.UPGRADE, true),
  KEY_ORDER(FaultModel.KEY_ORDER, false),
  ORDER_BARRIERS(FaultModel.ORDER_BARRIERS, false),
  CONSUMER(FaultModel.CONSUMER, false),
  CONSUMER_BARRIERS(FaultModel.CONSUMER_BARRIERS, false),
  REWINDS(FaultModel.REWINDS, false),
  RUNS(FaultModel.RUNS, false),
  SHUFFLE(FaultModel.SHUFFLE, false),
  ROLLBACK(FaultModel.ROLLBACK, false),
  SHUFFLE_ROLLBACK(FaultModel.ROLLBACK, false),
  OVERLOADED_LEADER(FaultModel.OVERLOADED_LEADER, false),
  OVERLOADED_ELECTION(FaultModel.OVERLOADED_ELECTION, false),
  RAFT(FaultModel.RAFT, false);

  /** The cluster and the faults of a scenario. */
  enum FaultModel {
    RANDOM(0),
    SMALL_DISKS(1_000_000_000L),
    BLOB_NODE_FAULT(3_000_000_000L),
    WORKER_FAULT(4_000_000_000L),
    WORKER_SHORTAGE(4_500_000_000L),
    OVERLOADED_LEADER(4_750_000_000L),
    OVERLOADED_ELECTION(4_760_000_000L),
    LATE_GROUPS(4_600_000_000L),
    LATE_WORKER(4_700_000_000L),
    SHORT_INTERVAL(4_800_000_000L),
    PLANNED_BARRIERS(4_900_000_000L),
    SPARSE_JOB(5_000_000_000L),
    STALE_ANSWERS(6_000_000_000L),
    UPGRADE(7_000_000_000L),
    KEY_ORDER(8_000_000_000L),
    ORDER_BARRIERS(8_500_000_000L),
    CONSUMER_BARRIERS(8_750_000_000L),
    RAFT(9_000_000_000L),
    CONSUMER(9_500_000_000L),
    RESTORES(10_000_000_000L),
    REWINDS(10_500_000_000L),
    ROLLBACK(11_000_000_000L),
    RUNS(12_000_000_000L),
    SHUFFLE(12_920_000_000L);

    private final long salt;

    FaultModel(long salt) {
      this.salt = salt;
    }
  }

  private final FaultModel faultModel;
  private final boolean hasExternalCheckpoints;

  Scenario(FaultModel faultModel, boolean hasExternalCheckpoints) {
    this.faultModel = faultModel;
    this.hasExternalCheckpoints = hasExternalCheckpoints;
  }

  FaultModel getFaultModel() {
    return faultModel;
  }

  boolean hasExternalCheckpoints() {
    return hasExternalCheckpoints;
  }

  /** Salts {@code seed}, so that it draws other random numbers in each scenario. */
  long saltSeed(long seed) {
    return (hasExternalCheckpoints ? -1 : 1) * (faultModel.salt + seed);
  }

  /** Returns the name on the command line. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
