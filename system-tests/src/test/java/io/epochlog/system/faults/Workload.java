package io.epochlog.system.faults;

import picocli.CommandLine.Option;

/** The load of a recorded job. */
final class Workload {
  @Option(names = "--rate", description = "Rows per second.")
  private long rowsPerSecond = 10_000;

  @Option(
      names = "--checkpoint-interval",
      description = "As in a job file. A run can have at most 10,000 checkpoints.")
  private String checkpointInterval = "1s";

  long getRowsPerSecond() {
    return rowsPerSecond;
  }

  String getCheckpointInterval() {
    return checkpointInterval;
  }
}
