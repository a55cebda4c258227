package io.epochlog.coordinator.term;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.Arrays;
import java.util.List;
import java.util.OptionalDouble;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class DemandSharesTest {
  private static final double UNBOUNDED = Double.POSITIVE_INFINITY;

  @Test
  void keepsEqualSharesThatCoverEveryDemand() {
    assertThat(divideEqually(960, 0, 100, 320)).containsExactly(320, 320, 320);
  }

  @Test
  void raisesOnlyTheShareThatIsBelowItsDemand() {
    assertThat(divideEqually(960, 0, 100, 600)).containsExactly(180, 180, 600);
  }

  @Test
  void servesSmallDemandsFirstIfTheLimitIsExceeded() {
    assertThat(divideEqually(1280, 0, 100, 900, UNBOUNDED)).containsExactly(10, 100, 585, 585);
  }

  @Test
  void dividesTheWholeLimitIntoPositiveSharesForAnyDemands() {
    SplittableRandom random = new SplittableRandom(1);
    for (int round = 0; round < 10_000; round++) {
      double limit = Math.pow(10, random.nextInt(13));
      List<DemandShares.Holder> holders =
          Stream.generate(() -> drawHolder(random, limit)).limit(random.nextInt(1, 12)).toList();

      double[] shares = DemandShares.divideLimit(limit, holders);

      assertThat(Arrays.stream(shares).min().orElseThrow()).as("%s", holders).isPositive();
      assertThat(Arrays.stream(shares).sum()).isCloseTo(limit, withinPercentage(0.01));
    }
  }

  private static DemandShares.Holder drawHolder(SplittableRandom random, double limit) {
    OptionalDouble demand =
        switch (random.nextInt(8)) {
          case 0 -> OptionalDouble.empty();
          case 1 -> OptionalDouble.of(UNBOUNDED);
          case 2, 3 -> OptionalDouble.of(0);
          default -> OptionalDouble.of(limit * Math.pow(random.nextDouble(), 3));
        };
    return new DemandShares.Holder(Math.pow(10, random.nextDouble(-2, 10)), demand);
  }

  private static double[] divideEqually(double limit, double... demands) {
    return DemandShares.divideLimit(
        limit,
        Arrays.stream(demands)
            .mapToObj(demand -> new DemandShares.Holder(1, OptionalDouble.of(demand)))
            .toList());
  }
}
