package io.epochlog.worker.sink;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Preconditions;
import io.epochlog.client.connector.Aggregation;
import io.epochlog.client.connector.ProgressUpdate;
import io.epochlog.client.connector.SinkConnection;
import io.epochlog.client.connector.SinkException;
import io.epochlog.client.connector.VnodeProgress;
import io.epochlog.client.stream.SinkTaskFailure;
import io.epochlog.client.stream.StreamRange;
import io.epochlog.core.id.Epoch;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.runtime.BatchSizer;
import io.epochlog.core.runtime.GuardedLoop;
import io.epochlog.core.runtime.ScheduledTask;
import io.epochlog.rpc.GroupSharding;
import io.epochlog.rpc.proto.BucketDirective;
import io.epochlog.rpc.proto.BucketReport;
import io.epochlog.rpc.proto.ReportSinkTaskRequest;
import io.epochlog.rpc.proto.ReportSinkTaskResponse;
import io.epochlog.rpc.proto.ShuffleProducer;
import io.epochlog.rpc.proto.SinkTaskProgress;
import io.epochlog.rpc.proto.SinkTaskState;
import io.epochlog.rpc.proto.TruncationPoints;
import io.epochlog.worker.combine.TableDefinition;
import io.epochlog.worker.shuffle.BucketBatch;
import io.epochlog.worker.shuffle.BucketCollector;
import io.epochlog.worker.shuffle.ChunkProducer;
import io.epochlog.worker.shuffle.ShuffleContext;
import io.epochlog.worker.shuffle.ShuffleTransport;
import io.epochlog.worker.sink.backlog.CombinerPool;
import java.time.Duration;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Commits the hash buckets of a sink task with {@code shard_by: group_key}, and runs its producer.
 * It takes one {@link BucketBatch} at a time, and each transaction has as many of its buckets as
 * the sink applies in about a second. See {@link GroupSharding} for their progress.
 *
 * <p>A claim keeps the collected changes only if each bucket is at the start or the end of the
 * batch. Otherwise they are collected again. Buckets that the sink refuses get the batch's epochs
 * again as single rows, after the others have committed.
 */
final class BucketCommitter implements Committer, CombinerPool.Tenant {
  /** A sink task whose oldest change is younger than this counts as caught up. */
  private static final Duration MAX_CURRENT_AGE = Duration.ofSeconds(2);

  private static final Duration TRANSACTION_DURATION = Duration.ofSeconds(1);
  private static final long FIRST_CHANGE_COUNT = 16_384;

  /** After this many refused buckets, the rest of the batch is replayed untried. */
  private static final int MAX_REFUSAL_COUNT = 16;

  private static final class Transaction {
    private final BitSet buckets;
    private final long startNanos;
    private final long firstEpoch;

    /** Whether it has all pending buckets, and cannot be repeated with fewer. */
    private final boolean isIndivisible;

    private BucketBatch.@Nullable Reader reader;
    private long changeCount;
    private long lastWriteNanos;

    Transaction(BitSet buckets, long startNanos, BucketBatch batch) {
      this.buckets = buckets;
      this.startNanos = startNanos;
      firstEpoch = batch.getFirstEpoch();
      isIndivisible = batch.hasSingleRows() || batch.findEnd() == null;
    }
  }

  private final SinkTask sinkTask;
  private final GuardedLoop loop;
  private final VnodeRange buckets;
  private final CombinerPool pool;
  private final RowRateLimiter rateLimiter;
  private final TaskSink taskSink;
  private final Listener listener;
  private final ShuffleContext context;
  private final ChunkProducer producer;
  private final BatchSizer sizer = new BatchSizer(FIRST_CHANGE_COUNT, TRANSACTION_DURATION);
  private List<ShuffleProducer> producers = List.of();
  private long planGeneration;
  private boolean needsPoints;
  private @Nullable SinkCaller sink;
  private @Nullable BucketCollector collector;
  private @Nullable BucketBatch batch;
  private @Nullable Transaction transaction;

