package io.epochlog.blob;

import io.epochlog.core.id.BlobId;

/** What a node knows about one of its files. A repair replaces the object with the file. */
final class LocalReplica {
  private static final long INTACT = Long.MAX_VALUE;

  private final BlobId id;
  private long length;
  private long damageOffset = INTACT;
  private boolean appendable;
  private long writerToken;
  private boolean deleting;

  LocalReplica(BlobId id, long length, boolean appendable) {
    this.id = id;
    this.length = length;
    this.appendable = appendable;
  }

  BlobId getId() {
    return id;
  }

  /** Returns the durable length. Reads may ask for any bytes below it, damaged or not. */
  long getLength() {
    return length;
  }

  /** Returns the length of the prefix without known damage. */
  long getValidLength() {
    return Math.min(length, damageOffset);
  }

  boolean isAppendable() {
    return appendable;
  }

  /** Returns the token of the first append, which matters only while the replica is appendable. */
  long getWriterToken() {
    return writerToken;
  }

  void setWriterToken(long writerToken) {
    this.writerToken = writerToken;
  }

  void refuseAppends() {
    appendable = false;
  }

  /** Returns whether a deletion is running, so that the file may be missing or short. */
  boolean isDeleting() {
    return deleting;
  }

  void setDeleting(boolean deleting) {
    this.deleting = deleting;
  }

  void setLength(long length) {
    this.length = length;
  }

  /** Records that the first {@code validLength} of {@code verifiedLength} bytes are intact. */
  void recordVerification(long validLength, long verifiedLength) {
    damageOffset = validLength < verifiedLength ? validLength : INTACT;
    appendable &= damageOffset == INTACT;
  }
}
