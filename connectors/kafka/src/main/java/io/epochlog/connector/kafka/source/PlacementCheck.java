package io.epochlog.connector.kafka.source;

import io.epochlog.client.connector.InputRequirement;
import io.epochlog.client.connector.SplitError;
import io.epochlog.connector.kafka.source.fetch.RecordChunk;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Starts a {@link KeyMoveWatch} when one partition's records suggest that keys move: the record
 * keys cease to match a standard partitioner, or a partition of a sharded job gets its first
 * record. Neither proves a move, so only a key that the watch finds in two partitions stops the
 * partition. Confined to the partition's reader.
 */
final class PlacementCheck {
  /** An unrelated partitioner matches a hash for this many bits of partition numbers by chance. */
  private static final int EVIDENCE_BITS = 32;

  /** After a watch without a moved key, this many records must match before the next watch. */
  private static final int MIXED_RECORD_COUNT = 100_000;

  private final KafkaOptions options;
  private final int partition;
  private final PartitionHistory history;
  private final Runnable historyListener;
  private final TriggeredWatch sharedWatch;
  private final boolean isEnabled;
  private final int minKeyCount;

  /** These three describe the records since the last mismatch, until they suffice as evidence. */
  private final Set<Long> matchedKeyHashes = new HashSet<>();

  private int matchedHashMask = PartitionerModel.ALL_HASHES;
  private int matchedRecordCount;

  private boolean awaitsFirstRecord;
  private long checkedOffset = -1;

  /** The watch that covers this partition's mismatch, until it has finished. */
  private @Nullable KeyMoveWatch ownWatch;

  /** Creates a check that runs {@code historyListener} after each change of {@code history}. */
  PlacementCheck(
      TopicGuard guard,
      int partition,
      long startOffset,
      PartitionHistory history,
      Runnable historyListener,
      TriggeredWatch sharedWatch) {
    options = guard.options();
    this.partition = partition;
    this.history = history;
    this.historyListener = historyListener;
    this.sharedWatch = sharedWatch;
    int partitionCount = options.getPartitionCount();
    isEnabled = guard.limitsPartitions() && partitionCount > 1 && !options.stage().isOpen();
    minKeyCount = (int) Math.ceil(EVIDENCE_BITS * Math.log(2) / Math.log(partitionCount));
    awaitsFirstRecord =
        guard.requirements().contains(InputRequirement.FIXED_SPLIT_PER_KEY)
            && partition > 0
            && startOffset == 0
            && options.baseline().getEndOffset(partition) == 0
            && options.hasHistory();
    if (!guard.needsKeyOrder() || !history.hasMovedKey(options)) {
      if (history.clearMovedKey()) {
        historyListener.run();
      }
    }
    if (!guard.needsKeyOrder()
        && (history.getHashMask() != 0 || history.getTrigger(options) != null)) {
      history.setHashMask(0);
      history.setTrigger(null);
      historyListener.run();
    }
    TriggeredWatch.Trigger trigger = history.getTrigger(options);
    if (isEnabled && trigger != null && !isStopped()) {
      ownWatch = sharedWatch.startWatch(partition, trigger);
    }
  }

  /** Returns whether the partition is stopped until {@code job update} orders its records. */
  boolean isStopped() {
    return history.hasMovedKey(options);
  }

  @Nullable SplitError getError() {
    if (isStopped()) {
      return new SplitError(
          "topic %s has a key in two partitions, as when a producer changes its partitioner or uses an old partition count, and a sink needs key order; once all producers agree, set %s in the source and run job update"
              .formatted(
                  options.topic(),
                  options.formatSetting(KafkaOptions.PARTITIONS, options.getPartitionCount())),
          /* inputRejected= */ true);
    }
    KeyMoveWatch watch = sharedWatch.getActiveWatch();
    return watch != null && !watch.hasConflict() ? watch.getError() : null;
  }

