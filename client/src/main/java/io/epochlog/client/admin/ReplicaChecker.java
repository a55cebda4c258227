package io.epochlog.client.admin;

import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.Uninterruptibles;
import io.epochlog.core.id.BlobId;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.proto.BlobLocation;
import io.epochlog.rpc.proto.JobStatus;
import io.epochlog.rpc.proto.Replica;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Stream;

/**
 * Verifies every replica of a job's blobs. Each node reads its own disk, one replica at a time, so
 * no row crosses the network, and the duration is that of the fullest node.
 */
public final class ReplicaChecker {
  private static final Duration CHECK_TIMEOUT = Duration.ofMinutes(5);

  /** A replica that is damaged, missing or unreachable. */
  public record Problem(long blobId, String nodeId, String description) {}

  /** What was checked, and the problems in the order of their blob ids. */
  public record Summary(
      int blobCount, long replicaCount, long checkedBytes, List<Problem> problems) {}

  /** Receives the progress on the calling thread. */
  public interface ProgressListener {
    void reportProgress(long checkedReplicaCount, long replicaCount);
  }

  private record Check(BlobLocation blob, Replica replica) {}

  /** {@code problem} is empty if all committed bytes are intact frames. */
  private record Outcome(Check check, boolean wasRead, int checksum, String problem) {
    String getNodeId() {
      return check.replica().getNodeId();
    }

    Problem createProblem(String description) {
      return new Problem(check.blob().getBlobId(), getNodeId(), description);
    }
  }

  private final AdminClient admin;

  /** Creates a checker. It needs an administrator's or an inspector's credentials. */
  public ReplicaChecker(AdminClient admin) {
    this.admin = admin;
  }

  /**
   * Checks the blobs with committed or staged rows. A replica that moves is checked where it is
   * now.
   */
  public Summary checkReplicas(JobStatus job, ProgressListener listener) {
    Map<Long, BlobLocation> blobs = admin.listBlobs(job);
    List<Check> checks = new ArrayList<>();
    blobs
        .values()
        .forEach(
            blob ->
                blob.getReplicasList().forEach(replica -> checks.add(new Check(blob, replica))));
    long replicaCount = checks.size();
    long checkedBytes = checks.stream().mapToLong(check -> check.blob().getCommittedLength()).sum();
    Map<Long, List<Outcome>> outcomesByBlobId = new TreeMap<>();
    while (!checks.isEmpty()) {
      runChecks(checks, outcomesByBlobId, listener);
      checks.clear();
      Map<Long, BlobLocation> current = admin.listBlobs(job);
      // A blob that was reclaimed meanwhile is missing for a good reason.
      outcomesByBlobId.keySet().retainAll(current.keySet());
      outcomesByBlobId.forEach(
          (blobId, outcomes) ->
              checks.addAll(
                  followMoves(
                      requireNonNull(blobs.get(blobId)),
                      requireNonNull(current.get(blobId)),
                      outcomes)));
    }
    List<Problem> problems =
        outcomesByBlobId.values().stream().flatMap(ReplicaChecker::findProblems).toList();
    return new Summary(blobs.size(), replicaCount, checkedBytes, problems);
  }

  /**
   * Excuses the nodes that could not show a replica which they no longer hold, and returns the
   * checks of the replicas that have taken their place. Those cover the same bytes as the first
   * ones.
   */
  private static List<Check> followMoves(
      BlobLocation checked, BlobLocation current, List<Outcome> outcomes) {
    List<String> nodeIds = current.getReplicasList().stream().map(Replica::getNodeId).toList();
    if (!outcomes.removeIf(
        outcome -> !outcome.wasRead() && !nodeIds.contains(outcome.getNodeId()))) {
      return List.of();
    }
    List<String> checkedIds = outcomes.stream().map(Outcome::getNodeId).toList();
    return current.getReplicasList().stream()
        .filter(replica -> !checkedIds.contains(replica.getNodeId()))
        .map(replica -> new Check(checked, replica))
        .toList();
  }

  private void runChecks(
      List<Check> checks, Map<Long, List<Outcome>> outcomesByBlobId, ProgressListener listener) {
    Map<String, Queue<Check>> checksByNodeId = new TreeMap<>();
    for (Check check : checks) {
      checksByNodeId
          .computeIfAbsent(check.replica().getNodeId(), nodeId -> new ArrayDeque<>())
          .add(check);
    }
    // Holds at most one outcome for each node.
    BlockingQueue<Outcome> completed = new LinkedBlockingQueue<>();
    checksByNodeId.values().forEach(nodeChecks -> startNextCheck(nodeChecks, completed));
    for (long checkedCount = 1; checkedCount <= checks.size(); checkedCount++) {
      Outcome outcome = Uninterruptibles.takeUninterruptibly(completed);
      outcomesByBlobId
          .computeIfAbsent(outcome.check().blob().getBlobId(), blobId -> new ArrayList<>())
          .add(outcome);
      listener.reportProgress(checkedCount, checks.size());
      startNextCheck(requireNonNull(checksByNodeId.get(outcome.getNodeId())), completed);
    }
  }

  private void startNextCheck(Queue<Check> checks, BlockingQueue<Outcome> completed) {
    Check check = checks.poll();
    if (check == null) {
      return;
    }
    long length = check.blob().getCommittedLength();
    admin
        .callBlobNode(
            client ->
                client.checkReplica(
                    check.replica(), new BlobId(check.blob().getBlobId()), length, CHECK_TIMEOUT))
        .thenApply(
            result ->
                new Outcome(
                    check,
                    true,
                    result.getChecksum(),
                    result.getValidLength() >= length
                        ? ""
                        : "only the first %d of %d committed bytes are intact"
                            .formatted(result.getValidLength(), length)))
        .exceptionally(
            failure ->
                new Outcome(
                    check, false, 0, RpcException.convertFailure(failure).getError().getMessage()))
        .thenAccept(completed::add);
  }

  private static Stream<Problem> findProblems(List<Outcome> outcomes) {
    List<Integer> checksums =
        outcomes.stream()
            .filter(outcome -> outcome.problem().isEmpty())
            .map(Outcome::checksum)
            .toList();
    return outcomes.stream()
        .filter(
            outcome ->
                !outcome.problem().isEmpty()
                    || 2 * Collections.frequency(checksums, outcome.checksum()) <= checksums.size())
        .map(
            outcome ->
                outcome.createProblem(
                    outcome.problem().isEmpty()
                        ? "its frames are intact but differ from those of the other replicas"
                        : outcome.problem()))
        .sorted(Comparator.comparing(Problem::nodeId));
  }
}
