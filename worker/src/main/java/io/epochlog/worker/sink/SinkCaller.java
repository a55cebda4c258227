package io.epochlog.worker.sink;

import io.epochlog.client.connector.ChangeBatch;
import io.epochlog.client.connector.CoordinatedConnection;
import io.epochlog.client.connector.MemoryDemand;
import io.epochlog.client.connector.ProgressUpdate;
import io.epochlog.client.connector.SinkConnection;
import io.epochlog.client.connector.SinkException;
import io.epochlog.client.isolation.ConnectorFailures;
import io.epochlog.client.isolation.IsolatedExecutor;
import io.epochlog.client.query.QueryEvaluator;
import io.epochlog.client.stream.DecodeStep;
import io.epochlog.client.stream.SinkTaskFailure;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.runtime.ScheduledTask;
import io.epochlog.rpc.proto.Stage;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Runs the calls of one sink connection, one task at a time and within a memory lease. A call that
 * exceeds its timeout is aborted, and abandoned if it still does not return. Confined to the reader
 * loop.
 */
final class SinkCaller {
  private static final int CHECKS_PER_TIMEOUT = 4;

  /** A batch of changes takes the place of the sink's buffer, and leaves room for its encoding. */
  private static final int LEASE_BYTES_PER_CHANGE_BYTE = 3;

  /** A blocking call to a coordinated sink. */
  interface CoordinatedCall<T> {
    T callSink(CoordinatedConnection connection) throws SinkException;
  }

  /**
   * Work on the connection's thread that produces rows. It may read memory that the loop frees
   * afterwards.
   */
  interface RowProducer {
    void produceRows(DecodeStep.RowConsumer sink) throws SinkException;
  }

  /** A blocking call that writes. */
  interface Write {
    void callSink(SinkConnection connection) throws SinkException;
  }

  private final SinkTask sinkTask;
  private final TaskSink sink;
  private final SinkTimeouts timeouts;
  private final IsolatedExecutor executor;
  private final SinkTaskLease lease;
  private volatile @Nullable SinkConnection connection;
  private volatile long callStartNanos;
  private volatile long batchBytes;

  /** The step or the wait that the running call has last reported, or an empty string. */
  private volatile String callDetail = "";

  private final AtomicLong sinkNanos = new AtomicLong();
  private final AtomicLong slowestCallNanos = new AtomicLong();
  private volatile boolean closeStarted;
  private volatile boolean closeFinished;

  /** Confined to the executor. */
  private final QueryEvaluator evaluator;

  /** Confined to the executor. */
  private long appliedLimitBytes;

  private @Nullable ScheduledTask watchdog;
  private String callName = "";
  private long timeoutNanos;
  private long errorDelayNanos;
  private @Nullable SinkTaskFailure timeoutFailure;
  private boolean aborted;
  private long abortNanos;

  SinkCaller(SinkTask sinkTask, TaskSink sink) {
    this.sinkTask = sinkTask;
    this.sink = sink;
    this.timeouts = sink.getTimeouts();
    this.executor =
        new IsolatedExecutor(
            sinkTask.getLoop(),
            sinkTask.name(),
            sink::createExecutor,
            SinkTaskFailure::copySinkFailure);
    this.lease = new SinkTaskLease(sinkTask, sink);
    this.evaluator = sinkTask.query().createEvaluator();
  }

  /** Creates the sink if necessary, and returns what a connection needs. */
  CompletableFuture<MemoryDemand> createSink() {
    Optional<String> refusal = sink.findRefusal();
    if (refusal.isPresent()) {
      return CompletableFuture.failedFuture(
          SinkTaskFailure.createRetrying("this worker does not call the sink: " + refusal.get()));
    }
    return runTask("request to start", timeouts.getCallTimeoutNanos(), this::readMemoryDemand);
  }

  /** Creates the sink if necessary, and calls {@link TaskSink#prepareForRestore}. */
  CompletableFuture<?> prepareForRestore() {
    return createSink()
        .thenCompose(
            _ ->
                aborted
                    ? CompletableFuture.failedFuture(describeSlowCall())
                    : runTask(
                        "request to pause",
                        timeouts.getCallTimeoutNanos(),
                        () -> {
                          sink.prepareForRestore();
                          return true;
                        }));
  }

  /** Creates the sink if necessary, and completes once the connection has its memory. */
  CompletableFuture<Void> reserveMemory() {
    return createSink()
        .thenCompose(
            demand ->
                aborted
                    ? CompletableFuture.failedFuture(describeSlowCall())
                    : lease.requestLease(demand));
  }

