package io.epochlog.coordinator.write;

import com.google.protobuf.ByteString;
import io.epochlog.coordinator.phase.PhaseTracker;
import io.epochlog.coordinator.phase.ReportResult;
import io.epochlog.coordinator.proto.CommandResult;
import io.epochlog.coordinator.proto.CommitCheckpoint;
import io.epochlog.coordinator.term.CommandQueue;
import io.epochlog.coordinator.write.checkpoint.BarrierSchedule;
import io.epochlog.core.id.Epoch;
import io.epochlog.rpc.proto.BlobExtent;
import io.epochlog.rpc.proto.ReportPhaseRequest;
import io.epochlog.rpc.proto.VnodeCounts;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The reports of one checkpoint, from its barrier until its commit. */
final class PendingCheckpoint {
  private final PhaseTracker tracker;
  private final List<ReportPhaseRequest> reports = new ArrayList<>();

  /** A serialized {@link CommitCheckpoint} with only {@link #reports}. */
  private ByteString encodedReports = ByteString.EMPTY;

  PendingCheckpoint(PhaseTracker tracker) {
    this.tracker = tracker;
  }

  PhaseTracker getTracker() {
    return tracker;
  }

  /** Returns a view of the accepted reports. */
  List<ReportPhaseRequest> getReports() {
    return Collections.unmodifiableList(reports);
  }

  ReportResult recordReport(ReportPhaseRequest report) {
    ReportResult result = tracker.recordReport(report);
    if (result instanceof ReportResult.Accepted) {
      reports.add(report);
      // Serializing each report at its arrival overlaps with the wait for the others.
      encodedReports =
          encodedReports.concat(
              CommitCheckpoint.newBuilder().addReports(report).build().toByteString());
    }
    return result;
  }

  List<BlobExtent> listExtents() {
    return reports.stream()
        .flatMap(report -> report.getSegment().getExtentsList().stream())
        .toList();
  }

  /** Replicates the checkpoint, whose reports are complete. */
  CompletableFuture<CommandResult> submitCommit(
      CommandQueue commands, Epoch previousEpoch, BarrierSchedule schedule) {
    CommitCheckpoint header =
        CommitCheckpoint.newBuilder()
            .setPhase(tracker.getPhase())
            .setPreviousEpoch(previousEpoch.value())
            .setDueAtMs(schedule.getOldestDueAtMillis())
            .setNextDueAtMs(schedule.getNextDueAtMillis())
            .build();
    // Concatenated protobuf messages parse as their merge.
    return commands.submitCheckpoint(
        header.toBuilder().addAllReports(reports).build(),
        header.toByteString().concat(encodedReports));
  }

  static long sumStoredBytes(ReportPhaseRequest report) {
    VnodeCounts counts = report.getSegment().getCounts();
    long byteCount = 0;
    for (int index = 0; index < counts.getStoredBytesCount(); index++) {
      byteCount += counts.getStoredBytes(index);
    }
    return byteCount;
  }
}
