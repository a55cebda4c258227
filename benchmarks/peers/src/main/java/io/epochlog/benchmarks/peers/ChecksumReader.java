package io.epochlog.benchmarks.peers;

import io.epochlog.client.consumer.Barrier;
import io.epochlog.client.consumer.LogReader;
import io.epochlog.client.consumer.ReaderConfig;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.schema.ColumnType.Kind;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Reads a consumer's backlog through {@link LogReader}, hashes each row, and commits. */
final class ChecksumReader implements LogReader.Handler {
  private final Kind[] kinds;
  private long checksum;
  private @Nullable Barrier lastBarrier;

  ChecksumReader(Kind[] kinds) {
    this.kinds = kinds;
  }

  long readChecksum(ReaderConfig config) throws InterruptedException {
    try (LogReader reader = LogReader.open(config)) {
      while (lastBarrier == null || lastBarrier.getEpoch() < reader.getHeadEpoch()) {
        reader.pollRows(Duration.ofSeconds(1), this);
      }
      reader.commitBarrier(lastBarrier);
    }
    return checksum;
  }

  @Override
  public void handleRows(RowBatch rows) {
    for (int row = 0; row < rows.getRowCount(); row++) {
      checksum += RowHashes.hashRow(kinds, rows, row);
    }
  }

  @Override
  public void handleBarrier(Barrier barrier) {
    lastBarrier = barrier;
  }
}
