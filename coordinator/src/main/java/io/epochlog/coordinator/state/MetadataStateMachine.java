package io.epochlog.coordinator.state;

import static io.epochlog.coordinator.state.Refusals.createError;
import static io.epochlog.coordinator.state.Refusals.require;

import com.google.common.collect.EvictingQueue;
import com.google.common.collect.RangeSet;
import com.google.protobuf.InvalidProtocolBufferException;
import io.epochlog.coordinator.consensus.ReplicatedStateMachine;
import io.epochlog.coordinator.proto.AdvanceRetention;
import io.epochlog.coordinator.proto.AllocateBlobs;
import io.epochlog.coordinator.proto.BlobRecord;
import io.epochlog.coordinator.proto.Command;
import io.epochlog.coordinator.proto.CommandBatch;
import io.epochlog.coordinator.proto.CommandResult;
import io.epochlog.coordinator.proto.CommandResults;
import io.epochlog.coordinator.proto.CommitCheckpoint;
import io.epochlog.coordinator.proto.DeleteBlobs;
import io.epochlog.coordinator.proto.OpenWriter;
import io.epochlog.coordinator.proto.RecordClaim;
import io.epochlog.coordinator.proto.ReplaceGroups;
import io.epochlog.coordinator.proto.ReplaceReplica;
import io.epochlog.coordinator.proto.ReplicaSet;
import io.epochlog.coordinator.proto.SnapshotHeader;
import io.epochlog.coordinator.proto.StartGeneration;
import io.epochlog.coordinator.proto.Truncate;
import io.epochlog.coordinator.proto.WithdrawRewindFlags;
import io.epochlog.coordinator.state.blob.BlobTable;
import io.epochlog.coordinator.state.external.Attempt;
import io.epochlog.coordinator.state.external.ExternalLog;
import io.epochlog.coordinator.state.job.JobChanges;
import io.epochlog.coordinator.state.job.JobCommands;
import io.epochlog.coordinator.state.sink.SinkState;
import io.epochlog.core.feature.FeatureLevel;
import io.epochlog.rpc.GroupSharding;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.VnodeRanges;
import io.epochlog.rpc.proto.AddSplitsRequest;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.OpenWriterRequest;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Applies replicated commands to the {@link ClusterState}. A command is applied whole or refused
 * with no change outside the {@link CommandLedger}, and the result depends on nothing but the state
 * and the command.
 */
public final class MetadataStateMachine {
  /**
   * The version of {@link CommandBatch} that this release writes. It reads earlier ones too. The
   * feature level in the state, and not this version, decides how a command is applied.
   */
  public static final int COMMAND_FORMAT_VERSION = 3;

  /** An entry, and its only command, which has passed its checks against the current state. */
  private record PreparedEntry(byte[] bytes, CheckpointCommitter committer) {}

  /** An entry that this member has proposed, and its commands. */
  private record ProposedEntry(byte[] bytes, CommandBatch batch) {}

  /** More than a leader usually has in flight. */
  private static final int MAX_PROPOSED_ENTRY_COUNT = 8;

  private final Queue<ProposedEntry> proposedEntries =
      EvictingQueue.create(MAX_PROPOSED_ENTRY_COUNT);
  private ClusterState state = new ClusterState(SnapshotHeader.getDefaultInstance());
  private @Nullable PreparedEntry preparedEntry;

  /** Returns the current state, which {@link #restoreSnapshot} replaces. */
  public ClusterState getState() {
    return state;
  }

  /**
   * Checks a checkpoint while its entry is being replicated. If that entry is the next to be
   * applied, it is not parsed or checked again. This changes no state and no result.
   *
   * @param entry a serialized {@link CommandBatch} whose only command is {@code command}
   */
  public void prepareCheckpoint(byte[] entry, CommitCheckpoint command) {
    try {
      preparedEntry = new PreparedEntry(entry, checkCheckpoint(command));
    } catch (RpcException _) {
      // The refusal that counts is the one at the entry's index in the log.
      preparedEntry = null;
    }
  }

  /** Saves the parsing of {@code entry}, which must be the serialized form of {@code commands}. */
  public void recordProposal(byte[] entry, List<Command> commands) {
    proposedEntries.add(
        new ProposedEntry(
            entry,
            CommandBatch.newBuilder()
                .setFormatVersion(COMMAND_FORMAT_VERSION)
                .addAllCommands(commands)
                .build()));
  }

