package io.epochlog.connector.flink;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.google.common.util.concurrent.Uninterruptibles;
import io.epochlog.client.embedded.LogClient;
import io.epochlog.client.embedded.LogWriter;
import io.epochlog.client.embedded.PendingSegment;
import io.epochlog.client.embedded.StagingLimitPolicy;
import io.epochlog.client.embedded.WriterOptions;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.row.RowBuilder;
import io.epochlog.rpc.RpcException;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.BiConsumer;
import org.apache.flink.api.common.TaskInfo;
import org.apache.flink.api.connector.sink2.CommittingSinkWriter;
import org.apache.flink.api.connector.sink2.WriterInitContext;
import org.apache.flink.api.java.functions.KeySelector;
import org.apache.flink.metrics.Counter;
import org.apache.flink.runtime.execution.SuppressRestartsException;
import org.jspecify.annotations.Nullable;

/**
 * Writes one subtask's vnodes and stages a cut at each barrier. It has no Flink state. Its attempt
 * opens while the first rows arrive, and closes during the final checkpoint.
 */
final class SubtaskWriter<T> implements CommittingSinkWriter<T, WriterCut> {
  /** With the byte limit, this bounds {@link #earlyRows} even if its rows have no value bytes. */
  private static final int MAX_EARLY_ROW_COUNT = 1 << 16;

  private static final int MAX_EARLY_BYTES = 1 << 20;

  private final LogLease log;
  private final SinkRun run;
  private final KeyOrderCheck keyOrderCheck;
  private final boolean checksKeySelector;
  private final StagingLimitPolicy stagingLimitPolicy;
  private final KeySelector<T, ?> keySelector;
  private final RowMapper<T> mapper;
  private final BiConsumer<T, RowBuilder> columns;
  private final KeyPartitioning partitioning;
  private final Counter sentRecords;
  private final ExecutorService lifecycleThread =
      Executors.newSingleThreadExecutor(
          new ThreadFactoryBuilder().setNameFormat("epochlog-lifecycle").setDaemon(true).build());
  private final Future<?> opening;

  /** Set by {@link #lifecycleThread}, even if {@link #opening} is cancelled too late. */
  private volatile @Nullable LogWriter writer;

  /** The rows that precede the attempt, or null once {@link #writer} has them. */
  private @Nullable RowBatch earlyRows;

  private volatile boolean hasUnrecordedKeys;
  private boolean inputEnded;

  /** Takes ownership of {@code log}. */
  SubtaskWriter(
      LogLease log,
      SinkRun run,
      WriterInitContext context,
      KeySelector<T, ?> keySelector,
      RowMapper<T> mapper,
      StagingLimitPolicy stagingLimitPolicy,
      boolean checksKeySelector) {
    this.checksKeySelector = checksKeySelector;
    this.stagingLimitPolicy = stagingLimitPolicy;
    this.log = log;
    this.run = run;
    this.keySelector = keySelector;
    this.mapper = mapper;
    columns = mapper::setColumns;
    LogClient client = log.getClient();
    TaskInfo task = context.getTaskInfo();
    partitioning = new KeyPartitioning(client.getVnodes(), task);
    sentRecords = context.metricGroup().getNumRecordsSendCounter();
    earlyRows = new RowBatch(client.getSchema());
    keyOrderCheck = new KeyOrderCheck(client.getSchema());
    opening = lifecycleThread.submit(() -> writer = openWriter());
  }

  @Override
  public void write(T record, Context context) throws IOException, InterruptedException {
    writeRecord(record, columns);
  }

  /** Writes {@code record} with the column values that a checkpoint has stored for it. */
  void writeRestoredRecord(T record, byte[] values) throws IOException, InterruptedException {
    writeRecord(
        record,
        columns.andThen(
            (unused, row) -> HeldRows.applyValues(values, log.getClient().getSchema(), row)));
  }

  private void writeRecord(T record, BiConsumer<T, RowBuilder> setter)
      throws IOException, InterruptedException {
    Object key;
    try {
      key = keySelector.getKey(record);
    } catch (Exception failure) {
      throw new IOException("the key selector failed", failure);
    }
    int vnode = partitioning.computeVnode(key);
    RowBatch rows = earlyRows;
    if (rows != null
        && !opening.isDone()
        && rows.getRowCount() < MAX_EARLY_ROW_COUNT
        && rows.getBufferBytes() < MAX_EARLY_BYTES) {
      RowBuilder row = rows.beginRow();
      setter.accept(record, row);
      row.endRow(mapper.getOperation(record), vnode);
    } else {
      try {
        waitForWriter().writeRow(mapper.getOperation(record), vnode, record, setter);
      } catch (RpcException failure) {
        // Without checkpoints, a restart would stage the same rows up to the same limit.
        throw stagingLimitPolicy == StagingLimitPolicy.FAIL ? run.convertRefusal(failure) : failure;
      }
    }
    sentRecords.inc();
  }

  /** Flink calls {@link #prepareCommit} next, which does the work. */
  @Override
  public void flush(boolean endOfInput) {
    inputEnded = endOfInput;
  }

  /** {@link StagingGate} waits for the staging, also for that of the last cut. */
  @Override
  public Collection<WriterCut> prepareCommit() throws InterruptedException {
    LogWriter open = waitForWriter();
    PendingSegment pending = open.beginStaging();
    if (inputEnded) {
      pending.staging().thenRunAsync(open::close, lifecycleThread);
    }
    WriterCut cut =
        new WriterCut(
            pending.cut(),
            partitioning.getKeyGroupCount(),
            keyOrderCheck.takeReport(),
            hasUnrecordedKeys || !requiresKeyOrder(),
            pending.staging());
    hasUnrecordedKeys = false;
    return List.of(cut);
  }

  @Override
  public void close() {
    opening.cancel(/* mayInterruptIfRunning= */ true);
    lifecycleThread.shutdown();
    Uninterruptibles.awaitTerminationUninterruptibly(lifecycleThread);
    try (log) {
      LogWriter open = writer;
      if (open != null) {
        open.close();
      }
    }
  }

  private LogWriter openWriter() throws InterruptedException {
    WriterOptions options =
        new WriterOptions(
            run.owner(), stagingLimitPolicy, /* callerChecksRows= */ true, this::checkKeys);
    return run.callAsOwner(() -> log.getClient().openWriter(partitioning.getVnodes(), options));
  }

  /** Runs on the encoder's thread, except for the last batch of a cut. */
  private void checkKeys(RowBatch rows) {
    if (checksKeySelector && requiresKeyOrder()) {
      keyOrderCheck.addRows(rows, partitioning);
    } else if (checksKeySelector) {
      // A sink that is added later may read these rows.
      keyOrderCheck.compareFormulas(rows, partitioning);
      hasUnrecordedKeys = true;
    }
  }

  private boolean requiresKeyOrder() {
    return log.getClient().getSinkRequirements().requiresKeyOrder();
  }

  /** Returns the writer, which has all rows so far. */
  private LogWriter waitForWriter() throws InterruptedException {
    RowBatch rows = earlyRows;
    if (rows != null) {
      try {
        opening.get();
      } catch (ExecutionException failure) {
        Throwables.throwIfInstanceOf(
            requireNonNull(failure.getCause()), SuppressRestartsException.class);
        throw RpcException.convertFailure(failure);
      }
      requireNonNull(writer).writeRows(rows);
      earlyRows = null;
    }
    return requireNonNull(writer);
  }
}
