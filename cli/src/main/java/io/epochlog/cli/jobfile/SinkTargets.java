package io.epochlog.cli.jobfile;

import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.ConnectorRegistry;
import io.epochlog.client.connector.InvalidOptionException;
import io.epochlog.client.connector.Sink;
import io.epochlog.rpc.Schemas;
import io.epochlog.rpc.proto.JobSpec;
import io.epochlog.rpc.proto.SinkSpec;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/** Asks a sink's connector which tables it writes. */
public final class SinkTargets {
  private SinkTargets() {}

  /** Returns the sorted ids, or none for stored options that the connector no longer accepts. */
  public static Set<String> identifyTargets(
      ConnectorRegistry connectors, JobSpec job, SinkSpec sink) {
    ConnectorOptions options = new ConnectorOptions(sink.getConnector());
    try {
      return new TreeSet<>(
          connectors
              .getSinkFactory(options.getType())
              .identifyTargets(options, Schemas.fromMessage(job.getSchema())));
    } catch (InvalidOptionException _) {
      return Set.of();
    }
  }

  /**
   * Returns the ids of each shard, or no shard for options that the connector no longer accepts.
   */
  public static List<Set<String>> identifyShardTargets(
      ConnectorRegistry connectors, JobSpec job, SinkSpec sink) {
    ConnectorOptions options = new ConnectorOptions(sink.getConnector());
    try {
      return connectors
          .getSinkFactory(options.getType())
          .identifyShardTargets(options, Schemas.fromMessage(job.getSchema()));
    } catch (InvalidOptionException _) {
      return List.of();
    }
  }

  /** Creates the sink, unless its connector no longer accepts the stored options. */
  public static Optional<Sink> createSink(
      ConnectorRegistry connectors, JobSpec job, SinkSpec sink) {
    ConnectorOptions options = new ConnectorOptions(sink.getConnector());
    try {
      return Optional.of(
          connectors
              .getSinkFactory(options.getType())
              .createSink(options, Schemas.fromMessage(job.getSchema())));
    } catch (InvalidOptionException _) {
      return Optional.empty();
    }
  }

  /** Returns false if both sets identify tables, and none of them is in both. */
  static boolean areEquivalent(Set<String> current, Set<String> next) {
    return current.isEmpty() || next.isEmpty() || !Collections.disjoint(current, next);
  }
}
