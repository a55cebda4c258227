package io.epochlog.core.id;

/** A node's name, such as {@code blob-0}. It stays the same across restarts. */
public record NodeId(String value) implements Comparable<NodeId> {
  @Override
  public int compareTo(NodeId other) {
    return value.compareTo(other.value);
  }

  @Override
  public String toString() {
    return value;
  }
}
