package io.epochlog.cli.jobfile;

import io.epochlog.cli.common.CommandException;
import io.epochlog.cli.common.Limits;
import io.epochlog.cli.common.YamlValue;
import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.ConnectorRegistry;
import io.epochlog.client.connector.CoordinatedSink;
import io.epochlog.client.connector.Sink;
import io.epochlog.client.connector.Source;
import io.epochlog.client.connector.SourceFactory;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.schema.Schema;
import io.epochlog.core.text.Quantities;
import io.epochlog.rpc.Schemas;
import io.epochlog.rpc.proto.JobSpec;
import io.epochlog.rpc.proto.NewSink;
import io.epochlog.rpc.proto.SinkSpec;
import io.epochlog.rpc.proto.SourceSpec;
import io.epochlog.rpc.proto.SubmitJobRequest;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;

/**
 * Builds requests from job files. It lists the source's splits, and connects to no sink. A mistake
 * in a file is a {@link CommandException} that names file, line and field.
 */
public final class JobFileParser {
  private static final Duration COORDINATED_COMMIT_INTERVAL = Duration.ofSeconds(10);
  private static final int DEFAULT_VNODE_COUNT = 4096;
  private static final Duration DEFAULT_CHECKPOINT_INTERVAL = Duration.ofSeconds(1);
  private static final String EXTERNAL_SOURCE_TYPE = "external";
  private static final String ROWS_PER_SECOND = "rows_per_second";
  private static final String PARTITIONED_BY_KEY = "partitioned_by_key";
  private static final List<String> SINK_KEYS =
      List.of("name", "type", "commit_interval", ROWS_PER_SECOND);

  private final ConnectorRegistry connectors;

  /** Creates a parser that knows the source and sink types of {@code connectors}. */
  public JobFileParser(ConnectorRegistry connectors) {
    this.connectors = connectors;
  }

  /** Parses a job file. Each call gives the log and its sinks new ids. */
  public SubmitJobRequest parseJobFile(Path file) {
    YamlValue root = YamlValue.readFile(file);
    root.rejectUnknownKeys(
        "name",
        "parallelism",
        "vnodes",
        "checkpoint_interval",
        "backlog_cap",
        "historical_read_limit",
        "schema",
        "source",
        "sinks");
    boolean isExternal =
        root.getField("source").getField("type").getText().equalsIgnoreCase(EXTERNAL_SOURCE_TYPE);
    JobSpec.Builder job = parseSettings(root);
    if (isExternal) {
      return parseExternalJob(root, job);
    }
    // The source's rate and partitioning stay among its options, because a source may use them.
    ConnectorSection sourceSection = new ConnectorSection(root.getField("source"), List.of("type"));
    ConnectorOptions typedOptions = sourceSection.getOptions();
    SourceFactory factory =
        sourceSection.callConnector(() -> connectors.getSourceFactory(typedOptions.getType()));
    Schema schema =
        root.findField("schema")
            .map(SchemaParser::parseSchema)
            .or(() -> sourceSection.callConnector(() -> factory.getDefaultSchema(typedOptions)))
            .orElseThrow(
                () ->
                    root.createFieldError(
                        "schema", "a value is required for source type " + factory.getType()));
    ConnectorOptions options =
        sourceSection.callConnector(() -> factory.resolveOptions(typedOptions));
    Source source =
        sourceSection.callConnector(
            () -> factory.createSource(options, schema, job.getVnodeCount()));
    sourceSection.rejectUnknownKeys(options, List.of("type", ROWS_PER_SECOND, PARTITIONED_BY_KEY));
    long rowsPerSecond = source.isSelfPaced() ? 0 : parseRowRate(root.getField("source"));
    job.setSchema(Schemas.toMessage(schema))
        .setSource(
            SourceSpec.newBuilder().setConnector(options.toSpec()).setRowsPerSecond(rowsPerSecond));

    List<ParsedSink> sinks = parseSinks(root.getField("sinks"), schema, job.getVnodeCount());
    List<String> splitIds = sourceSection.callConnector(source::discoverSplits);
    if (splitIds.isEmpty() && !source.canAddSplits()) {
      throw root.createFieldError("source", "the source has no splits, so there is no input");
    }
    if (!sourceSection.callConnector(() -> keepsKeyOrder(source, options, splitIds))) {
      sinks.forEach(ParsedSink::checkAcceptsUnorderedKeys);
    }
    return SubmitJobRequest.newBuilder()
        .setLogId(UUID.randomUUID().toString())
        .setJob(job)
        .addAllSplitIds(splitIds)
        .addAllSinks(sinks.stream().map(ParsedSink::message).toList())
        .build();
  }

