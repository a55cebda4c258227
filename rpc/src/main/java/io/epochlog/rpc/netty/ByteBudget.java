package io.epochlog.rpc.netty;

/** Counts the memory of messages against a limit. Confined to one loop. */
final class ByteBudget {
  /** Messages up to this size are never fragmented, and have their own share of each budget. */
  static final int SMALL_MESSAGE_BYTES = 64 * 1024;

  /** Stands for a message's objects, so that empty messages are bounded too. */
  private static final int OVERHEAD_BYTES = 256;

  private final long limitBytes;
  private long usedBytes;

  ByteBudget(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  /** Returns whether a message fits. One always does, and small ones have a quarter more room. */
  boolean hasRoomFor(long bodyBytes) {
    long extraBytes = bodyBytes <= SMALL_MESSAGE_BYTES ? limitBytes / 4 : 0;
    return usedBytes == 0 || usedBytes + bodyBytes <= limitBytes + extraBytes;
  }

  boolean isExceeded() {
    return usedBytes > limitBytes;
  }

  void addMessage(long bodyBytes) {
    usedBytes += bodyBytes + OVERHEAD_BYTES;
  }

  void removeMessage(long bodyBytes) {
    usedBytes -= bodyBytes + OVERHEAD_BYTES;
  }

  @Override
  public String toString() {
    return usedBytes + " of " + limitBytes + " bytes";
  }
}
