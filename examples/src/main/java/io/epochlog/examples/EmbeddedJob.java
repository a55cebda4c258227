package io.epochlog.examples;

import io.epochlog.client.embedded.Checkpoint;
import io.epochlog.client.embedded.LogClient;
import io.epochlog.client.embedded.LogWriter;
import io.epochlog.core.row.Operation;
import io.epochlog.core.storage.DurableFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;

/**
 * Writes the numbers below a limit, with its own checkpoints in a file. It can be killed at any
 * time and run again, and the sinks get each number once.
 */
public final class EmbeddedJob {
  private static final int ROWS_PER_CHECKPOINT = 10_000;

  private EmbeddedJob() {}

  /** Takes the cluster's {@code writer.yaml}, the job name, the state file and the limit. */
  public static void main(String[] arguments) throws IOException, InterruptedException {
    Path stateFile = Path.of(arguments[2]).toAbsolutePath();
    long limit = Long.parseLong(arguments[3]);
    // A second process waits, because its restore would discard a checkpoint that this one may
    // store.
    try (StateLock unusedLock = new StateLock(stateFile);
        LogClient log =
            LogClient.connect(Path.of(arguments[0]), arguments[1], stateFile.toString())) {
      State state =
          Files.exists(stateFile)
              ? State.readFile(stateFile)
              : new State(0, log.getInitialCheckpoint());
      log.restoreCheckpoint(state.checkpoint());
      try (LogWriter writer = log.openWriter()) {
        while (state.nextNumber() < limit) {
          long end = Math.min(limit, state.nextNumber() + ROWS_PER_CHECKPOINT);
          for (long next = state.nextNumber(); next < end; next++) {
            long number = next;
            writer.writeRow(Operation.INSERT, row -> row.setLong(0, number));
          }
          state =
              new State(end, log.createCheckpoint(state.checkpoint(), List.of(writer.stageCut())));
          state.writeFile(stateFile); // From here on the rows are saved.
          log.commitCheckpoint(state.checkpoint()); // From here on the sinks get them.
        }
      }
    }
  }

  /** The job's own position and the log's checkpoint, which must be stored in one atomic write. */
  private record State(long nextNumber, Checkpoint checkpoint) {
    static State readFile(Path file) throws IOException {
      byte[] bytes = Files.readAllBytes(file);
      return new State(
          ByteBuffer.wrap(bytes).getLong(),
          Checkpoint.fromBytes(Arrays.copyOfRange(bytes, Long.BYTES, bytes.length)));
    }

    void writeFile(Path file) throws IOException {
      byte[] bytes = checkpoint.toBytes();
      DurableFiles.replaceFile(
          file,
          ByteBuffer.allocate(Long.BYTES + bytes.length).putLong(nextNumber).put(bytes).array());
    }
  }
}
