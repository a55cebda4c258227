package io.epochlog.simulation.model;

import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;

/** The distributions that a simulation draws from. They give the same values on every platform. */
public final class Draws {
  private final RandomGenerator random;

  /** Wraps {@code random}. */
  public Draws(RandomGenerator random) {
    this.random = random;
  }

  /** Returns true with {@code probability}. */
  public boolean drawChance(double probability) {
    return probability > 0 && random.nextDouble() < probability;
  }

  /** Returns a uniform value from {@code min} to {@code max}, inclusive. */
  public int drawInt(int min, int max) {
    return random.nextInt(min, max + 1);
  }

  /** Returns a value from {@code min} to {@code max} whose order of magnitude is uniform. */
  public int drawMagnitude(int min, int max) {
    return (int) Math.round(min * StrictMath.pow((double) max / min, random.nextDouble()));
  }

  /** Returns a duration whose order of magnitude is uniform. */
  public Duration drawMillis(int minMillis, int maxMillis) {
    return Duration.ofNanos(1000L * drawMagnitude(1000 * minMillis, 1000 * maxMillis));
  }

  /** Returns 0 half of the time, and otherwise a probability between 1/50 of {@code max} and it. */
  public double drawProbability(double max) {
    return drawChance(0.5) ? 0 : max * drawMagnitude(20, 1000) / 1000;
  }

  /** Returns a uniformly chosen element. */
  public <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  /** Returns any value. */
  public long drawLong() {
    return random.nextLong();
  }
}
