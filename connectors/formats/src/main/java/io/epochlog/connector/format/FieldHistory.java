package io.epochlog.connector.format;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * What the saved change events of one partition show about its columns. It is part of the split's
 * offset. The sets hold column indexes, and {@link FieldHistoryCheck} changes them in place.
 */
public final class FieldHistory {
  private final BitSet snapshotColumns = new BitSet();
  private final BitSet largeColumns = new BitSet();
  private final SnapshotVersions snapshotVersions = new SnapshotVersions();
  private boolean hasOldRows;
  private EventFields.@Nullable LaterEvents laterEvents;

  /** Adds what {@link #writeFields} has written. */
  public void readFields(CodedInputStream input) throws IOException {
    snapshotColumns.or(BitSet.valueOf(input.readByteArray()));
    largeColumns.or(BitSet.valueOf(input.readByteArray()));
    hasOldRows = input.readBool();
  }

  /** Writes the encoding that docs/storage-format.md describes. */
  public void writeFields(CodedOutputStream output) throws IOException {
    output.writeByteArrayNoTag(snapshotColumns.toByteArray());
    output.writeByteArrayNoTag(largeColumns.toByteArray());
    output.writeBoolNoTag(hasOldRows);
  }

  /** Returns whether it equals the history of a partition without events. */
  public boolean isEmpty() {
    return snapshotColumns.isEmpty() && largeColumns.isEmpty() && !hasOldRows;
  }

  /** Returns the columns with a value in a snapshot event that no streamed row has followed yet. */
  public BitSet getSnapshotColumns() {
    return snapshotColumns;
  }

  /** Returns the part that is stored separately, and that {@link #isEmpty} ignores. */
  public SnapshotVersions getSnapshotVersions() {
    return snapshotVersions;
  }

  /** Returns the columns that have had a value which PostgreSQL may store as TOAST. */
  public BitSet getLargeColumns() {
    return largeColumns;
  }

  /** Returns whether the last update had its old row, as under {@code REPLICA IDENTITY FULL}. */
  boolean hasOldRows() {
    return hasOldRows;
  }

  void setHasOldRows(boolean value) {
    hasOldRows = value;
  }

  /** Enables the check of absent fields, which a scan for keys does not need. It is not stored. */
  public void setLaterEvents(EventFields.LaterEvents events) {
    laterEvents = events;
  }

  EventFields.@Nullable LaterEvents getLaterEvents() {
    return laterEvents;
  }
}
