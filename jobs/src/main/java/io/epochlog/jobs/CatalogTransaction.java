package io.epochlog.jobs;

import io.epochlog.client.admin.AdminClient;
import io.epochlog.client.connector.ConnectorRegistry;
import io.epochlog.core.feature.FeatureLevel;
import io.epochlog.jobs.common.CommandException;
import io.epochlog.jobs.jobfile.StoredJob;
import io.epochlog.rpc.CommandSender.RetentionWait;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.proto.ChangeJobRequest;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.GetJobCatalogResponse;
import java.util.function.Function;

/** Checks a change against one version of the job catalog, and applies it only to that version. */
public final class CatalogTransaction {

  private final AdminClient admin;
  private final GetJobCatalogResponse catalog;

  private CatalogTransaction(AdminClient admin) {
    this.admin = admin;
    catalog = admin.getJobCatalog();
  }

  /** Runs {@code body} again after each conflict, which means that another change has succeeded. */
  public static <T> T runTransaction(AdminClient admin, Function<CatalogTransaction, T> body) {
    while (true) {
      try {
        return body.apply(new CatalogTransaction(admin));
      } catch (RpcException e) {
        if (e.getCode() != ErrorCode.FENCED) {
          throw e;
        }
      }
    }
  }

  public StoredJob getJob(String jobName) {
    return admin
        .findJobRecord(admin.getJobStatus(jobName).getLogId())
        .filter(job -> !job.getDropped())
        .map(StoredJob::new)
        .orElseThrow(() -> new CommandException("job " + jobName + " was dropped"));
  }

  ReplayGuard createGuard(ConnectorRegistry connectors) {
    return new ReplayGuard(connectors, catalog.getJobsList(), admin::findJobRecord);
  }

  RequirementCommit createRequirementCommit(
      ConnectorRegistry connectors, StoredJob job, JobPause pause) {
    // If the job is gone, the commit is fenced.
    return new RequirementCommit(
        connectors,
        () -> admin.findJobRecord(job.record().getLogId()).map(StoredJob::new).orElse(job),
        pause::pauseJob);
  }

  void commitChange(ChangeJobRequest.Builder change) {
    commitChange(change, RetentionWait.NONE);
  }

  void commitChange(ChangeJobRequest.Builder change, RetentionWait wait) {
    change
        .setExpectedVersion(catalog.getVersion())
        .setCheckedCommandCount(catalog.getCommandCount());
    FeatureLevel level = FeatureLevel.fromNumber(catalog.getFeatureLevel());
    if (!level.canRunJobs()) {
      throw new CommandException(level.describeHeldJobs());
    }
    admin.changeJob(change.build(), wait);
  }
}
