package io.epochlog.connector.flink.source;

import com.google.common.math.LongMath;
import io.epochlog.connector.flink.source.WatermarkEvent.Grant;
import io.epochlog.connector.flink.source.WatermarkEvent.Report;
import io.epochlog.connector.flink.source.WatermarkEvent.SourceStatus;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.apache.flink.api.common.eventtime.Watermark;
import org.apache.flink.api.common.eventtime.WatermarkGenerator;
import org.apache.flink.api.common.eventtime.WatermarkOutput;
import org.jspecify.annotations.Nullable;

/**
 * Decides which watermarks of the job's strategy a subtask emits. An epoch arrives by vnodes and
 * can span any event time, so only whole epochs count. A subtask of a parallel source that has been
 * idle, or that has watermark alignment, emits only what the {@link WatermarkAgreement} grants.
 * Confined to the task thread.
 */
final class SubtaskWatermarks<T> implements WatermarkGenerator<T> {
  private final WatermarkGenerator<T> strategy;
  private final StrategyOutput strategyOutput = new StrategyOutput();
  private final WatermarkOutput output;
  private final @Nullable Consumer<Report> sender;
  private final OptionalLong maxDriftMillis;

  private long lastEpoch = -1;
  private long lastCheckpointId;
  private long ownWatermark = Long.MIN_VALUE;
  private long emittedWatermark = Long.MIN_VALUE;
  private long reportedWatermark = Long.MIN_VALUE;
  private boolean isEpochOpen = true;
  private boolean isMarkedIdle;
  private boolean needsGrants;
  private boolean isAwaitingGrant;
  private boolean isEnding;
  private boolean hasReportedEnding;
  private Grant lastGrant = new Grant(Long.MIN_VALUE, -1, -1, SourceStatus.ACTIVE);

  /** It stays until its epoch has passed, or a subtask that always lags would emit none. */
  private @Nullable Grant pendingGrant;

  /**
   * Creates an instance.
   *
   * @param sender null if the source has one subtask
   * @param maxDriftMillis of the watermark alignment
   */
  SubtaskWatermarks(
      WatermarkGenerator<T> strategy,
      WatermarkOutput output,
      @Nullable Consumer<Report> sender,
      OptionalLong maxDriftMillis) {
    this.strategy = strategy;
    this.output = output;
    this.sender = sender;
    this.maxDriftMillis = sender == null ? OptionalLong.empty() : maxDriftMillis;
    needsGrants = this.maxDriftMillis.isPresent();
    output.markActive();
  }

  /** Precedes each record. */
  void beginRecord() {
    if (!isEpochOpen) {
      isEpochOpen = true;
      setIdleMark(false);
    }
  }

  @Override
  public void onEvent(T record, long timestamp, WatermarkOutput flinkOutput) {
    strategyOutput.isIdle = false;
    strategy.onEvent(record, timestamp, strategyOutput);
  }

  /** Follows the rows of {@code epoch}, or is the start after it. */
  void endEpoch(long epoch) {
    lastEpoch = epoch;
    isEpochOpen = false;
    updateOwnWatermark();
  }

  @Override
  public void onPeriodicEmit(WatermarkOutput flinkOutput) {
    updateOwnWatermark();
    boolean isIdle = strategyOutput.isIdle && !isEpochOpen && !isEnding && !exceedsMaxDrift();
    if (sender == null) {
      setIdleMark(isIdle);
    } else if (!isAwaitingGrant && !canEnd()) {
      needsGrants |= isIdle;
      applyGrants(isIdle);
      if (needsGrants || ownWatermark > reportedWatermark) {
        reportedWatermark = ownWatermark;
        isAwaitingGrant = needsGrants;
        hasReportedEnding = isEnding;
        sender.accept(
            new Report(
                ownWatermark, lastEpoch, lastCheckpointId, isIdle, isMarkedIdle, needsGrants));
      }
    }
  }

  /** Emits nothing, because Flink may have ended the output. It then stops the periodic calls. */
  void handleGrant(Grant grant) {
    isAwaitingGrant = false;
    lastGrant = grant;
    if (pendingGrant == null) {
      pendingGrant = grant;
    }
  }

  /**
   * Follows a checkpoint's barrier or abort. An earlier report then has its grant, or gets none.
   */
  void passCheckpoint(long checkpointId) {
    if (checkpointId > lastCheckpointId) {
      lastCheckpointId = checkpointId;
      hasReportedEnding &= !isAwaitingGrant;
      isAwaitingGrant = false;
    }
  }

  /**
   * Returns whether the next epoch must wait for the alignment. Flink sees equal watermarks, so it
   * pauses only the whole source. The subtask with the lowest watermark may wait for the others at
   * an order barrier or the end of the input, so it pauses only those that have passed its epoch.
   */
  boolean exceedsMaxDrift() {
    return !isEpochOpen
        && !isEnding
        && maxDriftMillis.isPresent()
        && lastEpoch > lastGrant.limitingEpoch()
        && ownWatermark > LongMath.saturatedAdd(lastGrant.watermark(), maxDriftMillis.getAsLong());
  }

  /** Follows the last epoch. Flink drops the final watermark of an idle subtask. */
  void beginEnding() {
    isEnding = true;
    // Another subtask may have passed further empty epochs, and must not wait for this one.
    lastEpoch = Long.MAX_VALUE;
    setIdleMark(false);
  }

  /** Returns whether Flink's final watermark may follow. No grant is then on its way. */
  boolean canEnd() {
    return isEnding
        && (!needsGrants
            || (hasReportedEnding
                && !isAwaitingGrant
                && lastGrant.status() == SourceStatus.ACTIVE));
  }

  private void updateOwnWatermark() {
    strategy.onPeriodicEmit(strategyOutput);
    if (!isEpochOpen) {
      ownWatermark = strategyOutput.watermark;
      if (!needsGrants) {
        emitWatermark(ownWatermark);
      }
    }
  }

  private void applyGrants(boolean isIdle) {
    if (pendingGrant != null && pendingGrant.epoch() <= lastEpoch) {
      emitWatermark(pendingGrant.watermark());
      pendingGrant = null;
    }
    setIdleMark(
        isIdle
            && lastGrant.status() == SourceStatus.IDLE
            && emittedWatermark >= lastGrant.watermark());
  }

  private void emitWatermark(long watermark) {
    if (watermark > emittedWatermark) {
      emittedWatermark = watermark;
      setIdleMark(false);
      output.emitWatermark(new Watermark(watermark));
    }
  }

  private void setIdleMark(boolean isIdle) {
    if (isIdle && !isMarkedIdle) {
      output.markIdle();
    } else if (!isIdle && isMarkedIdle) {
      output.markActive();
    }
    isMarkedIdle = isIdle;
  }

  /** Keeps what the strategy emits. */
  private static final class StrategyOutput implements WatermarkOutput {
    private long watermark = Long.MIN_VALUE;
    private boolean isIdle;

    @Override
    public void emitWatermark(Watermark emitted) {
      watermark = Math.max(watermark, emitted.getTimestamp());
      isIdle = false;
    }

    @Override
    public void markIdle() {
      isIdle = true;
    }

    @Override
    public void markActive() {
      isIdle = false;
    }
  }
}
