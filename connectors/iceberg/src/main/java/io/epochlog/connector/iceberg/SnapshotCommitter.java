package io.epochlog.connector.iceberg;

import com.google.common.util.concurrent.MoreExecutors;
import io.epochlog.client.connector.SinkException;
import io.epochlog.client.connector.TableProgress;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import org.apache.iceberg.AppendFiles;
import org.apache.iceberg.HasTableOperations;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.exceptions.CommitFailedException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads and advances one sink's progress in a table. See {@link ProgressFinder}. */
final class SnapshotCommitter {
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotCommitter.class);
  private static final int MAX_ATTEMPT_COUNT = 10;

  private final Table table;
  private final TableOperations operations;
  private final PropertyKeys keys;
  private final ProgressFinder finder;
  private @Nullable ProgressMarker confirmedMarker;

  SnapshotCommitter(Table table, PropertyKeys keys) {
    this.table = table;
    this.operations = ((HasTableOperations) table).operations();
    this.keys = keys;
    this.finder = new ProgressFinder(table.io(), keys);
  }

  void markTable() {
    table.updateProperties().set(keys.tableUuid(), table.uuid().toString()).commit();
  }

  boolean isTableMarked() {
    return table.uuid().toString().equals(table.properties().get(keys.tableUuid()));
  }

  TableProgress readProgress() throws SinkException {
    return finder.findProgress(operations.refresh());
  }

  /** Stores progress that was found among expired snapshots, before the metadata log drops them. */
  void confirmProgress() {
    ProgressMarker derived = finder.getDerivedMarker();
    if (derived == null || derived.equals(confirmedMarker)) {
      return;
    }
    try {
      table.updateProperties().set(keys.confirmedProgress(), derived.formatText()).commit();
      confirmedMarker = derived;
    } catch (RuntimeException failure) {
      // The progress is valid without the property, and the next read tries again.
      LOG.debug("cannot set {}: {}", keys.confirmedProgress(), failure.getClass().getName());
    }
  }

  /**
   * Appends the files if the progress is {@code expected}.
   *
   * <p>The catalog applies a commit only if the table's head is still that of {@code base}, so the
   * check of {@code base} is atomic with the commit. {@link AppendFiles#commit} is not used: after
   * a lost reply the JDBC client repeats its update and reports a conflict, and Iceberg's clean-up
   * would then delete the manifests of a committed snapshot. Nothing is deleted here.
   */
  void commitFiles(TableProgress expected, TableProgress next, List<StagedFiles> staged)
      throws SinkException, IOException {
    // These checks only avoid useless manifests, so cached metadata suffices unless they fail.
    if (!finder.findProgress(operations.current()).equals(expected)) {
      checkProgress(operations.refresh(), expected);
    }
    CommitClock.checkCommitTime(operations.current());
    try {
      appendFiles(expected, next, staged);
    } catch (IllegalArgumentException rejection) {
      // Otherwise the same files would be rejected after the partitioning has been corrected.
      for (StagedFiles lane : staged) {
        lane.checkSpecIsDefault(operations.current());
      }
      throw rejection;
    }
  }

  private void appendFiles(TableProgress expected, TableProgress next, List<StagedFiles> staged)
      throws SinkException, IOException {
    // Iceberg polls for the tasks of a thread pool, with a sleep of 10 ms for each step.
    ExecutorService sameThread = MoreExecutors.newDirectExecutorService();
    AppendFiles append =
        table
            .newAppend()
            .scanManifestsWith(sameThread)
            .writeManifestsWith(sameThread, 1)
            .set(keys.progress(), new ProgressMarker(next, 0, 0).formatText());
    for (StagedFiles lane : staged) {
      if (!lane.hasSpecIn(operations.current())) {
        lane.checkSpecExists(operations.refresh());
      }
      lane.readFiles(table.io(), operations.current()).forEach(append::appendFile);
    }
    for (int attempt = 1; ; attempt++) {
      Snapshot snapshot = writeManifests(append);
      TableMetadata base = operations.current();
      checkProgress(base, expected);
      for (StagedFiles lane : staged) {
        lane.checkSpecExists(base);
      }
      String marker = new ProgressMarker(next, snapshot.sequenceNumber(), 0).formatText();
      try {
        operations.commit(
            base,
            TableMetadata.buildFrom(base)
                .setBranchSnapshot(snapshot, SnapshotRef.MAIN_BRANCH)
                .setProperties(Map.of(keys.progress(), marker))
                .build());
        return;
      } catch (CommitFailedException conflict) {
        if (attempt == MAX_ATTEMPT_COUNT) {
          throw conflict;
        }
      }
    }
  }

  /** Deletes the manifests of lanes whose files are committed. The snapshot has its own. */
  void deleteStagedManifests(List<StagedFiles> staged) {
    staged.forEach(lane -> table.io().deleteFile(lane.manifest().path()));
  }

  /** Caches the metadata and the manifest list, which the next commit needs unless they change. */
  void prefetchMetadata() {
    Snapshot current = operations.refresh().currentSnapshot();
    if (current != null) {
      current.dataManifests(table.io());
    }
  }

  /** Refreshes the table, and writes manifests on top of that state. */
  private Snapshot writeManifests(AppendFiles append) {
    try {
      return append.apply();
    } catch (RuntimeException failure) {
      throw RowFailures.hideValues(failure, "write the manifests", table.spec());
    }
  }

  private void checkProgress(TableMetadata metadata, TableProgress expected) throws SinkException {
    TableProgress actual = finder.findProgress(metadata);
    if (!actual.equals(expected)) {
      throw new SinkException(
          SinkException.Kind.FENCED,
          "table %s holds %d rows up to epoch %s; expected %d rows up to epoch %s"
              .formatted(
                  table.name(),
                  actual.rowCount(),
                  actual.epoch(),
                  expected.rowCount(),
                  expected.epoch()),
          null);
    }
  }
}
