package io.epochlog.connector.iceberg;

import static com.google.common.base.Preconditions.checkArgument;
import static org.apache.iceberg.TableProperties.METADATA_DELETE_AFTER_COMMIT_ENABLED;
import static org.apache.iceberg.TableProperties.METADATA_PREVIOUS_VERSIONS_MAX;

import com.google.common.base.Splitter;
import com.google.common.primitives.Longs;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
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
 * <em>batch</em>. No directory is listed, because tables can share one. Commits add to a batch's
 * age the monotonic time for which their connection has known it, so no wall clock takes part.
 */
final class MetadataCleaner {
  /** The user's least retention. Without it and {@link #DELETION_KEY}, all metadata files stay. */
  static final String RETENTION_KEY = "epochlog.metadata-retention-ms";

  /**
   * Release 0.3.0 set it in older tables. With it, a missing {@link #RETENTION_KEY} counts as 0.
   */
  private static final String DELETION_KEY = "epochlog.metadata-deletion";

  static final String BATCH_PREFIX = "epochlog.metadata-batch.";

  /**
   * Precedes the longest retention of the table's jobs. A REST catalog applies a change of
   * properties unconditionally, so with the number in the value a late request could lower it.
   */
  private static final String JOB_RETENTION_PREFIX = "epochlog.metadata-job-retention-ms.";

  /** The last file that a table of another {@link TableOwner} may refer to. */
  private static final String SHARED_FILE_KEY = "epochlog.metadata-shared-file";

  /** The next catalog call waits for the deletion, which continues after the next commit. */
  private static final long DELETION_TIMEOUT_NANOS = Duration.ofMillis(500).toNanos();

  /** A search for another sink's progress reads no further file after this many bytes. */
  private static final long MAX_HISTORY_BYTES = 4 << 20;

  /** The catalog has replaced {@code location} at least {@code ageMillis} ago. */
  private record Batch(long sequenceNumber, long ageMillis, String location) {
    String formatValue() {
      return ageMillis + " " + location;
    }

    String getKey() {
      return BATCH_PREFIX + sequenceNumber;
    }
  }

  private final FileIO files;
  private final TableOwner owner;
  private final PropertyKeys keys;
  private final Runnable progressListener;
  private final Set<String> deletedBatchKeys = new HashSet<>();
  private final Deque<String> pendingLocations = new ArrayDeque<>();
  private @Nullable String pendingBatchLocation;

  /** The latest monotonic time at which each batch's file may have been replaced. */
  private final Map<String, Long> endNanosByLocation = new HashMap<>();

  /** The other sinks' progress that could not be confirmed, and is not searched for again. */
  private final Set<Map.Entry<String, String>> unconfirmedProgress = new HashSet<>();

  MetadataCleaner(FileIO files, TableOwner owner, PropertyKeys keys, Runnable progressListener) {
    this.owner = owner;
    this.progressListener = progressListener;
    this.files = files;
    this.keys = keys;
  }

  /** Returns whether the table lacks a job's retention of at least {@code retention}. */
  static boolean needsLongerRetention(TableMetadata metadata, Duration retention) {
    return isEnabled(metadata) && retention.toMillis() > getJobRetentionMillis(metadata);
  }

  /** Adds the properties with which {@code commit} raises the retention of {@code base}. */
  static void raiseRetention(TableMetadata base, TableMetadata.Builder commit, Duration retention) {
    if (needsLongerRetention(base, retention)) {
      commit
          .removeProperties(listJobRetentionKeys(base))
          .setProperties(Map.of(JOB_RETENTION_PREFIX + retention.toMillis(), "true"));
    }
  }

  /** Starts to measure the age of the batches that this connection sees for the first time. */
  void observeBatches(TableMetadata metadata) {
    listBatches(metadata);
  }

  /** Adds the properties of a commit that replaces {@code base}. */
  void recordCommit(TableMetadata base, TableMetadata.Builder commit, Duration retention) {
    if (!isEnabled(base)) {
      return;
    }
    // An invalid value stops the sink here, because a failed deletion would not.
    var _ = getRetentionMillis(base);
    raiseRetention(base, commit, retention);
    Map<String, String> properties = new HashMap<>(owner.getProperties());
    deletedBatchKeys.retainAll(base.properties().keySet());
    List<Batch> batches = listBatches(base);
    if (!owner.isRecordedIn(base)) {
      properties.put(SHARED_FILE_KEY, base.metadataFileLocation());
      commit
          .setProperties(properties)
          .removeProperties(batches.stream().map(Batch::getKey).collect(Collectors.toSet()));
      return;
    }
    batches.stream()
        .filter(batch -> !deletedBatchKeys.contains(batch.getKey()))
        .forEach(batch -> properties.put(batch.getKey(), batch.formatValue()));
    if (isBatchDue(base, batches)
        && !isAmongLatest(base.property(SHARED_FILE_KEY, ""), base, Integer.MAX_VALUE)) {
      Batch added = new Batch(base.lastSequenceNumber(), 0, base.metadataFileLocation());
      properties.put(added.getKey(), added.formatValue());
      confirmOtherSinks(base, properties);
    }
    commit.setProperties(properties).removeProperties(Set.copyOf(deletedBatchKeys));
  }

