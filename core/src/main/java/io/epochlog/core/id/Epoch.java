package io.epochlog.core.id;

/** The rows between two barriers. Epochs of a log only increase; 0 precedes the first one. */
public record Epoch(long value) implements Comparable<Epoch> {
  @Override
  public int compareTo(Epoch other) {
    return Long.compare(value, other.value);
  }

  @Override
  public String toString() {
    return Long.toString(value);
  }
}
