package io.epochlog.cli.admin;

import io.epochlog.cli.common.ClientCommand;
import io.epochlog.cli.common.CommandException;
import io.epochlog.client.consumer.Barrier;
import io.epochlog.client.consumer.LogReader;
import io.epochlog.core.row.RowBatch;
import java.time.Duration;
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
      "Print a consumer's undelivered rows, and commit each epoch after writing it.",
      "It uses the credentials of consumer.yaml, beside client.yaml."
    })
public final class ConsumeCommand extends ClientCommand
    implements Callable<Integer>, LogReader.Handler {
  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(1);

  enum Format {
    JSONL
  }

  @Parameters(index = "0", paramLabel = "JOB")
  String jobName = "";

  @Parameters(index = "1", paramLabel = "SINK")
  String sinkName = "";

  @Option(
      names = "--follow",
      description = "Continue after the last checkpoint, until the input ends.")
  boolean follow;

  @Option(names = "--format", paramLabel = "jsonl", description = "Default: jsonl.")
  Format format = Format.JSONL;

  @Option(
      names = "--no-commit",
      description = "Commit nothing, and print a token for 'sink commit' to standard error.")
  boolean noCommit;

  private @Nullable Barrier newBarrier;

  @Override
  public Integer call() throws InterruptedException {
    if (follow && noCommit) {
      throw new CommandException(
          "--follow cannot be combined with --no-commit, because 'sink commit' would end this reader; run the command repeatedly without --follow");
    }
    try (LogReader reader = LogReader.open(createReaderConfig(jobName, sinkName))) {
      long endEpoch = noCommit ? reader.getLastReadableEpoch() : reader.getHeadEpoch();
      Barrier barrier = reader.getStart();
      while (follow ? !reader.hasEnded() : barrier.getEpoch() < endEpoch) {
        reader.pollRows(POLL_TIMEOUT, this);
        if (hasOutputFailed()) {
          throw new CommandException(
              "cannot write to standard output; the rows after epoch %d are not committed"
                  .formatted(barrier.getEpoch()));
        }
        if (newBarrier != null) {
          barrier = newBarrier;
          newBarrier = null;
          if (!noCommit) {
            reader.commitBarrier(barrier);
          }
        }
      }
      if (noCommit) {
        printNotice(barrier.getPosition());
      }
    }
    return ExitCode.OK;
  }

  @Override
  public void handleRows(RowBatch rows) {
    printText(RowJson.formatRows(rows, rows.getRowCount(), /* hasSequences= */ true));
  }

  @Override
  public void handleBarrier(Barrier barrier) {
    newBarrier = barrier;
  }
}
