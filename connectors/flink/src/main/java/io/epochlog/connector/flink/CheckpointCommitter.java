package io.epochlog.connector.flink;

import io.epochlog.client.embedded.Checkpoint;
import io.epochlog.client.embedded.LogClient;
import java.util.Collection;
import org.apache.flink.api.connector.sink2.Committer;
import org.jspecify.annotations.Nullable;

/**
 * Commits checkpoints once Flink has completed them. Any failure fails the task, and Flink repeats
 * the commit after the restart; signalling a known failure would make Flink drop the rows.
 */
final class CheckpointCommitter implements Committer<Checkpoint> {
  private final LogAddress address;

  /** Connected on first use, because most committer subtasks never get a checkpoint. */
  private @Nullable LogClient log;

  CheckpointCommitter(LogAddress address) {
    this.address = address;
  }

  /** Flink passes one of its checkpoints at a time, oldest first, and each has one request. */
  @Override
  public void commit(Collection<CommitRequest<Checkpoint>> requests) {
    if (log == null) {
      log = address.connect();
    }
    for (CommitRequest<Checkpoint> request : requests) {
      log.commitCheckpoint(request.getCommittable());
    }
  }

  @Override
  public void close() {
    if (log != null) {
      log.close();
    }
  }
}
