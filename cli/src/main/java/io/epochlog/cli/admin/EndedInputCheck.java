package io.epochlog.cli.admin;

import com.google.common.base.Stopwatch;
import com.google.common.base.Suppliers;
import io.epochlog.client.admin.AdminClient;
import io.epochlog.client.connector.ConnectorRegistry;
import io.epochlog.client.connector.InvalidOptionException;
import io.epochlog.client.connector.SourceState;
import io.epochlog.jobs.common.CommandException;
import io.epochlog.jobs.common.Formats;
import io.epochlog.jobs.common.Plugins;
import io.epochlog.jobs.jobfile.StoredJob;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.JobStatus;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Supplier;

/** Asks the source of a job without writers whether its input is still the one that was read. */
final class EndedInputCheck {
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(2);

  private final Stopwatch checkAge = Stopwatch.createStarted();
  private final Supplier<ConnectorRegistry> connectors = Suppliers.memoize(Plugins::loadConnectors);

  /**
   * Returns {@code job}.
   *
   * @throws CommandException if its input has ended and has changed since
   */
  JobStatus checkJob(AdminClient admin, JobStatus job) {
    if (job.getState().equals("finished")
        || (job.getState().equals("draining")
            && checkAge.elapsed().compareTo(CHECK_INTERVAL) > 0)) {
      checkAge.reset().start();
      Optional<String> change = findSourceState(admin, job).flatMap(this::findChange);
      if (change.isPresent()) {
        throw new CommandException(
            "the input of job %s has changed after its end: %s"
                .formatted(job.getName(), Formats.formatSingleLine(change.orElseThrow())));
      }
    }
    return job;
  }

  private Optional<String> findChange(SourceState state) {
    try {
      return connectors.get().getSourceFactory(state.options().getType()).findChangedInput(state);
    } catch (InvalidOptionException e) {
      // Waiting for a job does not require its plug-in on this machine.
      return Optional.empty();
    }
  }

  private static Optional<SourceState> findSourceState(AdminClient admin, JobStatus job) {
    try {
      return admin
          .findJobRecord(job.getLogId())
          .filter(record -> record.getInputEnded() && record.getSpec().hasSource())
          .map(record -> new StoredJob(record).getSourceState());
    } catch (RpcException e) {
      // An inspector may wait for a job, but may not read its options.
      if (e.getCode() != ErrorCode.PERMISSION_DENIED) {
        throw e;
      }
      return Optional.empty();
    }
  }
}
