package io.epochlog.client.writer;

import java.time.Duration;

/** Counts recent blob switches. The count falls by one in each decay period without a switch. */
final class SwitchCounter {
  private static final long DECAY_NANOS = Duration.ofSeconds(2).toNanos();
  private static final int MAX_SWITCH_COUNT = 8;

  private int switchCount;
  private long lastSwitchNanos;

  void recordSwitch(long nowNanos) {
    switchCount = Math.min(MAX_SWITCH_COUNT, countRecentSwitches(nowNanos) + 1);
    lastSwitchNanos = nowNanos;
  }

  int countRecentSwitches(long nowNanos) {
    return switchCount == 0
        ? 0
        : (int) Math.max(0, switchCount - (nowNanos - lastSwitchNanos) / DECAY_NANOS);
  }
}
