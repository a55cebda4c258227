package io.epochlog.core.id;

/** An actor's index in the plan of one generation. */
public record ActorId(int value) implements Comparable<ActorId> {
  @Override
  public int compareTo(ActorId other) {
    return Integer.compare(value, other.value);
  }

  @Override
  public String toString() {
    return Integer.toString(value);
  }
}
