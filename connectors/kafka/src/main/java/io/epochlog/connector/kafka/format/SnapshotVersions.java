package io.epochlog.connector.kafka.format;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;

/**
 * The highest values that one partition's snapshot events have had in the columns of {@link
 * EventVersions}, and the highest position of its deletes that no tombstone has followed. It is
 * part of the split's offset.
 */
public final class SnapshotVersions {
  private final Map<Integer, Long> versionsByColumn = new TreeMap<>();
  private boolean hasLowerSavedVersion;
  private long columnsPosition;
  private boolean adjustsVersions;
  private Map<Integer, Long> minVersions = Map.of();
  private long minVersionOffset;
  private boolean mayShareKeys;
  private boolean hasMovedKeys;
  private long tombstoneOffset = -1;
  private ByteString tombstoneKey = ByteString.EMPTY;

  /** The versions before the delete that a tombstone at {@link #tombstoneOffset} would follow. */
  private Map<Integer, Long> versionsBeforeDelete = Map.of();

  /** Adds what {@link #writeVersions} has written. */
  public void readVersions(CodedInputStream input) throws IOException {
    hasLowerSavedVersion = input.readBool();
    for (int count = input.readInt32(); count > 0; count--) {
      versionsByColumn.put(input.readInt32(), input.readInt64());
    }
    columnsPosition = input.readInt64();
  }

  /** Writes the encoding that docs/storage-format.md describes. */
  public void writeVersions(CodedOutputStream output) throws IOException {
    output.writeBoolNoTag(hasLowerSavedVersion);
    output.writeInt32NoTag(versionsByColumn.size());
    for (Map.Entry<Integer, Long> entry : versionsByColumn.entrySet()) {
      output.writeInt32NoTag(entry.getKey());
      output.writeInt64NoTag(entry.getValue());
    }
    output.writeInt64NoTag(columnsPosition);
  }

  public boolean isEmpty() {
    return versionsByColumn.isEmpty() && columnsPosition == 0;
  }

  /** Returns whether a change was saved with a lower version than the snapshot before it. */
  public boolean hasLowerSavedVersion() {
    return hasLowerSavedVersion;
  }

  /**
   * Sets what the job's sinks need. It is not stored.
   *
   * @param hasVersionedSink whether a sink orders rows by a version
   * @param mayShareKeys whether a key's events may be in several partitions. Raised versions are
   *     equal, so only the order within one partition could tell them apart.
   */
  public void configureAdjustment(boolean hasVersionedSink, boolean mayShareKeys) {
    adjustsVersions = hasVersionedSink;
    this.mayShareKeys = mayShareKeys;
  }

  /** Sets whether the topic has gained partitions since the submission. It is not stored. */
  public void setHasMovedKeys(boolean value) {
    hasMovedKeys = value;
  }

  boolean adjustsVersions() {
    return adjustsVersions;
  }

  /** Returns by column index the lowest version that a later change gets. */
  public Map<Integer, Long> getVersions() {
    return Collections.unmodifiableMap(versionsByColumn);
  }

  /**
   * Makes the events from {@code firstOffset} on get at least {@code versions}, which are by column
   * index.
   */
  public void setMinVersions(Map<Integer, Long> versions, long firstOffset) {
    minVersions = versions;
    minVersionOffset = firstOffset;
  }

  /** Precedes the other calls for the event at {@code offset}. */
  void beginEvent(long offset) {
    if (offset >= minVersionOffset && !minVersions.isEmpty()) {
      minVersions.forEach(this::addSnapshotVersion);
      minVersions = Map.of();
    }
  }

  /**
   * Returns the log position of the last event that has added to {@link
   * FieldHistory#getSnapshotColumns}, or 0.
   */
  long getColumnsPosition() {
    return columnsPosition;
  }

  void setColumnsPosition(long position) {
    columnsPosition = position;
  }

  private void addSnapshotVersion(int column, long version) {
    versionsByColumn.merge(column, version, Math::max);
  }

  /** Returns whether a raise of {@code version} could tie with a change in another partition. */
  boolean mayTieAfterRaise(int column, long version) {
    return adjustsVersions && mayShareKeys && raiseVersion(column, version) != version;
  }

  /** Returns the value to save for an event that has {@code version}. */
  long resolveVersion(int column, long version, boolean isSnapshot) {
    long raisedVersion = raiseVersion(column, version);
    hasLowerSavedVersion |= !adjustsVersions && !isSnapshot && raisedVersion != version;
    if (isSnapshot) {
      addSnapshotVersion(column, version);
    }
    return adjustsVersions ? raisedVersion : version;
  }

  /** Records a snapshot row that was saved without a version, because no sink had one. */
  void recordMissingVersion(int column) {
    // The flag is stored only with a version.
    addSnapshotVersion(column, 0);
    hasLowerSavedVersion = true;
  }

  /**
   * Orders later changes after the delete event {@code record}. An insert is logged before it waits
   * for the transaction that deletes its key, so its position can be the lower one. If keys are
   * shared, a raised delete would win against its key's insert in another partition.
   */
  void recordDelete(int column, long position, SourceRecord record) {
    if (mayShareKeys) {
      return;
    }
    if (tombstoneOffset != record.getOffset() + 1) {
      tombstoneOffset = record.getOffset() + 1;
      tombstoneKey = copyKey(record);
      versionsBeforeDelete = Map.copyOf(versionsByColumn);
    }
    addSnapshotVersion(column, position);
  }

  /**
   * Returns whether {@code tombstone} only repeats a delete that has a version. Without one, a sink
   * could not order it against the row of a moved key.
   */
  boolean omitsTombstone(SourceRecord tombstone) {
    return adjustsVersions && hasMovedKeys && followsItsDelete(tombstone);
  }

  /** A key's versions restart after its tombstone, so the preceding delete needs no raise. */
  void recordTombstone(SourceRecord tombstone) {
    if (followsItsDelete(tombstone)) {
      versionsByColumn.clear();
      versionsByColumn.putAll(versionsBeforeDelete);
    }
  }

  private boolean followsItsDelete(SourceRecord tombstone) {
    return tombstone.getOffset() == tombstoneOffset && copyKey(tombstone).equals(tombstoneKey);
  }

  private static ByteString copyKey(SourceRecord record) {
    return record.getKeyLength() <= 0
        ? ByteString.EMPTY
        : ByteString.copyFrom(record.getData(), record.getKeyStart(), record.getKeyLength());
  }

  private long raiseVersion(int column, long version) {
    return Math.max(version, versionsByColumn.getOrDefault(column, version));
  }
}
