package io.epochlog.coordinator.state.external;

import static io.epochlog.coordinator.state.Refusals.createError;
import static io.epochlog.coordinator.state.Refusals.require;
import static io.epochlog.rpc.KeyOrderChecks.hasMode;

import io.epochlog.coordinator.proto.AttemptRecord;
import io.epochlog.coordinator.proto.CommitSegments;
import io.epochlog.coordinator.state.ClusterState;
import io.epochlog.coordinator.state.LogState;
import io.epochlog.coordinator.state.OrderBarriers;
import io.epochlog.coordinator.state.PendingEpoch;
import io.epochlog.coordinator.state.SegmentValidator;
import io.epochlog.coordinator.state.StateMachineOnly;
import io.epochlog.coordinator.state.blob.BlobTable;
import io.epochlog.coordinator.state.sink.SinkState;
import io.epochlog.core.feature.FeatureLevel;
import io.epochlog.core.id.Epoch;
import io.epochlog.rpc.KeyOrderChecks;
import io.epochlog.rpc.proto.CheckpointId;
import io.epochlog.rpc.proto.CheckpointRecord;
import io.epochlog.rpc.proto.CheckpointSender;
import io.epochlog.rpc.proto.DescribeLogResponse;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.ExternalCheckpoint;
import io.epochlog.rpc.proto.OpenWriterRequest;
import io.epochlog.rpc.proto.ReportPhaseRequest;
import io.epochlog.rpc.proto.SegmentReport;
import io.epochlog.rpc.proto.SinkSpec;
import io.epochlog.rpc.proto.StagedCutMessage;
import io.epochlog.rpc.proto.VnodeRangeMessage;
import io.epochlog.rpc.proto.WriterId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.SequencedCollection;
import java.util.function.Predicate;

/**
 * The commands and queries of a log whose checkpoints belong to an outside engine. Each command
 * validates before it writes.
 *
 * <p>The log never aborts on its own. A prepared checkpoint stays until its chain commits that
 * epoch; see {@link CheckpointChains} and {@link AttemptReclaimer}.
 */
public final class ExternalLog {
  static final String RESTORE_ADVICE =
      "restore the newest checkpoint or savepoint, or submit a new job with new tables, because the sinks would get rows twice or miss some";

  private final LogState log;
  private final BlobTable blobs;
  private final AttemptTable attempts;
  private final CheckpointChains chains;
  private final AttemptReclaimer reclaimer;

  /** Whether the feature level allows to record key mappings and checkpoint locations. */
  private final boolean recordsEvidence;

  /** Whether the feature level allows to keep replaced checkpoints, and to end discarded ones. */
  private final boolean tracksCandidates;

  /** Whether the feature level tells a sink of mode increment at once of an unproven mapping. */
  private final boolean restartsIncrementSinks;

  /** Whether the feature level lets writers change their ranges without an order barrier. */
  private final boolean skipsNeedlessBarriers;

  /** Refuses a log that has a source. */
  public ExternalLog(LogState log, ClusterState state) {
    requireExternal(log);
    this.log = log;
    blobs = state.getBlobs();
    recordsEvidence = state.getFeatureLevel().isAtLeast(FeatureLevel.V0_4);
    tracksCandidates = state.getFeatureLevel().isAtLeast(FeatureLevel.V0_5);
    restartsIncrementSinks = state.getFeatureLevel().isAtLeast(FeatureLevel.V0_5);
    skipsNeedlessBarriers = state.getFeatureLevel().isAtLeast(FeatureLevel.V0_5);
    attempts = log.getAttempts();
    chains = log.getChains();
    reclaimer = new AttemptReclaimer(log, blobs);
  }

  /** Refuses a log that has a source. */
  public static void requireExternal(LogState log) {
    require(
        !log.getSpec().hasSource(),
        ErrorCode.FAILED_PRECONDITION,
        "job %s reads its own source; an outside writer needs a job with source type external",
        log.getSpec().getName());
  }

