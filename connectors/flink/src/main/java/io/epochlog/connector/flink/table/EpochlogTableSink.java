package io.epochlog.connector.flink.table;

import io.epochlog.connector.flink.EpochlogSink;
import io.epochlog.connector.flink.LogAddress;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.configuration.ConfigOption;
import org.apache.flink.configuration.ConfigOptions;
import org.apache.flink.configuration.ReadableConfig;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.datastream.DataStreamSink;
import org.apache.flink.streaming.api.datastream.KeyedStream;
import org.apache.flink.streaming.api.transformations.PartitionTransformation;
import org.apache.flink.table.api.ValidationException;
import org.apache.flink.table.connector.ChangelogMode;
import org.apache.flink.table.connector.ProviderContext;
import org.apache.flink.table.connector.sink.DataStreamSinkProvider;
import org.apache.flink.table.connector.sink.DynamicTableSink;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.factories.FactoryUtil;
import org.apache.flink.types.RowKind;
import org.jspecify.annotations.Nullable;

/**
 * Writes a table through an {@link EpochlogSink}. Every update retracts its former row, whichever
 * sinks the job has now, so a grouped sink can be added at any time.
 */
final class EpochlogTableSink implements DynamicTableSink {
  private static final ConfigOption<Duration> STATE_TTL =
      ConfigOptions.key("table.exec.state.ttl").durationType().defaultValue(Duration.ZERO);

  private final ReadableConfig options;
  private final List<TableColumn> columns;
  private final TableKey key;
  private final boolean hasPrimaryKey;
  private final boolean hasUpsertSink;

  /**
   * Whether the input has only inserts, or null if the planner has not said it. It does so only
   * through {@link #getChangelogMode}, which it does not call for a batch job or a stored plan.
   */
  private @Nullable Boolean isInsertOnly;

  EpochlogTableSink(
      ReadableConfig options,
      List<TableColumn> columns,
      TableKey key,
      boolean hasPrimaryKey,
      boolean hasUpsertSink) {
    this.options = options;
    this.columns = columns;
    this.key = key;
    this.hasPrimaryKey = hasPrimaryKey;
    this.hasUpsertSink = hasUpsertSink;
  }

  /**
   * Accepts what the query has, so that each update comes with its {@code UPDATE_BEFORE} and each
   * delete with its whole row. From Flink 2.2, the planner adds the materializer that orders a
   * key's changes after a join only for a sink that accepts upserts. It asks about that with a mode
   * that lacks {@code UPDATE_BEFORE}, so a table with a primary key must not answer with a
   * constant.
   */
  @Override
  public ChangelogMode getChangelogMode(ChangelogMode requestedMode) {
    if (requestedMode.containsOnly(RowKind.INSERT)) {
      isInsertOnly = true;
      return requestedMode;
    }
    // Flink 2 also asks about all kinds, whatever the input has.
    isInsertOnly = Objects.requireNonNullElse(isInsertOnly, false);
    if (!hasPrimaryKey) {
      return ChangelogMode.all();
    }
    if (options.get(EpochlogTableFactory.PLAN_VERSION) == PlanVersion.V0_4) {
      return ChangelogMode.upsert();
    }
    ChangelogMode.Builder modeWithWholeDeletes = ChangelogMode.newBuilder();
    requestedMode.getContainedKinds().forEach(modeWithWholeDeletes::addContainedKind);
    return modeWithWholeDeletes.build();
  }

  @Override
  public SinkRuntimeProvider getSinkRuntimeProvider(Context context) {
    boolean hasUpdates = !context.isBounded() && mayHaveUpdates();
    if (hasUpdates && hasUpsertSink && !hasPrimaryKey) {
      throw new ValidationException(
          "the query has updates and job %s has an upsert sink; declare the job's key as the table's PRIMARY KEY, so that Flink orders the changes of each key"
              .formatted(options.get(EpochlogTableFactory.JOB)));
    }
    // Flink must not learn sink.parallelism. It would apply it to an operator of its own, before
    // the sink's shuffle, and spread the rows of a key over that operator's subtasks.
    return new DataStreamSinkProvider() {
      @Override
      public DataStreamSink<?> consumeDataStream(
          ProviderContext provider, DataStream<RowData> input) {
        return addSink(provider, input, hasUpdates);
      }
    };
  }

  @Override
  public DynamicTableSink copy() {
    return new EpochlogTableSink(options, columns, key, hasPrimaryKey, hasUpsertSink);
  }

  @Override
  public String asSummaryString() {
    return EpochlogTableFactory.IDENTIFIER;
  }

  private boolean isStoredPlan() {
    return isInsertOnly == null;
  }

  private boolean mayHaveUpdates() {
    Optional<Boolean> hasOnlyInserts =
        Optional.ofNullable(isInsertOnly)
            .or(() -> options.getOptional(EpochlogTableFactory.INSERT_ONLY));
    return !hasOnlyInserts.orElseThrow(
        () ->
            new ValidationException(
                "Flink does not tell the sink of a stored plan whether its query has updates; set 'sink.insert-only' to 'true' or 'false'"));
  }

