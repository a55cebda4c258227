package io.epochlog.jobs.jobfile;

import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.ConnectorRegistry;
import io.epochlog.client.connector.InputRequirement;
import io.epochlog.client.connector.Source;
import io.epochlog.client.connector.SourceState;
import io.epochlog.client.connector.SourceUpdate;
import io.epochlog.core.schema.Schema;
import io.epochlog.jobs.common.CommandException;
import io.epochlog.jobs.common.Formats;
import io.epochlog.jobs.common.Limits;
import io.epochlog.jobs.common.YamlValue;
import io.epochlog.rpc.JobRetention;
import io.epochlog.rpc.QueryPlans;
import io.epochlog.rpc.Schemas;
import io.epochlog.rpc.VariableOption;
import io.epochlog.rpc.proto.ColumnMessage;
import io.epochlog.rpc.proto.ConnectorSpec;
import io.epochlog.rpc.proto.JobSpec;
import io.epochlog.rpc.proto.JobUpdate;
import io.epochlog.rpc.proto.SchemaMessage;
import io.epochlog.rpc.proto.SinkSpec;
import io.epochlog.rpc.proto.UpdateJobRequest;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;
import java.util.function.ToLongFunction;

/**
 * Compares a job file with the job of its name. A difference that the job cannot take is a {@link
 * CommandException} that names file, line and field.
 */
public final class JobUpdateParser {
  private static final int MAX_PRINTED_VALUE_COUNT = 8;

  /**
   * The differences between a file and its job.
   *
   * @param job the spec after the update
   * @param changes one line for each difference
   * @param unprovenRequirements those that the saved rows may not meet
   */
  public record ParsedUpdate(
      JobUpdate update, JobSpec job, List<String> changes, List<String> unprovenRequirements) {}

  private final ConnectorRegistry connectors;
  private final YamlValue root;
  private final StoredJob stored;
  private final JobSpec.Builder job;
  private final JobUpdate.Builder update = JobUpdate.newBuilder();
  private final List<String> changes = new ArrayList<>();
  private final List<String> unprovenRequirements = new ArrayList<>();

  private JobUpdateParser(ConnectorRegistry connectors, YamlValue root, StoredJob stored) {
    this.connectors = connectors;
    this.root = root;
    this.stored = stored;
    job = JobFileParser.parseSettings(root);
  }

  /** Returns the update that makes {@code stored} equal to the job file {@code root}. */
  public static ParsedUpdate parseUpdate(
      ConnectorRegistry connectors, YamlValue root, StoredJob stored) {
    return new JobUpdateParser(connectors, root, stored).compareJob();
  }

  private ParsedUpdate compareJob() {
    compareSettings();
    compareEncryption();

    if (SourceEntry.isExternal(root)) {
      compareSchema(SchemaParser.parseSchema(root.getField("schema")));
      compareSinks();
    } else {
      SourceEntry source = SourceEntry.parseSource(connectors, root);
      ConnectorSection section = source.section();
      // A source that reads records needs the new columns. A default schema is compared later,
      // because it may follow from an option that cannot change.
      boolean declaresSchema = root.findField("schema").isPresent();
      if (declaresSchema) {
        compareSchema(source.parseSchema(root));
      }
      SourceState state =
          stored
              .getSourceState(declaresSchema ? job.getSchema() : stored.getSpec().getSchema())
              .withRequirements(stored.collectRequirements(connectors, stored.getSinks()))
              .withVnodePeriod(stored.getSpec().hasVnodeOffsetEpoch() ? 0 : stored.countRanges());
      SourceUpdate resolved =
          section.callConnector(() -> source.factory().resolveUpdate(state, section.getOptions()));
      if (!declaresSchema) {
        compareSchema(source.parseSchema(root));
      }
      compareSource(source, state, resolved);
      checkInput(source, resolved, compareSinks());
    }
    return new ParsedUpdate(update.build(), job.build(), changes, unprovenRequirements);
  }

