package io.epochlog.coordinator.state.external;

import static io.epochlog.coordinator.state.Refusals.require;

import io.epochlog.coordinator.proto.ChainsRecord;
import io.epochlog.coordinator.proto.KeyMappingRecord;
import io.epochlog.coordinator.proto.PreparedCheckpoints;
import io.epochlog.coordinator.proto.RunRecord;
import io.epochlog.coordinator.state.StateMachineOnly;
import io.epochlog.rpc.proto.CheckpointLocation;
import io.epochlog.rpc.proto.CheckpointSender;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.ExternalCheckpoint;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Records which checkpoints an outside engine may have stored, and what its runs have committed.
 *
 * <p>An engine prepares a checkpoint before it stores it. Until its epoch is committed, no other
 * chain may prepare or commit. Within one chain, the candidate of the latest writers wins, so that
 * an instance that resumes after a pause cannot commit in its successor's stead. Another run may
 * replace a candidate only if it has checked that the candidate's location does not hold it.
 */
public final class CheckpointChains {
  private static final int MAX_RUN_COUNT = 1000;

  /** Of one chain, in ascending order of epochs. Each ends after the last committed epoch. */
  private final List<PreparedCheckpoints> prepared;

  /** In the order of their last commits. */
  private final SequencedMap<Long, RunRecord> runsById = new LinkedHashMap<>();

  private final KeyMappings keyMappings;
  private final OpenUpdateEpochs openUpdates;

  @StateMachineOnly
  public CheckpointChains(ChainsRecord stored) {
    prepared = new ArrayList<>(stored.getPreparedList());
    keyMappings = new KeyMappings(stored.getKeyMappings());
    openUpdates = new OpenUpdateEpochs(stored);
    stored.getRunsList().forEach(run -> runsById.put(run.getRunId(), run));
  }

  @StateMachineOnly
  public ChainsRecord toRecord() {
    ChainsRecord.Builder record =
        ChainsRecord.newBuilder().addAllPrepared(prepared).addAllRuns(runsById.values());
    KeyMappingRecord mappings = keyMappings.toRecord();
    // Below feature level 0.4 the record has no new field.
    openUpdates.writeFields(record);
    return (mappings.getSerializedSize() == 0 ? record : record.setKeyMappings(mappings)).build();
  }

  public OpenUpdateEpochs getOpenUpdates() {
    return openUpdates;
  }

  public KeyMappings getKeyMappings() {
    return keyMappings;
  }

  /**
   * Returns where other runs may have stored uncommitted checkpoints. Run 0 is any embedded
   * application.
   */
  List<CheckpointLocation> listPendingLocations(long runId) {
    return prepared.stream()
        .filter(entry -> runId == 0 || entry.getRunId() != runId)
        .flatMap(
            entry ->
                entry.getLocationsList().stream()
                    .filter(location -> location.getEpoch() >= entry.getFirstEpoch())
                    .map(
                        location ->
                            location.toBuilder()
                                .setEpoch(Math.min(location.getEpoch(), entry.getLastEpoch()))
                                .build()))
        .toList();
  }

  /**
   * Refuses a sender that continues after {@code epoch} while another run may have stored a later
   * one.
   */
  void checkNoStoredSuccessor(CheckpointSender sender, long epoch, String jobName) {
    if (sender.getDiscardsPending()) {
      return;
    }
    for (CheckpointLocation location : listPendingLocations(sender.getRunId()).reversed()) {
      require(
          location.getEpoch() <= epoch
              || sender.getCheckedLocationsList().contains(location.getName()),
          ErrorCode.ALREADY_EXISTS,
          "this run continues job %s after epoch %d, but another may have stored epoch %d at %s and has not committed it; restore that checkpoint. If it is lost, give up its rows with withDiscardPendingCheckpoint() in Flink, or LogClient.discardPendingCheckpoint",
          jobName,
          epoch,
          location.getEpoch(),
          location.getName().isEmpty() ? "a store without a store id" : location.getName());
    }
  }

