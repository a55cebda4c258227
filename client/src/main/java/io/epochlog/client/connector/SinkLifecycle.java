package io.epochlog.client.connector;

/**
 * The capability of a {@link Sink} to take part in its pause, replacement and removal. By default
 * those change nothing in the target.
 */
public interface SinkLifecycle {
  /**
   * Returns whether a claim continues from the progress of {@link ReplacementKind#INHERITED} sinks.
   * A replacement in the same tables then keeps the retained rows, and need not wait.
   */
  default boolean canInheritProgress() {
    return false;
  }

  /**
   * Leaves a shard ready to be restored, after a paused reader has closed its connection. It
   * completes what a reader that was killed or frozen has left behind.
   */
  default void prepareForRestore(int shardIndex) throws SinkException {}

  /**
   * Returns whether the sink's undelivered rows may be discarded only if {@link #fenceReaders}
   * succeeds. The command line then calls {@link TargetChecks#checkAccess} first.
   */
  default boolean canFenceReaders() {
    return false;
  }

  /**
   * Makes a shard refuse every later commit of {@code ended}, a removed sink with the options of
   * this one. The command line calls it after the removal.
   */
  default void fenceReaders(PredecessorSink ended, int shardIndex) throws SinkException {
    fenceReaders(FormerSink.fromPredecessor(ended), shardIndex);
  }

  /** Is the same call with the signature of release 0.3.0. A sink overrides one of the two. */
  default void fenceReaders(FormerSink ended, int shardIndex) throws SinkException {}
}
