package io.epochlog.client.assignment;

import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.ConnectorRegistry;
import io.epochlog.client.connector.Sink;
import io.epochlog.core.feature.FeatureLevel;
import io.epochlog.rpc.proto.ReaderAssignment;

/** Creates the sinks that a worker is assigned. */
public final class JobSinks {
  private JobSinks() {}

  /** Creates the sink of {@code assignment}. It runs connector code, so not on an event loop. */
  public static Sink createSink(ConnectorRegistry connectors, ReaderAssignment assignment) {
    ConnectorOptions options =
        new ConnectorOptions(assignment.getSink().getConnector())
            .withFeatureLevel(FeatureLevel.fromNumber(assignment.getFeatureLevel()));
    return connectors.createSink(options, assignment.getJob());
  }
}