  /** Lets any run replace the prepared checkpoints. */
  void discardLocations() {
    prepared.replaceAll(entry -> entry.toBuilder().clearLocations().build());
  }

  /** Refuses {@code checkpoint} while another chain has a prepared one that may be stored. */
  void checkChain(ExternalCheckpoint checkpoint, String jobName) {
    if (prepared.isEmpty() || checkpoint.getSender().getDiscardsPending()) {
      return;
    }
    PreparedCheckpoints last = prepared.getLast();
    require(
        last.getChainId() == checkpoint.getChainId()
            || prepared.stream().allMatch(entry -> isProvenUnstored(entry, checkpoint.getSender())),
        ErrorCode.ALREADY_EXISTS,
        "job %s is already being written by %s, whose checkpoint for epoch %d may be stored and is not committed; let it restart, or restore its newest checkpoint or savepoint. If it has none, give up these rows with withDiscardPendingCheckpoint() in Flink, or LogClient.discardPendingCheckpoint",
        jobName,
        last.getOwner().isEmpty() ? "another application" : last.getOwner(),
        last.getLastEpoch());
  }

  /** Refuses {@code checkpoint} if later writers have prepared its epoch or an earlier one. */
  void checkNotReplaced(ExternalCheckpoint checkpoint, String jobName) {
    require(
        checkpoint.getSender().getIsStored()
            || prepared.stream().noneMatch(entry -> isReplacedBy(checkpoint, entry)),
        ErrorCode.FENCED,
        "later writers of job %s have created another checkpoint for epoch %d; stop this instance, or restore the last stored checkpoint and open new writers",
        jobName,
        checkpoint.getId().getEpoch());
  }

  /** Adds an uncommitted checkpoint, and removes the candidates that contradict it. */
  void recordPrepared(ExternalCheckpoint checkpoint, List<CheckpointLocation> locations) {
    long epoch = checkpoint.getId().getEpoch();
    List<Long> attempts = listAttempts(checkpoint);
    discardOtherChain(checkpoint);
    prepared.removeIf(entry -> isReplacedBy(checkpoint, entry));
    PreparedCheckpoints candidate = findPrepared(epoch);
    if (candidate != null && candidate.getAttemptsList().equals(attempts)) {
      if (epoch == candidate.getLastEpoch() && !locations.isEmpty()) {
        prepared.set(
            prepared.indexOf(candidate),
            candidate.toBuilder().clearLocations().addAllLocations(locations).build());
      }
      return;
    }
    prepared.removeIf(entry -> entry.getFirstEpoch() >= epoch);
    long firstEpoch = epoch;
    if (!prepared.isEmpty()) {
      PreparedCheckpoints last = prepared.removeLast();
      if (last.getAttemptsList().equals(attempts)) {
        firstEpoch = last.getFirstEpoch();
      } else {
        prepared.add(
            last.toBuilder().setLastEpoch(Math.min(last.getLastEpoch(), epoch - 1)).build());
      }
    }
    prepared.add(
        PreparedCheckpoints.newBuilder()
            .setChainId(checkpoint.getChainId())
            .setOwner(checkpoint.getSender().getOwner())
            .setRunId(checkpoint.getRunId())
            .setFirstEpoch(firstEpoch)
            .setLastEpoch(epoch)
            .addAllAttempts(attempts)
            .addAllLocations(locations)
            .build());
  }

  /**
   * {@code attempt} has ended without a staged segment, so no checkpoint that names it is stored.
   * That of an embedded application stays, because it also guards the candidates that it has
   * replaced.
   */
  void discardUnstaged(Attempt attempt) {
    prepared.removeIf(
        entry -> entry.getRunId() != 0 && entry.getAttemptsList().contains(attempt.getNumber()));
  }

  void discardOtherChain(ExternalCheckpoint checkpoint) {
    prepared.removeIf(entry -> entry.getChainId() != checkpoint.getChainId());
  }

