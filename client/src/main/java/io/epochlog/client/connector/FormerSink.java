package io.epochlog.client.connector;

import io.epochlog.core.id.SinkId;
import java.util.List;

/** A {@link PredecessorSink} under the names that plug-ins of release 0.3.0 link against. */
public record FormerSink(
    SinkId sinkId, ConnectorOptions options, Succession succession, List<String> tableIds) {
  /** The constants of {@link ReplacementKind}. */
  public enum Succession {
    OTHER_JOB,
    OTHER_SCHEMA,
    REMOVED,
    REPLACED,
    INHERITED
  }

  static FormerSink fromPredecessor(PredecessorSink sink) {
    return new FormerSink(
        sink.sinkId(), sink.options(), Succession.valueOf(sink.kind().name()), sink.tableIds());
  }
}
