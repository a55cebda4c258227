package io.epochlog.benchmarks.headroom;

import java.time.Duration;
import picocli.CommandLine.Option;

/** The lightweight nodes of a run, or of one of its machines. */
final class LoadOptions {
  @Option(names = "--workers", paramLabel = "N")
  int workerCount = 1_000;

  @Option(names = "--blob-nodes", paramLabel = "N")
  int blobNodeCount = 110;

  @Option(
      names = "--backlog",
      paramLabel = "TIME",
      description = "Keep the sink down, and add the blob records of an outage this long.")
  Duration backlog = Duration.ZERO;

  @Option(
      names = "--report-delay-ms",
      paramLabel = "N",
      description = "Delay each segment's report at random by up to this long, as uploads do.")
  int maxReportDelayMillis;
}
