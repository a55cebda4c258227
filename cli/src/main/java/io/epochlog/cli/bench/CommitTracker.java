package io.epochlog.cli.bench;

import io.epochlog.connector.generator.OfferSchedule;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.SplittableRandom;

/**
 * Follows the rows that a sink has committed, for throughput, freshness and catch-up. Thread-safe.
 */
public final class CommitTracker {
  /** The catch-up ends when no vnode has an older uncommitted row. */
  private static final Duration CAUGHT_UP_AGE = Duration.ofSeconds(2);

  private final OfferSchedule schedule;
  private final long[] rowCounts;
  private Freshness freshness = new Freshness();
  private final SplittableRandom random = new SplittableRandom(0);
  private long totalRowCount;
  private long rowCountBeforeCatchUp;
  private long catchUpRowCount;
  private OptionalLong finalRowCount = OptionalLong.empty();
  private boolean measuringFreshness;
  private OptionalLong caughtUpMillis = OptionalLong.empty();

  /** Creates a tracker of a sink that has committed nothing. */
  public CommitTracker(OfferSchedule schedule, int vnodeCount) {
    this.schedule = schedule;
    this.rowCounts = new long[vnodeCount];
  }

  /** Records that the sink held {@code committedRowCounts}, by vnode, at {@code timeMillis}. */
  public synchronized void recordCommits(long timeMillis, long[] committedRowCounts) {
    long maxAgeMillis = 0;
    for (int vnode = 0; vnode < rowCounts.length; vnode++) {
      long newRowCount = committedRowCounts[vnode] - rowCounts[vnode];
      if (newRowCount > 0 && measuringFreshness) {
        // One random row stands for all but the oldest, which keeps the maximum exact.
        freshness.recordRows(timeMillis, getAgeMillis(timeMillis, vnode, rowCounts[vnode]), 1);
        if (newRowCount > 1) {
          long sequence = rowCounts[vnode] + random.nextLong(1, newRowCount);
          freshness.recordRows(
              timeMillis, getAgeMillis(timeMillis, vnode, sequence), newRowCount - 1);
        }
      }
      totalRowCount += newRowCount;
      rowCounts[vnode] = committedRowCounts[vnode];
      maxAgeMillis = Math.max(maxAgeMillis, getAgeMillis(timeMillis, vnode, rowCounts[vnode]));
    }
    boolean isCaughtUp =
        finalRowCount.isPresent()
            ? totalRowCount >= finalRowCount.getAsLong()
            : maxAgeMillis <= CAUGHT_UP_AGE.toMillis();
    if (caughtUpMillis.isEmpty() && isCaughtUp) {
      caughtUpMillis = OptionalLong.of(timeMillis);
      catchUpRowCount = totalRowCount - rowCountBeforeCatchUp;
    }
  }

  /** Sets whether later commits count toward freshness. */
  public synchronized void setMeasuringFreshness(boolean measuring) {
    measuringFreshness = measuring;
  }

  /** Returns the times from scheduled offer to commit. Call it once they are no longer measured. */
  public synchronized Freshness getFreshness() {
    return freshness;
  }

  /** Returns the times from scheduled offer to commit since the previous call. */
  synchronized Freshness takeFreshness() {
    Freshness taken = freshness;
    freshness = new Freshness();
    return taken;
  }

  /** Returns the rows that the sink has committed. */
  public synchronized long getRowCount() {
    return totalRowCount;
  }

  /** Makes the catch-up last until all {@code rowCount} rows of a paused source are committed. */
  public synchronized void setFinalRowCount(long rowCount) {
    finalRowCount = OptionalLong.of(rowCount);
  }

  /** Forgets that the sink has been at the head. */
  public synchronized void startCatchUp() {
    rowCountBeforeCatchUp = totalRowCount;
    caughtUpMillis = OptionalLong.empty();
  }

  /** Returns when, after {@link #startCatchUp}, the sink first reached the head. */
  public synchronized OptionalLong getCaughtUpMillis() {
    return caughtUpMillis;
  }

  /** Returns the rows committed from {@link #startCatchUp} until {@link #getCaughtUpMillis}. */
  public synchronized long getCatchUpRowCount() {
    return catchUpRowCount;
  }

  private long getAgeMillis(long timeMillis, int vnode, long sequence) {
    return timeMillis - schedule.getOfferTimeMicros(vnode, sequence) / 1000;
  }
}
