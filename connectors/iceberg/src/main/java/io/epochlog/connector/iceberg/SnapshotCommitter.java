package io.epochlog.connector.iceberg;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Splitter;
import com.google.common.util.concurrent.MoreExecutors;
import io.epochlog.client.connector.SinkException;
import io.epochlog.client.connector.TableProgress;
import io.epochlog.core.id.Epoch;
import io.epochlog.core.id.SinkId;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import org.apache.iceberg.AppendFiles;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.HasTableOperations;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.exceptions.CommitFailedException;

/**
 * Reads and advances one sink's progress in a table.
 *
 * <p>The progress is in the summary of the snapshot that adds the rows, so a rollback takes it
 * along. The same commit copies it, with the snapshot's sequence number, to a table property, which
 * stands in once that snapshot has expired.
 */
final class SnapshotCommitter {
  private static final int FORMAT_VERSION = 1;
  private static final int MAX_ATTEMPT_COUNT = 10;

  private final Table table;
  private final TableOperations operations;
  private final String key;
  private final String markKey;

  private record Marker(TableProgress progress, long sequenceNumber) {}

  SnapshotCommitter(Table table, SinkId sinkId) {
    this.table = table;
    this.operations = ((HasTableOperations) table).operations();
    this.key = "epochlog.progress." + sinkId;
    this.markKey = "epochlog.table-uuid." + sinkId;
  }

  /** The mark is the table's UUID, so that it is void in a table that copies the properties. */
  void markTable() {
    table.updateProperties().set(markKey, table.uuid().toString()).commit();
  }

  boolean isTableMarked() {
    return table.uuid().toString().equals(table.properties().get(markKey));
  }

  TableProgress readProgress() {
    return findProgress(operations.refresh());
  }

  /**
   * Appends the files if the progress is {@code expected}.
   *
   * <p>The catalog applies a commit only if the table's head is still that of {@code base}, so the
   * check of {@code base} is atomic with the commit. {@link AppendFiles#commit} is not used: after
   * a lost reply the JDBC client repeats its update and reports a conflict, and Iceberg's clean-up
   * would then delete the manifests of a committed snapshot. Nothing is deleted here.
   */
  void commitFiles(TableProgress expected, TableProgress next, List<byte[]> descriptions)
      throws SinkException {
    // These checks only avoid useless manifests, so cached metadata suffices unless they fail.
    if (!findProgress(operations.current()).equals(expected)) {
      checkProgress(operations.refresh(), expected);
    }
    CommitClock.checkCommitTime(operations.current());
    // Iceberg polls for the tasks of a thread pool, with a sleep of 10 ms for each step.
    ExecutorService sameThread = MoreExecutors.newDirectExecutorService();
    AppendFiles append =
        table
            .newAppend()
            .scanManifestsWith(sameThread)
            .writeManifestsWith(sameThread, 1)
            .set(key, formatProgress(next));
    for (byte[] description : descriptions) {
      for (DataFile file : StagedFiles.decodeFiles(description, table.specs())) {
        checkFileExists(file);
        append.appendFile(file);
      }
    }
    for (int attempt = 1; ; attempt++) {
      // apply() refreshes the table, and writes manifests on top of that state.
      Snapshot snapshot = append.apply();
      TableMetadata base = operations.current();
      checkProgress(base, expected);
      String marker = formatProgress(next) + " sequence-number=" + snapshot.sequenceNumber();
      try {
        operations.commit(
            base,
            TableMetadata.buildFrom(base)
                .setBranchSnapshot(snapshot, SnapshotRef.MAIN_BRANCH)
                .setProperties(Map.of(key, marker))
                .build());
        return;
      } catch (CommitFailedException conflict) {
        if (attempt == MAX_ATTEMPT_COUNT) {
          throw conflict;
        }
      }
    }
  }

  /** Caches the metadata and the manifest list, which the next commit needs unless they change. */
  void prefetchMetadata() {
    Snapshot current = operations.refresh().currentSnapshot();
    if (current != null) {
      current.dataManifests(table.io());
    }
  }

  private TableProgress findProgress(TableMetadata metadata) {
    Snapshot oldest = null;
    for (Snapshot snapshot = metadata.currentSnapshot();
        snapshot != null;
        snapshot = snapshot.parentId() == null ? null : metadata.snapshot(snapshot.parentId())) {
      String text = snapshot.summary() == null ? null : snapshot.summary().get(key);
      if (text != null) {
        return parseMarker(text).progress();
      }
      oldest = snapshot;
    }
    String property = metadata.properties().get(key);
    if (property == null || oldest == null || oldest.parentId() == null) {
      return TableProgress.NONE;
    }
    // A history that passes below the sink's last snapshot without it has been rolled back.
    Marker marker = parseMarker(property);
    return oldest.sequenceNumber() > marker.sequenceNumber()
        ? marker.progress()
        : TableProgress.NONE;
  }

  private void checkProgress(TableMetadata metadata, TableProgress expected) throws SinkException {
    TableProgress actual = findProgress(metadata);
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

  /** A removal of orphan files during a long outage of the catalog can take a staged file. */
  private void checkFileExists(DataFile file) throws SinkException {
    if (!table.io().newInputFile(file.location()).exists()) {
      throw new SinkException(
          SinkException.Kind.FENCED,
          "the staged file %s is missing; every worker must see the same warehouse"
              .formatted(file.location()),
          null);
    }
  }

  private static String formatProgress(TableProgress progress) {
    return "version=%d epoch=%d rows=%d"
        .formatted(FORMAT_VERSION, progress.epoch().value(), progress.rowCount());
  }

  private Marker parseMarker(String text) {
    Map<String, String> fields = Splitter.on(' ').withKeyValueSeparator('=').split(text);
    checkArgument(
        Integer.toString(FORMAT_VERSION).equals(fields.get("version")),
        "%s is \"%s\"; this worker reads version %s",
        key,
        text,
        FORMAT_VERSION);
    return new Marker(
        new TableProgress(
            new Epoch(Long.parseLong(fields.get("epoch"))), Long.parseLong(fields.get("rows"))),
        Long.parseLong(fields.getOrDefault("sequence-number", "0")));
  }
}
