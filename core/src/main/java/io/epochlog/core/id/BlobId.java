package io.epochlog.core.id;

/** A blob's number, unique in its cluster and never reused. */
public record BlobId(long value) implements Comparable<BlobId> {
  @Override
  public int compareTo(BlobId other) {
    return Long.compare(value, other.value);
  }

  @Override
  public String toString() {
    return Long.toString(value);
  }
}
