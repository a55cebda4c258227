package io.epochlog.client.stream;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.primitives.Longs;
import io.epochlog.client.encryption.KeyFileException;
import io.epochlog.client.encryption.LogKeys;
import io.epochlog.core.block.BlockKey;
import io.epochlog.core.id.LogId;
import io.epochlog.rpc.StageTimer;
import io.epochlog.rpc.proto.AcquireReadBudgetRequest;
import io.epochlog.rpc.proto.JobSpec;
import io.epochlog.rpc.proto.ObservedCheckpoint;
import io.epochlog.rpc.proto.PollLogRequest;
import io.epochlog.rpc.proto.PollLogResponse;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.SinkTaskId;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One sink task's polls of the log and requests for budget, and what they last showed. Confined to
 * the reader loop.
 */
public final class SinkTaskClient {
  /** Shorter than the 10 s for which an epoch counts as the tail. */
  private static final long TAIL_VALIDITY_NANOS = Duration.ofSeconds(2).toNanos();

  /** The part of a grant that no read waits for expires, because the limit may have changed. */
  private static final long BUDGET_EXPIRY_NANOS = Duration.ofSeconds(2).toNanos();

  /** Lets a catch-up start decoding soon. */
  private static final long MAX_CATCH_UP_READ_BYTES = 4 << 20;

  /** The polls that the sink tasks of one sink on this worker share, and what they have shown. */
  public static final class SharedPolls {
    private final HeadPolls headPolls = new HeadPolls();
    private ObservedCheckpoints checkpoints = new ObservedCheckpoints();
  }

  private final ReaderContext context;
  private final SinkTaskId sinkTaskId;
  private final SharedPolls sharedPolls;
  private final ObservedCheckpoints checkpoints;
  private final StageTimer stages;
  private final JobSpec job;
  private final long lastUncheckedUpdateEpoch;
  private volatile @Nullable BlockKey key;
  private long headEpoch = Long.MAX_VALUE;
  private boolean needsFirstResponse;
  private long lastReadableEpoch = -1;
  private long minSequenceSum;
  private volatile List<Long> barrierEpochs = List.of();
  private long firstTailEpoch;
  private long firstCurrentEpoch;
  private boolean hasPolled;
  private long lastPollNanos;
  private long maxHistoricalReadBytes;
  private long skippedEpoch;
  private long budgetBytes;
  private @Nullable Consumer<PollLogResponse> pollListener;
  private long lastGrantNanos;

  /** Creates the client of the sink task {@code sinkTaskId}. */
  public SinkTaskClient(
      ReaderContext context,
      SinkTaskId sinkTaskId,
      SharedPolls sharedPolls,
      JobSpec job,
      long lastUncheckedUpdateEpoch) {
    this.lastUncheckedUpdateEpoch = lastUncheckedUpdateEpoch;
    this.job = job;
    this.context = context;
    this.sinkTaskId = sinkTaskId;
    this.sharedPolls = sharedPolls;
    checkpoints = sharedPolls.checkpoints;
    stages = new StageTimer(context.loop()::getNanoTime);
  }

  public StageTimer getStages() {
    return stages;
  }

  /** Returns the checkpoints up to which this sink task and its predecessors may have read rows. */
  public ObservedCheckpoints getObservedCheckpoints() {
    return checkpoints;
  }

  /** Gives later sink tasks {@link ObservedCheckpoints} of their own, as the log lacks one. */
  public void discardObservedCheckpoints() {
    if (sharedPolls.checkpoints.equals(checkpoints)) {
      sharedPolls.checkpoints = new ObservedCheckpoints();
    }
  }

  /** Sets the size of historical reads under the job's ceiling; 0 stands for no ceiling. */
  public void setMaxHistoricalReadBytes(long byteCount) {
    maxHistoricalReadBytes = byteCount;
  }

  /** Lets later polls pass the order barriers before {@code epoch}, whose rows are not read. */
  public void setSkippedEpoch(long epoch) {
    skippedEpoch = epoch;
  }

  /** Returns the key of an encrypted log. It may read a file, so it is not for the loop. */
  public @Nullable BlockKey loadKey() {
    try {
      BlockKey loaded = key;
      if (loaded == null) {
        loaded = LogKeys.loadKey(job);
        key = loaded;
      }
      return loaded;
    } catch (KeyFileException failure) {
      throw SinkTaskFailure.createStopped(String.valueOf(failure.getMessage()));
    }
  }

