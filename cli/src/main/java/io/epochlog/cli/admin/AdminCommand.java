package io.epochlog.cli.admin;

import io.epochlog.cli.admin.StatusWaiter.Progress;
import io.epochlog.cli.common.ClientCommand;
import io.epochlog.client.admin.AdminClient;
import io.epochlog.client.connector.ConnectorRegistry;
import io.epochlog.jobs.EndedSinks;
import io.epochlog.jobs.JobAdmin;
import io.epochlog.jobs.common.CommandException;
import io.epochlog.jobs.common.Plugins;
import io.epochlog.rpc.CommandSender.RetentionWait;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.proto.ErrorCode;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;

/** What the job, sink and node commands share. */
abstract class AdminCommand extends ClientCommand {
  static final String DISCARD_OPTION = EndedSinks.DISCARD_OPTION;
  static final String DISCARD_DESCRIPTION =
      "Go ahead at once, even if saved rows are lost to a sink.";
  static final String DISCARD_RETAINED_OPTION = "--discard-retained";
  static final String DISCARD_RETAINED_DESCRIPTION =
      "End the sink once its target has held the rows for 60 s of a longer retention.";
  static final String DEFAULT_TIMEOUT = "10m";
  static final String TIMEOUT_DESCRIPTION = "Default: " + DEFAULT_TIMEOUT + ".";

  static final String RETENTION_TIMEOUT = "3m";
  static final String RETENTION_TIMEOUT_DESCRIPTION =
      "For the target to hold its rows for the retention, or 60 s if that is less. Default: "
          + RETENTION_TIMEOUT
          + ".";

  /** Loads the connectors at the feature level of the selected cluster, if one is selected. */
  final ConnectorRegistry loadConnectors() {
    ConnectorRegistry connectors = Plugins.loadConnectors();
    return isClusterSelected()
        ? connectors.withFeatureLevel(queryCluster(AdminClient::getFeatureLevel))
        : connectors;
  }

  final JobAdmin createJobAdmin(AdminClient admin) {
    return new JobAdmin(admin, Plugins.loadConnectors(), this::printNotice);
  }

  /** Returns a wait that prints each new reason, so that a pause of a minute is explained. */
  final RetentionWait createRetentionWait(Duration timeout) {
    Set<String> printedReasons = new HashSet<>();
    return new RetentionWait(
        timeout,
        reason -> {
          if (printedReasons.add(reason)) {
            printNotice("Waiting: " + reason + ".");
          }
        });
  }

  /** Explains a wait for the retention that has timed out. */
  static CommandException createRetentionError(RpcException refusal, String alternative) {
    return new CommandException(
        "timed out (see --timeout): %s. Check the sink's error in the status, and pause a job that still saves rows; or %s"
            .formatted(refusal.getError().getMessage(), alternative),
        refusal);
  }

  /** Waits for a goal and prints the result. In a terminal it also prints the progress. */
  final void waitForGoal(Function<AdminClient, Progress> poller, Duration timeout) {
    printLine(pollGoal(poller, timeout));
  }

  /** Like {@link #waitForGoal}, but returns the goal's description. */
  final String pollGoal(Function<AdminClient, Progress> poller, Duration timeout) {
    boolean reportsProgress = isInteractive();
    StatusWaiter waiter =
        new StatusWaiter(
            description -> {
              if (reportsProgress) {
                printNotice(description);
              }
            });
    try (AdminClient admin = createAdminClient(StatusWaiter.CALL_TIMEOUT)) {
      return waiter.waitUntilDone(() -> poller.apply(admin), timeout);
    }
  }

  /** Runs a removal. The coordinator counts the undelivered rows; this adds the flag's name. */
  final void removeFromCluster(Consumer<AdminClient> removal, String confirmation) {
    try {
      changeCluster(removal, confirmation);
    } catch (RpcException e) {
      if (e.getCode() == ErrorCode.RETENTION_PENDING) {
        throw createRetentionError(e, "pass " + DISCARD_OPTION);
      }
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
