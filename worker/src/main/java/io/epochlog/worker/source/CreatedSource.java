package io.epochlog.worker.source;

import io.epochlog.client.connector.CheckpointReader;
import io.epochlog.client.connector.CheckpointReadingSource;
import io.epochlog.client.connector.MemoryAccount;
import io.epochlog.client.connector.Source;
import io.epochlog.client.connector.SourceMonitor;
import java.util.Optional;

/** A source with the results of its getters, so that no loop has to call it. */
record CreatedSource(
    Source connector, boolean selfPaced, boolean canAddSplits, Optional<SourceMonitor> monitor) {
  /** Runs connector code. */
  static CreatedSource prepareSource(
      Source connector, MemoryAccount account, CheckpointReader checkpoints) {
    if (connector instanceof CheckpointReadingSource reading) {
      reading.setCheckpointReader(checkpoints);
    }
    connector.setMemoryAccount(account);
    return new CreatedSource(
        connector, connector.isSelfPaced(), connector.canAddSplits(), connector.getMonitor());
  }
}
