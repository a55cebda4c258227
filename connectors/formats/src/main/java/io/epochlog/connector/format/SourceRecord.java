package io.epochlog.connector.format;

import java.util.List;

/** The parts of one record. Its key and its value are ranges of {@link #getData}. */
public interface SourceRecord {
  byte[] getData();

  int getKeyStart();

  /** Returns a negative number if the key is null. */
  int getKeyLength();

  int getValueStart();

  /** Returns a negative number for a tombstone. */
  int getValueLength();

  String getTopic();

  int getPartition();

  long getOffset();

  /** Returns a negative number if the record has no timestamp. */
  long getTimestampMillis();

  List<RecordHeader> getHeaders();

  /**
   * Returns the history of the record's partition, which is empty for a record that is read alone.
   */
  FieldHistory getFieldHistory();
}
