package io.epochlog.connector.kafka.source.fetch;

import io.epochlog.connector.kafka.source.topic.GapPolicy;
import io.epochlog.connector.kafka.source.topic.OpenTransaction;
import io.epochlog.connector.kafka.source.topic.PartitionPosition;
import io.epochlog.connector.kafka.source.topic.TransactionOutcomes;
import io.epochlog.connector.text.JsonObjectParser;
import io.epochlog.connector.text.PayloadRun;
import java.io.EOFException;
import java.io.IOException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.apache.kafka.common.utils.internals.ByteUtils;
import org.jspecify.annotations.Nullable;

/**
 * Turns one partition's fetched batches into chunks of committed records. It accounts for every
 * offset: one that no batch holds a record for is a gap, which the {@link GapPolicy} must allow.
 */
public final class BatchDecoder implements AutoCloseable {
  /** The largest value, with an allowance for the key and the headers. */
  public static final int MAX_RECORD_BYTES = JsonObjectParser.MAX_TEXT_BYTES + (1 << 20);

  private static final int CHUNK_BYTES = 256 << 10;
  private static final ByteBuffer NO_DATA = ByteBuffer.allocate(0);

  /**
   * Buffers in which the decoders of this process assemble a chunk before they copy it. A new one
   * for each response was more garbage than the records.
   */
  private static final Queue<ByteBuffer> IDLE_BUFFERS = new ArrayBlockingQueue<>(8);

  private final int partition;
  private final Iterator<? extends RecordBatch> batches;
  private final AbortedTransactions transactions;
  private final GapPolicy gaps;
  private final MarkerCheck markers;
  private final TransactionOutcomes outcomes;
  private final boolean omitsContents;
  private final int leaderEpoch;

  /** Its position is that of the next batch. */
  private final ByteBuffer batchBuffer;

  private final BufferSupplier buffers = BufferSupplier.create();
  private final int recordLimitBytes;
  private final int chunkBytes;

  /** Lags behind {@link #nextOffset} while a batch is open. */
  private PartitionPosition position;

  private long nextOffset;
  private int batchEpoch;
  private long batchEnd;

  private double storedBytesPerOffset;
  private @Nullable RecordStream records;
  private boolean hasHeader;
  private List<RecordChunk.Entry> entries = new ArrayList<>();
  private ByteBuffer data = NO_DATA;
  private int dataBytes;
  private int largestRecordBytes;
  private int blockBytes;
  private boolean finished;
  private @Nullable String stopCause;
  private @Nullable OpenTransaction unverifiedTransaction;

  /**
   * What a decoder returns.
   *
   * @param recordLimitBytes it finishes early before a larger record, or a block of twice that size
   * @param omitsContents whether each entry has only its offset and timestamp
   * @param leaderEpoch the partition's epoch at the request, or -1 if it is unknown
   */
  record Options(
      TransactionOutcomes outcomes, int recordLimitBytes, boolean omitsContents, int leaderEpoch) {}

  BatchDecoder(
      PartitionData fetched,
      PartitionPosition start,
      GapPolicy gaps,
      MarkerCheck markers,
      Options options) {
    this.gaps = gaps;
    this.markers = markers;
    outcomes = options.outcomes();
    recordLimitBytes = options.recordLimitBytes();
    omitsContents = options.omitsContents();
    leaderEpoch = options.leaderEpoch();
    batchBuffer = ((MemoryRecords) FetchResponse.recordsOrFail(fetched)).buffer().slice();
    partition = fetched.partitionIndex();
    batches = FetchResponse.recordsOrFail(fetched).batches().iterator();
    transactions = new AbortedTransactions(fetched, options.outcomes());
    chunkBytes = Math.min(CHUNK_BYTES, recordLimitBytes);
    position = start;
    nextOffset = start.offset();
  }

  boolean isFinished() {
    return finished;
  }

  /** Returns why the partition cannot continue after the last chunk. */
  @Nullable String getStopCause() {
    return stopCause;
  }

  /** Returns the record limit that the batches so far need, also if it is above this decoder's. */
  int getLargestRecordBytes() {
    return largestRecordBytes;
  }

  /**
   * Returns the transaction before which the decoder has finished, because its marker is unseen.
   */
  @Nullable OpenTransaction getUnverifiedTransaction() {
    return unverifiedTransaction;
  }

  /** Returns the heap in which the open batch is decompressed as a whole, or 0. */
  int getBlockBytes() {
    return records == null ? 0 : Math.min(blockBytes, 2 * recordLimitBytes);
  }

  /** Returns the next chunk, which may be empty. It takes at most about the record limit. */
  RecordChunk decodeChunk() {
    PartitionPosition start = getPosition();
    try {
      fillChunk();
    } catch (GapPolicy.GapException e) {
      position = e.getPosition();
      stopCause = e.getMessage();
    } catch (IOException | KafkaException | IllegalArgumentException | BufferUnderflowException e) {
      // A decompressor's message may quote its input.
      stopCause =
          "the record batch is corrupt (%s); repair the broker's replica"
              .formatted(e.getClass().getSimpleName());
    }
    finished |= stopCause != null;
    RecordChunk chunk =
        new RecordChunk(
            start,
            entries,
            Arrays.copyOf(data.array(), dataBytes == 0 ? 0 : dataBytes + PayloadRun.PADDING_BYTES),
            getPosition(),
            storedBytesPerOffset);
    entries = new ArrayList<>();
    dataBytes = 0;
    if (data.capacity() == CHUNK_BYTES) {
      IDLE_BUFFERS.offer(data);
    }
    data = NO_DATA;
    return chunk;
  }

