package io.epochlog.connector.kafka;

import java.util.List;

/** Consecutive records of one partition, decompressed. It does not change once it is queued. */
final class RecordChunk {
  /** The heap that a record takes besides its content, with the spare capacity of the list. */
  static final int OVERHEAD_BYTES_PER_RECORD = 64;

  private static final int OVERHEAD_BYTES = 256;

  /** What a record's content is. */
  enum Content {
    VALUE,
    TOMBSTONE_KEY,
    /** None, because the record is too large to be decompressed. */
    OMITTED
  }

  /** One record, whose content is {@code data[start, end)}. A value follows its key. */
  record Entry(
      long offset,
      int leaderEpoch,
      long missingCount,
      long timestampMillis,
      Content content,
      int keyStart,
      int start,
      int end) {
    int getKeyEnd() {
      return content == Content.VALUE ? start : end;
    }
  }

  private final PartitionPosition start;
  private final List<Entry> entries;
  private final byte[] data;
  private final PartitionPosition end;

  RecordChunk(PartitionPosition start, List<Entry> entries, byte[] data, PartitionPosition end) {
    this.start = start;
    this.entries = entries;
    this.data = data;
    this.end = end;
  }

  /** Returns a chunk that only moves its reader to {@code position}. */
  static RecordChunk createEmpty(PartitionPosition position) {
    return new RecordChunk(position, List.of(), new byte[0], position);
  }

  int getRecordCount() {
    return entries.size();
  }

  Entry getEntry(int index) {
    return entries.get(index);
  }

  byte[] getData() {
    return data;
  }

  /** Returns the position after the records, and any aborted records and markers that follow. */
  PartitionPosition getEnd() {
    return end;
  }

  long getMemoryBytes() {
    return OVERHEAD_BYTES + data.length + (long) OVERHEAD_BYTES_PER_RECORD * entries.size();
  }

  /** Returns the position that follows the first {@code recordCount} records, one or more. */
  PartitionPosition getPositionAfter(int recordCount) {
    Entry last = entries.get(recordCount - 1);
    return start.withOffset(last.offset() + 1, last.leaderEpoch(), last.missingCount());
  }
}
