package io.epochlog.connector.kafka;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.epochlog.client.connector.Split;
import io.epochlog.client.connector.SplitError;
import io.epochlog.connector.text.InputException;
import io.epochlog.core.row.RowBatch;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Turns one partition's fetched records into rows, and keeps the position that follows them. */
final class PartitionReader {
  /** Without a correction a rejected record can only disappear, by compaction, which is rare. */
  private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(30);

  private static final long CORRECTION_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final SplitError STAGE_END =
      new SplitError(
          "keys may move between partitions in the next records, so the sinks must catch up first; job update waits for them and continues",
          /* inputRejected= */ true);

  /** Bounds the time of a poll among skipped tombstones. */
  private static final int MAX_RECORDS_PER_POLL = 1 << 20;

  private final KafkaOptions options;
  private final Split split;
  private final int partition;
  private final Fetcher fetcher;
  private final RecordConverter converter;
  private final long endOffset;

  /** The end offset, or the end of the stage if that comes first. */
  private final long limitOffset;

  private PartitionPosition position;
  private ByteString encodedPosition;
  private @Nullable ChunkQueue queue;
  private int recordIndex;
  private @Nullable SplitError rejection;
  private long rejectionNanos;
  private long rejectedOffset;

  PartitionReader(
      TopicGuard guard, Split split, int partition, Fetcher fetcher, RecordConverter converter) {
    options = guard.options();
    this.split = split;
    this.partition = partition;
    this.fetcher = fetcher;
    this.converter = converter;
    endOffset = guard.getEndOffset(partition);
    encodedPosition = split.offset();
    position = options.getPosition(split);
    limitOffset = Math.min(endOffset, options.stage().getEndOffset(partition));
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
    if (position.offset() >= limitOffset) {
      return isFinished() ? null : STAGE_END;
    }
    SplitError fetchError = queue == null ? null : queue.getError();
    return rejection == null || (fetchError != null && fetchError.inputRejected())
        ? fetchError
        : rejection;
  }

  /** Appends rows until {@code output} reaches a limit or no fetched record is left. */
  void readRows(RowBatch output, int rowCountLimit, long valueBytesLimit, Runnable inputListener) {
    if (queue == null && position.offset() < limitOffset && (rejection == null || isRetryDue())) {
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
      PartitionPosition end = chunk.getEnd();
      moveTo(
          end.offset() <= limitOffset
              ? end
              : position.withOffset(limitOffset, end.leaderEpoch(), position.missingCount()));
    }
  }

  void closeQueue() {
    if (queue != null) {
      fetcher.closeQueue(queue);
      queue = null;
    }
  }

  /** Returns whether the rest of the chunk lies at or beyond the limit, or there is none. */
  private boolean convertRecords(
      RecordChunk chunk, RowBatch output, int rowCountLimit, long valueBytesLimit) {
    int firstIndex = recordIndex;
    SplitError error = null;
    try {
      while (hasRecord(chunk)
          && output.getRowCount() < rowCountLimit
          && output.getValueBytes() < valueBytesLimit) {
        converter.appendCorrectedRow(partition, chunk, recordIndex, output, split.vnodes());
        recordIndex++;
      }
    } catch (InputException e) {
      rejectedOffset = chunk.getEntry(recordIndex).offset();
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
    return recordIndex < chunk.getRecordCount()
        && chunk.getEntry(recordIndex).offset() < limitOffset;
  }

  private void moveTo(PartitionPosition next) {
    if (next.offset() != position.offset()) {
      rejection = null;
    }
    position = next;
    encodedPosition = next.encode();
    if (next.offset() >= limitOffset) {
      closeQueue();
    }
  }
}
