package io.epochlog.client.consumer;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Stopwatch;
import io.epochlog.client.connector.SinkException;
import io.epochlog.client.query.QueryEvaluator;
import io.epochlog.client.query.SinkQuery;
import io.epochlog.client.stream.DecodeStep;
import io.epochlog.client.stream.ReaderContext;
import io.epochlog.client.stream.ReaderOptions;
import io.epochlog.client.stream.SegmentSchedule;
import io.epochlog.client.stream.SinkTaskFailure;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.runtime.EventLoop;
import io.epochlog.core.runtime.GuardedLoop;
import io.epochlog.core.schema.Schema;
import io.epochlog.rpc.BlockingCalls;
import io.epochlog.rpc.CoordinatorClient;
import io.epochlog.rpc.Endpoint;
import io.epochlog.rpc.NodeRuntime;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.Schemas;
import io.epochlog.rpc.VnodeRanges;
import io.epochlog.rpc.netty.NettyRuntime;
import io.epochlog.rpc.proto.DescribeConsumerRequest;
import io.epochlog.rpc.proto.DescribeConsumerResponse;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.OpenReaderRequest;
import io.epochlog.rpc.proto.OpenReaderResponse;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.Response;
import io.epochlog.rpc.proto.SinkTaskId;
import io.epochlog.rpc.proto.WorkerIdentity;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the saved rows of a consumer in log order, and commits them. Opening a reader supersedes
 * every reader that has one of its vnodes. {@link #commitBarrier} is thread-safe, and the other
 * methods are for one thread at a time.
 *
 * <p>A failed call throws {@link RpcException}. Its code is {@code FENCED} if the reader was
 * superseded, if the consumer or the schema has changed, or if the job has gained an encryption
 * key.
 */
public final class LogReader implements AutoCloseable {
  /** Receives rows and barriers on the thread that calls {@link #pollRows}. */
  public interface Handler {
    /** Takes rows of one epoch, in order within each vnode. The batch is reused after the call. */
    void handleRows(RowBatch rows);

    /** Follows the last row of an epoch. Several epochs without rows may share one barrier. */
    void handleBarrier(Barrier barrier);
  }

  /** The result of a visit to the loop. It has a barrier, a step or neither. */
  private record Work(
      @Nullable Barrier barrier, @Nullable DecodeStep step, @Nullable OpenEpoch stepEpoch) {}

  private static final Logger LOG = LoggerFactory.getLogger(LogReader.class);

  private final NodeRuntime runtime;
  private final ReaderConfig config;
  private final EventLoop loop;
  private final CoordinatorClient coordinator;
  private final VnodeRange vnodes;
  private final SinkTaskId id;
  private final OpenReaderResponse opened;
  private final SinkQuery query;
  private final PrefetchShare prefetchShare;
  private final QueryEvaluator evaluator;
  private final ReaderSession session;
  private final Semaphore changes = new Semaphore(0);
  private final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();
  private final Barrier start;
  private boolean closed;

  /** The last barrier that the application has received. */
  private volatile Barrier lastBarrier;

  /** The checkpoint of the rows that the handler is receiving, if it is known. */
  private @Nullable OpenEpoch rowEpoch;

  /** Why this reader cannot continue, although the coordinator has not fenced it. */
  private volatile @Nullable String endReason;

  /** Confined to the loop. */
  private boolean wasPaused;

  private LogReader(NettyRuntime runtime, ReaderConfig config, PrefetchShare prefetchShare)
      throws InterruptedException {
    this.prefetchShare = prefetchShare;
    this.runtime = runtime;
    this.config = config;
    Endpoint endpoint = runtime.createEndpoint("epochlog-reader-" + config.readerIndex());
    loop = endpoint.getLoop();
    coordinator = new CoordinatorClient(endpoint, config.cluster(), runtime.createRandom());
    DescribeConsumerResponse consumer =
        sendRequest(createDescribeRequest(config)).getDescribeConsumer();
    checkArgument(
        config.readerCount() <= consumer.getVnodeCount(),
        "readerCount is %s, but the job has only %s vnodes",
        config.readerCount(),
        consumer.getVnodeCount());
    vnodes =
        new VnodeRange(0, consumer.getVnodeCount())
            .getPart(config.readerIndex(), config.readerCount());
    long[] startEpochs = Positions.parseEpochs(config.positions(), consumer.getSinkId(), vnodes);
    OpenReaderRequest.Builder request =
        OpenReaderRequest.newBuilder()
            .setLogId(consumer.getLogId())
            .setSinkId(consumer.getSinkId())
            .setKnownGeneration(consumer.getGeneration())
            .setVnodes(VnodeRanges.toMessage(vnodes))
            .setReader(
                WorkerIdentity.newBuilder()
                    .setNodeId("external")
                    .setIncarnation(runtime.createRandom().nextLong()));
    List<OpenEpoch> openEpochs =
        config.positions().stream()
            .flatMap(position -> OpenEpoch.findInPosition(position).stream())
            .toList();
    openEpochs.forEach(open -> request.addPositionEpochs(open.epoch()));
    opened = openAndCheckPositions(request);
    id =
        SinkTaskId.newBuilder()
            .setLogId(consumer.getLogId())
            .setSinkId(consumer.getSinkId())
            .setGeneration(opened.getGeneration())
            .setFirstVnode(vnodes.start())
            .setWorker(request.getReader())
            .build();
    query = new SinkQuery(Schemas.fromMessage(opened.getJob().getSchema()), opened.getConnector());
    evaluator = query.createEvaluator();
    ReaderContext context =
        ReaderContext.create(
            runtime,
            endpoint,
            new GuardedLoop(loop, this::recordFailure),
            coordinator,
            ReaderOptions.DEFAULT,
            new SegmentSchedule(),
            /* sharedFrameBytes= */ 0);
    prefetchShare.setListener(
        byteCount -> {
          context.memory().limitFrameBytes(byteCount);
          runtime.limitRetainedBytes(byteCount);
        });
    session =
        new ReaderSession(
            context, id, opened, query.getInputColumns(), startEpochs, changes::release);
    Barrier found = callOnLoop(session::findStart).orElse(null);
    for (; found == null; found = callOnLoop(session::findStart).orElse(null)) {
      changes.acquire();
    }
    for (OpenEpoch open : openEpochs) {
      found = found.withOpenEpoch(open);
    }
    start = found;
    lastBarrier = found;
  }

  /**
   * Opens a reader.
   *
   * @throws IllegalArgumentException if a position is invalid, precedes the consumer's last commit,
   *     or is in lost checkpoints
   */
  public static LogReader open(ReaderConfig config) throws InterruptedException {
    NettyRuntime runtime = new NettyRuntime(config.cluster());
    PrefetchShare prefetchShare = new PrefetchShare();
    try {
      return new LogReader(runtime, config, prefetchShare);
    } catch (RuntimeException | InterruptedException e) {
      prefetchShare.close();
      runtime.close();
      throw e;
    }
  }

  /** Returns the schema that a reader would have, and supersedes no reader. */
  public static Schema fetchSchema(ReaderConfig config) {
    return fetchQuery(config).getOutputSchema();
  }

  /** Returns the query that a reader would have, and supersedes no reader. */
  public static SinkQuery fetchQuery(ReaderConfig config) {
    try (NodeRuntime runtime = new NettyRuntime(config.cluster())) {
      Endpoint endpoint = runtime.createEndpoint("epochlog-reader");
      DescribeConsumerResponse consumer =
          BlockingCalls.callCoordinator(
                  endpoint.getLoop(),
                  new CoordinatorClient(endpoint, config.cluster(), runtime.createRandom()),
                  createDescribeRequest(config).build(),
                  config.timeout())
              .getDescribeConsumer();
      return new SinkQuery(
          Schemas.fromMessage(consumer.getJob().getSchema()), consumer.getConnector());
    }
  }

  /** Returns the columns of the rows: those of the consumer's query, or else of the log. */
  public Schema getSchema() {
    return query.getOutputSchema();
  }

  public SinkQuery getQuery() {
    return query;
  }

  public VnodeRange getVnodes() {
    return vnodes;
  }

  /** Returns the barrier that precedes this reader's first row. */
  public Barrier getStart() {
    return start;
  }

  /**
   * Returns, during {@link Handler#handleRows}, the barrier that precedes those rows. Its position
   * also identifies their checkpoint, so a later reader refuses it if a restore has discarded them.
   * An application that stores sequences within an epoch must store this position with them.
   */
  public Barrier getBarrierBeforeRows() {
    return rowEpoch == null ? lastBarrier : lastBarrier.withOpenEpoch(rowEpoch);
  }

  /** Returns the job's last checkpoint when this reader was opened. */
  public long getHeadEpoch() {
    return opened.getHeadEpoch();
  }

  /**
   * Like {@link #getHeadEpoch}, but returns an earlier epoch if keys change their vnodes after it.
   * Later rows are delivered only once all readers have committed that epoch. A reader of all
   * vnodes never waits.
   */
  public long getLastReadableEpoch() {
    return opened.getLastReadableEpoch();
  }

  /**
   * Returns whether the coordinators have lost one of the rows of {@code vnode} below {@code
   * nextSequence} that a reader got at {@code position}. The log has reused their sequences, so an
   * application that stores sequences within an epoch must not skip rows by them.
   */
  public boolean hasLostRows(String position, int vnode, long nextSequence) {
    return Positions.findEndingLoss(position, opened.getAcceptedLossesList())
        .filter(loss -> nextSequence > loss.getNextSequences(vnode))
        .isPresent();
  }

  /** Returns whether the job's input has ended, and its last barrier has been delivered. */
  public boolean hasEnded() {
    return findEndEpoch().isPresent();
  }

  /**
   * Returns the epoch at which the job's input has ended, once its barrier has been delivered. A
   * {@code job update} can continue the input, so parallel readers must compare their results.
   */
  public OptionalLong findEndEpoch() {
    return callOnLoop(session::findEndEpoch).orElseThrow();
  }

  /** Returns whether the log has later rows, which follow once all readers have committed. */
  public boolean isWaitingAtOrderBarrier() {
    return callOnLoop(session::isWaitingAtOrderBarrier).orElseThrow();
  }

  /** Returns whether {@code sink pause} has stopped the delivery of rows. */
  public boolean isPaused() {
    return callOnLoop(session::isPaused).orElseThrow();
  }

  /**
   * Passes the next rows to {@code handler}, followed by at most one barrier. It waits through
   * outages of the cluster. After an exception of the handler, only a new reader can continue.
   *
   * @return false if the log has not advanced within {@code timeout}
   */
  public boolean pollRows(Duration timeout, Handler handler) throws InterruptedException {
    Stopwatch waiting = Stopwatch.createStarted();
    do {
      changes.drainPermits();
      checkNotEnded();
      Work work = callOnLoop(this::takeWork).orElseThrow();
      DecodeStep step = work.step();
      rowEpoch = work.stepEpoch();
      Barrier barrier = step == null ? work.barrier() : runStep(step, handler);
      if (barrier != null) {
        deliverBarrier(barrier.withOpenEpochOf(start), handler);
      }
      if (barrier != null || step != null) {
        return true;
      }
    } while (waiting.elapsed().compareTo(timeout) < 0
        && changes.tryAcquire(
            TimeUnit.NANOSECONDS.convert(timeout.minus(waiting.elapsed())), TimeUnit.NANOSECONDS));
    return false;
  }

  /**
   * Records durably that the application no longer needs this reader's rows before {@code barrier}.
   * An earlier barrier than the last committed one has no effect. A barrier that another reader has
   * delivered, and this one has not reached, is committed and ends this reader with {@code FENCED}.
   * One whose checkpoint a restore has discarded is refused with that code.
   */
  public void commitBarrier(Barrier barrier) {
    checkArgument(barrier.sinkId.equals(id.getSinkId()), "the barrier belongs to another consumer");
    if (barrier.exceedsBarrier(lastBarrier)) {
      // This precedes the request, which may take effect even if it times out.
      endReason =
          "it was given a barrier of epoch %d to commit, which it had not reached"
              .formatted(barrier.getEpoch());
      changes.release();
    }
    checkArgument(
        barrier.historyId == start.historyId,
        "the barrier was read before a loss of checkpoints was accepted");
    sendRequest(session.createCommit(barrier));
  }

  /** Ends the reader without a commit. */
  @Override
  public void close() {
    if (!closed) {
      closed = true;
      prefetchShare.close();
      CompletableFuture.runAsync(session::close, loop).join();
      runtime.close();
    }
  }

  private static Request.Builder createDescribeRequest(ReaderConfig config) {
    return Request.newBuilder()
        .setDescribeConsumer(
            DescribeConsumerRequest.newBuilder()
                .setJobName(config.jobName())
                .setSinkName(config.consumerName()));
  }

  private OpenReaderResponse openAndCheckPositions(OpenReaderRequest.Builder request) {
    for (String position : config.positions()) {
      Positions.findFingerprintEpoch(position).ifPresent(request::addPositionEpochs);
    }
    OpenReaderResponse response =
        sendRequest(Request.newBuilder().setOpenReader(request)).getOpenReader();
    Map<Long, Long> fingerprintsByEpoch = response.getFingerprintsByEpochMap();
    for (String position : config.positions()) {
      Positions.checkHistory(
          position,
          request.getSinkId(),
          vnodes,
          response.getAcceptedLossesList(),
          fingerprintsByEpoch);
      Positions.checkOpenEpoch(position, response.getHeadEpoch(), fingerprintsByEpoch);
    }
    return response;
  }

  private Work takeWork() {
    if (wasPaused != session.isPaused()) {
      wasPaused = !wasPaused;
      LOG.info(
          "Consumer {} of job {} {}",
          config.consumerName(),
          config.jobName(),
          wasPaused ? "is paused, and gets no rows until 'sink resume'" : "was resumed");
    }
    Barrier barrier = session.skipEmptyEpochs();
    DecodeStep step = barrier == null ? session.takeStep() : null;
    return new Work(barrier, step, step == null ? null : session.findOpenEpoch(step));
  }

  private @Nullable Barrier runStep(DecodeStep step, Handler handler) {
    QueryEvaluator.OutputConsumer output =
        (rows, fromRow, toRow) -> {
          if (!rows.isEmpty()) {
            handler.handleRows(rows);
          }
        };
    try {
      step.decodeRows(rows -> evaluator.evaluateRows(rows, output));
    } catch (SinkException e) {
      recordFailure(e);
      throw new RpcException(ErrorCode.FAILED_PRECONDITION, String.valueOf(e.getMessage()));
    } catch (SinkTaskFailure e) {
      recordFailure(e);
      if (hasJobGainedKey()) {
        endReason = "its job has gained an encryption key";
        checkNotEnded();
      }
      throw e;
    } catch (RuntimeException | Error e) {
      recordFailure(e);
      throw e;
    }
    return callOnLoop(() -> session.finishStep(step)).orElse(null);
  }

  private void deliverBarrier(Barrier barrier, Handler handler) {
    lastBarrier = barrier;
    try {
      handler.handleBarrier(barrier);
    } catch (RuntimeException | Error e) {
      recordFailure(e);
      throw e;
    }
  }

  /** The coordinator does not fence a consumer's readers at that change. */
  private boolean hasJobGainedKey() {
    return !opened.getJob().hasEncryption()
        && sendRequest(createDescribeRequest(config))
            .getDescribeConsumer()
            .getJob()
            .hasEncryption();
  }

  private void checkNotEnded() {
    if (endReason != null) {
      throw new RpcException(
          ErrorCode.FENCED,
          "this reader of consumer %s has ended, because %s; open a new one"
              .formatted(config.consumerName(), endReason));
    }
  }

  private void recordFailure(Throwable cause) {
    failure.compareAndSet(null, cause);
    changes.release();
  }

  private <T> Optional<T> callOnLoop(Supplier<@Nullable T> call) {
    checkState(!closed, "the reader is closed");
    if (failure.get() != null) {
      throw new IllegalStateException("the reader has failed; open a new one", failure.get());
    }
    try {
      return CompletableFuture.supplyAsync(() -> Optional.ofNullable(call.get()), loop).join();
    } catch (CompletionException e) {
      throw explainFailure(RpcException.convertFailure(e));
    }
  }

  private Response sendRequest(Request.Builder request) {
    try {
      return BlockingCalls.callCoordinator(loop, coordinator, request.build(), config.timeout());
    } catch (RpcException e) {
      throw explainFailure(e);
    }
  }

  private RpcException explainFailure(RpcException cause) {
    return cause.getCode() != ErrorCode.FENCED
        ? cause
        : new RpcException(
            ErrorCode.FENCED,
            "this reader of consumer %s has ended, because a later reader has its vnodes, or the consumer or its job's schema has changed, or the coordinators have lost checkpoints"
                .formatted(config.consumerName()));
  }
}
