package io.epochlog.client.stream;

import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * When the writers of this worker cut their epochs, so that reads can keep out of the way.
 * Thread-safe. A writer only stores into its entry, so it never waits for a reader.
 */
public final class SegmentSchedule {
  /** Writers flush their rows about this long before a barrier. */
  private static final long FLUSH_LEAD_NANOS = Duration.ofMillis(20).toNanos();

  /** An announced barrier that is this late is no longer expected. */
  private static final long MAX_LATENESS_NANOS = Duration.ofMillis(300).toNanos();

  private final List<Entry> entries = new CopyOnWriteArrayList<>();

  /** One writer's segments. Its methods are called on that writer's loop. */
  public final class Entry implements AutoCloseable {
    private volatile OptionalLong nextBarrierNanos = OptionalLong.empty();
    private volatile OptionalLong openBarrierNanos = OptionalLong.empty();

    /** Records when the next barrier is due. */
    public void announceBarrier(long dueNanos) {
      nextBarrierNanos = OptionalLong.of(dueNanos);
    }

    /** Records a barrier, whose checkpoint is open until {@link #finishSegment}. */
    public void startSegment(long nowNanos) {
      openBarrierNanos = OptionalLong.of(nowNanos);
      nextBarrierNanos = OptionalLong.empty();
    }

    /**
     * Records the reply to the segment's report. In a large cluster that comes once all writers
     * have reported, so reads do not resume on blob nodes that others still append to.
     */
    public void finishSegment() {
      openBarrierNanos = OptionalLong.empty();
    }

    @Override
    public void close() {
      entries.remove(this);
    }
  }

  /** Adds the entry of a new writer. */
  public Entry addWriter() {
    Entry entry = new Entry();
    entries.add(entry);
    return entry;
  }

  /**
   * Returns the time until a writer prepares its next segment, or 0 during the first {@code
   * maxSegmentEndNanos} of one.
   */
  long getNanosUntilSegmentEnd(long nowNanos, long maxSegmentEndNanos) {
    long nanos = Long.MAX_VALUE;
    for (Entry entry : entries) {
      OptionalLong next = entry.nextBarrierNanos;
      OptionalLong open = entry.openBarrierNanos;
      if (open.isPresent() && nowNanos - open.getAsLong() < maxSegmentEndNanos) {
        return 0;
      }
      if (next.isPresent()
          && nowNanos - next.getAsLong() < Math.min(maxSegmentEndNanos, MAX_LATENESS_NANOS)) {
        nanos = Math.min(nanos, Math.max(0, next.getAsLong() - FLUSH_LEAD_NANOS - nowNanos));
      }
    }
    return nanos;
  }
}