  private void compareSettings() {
    JobSpec current = stored.getSpec();
    if (job.getVnodeCount() != current.getVnodeCount()) {
      throw createFixedError(root, "vnodes", current.getVnodeCount());
    }
    String type =
        current.hasSource()
            ? current.getSource().getConnector().getType()
            : SourceEntry.EXTERNAL_TYPE;
    if (!root.getField("source").getField("type").getText().equalsIgnoreCase(type)) {
      throw createFixedError(root.getField("source"), "type", type);
    }
    UpdateJobRequest.Builder settings = update.getSettingsBuilder().setJobName(job.getName());
    compareSetting(
        "parallelism",
        JobSpec::getParallelism,
        Long::toString,
        value -> settings.setParallelism(Math.toIntExact(value)));
    compareSetting(
        "checkpoint_interval",
        JobSpec::getCheckpointIntervalMs,
        JobUpdateParser::formatMillis,
        settings::setCheckpointIntervalMs);
    compareSetting(
        "max_barrier_wait",
        spec -> spec.hasMaxBarrierWaitMs() ? spec.getMaxBarrierWaitMs() : -1,
        value -> value < 0 ? Limits.UNLIMITED : formatMillis(value),
        settings::setMaxBarrierWaitMs);
    compareSetting(
        "backlog_cap",
        JobSpec::getBacklogCapBytes,
        Formats::formatBytes,
        settings::setBacklogCapBytes);
    compareSetting(
        "historical_read_limit",
        spec -> spec.hasHistoricalReadLimit() ? spec.getHistoricalReadLimit() : -1,
        value -> value < 0 ? "none" : Formats.formatBytes(value),
        settings::setHistoricalReadLimit);
    // A return to the default would release rows, which cannot be undone.
    if (job.hasRetentionMs()) {
      compareSetting(
          "retention",
          spec -> JobRetention.getDuration(spec).toMillis(),
          JobUpdateParser::formatMillis,
          settings::setRetentionMs);
    }
  }

  private void compareEncryption() {
    JobSpec current = stored.getSpec();
    EncryptionEntry.parseEncryption(root, current).ifPresent(job::setEncryption);
    if (!job.getEncryption().equals(current.getEncryption())) {
      update.setEncryption(job.getEncryption());
      changes.add(
          "%s: %s the first key of %s"
              .formatted(
                  EncryptionEntry.KEY,
                  current.hasEncryption()
                      ? "the job now needs only"
                      : "later rows are encrypted with",
                  job.getEncryption().getKeyFile()));
    }
  }

  private void compareSetting(
      String key,
      ToLongFunction<JobSpec> getter,
      LongFunction<String> format,
      LongConsumer setter) {
    long value = getter.applyAsLong(job.build());
    if (compareValue(key, getter.applyAsLong(stored.getSpec()), value, format)) {
      setter.accept(value);
    }
  }

  private boolean compareValue(String key, long current, long next, LongFunction<String> format) {
    if (current != next) {
      changes.add("%s: %s -> %s".formatted(key, format.apply(current), format.apply(next)));
    }
    return current != next;
  }

  /** Columns are matched by name. A new one follows the job's, wherever the file lists it. */
  private void compareSchema(Schema schema) {
    SchemaMessage current = stored.getSpec().getSchema();
    SchemaMessage next = Schemas.toMessage(schema);
    if (!next.getKeyList().equals(current.getKeyList())) {
      throw createFixedError(root.findField("schema").orElse(root), "key", current.getKeyList());
    }
    Map<String, ColumnMessage> columnsByName = new LinkedHashMap<>();
    next.getColumnsList().forEach(column -> columnsByName.put(column.getName(), column));
    for (ColumnMessage column : current.getColumnsList()) {
      if (!column.equals(columnsByName.remove(column.getName()))) {
        throw root.createFieldError(
            "schema",
            "expected the column {name: %s, type: %s}; a column of a job cannot be removed, renamed or given another type"
                .formatted(column.getName(), column.getType()));
      }
    }
    for (ColumnMessage column : columnsByName.values()) {
      update.addAddedColumns(column);
      changes.add("schema.columns: added %s (%s)".formatted(column.getName(), column.getType()));
    }
    job.setSchema(current.toBuilder().addAllColumns(columnsByName.values()));
  }

