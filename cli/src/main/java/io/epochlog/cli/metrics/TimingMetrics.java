package io.epochlog.cli.metrics;

import io.epochlog.rpc.StageTimer;
import io.epochlog.rpc.proto.ShardTiming;
import io.epochlog.rpc.proto.StageTime;
import io.prometheus.metrics.model.snapshots.Labels;
import java.util.List;

/** The figures of {@code status --timing}, as metrics. */
final class TimingMetrics {
  private TimingMetrics() {}

  /** Adds the metrics whose names start with {@code prefix}. */
  static void addStages(MetricSet metrics, String prefix, Labels owner, List<StageTime> stages) {
    for (StageTime stage : stages) {
      Labels labels = owner.add("stage", StageTimer.getStageName(stage.getStage()));
      metrics.addGauge(
          prefix + "_stage_mean_seconds",
          "The mean duration of the stage in the last minute.",
          labels,
          StageTimer.computeMeanMicros(stage.getDurations()) / 1e6);
      metrics.addGauge(
          prefix + "_stage_max_seconds",
          "The longest duration of the stage in the last minute.",
          labels,
          stage.getDurations().getMaxMicros() / 1e6);
      stage
          .getSlowestWorkersList()
          .forEach(
              worker ->
                  metrics.addGauge(
                      prefix + "_stage_worker_mean_seconds",
                      "The stage's mean on each of the three workers on which it is highest.",
                      labels.add("worker", worker.getWorker()),
                      StageTimer.computeMeanMicros(worker.getDurations()) / 1e6));
    }
  }

  static void addShards(MetricSet metrics, Labels sink, List<ShardTiming> shards) {
    for (ShardTiming shard : shards) {
      Labels labels = sink.add("shard", Integer.toString(shard.getShardIndex()));
      metrics.addGauge(
          "shard_lag_seconds",
          "The age of the oldest checkpoint that the shard has not committed.",
          labels,
          shard.getLagMs() / 1e3);
      metrics.addGauge(
          "shard_backlog_rows",
          "Saved rows that the shard has not committed.",
          labels,
          (double) shard.getBacklogRows());
    }
  }
}
