package io.epochlog.coordinator.read;

import static io.epochlog.coordinator.state.Refusals.createError;

import com.google.common.collect.Lists;
import io.epochlog.coordinator.blobs.BlobNodeRegistry;
import io.epochlog.coordinator.plan.PlannedSinkTask;
import io.epochlog.coordinator.proto.BlobRecord;
import io.epochlog.coordinator.state.CheckpointHistory;
import io.epochlog.coordinator.state.LogState;
import io.epochlog.coordinator.state.OrderBarriers;
import io.epochlog.coordinator.state.blob.LogBlobs;
import io.epochlog.coordinator.state.sink.SinkState;
import io.epochlog.coordinator.term.LongPolls;
import io.epochlog.coordinator.term.Term;
import io.epochlog.coordinator.write.checkpoint.BarrierSchedule;
import io.epochlog.core.id.Epoch;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.rpc.proto.BlobLocation;
import io.epochlog.rpc.proto.CheckpointRecord;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.ObservedCheckpoint;
import io.epochlog.rpc.proto.PollLogRequest;
import io.epochlog.rpc.proto.PollLogResponse;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Tells sink tasks where the committed rows of one log are. It never mentions an open epoch. */
public final class LogLocator {
  private static final int BLOBS_PER_LISTING = 1000;

  /** A reply covers at most this many epochs past the end of its first blob. */
  private static final int EPOCHS_PER_REPLY = 64;

  /** The newest part of the tail, 2 s by default, is read without any wait. */
  private static final int CURRENT_WINDOWS_PER_TAIL = 5;

  private final Term term;
  private final LogState log;
  private final BlobNodeRegistry blobNodes;
  private final LongPolls polls;

  private record LocatedBlob(BlobRecord blob, BlobLocation location) {}

  /** The last epoch's blobs until the next tick, because the polls of several workers name each. */
  private final Map<Long, LocatedBlob> headBlobsById = new HashMap<>();

  private long announcementCount;
  private long firstTailEpoch;
  private long firstCurrentEpoch;

  /** Creates the locator of {@code log}. */
  public LogLocator(Term term, LogState log, BlobNodeRegistry blobNodes) {
    this.term = term;
    this.log = log;
    this.blobNodes = blobNodes;
    polls =
        new LongPolls(
            term.getLoop(),
            () ->
                term.getOptions()
                    .pollTimeouts()
                    .getLogTimeout(term.getActorCounts().sinkTaskCount()));
    advanceState();
  }

  /** Moves the start of the tail and answers polls that have timed out. */
  public void advanceState() {
    headBlobsById.clear();
    Duration tailWindow = term.getOptions().tailWindow();
    firstTailEpoch = findFirstEpochWithin(tailWindow);
    firstCurrentEpoch = findFirstEpochWithin(tailWindow.dividedBy(CURRENT_WINDOWS_PER_TAIL));
    releaseExpiredPolls();
  }

  public void releaseExpiredPolls() {
    polls.releaseExpired();
  }

  private long findFirstEpochWithin(Duration maxAge) {
    long nowMillis = term.getLoop().getWallTimeMillis();
    long first = log.getCommittedEpoch().value() + 1;
    for (CheckpointRecord checkpoint :
        log.getHistory().getRecordsAfter(new Epoch(firstTailEpoch - 1)).reversed()) {
      // A time far in the future is from another clock, and says nothing about the age.
      if (checkpoint.hasCompletedAtMs()
          && Math.abs(nowMillis - checkpoint.getCompletedAtMs()) > maxAge.toMillis()) {
        break;
      }
      first = checkpoint.getEpoch();
    }
    return first;
  }

  static int countSinkTasks(LogState log) {
    return log.getSinks().stream()
        .mapToInt(sink -> sink.getReaders().getPlan().getGroupsCount())
        .sum();
  }

  /** Wakes the sink tasks that wait for a new epoch. */
  public void announceCheckpoint() {
    announcementCount++;
    polls.releaseUpdated();
  }

