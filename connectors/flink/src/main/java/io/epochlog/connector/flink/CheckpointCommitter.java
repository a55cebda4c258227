package io.epochlog.connector.flink;

import io.epochlog.client.embedded.Checkpoint;
import java.util.Collection;
import org.apache.flink.api.connector.sink2.Committer;

/**
 * Commits checkpoints once Flink has completed them. Any failure fails the task, and Flink repeats
 * the commit after the restart; signalling a known failure would make Flink drop the rows.
 */
final class CheckpointCommitter implements Committer<Checkpoint> {
  private final LogLease log;

  /** Takes ownership of {@code log}. */
  CheckpointCommitter(LogLease log) {
    this.log = log;
  }

  /** Flink passes one of its checkpoints at a time, oldest first, and each has one request. */
  @Override
  public void commit(Collection<CommitRequest<Checkpoint>> requests) {
    for (CommitRequest<Checkpoint> request : requests) {
      log.getClient().commitCheckpoint(request.getCommittable());
    }
  }

  @Override
  public void close() {
    log.close();
  }
}
