package io.epochlog.jobs;

import io.epochlog.client.admin.AdminClient;
import io.epochlog.client.connector.ConnectorRegistry;
import io.epochlog.jobs.common.YamlValue;
import io.epochlog.jobs.jobfile.JobUpdateParser;
import io.epochlog.jobs.jobfile.JobUpdateParser.ParsedUpdate;
import io.epochlog.jobs.jobfile.StoredJob;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.proto.ChangeJobRequest;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.UpdateJobRequest;
import java.util.function.Consumer;

/** Makes a job match the job file {@code root}. */
record JobUpdater(
    ConnectorRegistry connectors, YamlValue root, boolean dryRun, boolean allowsReplay) {

  void updateJob(AdminClient admin, Consumer<String> printer) {
    if (!dryRun) {
      // A file that matches the job sends no change, and must still fence an update that has timed
      // out.
      admin.updateJob(
          UpdateJobRequest.newBuilder()
              .setJobName(admin.getJobStatus(root.getField("name").getName()).getName())
              .build());
    }
    ParsedUpdate update = runUpdate(admin, printer);
    String jobName = update.job().getName();
    if (update.changes().isEmpty()) {
      printer.accept("Job %s already matches the file.".formatted(jobName));
    } else {
      printer.accept("%s job %s:".formatted(dryRun ? "Would update" : "Updated", jobName));
      update.changes().forEach(change -> printer.accept("  " + change));
    }
  }

  /**
   * An update that depends on the offsets may never apply while they advance, so it pauses the job.
   */
  private ParsedUpdate runUpdate(AdminClient admin, Consumer<String> printer) {
    try (JobPause pause = new JobPause(admin, root.getField("name").getName(), printer)) {
      return CatalogTransaction.runTransaction(
          admin, transaction -> applyUpdate(transaction, pause));
    }
  }

  private ParsedUpdate applyUpdate(CatalogTransaction transaction, JobPause pause) {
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
                      .addAllUnprovenRequirements(parsed.unprovenRequirements())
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
