package io.epochlog.cli.admin;

import com.google.common.base.Stopwatch;
import io.epochlog.cli.common.CommandException;
import io.epochlog.cli.common.Formats;
import io.epochlog.cli.common.Polling;
import io.epochlog.cli.common.YamlValue;
import io.epochlog.cli.jobfile.JobUpdateParser;
import io.epochlog.cli.jobfile.JobUpdateParser.ParsedUpdate;
import io.epochlog.cli.jobfile.StoredJob;
import io.epochlog.client.admin.AdminClient;
import io.epochlog.client.connector.ConnectorRegistry;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.proto.ChangeJobRequest;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.UpdateJobRequest;
import java.time.Duration;
import java.util.function.Consumer;

/** Makes a job match the job file {@code root}, in as many steps as its source needs. */
record JobUpdater(
    ConnectorRegistry connectors, YamlValue root, boolean dryRun, boolean allowsReplay) {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  void updateJob(AdminClient admin, Duration stepTimeout, Consumer<String> printer) {
    if (!dryRun) {
      // A file that matches the job sends no change, and must still fence an update that has timed
      // out.
      admin.updateJob(
          UpdateJobRequest.newBuilder()
              .setJobName(admin.getJobStatus(root.getField("name").getName()).getName())
              .build());
    }
    Stopwatch stepStopwatch = Stopwatch.createStarted();
    for (boolean isFirstStep = true; ; isFirstStep = false) {
      ParsedUpdate step = runStep(admin, printer);
      String jobName = step.job().getName();
      if (!step.changes().isEmpty()) {
        printer.accept("%s job %s:".formatted(dryRun ? "Would update" : "Updated", jobName));
        step.changes().forEach(change -> printer.accept("  " + change));
        stepStopwatch.reset().start();
      } else if (isFirstStep && step.pendingWork().isEmpty()) {
        printer.accept("Job %s already matches the file.".formatted(jobName));
      }
      if (isFirstStep && !step.pendingWork().isEmpty()) {
        printer.accept(step.pendingWork());
      }
      if (dryRun || step.pendingWork().isEmpty()) {
        return;
      }
      if (stepStopwatch.elapsed().compareTo(stepTimeout) >= 0) {
        throw new CommandException(
            "timed out after %s (see --timeout): %s; run the command again"
                .formatted(Formats.formatDuration(stepTimeout), step.pendingWork()));
      }
      Polling.sleepFor(POLL_INTERVAL);
    }
  }

  /**
   * An update that depends on the offsets may never apply while they advance, so it pauses the job.
   */
  private ParsedUpdate runStep(AdminClient admin, Consumer<String> printer) {
    try (JobPause pause = new JobPause(admin, root.getField("name").getName(), printer)) {
      return CatalogTransaction.runTransaction(admin, transaction -> applyStep(transaction, pause));
    }
  }

  private ParsedUpdate applyStep(CatalogTransaction transaction, JobPause pause) {
    StoredJob job = transaction.getJob(root.getField("name").getName());
    ParsedUpdate parsed = JobUpdateParser.parseUpdate(connectors, root, job);
    if (!parsed.changes().isEmpty()) {
      if (!allowsReplay) {
        transaction.createGuard(connectors).checkUpdate(job, parsed);
      }
      if (!dryRun) {
        try {
          transaction
              .createRequirementCommit(connectors, job, pause)
              .commitChange(
                  job,
                  parsed.update().getSinksList(),
                  ChangeJobRequest.newBuilder()
                      .setUpdateJob(parsed.update())
                      .setAdoption(
                          ReplayGuard.createAdoption(allowsReplay, /* areRowsMoved= */ false)),
                  transaction::commitChange);
        } catch (RpcException e) {
          if (e.getCode() == ErrorCode.FENCED && parsed.update().getCheckedOffsetsCount() > 0) {
            pause.pauseJob();
          }
          throw e;
        }
      }
    }
    return parsed;
  }
}
