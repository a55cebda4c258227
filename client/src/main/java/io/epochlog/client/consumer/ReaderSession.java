package io.epochlog.client.consumer;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import io.epochlog.client.stream.DecodeStep;
import io.epochlog.client.stream.EpochStream;
import io.epochlog.client.stream.ReaderContext;
import io.epochlog.client.stream.SinkTaskClient;
import io.epochlog.client.stream.SinkTaskFailure;
import io.epochlog.client.stream.StepLimits;
import io.epochlog.client.stream.StreamRange;
import io.epochlog.core.schema.ColumnSelection;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.ObservedCheckpoint;
import io.epochlog.rpc.proto.OpenReaderResponse;
import io.epochlog.rpc.proto.PollLogResponse;
import io.epochlog.rpc.proto.ReportReaderRequest;
import io.epochlog.rpc.proto.ReportReaderResponse;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.SinkTaskId;
import io.epochlog.rpc.proto.SinkTaskState;
import io.epochlog.rpc.proto.TruncationPoints;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * An opened reader's stream and its reports to the coordinator. If the reader starts after the
 * committed points, it first finds their sequences from the indexes. Confined to the reader loop.
 * It is public for the simulator; applications use {@link LogReader}.
 */
public final class ReaderSession {
  private final ReaderContext context;
  private final SinkTaskId id;
  private final SinkTaskClient log;
  private final ColumnSelection columns;
  private final long historyId;
  private final long[] startEpochs;
  private final Runnable onChange;

  /** The start epochs that {@link #start} has not been advanced to. */
  private final NavigableSet<Long> pendingEpochs = new TreeSet<>();

  /** Of the checkpoints from the last barrier on. */
  private final NavigableMap<Long, Long> fingerprintsByEpoch = new TreeMap<>();

  private volatile List<ObservedCheckpoint> observedCheckpoints = List.of();
  private TruncationPoints start;
  private @Nullable EpochStream stream;
  private ReportReaderResponse directives;
  private @Nullable RpcException refusal;
  private long barrierEpoch;

  /**
   * Creates a session. It reads the key file of an encrypted log, so it is not called on the loop.
   *
   * @param startEpochs for each vnode, the last epoch to skip, or -1 for the committed one
   */
  public ReaderSession(
      ReaderContext context,
      SinkTaskId id,
      OpenReaderResponse opened,
      ColumnSelection columns,
      long[] startEpochs,
      Runnable onChange) {
    this.context = context;
    this.id = id;
    this.columns = columns;
    this.startEpochs = startEpochs;
    this.onChange = onChange;
    historyId = Positions.getHistoryId(opened.getAcceptedLossesList());
    start = opened.getCommitted();
    directives = opened.getDirectives();
    log = new SinkTaskClient(context, id, new SinkTaskClient.SharedPolls(), opened.getJob(), 0);
    log.setMaxHistoricalReadBytes(directives.getMaxHistoricalReadBytes());
    fingerprintsByEpoch.putAll(opened.getFingerprintsByEpochMap());
    log.setConsumerListener(this::recordPoll);
    log.loadKey();
    for (int index = 0; index < startEpochs.length; index++) {
      long epoch = startEpochs[index];
      checkArgument(
          epoch < 0 || (epoch >= start.getEpochs(index) && epoch <= opened.getHeadEpoch()),
          "the position of vnode %s is epoch %s, but the consumer has committed epoch %s and the log ends at epoch %s; pass the newest positions that the application has stored",
          start.getVnodes().getStart() + index,
          epoch,
          start.getEpochs(index),
          opened.getHeadEpoch());
      if (epoch > start.getEpochs(index)) {
        pendingEpochs.add(epoch);
      }
    }
  }

  /** Returns the position of the first row, or null while it is being located. */
  public @Nullable Barrier findStart() {
    checkRefusal();
    if (stream == null) {
      context.memory().addSinkTask(id.getSinkId());
      sendHeartbeat();
      openNextStream();
    }
    while (!pendingEpochs.isEmpty()) {
      EpochStream skipped = requireNonNull(stream);
      do {
        skipped.fetchAhead();
      } while (skipped.skipEmptyEpochs());
      checkStream(skipped);
      if (!skipped.isComplete()) {
        return null;
      }
      advanceStart(skipped.getPosition(), requireNonNull(pendingEpochs.pollFirst()));
      skipped.stopReading();
      openNextStream();
    }
    return createBarrier(start);
  }

  /** Returns a barrier if epochs without rows have passed. No step may be running. */
  public @Nullable Barrier skipEmptyEpochs() {
    checkRefusal();
    EpochStream rows = requireNonNull(stream);
    return !directives.getPaused() && rows.skipEmptyEpochs()
        ? createBarrier(rows.getPosition())
        : null;
  }

  /** Returns blocks of one epoch, if any can be decoded now. */
  public @Nullable DecodeStep takeStep() {
    EpochStream rows = requireNonNull(stream);
    if (directives.getPaused()) {
      return null;
    }
    long rowCount = rows.isAtBoundary() ? rows.getNextRowCount() : 0;
    DecodeStep step = rows.takeStep(new StepLimits(rowCount, true, Long.MAX_VALUE));
    if (step == null) {
      checkStream(rows);
    }
    return step;
  }

