package io.epochlog.worker.source;

import io.epochlog.client.connector.CheckpointReader;
import io.epochlog.client.connector.CheckpointReadingSource;
import io.epochlog.client.connector.MemoryAccount;
import io.epochlog.client.connector.Source;
import io.epochlog.client.connector.SourceMonitor;
import io.epochlog.core.block.BlockKey;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A source with the results of its getters, so that no loop has to call it, and the key of an
 * encrypted log.
 */
record CreatedSource(
    Source connector,
    boolean selfPaced,
    boolean canAddSplits,
    Optional<SourceMonitor> monitor,
    @Nullable BlockKey key) {
  /** Runs connector code. */
  static CreatedSource prepareSource(
      Source connector,
      MemoryAccount account,
      CheckpointReader checkpoints,
      @Nullable BlockKey key) {
    if (connector instanceof CheckpointReadingSource reading) {
      reading.setCheckpointReader(checkpoints);
    }
    connector.setMemoryAccount(account);
    return new CreatedSource(
        connector, connector.isSelfPaced(), connector.canAddSplits(), connector.getMonitor(), key);
  }
}
