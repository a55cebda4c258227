package io.epochlog.cli.admin;

import static java.util.Objects.requireNonNull;

import io.epochlog.cli.common.ClientCommand;
import io.epochlog.cli.common.StandardOutput;
import io.epochlog.client.consumer.Barrier;
import io.epochlog.client.consumer.LogReader;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.schema.Schema;
import io.epochlog.jobs.common.CommandException;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code epochlog consume}. */
@Command(
    name = "consume",
    description = {
      "Print a consumer's undelivered rows, and commit each epoch after writing it to a file.",
      "It uses the credentials of consumer.yaml, beside client.yaml."
    })
public final class ConsumeCommand extends ClientCommand
    implements Callable<Integer>, LogReader.Handler {
  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(1);

  enum Format {
    JSONL,
    ARROW
  }

  @Parameters(index = "0", paramLabel = "JOB")
  String jobName = "";

  @Parameters(index = "1", paramLabel = "SINK")
  String sinkName = "";

  @Option(
      names = "--follow",
      description = "Continue after the last checkpoint, until the input ends.")
  boolean follow;

  @Option(
      names = "--format",
      paramLabel = "jsonl|arrow",
      description = "JSON Lines (the default), or an Arrow IPC stream.")
  Format format = Format.JSONL;

  @Option(
      names = "--no-commit",
      description = "Commit nothing, and print a token for 'sink commit' to standard error.")
  boolean noCommit;

  @Option(
      names = "--commit-on-write",
      description = "Commit rows once they are in a pipe, even if its reader then fails.")
  boolean commitsOnWrite;

  @Option(
      names = PositionFields.PREFIX_OPTION,
      paramLabel = "TEXT",
      description = PositionFields.PREFIX_DESCRIPTION)
  String positionPrefix = PositionFields.DEFAULT_PREFIX;

  private @Nullable PositionFields fields;
  private @Nullable Barrier newBarrier;
  private @Nullable ArrowRowWriter arrowWriter;
  private boolean wasPaused;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (follow && noCommit) {
      throw new CommandException(
          "--follow cannot be combined with --no-commit, because 'sink commit' would end this reader; run the command repeatedly without --follow");
    }
    if (noCommit && commitsOnWrite) {
      throw new CommandException("--no-commit cannot be combined with --commit-on-write");
    }
    if (!noCommit && !commitsOnWrite && StandardOutput.isPiped()) {
      throw new CommandException(
          "standard output is a pipe, whose reader may fail before it has stored the rows; pass --no-commit and run 'sink commit' afterwards, write to a file, or accept that loss with --commit-on-write");
    }
    StandardOutput.syncName();
    try (LogReader reader = LogReader.open(createReaderConfig(jobName, sinkName));
        ArrowRowWriter writer = prepareOutput(reader.getSchema())) {
      arrowWriter = writer;
      long endEpoch = noCommit ? reader.getLastReadableEpoch() : reader.getHeadEpoch();
      Barrier barrier = reader.getStart();
      while (follow ? !reader.hasEnded() : barrier.getEpoch() < endEpoch) {
        reportPause(reader.isPaused());
        reader.pollRows(POLL_TIMEOUT, this);
        if (hasOutputFailed() || System.out.checkError()) {
          throw new CommandException(
              "cannot write to standard output; the rows after epoch %d are not committed"
                  .formatted(barrier.getEpoch()));
        }
        if (newBarrier != null) {
          barrier = newBarrier;
          newBarrier = null;
          if (!noCommit) {
            StandardOutput.syncContent();
            reader.commitBarrier(barrier);
          }
        }
      }
      if (writer != null) {
        writer.endStream();
      }
      StandardOutput.syncContent();
      if (noCommit) {
        printNotice(barrier.getPosition());
      }
    }
    return ExitCode.OK;
  }

  @Override
  public void handleRows(RowBatch rows) {
    if (arrowWriter != null) {
      arrowWriter.writeRows(rows);
    } else {
      printText(
          RowJson.formatRows(
              rows, rows.getRowCount(), /* hasSequences= */ true, requireNonNull(fields)));
    }
  }

  @Override
  public void handleBarrier(Barrier barrier) {
    newBarrier = barrier;
  }

  /**
   * Returns the token in what {@code --no-commit} has printed to standard error, where the JVM and
   * the logger print lines too. Text without exactly one token is returned unchanged.
   */
  static String extractToken(String errorOutput) {
    List<String> tokens = errorOutput.lines().filter(Barrier::isPosition).toList();
    return tokens.size() == 1 ? tokens.getFirst() : errorOutput;
  }

  /** Returns the writer of the Arrow format, if that is selected. */
  private @Nullable ArrowRowWriter prepareOutput(Schema schema) throws IOException {
    fields = PositionFields.create(positionPrefix, schema);
    return format == Format.ARROW ? new ArrowRowWriter(schema, fields, System.out) : null;
  }

  /** With {@code --no-commit} a pause is an error, because standard error carries the token. */
  private void reportPause(boolean paused) {
    if (paused == wasPaused) {
      return;
    }
    wasPaused = paused;
    String message =
        "consumer %s is paused, and gets no rows until 'epochlog sink resume %s %s'"
            .formatted(sinkName, jobName, sinkName);
    if (noCommit) {
      throw new CommandException(message);
    }
    printNotice(paused ? "Waiting: " + message + "." : "Consumer " + sinkName + " was resumed.");
  }
}