  /** Advances past {@code step}, and returns a barrier if that has ended its epoch. */
  public @Nullable Barrier finishStep(DecodeStep step) {
    EpochStream rows = requireNonNull(stream);
    rows.finishStep(step);
    rows.fetchAhead();
    return rows.isAtBoundary() ? createBarrier(rows.getPosition()) : null;
  }

  /** Returns the request that commits {@code barrier}. Thread-safe. */
  public Request.Builder createCommit(Barrier barrier) {
    ReportReaderRequest.Builder report = createReport().setCommit(barrier.points);
    if (barrier.fingerprint != 0) {
      // Another reader may have delivered the barrier before a restore of the whole cluster.
      report.addObservedCheckpoints(
          ObservedCheckpoint.newBuilder()
              .setEpoch(Collections.max(barrier.points.getEpochsList()))
              .setFingerprint(barrier.fingerprint));
    }
    return Request.newBuilder().setReportReader(report);
  }

  /** Returns the checkpoint of {@code step}, unless its fingerprint is unknown. */
  @Nullable OpenEpoch findOpenEpoch(DecodeStep step) {
    Long fingerprint = fingerprintsByEpoch.get(step.getFirstEpoch());
    return fingerprint == null
        ? null
        : new OpenEpoch(step.getFirstEpoch(), Positions.shortenFingerprint(fingerprint));
  }

  boolean isPaused() {
    return directives.getPaused();
  }

  OptionalLong findEndEpoch() {
    return directives.hasFinalEpoch() && barrierEpoch >= directives.getFinalEpoch()
        ? OptionalLong.of(directives.getFinalEpoch())
        : OptionalLong.empty();
  }

  boolean isWaitingAtOrderBarrier() {
    return log.isHeldAtBarrier() && barrierEpoch >= log.findLastReadableEpoch().orElseThrow();
  }

  /** Frees the stream's memory. No step may be running. */
  void close() {
    if (stream != null) {
      stream.stopReading();
      stream.releaseMemory(Runnable::run);
    }
  }

  private void recordPoll(PollLogResponse response) {
    fingerprintsByEpoch.putAll(response.getFingerprintsByEpochMap());
    observedCheckpoints = log.getObservedCheckpoints().listCheckpoints();
  }

  private ReportReaderRequest.Builder createReport() {
    return ReportReaderRequest.newBuilder()
        .setSinkTask(id)
        .addAllObservedCheckpoints(observedCheckpoints);
  }

  private Barrier createBarrier(TruncationPoints points) {
    long lastEpoch = Collections.max(points.getEpochsList());
    fingerprintsByEpoch.headMap(lastEpoch).clear();
    Barrier barrier =
        new Barrier(
            id.getSinkId(), historyId, points, fingerprintsByEpoch.getOrDefault(lastEpoch, 0L));
    barrierEpoch = barrier.getEpoch();
    return barrier;
  }

  private void openNextStream() {
    log.setSkippedEpoch(pendingEpochs.isEmpty() ? 0 : pendingEpochs.first());
    StreamRange range =
        pendingEpochs.isEmpty()
            ? StreamRange.startAt(start, Long.MAX_VALUE)
            : StreamRange.startAt(start, pendingEpochs.first()).withoutRows();
    stream = new EpochStream(log, columns, range, onChange);
  }

  private void advanceStart(TruncationPoints reached, long epoch) {
    TruncationPoints.Builder points = start.toBuilder();
    for (int index = 0; index < startEpochs.length; index++) {
      if (startEpochs[index] >= epoch) {
        points
            .setEpochs(index, reached.getEpochs(index))
            .setNextSequences(index, reached.getNextSequences(index))
            .setStoredBytes(index, reached.getStoredBytes(index));
      }
    }
    start = points.build();
  }

  private void sendHeartbeat() {
    context
        .loop()
        .handleOutcome(
            context.sendRequest(Request.newBuilder().setReportReader(createReport())),
            response -> {
              directives = response.getReportReader();
              log.setMaxHistoricalReadBytes(directives.getMaxHistoricalReadBytes());
              scheduleHeartbeat();
            },
            failure -> {
              RpcException cause = RpcException.convertFailure(failure);
              refusal = cause.getCode() == ErrorCode.TIMEOUT ? null : cause;
              scheduleHeartbeat();
            });
  }

  private void scheduleHeartbeat() {
    if (refusal == null) {
      context.loop().schedule(context.options().reportInterval(), this::sendHeartbeat);
    }
    onChange.run();
  }

  private void checkRefusal() {
    if (refusal != null) {
      throw refusal;
    }
  }

  /** Failures that end without an operator are retried. */
  private static void checkStream(EpochStream checked) {
    for (SinkTaskFailure failure :
        Arrays.asList(checked.getScanFailure(), checked.getReadFailure())) {
      if (failure != null && failure.getState() == SinkTaskState.SINK_TASK_STOPPED) {
        throw new RpcException(ErrorCode.DATA_CORRUPT, String.valueOf(failure.getMessage()));
      }
    }
  }
}
