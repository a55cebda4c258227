package io.epochlog.connector.iceberg;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.Set;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.exceptions.NotFoundException;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.jspecify.annotations.Nullable;

/**
 * Walks from a snapshot to its ancestors, including expired ones. Expiry deletes no metadata file,
 * so the files of the metadata log still list them, and each has the log of still older files. It
 * holds one of those files at a time.
 */
final class SnapshotHistory {
  private final FileIO files;

  /** The metadata files that are still to be read, from the newest to the oldest. */
  private final Deque<String> olderLocations = new ArrayDeque<>();

  private final Set<String> listedLocations = new HashSet<>();
  private TableMetadata version;
  private long remainingByteCount;

  /** It reads no further file once it has read {@code maxByteCount}. */
  SnapshotHistory(TableMetadata current, FileIO files, long maxByteCount) {
    remainingByteCount = maxByteCount;
    this.files = files;
    version = current;
  }

  /** A missing parent id proves nothing, because PyIceberg clears it when the parent expires. */
  static boolean isFirstSnapshot(Snapshot snapshot) {
    return snapshot.sequenceNumber() <= 1;
  }

  /** Returns the parent of the current snapshot or of the last result, if it is still known. */
  @Nullable Snapshot findParent(Snapshot child) {
    Long parentId = child.parentId();
    do {
      Snapshot storedChild = version.snapshot(child.snapshotId());
      if (parentId == null && storedChild != null) {
        parentId = storedChild.parentId();
      }
      Snapshot parent = parentId == null ? null : version.snapshot(parentId);
      if (parent != null) {
        return parent;
      }
    } while (loadOlderVersion());
    return null;
  }

  private boolean loadOlderVersion() {
    for (TableMetadata.MetadataLogEntry entry : version.previousFiles().reversed()) {
      if (listedLocations.add(entry.file())) {
        olderLocations.addLast(entry.file());
      }
    }
    while (!olderLocations.isEmpty() && remainingByteCount > 0) {
      try {
        InputFile file = files.newInputFile(olderLocations.removeFirst());
        version = TableMetadataParser.read(file);
        remainingByteCount -= file.getLength();
        return true;
      } catch (NotFoundException _) {
        // An older file may list the same snapshots.
      } catch (RuntimeException _) {
        // A REST catalog may deny access to its metadata files.
        return false;
      }
    }
    return false;
  }
}
