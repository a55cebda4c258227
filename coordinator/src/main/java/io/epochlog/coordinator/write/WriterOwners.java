package io.epochlog.coordinator.write;

import static io.epochlog.coordinator.state.Refusals.require;

import io.epochlog.coordinator.state.LogState;
import io.epochlog.coordinator.state.external.Attempt;
import io.epochlog.coordinator.term.Term;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.ExternalCheckpoint;
import io.epochlog.rpc.proto.OpenWriterRequest;
import io.epochlog.rpc.proto.WorkerIdentity;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Keeps a second application from writing a log, because its first commit would invalidate the
 * checkpoints of the first. The leases are not replicated, so a new leader starts with one for each
 * open attempt. The safety of stored checkpoints does not depend on them.
 */
public final class WriterOwners {
  private record Lease(String owner, long renewedActiveNanos) {}

  private final Term term;
  private final LogState log;
  private final Map<WorkerIdentity, Lease> leasesByWriter = new LinkedHashMap<>();

  public WriterOwners(Term term, LogState log) {
    this.term = term;
    this.log = log;
    for (Attempt attempt : log.getAttempts().listAttempts()) {
      if (!attempt.isClosed() && attempt.preparesCheckpoints()) {
        renewLease(attempt.getWriter().getWorker(), attempt.getOwner());
      }
    }
  }

  /** Refuses {@code request} while a writer of another owner is polling. */
  public void acquireLease(OpenWriterRequest request) {
    checkOwner(request.getOwner());
    renewLease(request.getWorker(), request.getOwner());
  }

  /**
   * Refuses the uncommitted checkpoint of another run while a writer of another owner is polling.
   */
  public void checkSender(ExternalCheckpoint checkpoint) {
    if (checkpoint.hasSender()
        && checkpoint.getSender().getRunId() != checkpoint.getRunId()
        && checkpoint.getId().getEpoch() > log.getCommittedEpoch().value()) {
      checkOwner(checkpoint.getSender().getOwner());
    }
  }

  public void renewLease(WorkerIdentity writer, String owner) {
    leasesByWriter.put(writer, new Lease(owner, term.getActiveNanos()));
  }

  public void releaseLease(WorkerIdentity writer) {
    leasesByWriter.remove(writer);
  }

  private void checkOwner(String owner) {
    leasesByWriter
        .values()
        .removeIf(
            lease ->
                term.hasElapsed(lease.renewedActiveNanos(), term.getOptions().workerTimeout()));
    for (Lease lease : leasesByWriter.values()) {
      require(
          lease.owner().equals(owner),
          ErrorCode.ALREADY_EXISTS,
          "job %s is already being written by %s, and a log has one chain of checkpoints; stop that writer first, or submit a job for each",
          log.getSpec().getName(),
          lease.owner().isEmpty() ? "another application" : lease.owner());
    }
  }
}
