package io.epochlog.client.blob;

/** Estimates a latency as TCP estimates the round trip for its retransmission timeout. */
public final class LatencyEstimator {
  private long meanNanos;
  private long deviationNanos;

  /** Moves the mean and the deviation toward {@code sampleNanos}. */
  public void addSample(long sampleNanos) {
    deviationNanos += (Math.abs(sampleNanos - meanNanos) - deviationNanos) / 4;
    meanNanos += (sampleNanos - meanNanos) / 8;
  }

  /** Expects the next samples to deviate by at least {@code minDeviationNanos}. */
  public void raiseDeviation(long minDeviationNanos) {
    deviationNanos = Math.max(deviationNanos, minDeviationNanos);
  }

  /** Returns a latency that few samples exceed. */
  public long estimateMaxNanos() {
    return meanNanos + 4 * deviationNanos;
  }
}
