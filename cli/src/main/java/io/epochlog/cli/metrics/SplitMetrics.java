package io.epochlog.cli.metrics;

import io.epochlog.rpc.proto.SplitStatus;
import io.prometheus.metrics.model.snapshots.Labels;
import java.util.List;

/** Converts the status of a job's splits to metrics. */
final class SplitMetrics {
  private SplitMetrics() {}

  static void addSplits(MetricSet metrics, Labels jobLabels, List<SplitStatus> splits) {
    metrics.addGauge(
        "job_source_retention_used_ratio",
        "The highest among the splits. At 1 the source may delete unread records.",
        jobLabels,
        splits.stream().mapToDouble(split -> split.getLag().getRetentionUsed()).max().orElse(0));
    for (SplitStatus split : splits) {
      Labels labels = jobLabels.add("split", split.getName());
      metrics.addGauge(
          "split_offset",
          "The next offset after the last checkpoint.",
          labels,
          (double) split.getOffset());
      if (split.hasLag()) {
        metrics.addGauge(
            "split_lag_records",
            "Offsets that no checkpoint has passed.",
            labels,
            (double) split.getLag().getRecordCount());
        metrics.addGauge(
            "split_lag_seconds",
            "The age of the next record.",
            labels,
            split.getLag().getAgeMs() / 1e3);
      }
    }
  }
}
