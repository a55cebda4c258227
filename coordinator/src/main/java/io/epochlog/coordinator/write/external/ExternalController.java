package io.epochlog.coordinator.write.external;

import static io.epochlog.coordinator.state.Refusals.require;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Comparators;
import io.epochlog.coordinator.blobs.BlobNodeRegistry;
import io.epochlog.coordinator.blobs.BlobService;
import io.epochlog.coordinator.blobs.ExtentVerifier;
import io.epochlog.coordinator.proto.Command;
import io.epochlog.coordinator.proto.CommandResult;
import io.epochlog.coordinator.proto.CommitSegments;
import io.epochlog.coordinator.proto.OpenWriter;
import io.epochlog.coordinator.proto.ReplicaSet;
import io.epochlog.coordinator.state.LogState;
import io.epochlog.coordinator.state.external.Attempt;
import io.epochlog.coordinator.state.external.ExternalLog;
import io.epochlog.coordinator.term.CommandQueue;
import io.epochlog.coordinator.term.PollTimeouts;
import io.epochlog.coordinator.term.Term;
import io.epochlog.coordinator.write.WriteProtocol;
import io.epochlog.coordinator.write.WriterOwners;
import io.epochlog.coordinator.write.WriterPolls;
import io.epochlog.coordinator.write.WriterSession;
import io.epochlog.core.id.Epoch;
import io.epochlog.core.id.Generation;
import io.epochlog.rpc.VnodeRanges;
import io.epochlog.rpc.proto.BlobConstraint;
import io.epochlog.rpc.proto.CheckpointRecord;
import io.epochlog.rpc.proto.Empty;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.ExternalCheckpoint;
import io.epochlog.rpc.proto.JobStatus;
import io.epochlog.rpc.proto.OpenWriterRequest;
import io.epochlog.rpc.proto.OpenWriterResponse;
import io.epochlog.rpc.proto.PollWriterRequest;
import io.epochlog.rpc.proto.PollWriterResponse;
import io.epochlog.rpc.proto.ReportPhaseRequest;
import io.epochlog.rpc.proto.VnodeRangeMessage;
import io.epochlog.rpc.proto.WriterId;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedCollection;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Serves the writers of an outside engine for one log. All that matters for safety is replicated,
 * so these writers go on under a new leader.
 */
public final class ExternalController implements WriteProtocol {
  /** A writer is closed after this many phase timeouts without a poll, which is 30 s by default. */
  private static final int SILENCE_TIMEOUT_FACTOR = 3;

  /** Each caller waits for its own command, so no command depends on another that is in flight. */
  private static final int MAX_IN_FLIGHT_ENTRIES = 4;

  /** For the open attempts of a log, and for all if its writers do not prepare checkpoints. */
  private static final long MAX_ATTEMPT_HEAP_BYTES = 64L << 20;

  /** Lets an application create the checkpoint of a writer that it has just closed. */
  private static final Duration DISCARD_DELAY = Duration.ofSeconds(5);

  /** A longer gap between an engine's checkpoints is an interruption. */
  private static final Duration MAX_CHECKPOINT_INTERVAL = Duration.ofMinutes(15);

  /** What the leader knows of an open attempt. */
  private static final class OpenAttempt {
    final Attempt attempt;
    final WriterSession session;
    long lastUploadingActiveNanos;
    long lastUnblockedActiveNanos;
    boolean closing;
    long writtenBytesAtDeadlock = -1;

    OpenAttempt(Attempt attempt, long activeNanos) {
      this.attempt = attempt;
      session = new WriterSession(attempt.getWriter(), 0, activeNanos);
      lastUploadingActiveNanos = activeNanos;
      lastUnblockedActiveNanos = activeNanos;
    }
  }

  private final Term term;
  private final LogState log;
  private final BlobService blobs;
  private final BlobNodeRegistry blobNodes;

  private final Runnable onCheckpoint;
  private final CommandQueue commands;
  private final WriterOwners owners;
  private final WriterPolls polls;
  private final StagingSpace space;
  private final SortedMap<Long, OpenAttempt> openAttempts = new TreeMap<>();
  private long announcedEpoch;
  private Duration checkpointInterval;

