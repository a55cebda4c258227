package io.epochlog.cli.metrics;

import io.epochlog.rpc.proto.SplitStatus;
import io.prometheus.metrics.model.snapshots.Labels;
import java.util.List;

/** Converts the status of a job's splits to metrics. */
final class SplitMetrics {
  private SplitMetrics() {}

  static void addSplits(MetricSet metrics, Labels jobLabels, List<SplitStatus> splits) {
    long unknownCount =
        splits.stream()
            .filter(split -> !split.hasLag() || split.getLag().getRetentionUnknown())
            .count();
    double highestRatio =
        splits.stream()
            .mapToDouble(split -> split.getLag().getRetentionUsed())
            .max()
            .orElse(Double.NaN);
    metrics.addGauge(
        "job_source_retention_used_ratio",
        "The highest among the measured splits, or NaN. At 1 the source may delete unread records.",
        jobLabels,
        highestRatio == 0 && unknownCount > 0 ? Double.NaN : highestRatio);
    metrics.addGauge(
        "job_source_unmeasured_splits",
        "Splits whose use of the source's retention is unknown.",
        jobLabels,
        (double) unknownCount);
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
      }
      if (split.hasLag() && !split.getLag().getAgeUnknown()) {
        metrics.addGauge(
            "split_lag_seconds",
            "The age of the next record.",
            labels,
            split.getLag().getAgeMs() / 1e3);
      }
    }
  }
}