  private void compareSource(SourceEntry source, SourceState state, SourceUpdate resolved) {
    job.setSource(
        source.createSpec(resolved.options(), job, state.options().getValuesByKey().keySet()));
    if (!stored.getSpec().getSource().getChecksKeyPlacement()) {
      // The saved rows are unchecked, so the sinks go on checking.
      job.getSourceBuilder().clearChecksKeyPlacement();
    }
    boolean changed = compareOptions("source.", state.options().toSpec(), resolved.options());
    Path baseDirectory = resolved.options().getBaseDirectory();
    if (!baseDirectory.equals(state.options().getBaseDirectory())) {
      changes.add("source: relative paths start at " + baseDirectory);
      changed = true;
    }
    if (changed) {
      update.setSource(job.getSource());
    }
    update.setOrderBarrier(resolved.orderBarrier()).setComparesUnconfirmedRecords(true);
    if (resolved.hasMovedKeys()) {
      unprovenRequirements.add(InputRequirement.KEY_ORDER.name());
    }
    if (resolved.dependsOnOffsets()) {
      state.splits().forEach(split -> update.addCheckedOffsets(split.offset()));
    }
    Set<String> addedIds = new LinkedHashSet<>(resolved.addedSplitIds());
    state.getSplitIds().forEach(addedIds::remove);
    if (!addedIds.isEmpty()) {
      update.addAllAddedSplitIds(addedIds);
      changes.add("source: added splits: " + formatValues(List.copyOf(addedIds)));
    }
  }

  private boolean compareOptions(String prefix, ConnectorSpec current, ConnectorOptions next) {
    ConnectorOptions previous = new ConnectorOptions(current);
    Set<String> keys = next.findChangedKeys(previous);
    for (String key : keys) {
      changes.add(
          prefix + key + ": " + describeChange(key, previous.getList(key), next.getList(key)));
    }
    return !keys.isEmpty();
  }

  /** A replaced value, or the name of a variable, may be a secret that was typed by mistake. */
  private static String describeChange(String key, List<String> previous, List<String> values) {
    if (values.isEmpty() || VariableOption.isVariableKey(key)) {
      return values.isEmpty() ? "removed" : "changed";
    }
    Set<String> previousValues = Set.copyOf(previous);
    List<String> added = values.stream().filter(value -> !previousValues.contains(value)).toList();
    return added.isEmpty() || added.equals(values)
        ? formatValues(values)
        : "now includes " + formatValues(added);
  }

  private List<SinkEntry> compareSinks() {
    List<SinkEntry> sinks =
        SinkEntry.parseSinks(connectors, root.getField("sinks"), job.build(), stored::findSink);
    sinks.forEach(this::compareSink);
    for (SinkSpec current : stored.getSinks()) {
      if (sinks.stream().noneMatch(sink -> sink.spec().getName().equals(current.getName()))) {
        throw root.createFieldError(
            "sinks",
            "the job's sink %s is missing; list it, or remove it first with sink remove"
                .formatted(current.getName()));
      }
    }
    return sinks;
  }

  private void compareSink(SinkEntry sink) {
    String name = sink.spec().getName();
    SinkSpec current =
        stored
            .findSink(name)
            .orElseThrow(
                () ->
                    sink.entry()
                        .createFieldError(
                            "name",
                            "the job has no sink %s; add it first with sink add".formatted(name)));
    SinkSpec next = sink.continueQuery(job.build(), current);
    // An outdated job file must not send the next rows back to a table that the sink has left.
    Optional<String> leftTarget =
        SinkTargets.findLeftTarget(
            SinkTargets.identifyShardTargets(connectors, stored.getSpec(), current),
            SinkTargets.identifyShardTargets(connectors, job.build(), next));
    if (leftTarget.isPresent()) {
      throw sink.entry()
          .createError(
              "sink %s writes %s; to change its target, use sink update"
                  .formatted(next.getName(), leftTarget.get()));
    }
    update.getAddedColumnsList().forEach(column -> checkAddedColumn(sink, next, column));
    String prefix = "sinks." + next.getName() + ".";
    int previousChangeCount = changes.size();
    compareOptions(prefix, current.getConnector(), new ConnectorOptions(next.getConnector()));
    if (!current.getConnector().getQuery().equals(next.getConnector().getQuery())) {
      changes.add(prefix + "query: changed its spelling, retractions or filtered_rows");
    }
    compareValue(
        prefix + "commit_interval",
        current.getCommitIntervalMs(),
        next.getCommitIntervalMs(),
        JobUpdateParser::formatMillis);
    compareValue(
        prefix + "rows_per_second",
        current.getRowsPerSecond(),
        next.getRowsPerSecond(),
        value -> value == 0 ? "none" : Long.toString(value));
    // The coordinator checks an order barrier against the requirements, which old specs lack.
    boolean lacksRequirements =
        update.getOrderBarrier() && current.getInputRequirementsCount() == 0;
    if (changes.size() > previousChangeCount || lacksRequirements) {
      update.addSinks(next);
    }
  }