  /** Every bucket holds these points of all vnodes. The batch starts there. */
  private TruncationPoints points = TruncationPoints.getDefaultInstance();

  private @Nullable TruncationPoints publishedPoints;
  private long[] storedSequences = {};
  private long replayEndSequence;
  private int refusalCount;
  private long nextBatchNanos;
  private boolean hasCommitted;
  private ScheduledTask timer = () -> {};
  private boolean closed;

  BucketCommitter(
      SinkTask sinkTask,
      CombinerPool pool,
      ShuffleTransport transport,
      RowRateLimiter rateLimiter,
      TaskSink taskSink,
      Listener listener) {
    this.sinkTask = sinkTask;
    this.pool = pool;
    this.rateLimiter = rateLimiter;
    this.taskSink = taskSink;
    this.listener = listener;
    loop = sinkTask.getLoop();
    buckets = sinkTask.vnodes();
    nextBatchNanos = loop.getNanoTime();
    context =
        new ShuffleContext(
            sinkTask.context(),
            sinkTask.log(),
            sinkTask.assignment(),
            sinkTask.query(),
            new TableDefinition(
                sinkTask.query().getOutputSchema(),
                Aggregation.fromPlan(sinkTask.assignment().getSink().getConnector().getQuery())),
            transport,
            pool.getExecutor(),
            () -> pool.computeLimitBytes(this));
    producer = new ChunkProducer(context, sinkTask.id());
    pool.addTenant(this);
  }

  @Override
  public void completeReport(ReportSinkTaskRequest.Builder report) {
    BucketReport.Builder own =
        report
            .clearTruncation()
            .getBucketsBuilder()
            .setAddress(context.transport().getAddress())
            .setPlanGeneration(planGeneration);
    if (publishedPoints != null) {
      own.setCommittedEpoch(Collections.min(publishedPoints.getEpochsList()));
      if (needsPoints) {
        own.setPoints(publishedPoints);
      }
    }
    if (collector != null) {
      own.addAllUnreachableNodeIds(collector.listUnreachableNodeIds());
    }
    if (getReadFailure()
        != null) { // One producer's failure reaches every owner, so it is no evidence against this
      // worker.
      report.clearConnectionFailed();
    }
  }

  @Override
  public void applyResponse(ReportSinkTaskResponse response) {
    BucketDirective directive = response.getBuckets();
    needsPoints = directive.getNeedsPoints();
    if (directive.getProducersCount() > 0 && directive.getPlanGeneration() > planGeneration) {
      planGeneration = directive.getPlanGeneration();
      producers = directive.getProducersList();
      if (collector != null) {
        collector.setProducers(producers);
      }
    }
  }

  @Override
  public long getAllocatedBytes() {
    return producer.getAllocatedBytes()
        + (collector == null ? 0 : collector.getAllocatedBytes())
        + (batch == null ? 0 : batch.getAllocatedBytes());
  }

  @Override
  public void attachSink(SinkCaller caller, TruncationPoints start, List<VnodeProgress> progress) {
    new StreamRange(GroupSharding.convertPoints(start, buckets), progress, Long.MAX_VALUE, false)
        .checkHeldRows();
    storedSequences = progress.stream().mapToLong(VnodeProgress::nextSequence).toArray();
    if (!canContinue(start)) {
      points = start;
      restartCollector();
    }
    sink = caller;
    hasCommitted = false;
  }

  @Override
  public void advanceState() {
    timer.cancel();
    if (closed) {
      return;
    }
    for (boolean mayContinue = true; mayContinue && sink != null && !sink.isBusy(); ) {
      mayContinue = continueDelivery(sink);
    }
    if (collector != null) {
      collector.advanceState(getMaxChangeCount(), batch);
    }
  }

  @Override
  public void stopDelivery() {
    sink = null;
    rateLimiter.stopAccumulation();
  }

  @Override
  public void detachSink() {
    if (transaction != null && transaction.isIndivisible) {
      discardChanges();
    }
    transaction = null;
  }

