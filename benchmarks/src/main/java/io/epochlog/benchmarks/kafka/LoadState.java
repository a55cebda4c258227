package io.epochlog.benchmarks.kafka;

/** What the benchmark tells its client processes to do. */
enum LoadState {
  RUNNING,
  /** Consumers do not poll. */
  OUTAGE,
  /** Producers stop at their next barrier. */
  DRAINING,
  /** Consumers report their digests and stop. */
  FINISHED
}
