package io.epochlog.jobs.jobfile;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.client.connector.ConnectorRegistry;
import io.epochlog.core.feature.FeatureLevel;
import io.epochlog.jobs.common.CommandException;
import io.epochlog.rpc.QueryPlans;
import io.epochlog.rpc.proto.QueryPlan;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class QueryEntryTest {
  private static final String JOB =
      """
      name: events
      parallelism: 1
      backlog_cap: 1GiB
      schema: {key: [card], columns: [{name: card, type: string}, {name: amount, type: int64}, {name: at, type: timestamp}]}
      source: SOURCE
      sinks:
        - {name: view, table: TABLE, OPTIONS}
      """;
  private static final String POSTGRES = "type: postgres, url: 'jdbc:postgresql://localhost/a', ";
  private static final String PLUG_IN = "type: table, url: a, ";
  private static final String FILTER = "query: 'SELECT card FROM log WHERE amount > 1'";
  private static final String GROUPS = "query: 'SELECT amount, count(*) FROM log GROUP BY 1'";

  @TempDir Path directory;

  private ConnectorRegistry connectors = ConnectorRegistry.load();
  private String tableName = "view";
  private String source = "{type: external}";

  @Test
  void deletesFilteredKeysOnlyForUpsert() throws IOException {
    assertThat(parsePlan(POSTGRES + FILTER).getDeletesFilteredKeys()).isFalse();
    assertThat(
            parsePlan(POSTGRES + "mode: upsert, combine: false, " + FILTER)
                .getDeletesFilteredKeys())
        .isTrue();
    assertRefusal(
        POSTGRES + "mode: upsert, filtered_rows: skip, " + FILTER, "supports only delete");
  }

  @Test
  void givesPlugInsFiltersButNoGroups() throws IOException {
    connectors = FakeConnectors.REGISTRY;

    assertThat(parsePlan(PLUG_IN + FILTER).hasFilter()).isTrue();
    assertRefusal(PLUG_IN + GROUPS, "GROUP BY is not supported by sink type table");
    assertRefusal(PLUG_IN + "mode: upsert, " + FILTER, "set filtered_rows: delete");
    assertThat(
            parsePlan(PLUG_IN + "mode: upsert, filtered_rows: delete, " + FILTER)
                .getDeletesFilteredKeys())
        .isTrue();
  }

  /** A plug-in of release 0.5.0 knows only the merge functions of that release. */
  @Test
  void givesAPlugInWithGroupsNoAggregateThatItHasNotDeclared() throws IOException {
    connectors = FakeConnectors.REGISTRY;
    tableName = "groups";
    String sink = PLUG_IN + "query: 'SELECT card, %s AS v FROM log GROUP BY 1'";

    assertThat(parsePlan(sink.formatted("sum(amount * 2)")).hasGrouping()).isTrue();
    for (String aggregate : List.of("avg(amount)", "max_by(card, amount)", "sum(amount / 3.0)")) {
      assertRefusal(sink.formatted(aggregate), "cannot merge the aggregate in column v");
    }
  }

  @Test
  void refusesOptionsThatContradictTheQuery() {
    assertRefusal(
        POSTGRES + "query: SELECT crad FROM log", "line 7: sinks[0].query: unknown column");
    assertRefusal(POSTGRES + "qurey: SELECT card FROM log", "\"query\"");
    assertRefusal(POSTGRES + "mode: increment, " + GROUPS, "remove the key mode");
    assertRefusal(POSTGRES + "mode: upsert, query: SELECT amount FROM log", "key [card] in SELECT");
    assertRefusal(POSTGRES + "retractions: ignore, " + FILTER, "requires a query with GROUP BY");
    assertRefusal(
        POSTGRES.replace("postgres,", "digest,") + GROUPS, "not supported by sink type digest");
  }

  @Test
  void refusesExpressionsAndStatisticsBelowTheirFeatureLevel() throws IOException {
    connectors = connectors.withFeatureLevel(FeatureLevel.V0_5);

    assertThat(parsePlan(POSTGRES + GROUPS).hasGrouping()).isTrue();
    for (String options :
        List.of(
            "query: 'SELECT card, avg(amount) FROM log GROUP BY 1'",
            "query: 'SELECT card FROM log WHERE amount % 2 = 0'",
            "failed_rows: skip, " + FILTER)) {
      assertRefusal(POSTGRES + options, "requires feature level 0.6");
    }
  }

  @Test
  void shardsGroupsWithoutTheKeyByTheirHashIfTheSinkAndTheLevelAllowIt() throws IOException {
    String byCard = "query: 'SELECT card, last(amount) FROM log GROUP BY 1'";
    String sqlite = "type: sqlite, path: a.db, ";
    assertThat(parsePlan(POSTGRES + GROUPS).getGrouping().getShardsByGroupKey()).isTrue();
    for (String sink :
        List.of(POSTGRES + byCard, POSTGRES + "shard_by: vnode, " + GROUPS, sqlite + GROUPS)) {
      assertThat(parsePlan(sink).getGrouping().getShardsByGroupKey()).isFalse();
    }
    String option = "shard_by: group_key, ";
    assertRefusal(POSTGRES + option + FILTER, "shard_by: group_key requires a query with GROUP BY");
    assertRefusal(POSTGRES + option + byCard, "needs ORDER BY");
    assertRefusal(sqlite + option + GROUPS, "not supported by sink type sqlite");
    assertRefusal(POSTGRES + "shard_by: groupkey, " + GROUPS, "group_key");
    assertRefusal(
        "type: postgres, url: ['jdbc:postgresql://a/a', 'jdbc:postgresql://b/a'], shard_by: vnode, "
            + GROUPS,
        "or set shard_by: group_key");

    connectors = connectors.withFeatureLevel(FeatureLevel.V0_5);
    assertThat(parsePlan(POSTGRES + GROUPS).getGrouping().getShardsByGroupKey()).isFalse();
    assertRefusal(POSTGRES + option + GROUPS, "feature level 0.6");
  }

  @Test
  void plansWindowsInAscendingOrderWithNestedResolutions() throws IOException {
    QueryPlan plan =
        parsePlan(
            POSTGRES + GROUPS + ", windows: {time_column: at, sizes: [30d, 5m, 24h, 1h, 1m]}");

    assertThat(plan.getGrouping().getWindowsList())
        .extracting(window -> window.getName() + "/" + window.getResolutionSeconds())
        .containsExactly("1m/5", "5m/15", "1h/300", "24h/3600", "30d/86400");
    assertThat(QueryPlans.listGroupKey(plan)).containsExactly("amount");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          count(*) | windows: {time_column: at, sizes: [30s]} | from 1m to 30d, but got 30s
          count(*) | windows: {time_column: at, sizes: [31d]} | from 1m to 30d, but got 31d
          count(*) | windows: {time_column: at, sizes: [1h, 60m]} | 1h and 60m are the same size
          count(*) | windows: {time_column: at, sizes: []} | expected 1 to 16 sizes
          count(*) | windows: {time_column: at, size: [1h]} | "sizes"
          count(*) | windows: {time_column: amount, sizes: [1h]} | expected timestamp or date
          count(*) | windows: {time_column: when, sizes: [1h]} | unknown time_column
          last(amount) | windows: {time_column: at, sizes: [1h]} | needs ORDER BY
          count(*) AS window_end | windows: {time_column: at, sizes: [1h]} | is reserved
          count(*) | windows: {time_column: at, sizes: [1h]}, expire: {after: 1d} | by themselves
          count(*) | expire: 30d | expected a map
          count(*) | expire: {column: card, after: 30d} | expected a timestamp or date
          max(at) AS newest | expire: {column: newest, after: 30d} | among the group columns
          count(*) | expire: {column: day} | "expire.after"
          count(*) | expire: {column: day, after: 1h} | expected at least 86400 s
          """)
  void refusesWrongWindowsAndExpiry(String aggregate, String option, String expectedMessage) {
    assertRefusal(
        "%squery: \"SELECT card, date_trunc('day', at) AS day, %s FROM log GROUP BY 1, 2\", %s"
            .formatted(POSTGRES, aggregate, option),
        expectedMessage);
  }

  @Test
  void refusesExpiryWhereTheSinkChecksKeyOrder() throws IOException {
    UnaryOperator<String> formatSink =
        order ->
            POSTGRES
                + "expire: {column: at, after: 1h}, query: 'SELECT card, at, last(amount"
                + order
                + ") FROM log GROUP BY 1, 2'";
    assertThat(parsePlan(formatSink.apply("")).hasGrouping()).isTrue();

    source = "{type: list, splits: [a]}";
    connectors =
        new ConnectorRegistry(
            List.of(FakeConnectors.REGISTRY.getSourceFactory("list")),
            List.of(connectors.getSinkFactory("postgres")));
    assertRefusal(formatSink.apply(""), "use last(VALUE ORDER BY TIME)");
    assertThat(parsePlan(formatSink.apply(" ORDER BY at")).hasGrouping()).isTrue();
  }

  @Test
  void refusesWindowsAndExpiryWithoutGroupsOrBelowTheirLevel() {
    String windows = "windows: {time_column: at, sizes: [1h]}";
    String expiry = "expire: {column: at, after: 1h}";
    for (String option : List.of(windows, expiry)) {
      connectors = ConnectorRegistry.load();
      assertRefusal(POSTGRES + option, "requires a query with GROUP BY");
      assertRefusal(POSTGRES + FILTER + ", " + option, "requires a query with GROUP BY");
      connectors = connectors.withFeatureLevel(FeatureLevel.V0_5);
      assertRefusal(
          POSTGRES + "query: 'SELECT at, count(*) FROM log GROUP BY 1', " + option,
          "feature level 0.6");
    }
  }

  private void assertRefusal(String sink, String expectedMessage) {
    assertThatThrownBy(() -> parsePlan(sink))
        .isInstanceOf(CommandException.class)
        .hasMessageContaining(expectedMessage);
  }

  private QueryPlan parsePlan(String sink) throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("job.yaml"),
            JOB.replace("TABLE", tableName).replace("OPTIONS", sink).replace("SOURCE", source));
    return new JobFileParser(connectors)
        .parseJobFile(file)
        .getSinks(0)
        .getSpec()
        .getConnector()
        .getQuery();
  }
}
