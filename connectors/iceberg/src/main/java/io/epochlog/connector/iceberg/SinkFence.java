package io.epochlog.connector.iceberg;

import io.epochlog.client.connector.PredecessorSink;
import io.epochlog.client.connector.SinkException;
import io.epochlog.core.id.SinkId;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.apache.iceberg.BaseMetastoreTableOperations;
import org.apache.iceberg.HasTableOperations;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableOperations;

/**
 * Makes a table refuse the commits of a sink that has ended. The fence is a table property, which
 * each commit checks in its base. A JDBC catalog compares the whole base. A REST catalog compares
 * only the head, so a request that has passed the check fails only after the next snapshot.
 */
final class SinkFence {
  private SinkFence() {}

  /** Throws if {@code metadata} has the fence of the sink of {@code keys}. */
  static void checkNotFenced(TableMetadata metadata, PropertyKeys keys) throws SinkException {
    if (metadata.properties().containsKey(keys.fence())) {
      throw new SinkException(
          SinkException.Kind.REJECTED,
          "the table refuses this sink, which has been removed or replaced; if it has not, remove the table property "
              + keys.fence(),
          null);
    }
  }

  /** Returns the missing fences of those {@code predecessors} that have used the table. */
  static Map<String, String> listMissingFences(
      TableMetadata metadata, List<PredecessorSink> predecessors) {
    return predecessors.stream()
        .map(former -> new PropertyKeys(former.sinkId()))
        .filter(keys -> hasUsedTable(metadata, keys))
        .map(PropertyKeys::fence)
        .filter(key -> !metadata.properties().containsKey(key))
        .distinct()
        .collect(Collectors.toMap(key -> key, _ -> "true"));
  }

  /** Once this returns, no commit of {@code sinkId} can succeed. It may run on any machine. */
  static void fenceSink(Table table, SinkId sinkId) {
    TableOperations operations = ((HasTableOperations) table).operations();
    PropertyKeys keys = new PropertyKeys(sinkId);
    if (!hasUsedTable(operations.current(), keys)) {
      return;
    }
    LocalFileIo.checkNewFilesReadable(operations.current().metadataFileLocation());
    SnapshotCommitter.retryConflicts(
        () -> {
          Snapshot empty =
              operations instanceof BaseMetastoreTableOperations
                  ? null
                  : table.newFastAppend().apply();
          TableMetadata base = empty == null ? operations.refresh() : operations.current();
          TableMetadata.Builder commit =
              CommitClock.startCommit(base).setProperties(Map.of(keys.fence(), "true"));
          if (empty != null) {
            commit.setBranchSnapshot(CommitClock.adjustDate(empty, base), SnapshotRef.MAIN_BRANCH);
          }
          operations.commit(base, commit.build());
        });
  }

  /** A sink stores its field ids before it stages a row. */
  private static boolean hasUsedTable(TableMetadata metadata, PropertyKeys keys) {
    return metadata.properties().containsKey(keys.fieldIds());
  }
}