  /** A paused sink then needs no earlier metadata file to find its progress. */
  private void confirmOtherSinks(TableMetadata base, Map<String, String> properties) {
    // One failed search of earlier files is the limit of a commit, however many sinks there were.
    long maxHistoryBytes = MAX_HISTORY_BYTES;
    for (Map.Entry<String, String> entry : base.properties().entrySet()) {
      if (!entry.getKey().startsWith(PropertyKeys.PROGRESS_PREFIX)
          || entry.getKey().equals(keys.progress())
          || unconfirmedProgress.contains(entry)) {
        continue;
      }
      Optional<Map.Entry<String, String>> confirmed =
          ProgressFinder.confirmOtherSink(base, files, entry.getKey(), maxHistoryBytes);
      if (confirmed.isPresent()) {
        properties.put(confirmed.get().getKey(), confirmed.get().getValue());
      } else if (maxHistoryBytes > 0) {
        unconfirmedProgress.add(entry);
        maxHistoryBytes = 0;
      }
      progressListener.run();
    }
  }

  /** Deletes files that have left the metadata log, and have been replaced for the retention. */
  void deleteExpiredFiles(TableMetadata current) {
    if (!isEnabled(current) || current.previousFiles().isEmpty()) {
      return;
    }
    long retentionMillis = getRetentionMillis(current);
    long startNanos = System.nanoTime();
    for (Batch batch : listBatches(current)) {
      if (batch.ageMillis < retentionMillis
          || isAmongLatest(batch.location, current, Integer.MAX_VALUE)
          || deletedBatchKeys.contains(batch.getKey())) {
        continue;
      }
      if (!batch.location.equals(pendingBatchLocation)) {
        pendingBatchLocation = null;
        pendingLocations.clear();
        queueFiles(batch, current);
        pendingBatchLocation = batch.location;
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
    return (metadata.properties().containsKey(RETENTION_KEY)
            || metadata.propertyAsBoolean(DELETION_KEY, false))
        && !metadata.properties().containsKey(METADATA_DELETE_AFTER_COMMIT_ENABLED)
        && metadata.propertyAsBoolean(TableProperties.GC_ENABLED, true)
        && metadata.metadataFileLocation() != null;
  }

  private static long getRetentionMillis(TableMetadata metadata) {
    return Math.max(
        parseMillis(RETENTION_KEY, metadata.property(RETENTION_KEY, "0")),
        getJobRetentionMillis(metadata));
  }

  private static long getJobRetentionMillis(TableMetadata metadata) {
    return listJobRetentionKeys(metadata).stream()
        .mapToLong(key -> parseMillis(key, key.substring(JOB_RETENTION_PREFIX.length())))
        .max()
        .orElse(0);
  }

  private static Set<String> listJobRetentionKeys(TableMetadata metadata) {
    return metadata.properties().keySet().stream()
        .filter(key -> key.startsWith(JOB_RETENTION_PREFIX))
        .collect(Collectors.toSet());
  }

  private static long parseMillis(String key, String text) {
    Long millis = Longs.tryParse(text);
    checkArgument(
        millis != null && millis >= 0,
        "the table property %s is \"%s\"; expected a number of milliseconds",
        key,
        text);
    return millis;
  }

  /** Batches overlap by half, so that other writers' commits leave no file between two. */
  private static boolean isBatchDue(TableMetadata base, List<Batch> batches) {
    int logSize =
        base.propertyAsInt(
            METADATA_PREVIOUS_VERSIONS_MAX, TableProperties.METADATA_PREVIOUS_VERSIONS_MAX_DEFAULT);
    return batches.isEmpty()
        || !isAmongLatest(batches.getLast().location, base, Math.max(0, logSize / 2 - 1));
  }

  private static boolean isAmongLatest(String location, TableMetadata metadata, int fileCount) {
    return metadata.previousFiles().reversed().stream()
        .limit(fileCount)
        .map(MetadataLogEntry::file)
        .anyMatch(location::equals);
  }

  /** Returns the batches from the oldest to the newest, with their present ages. */
  private List<Batch> listBatches(TableMetadata metadata) {
    long nowNanos = System.nanoTime();
    List<Batch> batches = new ArrayList<>();
    PropertyUtil.propertiesWithPrefix(metadata.properties(), BATCH_PREFIX)
        .forEach(
            (number, value) -> {
              List<String> fields = Splitter.on(' ').limit(2).splitToList(value);
              long endNanos =
                  endNanosByLocation.merge(
                      fields.get(1),
                      nowNanos - TimeUnit.MILLISECONDS.toNanos(Long.parseLong(fields.get(0))),
                      Math::min);
              batches.add(
                  new Batch(
                      Long.parseLong(number),
                      TimeUnit.NANOSECONDS.toMillis(nowNanos - endNanos),
                      fields.get(1)));
            });
    endNanosByLocation
        .keySet()
        .retainAll(batches.stream().map(Batch::location).collect(Collectors.toSet()));
    batches.sort(Comparator.comparingLong(Batch::sequenceNumber));
    return batches;
  }
}
