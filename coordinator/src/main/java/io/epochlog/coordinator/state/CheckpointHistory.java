package io.epochlog.coordinator.state;

import io.epochlog.coordinator.proto.RecordCompletion;
import io.epochlog.core.id.Epoch;
import io.epochlog.rpc.proto.CheckpointRecord;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.SequencedCollection;
import java.util.TreeMap;

/** The most recent completed checkpoints of a log. */
public final class CheckpointHistory {
  /** The number of checkpoints that are kept. */
  public static final int CAPACITY = 10_000;

  private final NavigableMap<Long, CheckpointRecord> records = new TreeMap<>();

  CheckpointHistory(List<CheckpointRecord> stored) {
    stored.forEach(this::addRecord);
  }

  /** Returns a view of the checkpoints after {@code epoch}, oldest first. */
  public SequencedCollection<CheckpointRecord> getRecordsAfter(Epoch epoch) {
    return Collections.unmodifiableSequencedCollection(
        records.tailMap(epoch.value(), false).sequencedValues());
  }

  /** Returns the last checkpoint, if there is one. */
  public Optional<CheckpointRecord> findLastRecord() {
    return Optional.ofNullable(records.lastEntry()).map(Map.Entry::getValue);
  }

  /** Returns whether the checkpoint that follows {@code epoch} may have been evicted. */
  public boolean isEvictedAfter(Epoch epoch) {
    return records.size() == CAPACITY && records.firstKey() > epoch.value() + 1;
  }

  int getRecordCount() {
    return records.size();
  }

  void addRecord(CheckpointRecord checkpoint) {
    records.put(checkpoint.getEpoch(), checkpoint);
    if (records.size() > CAPACITY) {
      records.pollFirstEntry();
    }
  }

  void recordCompletion(RecordCompletion completion) {
    records.computeIfPresent(
        completion.getEpoch(),
        (_, checkpoint) ->
            checkpoint.toBuilder().setCompletedAtMs(completion.getCompletedAtMs()).build());
  }
}
