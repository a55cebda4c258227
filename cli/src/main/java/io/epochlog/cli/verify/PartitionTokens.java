package io.epochlog.cli.verify;

import java.util.HexFormat;
import java.util.UUID;
import java.util.stream.IntStream;

/**
 * Changes the last four digits of a UUID so that Kafka's default partitioner assigns its text to a
 * given partition. The rows of one partition can then be generated without those of the others.
 */
public final class PartitionTokens {
  /** The probability that no suffix fits a UUID is below e^-64 up to this count. */
  public static final int MAX_PARTITION_COUNT = 1024;

  private static final int SUFFIX_MASK = 0xFFFF;
  private static final int TEXT_LENGTH = 36;

  // The constants of MurmurHash2, with Kafka's seed.
  private static final int SEED = 0x9747b28c;
  private static final int MULTIPLIER = 0x5bd1e995;

  private static final int[] MIXED_SUFFIXES =
      IntStream.rangeClosed(0, SUFFIX_MASK)
          .map(suffix -> mixWord(HexFormat.of().toHexDigits((short) suffix), 0))
          .toArray();

  private PartitionTokens() {}

  /** The prefix is hashed once for all suffixes. */
  static UUID adjustToken(UUID token, int partition, int partitionCount) {
    String text = token.toString();
    long lowBits = token.getLeastSignificantBits();
    // A 32-bit number is a multiple of the count exactly if its product with this is below this.
    long inverse = Long.divideUnsigned(-1, partitionCount) + 1;
    int prefixHash = SEED ^ TEXT_LENGTH;
    prefixHash *= MULTIPLIER;
    for (int offset = 0; offset < TEXT_LENGTH - Integer.BYTES; offset += Integer.BYTES) {
      prefixHash = (prefixHash ^ mixWord(text, offset)) * MULTIPLIER;
    }
    for (int attempt = 0; attempt <= SUFFIX_MASK; attempt++) {
      int suffix = ((int) lowBits + attempt) & SUFFIX_MASK;
      int hash = prefixHash ^ MIXED_SUFFIXES[suffix];
      hash = (hash ^ (hash >>> 13)) * MULTIPLIER;
      long dividend =
          (long) ((hash ^ (hash >>> 15)) & Integer.MAX_VALUE) + partitionCount - partition;
      if (Long.compareUnsigned(dividend * inverse, inverse - 1) <= 0) {
        return new UUID(token.getMostSignificantBits(), (lowBits & ~SUFFIX_MASK) | suffix);
      }
    }
    throw new IllegalStateException(
        "no suffix assigns %s to partition %d of %d".formatted(text, partition, partitionCount));
  }

  private static int mixWord(String text, int offset) {
    int word = 0;
    for (int index = Integer.BYTES - 1; index >= 0; index--) {
      word = (word << Byte.SIZE) | text.charAt(offset + index);
    }
    word *= MULTIPLIER;
    return (word ^ (word >>> 24)) * MULTIPLIER;
  }
}
