package io.epochlog.coordinator.state;

import static io.epochlog.coordinator.state.Refusals.createError;
import static io.epochlog.coordinator.state.Refusals.require;

import io.epochlog.coordinator.phase.PhasePlan;
import io.epochlog.coordinator.phase.PhaseTracker;
import io.epochlog.coordinator.proto.AttemptRecord;
import io.epochlog.coordinator.proto.CommitCuts;
import io.epochlog.coordinator.proto.Plan;
import io.epochlog.core.id.Epoch;
import io.epochlog.rpc.VnodeRanges;
import io.epochlog.rpc.proto.Actor;
import io.epochlog.rpc.proto.CheckpointId;
import io.epochlog.rpc.proto.CheckpointRecord;
import io.epochlog.rpc.proto.CutReport;
import io.epochlog.rpc.proto.DescribeLogResponse;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.ExternalCheckpoint;
import io.epochlog.rpc.proto.OpenWriterRequest;
import io.epochlog.rpc.proto.PhaseId;
import io.epochlog.rpc.proto.PhaseKind;
import io.epochlog.rpc.proto.ReportPhaseRequest;
import io.epochlog.rpc.proto.SinkSpec;
import io.epochlog.rpc.proto.StagedCutMessage;
import io.epochlog.rpc.proto.VnodeRangeMessage;
import io.epochlog.rpc.proto.WriterId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.SequencedCollection;
import java.util.Set;

/**
 * The commands and queries of a log whose checkpoints belong to an outside engine. Each command
 * validates before it writes.
 *
 * <p>The log never aborts on its own. A staged cut stays until it is committed, or until a later
 * attempt for one of its vnodes commits without it.
 */
public final class ExternalLog {
  private static final String RESTORE_ADVICE =
      "restore the newest checkpoint or savepoint, or submit a new job with new tables, because the sinks would get rows twice or miss some";

  private final LogState log;
  private final BlobTable blobs;
  private final AttemptTable attempts;

  /** Refuses a log that has a source. */
  public ExternalLog(LogState log, BlobTable blobs) {
    require(
        !log.getSpec().hasSource(),
        ErrorCode.FAILED_PRECONDITION,
        "job %s reads its own source; an outside writer needs a job with source type external",
        log.getSpec().getName());
    this.log = log;
    this.blobs = blobs;
    attempts = log.getAttempts();
  }