  /** Creates a controller that runs {@code onCheckpoint} after each new epoch. */
  public ExternalController(Term term, LogState log, BlobService blobs, Runnable onCheckpoint) {
    this.term = term;
    this.log = log;
    this.blobs = blobs;
    blobNodes = blobs.getNodes();

    this.onCheckpoint = onCheckpoint;
    announcedEpoch = log.getCommittedEpoch().value();
    checkpointInterval = measureCheckpointInterval(log);
    commands = new CommandQueue(term, MAX_IN_FLIGHT_ENTRIES);
    owners = new WriterOwners(term, log);
    space = new StagingSpace(log, blobs.getDisks());
    polls = new WriterPolls(term, log, blobs, () -> PollTimeouts.SHORT_TIMEOUT, new PollDriver());
  }

  /**
   * Closes silent writers, because only closed blobs are repaired and deleted. Called on each tick.
   */
  @Override
  public void advanceState() {
    updateSessions();
    space.advanceClock(term.getActiveNanos());
    polls.releaseDuePolls();
    Duration timeout = term.getOptions().phaseTimeout().multipliedBy(SILENCE_TIMEOUT_FACTOR);
    for (OpenAttempt open : List.copyOf(openAttempts.values())) {
      // Refusals expire and the writer retries, so only a durable segment ends a deadlock.
      boolean isDeadlocked = isUploadDeadlocked(open);
      if (isDeadlocked) {
        open.writtenBytesAtDeadlock = open.attempt.getWrittenBytes();
      } else if (open.writtenBytesAtDeadlock != open.attempt.getWrittenBytes()) {
        open.lastUploadingActiveNanos = term.getActiveNanos();
      }
      if (term.hasElapsed(open.session.getLastPollActiveNanos(), timeout)) {
        closeSession(open, "after %d s without a poll".formatted(timeout.toSeconds()));
      } else if (isDeadlocked && term.hasElapsed(open.lastUploadingActiveNanos, timeout)) {
        closeSession(open, "to free its blobs, because the disks of the blob nodes are full");
      } else if (blocksRepair(open)) {
        closeSession(open, "for the repair of its blob, which has one replica left");
      }
      discardBlockingAttempts(open);
    }
  }

  /**
   * A commit of {@code open} would discard its abandoned predecessors, but may not fit beside them.
   */
  private void discardBlockingAttempts(OpenAttempt open) {
    if (!isPolling(open.attempt) || !space.needsAbandonedBytes()) {
      open.lastUnblockedActiveNanos = term.getActiveNanos();
    } else if (open.session.getLastPoll().getBackpressured()
        && term.hasElapsed(open.lastUnblockedActiveNanos, DISCARD_DELAY)) {
      open.lastUnblockedActiveNanos = term.getActiveNanos();
      for (Attempt attempt :
          new ExternalLog(log, term.getState())
              .selectAttemptsToDiscard(open.attempt, earlier -> !isPolling(earlier))) {
        term.recordEvent(
            "job %s: discarding %d bytes of the abandoned writer attempt %d, because attempt %d needs the disk space"
                .formatted(
                    log.getSpec().getName(),
                    attempt.getStagedBytes(),
                    attempt.getNumber(),
                    open.attempt.getNumber()));
        var _ = runCommand(Command.newBuilder().setDiscardAttempt(attempt.getWriter()));
      }
    }
  }

  private boolean isPolling(Attempt attempt) {
    OpenAttempt open = openAttempts.get(attempt.getNumber());
    return open != null
        && !term.hasElapsed(
            open.session.getLastPollActiveNanos(), term.getOptions().workerTimeout());
  }

  /**
   * Only a durable segment closes a writer's blobs, and they may hold the space that it waits for.
   */
  private boolean isUploadDeadlocked(OpenAttempt open) {
    return !open.session.getLastPoll().getError().isEmpty()
        && blobNodes.areDisksFull()
        && term.getState().getBlobs().listOpenBlobs(log).stream()
            .anyMatch(blob -> blob.getGeneration() == open.attempt.getNumber());
  }

  /** A writer without pending rows closes its blob by itself. */
  private boolean blocksRepair(OpenAttempt open) {
    return !open.session.getLastPoll().getError().isEmpty()
        && blobs.listBlockedOpenBlobs(log).stream()
            .anyMatch(blob -> blob.getGeneration() == open.attempt.getNumber());
  }

  private void closeSession(OpenAttempt open, String cause) {
    if (!open.closing) {
      open.closing = true;
      term.recordEvent(
          "job %s: closing writer attempt %d %s; its staged segments remain"
              .formatted(log.getSpec().getName(), open.attempt.getNumber(), cause));
      closeWriter(open.attempt.getWriter()).whenComplete((_, _) -> open.closing = false);
    }
  }

