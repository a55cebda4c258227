package io.epochlog.client.connector;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Reads a job's checkpointed offsets, also those of other workers. Thread-safe. */
public interface CheckpointReader {
  /** Completes with all splits as of the last completed checkpoint, or fails after a timeout. */
  CompletableFuture<List<Split>> fetchSplits();
}
