package io.epochlog.coordinator.term;

import java.util.Comparator;
import java.util.List;
import java.util.OptionalDouble;
import java.util.stream.IntStream;

/**
 * Divides a limit by weight, and deviates from that only as far as the holders' demands require.
 * Every share is positive if the limit is, and the shares add up to the limit. See
 * journal/decisions/demand-shares.md.
 */
public final class DemandShares {
  /** An idle holder keeps this fraction of the share that its weight gives it. */
  static final double MIN_SHARE_FRACTION = 1.0 / 32;

  /**
   * One holder of a share.
   *
   * @param weight is positive
   * @param demand may be infinite. If it is unknown, the holder gets the share of its weight.
   */
  public record Holder(double weight, OptionalDouble demand) {}

  private DemandShares() {}

  /**
   * Returns the share of each holder. If the demands fit in {@code limit}, each holder gets at
   * least its demand. Otherwise the result is the weighted max-min fair allocation.
   */
  public static double[] divideLimit(double limit, List<Holder> holders) {
    double remainingWeight = holders.stream().mapToDouble(Holder::weight).sum();
    double[] demands = new double[holders.size()];
    double totalDemand = 0;
    for (int index = 0; index < demands.length; index++) {
      Holder holder = holders.get(index);
      double weightedShare = limit * holder.weight() / remainingWeight;
      demands[index] =
          Math.max(MIN_SHARE_FRACTION * weightedShare, holder.demand().orElse(weightedShare));
      totalDemand += demands[index];
    }
    boolean doDemandsFit = totalDemand <= limit;
    List<Integer> ascendingIndexes =
        IntStream.range(0, demands.length)
            .boxed()
            .sorted(
                Comparator.comparingDouble(index -> demands[index] / holders.get(index).weight()))
            .toList();
    double[] shares = new double[demands.length];
    double remainder = limit;
    for (int index : doDemandsFit ? ascendingIndexes.reversed() : ascendingIndexes) {
      double weight = holders.get(index).weight();
      double weightedShare = remainder * weight / Math.max(weight, remainingWeight);
      shares[index] =
          doDemandsFit
              ? Math.max(demands[index], weightedShare)
              : Math.min(demands[index], weightedShare);
      remainder -= shares[index];
      remainingWeight -= weight;
    }
    return shares;
  }
}
