package io.epochlog.coordinator.consensus;

import java.util.OptionalLong;

/** Times the writes of the Raft log, including one that never ends. Thread-safe. */
public final class WriteTimer {
  private static final long NONE = -1;

  /** The entry whose fsync is being timed. */
  private long pendingIndex = NONE;

  private long lastIndex = NONE;
  private long startNanos;
  private long longestNanos = NONE;

  /** Records that the entries through {@code index} are about to be written. */
  public synchronized void startWrite(long index) {
    lastIndex = index;
    if (pendingIndex == NONE) {
      pendingIndex = index;
      startNanos = System.nanoTime();
    }
  }

  /** Records the end of a follower's write, which may have been refused. */
  public synchronized void finishWrite() {
    if (pendingIndex != NONE) {
      longestNanos = Math.max(longestNanos, System.nanoTime() - startNanos);
      pendingIndex = NONE;
    }
  }

  /** Ratis does not report the end of a leader's write, so {@code flushIndex} is polled. */
  public synchronized OptionalLong sampleWriteNanos(long flushIndex) {
    long sampleNanos = longestNanos;
    longestNanos = NONE;
    if (pendingIndex != NONE) {
      long nowNanos = System.nanoTime();
      if (flushIndex >= pendingIndex) {
        pendingIndex = flushIndex >= lastIndex ? NONE : lastIndex;
        startNanos = nowNanos;
      }
      sampleNanos = Math.max(sampleNanos, nowNanos - startNanos);
    } else if (sampleNanos > 0) {
      // The next sample shows that the write has ended.
      longestNanos = 0;
    }
    return sampleNanos == NONE ? OptionalLong.empty() : OptionalLong.of(sampleNanos);
  }
}
