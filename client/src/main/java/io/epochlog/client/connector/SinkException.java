package io.epochlog.client.connector;

import org.jspecify.annotations.Nullable;

/** A failed call to a sink. The message appears in the status, so it must hold no secret. */
public final class SinkException extends Exception {
  private static final long serialVersionUID = 1L;

  /** What the reader does about a failure. */
  public enum Kind {
    /** The sink is unreachable or busy. The reader retries without limit. */
    RETRYABLE,
    /** The stored progress is not this reader's. The reader claims again, which decides. */
    FENCED,
    /** The sink refuses a row or its table. The reader stops, and tries again now and then. */
    REJECTED
  }

  private final Kind kind;

  /** Creates a failure of {@code kind}. */
  public SinkException(Kind kind, String message, @Nullable Throwable cause) {
    super(message, cause);
    this.kind = kind;
  }

  /** Returns what the reader does about this failure. */
  public Kind getKind() {
    return kind;
  }
}
