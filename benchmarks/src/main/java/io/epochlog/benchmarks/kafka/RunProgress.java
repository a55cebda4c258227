package io.epochlog.benchmarks.kafka;

import com.google.common.primitives.Longs;
import io.epochlog.cli.bench.CheckpointHistory;
import io.epochlog.cli.bench.CommitTracker;
import io.epochlog.cli.bench.Latencies;
import io.epochlog.cli.bench.MeterReading;
import io.epochlog.cli.bench.Phase;
import io.epochlog.cli.bench.ProcessMeter;
import io.epochlog.cli.bench.SaveDelays;
import io.epochlog.cli.verify.CheckResult;
import io.epochlog.cli.verify.DigestChecker;
import io.epochlog.connector.digest.VnodeDigest;
import io.epochlog.connector.generator.OfferSchedule;
import io.epochlog.connector.generator.RowGenerator;
import io.epochlog.rpc.proto.CheckpointRecord;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Turns the clients' events into checkpoints, commits and digests. Thread-safe. */
final class RunProgress {
  private final Workload workload;
  private final CommitTracker commits;
  private final CheckpointHistory history = new CheckpointHistory();
  private final SaveDelays saveDelays;

  /** By producer, the commits that no completed checkpoint has superseded. */
  private final List<Deque<ClientEvent.Saved>> pendingCommits = new ArrayList<>();

  private final long[] checkpointRowCounts;
  private final long[] savedRowCounts;
  private final long[] consumedRowCounts;
  private final Map<Integer, VnodeDigest> digests = new TreeMap<>();
  private final Map<Integer, Long> consumedOffsets = new HashMap<>();
  private long completedBarrier;
  private int stoppedProducerCount;
  private boolean recordingSaves;

  RunProgress(Workload workload, OfferSchedule schedule, CommitTracker commits) {
    this.workload = workload;
    this.commits = commits;
    saveDelays = new SaveDelays(schedule);
    checkpointRowCounts = new long[workload.vnodeCount()];
    savedRowCounts = new long[workload.vnodeCount()];
    consumedRowCounts = new long[workload.vnodeCount()];
    for (int producer = 0; producer < workload.producerCount(); producer++) {
      pendingCommits.add(new ArrayDeque<>());
    }
  }

  synchronized void recordEvent(ClientEvent event) {
    switch (event) {
      case ClientEvent.Ready _ -> throw new IllegalStateException("a client was ready twice");
      case ClientEvent.Saved saved -> {
        copyCounts(saved.rowCounts(), savedRowCounts, saved.firstVnode());
        stoppedProducerCount += saved.last() ? 1 : 0;
        pendingCommits.get(saved.producer()).add(saved);
        while (pendingCommits.stream().noneMatch(Deque::isEmpty)) {
          completeCheckpoint();
        }
      }
      case ClientEvent.Consumed(
              int firstVnode,
              long[] rowCounts,
              Map<Integer, Long> nextOffsets) -> {
        consumedOffsets.putAll(nextOffsets);
        copyCounts(rowCounts, consumedRowCounts, firstVnode);
        commits.recordCommits(System.currentTimeMillis(), consumedRowCounts);
      }
      case ClientEvent.Digests(int firstVnode, long[] rowCounts, long[] values) -> {
        for (int index = 0; index < values.length; index++) {
          digests.put(firstVnode + index, new VnodeDigest(rowCounts[index], values[index]));
        }
      }
    }
  }

  /** A barrier is complete when each producer's first commit at or after it has returned. */
  private void completeCheckpoint() {
    List<ClientEvent.Saved> oldest = pendingCommits.stream().map(Deque::getFirst).toList();
    long barrier = oldest.stream().mapToLong(ClientEvent.Saved::barrier).min().orElseThrow();
    for (ClientEvent.Saved saved : oldest) {
      copyCounts(saved.rowCounts(), checkpointRowCounts, saved.firstVnode());
      if (saved.barrier() == barrier) {
        pendingCommits.get(saved.producer()).removeFirst();
      }
    }
    history.addCheckpoints(
        List.of(
            CheckpointRecord.newBuilder()
                .setEpoch(barrier)
                .setDueAtMs(workload.getDueMillis(completedBarrier + 1))
                .setCompletedAtMs(
                    oldest.stream().mapToLong(ClientEvent.Saved::timeMillis).max().orElseThrow())
                .build()));
    completedBarrier = barrier;
    setRecordingSaves(recordingSaves);
  }

  synchronized void setRecordingSaves(boolean recording) {
    recordingSaves = recording;
    if (recording) {
      saveDelays.recordCheckpoint(completedBarrier, Longs.asList(checkpointRowCounts));
    }
  }

  /** Returns when the last completed barrier was due. */
  synchronized long getCheckpointDueMillis() {
    return workload.getDueMillis(completedBarrier);
  }

  /** Returns the rows of the completed checkpoints. */
  synchronized long getCheckpointRowCount() {
    return Arrays.stream(checkpointRowCounts).sum();
  }

  synchronized MeterReading takeReading(ProcessMeter meter) {
    return new MeterReading(
        System.currentTimeMillis(),
        getCheckpointDueMillis(),
        getCheckpointRowCount(),
        commits.getRowCount(),
        meter.readCpuSeconds());
  }

  synchronized Map<Integer, Long> getConsumedOffsets() {
    return Map.copyOf(consumedOffsets);
  }

  /** Returns the rows of all returned commits, by vnode. */
  synchronized long[] getSavedRowCounts() {
    return savedRowCounts.clone();
  }

  synchronized boolean haveProducersStopped() {
    return stoppedProducerCount == workload.producerCount();
  }

  synchronized boolean isDrained() {
    return haveProducersStopped() && commits.getRowCount() >= Arrays.stream(savedRowCounts).sum();
  }

  synchronized boolean hasAllDigests() {
    return digests.size() == workload.vnodeCount();
  }

  synchronized CheckResult checkDigests(RowGenerator generator) {
    return DigestChecker.checkDigests(digests, generator, savedRowCounts);
  }

  synchronized Map<Phase, Latencies.Summary> summarizeCheckpoints(
      NavigableMap<Phase, Long> phaseStartMillis, long endMillis) {
    return history.summarizePhases(phaseStartMillis, endMillis, Workload.BARRIER_INTERVAL);
  }

  synchronized long computeMaxSaveDelayMillis() {
    return saveDelays.computeMaxDelayMillis(history::getCompletionMillis);
  }

  private static void copyCounts(long[] source, long[] target, int firstVnode) {
    System.arraycopy(source, 0, target, firstVnode, source.length);
  }
}