  /** Saves the outcome of a watch. */
  void pollWatch(Runnable inputListener) {
    if (ownWatch != null && ownWatch.isFinished()) {
      ownWatch = null;
      history.setTrigger(null);
      if (history.getHashMask() != 0) {
        history.markMixedPlacement();
      }
      resetEvidence();
      historyListener.run();
    }
    KeyMoveWatch watch = sharedWatch.getActiveWatch();
    if (watch != null && watch.hasConflict()) {
      if (!isStopped()) {
        history.markMovedKey(options);
        historyListener.run();
      }
    } else if (watch != null && watch.isExpired()) {
      watch.requestScan(inputListener);
    }
  }

  /**
   * Returns whether the chunk's records below {@code limitOffset} may become rows now.
   *
   * @param isWatched whether the watch of a {@code job update} covers them
   */
  boolean admitChunk(
      RecordChunk chunk, long limitOffset, boolean isWatched, Runnable inputListener) {
    if (!isEnabled || chunk.getRecordCount() == 0) {
      return true;
    }
    if (ownWatch == null && checkedOffset != chunk.getEnd().offset()) {
      checkedOffset = chunk.getEnd().offset();
      checkRecords(chunk, limitOffset, isWatched);
    }
    KeyMoveWatch watch = sharedWatch.getActiveWatch();
    if (watch == null
        || watch.isReleased(partition, Math.min(chunk.getEnd().offset(), limitOffset))) {
      return true;
    }
    watch.requestScan(inputListener);
    return false;
  }

  private void checkRecords(RecordChunk chunk, long limitOffset, boolean isWatched) {
    if (awaitsFirstRecord && !isWatched) {
      awaitsFirstRecord = false;
      startWatch(chunk.getEntry(0));
      return;
    }
    for (int index = 0; index < chunk.getRecordCount(); index++) {
      RecordChunk.Entry entry = chunk.getEntry(index);
      if (entry.offset() >= limitOffset) {
        return;
      }
      if (entry.keyLength() > 0 && !matchRecord(chunk, index)) {
        if (history.getHashMask() != 0
            && !isWatched
            && entry.offset() >= options.getOrderedOffset(partition)) {
          startWatch(entry);
        } else {
          resetEvidence();
        }
        // Under another partitioner this costs only a few hashes for each chunk.
        return;
      }
    }
  }

  private void startWatch(RecordChunk.Entry entry) {
    TriggeredWatch.Trigger trigger =
        new TriggeredWatch.Trigger(
            options.getPlanId(),
            entry.offset(),
            entry.timestampMillis(),
            System.currentTimeMillis() + KeyMoveWatch.DURATION.toMillis());
    history.setTrigger(trigger);
    historyListener.run();
    ownWatch = sharedWatch.startWatch(partition, trigger);
  }

  /** Returns whether a hash places the record here that has placed the preceding ones too. */
  private boolean matchRecord(RecordChunk chunk, int index) {
    int savedMask = history.getHashMask();
    int mask =
        PartitionerModel.findMatchingHashes(
            savedMask == 0 ? matchedHashMask : savedMask,
            chunk.copyKey(index),
            partition,
            options.getPartitionCount());
    if (mask == 0 || savedMask != 0) {
      return mask != 0;
    }
    matchedHashMask = mask;
    matchedRecordCount = Math.min(matchedRecordCount + 1, MIXED_RECORD_COUNT);
    if (matchedKeyHashes.size() < minKeyCount) {
      matchedKeyHashes.add(RecordKeySample.hashRecordKey(chunk, index));
    }
    if (matchedKeyHashes.size() == minKeyCount
        && (!history.hasMixedPlacement() || matchedRecordCount == MIXED_RECORD_COUNT)) {
      history.setHashMask(mask);
      historyListener.run();
    }
    return true;
  }

  private void resetEvidence() {
    matchedKeyHashes.clear();
    matchedHashMask = PartitionerModel.ALL_HASHES;
    matchedRecordCount = 0;
    if (history.getHashMask() != 0) {
      history.setHashMask(0);
      historyListener.run();
    }
  }
}
