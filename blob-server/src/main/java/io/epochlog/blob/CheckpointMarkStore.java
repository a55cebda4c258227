package io.epochlog.blob;

import io.epochlog.core.runtime.TaskExecutor;
import io.epochlog.rpc.proto.CheckpointMark;
import java.io.IOException;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the last checkpoint that a leader has named, by which a later one notices that its metadata
 * was rolled back. The stored copy lags, which can only hide a short rollback.
 */
final class CheckpointMarkStore {
  private static final Logger LOG = LoggerFactory.getLogger(CheckpointMarkStore.class);
  private static final Duration WRITE_INTERVAL = Duration.ofSeconds(5);

  private final BlobContext context;
  private final TaskExecutor executor;
  private CheckpointMark mark;
  private boolean writeScheduled;

  CheckpointMarkStore(BlobContext context, TaskExecutor executor) throws IOException {
    this.context = context;
    this.executor = executor;
    mark = context.disk().loadCheckpointMark().orElse(CheckpointMark.getDefaultInstance());
  }

  CheckpointMark getMark() {
    return mark;
  }

  void setMark(CheckpointMark newMark) {
    if (!newMark.equals(mark) && !writeScheduled) {
      writeScheduled = true;
      context.loop().schedule(WRITE_INTERVAL, this::writeMark);
    }
    mark = newMark;
  }

  private void writeMark() {
    writeScheduled = false;
    CheckpointMark written = mark;
    context
        .submitTask(executor, () -> context.disk().storeCheckpointMark(written))
        .whenComplete(
            (_, failure) -> {
              if (failure != null) {
                LOG.warn("cannot store the checkpoint mark: {}", failure.toString());
              }
            });
  }
}
