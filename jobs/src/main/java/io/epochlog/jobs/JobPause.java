package io.epochlog.jobs;

import io.epochlog.client.admin.AdminClient;
import io.epochlog.rpc.proto.UpdateJobRequest;
import java.util.function.Consumer;

/** Holds a job's offsets still for a change that depends on them, until it is closed. */
final class JobPause implements AutoCloseable {
  private final AdminClient admin;
  private final UpdateJobRequest.Builder request;
  private final Consumer<String> printer;

  JobPause(AdminClient admin, String jobName, Consumer<String> printer) {
    this.admin = admin;
    this.printer = printer;
    request = UpdateJobRequest.newBuilder().setJobName(jobName);
  }

  /** Does nothing if the job is paused already. */
  void pauseJob() {
    String jobName = request.getJobName();
    if (!request.getPaused() && !admin.getJobStatus(jobName).getState().equals("paused")) {
      printer.accept(
          "Pausing job %s for this update. If the command is interrupted, run job resume."
              .formatted(jobName));
      admin.updateJob(request.setPaused(true).build());
    }
  }

  /** Resumes the job if {@link #pauseJob} has paused it. */
  @Override
  public void close() {
    if (request.getPaused()) {
      admin.updateJob(request.setPaused(false).build());
    }
  }
}
