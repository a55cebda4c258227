package io.epochlog.worker.sink.backlog;

import io.epochlog.worker.combine.TableSize;

/** Tells from the recent rows whether larger tables would save the sink any writes. */
final class RepeatEstimator {
  /**
   * With full memory, one distant repeat for this many new keys is enough. Uniform keys reach that
   * if all of them need up to about 32 times the memory.
   */
  private static final int MAX_NEW_KEYS_PER_REPEAT = 128;

  private double newKeyCount;
  private double distantRepeatCount;

  /**
   * Adds the {@code growth} of the tables. Older growth fades out over {@code windowKeyCount} new
   * keys.
   */
  void recordGrowth(TableSize growth, long windowKeyCount) {
    long addedKeyCount = Math.max(0, growth.changeCount());
    double weight = Math.exp((double) -addedKeyCount / windowKeyCount);
    newKeyCount = weight * newKeyCount + (double) addedKeyCount;
    distantRepeatCount = weight * distantRepeatCount + (double) growth.distantRepeatCount();
  }

  /** Small tables need fewer repeats, because the chance of a repeat rises with their keys. */
  boolean hasRepeatingKeys(double usedMemoryFraction) {
    return MAX_NEW_KEYS_PER_REPEAT * distantRepeatCount
        >= newKeyCount * Math.min(1, usedMemoryFraction);
  }
}
