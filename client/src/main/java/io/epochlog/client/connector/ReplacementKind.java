package io.epochlog.client.connector;

/** How a sink relates to a {@link PredecessorSink}. */
public enum ReplacementKind {
  /** The predecessor belonged to another job, with the same key and versions. */
  OTHER_JOB,
  /** The predecessor belonged to another job, whose keys or versions may have another meaning. */
  OTHER_SCHEMA,
  /** The predecessor was removed from the sink's job. */
  REMOVED,
  /** The sink has replaced the predecessor, and starts after its last row. */
  REPLACED,
  /**
   * The sink has replaced the predecessor in the same tables. Where the sink has no progress, that
   * of the predecessor stands for it. See {@link Sink#canInheritProgress}.
   */
  INHERITED;

  /** Returns whether both sinks belong to one job. */
  public boolean isSameJob() {
    return this == REMOVED || isReplaced();
  }

  /** Returns whether the sink starts after the predecessor's last row. */
  public boolean isReplaced() {
    return this == REPLACED || this == INHERITED;
  }
}