  @Override
  public void recordOutage() {
    sizer.recordOutage();
  }

  @Override
  public void closeCommitter() {
    if (!closed) {
      closed = true;
      producer.closeProducer();
      discardChanges();
      pool.removeTenant(this);
    }
  }

  @Override
  public long @Nullable [] findCommittedSequences() {
    return sink != null && transaction == null ? storedSequences.clone() : null;
  }

  @Override
  public @Nullable SinkTaskFailure getReadFailure() {
    return sink == null || collector == null ? null : collector.findReadFailure();
  }

  @Override
  public boolean canYield() {
    return sink != null && !sink.isBusy() && transaction == null && (hasCommitted || batch == null);
  }

  /** It has no speed, since a move of some buckets would discard their changes. */
  @Override
  public SinkTaskProgress measureProgress() {
    if (collector == null) {
      return SinkTaskProgress.getDefaultInstance();
    }
    Duration age =
        batch == null
            ? collector.getOpenAge()
            : Duration.ofNanos(loop.getNanoTime() - batch.getStartNanos());
    return SinkTaskProgress.newBuilder()
        .setCaughtUp(
            sink != null
                && collector.isAtHead()
                && age.compareTo(MAX_CURRENT_AGE.plus(sinkTask.getCommitInterval())) < 0)
        .setUncommittedMs(age.toMillis())
        .build();
  }

  /** Returns whether the collected changes continue {@link #storedSequences} from {@code start}. */
  private boolean canContinue(TruncationPoints start) {
    if (collector == null
        || collector.getStart().needsEveryRow() != taskSink.findCombiningRule().isEmpty()
        || !start.getNextSequencesList().equals(points.getNextSequencesList())) {
      return false;
    }
    long startSequence = GroupSharding.sumSequences(points.getNextSequencesList());
    for (int index = 0; index < storedSequences.length; index++) {
      long expected = Math.max(startSequence, collector.getStart().storedSequences()[index]);
      boolean isAtEnd =
          batch != null
              && batch.findEnd() != null
              && storedSequences[index] == Math.max(expected, batch.getEndSequence());
      if (storedSequences[index] != expected && !isAtEnd) {
        return false;
      }
    }
    return true;
  }

  private void discardChanges() {
    if (collector != null) {
      collector.closeCollector();
    }
    collector = null;
    batch = null;
  }

  private void restartCollector() {
    discardChanges();
    collector =
        new BucketCollector(
            context,
            new BucketCollector.Start(
                points,
                storedSequences.clone(),
                replayEndSequence,
                taskSink.findCombiningRule().isEmpty()),
            producers,
            this::advanceState);
  }

  private long getMaxChangeCount() {
    return Math.min(sizer.getLimit(), rateLimiter.countAllowedRows(TRANSACTION_DURATION));
  }

  /** Takes one step with an idle connection, and returns whether the next may follow at once. */
  private boolean continueDelivery(SinkCaller caller) {
    SinkTaskFailure failure = requireNonNull(collector).getFailure();
    if (failure != null) {
      discardChanges();
      listener.handleFailure(failure, false);
      return false;
    }
    if (batch == null) {
      return takeBatch(collector);
    }
    if (transaction == null) {
      return startTransaction(batch);
    }
    if (transaction.reader == null) {
      return continueEpoch(transaction, batch);
    }
    if (transaction.reader.hasChanges()) {
      writeChanges(caller, transaction, transaction.reader, batch);
    } else if (batch.findEnd() != null) {
      commitTransaction(caller, transaction, batch);
    } else {
      transaction.reader = null;
      transaction.lastWriteNanos = loop.getNanoTime();
      batch = null;
      return true;
    }
    return false;
  }

