package io.epochlog.coordinator.leader;

import static java.util.Objects.requireNonNull;

import io.epochlog.coordinator.phase.PhasePlan;
import io.epochlog.coordinator.proto.ActorGroup;
import io.epochlog.coordinator.state.LogState;
import io.epochlog.rpc.proto.JobStatus;
import io.epochlog.rpc.proto.ReportSplitsRequest;
import io.epochlog.rpc.proto.ReportSplitsResponse;
import io.epochlog.rpc.proto.SplitMeasurement;
import io.epochlog.rpc.proto.SplitState;
import io.epochlog.rpc.proto.SplitStatus;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The last measurement of a job's splits that this leader has received. */
final class SplitStatusTable {
  private static final double RETENTION_WARNING_FRACTION = 0.5;

  private final LogState log;
  private SplitMeasurement measurement = SplitMeasurement.getDefaultInstance();

  SplitStatusTable(LogState log) {
    this.log = log;
  }

  ReportSplitsResponse handleReport(ReportSplitsRequest report) {
    if (!report.hasMeasurement()) {
      return ReportSplitsResponse.newBuilder()
          .setEpoch(log.getCommittedEpoch().value())
          .addAllSplits(log.getSplits().getSplits())
          .setInputEnded(log.hasInputEnded())
          .build();
    }
    if (report.getMeasurement().getEpoch() >= measurement.getEpoch()) {
      measurement = report.getMeasurement();
    }
    return ReportSplitsResponse.getDefaultInstance();
  }

  void describeSplits(JobStatus.Builder status) {
    status.addAllWarnings(measurement.getWarningsList());
    if (measurement.getSplitsCount() == 0) {
      return;
    }
    Map<String, String> workers = indexWorkersBySplit();
    for (SplitStatus split : measurement.getSplitsList()) {
      status.addSplits(split.toBuilder().setWorker(workers.getOrDefault(split.getSplitId(), "")));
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