  /** Returns the log's identity, settings and last checkpoint, and the state of a run if any. */
  public DescribeLogResponse describeLog(long runId) {
    List<SinkSpec> sinks = log.getSinks().stream().map(SinkState::getSpec).toList();
    return DescribeLogResponse.newBuilder()
        .setLogId(log.getId().toString())
        .setJob(log.getSpec())
        .setHead(getHead())
        .setRequiresKeyOrder(!listSinksWithKeyOrder().isEmpty())
        .setRequiresFixedVnodes(findSinkWithFixedVnodes().isPresent())
        .setHasUnrecordedKeyMapping(chains.getKeyMappings().hasUnrecordedMapping())
        .addAllPendingLocations(chains.listPendingLocations(runId))
        .addAllPendingAttempts(reclaimer.listPendingAttempts())
        .setRequiresPairedUpdates(sinks.stream().anyMatch(sink -> hasMode(sink, "upsert")))
        .setRunEnded(chains.getRun(runId).getEnded())
        .setRunCommitted(chains.getRun(runId).getLastEpoch() > 0)
        .setMinContinuableEpoch(findMinContinuableEpoch(runId))
        .build();
  }

  /** Refuses a checkpoint unless it is the last one, or its commit is still possible. */
  public void verifyRestore(ExternalCheckpoint checkpoint) {
    CheckpointId head = getHead();
    long epoch = checkpoint.getId().getEpoch();
    require(
        epoch >= head.getEpoch(),
        ErrorCode.FAILED_PRECONDITION,
        "the restored state is at epoch %d, but job %s has already committed epoch %d; %s",
        epoch,
        log.getSpec().getName(),
        head.getEpoch(),
        RESTORE_ADVICE);
    if (!isCommitted(checkpoint)) {
      if (epoch == head.getEpoch() + 1) {
        checkPredecessor(checkpoint);
      }
      checkpoint.getSegmentsList().forEach(this::getStagingAttempt);
      checkNotDiscarded(checkpoint);
    }
    chains.checkChain(checkpoint, log.getSpec().getName());
    chains.checkNoStoredSuccessor(checkpoint.getSender(), epoch, log.getSpec().getName());
  }

  /** Precedes the proposal to prepare {@code checkpoint}, and so needs no feature level. */
  public void checkNewCheckpoint(ExternalCheckpoint checkpoint) {
    long epoch = checkpoint.getId().getEpoch();
    if (!checkpoint.getSender().getIsStored()) {
      LostCommandCheck.checkCheckpoint(log, checkpoint);
      if (!recordsEvidence
          && epoch > log.getCommittedEpoch().value()
          && hasOpenUpdate(checkpoint)) {
        OpenUpdateEpochs.requireNoUpsertSink(log, epoch);
      }
    }
  }

  /**
   * Follows the raise to feature level 0.4. Nothing has recorded the key mapping of earlier rows.
   */
  @StateMachineOnly
  public void exemptEarlierKeyMapping() {
    if (log.getWriters().getGeneration().value() > 0) {
      chains.getKeyMappings().markExempt();
    }
  }

  /**
   * Records that the engine is about to store a checkpoint, whose segments may still be in staging.
   */
  @StateMachineOnly
  public void prepareCheckpoint(ExternalCheckpoint checkpoint) {
    if (isCommitted(checkpoint) || checkpoint.getSegmentsCount() == 0) {
      if (checkpoint.getSender().getDiscardsPending()) {
        verifyRestore(checkpoint);
        discardNamedCheckpoints(checkpoint);
        chains.discardOtherChain(checkpoint);
        chains.discardLocations();
      }
      return;
    }
    if (checkpoint.getId().getEpoch() == log.getCommittedEpoch().value() + 1) {
      checkPredecessor(checkpoint);
    }
    List<Attempt> preparing = checkpoint.getSegmentsList().stream().map(this::getAttempt).toList();
    checkOwnership(checkpoint);
    CheckpointSender sender = checkpoint.getSender();
    boolean keepsCandidate = tracksCandidates && sender.getRunId() == 0;
    if (recordsEvidence) {
      prepareEvidence(checkpoint);
    }
    discardNamedCheckpoints(checkpoint);
    if (keepsCandidate) {
      preparing.forEach(attempt -> attempt.markPrepared(checkpoint.getId().getEpoch()));
    }
    chains.recordPrepared(checkpoint, recordsEvidence ? sender.getLocationsList() : List.of());
    if (!sender.getIsStored()) {
      reclaimer.discardAfterPrepare(preparing);
      if (keepsCandidate) {
        reclaimer.limitCandidates();
      }
    }
  }

