package io.epochlog.examples;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.epochlog.client.consumer.Barrier;
import io.epochlog.client.consumer.LogReader;
import io.epochlog.client.consumer.ReaderConfig;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.storage.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/**
 * Counts and sums the rows of totals.yaml exactly once, by storing its totals together with its
 * position. The arguments are the cluster's {@code consumer.yaml} and the file of the totals.
 */
public final class ConsumerJob implements LogReader.Handler {
  private final LogReader reader;
  private final Path stateFile;
  private List<String> storedState;
  private long rowCount;
  private long totalCents;

  ConsumerJob(LogReader reader, Path stateFile, List<String> state) {
    this.reader = reader;
    this.stateFile = stateFile;
    storedState = state;
    rowCount = Long.parseLong(state.get(0));
    totalCents = Long.parseLong(state.get(1));
  }

  /** Continues from the stored totals until the job's input has ended. */
  public static void main(String[] arguments) throws IOException, InterruptedException {
    Path stateFile = Path.of(arguments[1]).toAbsolutePath();
    List<String> state = readState(stateFile);
    ReaderConfig config =
        ReaderConfig.create(Path.of(arguments[0]), "totals", "reader")
            .withPositions(state.subList(2, state.size()));
    try (LogReader reader = LogReader.open(config)) {
      // The previous run may have ended between storing its totals and committing.
      reader.commitBarrier(reader.getStart());
      ConsumerJob job = new ConsumerJob(reader, stateFile, state);
      while (!reader.hasEnded()) {
        reader.pollRows(Duration.ofSeconds(1), job);
      }
    }
  }

  @Override
  public void handleRows(RowBatch rows) {
    rowCount += rows.getRowCount();
    for (int row = 0; row < rows.getRowCount(); row++) {
      totalCents += rows.getColumn(0).getLong(row);
    }
  }

  @Override
  public void handleBarrier(Barrier barrier) {
    List<String> state = List.of("" + rowCount, "" + totalCents, barrier.getPosition());
    try (StateLock unusedLock = new StateLock(stateFile)) {
      // A superseded reader may get barriers before it learns of its successor.
      if (!readState(stateFile).equals(storedState)) {
        throw new IllegalStateException("another process has written " + stateFile);
      }
      DurableFiles.replaceFile(stateFile, (String.join("\n", state) + "\n").getBytes(UTF_8));
      storedState = state;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    reader.commitBarrier(barrier);
  }

  private static List<String> readState(Path stateFile) throws IOException {
    return Files.exists(stateFile) ? Files.readAllLines(stateFile) : List.of("0", "0");
  }
}
