package io.epochlog.coordinator.term;

import io.epochlog.coordinator.phase.PhaseTracker;
import io.epochlog.coordinator.phase.RejectionReason;
import io.epochlog.coordinator.phase.ReportResult;
import io.epochlog.rpc.proto.ReportPhaseRequest;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the writers' and the readers' controllers do alike with a {@link PhaseTracker}. */
public final class PhaseReports {
  private PhaseReports() {}

  /** Names the actors that {@code tracker} waits for, as "writer 17 on worker-2". */
  public static List<String> describeMissingActors(@Nullable PhaseTracker tracker, String role) {
    return tracker == null
        ? List.of()
        : tracker.getMissingActors().entrySet().stream()
            .map(actor -> role + " " + actor.getKey() + " on " + actor.getValue().getNodeId())
            .toList();
  }

  /** Records {@code report} in {@code tracker}, or rejects it if no phase is open. */
  public static ReportResult recordReport(
      @Nullable PhaseTracker tracker, ReportPhaseRequest report) {
    return tracker == null
        ? new ReportResult.Rejected(RejectionReason.NO_OPEN_PHASE)
        : tracker.recordReport(report);
  }
}