  CompletableFuture<StoreState> claimVnodes() {
    long startNanos = sinkTask.getLoop().getNanoTime();
    return timeStage(
            Stage.STAGE_SINK_CLAIM,
            runTask("claim", timeouts.getClaimTimeoutNanos(), this::openConnection))
        .whenComplete(
            (progress, failure) -> {
              if (failure == null) {
                timeouts.recordClaimSuccess(sinkTask.getLoop().getNanoTime() - startNanos);
              } else if (timeoutFailure != null) {
                timeouts.recordClaimTimeout();
              }
            });
  }

  /** Reads the store between transactions, with a new connection if the open one cannot. */
  CompletableFuture<StoreState> readStore() {
    return runTransactionTask(
        "read of its progress",
        () -> {
          SinkConnection current = Objects.requireNonNull(connection);
          Optional<StoreState> state = StoreState.readState(current);
          if (state.isPresent()) {
            sink.readLimits(current);
            return state.get();
          }
          closeOnce();
          return openConnection();
        });
  }

  /**
   * Adds the query's output for the rows of {@code producer} to the open transaction, and returns
   * its row count.
   */
  CompletableFuture<Long> writeRows(RowProducer producer) {
    lease.raiseLimit();
    return runTransactionTask(
        Stage.STAGE_SINK_WRITE,
        "write",
        () -> {
          if (lease.getLimitBytes() > appliedLimitBytes) {
            applyMemoryLimit();
          }
          executor.setUsingSharedMemory(true);
          try {
            AtomicLong rowCount = new AtomicLong();
            producer.produceRows(
                rows -> evaluator.evaluateRows(rows, createConsumer(rows, rowCount)));
            return rowCount.get();
          } finally {
            executor.setUsingSharedMemory(false);
          }
        });
  }

  /**
   * Adds changes to the open transaction, and returns whether the sink has accepted them.
   *
   * @param producer runs on the connection's thread, and is given the most bytes to produce
   */
  CompletableFuture<Boolean> writeChanges(LongFunction<ChangeBatch> producer) {
    lease.raiseLimit();
    return runTransactionTask(
        Stage.STAGE_SINK_WRITE,
        "write",
        () -> {
          if (lease.getLimitBytes() > appliedLimitBytes) {
            applyMemoryLimit();
          }
          return Objects.requireNonNull(connection)
              .writeChanges(producer.apply(appliedLimitBytes / LEASE_BYTES_PER_CHANGE_BYTE));
        });
  }

  /** Adds what the query has already produced to the open transaction. */
  CompletableFuture<Boolean> writeOutput(Write write) {
    return runTransactionTask(
        Stage.STAGE_SINK_WRITE,
        "write",
        () -> {
          write.callSink(Objects.requireNonNull(connection));
          return true;
        });
  }

  CompletableFuture<?> commitRows(List<ProgressUpdate> updates) {
    return commitRows(updates, sink.getMinSequenceSum());
  }

  /** Moves the progress of a store that is known to be behind, and writes no row. */
  CompletableFuture<?> commitGap(List<ProgressUpdate> updates) {
    return commitRows(updates, 0);
  }

  private CompletableFuture<?> commitRows(List<ProgressUpdate> updates, long minSequenceSum) {
    return runTransactionTask(
            Stage.STAGE_SINK_COMMIT,
            "commit",
            () -> {
              SinkConnection opened = Objects.requireNonNull(connection);
              // A restore can keep the connection, and take no commit from this sink task's own
              // vnodes.
              if (minSequenceSum > 0
                  && opened.readSequenceSum().orElse(minSequenceSum) < minSequenceSum) {
                throw new SinkException(
                    SinkException.Kind.FENCED, "the sink has lost commits of other vnodes", null);
              }
              sink.commitRows(opened, updates);
              return true;
            })
        .thenRun(this::recordCommit);
  }

  <T> CompletableFuture<T> callCoordinated(String name, CoordinatedCall<T> call) {
    return runTransactionTask(
        Stage.STAGE_SINK_COMMIT,
        name,
        () ->
            Objects.requireNonNull(
                call.callSink((CoordinatedConnection) Objects.requireNonNull(connection))));
  }

  long getCallTimeoutNanos() {
    return timeouts.getCallTimeoutNanos();
  }

  /** See {@link SinkTimeouts#raiseCallTimeout}. */
  void raiseCallTimeout(long minTimeoutNanos) {
    timeouts.raiseCallTimeout(minTimeoutNanos);
  }

