package io.epochlog.worker.sink;

import io.epochlog.client.connector.Aggregation;
import io.epochlog.client.connector.ChangeBatch;
import io.epochlog.client.connector.CombiningRule;
import io.epochlog.client.connector.MemoryDemand;
import io.epochlog.client.connector.ProgressUpdate;
import io.epochlog.client.connector.Sink;
import io.epochlog.client.connector.SinkClaim;
import io.epochlog.client.connector.SinkConnection;
import io.epochlog.client.connector.SinkException;
import io.epochlog.client.connector.VnodeProgress;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.row.RowBatch;
import io.epochlog.fake.FakeCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** A transactional sink that records rows out of order as violations, and fails on request. */
final class ScriptedSink implements Sink {
  final Map<Integer, VnodeProgress> progress = new HashMap<>();
  final List<String> violations = new ArrayList<>();
  boolean refusing;
  boolean isTargetBusy;
  Runnable onProgressRead = () -> {};
  boolean hanging;
  boolean ignoringAborts;
  MemoryDemand demand = MemoryDemand.DEFAULT;

  /** The sum of the memory limits of the open connections. */
  long totalLimitBytes;

  int lostCommitReplyCount;
  long rejectedEpoch = -1;
  Duration startDuration = Duration.ZERO;

  /** The steps that each claim reports, and the time of each. */
  int claimStepCount;

  Duration claimStepDuration = Duration.ZERO;
  Duration writeDuration = Duration.ZERO;
  Duration commitDuration = Duration.ZERO;

  /** Spent in the first write of each transaction. */
  Duration lockDuration = Duration.ZERO;

  /** Spent in the commit, as by a sink that buffers its rows. */
  Duration rowDuration = Duration.ZERO;

  Duration commitTimeout = Duration.ofDays(1);

  long receivedRowCount;
  long committedRowCount;
  long peakBatchBytes;
  int writeCount;
  boolean combining;

  /** Combines groups that span vnodes, whose merged changes have no position to check. */
  boolean spansVnodes;

  boolean acceptsKeysInAnyOrder;
  boolean refusingChanges;
  boolean requiringEveryRow;
  boolean hasLockConflicts;
  Duration changeDuration = Duration.ZERO;
  long writtenChangeCount;
  long uncommittedChangeCount;
  boolean canReadProgress = true;
  boolean isFailoverSuspected;
  boolean hasUnreachableHost;
  Consumer<String> waitListener = _ -> {};
  boolean canReadSequenceSum;

  /** Whether a commit without rows may move the progress. */
  boolean acceptsGap;

  int claimCount;
  int commitCount;
  int openConnectionCount;
  int openTransactionCount;

  private final FakeCluster cluster;
  private final List<Runnable> hungCalls = new ArrayList<>();

  /** The size of the batch of each write, by the time at which the write ends. */
  private final NavigableMap<Long, Long> batchBytesByEndNanos = new TreeMap<>();

  ScriptedSink(FakeCluster cluster) {
    this.cluster = cluster;
  }

  @Override
  public int getMaxConnections() {
    return Integer.MAX_VALUE;
  }

  @Override
  public MemoryDemand getMemoryDemand() {
    if (!startDuration.isZero()) {
      cluster.delayCurrentTask(startDuration);
    }
    return demand;
  }

  @Override
  public Optional<CombiningRule> getCombiningRule() {
    if (spansVnodes) {
      Aggregation sums = Aggregation.createIncrement(ScriptedLog.SCHEMA, index -> index == 0);
      return Optional.of(new Aggregation(sums.columns(), true));
    }
    return combining ? Optional.of(new CombiningRule.Increment(Set.of(0))) : Optional.empty();
  }

  @Override
  public boolean acceptsKeysInAnyOrder() {
    return acceptsKeysInAnyOrder;
  }

  void failHungCalls() {
    hungCalls.forEach(Runnable::run);
  }

  @Override
  public void prepareForRestore(int shardIndex) throws SinkException {
    if (isTargetBusy) {
      throw new SinkException(SinkException.Kind.RETRYABLE, "another transaction is open", null);
    }
  }

  @Override
  public SinkConnection createConnection(SinkClaim claim) {
    openConnectionCount++;
    return new Connection(claim.vnodes());
  }

  /** Updates {@link #peakBatchBytes}, the most heap that concurrent writes have held. */
  private void recordBatch(RowBatch rows) {
    long nowNanos = cluster.getNanoTime();
    batchBytesByEndNanos.headMap(nowNanos, true).clear();
    batchBytesByEndNanos.merge(
        nowNanos + writeDuration.toNanos(), rows.estimateMemoryBytes(), Long::sum);
    peakBatchBytes =
        Math.max(
            peakBatchBytes,
            batchBytesByEndNanos.values().stream().mapToLong(Long::longValue).sum());
  }

  private final class Connection implements SinkConnection {
    private final VnodeRange vnodes;
    private final Map<Integer, Long> writtenSequences = new HashMap<>();
    private long writtenRowCount;
    private long writtenSum;
    private long lastEpoch;
    private Runnable unblock = () -> {};
    private Consumer<String> claimListener = _ -> {};
    private boolean aborted;
    private long limitBytes;

    Connection(VnodeRange vnodes) {
      this.vnodes = vnodes;
    }

    @Override
    public boolean isFailoverSuspected() {
      return isFailoverSuspected;
    }

    @Override
    public boolean hasUnreachableHost() {
      return hasUnreachableHost;
    }

    @Override
    public List<VnodeProgress> readClaimedProgress() throws SinkException {
      checkAvailable();
      onProgressRead.run();
      return canReadProgress
          ? IntStream.range(vnodes.start(), vnodes.end()).mapToObj(progress::get).toList()
          : List.of();
    }

