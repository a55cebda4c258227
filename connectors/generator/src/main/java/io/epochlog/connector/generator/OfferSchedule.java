package io.epochlog.connector.generator;

import static io.epochlog.connector.generator.GeneratorOptions.UNLIMITED;

import java.util.OptionalLong;

/**
 * How many rows each vnode has, and when each is offered. Thread-safe.
 *
 * <p>A row's <i>position</i> is the number of rows that the whole job offers up to it. A vnode's
 * rows are evenly spaced in position, and with a rate, position is proportional to time.
 */
public final class OfferSchedule {
  private static final double GOLDEN_RATIO_FRACTION = 0.6180339887498949;

  private final GeneratorOptions options;
  private final KeySpace keySpace;
  private final long totalRowCount;
  private final long[] rowLimits;

  OfferSchedule(GeneratorOptions options, KeySpace keySpace) {
    this.options = options;
    this.keySpace = keySpace;
    long scheduledRowCount = UNLIMITED;
    if (isPaced() && options.durationMillis() != UNLIMITED) {
      double rowCount = (double) options.rowsPerSecond() * (double) options.durationMillis() / 1000;
      scheduledRowCount = Math.min((long) rowCount, GeneratorOptions.MAX_ROW_COUNT);
    }
    totalRowCount = Math.min(options.rowCount(), scheduledRowCount);
    rowLimits = new long[keySpace.getVnodeCount()];
    // Rounding the cumulative shares makes the limits add up to exactly the total.
    double cumulativeShare = 0;
    long assignedCount = 0;
    for (int vnode = 0; vnode < rowLimits.length; vnode++) {
      cumulativeShare += keySpace.getShare(vnode);
      long cumulativeCount =
          vnode == rowLimits.length - 1
              ? totalRowCount
              : (long) (cumulativeShare * (double) totalRowCount);
      rowLimits[vnode] = totalRowCount == UNLIMITED ? UNLIMITED : cumulativeCount - assignedCount;
      assignedCount = cumulativeCount;
    }
  }

  /** Returns whether rows have offer times, which {@code rows_per_second} gives them. */
  public boolean isPaced() {
    return options.rowsPerSecond() != UNLIMITED;
  }

  /** Returns the fraction of all rows that {@code vnode} gets. */
  public double getShare(int vnode) {
    return keySpace.getShare(vnode);
  }

  /** Returns the rows of the finished job; empty if it is endless or ends by time at no rate. */
  public OptionalLong getExpectedRowCount() {
    return hasKnownRowCount() ? OptionalLong.of(totalRowCount) : OptionalLong.empty();
  }

  /** Returns one vnode's part of {@link #getExpectedRowCount()}. */
  public OptionalLong getExpectedRowCount(int vnode) {
    return hasKnownRowCount() ? OptionalLong.of(rowLimits[vnode]) : OptionalLong.empty();
  }

  /** Returns the Unix time at which a row is scheduled; the start time if there is no rate. */
  public long getOfferTimeMicros(int vnode, long sequence) {
    double delayMicros =
        isPaced() ? getPosition(vnode, sequence) * 1e6 / (double) options.rowsPerSecond() : 0;
    return options.startTimeMillis() * 1000 + (long) Math.ceil(delayMicros);
  }

  /** Returns how many rows of {@code vnode} are scheduled at or before {@code timeMillis}. */
  public long countDueRows(int vnode, long timeMillis) {
    return countRowsUpTo(vnode, getDuePosition(timeMillis));
  }

  long getRowLimit(int vnode) {
    return rowLimits[vnode];
  }

  /** Returns whether the duration of a job without a rate is over. */
  boolean hasExpired(long timeMillis) {
    return !isPaced() && timeMillis - options.startTimeMillis() >= options.durationMillis();
  }

  double getDuePosition(long timeMillis) {
    long elapsedMillis = timeMillis - options.startTimeMillis();
    if (elapsedMillis < 0) {
      return 0;
    }
    return isPaced()
        ? (double) elapsedMillis * (double) options.rowsPerSecond() / 1000
        : Double.POSITIVE_INFINITY;
  }

  double getPosition(int vnode, long sequence) {
    double position = ((double) (sequence + 1) - getPhase(vnode)) / keySpace.getShare(vnode);
    return Math.min(position, (double) totalRowCount);
  }

  long countRowsUpTo(int vnode, double position) {
    if (position >= (double) totalRowCount) {
      return rowLimits[vnode];
    }
    return Math.min(
        rowLimits[vnode], (long) (position * keySpace.getShare(vnode) + getPhase(vnode)));
  }

  private boolean hasKnownRowCount() {
    return totalRowCount != UNLIMITED && (isPaced() || options.durationMillis() == UNLIMITED);
  }

  /** Staggers the vnodes, so that a low rate gives a steady flow and not bursts. */
  private static double getPhase(int vnode) {
    double multiple = vnode * GOLDEN_RATIO_FRACTION;
    return multiple - Math.floor(multiple);
  }
}
