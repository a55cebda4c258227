package io.epochlog.core.id;

import java.util.UUID;

/** A sink's identity, under which the sink stores its progress. It is never reused. */
public record SinkId(UUID value) implements Comparable<SinkId> {
  /** Parses the form that {@link #toString} returns. */
  public static SinkId parse(String text) {
    return new SinkId(UUID.fromString(text));
  }

  @Override
  public int compareTo(SinkId other) {
    return value.compareTo(other.value);
  }

  @Override
  public String toString() {
    return value.toString();
  }
}
