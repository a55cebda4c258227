package io.epochlog.connector.kafka.source.fetch;

import io.epochlog.connector.kafka.source.topic.GapPolicy;
import io.epochlog.connector.kafka.source.topic.TombstoneHorizon;
import java.time.Duration;
import java.util.SequencedMap;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.jspecify.annotations.Nullable;

/**
 * The records of one fetch response, which stay compressed until there is space for their chunks.
 * Confined to the fetch thread.
 */
final class FetchedRecords implements AutoCloseable {
  private final SequencedMap<PartitionCursor, PartitionData> partitions;
  private final FetchMemory memory;
  private final GapPolicy gaps;
  private final @Nullable TombstoneHorizon horizon;
  private final long receivedNanos = System.nanoTime();
  private @Nullable BatchDecoder decoder;

  FetchedRecords(
      SequencedMap<PartitionCursor, PartitionData> partitions,
      FetchMemory memory,
      GapPolicy gaps,
      @Nullable TombstoneHorizon horizon) {
    this.partitions = partitions;
    this.memory = memory;
    this.gaps = gaps;
    this.horizon = horizon;
    partitions.keySet().forEach(PartitionCursor::markFetched);
  }

  long getReceivedNanos() {
    return receivedNanos;
  }

  boolean isExpired(Duration timeout) {
    return System.nanoTime() - receivedNanos > timeout.toNanos();
  }

  boolean isWaitingForMemory() {
    return !memory.isGranted();
  }

  /** Queues as many chunks as fit, and returns whether no record is left. */
  boolean queueChunks(Fetcher fetcher) {
    while (!partitions.isEmpty()
        && memory.isGranted()
        && memory.canAddChunk(decoder == null ? 0 : decoder.getBlockBytes())
        && fetcher.hasCapacity()) {
      PartitionCursor cursor = partitions.firstEntry().getKey();
      PartitionData fetched = partitions.firstEntry().getValue();
      if (decoder == null) {
        if (!cursor.scanResponse(fetched)) {
          cursor.finishFetch(horizon, fetched.lastStableOffset());
          partitions.remove(cursor);
          continue;
        }
        decoder =
            new BatchDecoder(
                fetched,
                cursor.getPosition(),
                gaps,
                cursor.getQueue().getMarkers(),
                fetcher.createDecoderOptions(
                    memory.getRecordLimitBytes(), cursor.getLeaderEpoch()));
      }
      boolean queueOpen = fetcher.addChunk(cursor.getQueue(), decoder.decodeChunk(), memory);
      if (decoder.isFinished() || !queueOpen) {
        cursor.recordLargestRecord(decoder.getLargestRecordBytes());
        cursor.setUnverifiedTransaction(decoder.getUnverifiedTransaction());
        String stopCause = decoder.getStopCause();
        if (stopCause == null) {
          cursor.finishFetch(horizon, fetched.lastStableOffset());
        } else {
          cursor.stopPartition(stopCause);
        }
        partitions.remove(cursor);
        closeDecoder();
      }
    }
    return partitions.isEmpty();
  }

  /** Frees the response. Records that are left are fetched again. */
  @Override
  public void close() {
    memory.releaseResponse();
    partitions.keySet().forEach(PartitionCursor::scheduleRetry);
    closeDecoder();
  }

  private void closeDecoder() {
    if (decoder != null) {
      decoder.close();
      decoder = null;
    }
  }
}
