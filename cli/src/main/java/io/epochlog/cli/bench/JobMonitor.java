package io.epochlog.cli.bench;

import com.google.common.primitives.Longs;
import io.epochlog.cli.verify.InputRows;
import io.epochlog.client.admin.AdminClient;
import io.epochlog.jobs.common.CommandException;
import io.epochlog.jobs.common.Formats;
import io.epochlog.jobs.common.Polling;
import io.epochlog.rpc.proto.JobStatus;
import io.epochlog.rpc.proto.SinkStatus;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Polls a benchmark's job while the run waits for something, and keeps its checkpoints. */
final class JobMonitor {
  /** Several polls per checkpoint. They cost coordinator CPU, which the run counts. */
  static final Duration SLOW_POLL = Duration.ofMillis(250);

  static final Duration FAST_POLL = Duration.ofMillis(20);
  private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(5);

  /** Well within the 10,000 checkpoints that the coordinator keeps. */
  private static final int HISTORY_FETCH_EPOCHS = 1000;

  private final AdminClient admin;
  private final InputRows input;
  private final @Nullable KafkaInput kafka;
  private final Runnable healthCheck;
  private final Consumer<String> notices;
  private final CheckpointHistory history = new CheckpointHistory();
  private final SaveDelays saveDelays;
  private final long startNanos = System.nanoTime();
  private JobStatus status = JobStatus.getDefaultInstance();
  private boolean recordingSaves;
  private boolean backpressured;
  private long lastProgressNanos = startNanos;

  JobMonitor(AdminClient admin, BenchJob job, Runnable healthCheck, Consumer<String> notices) {
    this.admin = admin;
    this.kafka = job.kafka();
    this.input = job.getRows();
    this.healthCheck = healthCheck;
    this.notices = notices;
    this.saveDelays = new SaveDelays(job.source().getSchedule());
  }

  JobStatus getStatus() {
    return status;
  }

  SinkStatus getSinkStatus() {
    return getSinkStatus(status);
  }

  static SinkStatus getSinkStatus(JobStatus job) {
    return job.getSinksList().stream()
        .filter(sink -> sink.getName().equals(BenchSink.NAME))
        .findFirst()
        .orElseThrow();
  }

  SaveDelays getSaveDelays() {
    return saveDelays;
  }

  /** Returns whether the backlog cap held back the writers while saves were recorded. */
  boolean wasBackpressured() {
    return backpressured;
  }

  void setRecordingSaves(boolean recording) {
    recordingSaves = recording;
    if (recording) {
      recordSaves();
    }
  }

  long[] fetchSavedRowCounts() {
    return Longs.toArray(admin.getDetailedJobStatus(BenchJob.NAME).getNextSequencesList());
  }

  CheckpointHistory fetchHistory() {
    history.addCheckpoints(admin.getHistory(BenchJob.NAME, history.getLastTimedEpoch()));
    return history;
  }

  /** Polls until the wall clock reaches {@code endMillis}. */
  void waitUntilTime(String activity, long endMillis) {
    while (System.currentTimeMillis() < endMillis) {
      pollStatus(activity);
      long remainingMillis = endMillis - System.currentTimeMillis();
      Polling.sleepFor(Duration.ofMillis(Math.clamp(remainingMillis, 0, SLOW_POLL.toMillis())));
    }
  }

  /** Polls until {@code condition} holds, or throws with the job's errors at the timeout. */
  void waitUntil(String activity, Duration timeout, Duration interval, BooleanSupplier condition) {
    boolean reached =
        Polling.waitUntil(
            timeout,
            interval,
            () -> {
              pollStatus(activity);
              return condition.getAsBoolean();
            });
    if (!reached) {
      throw new CommandException(
          "%s did not end within %s: %s"
              .formatted(activity, Formats.formatDuration(timeout), describeStatus()));
    }
  }

  /**
   * Keeps polling during a blocking step, because an unobserved checkpoint counts as a late save.
   */
  <T> T callWhilePolling(String activity, Duration timeout, Callable<T> step) {
    FutureTask<T> task = new FutureTask<>(step);
    Thread.ofPlatform().daemon().start(task);
    waitUntil(activity, timeout, FAST_POLL, task::isDone);
    if (task.state() == Future.State.FAILED) {
      throw new CommandException(
          activity + " failed: " + task.exceptionNow().getMessage(), task.exceptionNow());
    }
    return task.resultNow();
  }

  private void pollStatus(String activity) {
    healthCheck.run();
    long previousEpoch = status.getCommittedEpoch();
    status = admin.getJobStatus(BenchJob.NAME);
    backpressured |= recordingSaves && status.getBackpressured();
    if (recordingSaves && status.getCommittedEpoch() != previousEpoch) {
      recordSaves();
    }
    if (status.getCommittedEpoch() - history.getLastTimedEpoch() > HISTORY_FETCH_EPOCHS) {
      fetchHistory();
    }
    if (System.nanoTime() - lastProgressNanos >= PROGRESS_INTERVAL.toNanos()) {
      lastProgressNanos = System.nanoTime();
      long seconds = Duration.ofNanos(lastProgressNanos - startNanos).toSeconds();
      notices.accept("%4d s  %-9s %s".formatted(seconds, activity, describeStatus()));
      long lagMillis = kafka == null ? 0 : kafka.getProducerLagMillis();
      if (lagMillis > SLOW_POLL.toMillis()) {
        notices.accept("Warning: the Kafka producer is " + lagMillis + " ms behind its schedule");
      }
    }
  }

  private void recordSaves() {
    status = admin.getDetailedJobStatus(BenchJob.NAME);
    saveDelays.recordCheckpoint(
        status.getCommittedEpoch(),
        Longs.asList(input.sumBySplit(Longs.toArray(status.getNextSequencesList()))));
  }

  private String describeStatus() {
    return Formats.formatSingleLine(
        "job %s, %s rows saved, backlog %s, sink %s %s %s"
            .formatted(
                status.getState(),
                Formats.formatCount(status.getSavedRows()),
                Formats.formatBytes(status.getBacklogBytes()),
                getSinkStatus().getState(),
                status.getLastError(),
                getSinkStatus().getLastError()));
  }
}
