package io.epochlog.system.faults;

import io.epochlog.rpc.proto.JobStatus;
import io.epochlog.rpc.proto.UpdateJobRequest;
import java.util.List;
import java.util.concurrent.ExecutionException;

/** Offers the rows of {@link ChainedSourceFactory} to a recorded job. */
interface RecordedSource extends AutoCloseable {
  /** Returns the fields of the job file's {@code source}. */
  String formatJobFields();

  /** Runs once the job exists. */
  default void startInput() {}

  /**
   * Returns a detailed status once every sink has every saved row. A last generation first extends
   * each chain from its checkpointed offset, which verifies that offset.
   */
  default JobStatus finishInput(JobControl job) throws ExecutionException, InterruptedException {
    JobStatus before = job.getStatus();
    job.updateJob(
        UpdateJobRequest.newBuilder().setParallelism(before.getSpec().getParallelism() + 1));
    job.waitForJob("a new generation", next -> next.getGeneration() > before.getGeneration());
    job.waitForSavedRows();
    return job.pauseAndDrain();
  }

  /** Returns the loopback ports to which the workers connect. */
  default List<Integer> getServerPorts() {
    return List.of();
  }

  @Override
  default void close() {}
}
