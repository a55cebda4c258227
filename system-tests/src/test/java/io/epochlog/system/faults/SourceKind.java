package io.epochlog.system.faults;

import io.epochlog.rpc.config.ClusterConfig;
import java.nio.file.Path;

/** The way in which the rows of a recorded job reach the log. */
enum SourceKind {
  CHAINED,
  /** Every worker must see the job's directory. */
  FILE,
  /** The broker listens on this machine's loopback address. */
  KAFKA,
  /** The application in this process needs writer.yaml beside client.yaml. */
  EXTERNAL;

  RecordedSource createSource(Workload workload, Path clientConfigFile, Path directory)
      throws Exception {
    long rowsPerSecond = workload.getRowsPerSecond();
    return switch (this) {
      case CHAINED ->
          () ->
              "type: %s, rows_per_second: %s, partitioned_by_key: true"
                  .formatted(ChainedSourceFactory.TYPE, rowsPerSecond);
      case FILE -> new ChainedFiles(directory.resolve("input"), rowsPerSecond);
      case KAFKA -> new ChainedTopic(directory, rowsPerSecond);
      case EXTERNAL ->
          new ChainedEngine(
              ClusterConfig.readFile(clientConfigFile.resolveSibling("writer.yaml")),
              rowsPerSecond,
              workload.getCheckpointInterval());
    };
  }

  /** Returns whether each chain is written to the vnode with its number. */
  boolean choosesVnodes() {
    return this == CHAINED;
  }
}
