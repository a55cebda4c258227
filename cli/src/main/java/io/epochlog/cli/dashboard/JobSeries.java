package io.epochlog.cli.dashboard;

import io.epochlog.cli.status.StatusJson;
import io.epochlog.rpc.proto.CheckpointRecord;
import io.epochlog.rpc.proto.GetStatusResponse;
import io.epochlog.rpc.proto.JobStatus;
import io.epochlog.rpc.proto.SinkStatus;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.util.RawValue;

/** One job's samples and checkpoints of the last 15 minutes, and its lag by vnode. Thread-safe. */
final class JobSeries {
  private static final Duration WINDOW = Duration.ofMinutes(15);
  private static final Duration VIEW_TIMEOUT = Duration.ofSeconds(10);

  private record SinkSample(String name, long backlogRows, long rowsPerSecond) {}

  private record JobSample(long timeMillis, long savedRowsPerSecond, List<SinkSample> sinks) {}

  private final Deque<JobSample> samples = new ArrayDeque<>();
  private final Deque<CheckpointRecord> checkpoints = new ArrayDeque<>();
  private @Nullable GetStatusResponse lastStatus;
  private long lastEpoch;
  private long lastViewMillis;

  /** Returns the epoch of the last checkpoint that was added. */
  synchronized long getLastEpoch() {
    return lastEpoch;
  }

  /** Returns whether a page shows this job, so that its details are worth two more requests. */
  synchronized boolean isViewed() {
    return System.currentTimeMillis() - lastViewMillis < VIEW_TIMEOUT.toMillis();
  }

  synchronized void addSample(long timeMillis, JobStatus job) {
    samples.add(
        new JobSample(
            timeMillis,
            Math.round(job.getSavedRowsPerSecond()),
            job.getSinksList().stream()
                .map(
                    sink ->
                        new SinkSample(
                            sink.getName(),
                            sink.getBacklogRows(),
                            Math.round(sink.getCommittedRowsPerSecond())))
                .toList()));
    samples.removeIf(sample -> sample.timeMillis() < timeMillis - WINDOW.toMillis());
  }

  /** Adds the detailed status of only this job, and the checkpoints after {@link #getLastEpoch}. */
  synchronized void addDetails(GetStatusResponse status, List<CheckpointRecord> newCheckpoints) {
    lastStatus = status;
    for (CheckpointRecord checkpoint : newCheckpoints) {
      // The last checkpoints may still wait for a late writer.
      if (checkpoint.hasCompletedAtMs()) {
        lastEpoch = checkpoint.getEpoch();
        checkpoints.add(checkpoint);
      }
    }
    long startMillis = System.currentTimeMillis() - WINDOW.toMillis();
    checkpoints.removeIf(checkpoint -> checkpoint.getCompletedAtMs() < startMillis);
  }

  synchronized void writeSeries(ObjectNode state) {
    lastViewMillis = System.currentTimeMillis();
    ArrayNode checkpointNodes = state.putArray("checkpoints");
    for (CheckpointRecord checkpoint : checkpoints) {
      checkpointNodes
          .addObject()
          .put("time_ms", checkpoint.getCompletedAtMs())
          .put("latency_ms", checkpoint.getCompletedAtMs() - checkpoint.getDueAtMs());
    }
    ArrayNode sampleNodes = state.putArray("samples");
    for (JobSample sample : samples) {
      ArrayNode sinkNodes =
          sampleNodes
              .addObject()
              .put("time_ms", sample.timeMillis())
              .put("saved_rows_per_second", sample.savedRowsPerSecond())
              .putArray("sinks");
      sample
          .sinks()
          .forEach(
              sink ->
                  sinkNodes
                      .addObject()
                      .put("name", sink.name())
                      .put("backlog_rows", sink.backlogRows())
                      .put("rows_per_second", sink.rowsPerSecond()));
    }
    ArrayNode lagNodes = state.putArray("vnode_lags");
    if (lastStatus == null) {
      return;
    }
    state.putRawValue(
        "timing",
        new RawValue(
            StatusJson.formatStatus(
                lastStatus.toBuilder().clearNodes().clearEvents().build(), /* hasTiming= */ true)));
    JobStatus job = lastStatus.getJobs(0);
    for (SinkStatus sink : job.getSinksList()) {
      ArrayNode rowCounts = lagNodes.addObject().put("name", sink.getName()).putArray("rows");
      for (int vnode = 0; vnode < job.getNextSequencesCount(); vnode++) {
        rowCounts.add(job.getNextSequences(vnode) - sink.getTruncation().getNextSequences(vnode));
      }
    }
  }
}
