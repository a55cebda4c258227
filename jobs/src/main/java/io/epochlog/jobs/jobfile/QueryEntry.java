package io.epochlog.jobs.jobfile;

import static io.epochlog.client.connector.ConnectorOptions.QUERY_KEY;

import io.epochlog.client.connector.CombiningRule;
import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.ConnectorRegistry;
import io.epochlog.client.connector.InputRequirement;
import io.epochlog.client.connector.Sink;
import io.epochlog.core.feature.FeatureLevel;
import io.epochlog.core.schema.ColumnType;
import io.epochlog.core.text.Suggestions;
import io.epochlog.jobs.common.ErrorMessages;
import io.epochlog.jobs.common.YamlValue;
import io.epochlog.jobs.query.QueryPlanner;
import io.epochlog.jobs.query.WindowPlanner;
import io.epochlog.rpc.QueryPlans;
import io.epochlog.rpc.Schemas;
import io.epochlog.rpc.proto.ConnectorSpec;
import io.epochlog.rpc.proto.JobSpec;
import io.epochlog.rpc.proto.QueryColumn;
import io.epochlog.rpc.proto.QueryGrouping;
import io.epochlog.rpc.proto.QueryGrouping.RetractionPolicy;
import io.epochlog.rpc.proto.QueryPlan;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;

/** The keys of a sink entry that define its query. */
record QueryEntry(YamlValue entry) {
  private static final String RETRACTIONS_KEY = "retractions";
  private static final String FILTERED_ROWS_KEY = "filtered_rows";
  private static final String FAILED_ROWS_KEY = "failed_rows";
  private static final String WINDOWS_KEY = "windows";

  /** What becomes of a row that fails WHERE. */
  private enum FilteredRows {
    SKIP,
    DELETE
  }

  /** What becomes of a row for which an expression fails. */
  private enum FailedRows {
    REJECT,
    SKIP
  }

  /** Returns the keys that are no options of the connector. */
  List<String> listKeys() {
    return entry.findField(QUERY_KEY).isPresent()
        ? List.of(QUERY_KEY, RETRACTIONS_KEY, FILTERED_ROWS_KEY, FAILED_ROWS_KEY, WINDOWS_KEY)
        : List.of(QUERY_KEY, WINDOWS_KEY);
  }

  /** Returns {@code options} with the plan of the entry's query, if it has one. */
  ConnectorOptions addPlan(ConnectorOptions options, ConnectorRegistry connectors, JobSpec job) {
    Optional<YamlValue> query = entry.findField(QUERY_KEY);
    if (query.isEmpty() && entry.findField(WINDOWS_KEY).isPresent()) {
      throw entry.createFieldError(WINDOWS_KEY, "requires a query with GROUP BY");
    }
    if (query.isEmpty()) {
      return options;
    }
    boolean acceptsRetractions =
        !job.hasSource()
            || connectors
                .getSourceFactory(job.getSource().getConnector().getType())
                .canRetractWholeRows();
    QueryPlan.Builder plan =
        QueryPlanner.planQuery(
            query.get().getText(), Schemas.fromMessage(job.getSchema()), acceptsRetractions)
            .toBuilder();
    Optional<RetractionPolicy> policy =
        findChoice(
            RETRACTIONS_KEY,
            List.of(RetractionPolicy.CHECK, RetractionPolicy.TRUST, RetractionPolicy.IGNORE));
    if (policy.isPresent() && !plan.hasGrouping()) {
      throw entry.createFieldError(RETRACTIONS_KEY, "requires a query with GROUP BY");
    }
    policy.ifPresent(choice -> plan.getGroupingBuilder().setRetractionPolicy(choice));
    findChoice(FAILED_ROWS_KEY, List.of(FailedRows.values()))
        .ifPresent(choice -> plan.setSkipsFailedRows(choice == FailedRows.SKIP));
    checkMode(plan.build(), job);
    Optional<String> feature = QueryPlans.findLevel06Feature(plan.build());
    if (feature.isPresent() && !options.getFeatureLevel().isAtLeast(FeatureLevel.V0_6)) {
      throw query.get().createError(FeatureLevel.V0_6.describeRequirement(feature.get()));
    }
    return options.withQuery(addWindows(plan.build(), job, options.getFeatureLevel()));
  }

