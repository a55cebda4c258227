package io.epochlog.jobs;

import io.epochlog.client.admin.AdminClient;
import io.epochlog.client.connector.ConnectorRegistry;
import io.epochlog.client.connector.SourceFactory;
import io.epochlog.client.ownership.SharingRules;
import io.epochlog.core.feature.FeatureLevel;
import io.epochlog.jobs.common.CommandException;
import io.epochlog.jobs.jobfile.StoredJob;
import io.epochlog.rpc.CommandSender.RetentionWait;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.proto.ChangeJobRequest;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.GetJobCatalogResponse;
import io.epochlog.rpc.proto.NewSink;
import io.epochlog.rpc.proto.SinkSpec;
import java.util.List;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Checks a change against one version of the job catalog, and applies it only to that version. */
public final class CatalogTransaction {
  private static final Logger NOTICES = LoggerFactory.getLogger(SourceFactory.NOTICE_LOGGER);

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
    boolean defersAdoption =
        change.getAdoption().getSerializedSize() > 0
            && !FeatureLevel.fromNumber(catalog.getFeatureLevel()).isAtLeast(FeatureLevel.V0_4);
    if (defersAdoption) {
      listNewSinks(change).forEach(sink -> sink.setPendingAdoption(change.getAdoption()));
    }
    admin.changeJob(change.build(), wait);
    if (defersAdoption && listNewSinks(change).isEmpty()) {
      NOTICES.info(
          "Feature level 0.3 stores {} and {} only for new sinks. If the sink stops after 'epochlog cluster finalize-upgrade', pass the option to 'epochlog sink adopt'.",
          SharingRules.REPLAY_OPTION,
          SharingRules.ROWS_MOVED_OPTION);
    }
  }

  private static List<SinkSpec.Builder> listNewSinks(ChangeJobRequest.Builder change) {
    return switch (change.getChangeCase()) {
      case SUBMIT_JOB ->
          change.getSubmitJobBuilder().getSinksBuilderList().stream()
              .map(NewSink.Builder::getSpecBuilder)
              .toList();
      case ADD_SINK -> List.of(change.getAddSinkBuilder().getSinkBuilder().getSpecBuilder());
      default -> List.of();
    };
  }
}
