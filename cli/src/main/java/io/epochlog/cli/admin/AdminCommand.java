package io.epochlog.cli.admin;

import io.epochlog.cli.admin.StatusWaiter.Progress;
import io.epochlog.cli.common.ClientCommand;
import io.epochlog.cli.common.CommandException;
import io.epochlog.client.admin.AdminClient;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.proto.ErrorCode;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.Function;

/** What the job, sink and node commands share. */
abstract class AdminCommand extends ClientCommand {
  static final String DISCARD_OPTION = "--discard-undelivered";
  static final String DISCARD_DESCRIPTION = "Go ahead even if saved rows are lost to a sink.";
  static final String DEFAULT_TIMEOUT = "10m";
  static final String TIMEOUT_DESCRIPTION = "Default: " + DEFAULT_TIMEOUT + ".";

  /** Waits for a goal and prints the result. In a terminal it also prints the progress. */
  final void waitForGoal(Function<AdminClient, Progress> poller, Duration timeout) {
    boolean reportsProgress = isInteractive();
    StatusWaiter waiter =
        new StatusWaiter(
            description -> {
              if (reportsProgress) {
                printNotice(description);
              }
            });
    try (AdminClient admin = createAdminClient(StatusWaiter.CALL_TIMEOUT)) {
      printLine(waiter.waitUntilDone(() -> poller.apply(admin), timeout));
    }
  }

  /** Runs a removal. The coordinator counts the undelivered rows; this adds the flag's name. */
  final void removeFromCluster(Consumer<AdminClient> removal, String confirmation) {
    try {
      changeCluster(removal, confirmation);
    } catch (RpcException e) {
      if (e.getCode() != ErrorCode.FAILED_PRECONDITION) {
        throw e;
      }
      String reason = e.getError().getMessage();
      throw new CommandException(
          reason.contains(DISCARD_OPTION) || !reason.contains("undelivered")
              ? reason
              : reason + "; wait for their delivery, or pass " + DISCARD_OPTION,
          e);
    }
  }
}
