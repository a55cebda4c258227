package io.epochlog.client.connector;

import io.epochlog.core.row.RowBatch;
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

  /**
   * Returns the error that stops a sink at the log row {@code row}, for which its query has failed.
   *
   * @param otherRemedy an empty string, or a setting and the word "or"
   */
  public static SinkException createQueryRejection(
      RowBatch input, int row, String reason, String otherRemedy) {
    return new SinkException(
        Kind.REJECTED,
        "%s, for the row of epoch %d, vnode %d, sequence %d; to continue without such rows, set %sfailed_rows: skip in the sink, and run job update"
            .formatted(
                reason,
                input.getEpoch().value(),
                input.getVnode(row),
                input.getSequence(row),
                otherRemedy),
        null);
  }
}