  private DataStreamSink<?> addSink(
      ProviderContext provider, DataStream<RowData> input, boolean hasUpdates) {
    // These ids do not depend on the plan, so the sink's state survives a change of the query.
    String uid = "epochlog sink " + options.get(EpochlogTableFactory.JOB);
    int parallelism =
        options
            .getOptional(FactoryUtil.SINK_PARALLELISM)
            .orElse(input.getExecutionEnvironment().getParallelism());
    QueryOperators operators = new QueryOperators(input.getTransformation());
    options.getOptional(FactoryUtil.SINK_PARALLELISM).ifPresent(operators::preserveOperatorIds);
    if (!hasUpdates || !hasPrimaryKey) {
      return input
          .sinkTo(hasUpdates ? createSink() : createSink().withInsertOnlyInput())
          .uid(uid)
          .name(uid)
          .setParallelism(parallelism);
    }
    QueryNodes nodes = QueryNodes.readNodes(provider);
    boolean hasStateTtl =
        !input.getExecutionEnvironment().getConfiguration().get(STATE_TTL).isZero()
            || (isStoredPlan() && nodes.mayHaveStateTtl());
    boolean hasAlignedBarriers =
        !input.getExecutionEnvironment().getCheckpointConfig().isUnalignedCheckpointsEnabled();
    EpochlogSink<RowData> sink = createSink().withPartitionedInput();
    if (operators.completesUpdates(nodes, hasAlignedBarriers)) {
      sink =
          sink.withDeleteOnUpdateTimeout()
              .withUpdateTimeout(
                  options.getOptional(EpochlogTableFactory.UPDATE_TIMEOUT).orElse(Duration.ZERO));
    }
    KeyedStream<RowData, Integer> keyed = input.keyBy(key, Types.INT);
    // The shuffle stays aligned, like that of EpochlogSink, which it replaces.
    ((PartitionTransformation<?>) keyed.getTransformation())
        .getPartitioner()
        .disableUnalignedCheckpoints();
    return keyed
        .transform(
            "Retraction generator",
            input.getType(),
            createGenerator(operators, nodes, hasStateTtl, hasAlignedBarriers))
        .uid(uid + ": retractions")
        .setParallelism(parallelism)
        .sinkTo(sink)
        .uid(uid)
        .name(uid)
        .setParallelism(parallelism);
  }

  private RetractionGenerator createGenerator(
      QueryOperators operators, QueryNodes nodes, boolean hasStateTtl, boolean hasAlignedBarriers) {
    PlanVersion version =
        options
            .getOptional(EpochlogTableFactory.PLAN_VERSION)
            .orElse(isStoredPlan() ? null : PlanVersion.V0_5);
    boolean hasUnorderedRanks = operators.hasRank() && !operators.endsWithMaterializer();
    if (hasUnorderedRanks && version == null) {
      throw new ValidationException(
          "Flink does not tell the sink of a stored plan whether its Top-N sends UPDATE_BEFORE rows; set 'plan-version' to '0.5', or to '0.4' if that release compiled the plan");
    }
    return new RetractionGenerator(
        new LogAddress(
            options.get(EpochlogTableFactory.CONFIG), options.get(EpochlogTableFactory.JOB)),
        key,
        new TableMapper(columns),
        new GeneratorStart(options, columns, operators, version),
        /* hasLateRetractions= */ hasUnorderedRanks && version == PlanVersion.V0_5,
        /* hasUpdatesAsDeletes= */ operators.hasJoin(),
        /* canStateExpire= */ hasStateTtl,
        /* completesRankMoves= */ operators.completesRankMoves(hasAlignedBarriers),
        /* mayRepeatRetractions= */ operators.passesSourceRetractions(nodes));
  }

  private EpochlogSink<RowData> createSink() {
    EpochlogSink<RowData> sink =
        new EpochlogSink<>(
            options.get(EpochlogTableFactory.CONFIG),
            options.get(EpochlogTableFactory.JOB),
            key,
            new TableMapper(columns));
    sink =
        options
            .getOptional(EpochlogTableFactory.UPDATE_TIMEOUT)
            .map(sink::withUpdateTimeout)
            .orElse(sink);
    if (options.get(EpochlogTableFactory.START_WITHOUT_STATE)) {
      sink = sink.withStartWithoutState();
    }
    if (options.get(EpochlogTableFactory.DISCARD_PENDING_CHECKPOINT)) {
      sink = sink.withDiscardPendingCheckpoint();
    }
    return options.get(EpochlogTableFactory.DELETE_ON_UPDATE_TIMEOUT)
        ? sink.withDeleteOnUpdateTimeout()
        : sink;
  }
}
