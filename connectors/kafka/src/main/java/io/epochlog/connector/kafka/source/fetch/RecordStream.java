package io.epochlog.connector.kafka.source.fetch;

import com.google.common.io.ByteStreams;
import com.google.common.io.CountingInputStream;
import com.google.common.primitives.Ints;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.MemoryRecordsBuilder;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.apache.kafka.common.utils.internals.ByteUtils;

/**
 * Decompresses the records of one batch, one at a time. Unlike the client's iterators, it reveals a
 * record's size and offset before any memory is allocated for it, and can skip it without any.
 */
final class RecordStream implements AutoCloseable {
  /** The framing of the Java client's Snappy streams begins with this magic and two versions. */
  private static final long FRAMED_MAGIC = 0x82534E4150505900L;

  private static final int FRAMED_HEADER_BYTES = 16;

  private final DefaultRecordBatch batch;
  private final CountingInputStream input;
  private int remainingCount;
  private long recordEnd;
  private int recordBytes;
  private long offset;
  private long timestampMillis;

  RecordStream(RecordBatch batch, BufferSupplier buffers) {
    this.batch = batch instanceof DefaultRecordBatch current ? current : convertLegacyBatch(batch);
    input = new CountingInputStream(this.batch.recordInputStream(buffers));
    remainingCount = this.batch.countOrNull();
  }

  /**
   * Returns the heap that the decompression of {@code batch}, which has the bytes {@code stored},
   * takes at once. Snappy needs a whole block, and librdkafka writes a batch as one.
   */
  static int computeBlockBytes(RecordBatch batch, ByteBuffer stored) {
    if (batch.compressionType() != CompressionType.SNAPPY
        || !(batch instanceof DefaultRecordBatch)) {
      return 0;
    }
    stored.position(DefaultRecordBatch.RECORD_BATCH_OVERHEAD);
    if (stored.remaining() < FRAMED_HEADER_BYTES
        || stored.getLong(stored.position()) != FRAMED_MAGIC) {
      return addBlockBytes(stored);
    }
    int maxBytes = 0;
    stored.position(stored.position() + FRAMED_HEADER_BYTES);
    while (stored.remaining() > Integer.BYTES) {
      int length = stored.getInt();
      if (length <= 0 || length > stored.remaining()) {
        // The decompressor judges it.
        break;
      }
      maxBytes = Math.max(maxBytes, addBlockBytes(stored.slice(stored.position(), length)));
      stored.position(stored.position() + length);
    }
    return maxBytes;
  }

  /**
   * Adds the size of {@code block}, which the decompressor copies, to the size that it declares.
   */
  private static int addBlockBytes(ByteBuffer block) {
    return Ints.saturatedCast(
        block.remaining() + Integer.toUnsignedLong(ByteUtils.readUnsignedVarint(block)));
  }

  /** Moves to the next record, and returns whether there is one. */
  boolean readHeader() throws IOException {
    if (remainingCount <= 0) {
      return false;
    }
    remainingCount--;
    input.skipNBytes(recordEnd - input.getCount());
    recordBytes = ByteUtils.readVarint(input);
    recordEnd = input.getCount() + recordBytes;
    if (input.read() < 0) {
      throw new EOFException("the record has no attributes");
    }
    long createdMillis = batch.baseTimestamp() + ByteUtils.readVarlong(input);
    timestampMillis =
        batch.timestampType() == TimestampType.LOG_APPEND_TIME
            ? batch.maxTimestamp()
            : createdMillis;
    offset = batch.baseOffset() + ByteUtils.readVarint(input);
    return true;
  }

  /** Returns the size of the record with its key and headers. */
  int getRecordBytes() {
    return recordBytes;
  }

  long getOffset() {
    return offset;
  }

  long getTimestampMillis() {
    return timestampMillis;
  }

  /**
   * Copies the key, the value and the headers to {@code data} at {@code start}, and returns them.
   */
  ByteBuffer readFields(byte[] data, int start) throws IOException {
    int length = (int) (recordEnd - input.getCount());
    if (length < 0) {
      throw new EOFException("the header exceeds its record");
    }
    ByteStreams.readFully(input, data, start, length);
    return ByteBuffer.wrap(data, start, length);
  }

  @Override
  public void close() {
    try {
      input.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** A topic may still hold batches in a format from before Kafka 0.11. */
  private static DefaultRecordBatch convertLegacyBatch(RecordBatch batch) {
    try (MemoryRecordsBuilder builder =
        MemoryRecords.builder(
            ByteBuffer.allocate(batch.sizeInBytes()),
            Compression.of(batch.compressionType()).build(),
            TimestampType.CREATE_TIME,
            batch.baseOffset())) {
      batch.forEach(builder::append);
      return (DefaultRecordBatch) builder.build().firstBatch();
    }
  }
}
