package io.epochlog.coordinator.write;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SourceSharesTest {
  @Test
  void givesABusyWriterThePartsOfIdleOnes() {
    double[] inputs = new double[60];
    inputs[7] = 0.9;

    assertThat(runEpochs(createEqualShares(60), inputs, 3)[7]).isGreaterThanOrEqualTo(0.9);
  }

  @Test
  void coversUnevenInputsBelowTheLimit() {
    double[] inputs = {0.6, 0.2, 0.05, 0};
    double[] shares = createEqualShares(4);

    for (int epoch = 0; epoch < 20; epoch++) {
      shares = runEpochs(shares, inputs, 1);
      for (int index = 0; index < inputs.length; index++) {
        assertThat(shares[index]).isPositive().isGreaterThanOrEqualTo(inputs[index]);
      }
    }
  }

  @Test
  void returnsToEqualSharesOnceAllWritersHaveABacklog() {
    double[] uneven = runEpochs(createEqualShares(3), new double[] {9, 0, 0}, 5);

    assertThat(runEpochs(uneven, new double[] {9, 9, 9}, 3))
        .containsExactly(createEqualShares(3), within(1e-9));
  }

  private static double[] createEqualShares(int writerCount) {
    return IntStream.range(0, writerCount).mapToDouble(_ -> 1.0 / writerCount).toArray();
  }

  private static double[] runEpochs(double[] startShares, double[] inputs, int epochCount) {
    double[] shares = startShares;
    for (int epoch = 0; epoch < epochCount; epoch++) {
      double[] held = shares;
      shares =
          SourceShares.divideLimit(
              IntStream.range(0, held.length)
                  .mapToObj(
                      index ->
                          new SourceShares.Usage(
                              1.0 / held.length, held[index], Math.min(held[index], inputs[index])))
                  .toList());
      assertThat(Arrays.stream(shares).sum()).isCloseTo(1, within(1e-9));
    }
    return shares;
  }
}
