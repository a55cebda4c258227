package io.epochlog.jobs.jobfile;

import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.ConnectorRegistry;
import io.epochlog.client.connector.CoordinatedSink;
import io.epochlog.client.connector.InputRequirement;
import io.epochlog.client.connector.InvalidOptionException;
import io.epochlog.client.connector.KeyOrderCheckingSink;
import io.epochlog.client.connector.Sink;
import io.epochlog.client.consumer.ConsumerSinkFactory;
import io.epochlog.core.text.Quantities;
import io.epochlog.jobs.common.YamlValue;
import io.epochlog.rpc.GroupSharding;
import io.epochlog.rpc.QueryPlans;
import io.epochlog.rpc.proto.ConnectorSpec;
import io.epochlog.rpc.proto.JobSpec;
import io.epochlog.rpc.proto.NewSink;
import io.epochlog.rpc.proto.SinkSpec;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Stream;

/** One parsed sink of a job file. */
record SinkEntry(YamlValue entry, ConnectorSection section, Sink sink, SinkSpec spec) {
  private static final Duration COORDINATED_COMMIT_INTERVAL = Duration.ofSeconds(10);
  private static final List<String> SINK_KEYS =
      List.of("name", "type", "commit_interval", "rows_per_second", ShardByEntry.KEY);

  static List<SinkEntry> parseSinks(ConnectorRegistry connectors, YamlValue list, JobSpec job) {
    return parseSinks(connectors, list, job, _ -> Optional.empty());
  }

  /** {@code predecessors} returns the sink that the entry of a name updates or replaces. */
  static List<SinkEntry> parseSinks(
      ConnectorRegistry connectors,
      YamlValue list,
      JobSpec job,
      Function<String, Optional<SinkSpec>> predecessors) {
    if (list.getElements().isEmpty()) {
      throw list.createError("at least one sink is required");
    }
    Set<String> sinkNames = new HashSet<>();
    for (YamlValue entry : list.getElements()) {
      String name = entry.getField("name").getName();
      if (!sinkNames.add(name)) {
        throw entry.createFieldError("name", "duplicate sink name \"" + name + "\"");
      }
    }
    return list.getElements().stream()
        .map(
            entry ->
                parseSink(
                    connectors, entry, job, predecessors.apply(entry.getField("name").getName())))
        .toList();
  }

  private static SinkEntry parseSink(
      ConnectorRegistry connectors, YamlValue entry, JobSpec job, Optional<SinkSpec> predecessor) {
    QueryEntry query = new QueryEntry(entry);
    List<String> frameworkKeys =
        Stream.concat(SINK_KEYS.stream(), query.listKeys().stream()).toList();
    ConnectorSection section =
        new ConnectorSection(entry, frameworkKeys, connectors.getFeatureLevel());
    ConnectorOptions options =
        section.callConnector(
            () ->
                new ShardByEntry(entry, predecessor)
                    .addChoice(query.addPlan(section.getOptions(), connectors, job), connectors));
    Sink sink = section.callConnector(() -> connectors.createSink(options, job));
    section.rejectUnknownKeys(options, frameworkKeys);
    if (sink.getShardCount() > job.getVnodeCount()) {
      throw entry.createError(
          "the sink has %s shards, but the job has only %s vnodes"
              .formatted(sink.getShardCount(), job.getVnodeCount()));
    }
    boolean isConsumer = options.getType().equalsIgnoreCase(ConsumerSinkFactory.TYPE);
    for (String key : List.of("commit_interval", "rows_per_second")) {
      if (isConsumer && entry.findField(key).isPresent()) {
        throw entry.createFieldError(
            key, "a consumer's application decides when it reads and commits; remove this key");
      }
    }
    Duration commitInterval =
        entry
            .findField("commit_interval")
            .map(value -> value.parseText(Quantities::parseDuration))
            .orElse(sink instanceof CoordinatedSink ? COORDINATED_COMMIT_INTERVAL : Duration.ZERO);
    SinkSpec.Builder spec =
        SinkSpec.newBuilder()
            .setName(entry.getField("name").getName())
            .setConnector(query.bindPlan(options, sink))
            .setShardCount(sink.getShardCount())
            .setMaxConnections(sink.getMaxConnections())
            .setCoordinated(sink instanceof CoordinatedSink)
            .setConsumer(isConsumer)
            .setCommitIntervalMs(commitInterval.toMillis())
            .setRowsPerSecond(section.parseRowRate())
            .addAllInputRequirements(
                sink.getInputRequirements().stream().sorted().map(Enum::name).toList());
    spec.setLacksKeyOrderCheck(
        !job.hasSource()
            && sink.getInputRequirements().contains(InputRequirement.KEY_ORDER)
            && !(sink instanceof KeyOrderCheckingSink));
    if (options.getValuesByKey().containsKey("expire.column")
        && SplitCheck.checksKeyOrder(job, spec.build())) {
      throw entry.createFieldError(
          "expire",
          "last makes this sink record the split of every group, which would never expire; use last(VALUE ORDER BY TIME)");
    }
    section.runConnector(() -> checkTargetIsNoInput(connectors, job, spec.build()));
    return new SinkEntry(entry, section, sink, spec.build());
  }

  /** A filter may end such a loop. */
  private static void checkTargetIsNoInput(
      ConnectorRegistry connectors, JobSpec job, SinkSpec sink) {
    ConnectorSpec source = job.getSource().getConnector();
    if (!source.getType().equalsIgnoreCase(sink.getConnector().getType())
        || sink.getConnector().getQuery().hasFilter()) {
      return;
    }
    Set<String> inputs =
        connectors
            .getSourceFactory(source.getType())
            .identifyUnboundedInputs(connectors.createOptions(source));
    for (String target : SinkTargets.identifyTargets(connectors, job, sink)) {
      if (inputs.contains(target)) {
        throw new InvalidOptionException(
            "type",
            "the job's source reads %s, so each row would repeat forever; choose another target, or give the source an end"
                .formatted(target));
      }
    }
  }

  /** Returns the sink with a new id. */
  NewSink createNewSink() {
    return NewSink.newBuilder().setSinkId(UUID.randomUUID().toString()).setSpec(spec).build();
  }

  /** Returns the spec that updates {@code current}, whose query must have the same meaning. */
  SinkSpec continueQuery(JobSpec job, SinkSpec current) {
    return QueryPlans.continueQuery(job, current, spec)
        .orElseThrow(
            () ->
                entry.createFieldError(
                    GroupSharding.isEnabled(current) == GroupSharding.isEnabled(spec)
                        ? ConnectorOptions.QUERY_KEY
                        : ShardByEntry.KEY,
                    QueryPlans.describeChange(current, spec)));
  }

  void checkAcceptsUnorderedKeys() {
    if (sink.getInputRequirements().contains(InputRequirement.KEY_ORDER)) {
      boolean isGrouped = spec.getConnector().getQuery().hasGrouping();
      throw entry.createFieldError(
          isGrouped ? ConnectorOptions.QUERY_KEY : "mode",
          (isGrouped ? "a query with last or with shards" : "this mode")
              + " needs all rows of a key in one split, but the source has several splits;"
              + " set partitioned_by_key: true in the source if each key stays in one split,"
              + " or use one split");
    }
  }
}