  /**
   * Checks that {@code sink} can apply the plan of {@code options}, and returns their stored form.
   */
  ConnectorSpec bindPlan(ConnectorOptions options, Sink sink) {
    ConnectorSpec.Builder spec = options.toSpec().toBuilder();
    if (!spec.hasQuery()) {
      return spec.build();
    }
    if (options.isAggregationIgnored()) {
      throw entry.createFieldError(
          QUERY_KEY,
          "GROUP BY is not supported by sink type %s, which cannot merge aggregates; use postgres, sqlite or valkey"
              .formatted(options.getType()));
    }
    for (QueryColumn column : spec.getQuery().getColumnsList()) {
      boolean isTextSum =
          column.getAggregate() == QueryColumn.Aggregate.SUM
              && column.getValue().getType().equals(ColumnType.STRING.toString());
      if ((isTextSum || column.getStateIndexesCount() > 0) && !sink.supportsDependentColumns()) {
        throw entry.createFieldError(
            QUERY_KEY,
            "sink type %s cannot merge the aggregate in column %s; it takes count, min, max, last without ORDER BY, and sums of values with at most 38 digits"
                .formatted(options.getType(), column.getName()));
      }
    }
    if (spec.getQuery().getGrouping().getWindowsCount() > 0 && !sink.supportsWindows()) {
      throw entry.createFieldError(
          WINDOWS_KEY, "sink type %s does not support windows".formatted(options.getType()));
    }
    QueryGrouping grouping = spec.getQuery().getGrouping();
    if (grouping.getSpansVnodes() && !grouping.getShardsByGroupKey() && sink.getShardCount() > 1) {
      throw entry.createFieldError(
          QUERY_KEY,
          "GROUP BY must include the log's key in a sink with %d shards, because each shard would get a part of every group; or set shard_by: group_key"
              .formatted(sink.getShardCount()));
    }
    spec.getQueryBuilder().setDeletesFilteredKeys(deletesFilteredKeys(spec.getQuery(), sink));
    return spec.build();
  }

  private QueryPlan addWindows(QueryPlan plan, JobSpec job, FeatureLevel level) {
    YamlValue windows = entry.findField(WINDOWS_KEY).orElse(null);
    if (windows == null) {
      return plan;
    }
    if (!level.isAtLeast(FeatureLevel.V0_6)) {
      throw windows.createError("needs feature level 0.6; run 'epochlog cluster finalize-upgrade'");
    }
    windows.rejectUnknownKeys("time_column", "sizes");
    List<String> sizes =
        windows.getField("sizes").getElements().stream().map(YamlValue::getText).toList();
    try {
      return WindowPlanner.addWindows(
          plan,
          Schemas.fromMessage(job.getSchema()),
          windows.getField("time_column").getText(),
          WindowPlanner.planSizes(sizes));
    } catch (IllegalArgumentException e) {
      throw windows.createError(ErrorMessages.describeFailure(e));
    }
  }

  private void checkMode(QueryPlan plan, JobSpec job) {
    Optional<YamlValue> mode = entry.findField("mode");
    if (mode.isPresent() && plan.hasGrouping()) {
      throw mode.get().createError("a query with GROUP BY merges its groups; remove the key mode");
    }
    if (plan.getKeyCount() < job.getSchema().getKeyCount()
        && mode.filter(value -> value.getText().matches("(?i)upsert|increment")).isPresent()) {
      throw entry.createFieldError(
          QUERY_KEY,
          "mode %s needs the log's key %s in SELECT"
              .formatted(mode.get().getText(), job.getSchema().getKeyList()));
    }
  }

  private boolean deletesFilteredKeys(QueryPlan plan, Sink sink) {
    Optional<FilteredRows> choice = findChoice(FILTERED_ROWS_KEY, List.of(FilteredRows.values()));
    Set<InputRequirement> requirements = sink.getInputRequirements();
    boolean isUpsert =
        requirements.contains(InputRequirement.LATEST_RECORD_PER_KEY)
            || sink.getCombiningRule().filter(CombiningRule.Upsert.class::isInstance).isPresent();
    boolean addsRows =
        plan.hasGrouping()
            || requirements.contains(InputRequirement.COMPLETE_HISTORY)
            || sink.getCombiningRule().isPresent();
    if (isUpsert || addsRows) {
      FilteredRows expected = isUpsert ? FilteredRows.DELETE : FilteredRows.SKIP;
      if (choice.orElse(expected) != expected) {
        throw entry.createFieldError(
            FILTERED_ROWS_KEY, "this sink supports only " + formatChoice(expected));
      }
      return isUpsert;
    }
    if (choice.isEmpty() && plan.hasFilter() && requirements.contains(InputRequirement.KEY_ORDER)) {
      throw entry.createFieldError(
          QUERY_KEY,
          "the sink does not declare whether it keeps each key's latest row, so WHERE is ambiguous;"
              + " set filtered_rows: delete if it does, and filtered_rows: skip otherwise");
    }
    return choice.equals(Optional.of(FilteredRows.DELETE));
  }

  <E extends Enum<E>> Optional<E> findChoice(String key, List<E> choices) {
    List<String> names = choices.stream().map(QueryEntry::formatChoice).toList();
    return entry
        .findField(key)
        .map(
            value -> {
              int index = names.indexOf(value.getText().strip().toLowerCase(Locale.ROOT));
              if (index < 0) {
                throw value.createError(
                    Suggestions.describeUnknown("value", value.getText(), names));
              }
              return choices.get(index);
            });
  }

  private static String formatChoice(Enum<?> choice) {
    return choice.name().toLowerCase(Locale.ROOT);
  }
}