  /** Returns whether the stream must stop if {@code epoch} ends within an update. */
  boolean needsUpdateCheck(long epoch) {
    return epoch <= lastUncheckedUpdateEpoch;
  }

  boolean needsBudget() {
    return maxHistoricalReadBytes > 0;
  }

  /** Returns the granted bytes that no stream of this sink task has spent. */
  long getBudgetBytes() {
    return budgetBytes;
  }

  void addBudget(long byteCount) {
    budgetBytes += byteCount;
    lastGrantNanos = context.loop().getNanoTime();
  }

  /** A negative {@code byteCount} is a refund. A negative balance is paid from the next grant. */
  void spendBudget(long byteCount) {
    budgetBytes -= byteCount;
  }

  void expireBudget() {
    if (context.loop().getNanoTime() - lastGrantNanos > BUDGET_EXPIRY_NANOS) {
      budgetBytes = Math.min(budgetBytes, 0);
    }
  }

  ReaderContext getContext() {
    return context;
  }

  LogId getLogId() {
    return LogId.parse(sinkTaskId.getLogId());
  }

  public String getSinkId() {
    return sinkTaskId.getSinkId();
  }

  /**
   * Passes each response to {@code listener}, before any of its epochs is read. A consumer has no
   * claim, so its polls also name the observed checkpoints.
   */
  public void setConsumerListener(Consumer<PollLogResponse> listener) {
    pollListener = listener;
  }

  /** Makes polls return without new epochs until {@link #findLastReadableEpoch} is known. */
  public void requestImmediateResponse() {
    needsFirstResponse = true;
  }

  /** Returns the job's checkpoint interval. */
  Duration getCheckpointInterval() {
    return Duration.ofMillis(job.getCheckpointIntervalMs());
  }

  CompletableFuture<PollLogResponse> pollLog(long afterEpoch) {
    return pollLog(afterEpoch, /* isDeferred= */ false);
  }

  /** {@code isDeferred} rules out a shared poll, whose response may be as old as the last one. */
  CompletableFuture<PollLogResponse> pollLog(long afterEpoch, boolean isDeferred) {
    if (!hasPolled) {
      hasPolled = true;
      context.discardCachedFrames(getLogId());
    }
    return (isHead(afterEpoch) && !isDeferred
            ? joinSharedPoll(afterEpoch)
            : sendOwnPoll(afterEpoch))
        .thenApply(
            response -> {
              response
                  .getBlobsList()
                  .forEach(
                      blob ->
                          context
                              .tailCache()
                              .recordLength(blob.getBlobId(), blob.getCommittedLength()));
              headEpoch = response.getHeadEpoch();
              if (response.hasHeadCheckpoint()) {
                checkpoints.recordCheckpoint(response.getHeadCheckpoint());
              }
              if (pollListener != null) {
                pollListener.accept(response);
              }
              recordBarriers(response.getOrderBarrierEpochsList());
              // An earlier release does not send last_readable_epoch.
              long locatedEpoch =
                  response.getThroughEpoch() > afterEpoch ? response.getThroughEpoch() : 0;
              if (response.getLastReadableEpoch() >= lastReadableEpoch) {
                minSequenceSum = response.getMinSequenceSum();
              }
              lastReadableEpoch =
                  Longs.max(lastReadableEpoch, response.getLastReadableEpoch(), locatedEpoch);
              firstTailEpoch = Math.max(firstTailEpoch, response.getFirstTailEpoch());
              firstCurrentEpoch = response.getFirstCurrentEpoch();

              lastPollNanos = context.loop().getNanoTime();
              return response;
            });
  }

  /** Responses may arrive out of order, and every change of the list adds a later barrier. */
  private void recordBarriers(List<Long> epochs) {
    if (!epochs.isEmpty()
        && (barrierEpochs.isEmpty()
            || epochs.get(epochs.size() - 1) > barrierEpochs.get(barrierEpochs.size() - 1))) {
      barrierEpochs = epochs;
    }
  }

