package io.epochlog.coordinator.write;

import com.google.common.primitives.Longs;
import io.epochlog.coordinator.state.LogState;
import io.epochlog.coordinator.term.Term;
import java.time.Duration;
import java.util.Arrays;

/** The bytes that each vnode has received recently, or in all if the leader is new. */
final class VnodeLoadMeter {
  private static final Duration WINDOW = Duration.ofSeconds(60);

  private final Term term;
  private final LogState log;
  private long[] olderTotals;
  private long[] newerTotals;
  private long sampledAtActiveNanos;

  VnodeLoadMeter(Term term, LogState log) {
    this.term = term;
    this.log = log;
    olderTotals = new long[log.getSpec().getVnodeCount()];
    newerTotals = olderTotals;
  }

  void sampleLoads() {
    if (term.hasElapsed(sampledAtActiveNanos, WINDOW)) {
      sampledAtActiveNanos = term.getActiveNanos();
      olderTotals = newerTotals;
      newerTotals = Longs.toArray(log.getSaved().getStoredByteCounts(log.getAllVnodes()));
    }
  }

  long[] getLoads() {
    long[] loads = new long[olderTotals.length];
    Arrays.setAll(loads, vnode -> log.getSaved().getStoredBytes(vnode) - olderTotals[vnode]);
    return loads;
  }
}