  @StateMachineOnly
  public long openWriter(OpenWriterRequest request) {
    VnodeRangeMessage vnodes = request.getVnodes();
    require(
        vnodes.getStart() >= 0
            && vnodes.getStart() < vnodes.getEnd()
            && vnodes.getEnd() <= log.getSpec().getVnodeCount(),
        ErrorCode.INVALID_ARGUMENT,
        "a writer has vnodes [%d, %d); expected a range within %s that is not empty",
        vnodes.getStart(),
        vnodes.getEnd(),
        log.getAllVnodes());
    require(
        request.getEncryptsBlocks() == log.getSpec().hasEncryption(),
        ErrorCode.FAILED_PRECONDITION,
        "job %s is encrypted, so its writers need a client library of release 0.4.0 or later",
        log.getSpec().getName());
    for (Attempt attempt : attempts.listAttempts()) {
      if (attempt.getWriter().getWorker().equals(request.getWorker())) {
        return attempt.getNumber();
      }
    }
    // The writers' generation counts the attempts, and has no plan of its own.
    log.getWriters().endGeneration();
    long number = log.getWriters().getGeneration().value();
    List<Long> zeros = Collections.nCopies(vnodes.getEnd() - vnodes.getStart(), 0L);
    Attempt opened =
        attempts.addAttempt(
            AttemptRecord.newBuilder()
                .setWriter(
                    WriterId.newBuilder()
                        .setLogId(request.getLogId())
                        .setGeneration(number)
                        .setWorker(request.getWorker()))
                .setVnodes(vnodes)
                .addAllNextSequences(zeros)
                .addAllStoredBytes(zeros)
                .setPreparesCheckpoints(request.getPreparesCheckpoints())
                .setOwner(request.getPreparesCheckpoints() ? request.getOwner() : "")
                .build());
    reclaimer.discardAfterOpen(opened);
    return number;
  }

  @StateMachineOnly
  public void stageCut(ReportPhaseRequest report) {
    long number = report.getPhase().getGeneration();
    SegmentReport segment = report.getSegment();
    Attempt known = attempts.findAttempt(number);
    require(
        known == null || known.getWriter().getWorker().equals(report.getWorker()),
        ErrorCode.FENCED,
        "attempt %d does not belong to %s",
        number,
        report.getWorker().getNodeId());
    if (known != null && segment.getSegmentNumber() <= known.getLastStagedSegment()) {
      return;
    }
    Attempt attempt = attempts.getOpenAttempt(number);
    require(
        segment.getSegmentNumber() == attempt.getLastStagedSegment() + 1,
        ErrorCode.FAILED_PRECONDITION,
        "segment %d of attempt %d does not follow segment %d",
        segment.getSegmentNumber(),
        number,
        attempt.getLastStagedSegment());
    new SegmentValidator(log, blobs, report, attempt.getVnodes(), attempt::getNextSequence)
        .checkSegment();
    attempt.stageCut(segment);
    segment.getExtentsList().forEach(blobs::stageExtent);
    segment.getClosedBlobIdsList().forEach(blobs::closeBlob);
  }

  @StateMachineOnly
  public void closeWriter(WriterId writer) {
    Attempt attempt = attempts.findAttempt(writer.getGeneration());
    if (attempt != null && attempt.getWriter().equals(writer)) {
      attempt.markClosed();
      blobs.closeBlobs(log, attempt.getNumber());
      if (attempt.getLastStagedSegment() == 0) {
        attempts.removeAttempt(attempt);
        if (tracksCandidates) {
          chains.discardUnstaged(attempt);
        }
      }
    }
  }

  /** See {@link AttemptReclaimer#selectAttemptsToDiscard}. */
  public List<Attempt> selectAttemptsToDiscard(Attempt successor, Predicate<Attempt> isAbandoned) {
    return tracksCandidates ? reclaimer.selectAttemptsToDiscard(successor, isAbandoned) : List.of();
  }

  /** Has no effect if a checkpoint of {@code writer} was prepared since the proposal. */
  @StateMachineOnly
  public void discardAttempt(WriterId writer) {
    Attempt attempt = attempts.findAttempt(writer.getGeneration());
    if (attempt != null && attempt.getWriter().equals(writer) && reclaimer.isDiscardable(attempt)) {
      reclaimer.discardAttempt(attempt);
    }
  }