  private boolean takeBatch(BucketCollector source) {
    long delayNanos = nextBatchNanos - loop.getNanoTime();
    if (transaction == null && delayNanos > 0 && !source.isFull(getMaxChangeCount(), 0)) {
      scheduleAdvance(delayNanos);
      return false;
    }
    batch = source.takeBatch(getMaxChangeCount());
    if (batch != null) {
      refusalCount = 0;
      // Only a sink that is at the head waits for its commit_interval.
      nextBatchNanos =
          loop.getNanoTime() + (source.isAtHead() ? sinkTask.getCommitInterval().toNanos() : 0);
    } else if (transaction == null) {
      rateLimiter.stopAccumulation();
    } else {
      waitForChunks(transaction);
    }
    return batch != null;
  }

  /** An open transaction holds locks, so it does not wait without limit. */
  private void waitForChunks(Transaction open) {
    long remainingNanos =
        Math.max(open.lastWriteNanos, requireNonNull(collector).getLastChunkNanos())
            + sinkTask.getOptions().idleTransactionTimeout().toNanos()
            - loop.getNanoTime();
    SinkTaskFailure readFailure = getReadFailure();
    if (remainingNanos > 0) {
      scheduleAdvance(remainingNanos);
    } else {
      listener.handleFailure(
          readFailure != null
              ? readFailure
              : SinkTaskFailure.createRetrying(
                  "rolled back a partly written epoch while waiting for other sink tasks"),
          readFailure == null);
    }
  }

  private boolean startTransaction(BucketBatch current) {
    BitSet selected = new BitSet();
    boolean hasRefusedBucket = false;
    boolean isDivisible = !current.hasSingleRows() && current.findEnd() != null;
    long changeCount = 0;
    for (int bucket = buckets.start(); bucket < buckets.end(); bucket++) {
      if (storedSequences[bucket - buckets.start()] >= current.getEndSequence()) {
        continue;
      }
      if (current.getRefusedBuckets().get(bucket) || refusalCount >= MAX_REFUSAL_COUNT) {
        hasRefusedBucket = true;
        continue;
      }
      changeCount += current.countChanges(bucket);
      if (isDivisible && !selected.isEmpty() && changeCount > getMaxChangeCount()) {
        break;
      }
      selected.set(bucket);
    }
    if (hasRefusedBucket && (selected.isEmpty() || !isDivisible)) {
      replayEndSequence = current.getEndSequence();
      restartCollector();
    } else if (selected.isEmpty()) {
      finishBatch(current);
    } else {
      rateLimiter.startAccumulation(0);
      transaction = new Transaction(selected, loop.getNanoTime(), current);
    }
    return true;
  }

  /** Lets the transaction write {@code next}, which is its first batch or continues its epoch. */
  private boolean continueEpoch(Transaction open, BucketBatch next) {
    if (open.isIndivisible && !next.getRefusedBuckets().isEmpty()) {
      replayEndSequence = next.getEndSequence();
      listener.handleFailure(
          SinkTaskFailure.createRetrying("rolled back changes of rows that cannot be combined"),
          true);
      return false;
    }
    for (int index = 0; open.isIndivisible && index < storedSequences.length; index++) {
      open.buckets.set(buckets.start() + index, storedSequences[index] < next.getEndSequence());
    }
    open.reader = next.openReader(open.buckets, !taskSink.commitsVnodesTogether());
    return true;
  }

  private void finishBatch(BucketBatch finished) {
    batch = null;
    TruncationPoints end = finished.findEnd();
    if (end != null) {
      points = end;
      publishedPoints = end;
      listener.handleProgress(end);
    }
  }

  private void writeChanges(
      SinkCaller caller, Transaction open, BucketBatch.Reader reader, BucketBatch current) {
    long delayNanos = rateLimiter.computeDelayNanos();
    if (delayNanos > 0) {
      scheduleAdvance(delayNanos);
      return;
    }
    long maxChangeCount = rateLimiter.getBurstRowCount();
    long previousCount = reader.getReturnedCount();
    handleCall(
        caller,
        open,
        current,
        current.hasSingleRows()
            ? caller.writeOutput(connection -> writeRows(reader, maxChangeCount, connection))
            : caller.writeChanges(maxBytes -> reader.readChanges(maxChangeCount, maxBytes)),
        accepted -> {
          rateLimiter.chargeRows(reader.getReturnedCount() - previousCount);
          open.changeCount += reader.getReturnedCount() - previousCount;
          if (!accepted) {
            recordFailure(open, current, /* isRefusal= */ true);
            transaction = null;
            if (open.isIndivisible) {
              restartCollector();
            }
          }
        });
  }

