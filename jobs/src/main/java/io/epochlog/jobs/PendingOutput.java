package io.epochlog.jobs;

import io.epochlog.client.admin.AdminClient;
import io.epochlog.client.connector.InvalidOptionException;
import io.epochlog.client.connector.SourceFactory;
import io.epochlog.client.connector.SourceState;
import io.epochlog.jobs.common.CommandException;
import io.epochlog.jobs.common.Plugins;
import io.epochlog.jobs.jobfile.StoredJob;
import java.io.IOException;

/** Has a job's source write what its saved offsets record as pending, such as dead letters. */
final class PendingOutput {
  private PendingOutput() {}

  /**
   * Runs {@code drop} once nothing is pending, and then writes what the job has saved meanwhile.
   */
  static void dropAfterWriting(AdminClient admin, String jobName, Runnable drop) {
    String logId = admin.getJobStatus(jobName).getLogId();
    writeOutput(
        admin,
        logId,
        "job "
            + jobName
            + " is not dropped: %s; repeat the command, or pass "
            + EndedSinks.DISCARD_OPTION);
    drop.run();
    writeOutput(
        admin, logId, "job " + jobName + " is dropped, and its last output is not written: %s");
  }

  private static void writeOutput(AdminClient admin, String logId, String failureFormat) {
    SourceState saved =
        admin
            .findJobRecord(logId)
            .filter(record -> record.getSpec().hasSource())
            .map(record -> new StoredJob(record).getSourceState())
            .orElse(null);
    if (saved == null) {
      return;
    }
    SourceFactory factory;
    try {
      factory = Plugins.loadConnectors().getSourceFactory(saved.options().getType());
    } catch (InvalidOptionException _) {
      // Dropping a job does not require its plug-in on this machine.
      return;
    }
    try {
      factory.writePendingOutput(saved);
    } catch (IOException | InvalidOptionException e) {
      throw new CommandException(failureFormat.replace("%s", String.valueOf(e.getMessage())), e);
    }
  }
}