  /** Applies a serialized {@link CommandBatch} and returns its {@link CommandResults}. */
  public byte[] applyBatch(byte[] bytes) {
    PreparedEntry prepared = preparedEntry;
    preparedEntry = null;
    if (prepared != null && Arrays.equals(prepared.bytes(), bytes)) {
      prepared.committer().commitCheckpoint();
      return CommandResults.newBuilder()
          .addResults(CommandResult.getDefaultInstance())
          .build()
          .toByteArray();
    }
    CommandBatch batch;
    try {
      batch = parseEntry(bytes);
    } catch (InvalidProtocolBufferException malformed) {
      throw new IllegalStateException(
          "a log entry of " + bytes.length + " bytes is malformed", malformed);
    }
    if (batch.getFormatVersion() < 1 || batch.getFormatVersion() > COMMAND_FORMAT_VERSION) {
      // Skipping the entry would make this member diverge from the one that wrote it.
      throw new IllegalStateException(
          "a log entry has format version "
              + batch.getFormatVersion()
              + " and this release reads versions 1 to "
              + COMMAND_FORMAT_VERSION);
    }
    CommandResults.Builder results = CommandResults.newBuilder();
    batch.getCommandsList().forEach(command -> results.addResults(applyCommand(command)));
    return results.build().toByteArray();
  }

  /** Applies one command. */
  public CommandResult applyCommand(Command command) {
    preparedEntry = null;
    CommandResult.Builder result = CommandResult.newBuilder();
    try {
      if (command.hasIdentity()) {
        state.getLedger().applyOnce(command, () -> dispatchCommand(command, result));
      } else {
        dispatchCommand(command, result);
      }
      if (command.getVerified()) {
        state.recordVerifiedCommand();
      }
    } catch (RpcException refusal) {
      result.setError(refusal.getError());
    }
    return result.build();
  }

  /** Returns an immutable copy of the state. */
  public ReplicatedStateMachine.Snapshot captureSnapshot() {
    return SnapshotCodec.captureSnapshot(state);
  }

  /** Replaces the state with that of a snapshot. */
  public void restoreSnapshot(InputStream input) throws IOException {
    preparedEntry = null;
    state = SnapshotCodec.readSnapshot(input);
  }

  private CommandBatch parseEntry(byte[] bytes) throws InvalidProtocolBufferException {
    for (Iterator<ProposedEntry> entries = proposedEntries.iterator(); entries.hasNext(); ) {
      ProposedEntry proposed = entries.next();
      if (Arrays.equals(proposed.bytes(), bytes)) {
        entries.remove();
        return proposed.batch();
      }
    }
    return EntryCompression.parseEntry(bytes);
  }

