package io.epochlog.core.id;

import java.util.UUID;

/** A log's identity. A job that is recreated under the same name gets a new one. */
public record LogId(UUID value) implements Comparable<LogId> {
  /** Parses the form that {@link #toString} returns. */
  public static LogId parse(String text) {
    return new LogId(UUID.fromString(text));
  }

  @Override
  public int compareTo(LogId other) {
    return value.compareTo(other.value);
  }

  @Override
  public String toString() {
    return value.toString();
  }
}
