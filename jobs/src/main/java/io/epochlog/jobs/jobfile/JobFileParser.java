package io.epochlog.jobs.jobfile;

import io.epochlog.client.assignment.JobSources;
import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.ConnectorRegistry;
import io.epochlog.client.connector.InvalidOptionException;
import io.epochlog.client.connector.Source;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.text.Quantities;
import io.epochlog.jobs.common.CommandException;
import io.epochlog.jobs.common.ErrorMessages;
import io.epochlog.jobs.common.Limits;
import io.epochlog.jobs.common.YamlValue;
import io.epochlog.rpc.Schemas;
import io.epochlog.rpc.proto.JobSpec;
import io.epochlog.rpc.proto.NewSink;
import io.epochlog.rpc.proto.SubmitJobRequest;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.UUID;

/**
 * Builds requests from job files. It lists the source's splits, and connects to no sink. A mistake
 * in a file is a {@link CommandException} that names file, line and field.
 */
public final class JobFileParser {
  private static final int DEFAULT_VNODE_COUNT = 4096;
  private static final Duration DEFAULT_CHECKPOINT_INTERVAL = Duration.ofSeconds(1);

  private final ConnectorRegistry connectors;

  /** Creates a parser that knows the source and sink types of {@code connectors}. */
  public JobFileParser(ConnectorRegistry connectors) {
    this.connectors = connectors;
  }

  /** Parses a job file. Each call gives the log and its sinks new ids. */
  public SubmitJobRequest parseJobFile(Path file) {
    YamlValue root = YamlValue.readFile(file);
    JobSpec.Builder job = parseSettings(root);
    EncryptionEntry.parseEncryption(root, job.build()).ifPresent(job::setEncryption);
    if (SourceEntry.isExternal(root)) {
      job.setSchema(Schemas.toMessage(SchemaParser.parseSchema(root.getField("schema"))));
      return createRequest(
          job.build(),
          SinkEntry.parseSinks(connectors, root.getField("sinks"), job.build()),
          List.of());
    }
    SourceEntry entry = SourceEntry.parseSource(connectors, root);
    ConnectorSection section = entry.section();
    job.setSchema(Schemas.toMessage(entry.parseSchema(root)));
    ConnectorOptions options =
        section.callConnector(
            () ->
                entry
                    .factory()
                    .resolveOptions(section.getOptions(), Schemas.fromMessage(job.getSchema())));
    JobSpec spec = job.setSource(entry.createSpec(options, job, Set.of())).build();
    List<SinkEntry> sinks = SinkEntry.parseSinks(connectors, root.getField("sinks"), spec);
    Source source = entry.createSource(connectors, spec, sinks);
    List<String> splitIds = section.callConnector(source::discoverSplits);
    if (splitIds.isEmpty() && !source.canAddSplits()) {
      throw root.createFieldError("source", "the source has no splits, so there is no input");
    }
    section.runConnector(() -> SourceEntry.checkKeyOrder(spec, source, splitIds.size(), sinks));
    int rangeCount = Math.clamp(splitIds.size(), 1, spec.getVnodeCount());
    section.runConnector(
        new SplitCheck(connectors, spec, rangeCount, splitIds, sinks)::checkSplitCount);
    section.runConnector(
        () -> SourceEntry.checkPlacementSupport(connectors, spec, source, splitIds.size(), sinks));
    section.runConnector(source::checkInput);
    return createRequest(spec, sinks, splitIds);
  }

  /**
   * Parses a file that holds one entry of {@code sinks}, to be added to or updated in {@code job}.
   */
  public NewSink parseSinkFile(Path file, StoredJob job) {
    return parseSinkFile(file, job, "");
  }

  /** Is the same for a sink that replaces the sink {@code replacedName}, unless that is empty. */
  public NewSink parseSinkFile(Path file, StoredJob job, String replacedName) {
    YamlValue root = YamlValue.readFile(file);
    List<SinkEntry> sinks =
        SinkEntry.parseSinks(
            connectors,
            root,
            job.getSpec(),
            name -> job.findSink(replacedName.isEmpty() ? name : replacedName));
    if (sinks.size() > 1) {
      throw root.createError("expected one sink, but got " + sinks.size());
    }
    SinkEntry sink = sinks.getFirst();
    // A sink can be changed while the input is unreachable, unless it needs more of that input.
    if (job.getSpec().hasSource() && job.gainsRequirement(connectors, List.of(sink.spec()))) {
      try {
        Source source = JobSources.createSource(connectors, job.getSpec(), List.of(sink.spec()));
        SourceEntry.checkKeyOrder(job.getSpec(), source, job.record().getSplitsCount(), sinks);
        new SplitCheck(
                connectors,
                job.getSpec(),
                job.countRanges(),
                job.getSourceState().getSplitIds(),
                sinks)
            .checkSplitCount();
        SourceEntry.checkPlacementSupport(
            connectors, job.getSpec(), source, job.record().getSplitsCount(), sinks);
        source.checkInput();
      } catch (IOException | InvalidOptionException e) {
        throw sink.entry().createError("the job's source: " + ErrorMessages.describeFailure(e));
      }
    }
    return sink.createNewSink();
  }

  private static SubmitJobRequest createRequest(
      JobSpec job, List<SinkEntry> sinks, List<String> splitIds) {
    return SubmitJobRequest.newBuilder()
        .setLogId(UUID.randomUUID().toString())
        .setJob(job.toBuilder().setInitialColumnCount(job.getSchema().getColumnsCount()))
        .addAllSplitIds(splitIds)
        .addAllSinks(sinks.stream().map(SinkEntry::createNewSink).toList())
        .build();
  }

  /** Returns the spec without its schema and source. */
  static JobSpec.Builder parseSettings(YamlValue root) {
    root.rejectUnknownKeys(
        "name",
        "parallelism",
        "vnodes",
        "checkpoint_interval",
        "max_barrier_wait",
        "backlog_cap",
        "retention",
        "historical_read_limit",
        EncryptionEntry.KEY,
        "schema",
        "source",
        "sinks");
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
    root.findField("max_barrier_wait")
        .map(value -> value.parseText(Limits::parseBarrierWait))
        .ifPresent(wait -> wait.ifPresent(job::setMaxBarrierWaitMs));
    root.findField("retention")
        .ifPresent(
            value -> job.setRetentionMs(value.parseText(Quantities::parseDuration).toMillis()));
    root.findField("historical_read_limit")
        .map(value -> value.parseText(Limits::parseReadLimit))
        .ifPresent(limit -> limit.ifPresent(job::setHistoricalReadLimit));
    return job;
  }
}