  /** Fails the waiting polls. */
  public void stop() {
    polls.failAll();
  }

  /** Answers the poll of a sink task of {@code sink}. */
  public CompletableFuture<PollLogResponse> pollLog(PollLogRequest poll, ReaderController sink) {
    sink.checkPosition(poll);
    requireCheckpoints(poll.getObservedCheckpointsList());
    // The sink and the sink task are checked again at the answer, since a removal or a schema
    // change may
    // have fenced them meanwhile.
    boolean isReadable = getLastReadableEpoch(getSink(poll), poll) > poll.getAfterEpoch();
    long arrivalCount = announcementCount;
    return polls.answerPoll(
        () ->
            isReadable
                || poll.getImmediate()
                || (announcementCount > arrivalCount
                    && (!poll.getAhead()
                        || log.getCommittedEpoch().value() > poll.getAfterEpoch())),
        () -> {
          SinkState state = getSink(poll);
          List<PlannedSinkTask> sinkTasks = sink.listPollingSinkTasks(poll);
          long lastReadableEpoch = getLastReadableEpoch(state, poll);
          PollLogResponse.Builder response =
              locateBlobs(
                      Lists.transform(sinkTasks, PlannedSinkTask::vnodes),
                      new Epoch(poll.getAfterEpoch()),
                      Math.max(poll.getAfterEpoch(), lastReadableEpoch))
                  .setLastReadableEpoch(lastReadableEpoch)
                  .setAcceptsPollsAhead(BarrierSchedule.plansAhead(term, log))
                  .addAllOrderBarrierEpochs(OrderBarriers.listBarriers(log))
                  .setMinSequenceSum(OrderBarriers.computeMinSequenceSum(log, state));
          checkIndexPages(response, poll.getReadsIndexPages());
          sinkTasks.forEach(
              sinkTask ->
                  response.putGenerationsByFirstVnode(
                      sinkTask.vnodes().start(), sinkTask.generation()));
          if (state.getSpec().getConsumer()) {
            addFingerprints(new Epoch(poll.getAfterEpoch()), response);
          }
          findHeadCheckpoint().ifPresent(response::setHeadCheckpoint);
          return response.build();
        });
  }

  private void addFingerprints(Epoch after, PollLogResponse.Builder response) {
    for (CheckpointRecord checkpoint : log.getHistory().getRecordsAfter(after)) {
      if (checkpoint.getEpoch() > response.getThroughEpoch()) {
        return;
      }
      response.putFingerprintsByEpoch(
          checkpoint.getEpoch(), CheckpointHistory.computeFingerprint(checkpoint));
    }
  }

  /** Fences a consumer's reader that has outlived a restore of the whole cluster. */
  void requireCheckpoints(List<ObservedCheckpoint> observed) {
    if (observed.stream().anyMatch(this::lacksCheckpoint)) {
      throw createError(
          ErrorCode.FENCED,
          "job %s lacks a checkpoint that the reader has seen",
          log.getSpec().getName());
    }
  }

  /** Returns whether an earlier leader has shown {@code checkpoint}, and the log lacks it. */
  boolean lacksCheckpoint(ObservedCheckpoint checkpoint) {
    return checkpoint.getTermId() != term.getFirstAssignmentVersion()
        && log.getHistory().lacksCheckpoint(checkpoint.getEpoch(), checkpoint.getFingerprint());
  }

  Optional<ObservedCheckpoint> findHeadCheckpoint() {
    return log.getHistory().findLastRecord().map(this::identifyCheckpoint);
  }

  private ObservedCheckpoint identifyCheckpoint(CheckpointRecord checkpoint) {
    return ObservedCheckpoint.newBuilder()
        .setEpoch(checkpoint.getEpoch())
        .setFingerprint(CheckpointHistory.computeFingerprint(checkpoint))
        .setTermId(term.getFirstAssignmentVersion())
        .build();
  }

