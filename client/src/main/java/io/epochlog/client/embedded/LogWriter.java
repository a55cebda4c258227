package io.epochlog.client.embedded;

import io.epochlog.client.writer.BufferOptions;
import io.epochlog.client.writer.StagingWriter;
import io.epochlog.client.writer.UploadOptions;
import io.epochlog.client.writer.WriterContext;
import io.epochlog.core.id.Generation;
import io.epochlog.core.id.LogId;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.row.Operation;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.row.RowBuilder;
import io.epochlog.core.schema.Schema;
import io.epochlog.rpc.BlockingCalls;
import io.epochlog.rpc.CoordinatorClient;
import io.epochlog.rpc.Endpoint;
import io.epochlog.rpc.NodeRuntime;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.VnodeRanges;
import io.epochlog.rpc.config.ClusterConfig;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.StagedCutMessage;
import io.epochlog.rpc.proto.WriterId;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes the rows of a vnode range. Rows are encoded on the calling thread and uploaded in the
 * background. For one thread at a time.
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

  private final Endpoint endpoint;
  private final CoordinatorClient coordinator;
  private final StagingWriter writer;
  private final VnodeRange vnodes;
  private final RowBatch rows;
  private final Semaphore events = new Semaphore(0);
  private volatile @Nullable RpcException failure;
  private int nextMeasuredRowCount;
  private boolean closed;

  LogWriter(
      NodeRuntime runtime, ClusterConfig cluster, WriterId id, Schema schema, VnodeRange vnodes) {
    this.vnodes = vnodes;
    rows = new RowBatch(schema);
    endpoint = runtime.createEndpoint("epochlog-writer-" + id.getGeneration());
    coordinator = new CoordinatorClient(endpoint, cluster, runtime.createRandom());
    WriterEvents listener = new WriterEvents();
    WriterContext context =
        new WriterContext(
            endpoint,
            coordinator,
            id.getWorker(),
            runtime.createRandom(),
            BufferOptions.DEFAULT,
            UploadOptions.DEFAULT,
            listener::handleFailure);
    writer =
        CompletableFuture.supplyAsync(
                () ->
                    new StagingWriter(
                        context,
                        LogId.parse(id.getLogId()),
                        new Generation(id.getGeneration()),
                        schema,
                        vnodes,
                        listener),
                endpoint.getLoop())
            .join();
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
    RowBuilder row = beginRow();
    columns.accept(row);
    row.endRow(operation, vnodes);
    flushIfFull();
  }

  /**
   * Like {@link #writeRow(Operation, Consumer)}, for an application that maps keys to vnodes
   * itself.
   */
  public void writeRow(Operation operation, int vnode, Consumer<RowBuilder> columns)
      throws InterruptedException {
    if (!vnodes.contains(vnode)) {
      throw new IllegalArgumentException("vnode " + vnode + " is outside the writer's " + vnodes);
    }
    RowBuilder row = beginRow();
    columns.accept(row);
    row.endRow(operation, vnode);
    flushIfFull();
  }

  /** Blocks until all rows so far are on three replicas and recorded. The cap does not delay it. */
  public StagedCut stageCut() throws InterruptedException {
    flushRows();
    long cutNumber = writer.endCut();
    waitUntil(() -> writer.getLastStagedCut() >= cutNumber);
    return new StagedCut(
        StagedCutMessage.newBuilder()
            .setWriter(writer.getWriterId())
            .setVnodes(VnodeRanges.toMessage(vnodes))
            .setCutNumber(cutNumber)
            .build());
  }

  /** Drops the rows after the last cut. Staged cuts can still be committed, at any later time. */
  @Override
  public void close() {
    if (closed) {
      return;
    }
    closed = true;
    failure = new RpcException(ErrorCode.FAILED_PRECONDITION, "the writer is closed");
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

  /** Capacity admits a whole batch, so that a cut never has to wait for it. */
  private RowBuilder beginRow() throws InterruptedException {
    if (rows.isEmpty() || failure != null) {
      waitUntil(writer::hasCapacity);
    }
    return rows.beginRow();
  }

  private void flushIfFull() {
    int rowCount = rows.getRowCount();
    if (rowCount >= nextMeasuredRowCount) {
      nextMeasuredRowCount = rowCount + Math.min(MAX_UNMEASURED_ROWS, rowCount / 8);
      // The extra byte keeps rows without value bytes from being free.
      if (rows.getValueBytes() + rowCount >= writer.getBatchBytes()) {
        flushRows();
      }
    }
  }

  private void flushRows() {
    try {
      writer.writeRows(rows);
    } catch (RuntimeException invalid) {
      // The batch holds rows that were accepted, so no later cut may succeed without them.
      failure = RpcException.convertFailure(invalid);
      throw invalid;
    }
    rows.clear();
    nextMeasuredRowCount = 0;
  }

  private void waitUntil(BooleanSupplier condition) throws InterruptedException {
    long startNanos = System.nanoTime();
    long warningCount = 0;
    while (true) {
      events.drainPermits();
      RpcException cause = failure;
      if (cause != null) {
        throw new RpcException(cause.getError());
      }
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
      if (events.availablePermits() == 0) {
        events.release();
      }
    }

    @Override
    public void handleRefusal(RpcException refusal) {
      failure = refusal;
      events.release();
    }

    void handleFailure(Throwable cause) {
      LOG.error("The writer of vnodes {} failed", vnodes, cause);
      handleRefusal(RpcException.convertFailure(cause));
    }
  }
}