  /**
   * Ends a transaction or a stage. A coordinated commit or read must not call this, because it can
   * succeed between the attempts of a stage that needs the longer timeout.
   */
  void decayTimeouts() {
    timeouts.recordCommit(slowestCallNanos.getAndSet(0));
  }

  /** Rolls back an open transaction. No other task may be running. */
  CompletableFuture<?> closeConnection() {
    lease.cancelRequest();
    CompletableFuture<?> closure =
        executor.isAbandoned()
            ? CompletableFuture.completedFuture(true)
            : runTask("close", sinkTask.getOptions().claimTimeout().toNanos(), this::closeOnce);
    return closure.whenComplete(
        (result, failure) -> {
          executor.close();
          if (executor.isAbandoned()) {
            timeouts.recordAbandonedCall();
            lease.markLeaked(batchBytes);
          }
          runAfterAbandonedCall(lease::close);
        });
  }

  /** Runs {@code action} at once, or when an abandoned call has freed its rows. */
  void runAfterAbandonedCall(Runnable action) {
    executor.runAfterAbandonedCall(action);
  }

  /** Returns whether other sink tasks need this connection's memory, so that it must be closed. */
  boolean tryYieldMemory() {
    return lease.tryYield();
  }

  /** Returns the total time of the writes and commits that have returned. */
  long getSinkNanos() {
    return sinkNanos.get();
  }

  boolean isBusy() {
    return watchdog != null;
  }

  /** Makes the running task fail soon. The watchdog repeats this until the task returns. */
  void abortTask() {
    abortNanos = aborted ? abortNanos : sinkTask.getLoop().getNanoTime();
    aborted = true;
    if (connection != null) {
      executor.requestAbort(
          () -> {
            // The task may have replaced the connection since the request.
            SinkConnection current = connection;
            if (current != null && !closeFinished) {
              current.abort();
            }
          });
    }
  }

  /** Describes the running call or the wait for memory, if it is slow enough for the status. */
  @Nullable SinkTaskFailure getSlowCallFailure() {
    return isBusy() && getCallNanos() >= errorDelayNanos
        ? describeSlowCall()
        : lease.getWaitFailure();
  }

  /** See {@link SinkTaskLease#getLeakFailure}. */
  @Nullable SinkTaskFailure getLeakFailure() {
    return lease.getLeakFailure();
  }

  /** Classifies a task's failure. {@code position} says which rows the task was about. */
  SinkTaskFailure convertFailure(Throwable failure, String position) {
    if (timeoutFailure != null) {
      return timeoutFailure;
    }
    if (!(SinkTaskFailure.unwrapFailure(failure) instanceof SinkException sinkFailure)) {
      return SinkTaskFailure.convertFailure(failure);
    }
    return sinkFailure.getKind() == SinkException.Kind.REJECTED
        ? SinkTaskFailure.createStopped(
            "the sink rejected " + position + ": " + sinkFailure.getMessage())
        : SinkTaskFailure.createRetrying(String.valueOf(sinkFailure.getMessage()));
  }

  private void recordCommit() {
    sinkNanos.addAndGet(getCallNanos());
    decayTimeouts();
  }

  /** Returns the consumer of the output of {@code rows}, which adds to {@code rowCount}. */
  private QueryEvaluator.OutputConsumer createConsumer(RowBatch rows, AtomicLong rowCount) {
    batchBytes = rows.getAllocatedBytes();
    return new QueryEvaluator.OutputConsumer() {
      @Override
      public void acceptOutput(RowBatch output, int fromRow, int toRow) throws SinkException {
        rowCount.addAndGet(output.getRowCount());
        callStartNanos = sinkTask.getLoop().getNanoTime();
        if (!output.isEmpty()) {
          runWrite(opened -> opened.writeRows(output));
        }
      }

      @Override
      public void rejectRow(RowBatch input, int row, String reason) throws SinkException {
        callStartNanos = sinkTask.getLoop().getNanoTime();
        runWrite(opened -> opened.rejectRow(input, row, reason));
      }
    };
  }

  /** Called on the executor. */
  private void runWrite(Write write) throws SinkException {
    executor.setUsingSharedMemory(false);
    write.callSink(Objects.requireNonNull(connection));
    sinkNanos.addAndGet(getCallNanos());
    executor.setUsingSharedMemory(true);
  }

