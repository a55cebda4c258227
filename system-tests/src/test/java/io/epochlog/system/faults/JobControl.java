package io.epochlog.system.faults;

import io.epochlog.client.admin.AdminClient;
import io.epochlog.jobs.common.Polling;
import io.epochlog.rpc.proto.GetStatusResponse;
import io.epochlog.rpc.proto.JobStatus;
import io.epochlog.rpc.proto.SinkStatus;
import io.epochlog.rpc.proto.UpdateJobRequest;
import io.epochlog.rpc.proto.UpdateSinkRequest;
import io.epochlog.system.TestCluster;
import java.time.Duration;
import java.util.function.Predicate;

/** Changes and awaits the only job of a cluster. */
record JobControl(AdminClient admin, String jobName) {
  /** Far above any recovery time, so that only a cluster that is stuck exceeds it. */
  static final Duration PROGRESS_TIMEOUT = Duration.ofMinutes(2);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  JobStatus getStatus() {
    return admin.getJobStatus(jobName);
  }

  void updateJob(UpdateJobRequest.Builder request) {
    admin.updateJob(request.setJobName(jobName).build());
  }

  /** Applies {@code request} to every sink. */
  void updateSink(UpdateSinkRequest.Builder request) {
    for (SinkStatus sink : getStatus().getSinksList()) {
      admin.updateSink(request.setJobName(jobName).setSinkName(sink.getName()).build());
    }
  }

  JobStatus waitForJob(String description, Predicate<JobStatus> condition) {
    return waitForStatus(description, status -> condition.test(status.getJobs(0))).getJobs(0);
  }

  GetStatusResponse waitForStatus(String description, Predicate<GetStatusResponse> condition) {
    long deadlineNanos = System.nanoTime() + PROGRESS_TIMEOUT.toNanos();
    while (true) {
      GetStatusResponse status = admin.getStatus();
      if (condition.test(status)) {
        return status;
      }
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new AssertionError("timeout while waiting for " + description + ":\n" + status);
      }
      Polling.sleepFor(POLL_INTERVAL);
    }
  }

  JobStatus waitForSavedRows() {
    long savedRows = getStatus().getSavedRows();
    return waitForJob("more than " + savedRows + " rows", job -> job.getSavedRows() > savedRows);
  }

  /** Requires that each barrier that was due since {@code fromMillis} took less than promised. */
  void assertCheckpointsWithinBound(String period, long fromMillis) {
    long toMillis = System.currentTimeMillis();
    // A completion time is recorded with the next checkpoint.
    waitForSavedRows();
    waitForSavedRows();
    TestCluster.assertCheckpointsWithinBound(
        period, TestCluster.computeLatencies(admin.getHistory(jobName, 0), fromMillis, toMillis));
  }

  void waitForFullReplication() {
    waitForStatus(
        "all nodes to be up, with three replicas of each blob",
        status ->
            status.getUnderReplicatedBlobs() == 0
                && status.getUnavailableBlobs() == 0
                && status.getNodesList().stream().allMatch(node -> node.getState().equals("up")));
  }

  /** Returns a detailed status once every sink has the input's {@code rowCount} rows. */
  JobStatus waitForExactDelivery(long rowCount) {
    waitForJob(
        "the delivery of " + rowCount + " rows",
        job -> job.getSavedRows() >= rowCount && job.getBacklogRows() == 0);
    JobStatus job = admin.getDetailedJobStatus(jobName);
    if (job.getSavedRows() != rowCount) {
      throw new AssertionError("saved " + job.getSavedRows() + " rows; expected " + rowCount);
    }
    return job;
  }

  /** Stops the source, waits until the sink has every saved row, and returns a detailed status. */
  JobStatus pauseAndDrain() {
    updateJob(UpdateJobRequest.newBuilder().setPaused(true));
    long pausedEpoch = getStatus().getCommittedEpoch();
    waitForJob(
        "the delivery of every saved row",
        job ->
            job.getCommittedEpoch() > pausedEpoch + 2
                && job.getLastCheckpoint().getRowCount() == 0
                && job.getBacklogRows() == 0);
    return admin.getDetailedJobStatus(jobName);
  }
}
