package io.epochlog.jobs.jobfile;

import com.google.common.collect.Sets;
import io.epochlog.client.assignment.JobSources;
import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.ConnectorRegistry;
import io.epochlog.client.connector.InputRequirement;
import io.epochlog.client.connector.InvalidOptionException;
import io.epochlog.client.connector.Source;
import io.epochlog.client.connector.SourceFactory;
import io.epochlog.core.schema.Schema;
import io.epochlog.jobs.common.YamlValue;
import io.epochlog.rpc.Schemas;
import io.epochlog.rpc.proto.JobSpec;
import io.epochlog.rpc.proto.JobSpecOrBuilder;
import io.epochlog.rpc.proto.SourceSpec;
import java.util.List;
import java.util.Set;

/** The {@code source} of a job file, unless its type is {@code external}. */
record SourceEntry(ConnectorSection section, SourceFactory factory) {
  static final String EXTERNAL_TYPE = ConnectorRegistry.EXTERNAL_SOURCE_TYPE;

  static SourceEntry parseSource(ConnectorRegistry connectors, YamlValue root) {
    // The source's rate and partitioning stay among its options, because a source may use them.
    ConnectorSection section =
        new ConnectorSection(root.getField("source"), Set.of("type"), connectors.getFeatureLevel());
    return new SourceEntry(
        section,
        section.callConnector(() -> connectors.getSourceFactory(section.getOptions().getType())));
  }

  /** Returns whether an outside engine writes the log, so that the job has no source. */
  static boolean isExternal(YamlValue root) {
    YamlValue source = root.getField("source");
    boolean isExternal = source.getField("type").getText().equalsIgnoreCase(EXTERNAL_TYPE);
    if (isExternal) {
      source.rejectUnknownKeys("type");
    }
    return isExternal;
  }

  /** The log keeps the order of a key's rows only within one split. */
  static void checkKeyOrder(JobSpec job, Source source, int splitCount, List<SinkEntry> sinks) {
    ConnectorOptions options = new ConnectorOptions(job.getSource().getConnector());
    boolean keepsKeyOrder =
        options.getBoolean("partitioned_by_key", false) || hasOneSplitPerKey(source, splitCount);
    if (!keepsKeyOrder) {
      sinks.forEach(SinkEntry::checkAcceptsUnorderedKeys);
    }
  }

  /**
   * Refuses a source that must keep each key in one split, and never learns of that requirement.
   */
  static void checkPlacementSupport(
      ConnectorRegistry connectors,
      JobSpec job,
      Source source,
      int splitCount,
      List<SinkEntry> sinks) {
    String type = job.getSource().getConnector().getType();
    if (!hasOneSplitPerKey(source, splitCount)
        && !source.checksKeyPlacement()
        && !receivesRequirements(connectors.getSourceFactory(type))
        && JobSources.collectRequirements(
                connectors, job, sinks.stream().map(SinkEntry::spec).toList())
            .contains(InputRequirement.FIXED_SPLIT_PER_KEY)) {
      throw new InvalidOptionException(
          "partitioned_by_key",
          "source type %s does not check that each key stays in one split, and a keyed sink cannot if it is sharded, coordinated or no KeyOrderCheckingSink; use a SQL sink of one shard, or let the source return true from Source.isPartitionedByKey or enforce FIXED_SPLIT_PER_KEY"
              .formatted(type));
    }
  }

  private static boolean hasOneSplitPerKey(Source source, int splitCount) {
    return source.isPartitionedByKey() || (splitCount == 1 && !source.canAddSplits());
  }

  /** The default of this method discards the requirements, and an override must enforce them. */
  private static boolean receivesRequirements(SourceFactory factory) {
    try {
      return factory
              .getClass()
              .getMethod("createSource", ConnectorOptions.class, Schema.class, int.class, Set.class)
              .getDeclaringClass()
          != SourceFactory.class;
    } catch (NoSuchMethodException e) {
      throw new LinkageError("SourceFactory has no createSource with requirements", e);
    }
  }

  /** Creates the source as the workers will. */
  Source createSource(ConnectorRegistry connectors, JobSpec job, List<SinkEntry> sinks) {
    return section.callConnector(
        () ->
            JobSources.createSource(connectors, job, sinks.stream().map(SinkEntry::spec).toList()));
  }

  Schema parseSchema(YamlValue root) {
    return root.findField("schema")
        .map(SchemaParser::parseSchema)
        .or(() -> section.callConnector(() -> factory.getDefaultSchema(section.getOptions())))
        .orElseThrow(
            () ->
                root.createFieldError(
                    "schema", "a value is required for source type " + factory.getType()));
  }

  /**
   * Validates the resolved {@code options}, and returns their stored form.
   *
   * @param acceptedKeys keys that are known even if the source does not read them now
   */
  SourceSpec createSpec(ConnectorOptions options, JobSpecOrBuilder job, Set<String> acceptedKeys) {
    Schema schema = Schemas.fromMessage(job.getSchema());
    Source source =
        section.callConnector(() -> factory.createSource(options, schema, job.getVnodeCount()));
    section.rejectUnknownKeys(
        options, Sets.union(acceptedKeys, Sets.union(SourceFactory.COMMON_KEYS, Set.of("type"))));
    return SourceSpec.newBuilder()
        .setConnector(options.toSpec())
        .setChecksKeyPlacement(source.checksKeyPlacement())
        .setRowsPerSecond(source.isSelfPaced() ? 0 : section.parseRowRate())
        .build();
  }
}
