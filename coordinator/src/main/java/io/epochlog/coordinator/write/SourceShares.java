package io.epochlog.coordinator.write;

import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Divides a source's {@code rows_per_second} by what each writer has used recently. Writers that
 * all use up their shares get equal parts for each unfinished split. All values are fractions of
 * the limit.
 */
final class SourceShares {
  /** A writer gets this multiple of its use, so that an uneven input does not exhaust it. */
  private static final double HEADROOM_FACTOR = 1.2;

  /** A writer that has used this part of its share may have more rows. */
  private static final double EXHAUSTED_PART = 0.95;

  private static final double EXHAUSTED_GROWTH_FACTOR = 4;

  /** An idle writer keeps this part of its splits' equal share. */
  private static final double IDLE_PART = 0.05;

  /**
   * One writer since the last division.
   *
   * @param equalShare its part of the unfinished splits
   */
  record Usage(double equalShare, double heldShare, double usedShare) {
    private double estimateDemand() {
      boolean isExhausted = usedShare >= EXHAUSTED_PART * heldShare;
      return Math.max(
          IDLE_PART * equalShare,
          usedShare * (isExhausted ? EXHAUSTED_GROWTH_FACTOR : HEADROOM_FACTOR));
    }
  }

  private SourceShares() {}

  /** Returns the next share of each writer. Their equal shares are positive, and add up to 1. */
  static double[] divideLimit(List<Usage> writers) {
    double[] shares = new double[writers.size()];
    double remainingShare = 1;
    double remainingWeight = 1;
    List<Integer> indexesByDemand =
        IntStream.range(0, writers.size())
            .boxed()
            .sorted(
                Comparator.comparingDouble(
                    index -> writers.get(index).estimateDemand() / writers.get(index).equalShare))
            .toList();
    for (int index : indexesByDemand) {
      Usage writer = writers.get(index);
      shares[index] =
          Math.min(writer.estimateDemand(), remainingShare * writer.equalShare / remainingWeight);
      remainingShare -= shares[index];
      remainingWeight -= writer.equalShare;
    }
    for (int index = 0; index < shares.length; index++) {
      shares[index] += Math.max(0, remainingShare) * writers.get(index).equalShare;
    }
    return shares;
  }
}
