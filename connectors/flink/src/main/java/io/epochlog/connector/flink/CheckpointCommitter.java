package io.epochlog.connector.flink;

import io.epochlog.client.embedded.Checkpoint;
import io.epochlog.client.embedded.CheckpointSession;
import java.util.Collection;
import org.apache.flink.api.connector.sink2.Committer;

/**
 * Commits checkpoints once Flink has completed them. Any failure fails the task, and Flink repeats
 * the commit after the restart; signalling a known failure would make Flink drop the rows.
 */
final class CheckpointCommitter implements Committer<Checkpoint> {
  private final LogLease log;
  private final SinkRun run;

  /** Takes ownership of {@code log}. */
  CheckpointCommitter(LogLease log, SinkRun run) {
    this.log = log;
    this.run = run;
  }

  /** Flink passes one of its checkpoints at a time, oldest first, and each has one request. */
  @Override
  public void commit(Collection<CommitRequest<Checkpoint>> requests) throws InterruptedException {
    CheckpointSession session = log.getClient().createSession(run.owner(), run.id());
    for (CommitRequest<Checkpoint> request : requests) {
      run.runAsOwner(
          () -> session.commitCheckpoint(request.getCommittable(), /* isStored= */ true));
    }
  }

  @Override
  public void close() {
    log.close();
  }
}