  /** Returns the log's identity, settings and last checkpoint. */
  public DescribeLogResponse describeLog() {
    List<SinkSpec> sinks = log.getSinks().stream().map(SinkState::getSpec).toList();
    return DescribeLogResponse.newBuilder()
        .setLogId(log.getId().toString())
        .setJob(log.getSpec())
        .setHead(getHead())
        .setRequiresKeyOrder(sinks.stream().anyMatch(ExternalLog::hasKeyOrderRequirement))
        .setRequiresPairedUpdates(sinks.stream().anyMatch(sink -> hasMode(sink, "upsert")))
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
      checkpoint.getCutsList().forEach(this::getStagingAttempt);
    }
  }

  long openWriter(OpenWriterRequest request) {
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
    for (Attempt attempt : attempts.listAttempts()) {
      if (attempt.getWriter().getWorker().equals(request.getWorker())) {
        return attempt.getNumber();
      }
    }
    // The writers' generation counts the attempts, and has no plan of its own.
    log.getWriters().endGeneration();
    long number = log.getWriters().getGeneration().value();
    List<Long> zeros = Collections.nCopies(vnodes.getEnd() - vnodes.getStart(), 0L);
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
            .build());
    return number;
  }

  void stageCut(ReportPhaseRequest report) {
    long number = report.getPhase().getGeneration();
    CutReport cut = report.getCut();
    Attempt known = attempts.findAttempt(number);
    require(
        known == null || known.getWriter().getWorker().equals(report.getWorker()),
        ErrorCode.FENCED,
        "attempt %d does not belong to %s",
        number,
        report.getWorker().getNodeId());
    if (known != null && cut.getCutNumber() <= known.getLastStagedCut()) {
      return;
    }
    Attempt attempt = attempts.getOpenAttempt(number);
    require(
        cut.getCutNumber() == attempt.getLastStagedCut() + 1,
        ErrorCode.FAILED_PRECONDITION,
        "cut %d of attempt %d does not follow cut %d",
        cut.getCutNumber(),
        number,
        attempt.getLastStagedCut());
    new CutValidator(log, blobs, report, attempt.getVnodes(), attempt::getNextSequence).checkCut();
    attempt.stageCut(cut);
    cut.getExtentsList().forEach(blobs::stageExtent);
    cut.getClosedBlobIdsList().forEach(blobs::closeBlob);
  }

  void closeWriter(WriterId writer) {
    Attempt attempt = attempts.findAttempt(writer.getGeneration());
    if (attempt != null && attempt.getWriter().equals(writer)) {
      attempt.markClosed();
      blobs.closeBlobs(log, attempt.getNumber());
      if (attempt.getLastStagedCut() == 0) {
        attempts.removeAttempt(attempt);
      }
    }
  }

  void commitCuts(CommitCuts command) {
    ExternalCheckpoint checkpoint = command.getCheckpoint();
    if (isCommitted(checkpoint)) {
      return;
    }
    checkPredecessor(checkpoint);
    List<Attempt> committing =
        checkpoint.getCutsList().stream().map(this::getStagingAttempt).toList();
    checkCoverage(checkpoint, committing);

    CheckpointRecord.Builder header =
        CheckpointRecord.newBuilder()
            .setEpoch(checkpoint.getId().getEpoch())
            .setDigest(checkpoint.getId().getDigest())
            .setGeneration(committing.stream().mapToLong(Attempt::getNumber).max().orElseThrow())
            .setDueAtMs(command.getReceivedAtMs())
            .setCompletedAtMs(command.getReceivedAtMs());
    List<CutReport> cuts = new ArrayList<>();
    for (int i = 0; i < committing.size(); i++) {
      cuts.addAll(committing.get(i).takeCuts(checkpoint.getCuts(i).getCutNumber()));
    }
    new PendingEpoch(log, blobs, header, cuts).commitEpoch(0, false);
    cuts.forEach(cut -> cut.getExtentsList().forEach(blobs::releaseExtent));
    discardSupersededAttempts(committing);
  }

  /** A sink that release 0.1.0 stored has no list of requirements. */
  private static boolean hasKeyOrderRequirement(SinkSpec sink) {
    return sink.getInputRequirementsCount() > 0
        ? sink.getInputRequirementsList().contains("KEY_ORDER")
        : hasMode(sink, "upsert") || (hasMode(sink, "increment") && sink.getShardCount() > 1);
  }

  private static boolean hasMode(SinkSpec sink, String mode) {
    return sink.getConnector().getOptionsList().stream()
        .filter(option -> option.getKey().equals("mode"))
        .flatMap(option -> option.getValuesList().stream())
        .anyMatch(value -> value.strip().equalsIgnoreCase(mode));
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

  private Attempt getStagingAttempt(StagedCutMessage cut) {
    long number = cut.getWriter().getGeneration();
    Attempt attempt = attempts.findAttempt(number);
    if (attempt == null) {
      throw createError(
          ErrorCode.FAILED_PRECONDITION,
          "the cuts of writer attempt %d were discarded when job %s committed a later attempt; %s",
          number,
          log.getSpec().getName(),
          RESTORE_ADVICE);
    }
    long firstCut = Math.max(1, attempt.getLastCommittedCut());
    require(
        cut.getCutNumber() >= firstCut && cut.getCutNumber() <= attempt.getLastStagedCut(),
        ErrorCode.FAILED_PRECONDITION,
        "the checkpoint names cut %d of writer attempt %d; expected cut %d to %d",
        cut.getCutNumber(),
        number,
        firstCut,
        attempt.getLastStagedCut());
    return attempt;
  }

  /** The plan comes from the stored attempts, and the reports from the engine's checkpoint. */
  private void checkCoverage(ExternalCheckpoint checkpoint, List<Attempt> committing) {
    Plan.Builder plan = Plan.newBuilder();
    for (int i = 0; i < committing.size(); i++) {
      Attempt attempt = committing.get(i);
      plan.addGroupsBuilder()
          .setWorker(attempt.getWriter().getWorker())
          .addActorsBuilder()
          .setActorId(i)
          .setVnodes(VnodeRanges.toMessage(attempt.getVnodes()));
    }
    PhaseId.Builder phase =
        PhaseId.newBuilder()
            .setLogId(log.getId().toString())
            .setKind(PhaseKind.CHECKPOINT)
            .setEpoch(checkpoint.getId().getEpoch());
    PhaseTracker tracker;
    try {
      tracker =
          new PhaseTracker(
              phase.build(), new PhasePlan(plan.build(), log.getSpec().getVnodeCount()));
    } catch (IllegalArgumentException invalid) {
      throw createError(
          ErrorCode.INVALID_ARGUMENT,
          "epoch %d needs exactly one cut for each vnode: %s",
          phase.getEpoch(),
          String.valueOf(invalid.getMessage()));
    }
    for (int i = 0; i < committing.size(); i++) {
      StagedCutMessage cut = checkpoint.getCuts(i);
      tracker.recordReport(
          ReportPhaseRequest.newBuilder()
              .setPhase(phase.setLogId(cut.getWriter().getLogId()))
              .setWorker(cut.getWriter().getWorker())
              .addActors(Actor.newBuilder().setActorId(i).setVnodes(cut.getVnodes()))
              .build());
    }
    require(
        tracker.isComplete(),
        ErrorCode.INVALID_ARGUMENT,
        "cuts %s of epoch %d do not match the writers that staged them",
        tracker.getMissingActors().keySet(),
        phase.getEpoch());
  }

  /** An attempt that opened after those of the commit may belong to the engine's next run. */
  private void discardSupersededAttempts(List<Attempt> committing) {
    Set<Attempt> kept = new HashSet<>(committing);
    for (Attempt attempt : attempts.listAttempts()) {
      if (!kept.contains(attempt)
          && committing.stream()
              .anyMatch(
                  later ->
                      later.getNumber() > attempt.getNumber()
                          && later.getVnodes().overlaps(attempt.getVnodes()))) {
        attempt
            .takeCuts(Long.MAX_VALUE)
            .forEach(cut -> cut.getExtentsList().forEach(blobs::releaseExtent));
        blobs.closeBlobs(log, attempt.getNumber());
        attempts.removeAttempt(attempt);
      }
    }
  }
}
