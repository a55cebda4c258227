package io.epochlog.cli.metrics;

import io.epochlog.rpc.proto.CheckpointRecord;
import io.epochlog.rpc.proto.GetHistoryRequest;
import io.epochlog.rpc.proto.JobStatus;
import io.epochlog.rpc.proto.Request;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Checkpoint latencies, read from the replicated history at each scrape, so that the barrier path
 * does no work for them. Not thread-safe.
 */
final class CheckpointHistogram {
  private final Histogram latencies =
      Histogram.builder()
          .name("epochlog_job_checkpoint_latency_seconds")
          .help("From a barrier's due time to its checkpoint's completion.")
          .labelNames("job_name")
          .classicOnly()
          .withoutExemplars()
          .classicUpperBounds(0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1, 2, 3, 5, 10, 30, 60)
          .build();
  private final MonitoredNode node;
  private Map<String, Long> observedEpochsByLogId = Map.of();
  private List<String> jobNames = List.of();
  private long previousScrapeMillis = System.currentTimeMillis();

  CheckpointHistogram(MonitoredNode node) {
    this.node = node;
  }

  /**
   * Adds the checkpoints since the previous scrape. A new leader adds those of its predecessor too,
   * which is usually dead and cannot report them.
   *
   * @param jobs empty on a follower
   */
  MetricSnapshot collectLatencies(List<JobStatus> jobs) {
    Map<String, Long> observedEpochs = new HashMap<>();
    jobs.forEach(job -> observedEpochs.put(job.getLogId(), observeCheckpoints(job)));
    observedEpochsByLogId = observedEpochs;
    previousScrapeMillis = System.currentTimeMillis();
    List<String> currentNames = jobs.stream().map(JobStatus::getName).toList();
    jobNames.stream().filter(name -> !currentNames.contains(name)).forEach(latencies::remove);
    jobNames = currentNames;
    return latencies.collect();
  }

  /** Returns the last epoch that has been observed. */
  private long observeCheckpoints(JobStatus job) {
    latencies.initLabelValues(job.getName());
    boolean isKnown = observedEpochsByLogId.containsKey(job.getLogId());
    long observedEpoch = observedEpochsByLogId.getOrDefault(job.getLogId(), 0L);
    List<CheckpointRecord> checkpoints =
        node.findLeaderResponse(
                Request.newBuilder()
                    .setGetHistory(
                        GetHistoryRequest.newBuilder()
                            .setJobName(job.getName())
                            .setAfterEpoch(observedEpoch)))
            .map(response -> response.getGetHistory().getCheckpointsList())
            .orElse(List.of());
    for (CheckpointRecord checkpoint : checkpoints) {
      if (checkpoint.hasCompletedAtMs()
          && (isKnown || checkpoint.getCompletedAtMs() >= previousScrapeMillis)) {
        latencies
            .labelValues(job.getName())
            .observe(Math.max(0, checkpoint.getCompletedAtMs() - checkpoint.getDueAtMs()) / 1e3);
      }
      // The last checkpoints may still wait for a late writer.
      observedEpoch = checkpoint.hasCompletedAtMs() ? checkpoint.getEpoch() : observedEpoch;
    }
    return observedEpoch;
  }
}
