package io.epochlog.system.faults;

import io.epochlog.core.text.Quantities;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The load, the source and the sinks of a recorded job. */
final class Workload {
  @Option(names = "--rate", description = "Rows per second.")
  private long rowsPerSecond = 10_000;

  @Option(
      names = "--checkpoint-interval",
      description = "As in a job file. A run can have at most 10,000 checkpoints.")
  private String checkpointInterval = "1s";

  @Option(names = "--max-barrier-wait", description = "As in a job file.")
  private String maxBarrierWait = "unlimited";

  @Option(
      names = "--retention",
      description = "As in a job file. By default it is short, so that deletions begin at once.")
  private @Nullable String retention;

  @Option(names = "--source", description = "One of ${COMPLETION-CANDIDATES}.")
  private SourceKind source = SourceKind.CHAINED;

  @Option(
      names = "--add-sinks",
      split = ",",
      description = "Sinks beside the PostgreSQL table: any of ${COMPLETION-CANDIDATES}.")
  private List<SinkKind> addedSinks = new ArrayList<>();

  Workload() {}

  Workload(Duration retention) {
    this.retention = retention.toMillis() + "ms";
  }

  Workload(SourceKind source, List<SinkKind> addedSinks) {
    this.source = source;
    this.addedSinks = addedSinks;
  }

  /** Returns a workload in which many segments are late, even without a fault. */
  static Workload createWithLateWriters() {
    Workload workload = new Workload();
    workload.checkpointInterval = "100ms";
    workload.maxBarrierWait = "2ms";
    return workload;
  }

  long getRowsPerSecond() {
    return rowsPerSecond;
  }

  Duration getCheckpointInterval() {
    return Quantities.parseDuration(checkpointInterval);
  }

  String getMaxBarrierWait() {
    return maxBarrierWait;
  }

  Optional<Duration> findRetention() {
    return Optional.ofNullable(retention).map(Quantities::parseDuration);
  }

  SourceKind getSource() {
    return source;
  }

  /** Returns whether a sharded keyed sink restricts an embedded writer to the library's mapping. */
  boolean requiresLibraryMapping() {
    return addedSinks.contains(SinkKind.SHARDED_INCREMENT);
  }

  List<SinkKind> getAddedSinks() {
    return addedSinks;
  }
}
