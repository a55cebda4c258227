package io.epochlog.rpc;

import io.epochlog.rpc.proto.PollWriterResponse;
import io.epochlog.rpc.proto.ReportPhaseRequest;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * A writer's reports that have been answered, until their epochs are committed. An answer is not a
 * commit, and the next leader may need them.
 */
public final class AnsweredReports {
  private final NavigableMap<Long, ReportPhaseRequest> reportsByEpoch = new TreeMap<>();

  /** Keeps {@code report} if it is that of a segment. */
  public void addReport(ReportPhaseRequest report) {
    if (report.hasSegment()) {
      reportsByEpoch.put(report.getPhase().getEpoch(), report);
    }
  }

  /** Removes and returns the reports that the sender of {@code response} lacks, oldest first. */
  public List<ReportPhaseRequest> takeMissingReports(PollWriterResponse response) {
    long lastEpoch = response.getBarrierEpoch();
    reportsByEpoch.headMap(lastEpoch - response.getEarlierBarrierDelaysUsCount()).clear();
    if (!response.getNeedsReport()) {
      return List.of();
    }
    Collection<ReportPhaseRequest> missing =
        reportsByEpoch
            .subMap(lastEpoch - response.getEarlierMissingReportCount(), lastEpoch + 1)
            .values();
    List<ReportPhaseRequest> reports = List.copyOf(missing);
    missing.clear();
    return reports;
  }
}
