package io.epochlog.connector.format;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * The highest values that one partition's snapshot events have had in the columns of {@link
 * EventVersions}, and its {@link RecentDeletes}. It is part of the split's offset.
 */
public final class SnapshotVersions {
  private final Map<Integer, Long> versionsByColumn = new TreeMap<>();
  private boolean hasLowerSavedVersion;
  private long columnsPosition;
  private boolean adjustsVersions;
  private boolean mayShareKeys;
  private boolean hasMovedKeys;
  private Map<Integer, Long> minVersionsByColumn = Map.of();
  private Predicate<SourceRecord> precedesMove = _ -> false;
  private final RecentDeletes deletes = new RecentDeletes();

  /** Adds what {@link #writeVersions} has written. */
  public void readVersions(CodedInputStream input) throws IOException {
    hasLowerSavedVersion = input.readBool();
    for (int count = input.readInt32(); count > 0; count--) {
      versionsByColumn.put(input.readInt32(), input.readInt64());
    }
    columnsPosition = input.readInt64();
    deletes.readDeletes(input);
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
    deletes.writeDeletes(output);
  }

  public boolean isEmpty() {
    return versionsByColumn.isEmpty()
        && columnsPosition == 0
        && deletes.isEmpty()
        && !hasLowerSavedVersion;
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

  /**
   * Sets the lowest versions after a partition increase. They are not stored.
   *
   * @param precedesMove selects the events that get one less, so that they lose against their key's
   *     events in its present partition
   */
  public void setMinVersions(Map<Integer, Long> versions, Predicate<SourceRecord> precedesMove) {
    minVersionsByColumn = versions;
    this.precedesMove = precedesMove;
  }

  boolean adjustsVersions() {
    return adjustsVersions;
  }

  /** Returns by column index the lowest version that a later change gets. */
  public Map<Integer, Long> getVersions() {
    return Collections.unmodifiableMap(versionsByColumn);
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

  /** Returns whether a raise of {@code version} could tie with a change in another partition. */
  boolean mayTieAfterRaise(SourceRecord record, int column, long version) {
    return adjustsVersions && mayShareKeys && raiseVersion(record, column, version) != version;
  }

  /** Returns the value to save for an event that has {@code version}. */
  long resolveVersion(SourceRecord record, int column, long version, boolean isSnapshot) {
    long raisedVersion = raiseVersion(record, column, version);
    hasLowerSavedVersion |= !adjustsVersions && !isSnapshot && raisedVersion != version;
    if (isSnapshot) {
      versionsByColumn.merge(column, version, Math::max);
    }
    return adjustsVersions ? raisedVersion : version;
  }

  /** Records a snapshot row that was saved without a version, because no sink had one. */
  void recordMissingVersion() {
    hasLowerSavedVersion = true;
  }

  RecentDeletes getDeletes() {
    return deletes;
  }

  /** Returns the position to save for an insert, which follows any delete of its key. */
  long resolveInsertPosition(long keyHash, long position) {
    long raisedPosition = deletes.raisePosition(keyHash, position);
    hasLowerSavedVersion |= !adjustsVersions && raisedPosition != position;
    return adjustsVersions ? raisedPosition : position;
  }

  /**
   * Returns whether to save a tombstone. It has no version, so a sink could not order it against
   * the row of a moved key. A key's versions restart after one that is saved.
   */
  boolean acceptTombstone(long keyHash, long offset) {
    if (adjustsVersions
        && hasMovedKeys
        && !mayShareKeys
        && deletes.followsDelete(keyHash, offset)) {
      return false;
    }
    deletes.removeDelete(keyHash);
    return true;
  }

  private long raiseVersion(SourceRecord record, int column, long version) {
    long raisedVersion = Math.max(version, versionsByColumn.getOrDefault(column, version));
    long minVersion = minVersionsByColumn.getOrDefault(column, raisedVersion);
    if (minVersion <= raisedVersion) {
      return raisedVersion;
    }
    return precedesMove.test(record) ? minVersion - 1 : minVersion;
  }
}