  @Override
  public void stop() {
    polls.failAll();
  }

  /** Starts an attempt. The same entry records its first blob, which saves the writer a commit. */
  public CompletableFuture<OpenWriterResponse> openWriter(OpenWriterRequest request) {

    owners.acquireLease(request);
    List<ReplicaSet> replicaSets =
        blobs.reserveReplicas(List.of(BlobConstraint.getDefaultInstance()));
    CompletableFuture<CommandResult> opened =
        commands.submitCommand(
            Command.newBuilder()
                .setOpenWriter(
                    OpenWriter.newBuilder().setRequest(request).addAllReplicaSets(replicaSets)));
    return blobs
        .awaitBlobs(replicaSets, opened)
        .thenCombine(
            opened,
            (placements, result) ->
                OpenWriterResponse.newBuilder()
                    .setAttempt(result.getAttempt())
                    .addAllBlobs(placements)
                    .setFeatureLevel(term.getState().getFeatureLevel().getNumber())
                    .build());
  }

  /** Replicates a durable segment. */
  public CompletableFuture<Empty> stageCut(ReportPhaseRequest report) {
    checkStagedHeap(report.getPhase().getGeneration());
    Command.Builder stage =
        Command.newBuilder().setStageCut(report.toBuilder().clearUploadMicros());
    return new ExtentVerifier(term, blobNodes)
        .verifyExtents(report.getSegment().getExtentsList())
        .thenCompose(_ -> runCommand(stage));
  }

  /** Ends an attempt and keeps its staged segments. */
  public CompletableFuture<Empty> closeWriter(WriterId writer) {
    return runCommand(Command.newBuilder().setCloseWriter(writer))
        .whenComplete((_, _) -> owners.releaseLease(writer.getWorker()));
  }

  /** Keeps other applications from discarding {@code checkpoint}, which is about to be stored. */
  public CompletableFuture<Empty> prepareCheckpoint(ExternalCheckpoint checkpoint) {
    owners.checkSender(checkpoint);
    new ExternalLog(log, term.getState()).checkNewCheckpoint(checkpoint);
    return runCommand(Command.newBuilder().setPrepareCheckpoint(checkpoint));
  }

  /** Makes the segments of {@code checkpoint} the log's next epoch. */
  public CompletableFuture<Empty> commitSegments(ExternalCheckpoint checkpoint) {
    owners.checkSender(checkpoint);
    CommitSegments.Builder commit =
        CommitSegments.newBuilder()
            .setCheckpoint(checkpoint)
            .setReceivedAtMs(term.getLoop().getWallTimeMillis());
    return runCommand(Command.newBuilder().setCommitSegments(commit))
        .whenComplete((_, _) -> announceEpoch());
  }

  @Override
  public VnodeRangeMessage getVnodes(WriterId writer) {
    return VnodeRanges.toMessage(getOpenAttempt(writer).attempt.getVnodes());
  }

  @Override
  public CompletableFuture<PollWriterResponse> pollWriter(PollWriterRequest poll) {
    WriterSession session = getOpenAttempt(poll.getWriter()).session;
    owners.renewLease(poll.getWriter().getWorker(), poll.getOwner());
    polls.recordPoll(session, poll);
    if (poll.getPollNumber() <= 1 || !session.getCredit().isHolder()) {
      updateSessions();
    }
    space.checkNotStalled(session);
    return polls.answerPoll(session, poll, () -> false);
  }

  @Override
  public Duration getCheckpointInterval() {
    return checkpointInterval;
  }

  /** An outside engine does not state its interval. */
  private static Duration measureCheckpointInterval(LogState log) {
    SequencedCollection<CheckpointRecord> lastTwo =
        log.getHistory()
            .getRecordsAfter(new Epoch(Math.max(0, log.getCommittedEpoch().value() - 2)));
    return lastTwo.isEmpty()
        ? Duration.ZERO
        : Comparators.min(
            MAX_CHECKPOINT_INTERVAL,
            Duration.ofMillis(lastTwo.getLast().getDueAtMs() - lastTwo.getFirst().getDueAtMs()));
  }

  @Override
  public String getStateName() {
    return log.getAttempts().countOpenAttempts() == 0 ? "idle" : "running";
  }