  /** Returns the order barriers around every row that a poll has located. Thread-safe. */
  public List<Long> getBarrierEpochs() {
    return barrierEpochs;
  }

  /** Returns the granted bytes, which may be fewer than requested. */
  CompletableFuture<Long> acquireReadBudget(AcquireReadBudgetRequest.Builder request) {
    return context
        .sendRequest(Request.newBuilder().setAcquireReadBudget(request.setSinkTask(sinkTaskId)))
        .thenApply(response -> response.getAcquireReadBudget().getGrantedBytes());
  }

  /**
   * Returns the highest epoch that any poll has allowed the sink task to read, once there was a
   * poll.
   */
  public OptionalLong findLastReadableEpoch() {
    return lastReadableEpoch < 0 ? OptionalLong.empty() : OptionalLong.of(lastReadableEpoch);
  }

  /** Returns whether the last poll showed committed epochs behind an order barrier. */
  public boolean isHeldAtBarrier() {
    return lastReadableEpoch >= 0 && lastReadableEpoch < headEpoch;
  }

  /** Returns the sum of sequences that the sink's store must hold before the sink task commits. */
  public long getMinSequenceSum() {
    return minSequenceSum;
  }

  /** Returns whether the last poll showed no committed epoch after {@code epoch}. */
  boolean isHead(long epoch) {
    return epoch >= headEpoch;
  }

  /** Returns whether {@code epoch} had left the tail by the last poll. */
  public boolean isHistorical(long epoch) {
    return epoch < firstTailEpoch;
  }

  /** Returns whether {@code epoch} was so recent at the last poll that its reads never wait. */
  public boolean isCurrent(long epoch) {
    return epoch >= firstCurrentEpoch;
  }

  /** Returns the coordinator's limit on a read of several frames that starts in {@code epoch}. */
  long getMaxReadBytes(long epoch) {
    if (isHistorical(epoch) && needsBudget()) {
      return maxHistoricalReadBytes;
    }
    return isCurrent(epoch) ? Long.MAX_VALUE : MAX_CATCH_UP_READ_BYTES;
  }

  /** Returns whether the last poll is recent enough to classify a read as a tail read. */
  boolean isLastPollRecent() {
    return context.loop().getNanoTime() - lastPollNanos <= TAIL_VALIDITY_NANOS;
  }

  /**
   * A sink task that the response does not name may be fenced, as after a change of the schema, so
   * it asks by itself.
   */
  private CompletableFuture<PollLogResponse> joinSharedPoll(long afterEpoch) {
    return sharedPolls
        .headPolls
        .joinPoll(afterEpoch, this::sendSharedPoll)
        .thenCompose(
            response -> {
              if (response.getHeadEpoch() < afterEpoch
                  || response.getGenerationsByFirstVnodeOrDefault(sinkTaskId.getFirstVnode(), 0)
                      != sinkTaskId.getGeneration()) {
                return sendOwnPoll(afterEpoch);
              }
              if (pollListener == null) {
                sharedPolls.headPolls.sendNextPolls(response, this::sendSharedPoll);
              }
              return completedFuture(response);
            });
  }

  private CompletableFuture<PollLogResponse> sendOwnPoll(long afterEpoch) {
    return sendPoll(
        PollLogRequest.newBuilder()
            .setAfterEpoch(afterEpoch)
            .setImmediate(needsFirstResponse && lastReadableEpoch < 0));
  }

  private CompletableFuture<PollLogResponse> sendSharedPoll(long afterEpoch, boolean isAhead) {
    return sendPoll(
        PollLogRequest.newBuilder().setAfterEpoch(afterEpoch).setShared(true).setAhead(isAhead));
  }

  private CompletableFuture<PollLogResponse> sendPoll(PollLogRequest.Builder poll) {
    poll.setSinkTask(sinkTaskId).setSkippedEpoch(skippedEpoch).setReadsIndexPages(true);
    List<ObservedCheckpoint> observed =
        pollListener == null ? List.of() : checkpoints.listCheckpoints();
    return context
        .sendRequest(Request.newBuilder().setPollLog(poll.addAllObservedCheckpoints(observed)))
        .thenApply(
            response -> {
              checkpoints.confirmCheckpoints(observed);
              return response.getPollLog();
            });
  }
}