  private long getLastReadableEpoch(SinkState sink, PollLogRequest poll) {
    return Math.max(
        OrderBarriers.getLastReadableEpoch(log, sink),
        Math.min(poll.getSkippedEpoch(), log.getCommittedEpoch().value()));
  }

  private SinkState getSink(PollLogRequest poll) {
    SinkState sink = log.findSink(poll.getSinkTask().getSinkId());
    if (sink == null) {
      throw createError(ErrorCode.FENCED, "sink %s was removed", poll.getSinkTask().getSinkId());
    }
    return sink;
  }

  /**
   * Returns the first blobs with committed rows of {@code vnodes} in epochs above {@code after}.
   */
  public PollLogResponse locateBlobs(VnodeRange vnodes, Epoch after, boolean readsIndexPages) {
    PollLogResponse.Builder response = locateBlobs(List.of(vnodes), after, Long.MAX_VALUE);
    checkIndexPages(response, readsIndexPages);
    return response.build();
  }

  /** A client of release 0.5.0 would skip the rows of all pages but the last. */
  private void checkIndexPages(PollLogResponse.Builder response, boolean readsIndexPages) {
    if (!readsIndexPages
        && response.getBlobsList().stream()
            .anyMatch(blob -> blob.getLastIndex().getHasEarlierPages())) {
      throw createError(
          ErrorCode.FAILED_PRECONDITION,
          "the backlog of job %s has blobs with index pages, which this client cannot read; upgrade it to 0.6.0 or later",
          log.getSpec().getName());
    }
  }

  private PollLogResponse.Builder locateBlobs(
      List<VnodeRange> ranges, Epoch after, long lastReadableEpoch) {
    LogBlobs blobs = term.getState().getBlobs().getLogBlobs(log);
    long head = log.getCommittedEpoch().value();
    long last = Math.min(head, lastReadableEpoch);
    long through =
        blobs
            .findFirstBlobAfter(after)
            .map(first -> Math.min(last, first.getLastEpoch() + EPOCHS_PER_REPLY))
            .orElse(last);
    PollLogResponse.Builder response =
        PollLogResponse.newBuilder()
            .setHeadEpoch(head)
            .setThroughEpoch(through)
            .setFirstTailEpoch(firstTailEpoch)
            .setFirstCurrentEpoch(firstCurrentEpoch);
    for (BlobRecord blob : blobs.findBlobs(ranges, after, new Epoch(through))) {
      response.addBlobs(blob.getLastEpoch() == head ? findLocation(blob) : createLocation(blob));
    }
    return response;
  }

  /**
   * Returns the first blobs with committed or staged rows whose id is above {@code afterBlobId}.
   */
  public PollLogResponse listBlobs(long afterBlobId) {
    String logId = log.getId().toString();
    PollLogResponse.Builder response = PollLogResponse.newBuilder();
    term.getState().getBlobs().getBlobsAfter(afterBlobId).stream()
        .filter(blob -> blob.getLogId().equals(logId) && blob.getCommittedLength() > 0)
        .limit(BLOBS_PER_LISTING)
        .forEach(blob -> response.addBlobs(createLocation(blob)));
    return response.build();
  }

  @SuppressWarnings("ReferenceEquality") // Each change of a blob replaces its record.
  private BlobLocation findLocation(BlobRecord blob) {
    return headBlobsById
        .compute(
            blob.getBlobId(),
            (_, known) ->
                known != null && known.blob() == blob
                    ? known
                    : new LocatedBlob(blob, createLocation(blob)))
        .location();
  }

  private BlobLocation createLocation(BlobRecord blob) {
    BlobLocation.Builder location =
        BlobLocation.newBuilder()
            .setBlobId(blob.getBlobId())
            .addAllReplicas(blobNodes.getReplicas(blob))
            .setGeneration(blob.getGeneration())
            .setVnodes(blob.getVnodes())
            .setCommittedLength(blob.getCommittedLength())
            .addAllSegmentRuns(blob.getSegmentRunsList());
    return (blob.hasLastIndex() ? location.setLastIndex(blob.getLastIndex()) : location).build();
  }
}