  @StateMachineOnly
  public void commitSegments(CommitSegments command) {
    ExternalCheckpoint checkpoint = command.getCheckpoint();
    if (checkpoint.getEndsRun() && chains.getRun(checkpoint.getRunId()).getEnded()) {
      discardRepeatedOutput(checkpoint);
      return;
    }
    if (isEvictedCommit(checkpoint) || isCommitted(checkpoint)) {
      return;
    }
    checkPredecessor(checkpoint);
    List<Attempt> committing =
        checkpoint.getSegmentsList().stream().map(this::getStagingAttempt).toList();
    SegmentCoverage.checkCoverage(log, checkpoint, committing);
    checkOwnership(checkpoint);

    if (recordsEvidence && checkpoint.getEndsRun()) {
      // A run without stored checkpoints has prepared none.
      checkKeyMapping(checkpoint);
      recordOpenUpdate(checkpoint, /* isStored= */ false);
    }
    chains.getOpenUpdates().recordCommit(log, checkpoint, committing);

    boolean mayMoveKeys =
        checkpoint.getMayMoveKeys()
            && !(skipsNeedlessBarriers && chains.getKeyMappings().isProvenAcrossRanges(checkpoint))
            && committing.stream().anyMatch(attempt -> attempt.getLastCommittedSegment() == 0);
    List<SegmentReport> segments = new ArrayList<>();
    for (int i = 0; i < committing.size(); i++) {
      segments.addAll(committing.get(i).takeSegments(checkpoint.getSegments(i).getSegmentNumber()));
    }
    boolean changesKeyMapping = recordsEvidence && commitKeyMapping(checkpoint, segments);
    if (changesKeyMapping || mayMoveKeys) {
      OrderBarriers.addExternalBarrier(log);
    }
    CheckpointRecord.Builder header =
        CheckpointRecord.newBuilder()
            .setEpoch(checkpoint.getId().getEpoch())
            .setDigest(checkpoint.getId().getDigest())
            .setGeneration(committing.stream().mapToLong(Attempt::getNumber).max().orElseThrow())
            .setDueAtMs(command.getReceivedAtMs())
            .setCompletedAtMs(command.getReceivedAtMs());
    new PendingEpoch(log, blobs, header, segments).commitEpoch(0, false);
    segments.forEach(segment -> segment.getExtentsList().forEach(blobs::releaseExtent));
    chains.recordCommit(checkpoint, countWrittenRows(committing));
    reclaimer.discardAfterCommit(committing);
  }

  /**
   * Refuses only a checkpoint that is not stored yet, because the rows of a stored one are saved.
   */
  private void prepareEvidence(ExternalCheckpoint checkpoint) {
    CheckpointSender sender = checkpoint.getSender();
    if (!sender.getIsStored()) {
      chains.checkNoStoredSuccessor(
          sender, checkpoint.getId().getEpoch() - 1, log.getSpec().getName());
      checkKeyMapping(checkpoint);
    }
    recordOpenUpdate(checkpoint, sender.getIsStored());
    if (sender.getDiscardsPending()) {
      chains.discardLocations();
    }
    chains.getKeyMappings().recordPrepared(checkpoint);
  }

  private void recordOpenUpdate(ExternalCheckpoint checkpoint, boolean isStored) {
    if (hasOpenUpdate(checkpoint)) {
      chains.getOpenUpdates().addEpoch(log, checkpoint.getId().getEpoch(), isStored);
    }
    if (OpenUpdateEpochs.hasCheckedUpdates(checkpoint)) {
      chains.getOpenUpdates().addCheckedEpoch(checkpoint.getId().getEpoch());
    }
  }

  private boolean hasOpenUpdate(ExternalCheckpoint checkpoint) {
    return checkpoint.getSegmentsList().stream()
        .anyMatch(
            cut -> cut.getLastOpenUpdateSegment() > getAttempt(cut).getLastCommittedSegment());
  }

  private void checkKeyMapping(ExternalCheckpoint checkpoint) {
    for (SinkState state : log.getSinks()) {
      chains.getKeyMappings().checkProvenCheckpoint(checkpoint, state.getSpec());
    }
    Optional<SinkSpec> sink = findSinkWithFixedVnodes();
    if (sink.isPresent() && chains.getKeyMappings().mayMoveKeys(checkpoint)) {
      throw createError(
          ErrorCode.FAILED_PRECONDITION,
          "sink %s of job %s is sharded or coordinated and needs each key in one vnode, but epoch %d may give a key another; %s",
          sink.orElseThrow().getName(),
          log.getSpec().getName(),
          checkpoint.getId().getEpoch(),
          chains.getKeyMappings().describeRemedy(checkpoint));
    }
  }

