package io.epochlog.jobs;

import io.epochlog.client.admin.AdminClient;
import io.epochlog.client.admin.EpochPoints;
import io.epochlog.jobs.common.CommandException;
import io.epochlog.rpc.proto.CheckpointRecord;
import io.epochlog.rpc.proto.JobStatus;
import io.epochlog.rpc.proto.SinkAddition;
import io.epochlog.rpc.proto.SinkStart;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;

/** Resolves the position at which a new sink of {@code jobName} starts. */
public record SinkStarts(Supplier<AdminClient> inspectorFactory, String jobName) {
  private static final String SINK_PREFIX = "sink:";
  private static final String EPOCH_PREFIX = "epoch:";

  /** Takes a value of {@code sink add --from}, or throws {@link IllegalArgumentException}. */
  public SinkAddition.Builder resolveStart(String text) {
    SinkAddition.Builder addition = SinkAddition.newBuilder();
    return switch (text.toLowerCase(Locale.ROOT)) {
      case "backlog" -> addition.setStart(SinkStart.START_AT_BACKLOG);
      case "retained" -> addition.setStart(SinkStart.START_AT_RETAINED);
      case "latest" -> addition.setStart(SinkStart.START_AT_LATEST);
      case String position when position.startsWith(SINK_PREFIX) ->
          addition
              .setStart(SinkStart.START_AT_SINK)
              .setOtherSinkName(text.substring(SINK_PREFIX.length()));
      case String position when position.matches(EPOCH_PREFIX + "[1-9]\\d{0,17}") ->
          resolveEpoch(_ -> Long.parseLong(position.substring(EPOCH_PREFIX.length())));
      default -> {
        Instant time = parseTime(text);
        yield resolveEpoch(inspector -> findEpoch(inspector, time));
      }
    };
  }

  private static Instant parseTime(String text) {
    try {
      return OffsetDateTime.parse(text.replace(' ', 'T')).toInstant();
    } catch (DateTimeParseException e) {
      throw new IllegalArgumentException(
          "expected backlog, retained, latest, sink:NAME, epoch:N or a time with its offset, such as 2027-01-09T14:00Z, but got \"%s\""
              .formatted(text),
          e);
    }
  }

  /** Returns the first epoch whose checkpoint has completed at or after {@code time}. */
  private long findEpoch(AdminClient inspector, Instant time) {
    if (time.isAfter(Instant.now())) {
      throw new CommandException("the time %s is in the future".formatted(time));
    }
    JobStatus job = inspector.getJobStatus(jobName);
    List<CheckpointRecord> history = inspector.getHistory(jobName, 0);
    Optional<CheckpointRecord> lastEarlier = findLastCheckpointBefore(history, time);
    if (lastEarlier.isPresent()) {
      return lastEarlier.get().getEpoch() + 1;
    }
    long rowCount =
        history.stream()
            .filter(record -> record.getEpoch() <= job.getCommittedEpoch())
            .mapToLong(CheckpointRecord::getRowCount)
            .sum();
    if (rowCount < job.getSavedRows()) {
      throw new CommandException(
          "the job's history begins at %s; choose a later time, epoch:N or retained"
              .formatted(getTime(history.getFirst())));
    }
    return 1;
  }

  /**
   * Refuses {@code time} if a checkpoint with rows may have completed on either side of it. One
   * without a recorded time has completed after it was due, and before the next that has one.
   */
  static Optional<CheckpointRecord> findLastCheckpointBefore(
      List<CheckpointRecord> history, Instant time) {
    List<CheckpointRecord> earlier =
        history.stream().takeWhile(record -> getTime(record).isBefore(time)).toList();
    List<CheckpointRecord> ambiguous =
        earlier.reversed().stream()
            .takeWhile(record -> !record.hasCompletedAtMs())
            .filter(record -> record.getRowCount() > 0)
            .toList();
    if (!ambiguous.isEmpty()) {
      throw new CommandException(
          "the leader stopped before it recorded whether epoch %1$d completed before %2$s; start at epoch:%1$d to include its rows, or at epoch:%3$d to omit them"
              .formatted(ambiguous.getLast().getEpoch(), time, ambiguous.getLast().getEpoch() + 1));
    }
    return earlier.isEmpty() ? Optional.empty() : Optional.of(earlier.getLast());
  }

  private static Instant getTime(CheckpointRecord record) {
    return Instant.ofEpochMilli(
        record.hasCompletedAtMs() ? record.getCompletedAtMs() : record.getDueAtMs());
  }

  private SinkAddition.Builder resolveEpoch(ToLongFunction<AdminClient> epochFinder) {
    try (AdminClient inspector = inspectorFactory.get()) {
      long epoch = epochFinder.applyAsLong(inspector);
      JobStatus job = inspector.getDetailedJobStatus(jobName);
      if (epoch > job.getCommittedEpoch() + 1) {
        throw new CommandException(
            "epoch %d is in the future; the job's next epoch is %d"
                .formatted(epoch, job.getCommittedEpoch() + 1));
      }
      if (job.getSinksCount() == 0) {
        throw new CommandException("a job without sinks retains no rows; start at latest");
      }
      return SinkAddition.newBuilder()
          .setStart(SinkStart.START_AT_POINTS)
          .setLogId(job.getLogId())
          .setStartPoints(
              EpochPoints.computePoints(inspector, job, epoch)
                  .orElseThrow(
                      () ->
                          new CommandException(
                              "epoch %d is not retained; start at retained, or at epochs %d to %d"
                                  .formatted(
                                      epoch,
                                      EpochPoints.findFirstRetainedEpoch(job),
                                      job.getCommittedEpoch() + 1))));
    }
  }
}