  private MemoryDemand readMemoryDemand() {
    try {
      return Objects.requireNonNull(sink.getSink().getMemoryDemand());
    } catch (Throwable failure) {
      throw SinkTaskFailure.createStopped(
          "the sink cannot be created on this worker: "
              + ConnectorFailures.describeWithMessages(failure));
    }
  }

  private void applyMemoryLimit() {
    appliedLimitBytes = lease.getLimitBytes();
    Objects.requireNonNull(connection).setMemoryLimit(appliedLimitBytes);
  }

  private boolean closeOnce() {
    SinkConnection current = connection;
    if (current != null && !closeStarted) {
      closeStarted = true;
      current.close();
      closeFinished = true;
    }
    return true;
  }

  private StoreState openConnection() throws SinkException {
    SinkConnection created = sink.createConnection();
    connection = created;
    closeStarted = false;
    closeFinished = false;
    if (executor.isAbandoned()) {
      // A late claim could end the session of this connection's successor.
      throw new CancellationException();
    }
    applyMemoryLimit();
    if (created instanceof CoordinatedConnection table) {
      table.setProgressListener(this::restartTimeout);
    }
    created.setClaimListener(this::startClaimStep);
    created.setWaitListener(cause -> callDetail = cause);
    created.setDeadLetterListener(sink.getDeadLetters());
    return sink.claimVnodes(created);
  }

  /** The timeout of a claim measures inactivity. Called on any thread. */
  private void startClaimStep(String step) {
    callDetail = step;
    callStartNanos = sinkTask.getLoop().getNanoTime();
  }

  /** Counts a step of the running call as a call of its own. Called on any thread. */
  private void restartTimeout() {
    slowestCallNanos.accumulateAndGet(getCallNanos(), Math::max);
    callStartNanos = sinkTask.getLoop().getNanoTime();
  }

  private <T> CompletableFuture<T> timeStage(Stage stage, CompletableFuture<T> call) {
    return sinkTask.log().getStages().timeStage(stage, call);
  }

  private <T> CompletableFuture<T> runTransactionTask(Stage stage, String name, Callable<T> task) {
    return timeStage(stage, runTransactionTask(name, task));
  }

  private <T> CompletableFuture<T> runTransactionTask(String name, Callable<T> task) {
    long startNanos = sinkTask.getLoop().getNanoTime();
    return runTask(name, timeouts.getCallTimeoutNanos(), task)
        .whenComplete(
            (result, failure) -> {
              sink.getUsage().recordCall(sinkTask.getLoop().getNanoTime() - startNanos);
              slowestCallNanos.accumulateAndGet(getCallNanos(), Math::max);
              if (failure != null && timeoutFailure != null) {
                timeouts.recordCallTimeout();
              }
            });
  }

  private <T> CompletableFuture<T> runTask(String name, long taskTimeoutNanos, Callable<T> task) {
    callName = name;
    callDetail = "";
    abortNanos = sinkTask.getLoop().getNanoTime();
    timeoutNanos = taskTimeoutNanos;
    errorDelayNanos = timeouts.getErrorDelayNanos();
    callStartNanos = sinkTask.getLoop().getNanoTime();
    scheduleCheck();
    return executor
        .submitCall(task)
        .whenComplete(
            (result, failure) -> {
              Objects.requireNonNull(watchdog).cancel();
              watchdog = null;
            });
  }

  private void scheduleCheck() {
    Duration interval = sinkTask.getOptions().claimTimeout().dividedBy(CHECKS_PER_TIMEOUT);
    watchdog = sinkTask.getLoop().schedule(interval, this::checkCall);
  }

  private void checkCall() {
    scheduleCheck();
    if (timeoutFailure == null && getCallNanos() >= timeoutNanos) {
      timeoutFailure = describeSlowCall();
    }
    if (aborted || timeoutFailure != null) {
      abortTask();
      if (sinkTask.getLoop().getNanoTime() - abortNanos >= timeouts.getAbortTimeoutNanos()) {
        executor.abandonCall(describeSlowCall(), this::closeOnce);
      }
    }
  }

  private SinkTaskFailure describeSlowCall() {
    return SinkTaskFailure.createRetrying(
        "the sink has not answered a %s for %d s%s"
            .formatted(
                callName,
                Duration.ofNanos(getCallNanos()).toSeconds(),
                callDetail.isEmpty() ? "" : ", while " + callDetail));
  }

  private long getCallNanos() {
    return sinkTask.getLoop().getNanoTime() - callStartNanos;
  }
}
