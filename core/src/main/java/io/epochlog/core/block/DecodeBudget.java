package io.epochlog.core.block;

/** Counts the heap bytes of the block that is being decoded, before they are allocated. */
final class DecodeBudget {
  private long limitBytes = Long.MAX_VALUE;
  private long chargedBytes;

  void setLimit(long newLimitBytes) {
    limitBytes = newLimitBytes;
  }

  void beginBlock() {
    chargedBytes = 0;
  }

  void chargeBytes(long byteCount) {
    chargedBytes += byteCount;
    if (chargedBytes > limitBytes) {
      throw new DecodeLimitException(chargedBytes, limitBytes);
    }
  }
}
