package io.epochlog.client.connector;

/** Counts dead letters for the status and the metrics. Thread-safe. */
@FunctionalInterface
public interface DeadLetterListener {
  /**
   * Called after the commit of {@code letterCount} dead letters, which is positive.
   *
   * @param lastReason why the last one was rejected; it must hold no secret
   */
  void recordLetters(long letterCount, String lastReason);
}
