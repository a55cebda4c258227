package io.epochlog.connector.iceberg;

import com.google.common.util.concurrent.MoreExecutors;
import io.epochlog.client.connector.PredecessorSink;
import io.epochlog.client.connector.SinkException;
import io.epochlog.client.connector.TableProgress;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.function.BiConsumer;
import org.apache.iceberg.AppendFiles;
import org.apache.iceberg.HasTableOperations;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.exceptions.BadRequestException;
import org.apache.iceberg.exceptions.CommitFailedException;
import org.apache.iceberg.exceptions.CommitStateUnknownException;
import org.apache.iceberg.util.Tasks;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/** Reads and advances one sink's progress in a table. See {@link ProgressFinder}. */
final class SnapshotCommitter {
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotCommitter.class);
  private static final int MAX_ATTEMPT_COUNT = 10;

  /** A change of this property shows, without any manifest, whether the catalog accepts commits. */
  private static final String CLOCK_PROBE_KEY = "epochlog.clock-probe";

  private final Table table;
  private final SnapshotLimit snapshotLimit;
  private final TableOperations operations;
  private final PropertyKeys keys;
  private final ProgressFinder finder;
  private final MetadataCleaner cleaner;
  private final Runnable progressListener;
  private @Nullable ProgressMarker confirmedMarker;

  /** No metadata file is deleted while it is unknown. */
  private @Nullable Duration retention;

  /** The property that names the sink's last commit, as of {@link #readProgress}. */
  private @Nullable String observedLastCommit;

  private boolean hasDeletionFailed;
  private boolean isCatalogClockAhead;

  SnapshotCommitter(
      Table table,
      TableOwner owner,
      PropertyKeys keys,
      SnapshotLimit snapshotLimit,
      Runnable progressListener) {
    this.snapshotLimit = snapshotLimit;
    this.cleaner = new MetadataCleaner(table.io(), owner, keys, progressListener);
    this.progressListener = progressListener;
    this.table = table;
    this.operations = ((HasTableOperations) table).operations();
    this.keys = keys;
    this.finder = new ProgressFinder(table.io(), keys);
  }

  void setRetention(@Nullable Duration newRetention) {
    retention = newRetention;
  }

  void markTable() {
    setProperty(keys.tableUuid(), table.uuid().toString());
  }

  /** See {@link SinkFence}. This sink's first snapshot completes it in a REST catalog. */
  void fencePredecessors(List<PredecessorSink> predecessors) {
    Map<String, String> fences = SinkFence.listMissingFences(operations.current(), predecessors);
    if (!fences.isEmpty()) {
      updateMetadata((_, commit) -> commit.setProperties(fences));
    }
  }

  /** Stops a sink that may not share the table, before it stages a row. */
  void checkWriters(WriterCheck writerCheck) throws SinkException {
    Map<String, String> properties = writerCheck.checkClaim(operations.current());
    if (!properties.isEmpty()) {
      updateMetadata((_, commit) -> commit.setProperties(properties));
    }
  }

  boolean isTableMarked() {
    return table.uuid().toString().equals(table.properties().get(keys.tableUuid()));
  }

  TableProgress readProgress() throws SinkException {
    TableMetadata metadata = operations.refresh();
    var _ = recordSnapshots(metadata);
    observedLastCommit = metadata.properties().get(keys.progress());
    return finder.findProgress(metadata);
  }

  /** Lets the retention of a sink without commits reach the table's other sinks. */
  void storeRetention() {
    try {
      cleaner.observeBatches(operations.current());
      Duration required = retention;
      if (required != null
          && MetadataCleaner.needsLongerRetention(operations.current(), required)) {
        updateMetadata((base, commit) -> MetadataCleaner.raiseRetention(base, commit, required));
      }
    } catch (RuntimeException failure) {
      // The next read or commit tries again.
      LOG.debug("cannot store the retention: {}", failure.getClass().getName());
    }
  }

  /** Stores progress that was found among expired snapshots, before the metadata log drops them. */
  void confirmProgress() {
    ProgressMarker derived = finder.getDerivedMarker();
    if (derived == null || derived.equals(confirmedMarker)) {
      return;
    }
    try {
      setProperty(keys.confirmedProgress(), derived.formatText());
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
  void commitFiles(
      TableProgress expected, TableProgress next, List<StagedFiles> staged, WriterCheck writerCheck)
      throws SinkException, IOException {
    // These checks only avoid useless manifests, so cached metadata suffices unless they fail.
    if (!finder.findProgress(operations.current()).equals(expected)) {
      checkProgress(operations.refresh(), expected);
    }
    if (operations.current().properties().containsKey(keys.fence())) {
      SinkFence.checkNotFenced(operations.refresh(), keys);
    }
    checkCatalogClock();
    checkSnapshotCount();
    try {
      appendFiles(expected, next, staged, writerCheck);
    } catch (IllegalArgumentException | BadRequestException rejection) {
      // Otherwise the same files would be rejected after the partitioning has been corrected.
      for (StagedFiles sinkTask : staged) {
        sinkTask.checkSpecIsDefault(operations.current());
      }
      throw rejection;
    }
  }

  private void checkSnapshotCount() {
    Optional<String> excess =
        recordSnapshots(operations.current()).flatMap(_ -> recordSnapshots(operations.refresh()));
    if (excess.isPresent()) {
      throw new IllegalArgumentException(excess.get());
    }
  }

  private Optional<String> recordSnapshots(TableMetadata metadata) {
    return snapshotLimit.recordCount(keys, metadata.snapshots().size());
  }

  /** Fails before a commit that a REST catalog would refuse has written its manifests. */
  private void checkCatalogClock() {
    Optional<String> skew = CommitClock.describeSkew(operations);
    if (skew.isEmpty() || isCatalogClockAhead) {
      return;
    }
    try {
      setProperty(CLOCK_PROBE_KEY, Long.toString(operations.current().lastUpdatedMillis()));
      isCatalogClockAhead = true;
    } catch (IllegalArgumentException | BadRequestException | CommitStateUnknownException _) {
      throw new IllegalArgumentException(skew.get());
    }
  }

  private void appendFiles(
      TableProgress expected, TableProgress next, List<StagedFiles> staged, WriterCheck writerCheck)
      throws SinkException, IOException {
    // Iceberg polls for the tasks of a thread pool, with a sleep of 10 ms for each step.
    ExecutorService sameThread = MoreExecutors.newDirectExecutorService();
    AppendFiles append =
        table
            .newAppend()
            .scanManifestsWith(sameThread)
            .writeManifestsWith(sameThread, 1)
            .set(keys.progress(), new ProgressMarker(next, 0, 0).formatText());
    for (StagedFiles sinkTask : staged) {
      if (!sinkTask.hasSpecIn(operations.current())) {
        sinkTask.checkSpecExists(operations.refresh());
      }
      sinkTask
          .readFiles(table.io(), operations.current(), progressListener)
          .forEach(append::appendFile);
    }
    for (int attempt = 1; ; attempt++) {
      Snapshot snapshot = writeManifests(append);
      TableMetadata base = operations.current();
      SinkFence.checkNotFenced(base, keys);
      checkProgress(base, expected);
      checkNoUnobservedRollback(base, expected);
      for (StagedFiles sinkTask : staged) {
        sinkTask.checkSpecExists(base);
      }
      String marker = new ProgressMarker(next, snapshot.sequenceNumber(), 0).formatText();
      Snapshot dated = CommitClock.adjustDate(snapshot, base);
      TableMetadata.Builder commit =
          CommitClock.startCommit(base)
              .setBranchSnapshot(dated, SnapshotRef.MAIN_BRANCH)
              .setProperties(writerCheck.checkCommit(base))
              .setProperties(Map.of(keys.progress(), marker));
      if (retention != null) {
        cleaner.recordCommit(base, commit, retention);
      }
      try {
        operations.commit(base, commit.build());
        return;
      } catch (CommitFailedException conflict) {
        if (attempt == MAX_ATTEMPT_COUNT) {
          throw conflict;
        }
      }
    }
  }

  /** Deletes the manifests of sink tasks whose files are committed. The snapshot has its own. */
  void deleteStagedManifests(List<StagedFiles> staged) {
    staged.forEach(sinkTask -> table.io().deleteFile(sinkTask.manifest().path()));
  }

  /** See {@link MetadataCleaner}. Requires a successful commit. */
  void deleteOldMetadata() {
    try {
      if (retention != null) {
        cleaner.deleteExpiredFiles(operations.current());
      }
    } catch (RuntimeException failure) {
      LOG.atLevel(hasDeletionFailed ? Level.DEBUG : Level.WARN)
          .log(
              "old metadata files of table {} remain: {}",
              table.name(),
              failure.getClass().getName());
      hasDeletionFailed = true;
    }
  }

  /** Caches the metadata and the manifest list, which the next commit needs unless they change. */
  void prefetchMetadata() {
    Snapshot current = operations.refresh().currentSnapshot();
    if (current != null) {
      current.dataManifests(table.io());
    }
  }

  /** Runs {@code commit}, which must refresh the table, until it has no conflict. */
  static void retryConflicts(Runnable commit) {
    Tasks.foreach(commit)
        .retry(MAX_ATTEMPT_COUNT)
        .exponentialBackoff(10, 200, Long.MAX_VALUE, 2)
        .onlyRetryOn(CommitFailedException.class)
        .run(Runnable::run);
  }

  private void setProperty(String key, String value) {
    updateMetadata((_, commit) -> commit.setProperties(Map.of(key, value)));
  }

  private void updateMetadata(BiConsumer<TableMetadata, TableMetadata.Builder> change) {
    retryConflicts(
        () -> {
          TableMetadata base = operations.refresh();
          TableMetadata.Builder commit = CommitClock.startCommit(base);
          change.accept(base, commit);
          TableMetadata changed = commit.build();
          if (!changed.changes().isEmpty()) {
            operations.commit(base, changed);
          }
        });
  }

  /** Refreshes the table, and writes manifests on top of that state. */
  private Snapshot writeManifests(AppendFiles append) {
    try {
      return append.apply();
    } catch (RuntimeException failure) {
      throw RowFailures.hideValues(failure, "write the manifests", table.spec());
    }
  }

  /**
   * A rollback can restore {@code expected} after another committer has delivered the same range.
   * Only a commit that follows a new read of the progress may repeat it, as the sink may have
   * ended.
   */
  private void checkNoUnobservedRollback(TableMetadata base, TableProgress expected)
      throws SinkException {
    String lastCommit = base.properties().get(keys.progress());
    if (lastCommit != null
        && !lastCommit.equals(observedLastCommit)
        && !ProgressMarker.parseText(lastCommit).progress().equals(expected)) {
      throw new SinkException(
          SinkException.Kind.FENCED,
          "table %s was rolled back to epoch %s after this connection read its progress"
              .formatted(table.name(), expected.epoch()),
          null);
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
