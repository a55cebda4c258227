package io.epochlog.connector.generator;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.function.DoubleUnaryOperator;
import java.util.stream.IntStream;

/**
 * Samples non-negative integers in constant time: an alias table picks one of up to 512 weighted
 * buckets, and values are uniform within a bucket. Tables use {@link StrictMath}, so that they are
 * the same on every machine. Immutable.
 */
final class BucketSampler {
  private static final int SLOT_BITS = 9;
  private static final int SLOT_COUNT = 1 << SLOT_BITS;
  private static final int THRESHOLD_BITS = Integer.SIZE - SLOT_BITS;

  /** A slot's own bucket is chosen if the high 32 random bits are at most its element. */
  private final long[] limits = new long[SLOT_COUNT];

  /** Element {@code 2 * slot} is the slot's own bucket and the next its alias: start, then size. */
  private final long[] buckets = new long[2 * SLOT_COUNT];

  /**
   * Bucket {@code i} is {@code [boundaries[i], boundaries[i + 1])} with weight {@code weights[i]}.
   */
  private BucketSampler(int[] boundaries, double[] weights) {
    double totalWeight = sumWeights(weights);
    double[] loads = new double[SLOT_COUNT];
    for (int slot = 0; slot < weights.length; slot++) {
      loads[slot] = weights[slot] * SLOT_COUNT / totalWeight;
      buckets[2 * slot] =
          ((long) boundaries[slot] << 32) | (boundaries[slot + 1] - boundaries[slot]);
    }
    Deque<Integer> underfull = new ArrayDeque<>();
    Deque<Integer> overfull = new ArrayDeque<>();
    for (int slot = 0; slot < SLOT_COUNT; slot++) {
      limits[slot] = computeLimit(slot, 1);
      (loads[slot] < 1 ? underfull : overfull).push(slot);
    }
    while (!underfull.isEmpty() && !overfull.isEmpty()) {
      int slot = underfull.pop();
      int donor = overfull.pop();
      limits[slot] = computeLimit(slot, loads[slot]);
      buckets[2 * slot + 1] = buckets[2 * donor];
      loads[donor] -= 1 - loads[slot];
      (loads[donor] < 1 ? underfull : overfull).push(donor);
    }
  }

  /**
   * Returns a sampler of ranks below {@code rankCount} with weight {@code (rank + offset) ^
   * -exponent}. The first 64 ranks are exact, and each later one is within 2%.
   */
  static BucketSampler createZipf(int rankCount, double exponent, double offset) {
    // More ranks need wider buckets, within 3%, to fit into the slots.
    int bucketsPerStep = rankCount <= KeySpace.KEY_COUNT ? 32 : 20;
    int[] boundaries =
        IntStream.concat(
                IntStream.iterate(
                    0, rank -> rank < rankCount, rank -> rank + Math.max(1, rank / bucketsPerStep)),
                IntStream.of(rankCount))
            .toArray();
    return createFromDensity(boundaries, rank -> StrictMath.pow(rank + offset, -exponent));
  }

  /** Returns a sampler that weights each bucket by its size and the density at its midpoint. */
  static BucketSampler createFromDensity(int[] boundaries, DoubleUnaryOperator density) {
    double[] weights = new double[boundaries.length - 1];
    Arrays.setAll(
        weights,
        bucket -> {
          int size = boundaries[bucket + 1] - boundaries[bucket];
          return size * density.applyAsDouble(boundaries[bucket] + (size - 1) / 2.0);
        });
    return new BucketSampler(boundaries, weights);
  }

  /** Adds in index order. A stream's compensated sum may differ between JDK versions. */
  static double sumWeights(double[] weights) {
    double total = 0;
    for (double weight : weights) {
      total += weight;
    }
    return total;
  }

  /** Maps 64 random bits to a value. The lowest bit has practically no influence. */
  int sampleValue(long random) {
    return (int) sampleBucket(selectBucket(limits, buckets, random), random);
  }

  /**
   * Stores {@link #sampleValue} of {@code bits[from, to)} in another array, at the same indexes.
   */
  void sampleValues(long[] bits, long[] values, int from, int to) {
    long[] slotLimits = limits;
    long[] slotBuckets = buckets;
    for (int index = from; index < to; index++) {
      values[index] = selectBucket(slotLimits, slotBuckets, bits[index]);
    }
    for (int index = from; index < to; index++) {
      values[index] = sampleBucket(values[index], bits[index]);
    }
  }

  private static long computeLimit(int slot, double ownShare) {
    return ((long) slot << THRESHOLD_BITS) + (int) (ownShare * (1 << THRESHOLD_BITS)) - 1;
  }

  /** The masks change no index. They let the compiler omit the range checks. */
  private static long selectBucket(long[] limits, long[] buckets, long random) {
    int slot = (int) (random >>> (Long.SIZE - SLOT_BITS));
    int alias = (int) ((limits[slot & (limits.length - 1)] - (random >>> Integer.SIZE)) >>> 63);
    return buckets[(2 * slot + alias) & (buckets.length - 1)];
  }

  private static long sampleBucket(long bucket, long random) {
    return (bucket >>> 32) + (((random & 0xFFFFFFFFL) * (bucket & 0xFFFFFFFFL)) >>> 32);
  }
}