  @Override
  public void close() {
    if (records != null) {
      records.close();
      records = null;
    }
  }

  private void fillChunk() throws IOException, GapPolicy.GapException {
    while (!finished) {
      RecordStream current = records;
      if (current == null) {
        openBatch();
      } else if (!hasHeader && !current.readHeader()) {
        close();
        passGap(batchEnd);
      } else if (current.getOffset() >= nextOffset) {
        passGap(current.getOffset());
        hasHeader = !appendRecord(current);
        if (hasHeader) {
          return;
        }
      }
    }
  }

  private void openBatch() throws GapPolicy.GapException {
    position = getPosition();
    if (!batches.hasNext()) {
      finished = true;
      return;
    }
    RecordBatch batch = batches.next();
    batch.ensureValid();
    stopCause =
        markers.findStopCause(partition, batch.baseOffset(), nextOffset, outcomes).orElse(null);
    blockBytes =
        RecordStream.computeBlockBytes(
            batch, batchBuffer.slice(batchBuffer.position(), batch.sizeInBytes()));
    batchBuffer.position(batchBuffer.position() + batch.sizeInBytes());
    int requiredLimitBytes = Math.min(MAX_RECORD_BYTES, Math.ceilDiv(blockBytes, 2));
    largestRecordBytes = Math.max(largestRecordBytes, requiredLimitBytes);
    unverifiedTransaction =
        stopCause == null
            ? markers.findUnverifiedTransaction(batch, leaderEpoch).orElse(null)
            : null;
    finished =
        stopCause != null || unverifiedTransaction != null || requiredLimitBytes > recordLimitBytes;
    if (finished) {
      return;
    }
    batchEpoch = batch.partitionLeaderEpoch();
    batchEnd = batch.nextOffset();
    storedBytesPerOffset = batch.sizeInBytes() / (double) (batchEnd - batch.baseOffset());
    if (transactions.admitBatch(batch)) {
      records = new RecordStream(batch, buffers);
    } else {
      passGap(batch.baseOffset());
      nextOffset = Math.max(nextOffset, batchEnd);
    }
  }

  private void passGap(long gapEnd) throws GapPolicy.GapException {
    if (gapEnd > nextOffset) {
      gaps.checkGap(partition, getPosition(), gapEnd);
      position =
          position.withOffset(gapEnd, batchEpoch, position.missingCount() + gapEnd - nextOffset);
      nextOffset = gapEnd;
    }
  }

  /** Returns false if the record needs another chunk, or a decoder with a higher limit. */
  private boolean appendRecord(RecordStream record) throws IOException {
    boolean omitted = omitsContents || record.getRecordBytes() > MAX_RECORD_BYTES;
    int recordBytes = omitted ? 0 : record.getRecordBytes();
    largestRecordBytes = Math.max(largestRecordBytes, recordBytes);
    finished = recordBytes > recordLimitBytes;
    int usedBytes = dataBytes + RecordChunk.OVERHEAD_BYTES_PER_RECORD * entries.size();
    if (finished || (!entries.isEmpty() && usedBytes + recordBytes > chunkBytes)) {
      return false;
    }
    if (entries.isEmpty()) {
      ByteBuffer idle = recordBytes <= CHUNK_BYTES ? IDLE_BUFFERS.poll() : null;
      data = idle != null ? idle : ByteBuffer.allocate(Math.max(CHUNK_BYTES, recordBytes));
    }
    entries.add(
        omitted
            ? new RecordChunk.Entry(
                nextOffset,
                batchEpoch,
                position.missingCount(),
                record.getTimestampMillis(),
                0,
                -1,
                0,
                -1,
                -1)
            : readEntry(record));
    nextOffset++;
    return true;
  }

  private RecordChunk.Entry readEntry(RecordStream record) throws IOException {
    ByteBuffer fields = data.limit(record.readFields(data.array(), dataBytes)).position(dataBytes);
    int keyLength = ByteUtils.readVarint(fields);
    int keyStart = fields.position();
    int valueLength = ByteUtils.readVarint(fields.position(keyStart + Math.max(0, keyLength)));
    if (valueLength > fields.remaining()) {
      throw new EOFException("the value exceeds its record");
    }
    dataBytes = fields.limit();
    return new RecordChunk.Entry(
        nextOffset,
        batchEpoch,
        position.missingCount(),
        record.getTimestampMillis(),
        keyStart,
        keyLength,
        fields.position(),
        valueLength,
        dataBytes);
  }

  private PartitionPosition getPosition() {
    return nextOffset == position.offset()
        ? position
        : position.withOffset(nextOffset, batchEpoch, position.missingCount());
  }
}
