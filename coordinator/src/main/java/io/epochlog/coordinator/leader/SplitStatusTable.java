package io.epochlog.coordinator.leader;

import static java.util.Objects.requireNonNull;

import io.epochlog.coordinator.phase.PhasePlan;
import io.epochlog.coordinator.proto.ActorGroup;
import io.epochlog.coordinator.state.LogState;
import io.epochlog.coordinator.term.DeadLetterTotal;
import io.epochlog.core.runtime.EventLoop;
import io.epochlog.rpc.proto.JobStatus;
import io.epochlog.rpc.proto.ReportSplitsRequest;
import io.epochlog.rpc.proto.ReportSplitsResponse;
import io.epochlog.rpc.proto.SplitMeasurement;
import io.epochlog.rpc.proto.SplitState;
import io.epochlog.rpc.proto.SplitStatus;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The last measurement of a job's splits that this leader has received. */
final class SplitStatusTable {
  private static final double RETENTION_WARNING_FRACTION = 0.5;

  /** The source has had time to grow since an older measurement, which then shows no lag. */
  private static final Duration MEASUREMENT_LIFETIME = Duration.ofMinutes(2);

  private final LogState log;
  private final EventLoop loop;
  private final DeadLetterTotal deadLetters;
  private long measuredNanos;
  private SplitMeasurement measurement = SplitMeasurement.getDefaultInstance();

  SplitStatusTable(LogState log, EventLoop loop) {
    this.loop = loop;
    this.log = log;
    deadLetters = new DeadLetterTotal(loop);
  }

  ReportSplitsResponse handleReport(ReportSplitsRequest report) {
    if (!report.hasMeasurement()) {
      return ReportSplitsResponse.newBuilder()
          .setEpoch(log.getCommittedEpoch().value())
          .addAllSplits(log.getSplits().getSplits())
          .setInputEnded(log.hasInputEnded())
          .build();
    }
    deadLetters.recordReport(report.getMeasurement().getDeadLetters());
    if (report.getMeasurement().getEpoch() >= measurement.getEpoch()) {
      measurement = report.getMeasurement();
      measuredNanos = loop.getNanoTime();
    }
    return ReportSplitsResponse.getDefaultInstance();
  }

  void describeSplits(JobStatus.Builder status) {
    status.addAllWarnings(measurement.getWarningsList());
    deadLetters.findTotal().ifPresent(status::setDeadLetters);
    if (measurement.getSplitsCount() == 0) {
      return;
    }
    boolean isExpired =
        !log.hasInputEnded() && loop.getNanoTime() - measuredNanos > MEASUREMENT_LIFETIME.toNanos();
    Map<String, String> workers = indexWorkersBySplit();
    for (SplitStatus split : measurement.getSplitsList()) {
      SplitStatus.Builder shown =
          split.toBuilder().setWorker(workers.getOrDefault(split.getSplitId(), ""));
      status.addSplits(isExpired ? shown.clearLag() : shown);
    }
    if (isExpired) {
      status.addWarnings(
          "the source's lag is unknown: no worker has measured it for over %d s"
              .formatted(MEASUREMENT_LIFETIME.toSeconds()));
    }
    SplitStatus nearest =
        Collections.max(
            measurement.getSplitsList(),
            Comparator.comparingDouble(split -> split.getLag().getRetentionUsed()));
    if (nearest.getLag().getRetentionUsed() > RETENTION_WARNING_FRACTION) {
      status.addWarnings(
          "the unread records of split %s have used %d%% of the source's retention; raise that retention, or let the job catch up"
              .formatted(nearest.getName(), (int) (100 * nearest.getLag().getRetentionUsed())));
    }
  }

  private Map<String, String> indexWorkersBySplit() {
    NavigableMap<Integer, String> workersByVnode = new TreeMap<>(Map.of(0, ""));
    for (ActorGroup group : log.getWriters().getPlan().getGroupsList()) {
      workersByVnode.put(PhasePlan.getGroupRange(group).start(), group.getWorker().getNodeId());
    }
    Map<String, String> workers = new HashMap<>();
    for (SplitState split : log.getSplits().getSplits()) {
      workers.put(
          split.getSplitId(),
          requireNonNull(workersByVnode.floorEntry(split.getVnodes().getStart())).getValue());
    }
    return workers;
  }
}