  private void dispatchCommand(Command command, CommandResult.Builder result) {
    JobCommands jobs = new JobCommands(state, command.hasIdentity());
    switch (command.getBodyCase()) {
      case INITIALIZE_METADATA_ID -> state.initializeMetadataId(command.getInitializeMetadataId());
      case RAISE_FEATURE_LEVEL ->
          new FeatureLevelUpgrade(state).raiseLevel(command.getRaiseFeatureLevel());
      case SUBMIT_JOB -> jobs.submitJob(command.getSubmitJob());
      case UPDATE_JOB -> jobs.updateJob(command.getUpdateJob());
      case UPDATE_SINK -> jobs.updateSink(command.getUpdateSink());
      case ADD_SINK -> jobs.addSink(command.getAddSink());
      case REWIND_SINK -> jobs.rewindSink(command.getRewindSink());
      case REMOVE_SINK -> jobs.removeSink(command.getRemoveSink());
      case DROP_JOB -> jobs.dropJob(command.getDropJob());
      case CHANGE_JOB ->
          new JobChanges(state, jobs, command.hasIdentity()).applyChange(command.getChangeJob());
      case DRAIN_NODE -> state.setDraining(command.getDrainNode());
      case REMOVE_NODE -> state.removeNode(command.getRemoveNode().getNodeId());
      case REGISTER_BLOB_NODE -> state.putBlobNode(command.getRegisterBlobNode());
      case REGISTER_WORKER -> state.putWorker(command.getRegisterWorker());
      case SET_NODE_HEALTH -> state.putNodeHealth(command.getSetNodeHealth());
      case START_GENERATION -> startGeneration(command.getStartGeneration());
      case REPLACE_GROUPS -> replaceGroups(command.getReplaceGroups());
      case ADD_SPLITS -> addSplits(command.getAddSplits());
      case COMMIT_CHECKPOINT -> checkCheckpoint(command.getCommitCheckpoint()).commitCheckpoint();
      case RECORD_COMPLETION ->
          getLog(command.getRecordCompletion().getLogId())
              .getHistory()
              .recordCompletion(command.getRecordCompletion());
      case RECORD_CLAIM -> recordClaim(command.getRecordClaim());
      case WITHDRAW_REWIND_FLAGS -> withdrawRewindFlags(command.getWithdrawRewindFlags());
      case TRUNCATE -> truncateLog(command.getTruncate());
      case ADVANCE_RETENTION -> advanceRetention(command.getAdvanceRetention());
      case ALLOCATE_BLOBS -> result.addAllBlobIds(allocateBlobs(command.getAllocateBlobs()));
      case DELETE_BLOBS -> deleteBlobs(command.getDeleteBlobs());
      case REPLACE_REPLICA -> replaceReplica(command.getReplaceReplica());
      case RECORD_METADATA_LOSS -> state.getBlobs().recordLoss(command.getRecordMetadataLoss());
      case ACCEPT_METADATA_LOSS -> acceptMetadataLoss(command.getAcceptMetadataLoss());
      case OPEN_WRITER -> openWriter(command.getOpenWriter(), result);
      case STAGE_CUT ->
          getExternalLog(command.getStageCut().getPhase().getLogId())
              .stageCut(command.getStageCut());
      case CLOSE_WRITER ->
          getExternalLog(command.getCloseWriter().getLogId()).closeWriter(command.getCloseWriter());
      case DISCARD_ATTEMPT ->
          getExternalLog(command.getDiscardAttempt().getLogId())
              .discardAttempt(command.getDiscardAttempt());
      case PREPARE_CHECKPOINT ->
          getExternalLog(command.getPrepareCheckpoint().getLogId())
              .prepareCheckpoint(command.getPrepareCheckpoint());
      case COMMIT_SEGMENTS ->
          getExternalLog(command.getCommitSegments().getCheckpoint().getLogId())
              .commitSegments(command.getCommitSegments());
      case BODY_NOT_SET ->
          throw new IllegalStateException(
              "a log entry has a command of a later release; upgrade this coordinator");
    }
    boolean changesSinks =
        command.hasSubmitJob()
            || command.hasChangeJob()
            || command.hasAddSink()
            || command.hasUpdateSink()
            || command.hasRemoveSink();
    if (changesSinks && state.getFeatureLevel().isAtLeast(FeatureLevel.V0_4)) {
      state.getLogs().forEach(OrderBarriers::prepareChecks);
    }
  }

  private void startGeneration(StartGeneration command) {
    LogState log = getLog(command.getLogId());
    if (command.getSinkId().isEmpty()) {
      log.startWriterGeneration(command);
      state.getBlobs().closeBlobs(log);
    } else {
      getSink(log, command.getSinkId())
          .getReaders()
          .startGeneration(command.getGeneration(), command.getPlan());
    }
  }

  private void replaceGroups(ReplaceGroups command) {
    LogState log = getLog(command.getLogId());
    RangeSet<Integer> changedVnodes = log.getWriters().replaceGroups(command.getChanges());
    log.getLateGroups().removeGroups(changedVnodes);
    for (BlobRecord blob : state.getBlobs().listOpenBlobs(log)) {
      if (changedVnodes.contains(blob.getVnodes().getStart())) {
        state.getBlobs().closeBlob(blob.getBlobId());
      }
    }
  }

  /** A running sink task may hold rows of the lost checkpoints, so every actor is replaced. */
  private void acceptMetadataLoss(long nextBlobId) {
    state.getBlobs().acceptLoss(nextBlobId);
    boolean recordsLoss = state.getFeatureLevel().isAtLeast(FeatureLevel.V0_5);
    for (LogState log : state.getLogs()) {
      if (log.getSpec().hasSource() || recordsLoss) {
        log.getWriters().skipLostGenerations(nextBlobId);
      }
      log.getSinks().forEach(sink -> sink.getReaders().skipLostGenerations(nextBlobId));
      if (recordsLoss) {
        log.recordAcceptedLoss(state.getBlobs().getHistoryId());
        for (Attempt attempt : log.getAttempts().listAttempts()) {
          new ExternalLog(log, state).closeWriter(attempt.getWriter());
        }
      }
    }
  }

  private void addSplits(AddSplitsRequest command) {
    LogState log = getLog(command.getWriter().getLogId());
    log.getWriters().requireRunning(command.getWriter().getGeneration());
    log.getSplits().addSplits(command.getSplitIdsList());
  }

