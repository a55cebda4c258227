package io.epochlog.connector.kafka.source.fetch;

import io.epochlog.connector.kafka.source.topic.PartitionPosition;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.common.utils.internals.ByteUtils;

/** Consecutive records of one partition, decompressed. It does not change once it is queued. */
public final class RecordChunk {
  /** The heap that a record takes besides its content, with the spare capacity of the list. */
  static final int OVERHEAD_BYTES_PER_RECORD = 64;

  private static final int OVERHEAD_BYTES = 256;

  /**
   * One record. Its key, value and headers lie in the chunk's data before {@code end}.
   *
   * @param keyLength negative if the key is null
   * @param valueLength negative for a tombstone
   */
  public record Entry(
      long offset,
      int leaderEpoch,
      long missingCount,
      long timestampMillis,
      int keyStart,
      int keyLength,
      int valueStart,
      int valueLength,
      int end) {
    /** Returns whether the record has no content, because it is too large to be decompressed. */
    public boolean isOmitted() {
      return end < 0;
    }
  }

  private final PartitionPosition start;
  private final List<Entry> entries;
  private final byte[] data;
  private final PartitionPosition end;
  private final double storedBytesPerOffset;

  public RecordChunk(
      PartitionPosition start,
      List<Entry> entries,
      byte[] data,
      PartitionPosition end,
      double storedBytesPerOffset) {

    this.storedBytesPerOffset = storedBytesPerOffset;
    this.start = start;
    this.entries = entries;
    this.data = data;
    this.end = end;
  }

  /** Returns a chunk that only moves its reader to {@code position}. */
  static RecordChunk createEmpty(PartitionPosition position) {
    return new RecordChunk(position, List.of(), new byte[0], position, 0);
  }

  public int getRecordCount() {
    return entries.size();
  }

  public Entry getEntry(int index) {
    return entries.get(index);
  }

  /** Returns a copy of a record's key, which is empty for a null key. */
  public byte[] copyKey(int index) {
    Entry entry = entries.get(index);
    return Arrays.copyOfRange(
        data, entry.keyStart(), entry.keyStart() + Math.max(0, entry.keyLength()));
  }

  /** Returns copies of a record's headers, in their order. */
  public List<Header> getHeaders(int index) {
    Entry entry = entries.get(index);
    List<Header> headers = new ArrayList<>();
    int headersStart = entry.valueStart() + Math.max(0, entry.valueLength());
    if (headersStart < entry.end()) {
      ByteBuffer fields = ByteBuffer.wrap(data, headersStart, entry.end() - headersStart);
      for (int count = ByteUtils.readVarint(fields); count > 0; count--) {
        byte[] name = Utils.getNullableArray(fields, ByteUtils.readVarint(fields));
        byte[] value = Utils.getNullableArray(fields, ByteUtils.readVarint(fields));
        headers.add(new RecordHeader(new String(name, StandardCharsets.UTF_8), value));
      }
    }
    return headers;
  }

  /** Returns the size on the broker of the last batch, divided by its offsets. */
  public double getStoredBytesPerOffset() {
    return storedBytesPerOffset;
  }

  public byte[] getData() {
    return data;
  }

  /** Returns the position after the records, and any aborted records and markers that follow. */
  public PartitionPosition getEnd() {
    return end;
  }

  public long getMemoryBytes() {
    return OVERHEAD_BYTES + data.length + (long) OVERHEAD_BYTES_PER_RECORD * entries.size();
  }

  /** Returns the position that follows the first {@code recordCount} records, one or more. */
  public PartitionPosition getPositionAfter(int recordCount) {
    Entry last = entries.get(recordCount - 1);
    return start.withOffset(last.offset() + 1, last.leaderEpoch(), last.missingCount());
  }
}
