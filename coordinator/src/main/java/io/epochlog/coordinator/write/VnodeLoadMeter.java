package io.epochlog.coordinator.write;

import io.epochlog.coordinator.term.Term;
import java.time.Duration;
import java.util.Arrays;
import java.util.function.IntToLongFunction;

/**
 * Measures how much a counter of each vnode has grown during the last one to two periods, or in all
 * if the leader is new.
 */
final class VnodeLoadMeter {
  private final Term term;
  private final Duration period;
  private final IntToLongFunction counter;
  private long[] olderTotals;
  private long[] newerTotals;
  private long olderActiveNanos;
  private long newerActiveNanos;

  VnodeLoadMeter(Term term, int vnodeCount, Duration period, IntToLongFunction counter) {
    this.term = term;
    this.period = period;
    this.counter = counter;
    olderTotals = new long[vnodeCount];
    newerTotals = olderTotals;
  }

  /** Called after each checkpoint, before any load is read. */
  void sampleTotals() {
    if (term.hasElapsed(newerActiveNanos, period)) {
      olderActiveNanos = newerActiveNanos;
      newerActiveNanos = term.getActiveNanos();
      olderTotals = newerTotals;
      newerTotals = new long[olderTotals.length];
      Arrays.setAll(newerTotals, counter);
    }
  }

  long[] listLoads() {
    long[] loads = new long[olderTotals.length];
    Arrays.setAll(loads, this::getLoad);
    return loads;
  }

  /** Returns the growth of {@code vnode} in a second, or 0 before a whole period was measured. */
  double getRate(int vnode) {
    return olderActiveNanos == 0
        ? 0
        : 1e9 * (double) getLoad(vnode) / (double) (term.getActiveNanos() - olderActiveNanos);
  }

  private long getLoad(int vnode) {
    return counter.applyAsLong(vnode) - olderTotals[vnode];
  }
}