  void recordCommit(ExternalCheckpoint checkpoint, long writtenRowCount) {
    long epoch = checkpoint.getId().getEpoch();
    discardOtherChain(checkpoint);
    PreparedCheckpoints candidate = findPrepared(epoch);
    if (candidate != null && !candidate.getAttemptsList().equals(listAttempts(checkpoint))) {
      prepared.clear();
    }
    prepared.removeIf(entry -> entry.getLastEpoch() <= epoch);
    prepared.replaceAll(
        entry ->
            entry.toBuilder().setFirstEpoch(Math.max(entry.getFirstEpoch(), epoch + 1)).build());
    if (checkpoint.getRunId() != 0) {
      runsById.putLast(
          checkpoint.getRunId(),
          RunRecord.newBuilder()
              .setRunId(checkpoint.getRunId())
              .setChainId(checkpoint.getChainId())
              .setLastEpoch(epoch)
              .setRowCount(writtenRowCount)
              .setEnded(checkpoint.getEndsRun())
              .build());
      if (runsById.size() > MAX_RUN_COUNT) {
        runsById.pollFirstEntry();
      }
    }
  }

  /**
   * Returns whether a checkpoint after {@code epoch} that names {@code attempt} may be stored. That
   * includes an embedded application's replaced candidates, because its store may finish a write
   * late, or accept that of the earlier instance.
   */
  boolean isPreparedAfter(Attempt attempt, long epoch) {
    return attempt.getLastPreparedEpoch() > epoch || hasCandidateAfter(attempt, epoch);
  }

  /** Like {@link #isPreparedAfter}, without the candidates that a later run has replaced. */
  boolean hasCandidateAfter(Attempt attempt, long epoch) {
    return prepared.stream()
        .anyMatch(
            entry ->
                entry.getLastEpoch() > epoch
                    && entry.getAttemptsList().contains(attempt.getNumber()));
  }

  /** Returns 0 if no checkpoint is prepared. */
  long getLastPreparedEpoch() {
    return prepared.isEmpty() ? 0 : prepared.getLast().getLastEpoch();
  }

  boolean hasPreparedOfOtherRun(long runId) {
    return prepared.stream().anyMatch(entry -> entry.getRunId() != runId);
  }

  /** Returns the default instance for a run that has committed nothing. */
  RunRecord getRun(long runId) {
    return runsById.getOrDefault(runId, RunRecord.getDefaultInstance());
  }

  /** Returns the last epoch of the run's chain, or the largest long if the run has no commit. */
  long findLastChainEpoch(long runId) {
    RunRecord own = runsById.get(runId);
    return runsById.values().stream()
        .filter(run -> own != null && run.getChainId() == own.getChainId())
        .mapToLong(RunRecord::getLastEpoch)
        .max()
        .orElse(Long.MAX_VALUE);
  }

  private @Nullable PreparedCheckpoints findPrepared(long epoch) {
    return prepared.stream()
        .filter(entry -> entry.getFirstEpoch() <= epoch && epoch <= entry.getLastEpoch())
        .findFirst()
        .orElse(null);
  }

  /** An embedded application's location is its store id, which proves nothing about the store. */
  private static boolean isProvenUnstored(PreparedCheckpoints entry, CheckpointSender sender) {
    return entry.getRunId() != 0
        && entry.getLocationsList().stream()
            .anyMatch(location -> location.getEpoch() >= entry.getLastEpoch())
        && entry.getLocationsList().stream()
            .allMatch(
                location ->
                    location.getEpoch() < entry.getFirstEpoch()
                        || sender.getCheckedLocationsList().contains(location.getName()));
  }

  private static boolean isReplacedBy(ExternalCheckpoint checkpoint, PreparedCheckpoints entry) {
    return entry.getChainId() == checkpoint.getChainId()
        && entry.getFirstEpoch() <= checkpoint.getId().getEpoch()
        && Collections.max(entry.getAttemptsList()) > Collections.max(listAttempts(checkpoint));
  }

  private static List<Long> listAttempts(ExternalCheckpoint checkpoint) {
    return checkpoint.getSegmentsList().stream()
        .map(segment -> segment.getWriter().getGeneration())
        .toList();
  }
}
