package io.epochlog.connector.generator;

import io.epochlog.core.row.KeyHasher;
import java.util.Arrays;

/**
 * The keys and their spread over vnodes. Keys are numbered by popularity from 0. Key {@code k}
 * belongs to slot {@code k % vnodeCount}, and a seeded permutation assigns slots to vnodes.
 */
final class KeySpace {
  static final int KEY_COUNT = 10_000_000;

  private static final double ZIPF_EXPONENT = 0.8;

  /**
   * Neighbouring slots have nearly the same distribution after their first key, and share a table.
   */
  private static final int MAX_TAIL_SAMPLER_COUNT = 8;

  private static final int EXACT_TERM_COUNT = 3;

  private final int vnodeCount;
  private final boolean hasUniqueKeys;
  private final int[] slotsByVnode;
  private final double[] shares;
  private final long[] firstKeyThresholds;
  private final BucketSampler[] tailSamplers;

  KeySpace(long seed, KeyDistribution distribution, int keyCount, int vnodeCount) {
    hasUniqueKeys = distribution == KeyDistribution.UNIQUE;
    this.vnodeCount = vnodeCount;
    slotsByVnode = shuffleSlots(seed, vnodeCount);
    double exponent = distribution == KeyDistribution.UNIFORM || hasUniqueKeys ? 0 : ZIPF_EXPONENT;
    int tailKeyCount = keyCount / vnodeCount - 1;
    double[] firstWeights = new double[vnodeCount];
    double[] weights = new double[vnodeCount];
    for (int slot = 0; slot < vnodeCount; slot++) {
      double offset = (slot + 1.0) / vnodeCount;
      firstWeights[slot] = StrictMath.pow(offset, -exponent);
      weights[slot] = firstWeights[slot] + sumZipfWeights(tailKeyCount, exponent, 1 + offset);
    }
    if (distribution == KeyDistribution.HOT_KEY) {
      double addedWeight = BucketSampler.sumWeights(weights) - 2 * firstWeights[0];
      firstWeights[0] += addedWeight;
      weights[0] += addedWeight;
    }
    double totalWeight = BucketSampler.sumWeights(weights);
    shares = Arrays.stream(slotsByVnode).mapToDouble(slot -> weights[slot] / totalWeight).toArray();
    firstKeyThresholds =
        Arrays.stream(slotsByVnode)
            .mapToLong(slot -> (long) (firstWeights[slot] / weights[slot] * 0x1p32))
            .toArray();
    int samplerCount = Math.min(vnodeCount, MAX_TAIL_SAMPLER_COUNT);
    BucketSampler[] samplers = new BucketSampler[samplerCount];
    Arrays.setAll(
        samplers,
        index -> {
          double offset = (index + 0.5) / samplerCount + 0.5 / vnodeCount;
          return BucketSampler.createZipf(tailKeyCount, exponent, 1 + offset);
        });
    tailSamplers = new BucketSampler[vnodeCount];
    Arrays.setAll(tailSamplers, vnode -> samplers[slotsByVnode[vnode] * samplerCount / vnodeCount]);
  }

  int getVnodeCount() {
    return vnodeCount;
  }

  /** Returns the fraction of all rows that {@code vnode} gets. */
  double getShare(int vnode) {
    return shares[vnode];
  }

  /** Maps two random words at each index in {@code [from, to)} to a key number in {@code vnode}. */
  void sampleKeys(int vnode, long[] tailBits, long[] firstKeyBits, long[] keys, int from, int to) {
    tailSamplers[vnode].sampleValues(tailBits, keys, from, to);
    long threshold = firstKeyThresholds[vnode] - 1;
    long slot = slotsByVnode[vnode];
    long slotCount = vnodeCount;
    for (int index = from; index < to; index++) {
      long tailMask = (threshold - (firstKeyBits[index] >>> 32)) >> 63;
      keys[index] = slot + ((1 + keys[index]) & tailMask) * slotCount;
    }
  }

  boolean hasUniqueKeys() {
    return hasUniqueKeys;
  }

  /** Returns the number of the key at {@code keyIndex} among those of {@code vnode}. */
  long getKey(int vnode, long keyIndex) {
    return slotsByVnode[vnode] + keyIndex * vnodeCount;
  }

  /**
   * Sums {@code (i + offset) ^ -exponent} for {@code i < count}; an integral covers later terms.
   */
  private static double sumZipfWeights(int count, double exponent, double offset) {
    double sum = 0;
    for (int index = 0; index < EXACT_TERM_COUNT; index++) {
      sum += StrictMath.pow(index + offset, -exponent);
    }
    double upper = StrictMath.pow(count + offset - 0.5, 1 - exponent);
    double lower = StrictMath.pow(EXACT_TERM_COUNT + offset - 0.5, 1 - exponent);
    return sum + (upper - lower) / (1 - exponent);
  }

  private static int[] shuffleSlots(long seed, int vnodeCount) {
    int[] slots = new int[vnodeCount];
    long random = seed;
    for (int index = 0; index < vnodeCount; index++) {
      random = KeyHasher.mixBits(random);
      int other = (int) RowSpan.reduceToRange(random, index + 1);
      slots[index] = slots[other];
      slots[other] = index;
    }
    return slots;
  }
}
