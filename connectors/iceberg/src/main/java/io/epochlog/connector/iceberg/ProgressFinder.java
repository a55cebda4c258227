package io.epochlog.connector.iceberg;

import io.epochlog.client.connector.ReplacementKind;
import io.epochlog.client.connector.SinkException;
import io.epochlog.client.connector.TableProgress;
import io.epochlog.core.id.SinkId;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.ManifestReader;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotSummary;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.util.SnapshotUtil;
import org.jspecify.annotations.Nullable;

/**
 * Determines which of a sink's commits the table's current snapshot holds.
 *
 * <p>That is the nearest ancestor with the sink's progress in its summary, so a rollback takes the
 * progress along. The table property only names the last commit that was made. It counts if the
 * ancestry is lost and the data files show that the commit's rows are there.
 */
final class ProgressFinder {
  private static final long UNLIMITED_BYTES = Long.MAX_VALUE;

  private final FileIO files;

  /** With a limit on the earlier metadata files, no manifest is read either. */
  private final long maxHistoryBytes;

  private final PropertyKeys keys;
  private @Nullable ProgressMarker derivedMarker;

  /** The last result, with its head's id. It outlasts the expiry of that snapshot's ancestors. */
  private ProgressMarker lastResult = ProgressMarker.NONE;

  ProgressFinder(FileIO files, PropertyKeys keys) {
    this(files, keys, UNLIMITED_BYTES);
  }

  private ProgressFinder(FileIO files, PropertyKeys keys, long maxHistoryBytes) {
    this.files = files;
    this.keys = keys;
    this.maxHistoryBytes = maxHistoryBytes;
  }

  /** Returns the property that states the progress under {@code key} at the current snapshot. */
  static Optional<Map.Entry<String, String>> confirmOtherSink(
      TableMetadata metadata, FileIO files, String key, long maxHistoryBytes) {
    Snapshot head = metadata.currentSnapshot();
    if (head == null) {
      return Optional.empty();
    }
    try {
      PropertyKeys keys =
          new PropertyKeys(SinkId.parse(key.substring(PropertyKeys.PROGRESS_PREFIX.length())));
      ProgressMarker held =
          new ProgressFinder(files, keys, maxHistoryBytes).findCurrentMarker(metadata);
      return Optional.of(
          Map.entry(keys.confirmedProgress(), held.withSnapshotId(head.snapshotId()).formatText()));
    } catch (SinkException | IllegalArgumentException _) {
      // That sink reports it, if it still exists.
      return Optional.empty();
    }
  }

  /** Returns the last result that took more than the current metadata file to find. */
  @Nullable ProgressMarker getDerivedMarker() {
    return derivedMarker;
  }

  TableProgress findProgress(TableMetadata metadata) throws SinkException {
    TableProgress progress = findCurrentMarker(metadata).progress();
    return progress.equals(TableProgress.NONE)
        ? new TableProgress(progress.epoch(), -countMissingReplacedRows(metadata))
        : progress;
  }

  /** Compares the table with the last commit of the sink after whose rows this one has started. */
  private long countMissingReplacedRows(TableMetadata metadata) throws SinkException {
    for (EarlierSink earlier : keys.earlierSinks()) {
      ProgressMarker lastCommit = findMarker(metadata.properties(), earlier.keys().progress());
      if (earlier.kind() != ReplacementKind.REPLACED
          || lastCommit == null
          || earlier.keys().areCopiedInto(metadata)) {
        continue;
      }
      try {
        ProgressMarker held =
            new ProgressFinder(files, earlier.keys(), maxHistoryBytes).findCurrentMarker(metadata);
        return Math.max(0, lastCommit.progress().rowCount() - held.progress().rowCount());
      } catch (SinkException unknownProgress) {
        // Before this sink's first commit, expired snapshots are no sign of a rollback.
        if (metadata.properties().containsKey(keys.progress())) {
          throw unknownProgress;
        }
        return 0;
      }
    }
    return 0;
  }

