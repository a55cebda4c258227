package io.epochlog.connector.iceberg;

import static com.google.common.base.Preconditions.checkArgument;
import static org.apache.iceberg.TableProperties.METADATA_DELETE_AFTER_COMMIT_ENABLED;
import static org.apache.iceberg.TableProperties.METADATA_PREVIOUS_VERSIONS_MAX;

import com.google.common.base.Splitter;
import com.google.common.primitives.Longs;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadata.MetadataLogEntry;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.exceptions.NotFoundException;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.util.PropertyUtil;
import org.jspecify.annotations.Nullable;

/**
 * Deletes the metadata files to which no catalog backup within the retention can refer.
 *
 * <p>Iceberg's own deletion counts commits, and its metadata log forgets a file after 100 of them.
 * So commits record every 50th file in a table property. That file and those of its log are a
 * <em>batch</em>. No directory is listed, because tables can share one.
 */
final class MetadataCleaner {
  /** The longest retention of the table's sinks. A table without it keeps all metadata files. */
  static final String RETENTION_KEY = "epochlog.metadata-retention-ms";

  static final String BATCH_PREFIX = "epochlog.metadata-batch.";

  /** The next catalog call waits for the deletion, which continues after the next commit. */
  private static final long DELETION_TIMEOUT_NANOS = Duration.ofMillis(500).toNanos();

  /** The catalog referred to {@code location} until {@code endMillis}. */
  private record Batch(long sequenceNumber, long endMillis, String location) {
    String getKey() {
      return BATCH_PREFIX + sequenceNumber;
    }
  }

  private final FileIO files;
  private final PropertyKeys keys;
  private final Set<String> deletedBatchKeys = new HashSet<>();
  private final Deque<String> pendingLocations = new ArrayDeque<>();
  private @Nullable Batch pendingBatch;

  MetadataCleaner(FileIO files, PropertyKeys keys) {
    this.files = files;
    this.keys = keys;
  }

  /**
   * Returns whether Iceberg deletes files at its default limit, which covers only minutes. Earlier
   * releases created tables so. An explicit limit is the user's choice.
   */
  static boolean deletesAtDefaultLimit(TableMetadata metadata) {
    return metadata.propertyAsBoolean(METADATA_DELETE_AFTER_COMMIT_ENABLED, false)
        && !metadata.properties().containsKey(METADATA_PREVIOUS_VERSIONS_MAX);
  }

  /** Adds the properties of a commit that replaces {@code base}. */
  void recordCommit(TableMetadata base, TableMetadata.Builder commit, Duration retention) {
    if (!isEnabled(base)) {
      return;
    }
    Map<String, String> properties = new HashMap<>();
    if (retention.toMillis() > getRetentionMillis(base)) {
      properties.put(RETENTION_KEY, Long.toString(retention.toMillis()));
    }
    if (isBatchDue(base)) {
      properties.put(
          BATCH_PREFIX + base.lastSequenceNumber(),
          System.currentTimeMillis() + " " + base.metadataFileLocation());
      properties.putAll(ProgressFinder.confirmOtherSinks(base, files, keys));
    }
    deletedBatchKeys.retainAll(base.properties().keySet());
    commit.setProperties(properties).removeProperties(Set.copyOf(deletedBatchKeys));
  }

  /** Deletes files that had been replaced for the retention when the metadata log began. */
  void deleteExpiredFiles(TableMetadata current) {
    if (!isEnabled(current) || current.previousFiles().isEmpty()) {
      return;
    }
    long maxEndMillis =
        Math.min(current.previousFiles().getFirst().timestampMillis(), System.currentTimeMillis())
            - getRetentionMillis(current);
    long startNanos = System.nanoTime();
    for (Batch batch : listBatches(current)) {
      // A batch from a clock that was ahead does not delay the later ones.
      if (batch.endMillis > maxEndMillis
          || isAmongLatest(batch, current, Integer.MAX_VALUE)
          || deletedBatchKeys.contains(batch.getKey())) {
        continue;
      }
      if (!batch.equals(pendingBatch)) {
        pendingBatch = null;
        pendingLocations.clear();
        queueFiles(batch, current);
        pendingBatch = batch;
      }
      while (!pendingLocations.isEmpty()) {
        files.deleteFile(pendingLocations.getFirst());
        pendingLocations.removeFirst();
        if (System.nanoTime() - startNanos > DELETION_TIMEOUT_NANOS) {
          return;
        }
      }
      deletedBatchKeys.add(batch.getKey());
    }
  }

  /** The batch's own file is the last, so that another connection can finish the deletion. */
  private void queueFiles(Batch batch, TableMetadata current) {
    try {
      TableMetadata last =
          TableMetadataParser.read(
              SnapshotFilterFileIo.omitSnapshots(files.newInputFile(batch.location)));
      // The properties may be a copy of another table's.
      if (current.uuid().equals(last.uuid())) {
        last.previousFiles().forEach(entry -> pendingLocations.add(entry.file()));
        pendingLocations.add(batch.location);
      }
    } catch (NotFoundException _) {
      // An earlier connection or a removal of orphan files has deleted it.
    }
  }

  private static boolean isEnabled(TableMetadata metadata) {
    return metadata.properties().containsKey(RETENTION_KEY)
        && !metadata.properties().containsKey(METADATA_DELETE_AFTER_COMMIT_ENABLED)
        && metadata.propertyAsBoolean(TableProperties.GC_ENABLED, true)
        && metadata.metadataFileLocation() != null;
  }

  private static long getRetentionMillis(TableMetadata metadata) {
    String text = metadata.property(RETENTION_KEY, "");
    Long millis = Longs.tryParse(text);
    checkArgument(
        millis != null && millis >= 0,
        "the table property %s is \"%s\"; expected a number of milliseconds",
        RETENTION_KEY,
        text);
    return millis;
  }

  /** Batches overlap by half, so that other writers' commits leave no file between two. */
  private static boolean isBatchDue(TableMetadata base) {
    List<Batch> batches = listBatches(base);
    int logSize =
        base.propertyAsInt(
            METADATA_PREVIOUS_VERSIONS_MAX, TableProperties.METADATA_PREVIOUS_VERSIONS_MAX_DEFAULT);
    return batches.isEmpty()
        || !isAmongLatest(batches.getLast(), base, Math.max(0, logSize / 2 - 1));
  }

  private static boolean isAmongLatest(Batch batch, TableMetadata metadata, int fileCount) {
    return metadata.previousFiles().reversed().stream()
        .limit(fileCount)
        .map(MetadataLogEntry::file)
        .anyMatch(batch.location::equals);
  }

  /** Returns the batches from the oldest to the newest. */
  private static List<Batch> listBatches(TableMetadata metadata) {
    return PropertyUtil.propertiesWithPrefix(metadata.properties(), BATCH_PREFIX)
        .entrySet()
        .stream()
        .map(
            entry -> {
              List<String> fields = Splitter.on(' ').limit(2).splitToList(entry.getValue());
              return new Batch(
                  Long.parseLong(entry.getKey()), Long.parseLong(fields.get(0)), fields.get(1));
            })
        .sorted(Comparator.comparingLong(Batch::sequenceNumber))
        .toList();
  }
}