  /** Parses a file that holds one entry of {@code sinks}, to be added to {@code job}. */
  public NewSink parseSinkFile(Path file, JobSpec job) throws IOException {
    YamlValue root = YamlValue.readFile(file);
    Schema schema = Schemas.fromMessage(job.getSchema());
    List<ParsedSink> sinks = parseSinks(root, schema, job.getVnodeCount());
    if (sinks.size() > 1) {
      throw root.createError("expected one sink, but got " + sinks.size());
    }
    ParsedSink sink = sinks.getFirst();
    if (sink.requiresKeyOrder() && job.hasSource()) {
      ConnectorOptions options = new ConnectorOptions(job.getSource().getConnector());
      Source source =
          connectors
              .getSourceFactory(options.getType())
              .createSource(options, schema, job.getVnodeCount());
      if (!keepsKeyOrder(source, options, source.discoverSplits())) {
        sink.checkAcceptsUnorderedKeys();
      }
    }
    return sink.message();
  }

  /** An outside engine writes the log, so the job has no source and no splits. */
  private SubmitJobRequest parseExternalJob(YamlValue root, JobSpec.Builder job) {
    root.getField("source").rejectUnknownKeys("type");
    Schema schema = SchemaParser.parseSchema(root.getField("schema"));
    List<ParsedSink> sinks = parseSinks(root.getField("sinks"), schema, job.getVnodeCount());
    return SubmitJobRequest.newBuilder()
        .setLogId(UUID.randomUUID().toString())
        .setJob(job.setSchema(Schemas.toMessage(schema)))
        .addAllSinks(sinks.stream().map(ParsedSink::message).toList())
        .build();
  }

  private static JobSpec.Builder parseSettings(YamlValue root) {
    int vnodeCount =
        root.findField("vnodes")
            .map(value -> value.getInt(1, VnodeRange.MAX_VNODE_COUNT))
            .orElse(DEFAULT_VNODE_COUNT);
    Duration checkpointInterval =
        root.findField("checkpoint_interval")
            .map(value -> value.parseText(Limits::parseCheckpointInterval))
            .orElse(DEFAULT_CHECKPOINT_INTERVAL);
    JobSpec.Builder job =
        JobSpec.newBuilder()
            .setName(root.getField("name").getName())
            .setParallelism(root.getField("parallelism").getInt(1, VnodeRange.MAX_VNODE_COUNT))
            .setVnodeCount(vnodeCount)
            .setCheckpointIntervalMs(checkpointInterval.toMillis())
            .setBacklogCapBytes(root.getField("backlog_cap").parseText(Limits::parseBacklogCap));
    root.findField("historical_read_limit")
        .map(value -> value.parseText(Limits::parseReadLimit))
        .ifPresent(limit -> limit.ifPresent(job::setHistoricalReadLimit));
    return job;
  }

  private static long parseRowRate(YamlValue section) {
    return section
        .findField(ROWS_PER_SECOND)
        .map(value -> value.parseText(Limits::parseRowRate))
        .orElse(0L);
  }

  /** The log keeps the order of a key's rows only within one split. */
  private static boolean keepsKeyOrder(
      Source source, ConnectorOptions options, List<String> splitIds) {
    return options.getBoolean(PARTITIONED_BY_KEY, false)
        || source.isPartitionedByKey()
        || (splitIds.size() == 1 && !source.canAddSplits());
  }

  private List<ParsedSink> parseSinks(YamlValue list, Schema schema, int vnodeCount) {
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
    return list.getElements().stream().map(entry -> parseSink(entry, schema, vnodeCount)).toList();
  }

  private ParsedSink parseSink(YamlValue entry, Schema schema, int vnodeCount) {
    ConnectorSection section = new ConnectorSection(entry, SINK_KEYS);
    ConnectorOptions options = section.getOptions();
    Sink sink =
        section.callConnector(
            () -> connectors.getSinkFactory(options.getType()).createSink(options, schema));
    section.rejectUnknownKeys(options, SINK_KEYS);
    if (sink.getShardCount() > vnodeCount) {
      throw entry.createError(
          "the sink has %s shards, but the job has only %s vnodes"
              .formatted(sink.getShardCount(), vnodeCount));
    }
    Duration commitInterval =
        entry
            .findField("commit_interval")
            .map(value -> value.parseText(Quantities::parseDuration))
            .orElse(sink instanceof CoordinatedSink ? COORDINATED_COMMIT_INTERVAL : Duration.ZERO);
    SinkSpec.Builder spec =
        SinkSpec.newBuilder()
            .setName(entry.getField("name").getName())
            .setConnector(options.toSpec())
            .setShardCount(sink.getShardCount())
            .setMaxConnections(sink.getMaxConnections())
            .setCoordinated(sink instanceof CoordinatedSink)
            .setCommitIntervalMs(commitInterval.toMillis())
            .setRowsPerSecond(parseRowRate(entry));
    NewSink message =
        NewSink.newBuilder().setSinkId(UUID.randomUUID().toString()).setSpec(spec).build();
    return new ParsedSink(entry, message, sink.requiresKeyOrder());
  }

  private record ParsedSink(YamlValue entry, NewSink message, boolean requiresKeyOrder) {
    void checkAcceptsUnorderedKeys() {
      if (requiresKeyOrder) {
        throw entry.createFieldError(
            "mode",
            "this mode needs all rows of a key in one split, but the source has several splits;"
                + " set partitioned_by_key: true in the source if each key stays in one split,"
                + " or use one split");
      }
    }
  }
}
