package io.epochlog.client.assignment;

import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.ConnectorRegistry;
import io.epochlog.client.connector.InputRequirement;
import io.epochlog.client.connector.KeyOrderCheckingSink;
import io.epochlog.client.connector.Sink;
import io.epochlog.client.connector.Source;
import io.epochlog.client.connector.Split;
import io.epochlog.core.feature.FeatureLevel;
import io.epochlog.core.schema.Schema;
import io.epochlog.rpc.KeyOrderChecks;
import io.epochlog.rpc.Schemas;
import io.epochlog.rpc.VnodeRanges;
import io.epochlog.rpc.proto.JobSpec;
import io.epochlog.rpc.proto.SinkSpec;
import io.epochlog.rpc.proto.SplitState;
import io.epochlog.rpc.proto.WriterAssignment;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/** Creates the source of a job for what its sinks require of the input. */
public final class JobSources {
  private JobSources() {}

  /** Creates the source of {@code job}. It runs connector code, so not on an event loop. */
  public static Source createSource(
      ConnectorRegistry connectors, JobSpec job, List<SinkSpec> sinks) {
    ConnectorOptions options = connectors.createOptions(job.getSource().getConnector());
    Schema schema = Schemas.fromMessage(job.getSchema());
    return connectors
        .getSourceFactory(options.getType())
        .createSource(
            options, schema, job.getVnodeCount(), collectRequirements(connectors, job, sinks));
  }

  /** Creates the source of a worker's writer, at the feature level of {@code assignment}. */
  public static Source createSource(ConnectorRegistry connectors, WriterAssignment assignment) {
    return createSource(
        connectors.withFeatureLevel(FeatureLevel.fromNumber(assignment.getFeatureLevel())),
        assignment.getJob(),
        assignment.getSinksList());
  }

  /** Converts a stored split to the form that connectors get. */
  public static Split createSplit(SplitState state) {
    return new Split(
        state.getSplitId(),
        VnodeRanges.fromMessage(state.getVnodes()),
        state.getOffset(),
        state.getVnodeOffset());
  }

  /** Returns the union of the requirements of {@code sinks}. */
  public static Set<InputRequirement> collectRequirements(
      ConnectorRegistry connectors, JobSpec job, List<SinkSpec> sinks) {
    Set<InputRequirement> requirements = EnumSet.noneOf(InputRequirement.class);
    for (SinkSpec sink : sinks) {
      if (sink.getInputRequirementsCount() == 0) {
        requirements.addAll(
            querySink(connectors, job, sink, Sink::getInputRequirements)
                .orElse(Set.of(InputRequirement.EVERY_RECORD)));
      }
      for (String name : sink.getInputRequirementsList()) {
        requirements.add(InputRequirement.valueOf(name));
      }
      if (KeyOrderChecks.requiresFixedVnodes(sink) || lacksKeyOrderCheck(connectors, job, sink)) {
        requirements.add(InputRequirement.FIXED_SPLIT_PER_KEY);
      }
      if (KeyOrderChecks.hasVersionColumn(sink)) {
        requirements.add(InputRequirement.HIGHEST_VERSION_PER_KEY);
      }
    }
    return requirements;
  }

  private static boolean lacksKeyOrderCheck(
      ConnectorRegistry connectors, JobSpec job, SinkSpec sink) {
    return KeyOrderChecks.selectCheck(job, sink) == KeyOrderChecks.Check.SINK
        && querySink(connectors, job, sink, created -> !(created instanceof KeyOrderCheckingSink))
            .orElse(false);
  }

  private static <T> Optional<T> querySink(
      ConnectorRegistry connectors, JobSpec job, SinkSpec sink, Function<Sink, T> query) {
    ConnectorOptions options = connectors.createOptions(sink.getConnector());
    try {
      return Optional.of(query.apply(connectors.createSink(options, job)));
    } catch (RuntimeException | LinkageError failure) {
      // The sink's tasks report this failure. A sink that is down must not stop the source.
      return Optional.empty();
    }
  }
}