    @Override
    public OptionalLong readSequenceSum() {
      return canReadSequenceSum
          ? OptionalLong.of(progress.values().stream().mapToLong(VnodeProgress::nextSequence).sum())
          : OptionalLong.empty();
    }

    @Override
    public void setMemoryLimit(long newLimitBytes) {
      totalLimitBytes += newLimitBytes - limitBytes;
      limitBytes = newLimitBytes;
    }

    @Override
    public void setWaitListener(Consumer<String> listener) {
      waitListener = listener;
    }

    @Override
    public void setClaimListener(Consumer<String> listener) {
      claimListener = listener;
    }

    @Override
    public List<VnodeProgress> claimVnodes(List<VnodeProgress> initial) throws SinkException {
      claimCount++;
      for (int index = 0; index < claimStepCount; index++) {
        String step = "reading part " + index;
        cluster.schedule(claimStepDuration.multipliedBy(index), () -> claimListener.accept(step));
      }
      if (claimStepCount > 0) {
        cluster.delayCurrentTask(claimStepDuration.multipliedBy(claimStepCount));
      }
      checkAvailable();
      return initial.stream()
          .map(item -> progress.computeIfAbsent(item.vnode(), v -> item))
          .toList();
    }

    @Override
    public void writeRows(RowBatch rows) throws SinkException {
      checkAvailable();
      long epoch = rows.getEpoch().value();
      if (epoch == rejectedEpoch) {
        throw new SinkException(SinkException.Kind.REJECTED, "amount is out of range", null);
      }
      writeCount++;
      receivedRowCount += rows.getRowCount();
      recordBatch(rows);
      cluster.delayCurrentTask(writeDuration);
      if (writtenSequences.isEmpty() && lockDuration.isPositive()) {
        cluster.delayCurrentTask(lockDuration);
      }
      openTransactionCount += writtenRowCount == 0 ? 1 : 0;
      for (int row = 0; row < rows.getRowCount(); row++) {
        int vnode = rows.getVnode(row);
        long expected = writtenSequences.getOrDefault(vnode, progress.get(vnode).nextSequence());
        if (rows.getSequence(row) != expected
            || rows.getColumn(0).getLong(row) != expected
            || epoch < lastEpoch) {
          violations.add("vnode " + vnode + ", epoch " + epoch + ": expected " + expected);
        }
        writtenSequences.put(vnode, expected + 1);
        writtenSum += expected;
      }
      lastEpoch = epoch;
      writtenRowCount += rows.getRowCount();
    }

    @Override
    public boolean requiresEveryRow() {
      return requiringEveryRow;
    }

    @Override
    public boolean hasLockConflicts() {
      return hasLockConflicts;
    }

    @Override
    public boolean writeChanges(ChangeBatch changes) throws SinkException {
      checkAvailable();
      RowBatch rows = changes.getRows();
      for (int row = 0; row < rows.getRowCount() && !refusingChanges; row++) {
        long end = rows.getSequence(row) + 1;
        if (writtenSequences.merge(rows.getVnode(row), end, Math::max) != end
            && !acceptsKeysInAnyOrder
            && !spansVnodes) {
          violations.add("the change at sequence " + rows.getSequence(row) + " is out of order");
        }
        writtenSum += rows.getColumn(0).getLong(row);
        writtenChangeCount++;
        uncommittedChangeCount++;
      }
      cluster.delayCurrentTask(changeDuration.multipliedBy(rows.getRowCount()));
      return !refusingChanges;
    }

    @Override
    public void commitRows(List<ProgressUpdate> updates) throws SinkException {
      checkAvailable();
      Duration duration = commitDuration.plus(rowDuration.multipliedBy(writtenRowCount));
      if (duration.compareTo(commitTimeout) > 0) {
        cluster.delayCurrentTask(commitTimeout);
        throw new SinkException(SinkException.Kind.RETRYABLE, "statement timeout", null);
      }
      Map<Integer, Long> updatedSequences = new HashMap<>();
      for (ProgressUpdate update : updates) {
        VnodeProgress next = update.progress();
        if (progress.put(next.vnode(), next).nextSequence() != update.expectedSequence()) {
          violations.add("wrong expected sequence in " + update);
        }
        updatedSequences.put(next.vnode(), next.nextSequence());
        writtenSum -= LongStream.range(update.expectedSequence(), next.nextSequence()).sum();
      }
      if (acceptsGap && writtenSequences.isEmpty()) {
        writtenSum = 0;
      } else if ((!spansVnodes && !updatedSequences.equals(writtenSequences)) || writtenSum != 0) {
        violations.add("wrote " + writtenSequences + " and committed " + updatedSequences);
      }
      commitCount++;
      committedRowCount += writtenRowCount;
      endTransaction();
      cluster.delayCurrentTask(duration);
      if (lostCommitReplyCount > 0) {
        lostCommitReplyCount--;
        throw new SinkException(SinkException.Kind.RETRYABLE, "connection reset", null);
      }
    }

    @Override
    public void abort() {
      aborted = true;
      if (!ignoringAborts) {
        unblock.run();
      }
    }

    @Override
    public void close() {
      openConnectionCount--;
      setMemoryLimit(0);
      endTransaction();
    }

    private void endTransaction() {
      openTransactionCount -= writtenRowCount > 0 ? 1 : 0;
      writtenRowCount = 0;
      uncommittedChangeCount = 0;
      writtenSequences.clear();
    }

    private void checkAvailable() throws SinkException {
      if (hanging) {
        unblock = cluster.blockCurrentTask();
        hungCalls.add(unblock);
      }
      if (refusing || hanging || aborted) {
        throw new SinkException(SinkException.Kind.RETRYABLE, "connection refused", null);
      }
    }
  }
}