  /** A connector takes the last column of the schema for the added one. */
  private void checkAddedColumn(SinkEntry sink, SinkSpec spec, ColumnMessage column) {
    if (!QueryPlans.selectsAddedColumns(spec.getConnector())) {
      return;
    }
    JobSpec.Builder reordered = job.clone();
    reordered
        .getSchemaBuilder()
        .removeColumns(job.getSchema().getColumnsList().indexOf(column))
        .addColumns(column);
    sink.section()
        .runConnector(
            SinkTargets.createSink(connectors, reordered.build(), spec).orElseThrow()
                ::checkAddedColumn);
  }

  private void checkInput(SourceEntry entry, SourceUpdate resolved, List<SinkEntry> sinks) {
    JobSpec spec = job.build();
    ConnectorSection section = entry.section();
    Source source = entry.createSource(connectors, spec, sinks);
    SourceState previous = stored.getSourceState();
    List<String> splitIds = new ArrayList<>(previous.getSplitIds());
    splitIds.addAll(update.getAddedSplitIdsList());
    SplitCheck splits = new SplitCheck(connectors, spec, stored.countRanges(), splitIds, sinks);
    section.runConnector(() -> SourceEntry.checkKeyOrder(spec, source, splitIds.size(), sinks));

    boolean gainsRequirement = stored.gainsRequirement(connectors, update.getSinksList());
    boolean addsSplits = update.getAddedSplitIdsCount() > 0;
    // A worker may have discovered the splits that the update lets it read.
    boolean opensSplits = resolved.dependsOnOffsets() && !resolved.addedSplitIds().isEmpty();
    if (addsSplits) {
      checkSinksKeepTheirCheck(sinks);
      if (stored.hasUncomparedRows(connectors, sinks.stream().map(SinkEntry::spec).toList())) {
        section.runConnector(
            () -> source.checkAddedSplits(previous.getSplitIds(), update.getAddedSplitIdsList()));
      }
    }
    if (gainsRequirement
        || addsSplits
        || opensSplits
        || stored.getSpec().getSource().getChecksKeyPlacement()) {
      section.runConnector(splits::checkSplitCount);
    }
    if (gainsRequirement) {
      section.runConnector(
          () ->
              SourceEntry.checkPlacementSupport(connectors, spec, source, splitIds.size(), sinks));
      section.runConnector(source::checkInput);
    }
    if (update.hasSource() || addsSplits) {
      section.runConnector(() -> source.checkUpdatedInput(previous.options()));
    }
  }

  /**
   * The first check of key order starts the vnode offsets. In an update that adds splits, that
   * takes an order barrier, which would hide the keys that they share with the saved rows.
   */
  private void checkSinksKeepTheirCheck(List<SinkEntry> sinks) {
    for (SinkEntry sink : sinks) {
      if (!stored.getSpec().hasVnodeOffsetEpoch()
          && SplitCheck.checksKeyOrder(job.build(), sink.spec())
          && stored.gainsRequirement(connectors, List.of(sink.spec()))) {
        throw sink.entry()
            .createError(
                "sink %s begins to need key order in an update that adds splits; change the sink first, and add the input with a second update"
                    .formatted(sink.spec().getName()));
      }
    }
  }

  private static CommandException createFixedError(YamlValue parent, String key, Object value) {
    return parent.createFieldError(key, "cannot change; the job has " + value);
  }

  private static String formatMillis(long millis) {
    return millis % 1000 == 0 ? millis / 1000 + "s" : millis + "ms";
  }

  private static String formatValues(List<String> values) {
    return values.size() > MAX_PRINTED_VALUE_COUNT
        ? "%s and %d more".formatted(values.getFirst(), values.size() - 1)
        : String.join(", ", values);
  }
}
