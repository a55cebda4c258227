package io.epochlog.cli.status;

import io.epochlog.cli.common.ClientCommand;
import io.epochlog.client.admin.AdminClient;
import io.epochlog.jobs.common.CommandException;
import io.epochlog.jobs.common.Formats;
import io.epochlog.jobs.common.Polling;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.GetStatusResponse;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code epochlog status}. */
@Command(name = "status", description = "Show replication health, backlogs, sinks and errors.")
public final class StatusCommand extends ClientCommand implements Runnable {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration WATCH_INTERVAL = Duration.ofSeconds(1);
  private static final String CLEAR_SCREEN = "\033[H\033[2J";

  @Parameters(arity = "0..1", paramLabel = "JOB", description = "Show only this job.")
  private @Nullable String jobName;

  @Option(
      names = "--timing",
      description =
          "Show the job's last minute by stage, and its slowest splits, workers and shards.")
  private boolean timing;

  @Option(names = "--json", description = "Print one JSON object on one line.")
  private boolean json;

  @Option(names = "--watch", description = "Print the status every second until interrupted.")
  private boolean watch;

  @Override
  public void run() {
    if (timing && jobName == null) {
      throw new CommandException("--timing needs a job: epochlog status JOB --timing");
    }
    try (AdminClient admin = createAdminClient(CALL_TIMEOUT)) {
      if (!watch) {
        printText(fetchStatusText(admin));
        return;
      }
      while (printNextStatus(admin)) {
        Polling.sleepFor(WATCH_INTERVAL);
      }
    }
  }

  /** Returns false once standard output is closed, as by {@code head}. */
  private boolean printNextStatus(AdminClient admin) {
    try {
      String text = fetchStatusText(admin);
      String separator = isInteractive() ? CLEAR_SCREEN : "\n";
      printText(
          json ? text : separator + Formats.formatTime(System.currentTimeMillis()) + "\n" + text);
    } catch (RpcException e) {
      if (e.getCode() != ErrorCode.TIMEOUT) {
        throw e;
      }
      printNotice("epochlog: " + e.getMessage());
    }
    return !System.out.checkError();
  }

  private String fetchStatusText(AdminClient admin) {
    GetStatusResponse status =
        jobName == null ? admin.getStatus() : admin.getStatus(jobName, timing);
    if (json) {
      return StatusJson.formatStatus(status, timing) + "\n";
    }
    return timing ? TimingText.formatTiming(status) : StatusText.formatStatus(status);
  }
}