  /**
   * Makes the sinks check the key order while they may read an unproven epoch. Returns whether the
   * mapping changes.
   */
  private boolean commitKeyMapping(ExternalCheckpoint checkpoint, List<SegmentReport> segments) {
    List<SinkState> sinks = listSinksWithKeyOrder();
    KeyMappings mappings = chains.getKeyMappings();
    boolean hasRows =
        segments.stream()
            .flatMap(segment -> segment.getCounts().getRowCountsList().stream())
            .anyMatch(rowCount -> rowCount > 0);
    boolean changesMapping = mappings.recordCommit(checkpoint, hasRows, !sinks.isEmpty());
    boolean wasUnproven = log.getSpec().getHasUnprovenKeyMapping();
    boolean isUnproven =
        mappings.getLastUnprovenEpoch() == checkpoint.getId().getEpoch()
            || (wasUnproven
                && mappings.getLastUnprovenEpoch()
                    > log.getReleasedEpoch(log.getAllVnodes()).value());
    if (isUnproven != wasUnproven) {
      log.setSpec(log.getSpec().toBuilder().setHasUnprovenKeyMapping(isUnproven).build());
      sinks.forEach(sink -> sink.getReaders().endGeneration());
      log.getSinks().stream()
          .filter(
              sink ->
                  restartsIncrementSinks
                      && !sinks.contains(sink)
                      && KeyOrderChecks.hasMode(sink.getSpec(), "increment"))
          .forEach(sink -> sink.getReaders().endGeneration());
    }
    return changesMapping;
  }

  private List<SinkState> listSinksWithKeyOrder() {
    return log.getSinks().stream().filter(sink -> hasKeyOrderRequirement(sink.getSpec())).toList();
  }

  private Optional<SinkSpec> findSinkWithFixedVnodes() {
    return log.getSinks().stream()
        .map(SinkState::getSpec)
        .filter(KeyOrderChecks::requiresFixedVnodes)
        .findFirst();
  }

  private void checkOwnership(ExternalCheckpoint checkpoint) {
    require(
        !chains.getRun(checkpoint.getRunId()).getEnded(),
        ErrorCode.FAILED_PRECONDITION,
        "this run has committed its output to job %s and has then failed over, so its rows would be doubled; write any new input with another submission",
        log.getSpec().getName());
    chains.checkChain(checkpoint, log.getSpec().getName());
    chains.checkNotReplaced(checkpoint, log.getSpec().getName());
    checkNotDiscarded(checkpoint);
  }

  private void discardNamedCheckpoints(ExternalCheckpoint start) {
    if (tracksCandidates) {
      reclaimer.discardCheckpoints(
          start.getSender().getDiscardedAttemptsList(), start.getId().getEpoch());
    }
  }

  private void checkNotDiscarded(ExternalCheckpoint checkpoint) {
    long epoch = checkpoint.getId().getEpoch();
    require(
        checkpoint.getSegmentsList().stream()
            .noneMatch(segment -> getAttempt(segment).isEpochDiscarded(epoch)),
        ErrorCode.FAILED_PRECONDITION,
        "the checkpoint for epoch %d of job %s was given up by discardPendingCheckpoint; %s",
        epoch,
        log.getSpec().getName(),
        RESTORE_ADVICE);
  }

  /**
   * A failover has repeated the writers of a run whose whole output is committed. If a drain had
   * ended its input, it has since written new rows too, whose commit must not succeed in silence.
   */
  private void discardRepeatedOutput(ExternalCheckpoint checkpoint) {
    List<Attempt> repeated = new ArrayList<>();
    for (StagedCutMessage segment : checkpoint.getSegmentsList()) {
      Attempt attempt = attempts.findAttempt(segment.getWriter().getGeneration());
      if (attempt != null && attempt.getWriter().equals(segment.getWriter())) {
        repeated.add(attempt);
      }
    }
    long committedRowCount = chains.getRun(checkpoint.getRunId()).getRowCount();
    require(
        repeated.size() < checkpoint.getSegmentsCount()
            || countWrittenRows(repeated) == committedRowCount,
        ErrorCode.FAILED_PRECONDITION,
        "this run has committed its output to job %s, with %d rows, and has written %d after a failover; those are not committed, so write any new input with another submission",
        log.getSpec().getName(),
        committedRowCount,
        countWrittenRows(repeated));
    repeated.stream()
        .distinct()
        .filter(attempt -> attempt.getLastCommittedSegment() == 0)
        .forEach(reclaimer::discardAttempt);
  }

  private static long countWrittenRows(List<Attempt> writers) {
    return writers.stream().mapToLong(Attempt::getWrittenRows).sum();
  }

