package io.epochlog.coordinator.read;

import io.epochlog.coordinator.state.LogState;
import io.epochlog.coordinator.term.DeadLetterTotal;
import io.epochlog.core.runtime.EventLoop;
import io.epochlog.rpc.proto.CheckpointRecord;
import io.epochlog.rpc.proto.LogTime;
import io.epochlog.rpc.proto.ReportSinkTaskRequest;
import io.epochlog.rpc.proto.ReportSinkTaskResponse;
import io.epochlog.rpc.proto.SinkStatus;

/** The rows that a sink's tasks have not applied, and the clock by which its rows expire. */
final class DroppedRows {
  private final EventLoop loop;
  private final DeadLetterTotal deadLetters;
  private final DeadLetterTotal expiredRows;
  private final DeadLetterTotal futureRows;

  DroppedRows(EventLoop loop) {
    this.loop = loop;
    deadLetters = new DeadLetterTotal(loop);
    expiredRows = new DeadLetterTotal(loop);
    futureRows = new DeadLetterTotal(loop);
  }

  void recordReport(ReportSinkTaskRequest report) {
    deadLetters.recordReport(report.getDeadLetters());
    expiredRows.recordReport(report.getExpiredRows());
    futureRows.recordReport(report.getFutureRows());
  }

  void describeCounts(SinkStatus.Builder status) {
    deadLetters.findTotal().ifPresent(status::setDeadLetters);
    expiredRows.findTotal().ifPresent(status::setExpiredRows);
    futureRows.findTotal().ifPresent(status::setFutureRows);
  }

  /** Creates a response that has the present time of {@code log}. */
  ReportSinkTaskResponse.Builder createResponse(LogState log) {
    long barrierMillis =
        log.getHistory().findLastRecord().map(CheckpointRecord::getDueAtMs).orElse(0L);
    return ReportSinkTaskResponse.newBuilder()
        .setLogTime(
            LogTime.newBuilder()
                .setTimeMs(loop.getWallTimeMillis())
                .setBarrierTimeMs(barrierMillis)
                .setHeadEpoch(log.getCommittedEpoch().value()));
  }
}
