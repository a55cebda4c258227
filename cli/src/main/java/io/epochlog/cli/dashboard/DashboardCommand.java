package io.epochlog.cli.dashboard;

import io.epochlog.cli.common.ClientCommand;
import io.epochlog.client.admin.AdminClient;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code epochlog dashboard}. */
@Command(
    name = "dashboard",
    description = "Serve a live page of the status on loopback, until interrupted.")
public final class DashboardCommand extends ClientCommand implements Callable<Void> {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(3);

  @Option(
      names = "--port",
      paramLabel = "PORT",
      defaultValue = "7399",
      description = "Default: ${DEFAULT-VALUE}. 0 picks a free port.")
  private int port;

  @Override
  public Void call() throws IOException, InterruptedException {
    try (AdminClient admin = createAdminClient(CALL_TIMEOUT);
        DashboardServer server = new DashboardServer(admin, port)) {
      printLine("The dashboard is at " + server.getUrl());
      Thread.currentThread().join();
    }
    return null;
  }
}
