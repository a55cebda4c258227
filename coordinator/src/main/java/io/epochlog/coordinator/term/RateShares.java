package io.epochlog.coordinator.term;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElseGet;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Grants the {@link DemandShares} of one rate limit. Holders learn their shares at different times,
 * so one rises only after the others have been sent their lower ones.
 *
 * @param <T> a writer or a sink task
 */
public final class RateShares<T> {
  private static final class Share {
    private double targetFraction;
    private double grantedFraction;
  }

  private final Term term;
  private final Supplier<List<T>> listHolders;
  private final Function<T, DemandShares.Holder> describeHolder;
  private Map<T, Share> shares = Map.of();
  private double totalGrantedFraction;
  private long divisionActiveNanos;

  /** The functions are called about once in each tick in which a holder gets a share. */
  public RateShares(
      Term term, Supplier<List<T>> listHolders, Function<T, DemandShares.Holder> describeHolder) {
    this.term = term;
    this.listHolders = listHolders;
    this.describeHolder = describeHolder;
  }

  /** Returns the positive fraction of {@code rowsPerSecond} that {@code holder} is being sent. */
  public double grantFraction(T holder, double rowsPerSecond) {
    if (!shares.containsKey(holder) || term.getActiveNanos() != divisionActiveNanos) {
      divideRate(rowsPerSecond);
    }
    Share share = requireNonNull(shares.get(holder));
    double othersFraction = totalGrantedFraction - share.grantedFraction;
    share.grantedFraction =
        Math.clamp(
            1 - othersFraction,
            DemandShares.MIN_SHARE_FRACTION * share.targetFraction,
            share.targetFraction);
    totalGrantedFraction = othersFraction + share.grantedFraction;
    return share.grantedFraction;
  }

  private void divideRate(double rowsPerSecond) {
    List<T> holders = listHolders.get();
    double[] rates =
        DemandShares.divideLimit(rowsPerSecond, holders.stream().map(describeHolder).toList());
    Map<T, Share> previous = shares;
    shares = new HashMap<>();
    totalGrantedFraction = 0;
    for (int index = 0; index < rates.length; index++) {
      Share share = requireNonNullElseGet(previous.get(holders.get(index)), Share::new);
      share.targetFraction = rates[index] / rowsPerSecond;
      totalGrantedFraction += share.grantedFraction;
      shares.put(holders.get(index), share);
    }
    divisionActiveNanos = term.getActiveNanos();
  }
}
