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
public record PredecessorSink(
    SinkId sinkId, ConnectorOptions options, ReplacementKind kind, List<String> tableIds) {
  /** Creates a former sink whose tables are known only by name. */
  public PredecessorSink(SinkId sinkId, ConnectorOptions options, ReplacementKind kind) {
    this(sinkId, options, kind, List.of());
  }
}
