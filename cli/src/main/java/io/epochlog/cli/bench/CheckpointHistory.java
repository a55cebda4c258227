package io.epochlog.cli.bench;

import io.epochlog.rpc.proto.CheckpointRecord;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** A job's completed checkpoints, and the latencies that follow from them. */
public final class CheckpointHistory {
  private final NavigableMap<Long, CheckpointRecord> checkpoints = new TreeMap<>();

  /** Adds checkpoints, replacing earlier records of the same epochs. */
  public void addCheckpoints(List<CheckpointRecord> records) {
    records.forEach(record -> checkpoints.put(record.getEpoch(), record));
  }

  /** Returns the last epoch that has a completion time, or 0. */
  public long getLastTimedEpoch() {
    return checkpoints.descendingMap().values().stream()
        .filter(CheckpointRecord::hasCompletedAtMs)
        .mapToLong(CheckpointRecord::getEpoch)
        .findFirst()
        .orElse(0);
  }

  /**
   * Returns when {@code epoch} was durable. A checkpoint without a recorded time counts until the
   * next completion.
   */
  public long getCompletionMillis(long epoch) {
    return checkpoints.tailMap(epoch, true).values().stream()
        .filter(CheckpointRecord::hasCompletedAtMs)
        .findFirst()
        .orElseThrow(
            () -> new IllegalStateException("no completion time from epoch " + epoch + " on"))
        .getCompletedAtMs();
  }

  /**
   * Returns one latency for each barrier that was due in {@code [fromMillis, toMillis)}. A stall
   * therefore weighs as much as the barriers that it made the job skip.
   */
  public Latencies computeLatencies(long fromMillis, long toMillis, Duration interval) {
    Latencies latencies = new Latencies();
    for (CheckpointRecord checkpoint : checkpoints.headMap(getLastTimedEpoch(), true).values()) {
      long completionMillis = getCompletionMillis(checkpoint.getEpoch());
      Map.Entry<Long, CheckpointRecord> next = checkpoints.higherEntry(checkpoint.getEpoch());
      long coveredUntilMillis =
          next == null
              ? completionMillis
              : Math.min(completionMillis, next.getValue().getDueAtMs() - interval.toMillis() / 2);
      long dueMillis = checkpoint.getDueAtMs();
      do {
        if (dueMillis >= fromMillis && dueMillis < toMillis) {
          latencies.recordMillis(completionMillis - dueMillis, 1);
        }
        dueMillis += interval.toMillis();
      } while (dueMillis < coveredUntilMillis);
    }
    return latencies;
  }

  /** Returns the latencies of each phase in which a barrier was due before {@code endMillis}. */
  public Map<Phase, Latencies.Summary> summarizePhases(
      NavigableMap<Phase, Long> phaseStartMillis, long endMillis, Duration interval) {
    Map<Phase, Latencies.Summary> summaries = new EnumMap<>(Phase.class);
    phaseStartMillis.forEach(
        (phase, fromMillis) -> {
          Map.Entry<Phase, Long> next = phaseStartMillis.higherEntry(phase);
          Latencies latencies =
              computeLatencies(
                  fromMillis,
                  next == null ? endMillis : Math.min(endMillis, next.getValue()),
                  interval);
          if (!latencies.isEmpty()) {
            summaries.put(phase, latencies.computeSummary());
          }
        });
    return summaries;
  }

  /** Returns the stored bytes of one replica, divided by the rows, over all checkpoints. */
  public double computeStoredBytesPerRow() {
    long storedBytes =
        checkpoints.values().stream().mapToLong(CheckpointRecord::getStoredBytes).sum();
    long rowCount = checkpoints.values().stream().mapToLong(CheckpointRecord::getRowCount).sum();
    return (double) storedBytes / Math.max(1, rowCount);
  }
}
