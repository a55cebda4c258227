package io.epochlog.core.id;

/** One plan of a log's writers or of a sink's readers. A higher generation fences a lower one. */
public record Generation(long value) implements Comparable<Generation> {
  @Override
  public int compareTo(Generation other) {
    return Long.compare(value, other.value);
  }

  @Override
  public String toString() {
    return Long.toString(value);
  }
}
