package io.epochlog.cli.admin;

import static io.epochlog.jobs.common.Formats.formatCount;
import static io.epochlog.jobs.common.Formats.formatSingleLine;
import static java.util.stream.Collectors.joining;

import io.epochlog.cli.admin.StatusWaiter.Progress;
import io.epochlog.jobs.common.CommandException;
import io.epochlog.jobs.common.JobStatuses;
import io.epochlog.rpc.proto.JobStatus;
import io.epochlog.rpc.proto.SinkStatus;
import java.util.List;
import java.util.Optional;

/** Compares the status of a job with the goal of a command. */
final class JobProgress {
  private JobProgress() {}

  /** The goal: the source has ended, and every sink has committed all rows. */
  static Progress measureCompletion(JobStatus job) {
    String description =
        "job %s is %s, with %s rows saved%s%s"
            .formatted(
                job.getName(),
                job.getState(),
                formatCount(job.getSavedRows()),
                formatLastError(job.getLastError()),
                job.getSinksList().stream()
                    .map(sink -> "; " + describeSink(sink))
                    .collect(joining()));
    Optional<String> stoppingError =
        job.getInputRejected()
            ? Optional.of(
                "a split of job %s is stopped: %s"
                    .formatted(job.getName(), formatSingleLine(job.getLastError())))
            : job.getSinksList().stream()
                .flatMap(sink -> findStoppingError(sink).stream())
                .findFirst();
    return job.getState().equals("finished")
        ? measureConfirmation(job.getSinksList(), description)
        : new Progress(false, description, stoppingError);
  }

  /** The goal: that of {@link #measureDelivery}, on a server that cannot be a former primary. */
  static Progress measureConfirmedDelivery(JobStatus job, String sinkName, long epoch) {
    Progress delivery = measureDelivery(job, sinkName, epoch);
    return delivery.isDone()
        ? measureConfirmation(
            List.of(JobStatuses.selectSink(job, sinkName)), delivery.description())
        : delivery;
  }

  /** The goal: one sink has committed every row up to and including {@code epoch}. */
  static Progress measureDelivery(JobStatus job, String sinkName, long epoch) {
    SinkStatus sink = JobStatuses.selectSink(job, sinkName);
    return new Progress(
        (sink.getTruncatedEpoch() >= epoch && !sink.getUnverified())
            || job.getState().equals("finished"),
        describeSink(sink) + ", through epoch " + sink.getTruncatedEpoch(),
        findStoppingError(sink));
  }

  /**
   * The goal: every reader of a sink has resumed from its target's progress, unless it is paused.
   */
  static Progress measureRewind(JobStatus job, String sinkName) {
    SinkStatus sink = JobStatuses.selectSink(job, sinkName);
    if (!sink.getUnverified()) {
      return new Progress(
          true,
          "Sink %s continues from its target's progress.".formatted(sinkName),
          Optional.empty());
    }
    return sink.getState().equals("paused")
        ? new Progress(
            true,
            "Sink %s is paused, and rewinds when it is resumed.".formatted(sinkName),
            Optional.empty())
        : new Progress(false, describeSink(sink), findStoppingError(sink));
  }

  /** The goal: no reader of a paused sink has its target open. */
  static Progress measurePause(JobStatus job, String sinkName) {
    SinkStatus sink = JobStatuses.selectSink(job, sinkName);
    if (sink.getPausePending()) {
      return new Progress(
          false,
          "sink %s is paused, but its target may still be open; waiting for %s%s"
              .formatted(
                  sinkName,
                  sink.getWaitingForCount() == 0
                      ? "a worker"
                      : String.join(", ", sink.getWaitingForList()),
                  formatLastError(sink.getLastError())),
          Optional.empty());
    }
    if (!List.of("paused", "finished").contains(sink.getState())) {
      throw new CommandException("another command has resumed sink " + sinkName);
    }
    return new Progress(true, "Paused sink " + sinkName + ".", Optional.empty());
  }

  /** The goal: a paused job has saved the last rows that its workers have read. */
  static Progress measureJobPause(JobStatus job) {
    if (job.getPausePending()) {
      return new Progress(
          false,
          "job %s is paused, but may still save rows that it has read%s"
              .formatted(job.getName(), formatLastError(job.getLastError())),
          Optional.empty());
    }
    if (!List.of("paused", "draining", "finished").contains(job.getState())) {
      throw new CommandException("another command has resumed job " + job.getName());
    }
    return new Progress(true, "Paused job " + job.getName() + ".", Optional.empty());
  }

  private static Optional<String> findStoppingError(SinkStatus sink) {
    return sink.getState().equals("stopped")
        ? Optional.of(
            "sink %s is stopped: %s"
                .formatted(sink.getName(), formatSingleLine(sink.getLastError())))
        : Optional.empty();
  }

  private static Progress measureConfirmation(List<SinkStatus> sinks, String description) {
    Optional<String> doubt =
        sinks.stream().flatMap(sink -> findUnreachableHostError(sink).stream()).findFirst();
    Optional<SinkStatus> unchecked =
        sinks.stream().filter(SinkStatus::getHostCheckPending).findFirst();
    if (doubt.isPresent() || unchecked.isEmpty()) {
      return new Progress(doubt.isEmpty(), description, doubt);
    }
    return new Progress(
        false,
        "%s; sink %s has not reported a check of its target to the new leader, for which it must be running"
            .formatted(description, unchecked.get().getName()),
        findStoppingError(unchecked.get()));
  }

  private static Optional<String> findUnreachableHostError(SinkStatus sink) {
    return sink.getHostUnreachable() && sink.getRetainedRows() > 0
        ? Optional.of(
            "sink %s has committed its rows, but possibly to a former primary, because a host of its URL does not answer. Restore that host, or remove it with sink update if it was not promoted, and repeat this command"
                .formatted(sink.getName()))
        : Optional.empty();
  }

  private static String describeSink(SinkStatus sink) {
    return "sink %s is %s, with %s rows committed%s"
        .formatted(
            sink.getName(),
            sink.getState(),
            formatCount(sink.getCommittedRows()),
            formatLastError(sink.getLastError()));
  }

  private static String formatLastError(String lastError) {
    return lastError.isEmpty() ? "" : " (last error: " + formatSingleLine(lastError) + ")";
  }
}
