package io.epochlog.cli.verify;

import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.row.KeyHasher;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;

/**
 * Compares two sets of cards by sums of a hash of each key and its values, so memory does not grow
 * with the key count. Thread-safe.
 */
public final class FeatureComparison {
  private static final int BUCKET_COUNT = 4096;

  private final AtomicLongArray differences = new AtomicLongArray(BUCKET_COUNT);
  private final LongAdder expectedKeyCount = new LongAdder();
  private final LongAdder storedKeyCount = new LongAdder();

  /** Adds a card of the regenerated input. */
  public void addExpected(UUID token, CardFeatures features) {
    addHash(token, features, 1);
    expectedKeyCount.increment();
  }

  /** Adds a card of the store. */
  public void addStored(UUID token, CardFeatures features) {
    addHash(token, features, -1);
    storedKeyCount.increment();
  }

  /** Returns the result for the first {@code rowCounts} rows of {@code splits}. */
  public CheckResult computeResult(VnodeRange splits, long[] rowCounts) {
    long wrongBucketCount =
        IntStream.range(0, BUCKET_COUNT).filter(bucket -> differences.get(bucket) != 0).count();
    return new CheckResult(
        Arrays.stream(rowCounts, splits.start(), splits.end()).sum(),
        wrongBucketCount == 0 && storedKeyCount.sum() == expectedKeyCount.sum()
            ? List.of()
            : List.of(
                "expected %d keys, found %d; the values differ in %d of %d hash buckets"
                    .formatted(
                        expectedKeyCount.sum(),
                        storedKeyCount.sum(),
                        wrongBucketCount,
                        BUCKET_COUNT)));
  }

  private void addHash(UUID token, CardFeatures features, int sign) {
    long hash = 0;
    for (long value :
        new long[] {
          token.getMostSignificantBits(),
          token.getLeastSignificantBits(),
          features.eventCount(),
          features.amountCents(),
          features.eventMicros()
        }) {
      hash = KeyHasher.mixBits(hash + value);
    }
    differences.addAndGet(
        Math.floorMod(token.getLeastSignificantBits(), BUCKET_COUNT), sign * hash);
  }
}