  /** Runs on the connection's thread. */
  private static void writeRows(
      BucketBatch.Reader reader, long maxRowCount, SinkConnection connection) throws SinkException {
    RowBatch rows = reader.readChanges(maxRowCount, Long.MAX_VALUE).getRows();
    String reason = reader.findFailureReason();
    if (reason == null) {
      connection.writeRows(rows);
    } else {
      connection.rejectRow(rows, 0, reason);
    }
  }

  private void commitTransaction(SinkCaller caller, Transaction open, BucketBatch current) {
    Epoch epoch = new Epoch(Collections.min(requireNonNull(current.findEnd()).getEpochsList()));
    long startSequence = GroupSharding.sumSequences(points.getNextSequencesList());
    long[] skippedSequences = requireNonNull(collector).getStart().storedSequences();
    // The store compares its progress with the start of the changes, and not with what was claimed.
    List<ProgressUpdate> updates =
        open.buckets.stream()
            .mapToObj(
                bucket ->
                    new ProgressUpdate(
                        Math.max(startSequence, skippedSequences[bucket - buckets.start()]),
                        new VnodeProgress(bucket, epoch, current.getEndSequence())))
            .toList();
    Preconditions.checkState(!updates.isEmpty(), "%s would commit no bucket", sinkTask.name());
    handleCall(
        caller,
        open,
        current,
        caller.commitRows(updates),
        _ -> {
          open.buckets.stream()
              .forEach(
                  bucket -> storedSequences[bucket - buckets.start()] = current.getEndSequence());
          sizer.recordSuccess(Math.max(1, open.changeCount), loop.getNanoTime() - open.startNanos);
          transaction = null;
          hasCommitted = true;
          listener.handleSuccess();
        });
  }

  private <T> void handleCall(
      SinkCaller caller,
      Transaction open,
      BucketBatch current,
      CompletableFuture<T> call,
      Consumer<T> onSuccess) {
    loop.handleOutcome(
        call,
        result -> {
          if (!closed) {
            onSuccess.accept(result);
          }
          listener.handleIdleSink();
        },
        cause -> {
          SinkTaskFailure failure =
              caller.convertFailure(
                  cause,
                  SinkTaskFailure.describeEpochs(open.firstEpoch, current.getLastEpoch())
                      + " of buckets "
                      + buckets);
          boolean isRejected = failure.getState() == SinkTaskState.SINK_TASK_STOPPED;
          recordFailure(open, current, isRejected);
          listener.handleFailure(
              failure,
              isRejected && (!current.hasSingleRows() || current.getLastEpoch() > open.firstEpoch));
        });
  }

  /** The next transactions are smaller, until a single bucket or epoch is refused. */
  private void recordFailure(Transaction open, BucketBatch current, boolean isRefusal) {
    long changeCount =
        open.isIndivisible
            ? Math.max(open.changeCount, current.countChanges())
            : open.buckets.stream().mapToLong(current::countChanges).sum();
    sizer.recordFailure(changeCount, loop.getNanoTime() - open.startNanos);
    if (!isRefusal || current.hasSingleRows()) {
      return;
    }
    if (open.isIndivisible) {
      replayEndSequence = current.getEndSequence();
    } else if (open.buckets.stream().filter(bucket -> current.countChanges(bucket) > 0).count()
        <= 1) {
      current.getRefusedBuckets().or(open.buckets);
      refusalCount++;
    }
  }

  private void scheduleAdvance(long delayNanos) {
    timer = loop.schedule(Duration.ofNanos(delayNanos), this::advanceState);
  }
}