  private CheckpointCommitter checkCheckpoint(CommitCheckpoint command) {
    return new CheckpointCommitter(
        getLog(command.getPhase().getLogId()), state.getBlobs(), command);
  }

  private void recordClaim(RecordClaim command) {
    LogState log = getLog(command.getLogId());
    getSink(log, command.getSinkId()).recordClaim(command, log, state.getFeatureLevel());
  }

  private void withdrawRewindFlags(WithdrawRewindFlags command) {
    SinkState sink = getSink(getLog(command.getLogId()), command.getSinkId());
    if (command.getRewindNumber() == sink.getClaims().getRewindCount()) {
      sink.getClaims().withdrawFlags(command.getShardIndexesList());
      // The assignments of the sink tasks omit the claims of trusted vnodes.
      sink.getReaders().endGeneration();
    }
  }

  private void advanceRetention(AdvanceRetention command) {
    LogState log = getLog(command.getLogId());
    SinkState sink = getSink(log, command.getSinkId());
    // The sink tasks of an ended generation may have confirmed rows in a store that was replaced.
    sink.getReaders().requireCurrent(command.getGeneration());
    sink.getRetention()
        .advanceTime(
            command,
            log.getSpec(),
            sink.getClaims()::isVerifiedVnode,
            GroupSharding.isEnabled(sink.getSpec()));
  }

  private void truncateLog(Truncate command) {
    LogState log = getLog(command.getLogId());
    getSink(log, command.getSinkId()).applyTruncation(command, log);
  }

  private void openWriter(OpenWriter command, CommandResult.Builder result) {
    OpenWriterRequest request = command.getRequest();
    // First, so that the allocation cannot be refused once a new attempt exists.
    requireBlobNodes(command.getReplicaSetsList());
    long attempt = getExternalLog(request.getLogId()).openWriter(request);
    result
        .addAllBlobIds(
            allocateBlobs(
                AllocateBlobs.newBuilder()
                    .setLogId(request.getLogId())
                    .setGeneration(attempt)
                    .setVnodes(request.getVnodes())
                    .addAllReplicaSets(command.getReplicaSetsList())
                    .build()))
        .setAttempt(attempt);
  }

  private List<Long> allocateBlobs(AllocateBlobs command) {
    LogState log = getLog(command.getLogId());
    if (log.getSpec().hasSource()) {
      log.getWriters()
          .requireOwner(command.getGeneration(), VnodeRanges.fromMessage(command.getVnodes()));
    } else {
      log.getAttempts().getOpenAttempt(command.getGeneration());
    }
    requireBlobNodes(command.getReplicaSetsList());
    state.getBlobs().closeAbandonedBlobs(command);
    List<Long> blobIds = new ArrayList<>();
    for (ReplicaSet replicas : command.getReplicaSetsList()) {
      blobIds.add(state.getBlobs().allocateBlob(command, replicas));
    }
    return blobIds;
  }

  /** The proposer's view may be stale, so each blob is checked again here. */
  private void deleteBlobs(DeleteBlobs command) {
    for (long blobId : command.getBlobIdsList()) {
      BlobRecord blob = state.getBlobs().findBlob(blobId);
      if (blob != null
          && BlobTable.isReclaimable(blob, getLog(blob.getLogId())::getReleasedEpoch)) {
        state.getBlobs().deleteBlob(blob);
      }
    }
  }

  private void replaceReplica(ReplaceReplica command) {
    requireBlobNode(command.getNewNodeId());
    state.getBlobs().replaceReplica(command);
  }

  private void requireBlobNodes(List<ReplicaSet> replicaSets) {
    replicaSets.forEach(replicas -> replicas.getNodeIdsList().forEach(this::requireBlobNode));
  }

  private void requireBlobNode(String nodeId) {
    require(
        state.getBlobNodes().containsKey(nodeId),
        ErrorCode.UNAVAILABLE,
        "blob node %s was removed",
        nodeId);
  }

  private ExternalLog getExternalLog(String logId) {
    return new ExternalLog(getLog(logId), state);
  }

  private LogState getLog(String logId) {
    LogState log = state.findLog(logId);
    if (log == null) {
      throw createError(ErrorCode.FENCED, "log %s was dropped", logId);
    }
    return log;
  }

  private static SinkState getSink(LogState log, String sinkId) {
    SinkState sink = log.findSink(sinkId);
    if (sink == null) {
      throw createError(ErrorCode.FENCED, "sink %s was removed", sinkId);
    }
    return sink;
  }
}
