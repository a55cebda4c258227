package io.epochlog.cli.bench;

import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The counters at one edge of the measured window.
 *
 * @param checkpointDueMillis when the last completed checkpoint was due
 */
public record MeterReading(
    long timeMillis,
    long checkpointDueMillis,
    long savedRowCount,
    long committedRowCount,
    Map<String, Double> cpuSeconds) {
  /** Reads the meters when the sink has committed every row of a paused source. */
  public static MeterReading readAfterLastRow(CommitTracker commits, ProcessMeter meter) {
    long nowMillis = System.currentTimeMillis();
    long rowCount = commits.getRowCount();
    return new MeterReading(nowMillis, nowMillis, rowCount, rowCount, meter.readCpuSeconds());
  }

  /** Returns the window from this reading to {@code end}. */
  public BenchReport.Window measureWindowUntil(MeterReading end) {
    Map<String, Double> usedSeconds = new LinkedHashMap<>(end.cpuSeconds);
    cpuSeconds.forEach((role, seconds) -> usedSeconds.merge(role, -seconds, Double::sum));
    // The lower count never includes a row that was only written, or only read, in the window.
    long rowCount =
        Math.min(end.committedRowCount - committedRowCount, end.savedRowCount - savedRowCount);
    return new BenchReport.Window(
        (end.checkpointDueMillis - checkpointDueMillis) / 1e3, rowCount, usedSeconds);
  }
}
