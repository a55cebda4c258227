package io.epochlog.client.connector;

import io.epochlog.core.id.Epoch;

/**
 * A sink holds the rows of {@code vnode} below {@code nextSequence}, and so all of {@code epoch}.
 */
public record VnodeProgress(int vnode, Epoch epoch, long nextSequence) {
  private static final long MISSING_SEQUENCE = -1;

  /** Returns the value that stands for progress which a sink has stored and no longer has. */
  public static VnodeProgress createMissing(int vnode) {
    return new VnodeProgress(vnode, new Epoch(0), MISSING_SEQUENCE);
  }

  /** Returns whether this is a result of {@link #createMissing}. */
  public boolean isMissing() {
    return nextSequence == MISSING_SEQUENCE;
  }
}
