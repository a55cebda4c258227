package io.epochlog.system.faults;

import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.row.Operation;
import io.epochlog.core.row.RowBatch;
import io.epochlog.rpc.config.ClusterConfig;
import java.nio.file.Path;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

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
              workload.getCheckpointInterval(),
              workload.requiresLibraryMapping());
    };
  }

  /** Returns the expected vnode of each chain, or null if the connector assigns the vnodes. */
  @Nullable IntUnaryOperator createVnodeMapping(Workload workload) {
    return switch (this) {
      case CHAINED -> IntUnaryOperator.identity();
      case FILE, KAFKA -> null;
      case EXTERNAL ->
          workload.requiresLibraryMapping() ? createLibraryMapping() : IntUnaryOperator.identity();
    };
  }

  private static IntUnaryOperator createLibraryMapping() {
    int[] vnodesBySplit =
        IntStream.range(0, RecordedJob.VNODE_COUNT).map(SourceKind::computeHashedVnode).toArray();
    return split -> vnodesBySplit[split];
  }

  private static int computeHashedVnode(int split) {
    RowBatch rows = new RowBatch(ChainedSourceFactory.SCHEMA);
    rows.beginRow()
        .setLong(0, split)
        .endRow(Operation.INSERT, new VnodeRange(0, RecordedJob.VNODE_COUNT));
    return rows.getVnode(0);
  }
}