  private ProgressMarker findCurrentMarker(TableMetadata metadata) throws SinkException {
    Snapshot head = metadata.currentSnapshot();
    if (head == null) {
      return ProgressMarker.NONE;
    }
    ProgressMarker lastCommit = findMarker(metadata.properties(), keys.progress());
    SnapshotHistory history = new SnapshotHistory(metadata, files, maxHistoryBytes);
    boolean isDerived = false;
    boolean hasCherryPick = false;
    Snapshot snapshot = head;
    ProgressMarker held = findHeldMarker(metadata, head);
    while (held == null && snapshot != null) {
      hasCherryPick |= mayRepeatCommit(metadata, snapshot);
      isDerived |= snapshot.parentId() == null || metadata.snapshot(snapshot.parentId()) == null;
      if (isDerived && (lastCommit == null || keys.areCopiedInto(metadata))) {
        return ProgressMarker.NONE;
      }
      if (isDerived && lastResult.snapshotId() == snapshot.snapshotId()) {
        held = lastResult;
      } else {
        snapshot = history.findParent(snapshot);
        held = snapshot == null ? null : findHeldMarker(metadata, snapshot);
      }
    }
    if (lastCommit == null) {
      return Objects.requireNonNull(held);
    }
    if (held == null) {
      held = findMarkerOfCommonAncestor(metadata, head);
    }
    if (held == null
        && maxHistoryBytes == UNLIMITED_BYTES
        && containsCommit(metadata, lastCommit)) {
      held = lastCommit;
    }
    if (held == null || (hasCherryPick && !held.progress().equals(lastCommit.progress()))) {
      throw createUnknownProgressError(lastCommit.withSnapshotId(head.snapshotId()));
    }
    lastResult = held.withSnapshotId(head.snapshotId());
    if (isDerived) {
      derivedMarker = lastResult;
    }
    return held;
  }

  /** Returns the progress of {@code snapshot}, unless that depends on its parent. */
  private @Nullable ProgressMarker findHeldMarker(TableMetadata metadata, Snapshot snapshot) {
    ProgressMarker own = findMarker(snapshot.summary(), keys.progress());
    if (own != null) {
      return own;
    }
    ProgressMarker confirmed = findMarker(metadata.properties(), keys.confirmedProgress());
    if (confirmed != null && confirmed.snapshotId() == snapshot.snapshotId()) {
      return confirmed;
    }
    if (derivedMarker != null && derivedMarker.snapshotId() == snapshot.snapshotId()) {
      return derivedMarker;
    }
    return SnapshotHistory.isFirstSnapshot(snapshot) ? ProgressMarker.NONE : null;
  }

  /**
   * Returns the confirmed progress, if its snapshot shares an ancestor with {@code head} and the
   * sink has no commit between them, as after a rollback of other writers' commits.
   *
   * @param head a snapshot of which no ancestor in {@code metadata} has progress of its own
   */
  private @Nullable ProgressMarker findMarkerOfCommonAncestor(
      TableMetadata metadata, Snapshot head) {
    ProgressMarker confirmed = findMarker(metadata.properties(), keys.confirmedProgress());
    if (confirmed == null || metadata.snapshot(confirmed.snapshotId()) == null) {
      return null;
    }
    Set<Long> ancestorIds = new HashSet<>(SnapshotUtil.ancestorIds(head, metadata::snapshot));
    for (Snapshot snapshot : SnapshotUtil.ancestorsOf(confirmed.snapshotId(), metadata::snapshot)) {
      if (ancestorIds.contains(snapshot.snapshotId())) {
        return confirmed;
      }
      if (findMarker(snapshot.summary(), keys.progress()) != null
          || mayRepeatCommit(metadata, snapshot)) {
        break;
      }
    }
    return null;
  }

  /** A cherry-pick adds the files of its source without the summary. */
  private boolean mayRepeatCommit(TableMetadata metadata, Snapshot snapshot) {
    String sourceId =
        snapshot.summary() == null
            ? null
            : snapshot.summary().get(SnapshotSummary.SOURCE_SNAPSHOT_ID_PROP);
    if (sourceId == null) {
      return false;
    }
    Snapshot source = metadata.snapshot(Long.parseLong(sourceId));
    return source == null || findMarker(source.summary(), keys.progress()) != null;
  }

  /**
   * Returns whether a file of {@code commit} is live. A count of rows would prove nothing, because
   * other writers may have added as many as a rollback has removed.
   */
  private boolean containsCommit(TableMetadata metadata, ProgressMarker commit) {
    for (ManifestFile manifest : metadata.currentSnapshot().dataManifests(files)) {
      try (ManifestReader<DataFile> liveFiles =
          ManifestFiles.read(manifest, files, metadata.specsById())) {
        for (DataFile file : liveFiles) {
          if (Objects.equals(file.dataSequenceNumber(), commit.sequenceNumber())) {
            return true;
          }
        }
      } catch (IOException failure) {
        throw new UncheckedIOException(failure);
      }
    }
    return false;
  }

  private SinkException createUnknownProgressError(ProgressMarker assumed) {
    return new SinkException(
        SinkException.Kind.REJECTED,
        ("cannot determine whether the table still holds this sink's %d rows up to epoch %s: its"
                + " history no longer leads to the sink's last snapshot. If rows were rolled back,"
                + " restore the table. If none are missing, set the table property %s to \"%s\"")
            .formatted(
                assumed.progress().rowCount(),
                assumed.progress().epoch(),
                keys.confirmedProgress(),
                assumed.formatText()),
        null);
  }

  private static @Nullable ProgressMarker findMarker(
      @Nullable Map<String, String> entries, String key) {
    String text = entries == null ? null : entries.get(key);
    return text == null ? null : ProgressMarker.parseText(text);
  }
}
