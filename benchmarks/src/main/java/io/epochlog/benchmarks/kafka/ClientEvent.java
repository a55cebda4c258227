package io.epochlog.benchmarks.kafka;

import java.io.Serializable;
import java.util.Map;

/** What a client process reports to the benchmark. */
sealed interface ClientEvent extends Serializable {
  /** The process has connected its producers, and waits for the start time. */
  record Ready() implements ClientEvent {}

  /**
   * A producer's commit, which covers every barrier up to {@code barrier}, has returned.
   *
   * @param rowCounts all rows committed so far, by vnode from {@code firstVnode}
   * @param last whether the producer has stopped
   */
  record Saved(
      int producer, long barrier, long timeMillis, int firstVnode, long[] rowCounts, boolean last)
      implements ClientEvent {}

  /** A consumer has committed {@code rowCounts} rows so far, by vnode from {@code firstVnode}. */
  record Consumed(int firstVnode, long[] rowCounts, Map<Integer, Long> nextOffsets)
      implements ClientEvent {}

  /** A consumer's final digests, by vnode from {@code firstVnode}. */
  record Digests(int firstVnode, long[] rowCounts, long[] digests) implements ClientEvent {}
}
