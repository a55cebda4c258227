package io.epochlog.client.embedded;

import com.google.common.util.concurrent.MoreExecutors;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import io.epochlog.client.writer.BufferOptions;
import io.epochlog.client.writer.StagingWriter;
import io.epochlog.client.writer.UploadOptions;
import io.epochlog.client.writer.WriterContext;
import io.epochlog.core.block.BlockKey;
import io.epochlog.core.id.LogId;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.row.Operation;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.row.RowBuilder;
import io.epochlog.core.schema.Schema;
import io.epochlog.rpc.BlockingCalls;
import io.epochlog.rpc.CoordinatorClient;
import io.epochlog.rpc.Endpoint;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.VnodeRanges;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.OpenWriterRequest;
import io.epochlog.rpc.proto.OpenWriterResponse;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.StagedCutMessage;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes the rows of a vnode range. Full batches are encoded and uploaded in the background, while
 * the caller fills the next. For one thread at a time.
 *
 * <p>A method that blocks has no timeout, and throws {@link InterruptedException} when its thread
 * is interrupted. After an {@link RpcException} the application restores its last checkpoint and
 * opens a new writer.
 */
public final class LogWriter implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(LogWriter.class);
  private static final Duration WARNING_INTERVAL = Duration.ofSeconds(10);
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(2);

  /** Measuring the batch takes a step for each column, so small rows are measured in groups. */
  private static final int MAX_UNMEASURED_ROWS = 16;

  /**
   * Rows are built in a group that fits the L1 cache, and copied to the batch in bulk. Stores into
   * the batch miss the cache, and the caller's next memory fence would wait for each of them.
   */
  private static final int GROUP_BYTES = 8 << 10;

  private final Endpoint endpoint;
  private final CoordinatorClient coordinator;
  private final StagingWriter writer;
  private final VnodeRange vnodes;
  private final WriterOptions options;
  private final SegmentCheck segmentCheck;
  private long lastOpenUpdateSegment;
  private final RowBatch group;
  private final ExecutorService encoderThread;
  private final Semaphore events = new Semaphore(0);
  private final Map<Long, CompletableFuture<Long>> stagingsByCut = new ConcurrentHashMap<>();
  private volatile @Nullable RpcException failure;
  private RowBatch rows;

  /** Belongs to {@link #encoderThread} until {@link #encoding} is complete. */
  private RowBatch previousRows;

  private CompletableFuture<?> encoding = CompletableFuture.completedFuture(true);
  private int nextMeasuredRowCount;
  private boolean hasCallerVnodes;

  private boolean closed;

  /** Takes ownership of {@code endpoint}, on which {@code coordinator} runs. */
  LogWriter(
      Endpoint endpoint,
      CoordinatorClient coordinator,
      RandomGenerator random,
      OpenWriterRequest request,
      OpenWriterResponse opened,
      Schema schema,
      WriterOptions options,
      SegmentCheck segmentCheck,
      @Nullable BlockKey key) {
    this.options = options;
    this.segmentCheck = segmentCheck;
    this.endpoint = endpoint;
    this.coordinator = coordinator;
    vnodes = VnodeRanges.fromMessage(request.getVnodes());
    group = new RowBatch(schema);
    rows = new RowBatch(schema);
    previousRows = new RowBatch(schema);
    encoderThread =
        Executors.newSingleThreadExecutor(
            new ThreadFactoryBuilder()
                .setNameFormat("epochlog-encoder-" + opened.getAttempt())
                .setDaemon(true)
                .build());
    WriterEvents listener = new WriterEvents();
    WriterContext context =
        new WriterContext(
            endpoint,
            coordinator,
            request.getWorker(),
            random,
            BufferOptions.DEFAULT,
            UploadOptions.DEFAULT,
            listener::handleFailure);
    writer =
        CompletableFuture.supplyAsync(
                () ->
                    new StagingWriter(
                        context, LogId.parse(request.getLogId()), opened, schema, vnodes, listener),
                endpoint.getLoop())
            .join();
    writer.setKey(key);
  }

  public VnodeRange getVnodes() {
    return vnodes;
  }

  /**
   * Writes a row to the vnode that its key hashes to within this writer's range, so a key keeps its
   * order while the ranges stay the same. It blocks at the backlog cap.
   *
   * @param columns sets the values, and leaves null columns unset. If it throws, the row is dropped
   *     and the writer remains usable.
   */
  public void writeRow(Operation operation, Consumer<RowBuilder> columns)
      throws InterruptedException {
    segmentCheck.checkRangeIsUnchanged();
    RowBuilder row = beginRow();
    columns.accept(row);
    row.endRow(operation, vnodes);
    flushIfFull();
  }

  /**
   * Like {@link #writeRow(Operation, Consumer)}, with a vnode from {@link VnodeMapper} or from the
   * application's own function.
   */
  public void writeRow(Operation operation, int vnode, Consumer<RowBuilder> columns)
      throws InterruptedException {
    writeRow(operation, vnode, columns, Consumer::accept);
  }

  /**
   * Like {@link #writeRow(Operation, int, Consumer)}, but passes {@code record} to {@code columns},
   * so that the caller allocates no capturing lambda for each row.
   */
  public <T> void writeRow(
      Operation operation, int vnode, T record, BiConsumer<T, RowBuilder> columns)
      throws InterruptedException {
    acceptCallerVnode(vnode);
    RowBuilder row = beginRow();
    columns.accept(record, row);
    row.endRow(operation, vnode);
    flushIfFull();
  }

  /**
   * Copies a batch of the log's schema, whose rows have their vnodes. Like a single row, it blocks
   * at the backlog cap and is then admitted whole, so it should not exceed about 1 MiB.
   */
  public void writeRows(RowBatch batch) throws InterruptedException {
    if (batch.isEmpty()) {
      return;
    }
    for (int row = 0; row < batch.getRowCount(); row++) {
      acceptCallerVnode(batch.getVnode(row));
    }
    waitForAdmission();
    flushGroup();
    rows.appendRows(batch);
    flushBatchIfFull();
  }

  /**
   * Blocks until all rows so far are on three replicas and recorded. The cap does not delay it.
   *
   * @throws IllegalStateException if the rows end within an update and the job has an upsert sink;
   *     the writer then keeps its rows and remains usable.
   */
  public StagedCut stageCut() throws InterruptedException {
    PendingSegment pending = beginStaging();
    waitUntil(() -> writer.getLastStagedSegment() >= pending.cut().message.getSegmentNumber());
    return pending.cut();
  }

  /** Like {@link #stageCut}, but does not wait for the staging, so that writing goes on. */
  public PendingSegment beginStaging() {
    flushGroup();
    // The segment must follow the last rows, so another thread would only add a hand-off.
    flushRows(MoreExecutors.directExecutor());
    checkFailure();
    boolean endsWithinUpdate =
        options.callerChecksRows()
            ? segmentCheck.endUncheckedSegment()
            : segmentCheck.checkSegment();
    long segmentNumber = writer.endSegment();
    if (endsWithinUpdate) {
      lastOpenUpdateSegment = segmentNumber;
    }

    CompletableFuture<Long> staging = new CompletableFuture<>();
    stagingsByCut.put(segmentNumber, staging);
    completeStagings();
    return new PendingSegment(
        new StagedCut(
            StagedCutMessage.newBuilder()
                .setWriter(writer.getWriterId())
                .setVnodes(VnodeRanges.toMessage(vnodes))
                .setSegmentNumber(segmentNumber)
                .setLastOpenUpdateSegment(lastOpenUpdateSegment)
                .setHasHashedVnodes(!options.callerChecksRows() && segmentCheck.hasHashedVnodes())
                .build()),
        staging);
  }

  /**
   * Drops the rows after the last segment. Staged segments can still be committed, at any later
   * time.
   */
  @Override
  public void close() {
    if (closed) {
      return;
    }
    closed = true;
    recordFailure(new RpcException(ErrorCode.FAILED_PRECONDITION, "the writer is closed"));
    // Frames that are encoded after the loop has ended would never be released.
    encoderThread.shutdown();
    encoding.join();
    endpoint.getLoop().execute(writer::close);
    try {
      BlockingCalls.callCoordinator(
          endpoint.getLoop(),
          coordinator,
          Request.newBuilder().setCloseWriter(writer.getWriterId()).build(),
          CLOSE_TIMEOUT);
    } catch (RpcException unanswered) {
      LOG.debug(
          "The coordinator will close attempt {} after its timeout",
          writer.getWriterId().getGeneration(),
          unanswered);
    } finally {
      endpoint.close();
    }
  }

  private void acceptCallerVnode(int vnode) {
    hasCallerVnodes = true;
    if (!vnodes.contains(vnode)) {
      throw new IllegalArgumentException("vnode " + vnode + " is outside the writer's " + vnodes);
    }
  }

  private RowBuilder beginRow() throws InterruptedException {
    waitForAdmission();
    return group.beginRow();
  }

  /** Capacity admits a whole batch, so that a segment never has to wait for it. */
  private void waitForAdmission() throws InterruptedException {
    if ((group.isEmpty() && rows.isEmpty()) || failure != null) {
      waitUntil(writer::hasCapacity);
    }
  }

  private void flushIfFull() {
    int rowCount = group.getRowCount();
    if (rowCount >= nextMeasuredRowCount) {
      nextMeasuredRowCount = rowCount + Math.min(MAX_UNMEASURED_ROWS, rowCount / 8);
      if (group.getBufferBytes() >= GROUP_BYTES) {
        flushGroup();
        flushBatchIfFull();
      }
    }
  }

  private void flushBatchIfFull() {
    if (rows.getBufferBytes() >= writer.getBatchBytes()) {
      flushRows(encoderThread);
    }
  }

  private void flushGroup() {
    rows.appendRows(group);
    group.clear();
    nextMeasuredRowCount = 0;
  }

  /** Waits for the previous batch, which takes only CPU time, so the wait is uninterruptible. */
  private void flushRows(Executor executor) {
    encoding.join();
    checkFailure();
    RowBatch fullRows = rows;
    boolean mayHaveCallerVnodes = hasCallerVnodes;
    executor.execute(() -> observeBatch(fullRows, mayHaveCallerVnodes));
    encoding = writer.writeRows(fullRows, executor).exceptionally(this::recordEncodingFailure);
    rows = previousRows;
    previousRows = fullRows;
    rows.clear();
  }

  private void observeBatch(RowBatch batch, boolean mayHaveCallerVnodes) {
    try {
      if (options.callerChecksRows()) {
        segmentCheck.addUpdates(batch);
      } else {
        segmentCheck.addRows(batch, mayHaveCallerVnodes);
      }
      options.batchObserver().accept(batch);
    } catch (RuntimeException cause) {
      recordEncodingFailure(cause);
    }
  }

  /** The batch holds rows that were accepted, so no later segment may succeed without them. */
  private @Nullable Void recordEncodingFailure(Throwable cause) {
    recordFailure(RpcException.convertFailure(cause));
    return null;
  }

  private void recordFailure(RpcException cause) {
    failure = cause;
    completeStagings();
    events.release();
  }

  /** Runs on any thread, after a change of the last staged segment, the failure or the map. */
  private void completeStagings() {
    stagingsByCut.forEach(
        (segmentNumber, staging) -> {
          RpcException cause = failure;
          if (writer.getLastStagedSegment() >= segmentNumber) {
            staging.complete(segmentNumber);
          } else if (cause != null) {
            staging.completeExceptionally(cause);
          }
        });
    stagingsByCut.values().removeIf(CompletableFuture::isDone);
  }

  private void checkFailure() {
    RpcException cause = failure;
    if (cause != null) {
      throw new RpcException(cause.getError());
    }
  }

  private void waitUntil(BooleanSupplier condition) throws InterruptedException {
    long startNanos = System.nanoTime();
    long warningCount = 0;
    while (true) {
      events.drainPermits();
      checkFailure();
      if (condition.getAsBoolean()) {
        return;
      }
      events.tryAcquire(1, TimeUnit.SECONDS);
      Duration elapsed = Duration.ofNanos(System.nanoTime() - startNanos);
      if (elapsed.dividedBy(WARNING_INTERVAL) > warningCount) {
        warningCount++;
        LOG.warn(
            "The writer of vnodes {} has waited for {} s: {}",
            vnodes,
            elapsed.toSeconds(),
            writer.getError());
      }
    }
  }

  private final class WriterEvents implements StagingWriter.Listener {
    @Override
    public void handleProgress() {
      completeStagings();
      if (events.availablePermits() == 0) {
        events.release();
      }
    }

    @Override
    public void handleRefusal(RpcException refusal) {
      recordFailure(refusal);
    }

    @Override
    public String getOwner() {
      return options.owner();
    }

    @Override
    public boolean hasStagingLimit() {
      return options.stagingLimitPolicy() != StagingLimitPolicy.EXCEED;
    }

    @Override
    public void handleStagingLimit(String error) {
      if (options.stagingLimitPolicy() == StagingLimitPolicy.FAIL) {
        recordFailure(new RpcException(ErrorCode.FAILED_PRECONDITION, error));
      }
    }

    void handleFailure(Throwable cause) {
      LOG.error("The writer of vnodes {} failed", vnodes, cause);
      handleRefusal(RpcException.convertFailure(cause));
    }
  }
}
