package io.epochlog.cli.metrics;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.rpc.proto.SplitLag;
import io.epochlog.rpc.proto.SplitStatus;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class SplitMetricsTest {
  private static final String RATIO = "epochlog_job_source_retention_used_ratio";
  private static final String UNMEASURED = "epochlog_job_source_unmeasured_splits";
  private static final SplitStatus CAUGHT_UP = createSplit(SplitLag.newBuilder());
  private static final SplitStatus UNKNOWN =
      createSplit(
          SplitLag.newBuilder().setRecordCount(5).setAgeUnknown(true).setRetentionUnknown(true));

  @Test
  void exportsNoZeroForAnUnknownMeasurement() {
    assertThat(exportGauges(CAUGHT_UP)).containsEntry(RATIO, 0.0).containsEntry(UNMEASURED, 0.0);
    assertThat(exportGauges()).containsEntry(RATIO, Double.NaN);
    assertThat(exportGauges(UNKNOWN))
        .containsEntry("epochlog_split_lag_records", 5.0)
        .doesNotContainKey("epochlog_split_lag_seconds");
    assertThat(exportGauges(CAUGHT_UP, UNKNOWN, SplitStatus.newBuilder().setName("other").build()))
        .containsEntry(RATIO, Double.NaN)
        .containsEntry(UNMEASURED, 2.0);
  }

  @Test
  void keepsAMeasuredRatioBesideAnUnknownOne() {
    SplitStatus late = createSplit(SplitLag.newBuilder().setRecordCount(9).setRetentionUsed(0.7));

    assertThat(exportGauges(late, UNKNOWN)).containsEntry(RATIO, 0.7);
  }

  private static SplitStatus createSplit(SplitLag.Builder lag) {
    return SplitStatus.newBuilder().setName("events:" + lag.getRecordCount()).setLag(lag).build();
  }

  private static Map<String, Double> exportGauges(SplitStatus... splits) {
    MetricSet metrics = new MetricSet();
    SplitMetrics.addSplits(metrics, Labels.EMPTY, List.of(splits));
    return metrics.buildSnapshots().build().stream()
        .collect(
            Collectors.toMap(
                gauge -> gauge.getMetadata().getName(),
                gauge -> ((GaugeSnapshot) gauge).getDataPoints().getFirst().getValue()));
  }
}
