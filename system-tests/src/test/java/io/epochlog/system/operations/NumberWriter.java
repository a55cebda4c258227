package io.epochlog.system.operations;

import io.epochlog.client.embedded.Checkpoint;
import io.epochlog.client.embedded.LogClient;
import io.epochlog.client.embedded.LogWriter;
import io.epochlog.core.row.Operation;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** An embedded application that writes consecutive numbers until it is killed. */
public final class NumberWriter {
  private static final int ROWS_PER_CHECKPOINT = 500;

  private NumberWriter() {}

  /** Takes the cluster's {@code writer.yaml} and the job name. */
  public static void main(String[] arguments) throws IOException, InterruptedException {
    try (LogClient log = LogClient.connect(Path.of(arguments[0]), arguments[1])) {
      Checkpoint checkpoint = log.getInitialCheckpoint();
      log.restoreCheckpoint(checkpoint);
      try (LogWriter writer = log.openWriter()) {
        for (long next = 0; ; next++) {
          long number = next;
          writer.writeRow(Operation.INSERT, row -> row.setLong(0, number));
          if (number % ROWS_PER_CHECKPOINT == 0) {
            checkpoint = log.createCheckpoint(checkpoint, List.of(writer.stageCut()));
            log.commitCheckpoint(checkpoint);
            Thread.sleep(100);
          }
        }
      }
    }
  }
}
