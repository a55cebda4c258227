package io.epochlog.jobs.jobfile;

import com.google.common.collect.Sets;
import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.ConnectorRegistry;
import io.epochlog.client.connector.InvalidOptionException;
import io.epochlog.client.connector.Sink;
import io.epochlog.client.connector.SinkException;
import io.epochlog.rpc.QueryPlans;
import io.epochlog.rpc.proto.JobSpec;
import io.epochlog.rpc.proto.SinkSpec;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;

/** Asks a sink's connector which tables it writes. */
public final class SinkTargets {
  private SinkTargets() {}

  /** Returns the sorted ids, or none for stored options that the connector no longer accepts. */
  public static Set<String> identifyTargets(
      ConnectorRegistry connectors, JobSpec job, SinkSpec sink) {
    ConnectorOptions options = connectors.createOptions(sink.getConnector());
    try {
      return new TreeSet<>(
          connectors
              .getSinkFactory(options.getType())
              .identifyTargets(options, QueryPlans.getOutputSchema(job, sink.getConnector())));
    } catch (InvalidOptionException _) {
      return Set.of();
    }
  }

  /**
   * Returns the ids of each shard, or no shard for options that the connector no longer accepts.
   */
  public static List<Set<String>> identifyShardTargets(
      ConnectorRegistry connectors, JobSpec job, SinkSpec sink) {
    ConnectorOptions options = connectors.createOptions(sink.getConnector());
    try {
      return connectors
          .getSinkFactory(options.getType())
          .identifyShardTargets(options, QueryPlans.getOutputSchema(job, sink.getConnector()));
    } catch (InvalidOptionException _) {
      return List.of();
    }
  }

  /**
   * Returns a table that both sinks write. For tables of one name, it asks their stores if it can,
   * because a search path or a proxy may lead to the same one.
   */
  public static Optional<String> findCommonTarget(
      ConnectorRegistry connectors, JobSpec job, SinkSpec first, SinkSpec second) {
    if (!first.getConnector().getType().equalsIgnoreCase(second.getConnector().getType())) {
      return Optional.empty();
    }
    Set<String> ids =
        Sets.intersection(
            identifyTargets(connectors, job, first), identifyTargets(connectors, job, second));
    Optional<Sink> firstSink = createSink(connectors, job, first);
    Optional<Sink> secondSink = createSink(connectors, job, second);
    Optional<String> tableName = firstSink.flatMap(Sink::getTableName);
    if (!ids.isEmpty()
        || tableName.isEmpty()
        || !tableName.equals(secondSink.flatMap(Sink::getTableName))) {
      return ids.stream().findFirst();
    }
    return findResolvedTarget(firstSink.orElseThrow(), secondSink.orElseThrow());
  }

  /** Asks the stores of two sinks of one type for a table that both write. */
  public static Optional<String> findResolvedTarget(Sink first, Sink second) {
    try {
      return Sets.intersection(first.resolveTargets(), second.resolveTargets()).stream()
          .findFirst();
    } catch (SinkException _) {
      // Submitting a job while its sink is down is ordinary use.
      return Optional.empty();
    }
  }

  /** Creates the sink, unless its connector no longer accepts the stored options. */
  public static Optional<Sink> createSink(
      ConnectorRegistry connectors, JobSpec job, SinkSpec sink) {
    ConnectorOptions options = connectors.createOptions(sink.getConnector());
    try {
      return Optional.of(connectors.createSink(options, job));
    } catch (InvalidOptionException _) {
      return Optional.empty();
    }
  }

  /**
   * Returns the table of the first shard that has another one in {@code next}, as far as is known.
   */
  static Optional<String> findLeftTarget(List<Set<String>> current, List<Set<String>> next) {
    return IntStream.range(0, Math.min(current.size(), next.size()))
        .filter(
            index ->
                !next.get(index).isEmpty()
                    && Collections.disjoint(current.get(index), next.get(index)))
        .boxed()
        .flatMap(index -> current.get(index).stream().sorted())
        .findFirst();
  }
}
