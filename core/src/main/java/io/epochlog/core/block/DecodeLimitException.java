package io.epochlog.core.block;

/** A block needs more heap than {@link BlockDecoder#setMemoryLimit} allows. */
public final class DecodeLimitException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final long requiredBytes;

  DecodeLimitException(long requiredBytes, long limitBytes) {
    super("the block needs at least " + requiredBytes + " bytes; the limit is " + limitBytes);
    this.requiredBytes = requiredBytes;
  }

  /** Returns a lower bound of the block's heap bytes, which counts no later column. */
  public long getRequiredBytes() {
    return requiredBytes;
  }
}
