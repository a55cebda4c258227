package io.epochlog.connector.iceberg;

import io.epochlog.client.connector.MemoryDemand;
import java.util.Map;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.util.PropertyUtil;

/** Divides a connection's memory between its one open Parquet file and its buffered rows. */
record WriterMemory(long limitBytes, int columnCount) {
  /** The catalog client, the table's metadata and the output stream. */
  private static final long FIXED_BYTES = 2L << 20;

  /** The initial buffers of a column's encoders. */
  private static final long COLUMN_BYTES = 32L << 10;

  private static final long MIN_VARIABLE_BYTES = 4L << 20;
  private static final long MAX_VARIABLE_BYTES = 48L << 20;

  /**
   * Each row group hashes a column's values until its dictionary is this large. Iceberg's default
   * of 2 MiB took 60% more CPU for the same file size; see journal/decisions/coordinated-commit.md.
   */
  private static final long DEFAULT_DICTIONARY_BYTES = 64L << 10;

  /** Parquet needs 64 bytes. {@link #COLUMN_BYTES} covers the heap of a dictionary of this size. */
  private static final long MIN_DICTIONARY_BYTES = 128;

  /** The heap of a dictionary of short strings, relative to its encoded size. */
  private static final int DICTIONARY_HEAP_FACTOR = 12;

  static MemoryDemand computeDemand(int columnCount) {
    long fixedBytes = computeFixedBytes(columnCount);
    return new MemoryDemand(fixedBytes + MIN_VARIABLE_BYTES, fixedBytes + MAX_VARIABLE_BYTES);
  }

  /** Returns the limit on the rows that wait for the file of their partition. */
  long getBufferBytes() {
    return getVariableBytes() * 2 / 3;
  }

  /** Returns the Parquet sizes of {@code table}, lowered to fit. */
  Map<String, String> getParquetProperties(Table table) {
    // Page buffers grow by doubling, so a row group takes up to twice its size.
    long shareBytes = getWriterBytes(table) / 3;
    return Map.ofEntries(
        limitSize(table, TableProperties.PARQUET_ROW_GROUP_SIZE_BYTES, shareBytes, shareBytes),
        limitSize(
            table,
            TableProperties.PARQUET_PAGE_SIZE_BYTES,
            TableProperties.PARQUET_PAGE_SIZE_BYTES_DEFAULT,
            shareBytes / 4),
        limitSize(
            table,
            TableProperties.PARQUET_DICT_SIZE_BYTES,
            DEFAULT_DICTIONARY_BYTES,
            Math.max(MIN_DICTIONARY_BYTES, shareBytes / DICTIONARY_HEAP_FACTOR / columnCount)));
  }

  /** Returns the size that an open row group must not exceed between calls. */
  long getMaxRowGroupBytes(Table table) {
    return getWriterBytes(table) / 2;
  }

  private long getWriterBytes(Table table) {
    return getVariableBytes() - (table.spec().isPartitioned() ? getBufferBytes() : 0);
  }

  private long getVariableBytes() {
    return limitBytes - computeFixedBytes(columnCount);
  }

  private static long computeFixedBytes(int columnCount) {
    return FIXED_BYTES + COLUMN_BYTES * columnCount;
  }

  private static Map.Entry<String, String> limitSize(
      Table table, String key, long defaultBytes, long maxBytes) {
    long requestedBytes = PropertyUtil.propertyAsLong(table.properties(), key, defaultBytes);
    return Map.entry(key, Long.toString(Math.min(requestedBytes, maxBytes)));
  }
}
