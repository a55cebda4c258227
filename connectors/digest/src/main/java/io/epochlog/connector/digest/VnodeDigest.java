package io.epochlog.connector.digest;

/** Summarizes consecutive rows of one vnode. The digests of adjacent spans add up modulo 2^64. */
public record VnodeDigest(long rowCount, long digest) {
  /** The digest of no rows. */
  public static final VnodeDigest EMPTY = new VnodeDigest(0, 0);

  /** Returns the digest of the rows of this span and of {@code other}. */
  public VnodeDigest addSpan(VnodeDigest other) {
    return new VnodeDigest(rowCount + other.rowCount, digest + other.digest);
  }
}
