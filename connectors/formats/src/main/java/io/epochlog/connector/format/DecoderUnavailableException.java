package io.epochlog.connector.format;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A record's outcome cannot be decided now, as while its schema is being fetched. Its partition
 * waits, and the record is converted again later.
 */
public final class DecoderUnavailableException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final transient CompletableFuture<?> retrySignal;

  /**
   * Creates the exception.
   *
   * @param failure the error for the status, or null while no attempt has failed
   * @param retrySignal completes, normally or not, when the record is to be converted again
   */
  public DecoderUnavailableException(@Nullable String failure, CompletableFuture<?> retrySignal) {
    super(failure, null, /* enableSuppression= */ false, /* writableStackTrace= */ false);
    this.retrySignal = retrySignal;
  }

  /** Runs {@code listener} when the record is to be converted again. */
  public void runAtRetry(Runnable listener) {
    var _ = retrySignal.whenComplete((_, _) -> listener.run());
  }

  /** Blocks until the retry, or throws {@link UncheckedIOException} if an attempt has failed. */
  public void waitForRetry() {
    if (getMessage() != null) {
      throw new UncheckedIOException(getMessage(), new IOException(getMessage()));
    }
    retrySignal.handle((_, _) -> true).join();
  }
}
