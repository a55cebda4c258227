package io.epochlog.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.rpc.proto.ReportSplitsRequest;
import io.epochlog.rpc.proto.Request;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class SplitStatusTest {
  private final ScriptedCoordinator coordinator = new ScriptedCoordinator(job -> job);

  @Test
  void showsNoLagFromAnExpiredMeasurement() {
    reportZeroLag();
    coordinator.runFor(Duration.ofSeconds(119));
    assertThat(coordinator.getJob().getSplits(0).hasLag()).isTrue();

    coordinator.runFor(Duration.ofSeconds(2));

    assertThat(coordinator.getJob().getSplits(0).hasLag()).isFalse();
    assertThat(coordinator.getJob().getWarningsList())
        .anyMatch(text -> text.contains("lag is unknown"));
    reportZeroLag();
    assertThat(coordinator.getJob().getSplits(0).hasLag()).isTrue();
  }

  private void reportZeroLag() {
    ReportSplitsRequest.Builder report =
        ReportSplitsRequest.newBuilder().setLogId(ScriptedCoordinator.LOG_ID);
    report.getMeasurementBuilder().addSplitsBuilder().getLagBuilder().setRecordCount(0);
    coordinator.call(Request.newBuilder().setReportSplits(report));
  }
}
