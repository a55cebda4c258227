package io.epochlog.cli.admin;

import io.epochlog.client.admin.AdminClient;
import io.epochlog.client.connector.ConnectorRegistry;
import io.epochlog.client.connector.InputRequirement;
import io.epochlog.client.connector.KeyOrderCheckingSink;
import io.epochlog.client.connector.Sink;
import io.epochlog.client.connector.SinkException;
import io.epochlog.core.id.LogId;
import io.epochlog.jobs.CatalogTransaction;
import io.epochlog.jobs.common.CommandException;
import io.epochlog.jobs.common.JobStatuses;
import io.epochlog.jobs.jobfile.SinkTargets;
import io.epochlog.jobs.jobfile.StoredJob;
import io.epochlog.rpc.proto.JobStatus;
import java.util.function.Consumer;

/** Implements {@code sink accept-order} and {@code sink moved-keys}. */
record MovedKeyCommands(JobStatus job, String sinkName, KeyOrderCheckingSink sink) {
  /** Looks the sink up, and refuses one that cannot stop at a moved key. */
  static MovedKeyCommands createForSink(
      AdminClient admin, ConnectorRegistry connectors, String jobName, String sinkName) {
    JobStatus job = admin.getJobStatus(jobName);
    String name = JobStatuses.selectSink(job, sinkName).getName();
    StoredJob stored = CatalogTransaction.runTransaction(admin, catalog -> catalog.getJob(jobName));
    Sink sink =
        stored
            .findSink(name)
            .flatMap(spec -> SinkTargets.createSink(connectors, stored.getSpec(), spec))
            .orElse(null);
    if (sink instanceof KeyOrderCheckingSink checkingSink
        && sink.getShardCount() == 1
        && sink.getInputRequirements().contains(InputRequirement.KEY_ORDER)) {
      return new MovedKeyCommands(job, name, checkingSink);
    }
    throw new CommandException("sink " + name + " does not check key order");
  }

  /** Accepts the log's order for the saved rows, and returns their last epoch. */
  long acceptOrder(AdminClient admin) {
    admin.updateSink(
        SinkCommand.createUpdate(job.getName(), sinkName)
            .setAcceptedOrderEpoch(job.getCommittedEpoch())
            .build());
    return job.getCommittedEpoch();
  }

  void printMovedKeys(Consumer<String> printer) {
    try {
      sink.readMovedKeys(LogId.parse(job.getLogId()), printer);
    } catch (SinkException e) {
      throw new CommandException(
          "cannot read the moved keys: %s; on a machine that can log in to the sink's target, run: epochlog sink moved-keys %s %s"
              .formatted(e.getMessage(), job.getName(), sinkName),
          e);
    }
  }
}
