package io.epochlog.connector.kafka.source.fetch;

import com.google.common.io.ByteStreams;
import com.google.common.primitives.Ints;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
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

  private static final int WINDOW_BYTES = 8 << 10;

  /** A record's length, attributes, timestamp and offset take at most this many bytes. */
  private static final int MAX_HEADER_BYTES = 21;

  private final DefaultRecordBatch batch;
  private final BufferSupplier buffers;
  private final InputStream input;
  private final long baseOffset;
  private final long baseMillis;
  private final boolean hasAppendTime;

  /** The next decompressed bytes, so that a record's header takes no call to {@link #input}. */
  private final ByteBuffer window;

  private int remainingCount;
  private int recordBytes;

  /** The unread bytes of the present record. */
  private int fieldBytes;

  private long offset;
  private long timestampMillis;

  RecordStream(RecordBatch batch, BufferSupplier buffers) {
    this.batch = batch instanceof DefaultRecordBatch current ? current : convertLegacyBatch(batch);
    this.buffers = buffers;
    input = this.batch.recordInputStream(buffers);
    window = buffers.get(WINDOW_BYTES).limit(0);
    remainingCount = this.batch.countOrNull();
    baseOffset = this.batch.baseOffset();
    baseMillis = this.batch.baseTimestamp();
    hasAppendTime = this.batch.timestampType() == TimestampType.LOG_APPEND_TIME;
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
    if (fieldBytes > 0) {
      int skippedBytes = Math.min(fieldBytes, window.remaining());
      window.position(window.position() + skippedBytes);
      input.skipNBytes(fieldBytes - skippedBytes);
    }
    if (window.remaining() < MAX_HEADER_BYTES) {
      window.compact();
      int count =
          input.readNBytes(
              window.array(), window.arrayOffset() + window.position(), window.remaining());
      window.position(window.position() + count).flip();
    }
    recordBytes = ByteUtils.readVarint(window);
    int headerStart = window.position();
    // The attributes are unused.
    window.get();
    long createdMillis = baseMillis + ByteUtils.readVarlong(window);
    timestampMillis = hasAppendTime ? batch.maxTimestamp() : createdMillis;
    offset = baseOffset + ByteUtils.readVarint(window);
    fieldBytes = recordBytes - (window.position() - headerStart);
    if (recordBytes < 0 || fieldBytes < 0) {
      throw new EOFException("the header exceeds its record");
    }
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
   * Copies the key, the value and the headers to {@code data}, and returns the index of their end.
   */
  int readFields(byte[] data, int start) throws IOException {
    int end = start + fieldBytes;
    int copiedBytes = Math.min(fieldBytes, window.remaining());
    window.get(data, start, copiedBytes);
    if (copiedBytes < fieldBytes) {
      ByteStreams.readFully(input, data, start + copiedBytes, fieldBytes - copiedBytes);
    }
    fieldBytes = 0;
    return end;
  }

  @Override
  public void close() {
    buffers.release(window);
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