  /** Adds the attempts and their staged segments to {@code status}. */
  @Override
  public void describeWriters(JobStatus.Builder status) {
    updateSessions();
    polls.getCreditHolders().forEach(session -> session.describeWriter(status));
    space.describeStagedRows(status, !openAttempts.isEmpty());
  }

  /**
   * At the limit, fails each writer with at least the average heap. Withholding credit would make
   * the barrier of the checkpoint that commits their segments wait behind a blocked row.
   */
  private void checkStagedHeap(long attemptNumber) {
    List<Attempt> open =
        log.getAttempts().listAttempts().stream().filter(attempt -> !attempt.isClosed()).toList();
    long heapBytes = open.stream().mapToLong(Attempt::estimateHeapBytes).sum();
    require(
        heapBytes < MAX_ATTEMPT_HEAP_BYTES
            || open.stream()
                .filter(attempt -> attempt.getNumber() == attemptNumber)
                .allMatch(attempt -> attempt.estimateHeapBytes() * open.size() < heapBytes),
        ErrorCode.FAILED_PRECONDITION,
        "the segments that job %s has staged without a commit fill %d MiB of the coordinator's heap; make the engine's checkpoints complete, restore the last one and open a new writer",
        log.getSpec().getName(),
        MAX_ATTEMPT_HEAP_BYTES >> 20);
  }

  private void announceEpoch() {
    if (log.getCommittedEpoch().value() > announcedEpoch && !term.isStopped()) {
      announcedEpoch = log.getCommittedEpoch().value();
      space.restartPacing();
      checkpointInterval = measureCheckpointInterval(log);
      onCheckpoint.run();
    }
  }

  private CompletableFuture<Empty> runCommand(Command.Builder command) {
    return commands.submitCommand(command).thenApply(_ -> Empty.getDefaultInstance());
  }

  private OpenAttempt getOpenAttempt(WriterId writer) {
    Generation lastAttempt = log.getWriters().getGeneration();
    if (writer.getGeneration() > lastAttempt.value()) {
      // A majority confirms this leader before the refusal is sent.
      require(
          term.getState().getBlobs().getHistoryId() == 0,
          ErrorCode.FENCED,
          "attempt %d was opened in checkpoints that the coordinators have lost; open a new writer",
          writer.getGeneration());
      throw Term.createStaleCallerError(writer.getGeneration(), lastAttempt);
    }
    Attempt attempt = log.getAttempts().getOpenAttempt(writer.getGeneration());
    require(
        attempt.getWriter().equals(writer),
        ErrorCode.FENCED,
        "attempt %d does not belong to %s",
        writer.getGeneration(),
        writer.getWorker().getNodeId());

    if (!openAttempts.containsKey(attempt.getNumber())) {
      updateSessions();
    }
    return requireNonNull(openAttempts.get(attempt.getNumber()));
  }

  /** Moves newly staged bytes from the writers' credit to the staging space, in one step. */
  private void updateSessions() {
    Set<Long> openNumbers = new HashSet<>();
    for (Attempt attempt : log.getAttempts().listAttempts()) {
      if (!attempt.isClosed()) {
        openNumbers.add(attempt.getNumber());
        openAttempts.computeIfAbsent(
            attempt.getNumber(), _ -> new OpenAttempt(attempt, term.getActiveNanos()));
      }
    }
    openAttempts.keySet().retainAll(openNumbers);
    // A killed writer stays open for a long time, and its successor needs the credit now.
    Map<WriterSession, Attempt> polling = new LinkedHashMap<>();
    for (OpenAttempt open : openAttempts.values()) {
      WriterSession session = open.session;
      polls.recordStoredBytes(
          session, open.attempt.getWrittenBytes() - session.getCredit().getStoredBytes());
      if (isPolling(open.attempt)) {
        polling.put(session, open.attempt);
      }
    }
    polls.setCreditHolders(List.copyOf(polling.keySet()));
    space.updateHolders(polling);
  }

  private final class PollDriver implements WriterPolls.Driver {
    @Override
    public WriterSession getSession(WriterId writer) {
      return getOpenAttempt(writer).session;
    }

    @Override
    public long getAvailableBytes() {
      return space.computeAvailableBytes();
    }

    @Override
    public long computeMinimumLimit(WriterSession session) {
      return space.computeExtendedLimit(session);
    }

    @Override
    public void completeResponse(WriterSession session, PollWriterResponse.Builder response) {
      response.setStagingLimitError(space.recordGrant(session));
    }
  }
}
