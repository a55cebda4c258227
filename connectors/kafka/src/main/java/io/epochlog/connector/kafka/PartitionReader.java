package io.epochlog.connector.kafka;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.epochlog.client.connector.Split;
import io.epochlog.client.connector.SplitError;
import io.epochlog.connector.text.InputException;
import io.epochlog.core.row.RowBatch;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Turns one partition's fetched records into rows, and keeps the position that follows them. */
final class PartitionReader {
  private static final Logger LOG = LoggerFactory.getLogger(PartitionReader.class);

  /** Without a correction a rejected record can only disappear, by compaction, which is rare. */
  private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(30);

  private static final long CORRECTION_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Bounds the time of a poll among skipped tombstones. */
  private static final int MAX_RECORDS_PER_POLL = 1 << 20;

  private final KafkaOptions options;
  private final Split split;
  private final int partition;
  private final Fetcher fetcher;
  private final RecordConverter converter;
  private final long endOffset;
  private PartitionPosition position;
  private ByteString encodedPosition;
  private @Nullable ChunkQueue queue;
  private int recordIndex;
  private @Nullable SplitError rejection;
  private long rejectionNanos;
  private long rejectedOffset;

  PartitionReader(
      KafkaOptions options,
      Split split,
      int partition,
      Fetcher fetcher,
      RecordConverter converter) {
    this.options = options;
    this.split = split;
    this.partition = partition;
    this.fetcher = fetcher;
    this.converter = converter;
    endOffset = options.getEndOffset(partition);
    encodedPosition = split.offset();
    position =
        split.offset().isEmpty()
            ? options.getStartPosition(partition)
            : PartitionPosition.decode(split.offset());
  }

  String getSplitId() {
    return split.id();
  }

  ByteString getOffset() {
    return encodedPosition;
  }

  boolean isFinished() {
    return position.offset() >= endOffset;
  }

  @Nullable SplitError getError() {
    return rejection != null || queue == null ? rejection : queue.getError();
  }

  /** Appends rows until {@code output} reaches a limit or no fetched record is left. */
  void readRows(RowBatch output, int rowCountLimit, long valueBytesLimit, Runnable inputListener) {
    if (queue == null && !isFinished() && (rejection == null || isRetryDue())) {
      queue = fetcher.openQueue(partition, position, inputListener);
      recordIndex = 0;
    }
    int recordCount = 0;
    while (queue != null && recordCount < MAX_RECORDS_PER_POLL) {
      RecordChunk chunk = queue.peekChunk();
      if (chunk == null || !convertRecords(chunk, output, rowCountLimit, valueBytesLimit)) {
        return;
      }
      recordCount += chunk.getRecordCount() + 1;
      fetcher.removeChunk(requireNonNull(queue));
      recordIndex = 0;
      moveTo(chunk.end());
    }
  }

  void closeQueue() {
    if (queue != null) {
      fetcher.closeQueue(queue);
      queue = null;
    }
  }

  /** Returns whether the rest of the chunk lies at or beyond the end offset, or there is none. */
  private boolean convertRecords(
      RecordChunk chunk, RowBatch output, int rowCountLimit, long valueBytesLimit) {
    int firstIndex = recordIndex;
    SplitError error = null;
    try {
      while (hasRecord(chunk)
          && output.getRowCount() < rowCountLimit
          && output.getValueBytes() < valueBytesLimit) {
        convertRecord(chunk, output);
        recordIndex++;
      }
    } catch (InputException e) {
      rejectedOffset = chunk.offsets()[recordIndex];
      String location = options.describePosition(partition, rejectedOffset);
      error = new SplitError(location + ": " + e.getMessage(), /* inputRejected= */ true);
    }
    if (recordIndex > firstIndex) {
      moveTo(chunk.getPositionAfter(recordIndex));
    }
    if (error != null) {
      rejection = error;
      rejectionNanos = System.nanoTime();
      closeQueue();
    }
    return queue != null && !hasRecord(chunk);
  }

  private void convertRecord(RecordChunk chunk, RowBatch output) {
    try {
      converter.appendRow(chunk, recordIndex, output, split.vnodes());
    } catch (InputException e) {
      applyCorrection(chunk.offsets()[recordIndex], String.valueOf(e.getMessage()), output);
    }
  }

  /** Only a rejected record gets here, so a stray file cannot change or drop a valid one. */
  private void applyCorrection(long offset, String cause, RowBatch output) {
    RecordCorrection correction = RecordCorrection.locateFiles(options, partition, offset);
    String location = options.describePosition(partition, offset);
    if (correction.hasReplacement()) {
      try {
        converter.appendReplacement(correction.readReplacement(), output, split.vnodes());
      } catch (InputException e) {
        throw new InputException(correction.replacementFile() + ": " + e.getMessage());
      }
      LOG.warn("{}: replaced the record with {}", location, correction.replacementFile());
    } else if (correction.isSkipped()) {
      LOG.warn("{}: skipped the record because {} exists", location, correction.skipFile());
    } else {
      throw new InputException(cause + "; " + correction.describeChoices());
    }
  }

  private boolean isRetryDue() {
    long elapsedNanos = System.nanoTime() - rejectionNanos;
    if (elapsedNanos < CORRECTION_DELAY_NANOS) {
      return false;
    }
    RecordCorrection correction = RecordCorrection.locateFiles(options, partition, rejectedOffset);
    return elapsedNanos > RETRY_DELAY_NANOS
        || correction.hasReplacement()
        || correction.isSkipped();
  }

  private boolean hasRecord(RecordChunk chunk) {
    return recordIndex < chunk.getRecordCount() && chunk.offsets()[recordIndex] < endOffset;
  }

  private void moveTo(PartitionPosition next) {
    position = next;
    encodedPosition = next.encode();
    rejection = null;
    if (isFinished()) {
      closeQueue();
    }
  }
}
