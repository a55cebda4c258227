package io.epochlog.blob;

import io.epochlog.core.runtime.TaskExecutor;
import io.epochlog.rpc.proto.CheckpointWatermark;
import java.io.IOException;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the last checkpoint that a leader has named, by which a later one notices that its metadata
 * was rolled back. The stored copy lags, which can only hide a short rollback.
 */
final class CheckpointWatermarkStore {
  private static final Logger LOG = LoggerFactory.getLogger(CheckpointWatermarkStore.class);
  private static final Duration WRITE_INTERVAL = Duration.ofSeconds(5);

  private final BlobContext context;
  private final TaskExecutor executor;
  private CheckpointWatermark watermark;
  private boolean writeScheduled;

  CheckpointWatermarkStore(BlobContext context, TaskExecutor executor) throws IOException {
    this.context = context;
    this.executor = executor;
    watermark =
        context.disk().loadCheckpointWatermark().orElse(CheckpointWatermark.getDefaultInstance());
  }

  CheckpointWatermark getWatermark() {
    return watermark;
  }

  void setWatermark(CheckpointWatermark newWatermark) {
    if (!newWatermark.equals(watermark) && !writeScheduled) {
      writeScheduled = true;
      context.loop().schedule(WRITE_INTERVAL, this::writeWatermark);
    }
    watermark = newWatermark;
  }

  private void writeWatermark() {
    writeScheduled = false;
    CheckpointWatermark written = watermark;
    context
        .submitTask(executor, () -> context.disk().storeCheckpointWatermark(written))
        .whenComplete(
            (_, failure) -> {
              if (failure != null) {
                LOG.warn("cannot store the checkpoint mark: {}", failure.toString());
              }
            });
  }
}