  /** A restore repeats every commit of its checkpoint, which may be more than the history holds. */
  private boolean isEvictedCommit(ExternalCheckpoint checkpoint) {
    long epoch = checkpoint.getId().getEpoch();
    return checkpoint.getSender().getIsStored()
        && epoch > 0
        && epoch <= chains.getRun(checkpoint.getRunId()).getLastEpoch()
        && log.getHistory().isEvictedAfter(new Epoch(epoch - 1));
  }

  /** Empty epochs are no evidence while another run may have stored a checkpoint with rows. */
  private long findMinContinuableEpoch(long runId) {
    return Math.min(
        chains.findLastChainEpoch(runId),
        runId == 0 || chains.hasPreparedOfOtherRun(runId)
            ? log.getCommittedEpoch().value()
            : log.getHistory().findLastEpochWithRows(log.getCommittedEpoch()));
  }

  /** A sink that release 0.1.0 stored has no list of requirements. */
  private static boolean hasKeyOrderRequirement(SinkSpec sink) {
    return sink.getInputRequirementsCount() > 0
        ? sink.getInputRequirementsList().contains("KEY_ORDER")
        : hasMode(sink, "upsert") || (hasMode(sink, "increment") && sink.getShardCount() > 1);
  }

  private CheckpointId getHead() {
    SequencedCollection<CheckpointRecord> history = log.getHistory().getRecordsAfter(new Epoch(0));
    return history.isEmpty()
        ? CheckpointId.getDefaultInstance()
        : CheckpointId.newBuilder()
            .setEpoch(history.getLast().getEpoch())
            .setDigest(history.getLast().getDigest())
            .build();
  }

  /** Refuses a checkpoint whose epoch went to another, so that no commit is skipped in silence. */
  private boolean isCommitted(ExternalCheckpoint checkpoint) {
    long epoch = checkpoint.getId().getEpoch();
    if (epoch > log.getCommittedEpoch().value()) {
      return false;
    }
    if (epoch > 0) {
      CheckpointRecord stored = log.getHistory().getRecordsAfter(new Epoch(epoch - 1)).getFirst();
      require(
          stored.getEpoch() == epoch && stored.getDigest() == checkpoint.getId().getDigest(),
          ErrorCode.FAILED_PRECONDITION,
          "the checkpoint for epoch %d is not in the history of job %s, which is at epoch %s; %s",
          epoch,
          log.getSpec().getName(),
          log.getCommittedEpoch(),
          RESTORE_ADVICE);
    }
    return true;
  }

  private void checkPredecessor(ExternalCheckpoint checkpoint) {
    CheckpointId head = getHead();
    long epoch = checkpoint.getId().getEpoch();
    require(
        epoch == head.getEpoch() + 1,
        ErrorCode.FAILED_PRECONDITION,
        "epoch %d cannot be committed, because job %s is at epoch %d; commit the earlier checkpoints first",
        epoch,
        log.getSpec().getName(),
        head.getEpoch());
    require(
        checkpoint.getPreviousDigest() == head.getDigest(),
        ErrorCode.FAILED_PRECONDITION,
        "the checkpoint for epoch %d follows another checkpoint than epoch %d of job %s; %s",
        epoch,
        head.getEpoch(),
        log.getSpec().getName(),
        RESTORE_ADVICE);
  }

  private Attempt getAttempt(StagedCutMessage segment) {
    long number = segment.getWriter().getGeneration();
    Attempt attempt = attempts.findAttempt(number);
    if (attempt == null) {
      throw createError(
          ErrorCode.FAILED_PRECONDITION,
          "the segments of writer attempt %d were discarded, because later writers of job %s have replaced it or its checkpoint was given up; %s",
          number,
          log.getSpec().getName(),
          RESTORE_ADVICE);
    }
    return attempt;
  }

  private Attempt getStagingAttempt(StagedCutMessage segment) {
    Attempt attempt = getAttempt(segment);
    long firstSegment = Math.max(1, attempt.getLastCommittedSegment());
    require(
        segment.getSegmentNumber() >= firstSegment
            && segment.getSegmentNumber() <= attempt.getLastStagedSegment(),
        ErrorCode.FAILED_PRECONDITION,
        "the checkpoint names segment %d of writer attempt %d; expected segment %d to %d",
        segment.getSegmentNumber(),
        attempt.getNumber(),
        firstSegment,
        attempt.getLastStagedSegment());
    return attempt;
  }
}
