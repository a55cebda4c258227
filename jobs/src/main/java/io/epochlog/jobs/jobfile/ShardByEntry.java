package io.epochlog.jobs.jobfile;

import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.ConnectorRegistry;
import io.epochlog.core.feature.FeatureLevel;
import io.epochlog.jobs.common.YamlValue;
import io.epochlog.rpc.GroupSharding;
import io.epochlog.rpc.proto.QueryColumn;
import io.epochlog.rpc.proto.QueryPlan;
import io.epochlog.rpc.proto.SinkSpec;
import java.util.List;
import java.util.Optional;

/**
 * The key {@code shard_by} of a sink entry.
 *
 * @param predecessor the sink that the entry updates or replaces, whose choice is the default
 */
record ShardByEntry(YamlValue entry, Optional<SinkSpec> predecessor) {
  static final String KEY = "shard_by";

  private enum ShardBy {
    VNODE,
    GROUP_KEY
  }

  /** Returns {@code options} with the choice in their plan. */
  ConnectorOptions addChoice(ConnectorOptions options, ConnectorRegistry connectors) {
    QueryPlan plan = options.toSpec().getQuery();
    Optional<ShardBy> choice = new QueryEntry(entry).findChoice(KEY, List.of(ShardBy.values()));
    Optional<String> obstacle =
        choice.equals(Optional.of(ShardBy.VNODE))
            ? Optional.empty()
            : findObstacle(options, plan, connectors);
    if (choice.isPresent() && obstacle.isPresent()) {
      throw entry.createFieldError(KEY, "group_key " + obstacle.get());
    }
    if (choice
        .map(ShardBy.GROUP_KEY::equals)
        .orElseGet(() -> obstacle.isEmpty() && isGroupKeyDefault(options, plan))) {
      QueryPlan.Builder sharded = plan.toBuilder();
      sharded.getGroupingBuilder().setShardsByGroupKey(true);
      return options.withQuery(sharded.build());
    }
    return options;
  }

  private boolean isGroupKeyDefault(ConnectorOptions options, QueryPlan plan) {
    boolean spansVnodes = plan.getGrouping().getSpansVnodes();
    return predecessor
        .filter(sink -> sink.getConnector().getQuery().hasGrouping())
        // A replacement with other groups, or with shards that need the hash, has new tables.
        .filter(sink -> sink.getConnector().getQuery().getKeyList().equals(plan.getKeyList()))
        .filter(
            _ ->
                !spansVnodes
                    || options.toSpec().getOptionsList().stream()
                        .noneMatch(
                            option -> option.getKey().equals("url") && option.getValuesCount() > 1))
        .map(GroupSharding::isEnabled)
        .orElse(spansVnodes);
  }

  private static Optional<String> findObstacle(
      ConnectorOptions options, QueryPlan plan, ConnectorRegistry connectors) {
    if (!plan.hasGrouping()) {
      return Optional.of("requires a query with GROUP BY");
    }
    if (!connectors.getSinkFactory(options.getType()).canShardByGroupKey()) {
      return Optional.of(
          "is not supported by sink type %s; use postgres or valkey".formatted(options.getType()));
    }
    if (!options.getFeatureLevel().isAtLeast(FeatureLevel.V0_6)) {
      return Optional.of("needs feature level 0.6");
    }
    return plan.getColumnsList().stream()
        .filter(column -> column.getAggregate() == QueryColumn.Aggregate.LAST)
        .findFirst()
        .map(
            column ->
                "does not keep the log's order, so last in column %s needs ORDER BY"
                    .formatted(column.getName()));
  }
}
