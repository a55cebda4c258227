package io.epochlog.cli.admin;

import io.epochlog.client.admin.AdminClient;
import io.epochlog.jobs.common.CommandException;
import io.epochlog.jobs.common.JobStatuses;
import io.epochlog.rpc.proto.JobStatus;
import org.jspecify.annotations.Nullable;

/**
 * Fetches the status of a job for one command. The first status binds the names to ids, because a
 * later job or sink may reuse a name.
 */
final class JobPoller {
  private final String jobName;
  private final @Nullable String sinkName;
  private @Nullable JobStatus firstStatus;

  JobPoller(String jobName) {
    this(jobName, null);
  }

  JobPoller(String jobName, @Nullable String sinkName) {
    this.jobName = jobName;
    this.sinkName = sinkName;
  }

  JobStatus fetchStatus(AdminClient admin) {
    return checkIdentity(admin.getJobStatus(jobName));
  }

  /** Returns {@code job}, or throws unless it has the job and the sink of the first status. */
  JobStatus checkIdentity(JobStatus job) {
    if (firstStatus == null) {
      firstStatus = job;
    }
    AdminClient.checkSameJob(firstStatus, job);
    if (sinkName != null
        && !JobStatuses.selectSink(job, sinkName)
            .getSinkId()
            .equals(JobStatuses.selectSink(firstStatus, sinkName).getSinkId())) {
      throw new CommandException(
          "sink %s was removed during this command, and another sink has its name"
              .formatted(sinkName));
    }
    return job;
  }
}
