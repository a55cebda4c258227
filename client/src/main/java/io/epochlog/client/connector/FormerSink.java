package io.epochlog.client.connector;

import io.epochlog.core.id.SinkId;
import java.util.List;

/**
 * A sink of the same type that has ended, and that may have written the table of a present one. Its
 * readers may still be running.
 *
 * @param options its last options
 * @param tableIds those of the tables that it has written, as in {@link TargetHistory#tableIds}, or
 *     none if they are unknown
 */
public record FormerSink(
    SinkId sinkId, ConnectorOptions options, Succession succession, List<String> tableIds) {
  /** Creates a former sink whose tables are known only by name. */
  public FormerSink(SinkId sinkId, ConnectorOptions options, Succession succession) {
    this(sinkId, options, succession, List.of());
  }

  /** How the present sink relates to the former one. */
  public enum Succession {
    /** The former sink belonged to another job, with the same key and versions. */
    OTHER_JOB,
    /** The former sink belonged to another job, whose keys or versions may have another meaning. */
    OTHER_SCHEMA,
    /** The former sink was removed from the job of the present one. */
    REMOVED,
    /** The present sink has replaced it, and starts after its last row. */
    REPLACED,
    /**
     * The present sink has replaced it in the same tables. Where the present sink has no progress,
     * that of the former one stands for it. See {@link Sink#canInheritProgress}.
     */
    INHERITED
  }
}
