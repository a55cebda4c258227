package io.epochlog.worker.sink;

import io.epochlog.client.connector.ConnectionQuota;
import io.epochlog.rpc.proto.ReportSinkTaskRequest;
import java.time.Duration;
import java.util.Optional;

/**
 * Measures how much a sink task needs its connection, and limits how long it holds one. Confined to
 * the reader loop unless noted.
 */
final class ConnectionUsage {
  private static final long WINDOW_NANOS = Duration.ofSeconds(2).toNanos();

  /** A connection is held for at least this long, because a claim costs the server much work. */
  private static final long MIN_CONNECTED_NANOS = Duration.ofSeconds(1).toNanos();

  private static final long MAX_CHARGED_NANOS = Duration.ofSeconds(5).toNanos();

  /** An upper estimate for reading and combining a row, which the sink's calls do not include. */
  private static final long READ_NANOS_PER_ROW = 1000;

  private volatile Optional<ConnectionQuota> quota = Optional.empty();
  private long windowStartNanos;
  private long windowStartRowCount;
  private long callNanos;
  private double utilization;
  private double connectionShare = 1;
  private long connectNanos;

  ConnectionUsage(long nowNanos) {
    windowStartNanos = nowNanos;
  }

  /** Called on a connection's executor. */
  void setQuota(Optional<ConnectionQuota> quota) {
    this.quota = quota;
  }

  void setConnectionShare(double connectionShare) {
    this.connectionShare = connectionShare;
  }

  void recordCall(long durationNanos) {
    callNanos += durationNanos;
  }

  void recordConnect(long nowNanos) {
    connectNanos = nowNanos;
  }

  /** Returns how long the sink task must now be disconnected, or 0 if it may stay connected. */
  long computeDisconnectedNanos(long nowNanos) {
    long connectedNanos = Math.min(nowNanos - connectNanos, MAX_CHARGED_NANOS);
    return connectedNanos < MIN_CONNECTED_NANOS
        ? 0
        : Math.round(connectedNanos * (1 / connectionShare - 1));
  }

  /** Adds the quota and the utilization to a report that has its time and progress. */
  void completeReport(ReportSinkTaskRequest.Builder report) {
    long elapsedNanos = report.getSentAtNanos() - windowStartNanos;
    if (elapsedNanos >= WINDOW_NANOS) {
      long rowCount = report.getProgress().getPassedRows();
      long readNanos =
          windowStartRowCount == 0 ? 0 : READ_NANOS_PER_ROW * (rowCount - windowStartRowCount);
      utilization = Math.min(1, (double) Math.max(callNanos, readNanos) / elapsedNanos);
      windowStartNanos = report.getSentAtNanos();
      windowStartRowCount = rowCount;
      callNanos = 0;
    }
    quota.ifPresent(
        known -> {
          report
              .setQuotaId(known.serverId())
              .setConnectionQuota(known.connectionCount())
              .setUtilization(utilization);
          known
              .widerQuotas()
              .forEach(wider -> report.putWiderQuotas(wider.serverId(), wider.connectionCount()));
        });
  }
}
