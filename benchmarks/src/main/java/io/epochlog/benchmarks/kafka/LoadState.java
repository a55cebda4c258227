package io.epochlog.benchmarks.kafka;

/** What the benchmark tells its client processes to do. */
enum LoadState {
  RUNNING,
  /** Consumers do not poll. */
  OUTAGE,
  /** New consumers go on from the committed offsets. */
  RESTARTED,
  /** Producers stop at their next barrier, and consumers keep their state. */
  DRAINING,
  /** Consumers report their digests and stop. */
  FINISHED
}
