package io.epochlog.cli.report;

import io.epochlog.cli.common.BaseCommand;
import io.epochlog.jobs.common.CommandException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code epochlog report}. */
@Command(
    name = "report",
    description = "Turn the output of 'record' into report.html, plot.svg and summary.json.")
@SuppressWarnings("NullAway.Init") // Injected by picocli.
public final class ReportCommand extends BaseCommand implements Callable<Integer> {
  @Parameters(paramLabel = "DIR", description = "The recording. The results are written there.")
  private Path directory;

  @Option(names = "--title", description = "The heading of the page.")
  private String title = "epochlog run";

  @Option(
      names = "--checkpoint-interval",
      paramLabel = "DURATION",
      description = "The job's interval, by which skipped barriers are counted (default: 1s).")
  private Duration interval = Duration.ofSeconds(1);

  @Override
  public Integer call() throws IOException {
    if (interval.toMillis() < 1) {
      throw new CommandException("--checkpoint-interval: expected at least 1ms");
    }
    Recording recording = Recording.readDirectory(directory);
    RunSummary summary = RunSummary.computeSummary(recording, interval);
    ReportPage page = new ReportPage(recording, summary);
    Files.writeString(
        directory.resolve("summary.json"),
        RecordingFiles.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(summary) + "\n");
    Files.writeString(directory.resolve("plot.svg"), page.renderPlot() + "\n");
    printLine(
        "Wrote " + Files.writeString(directory.resolve("report.html"), page.renderPage(title)));
    return 0;
  }
}
