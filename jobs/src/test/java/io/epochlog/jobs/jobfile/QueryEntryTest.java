package io.epochlog.jobs.jobfile;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.client.connector.ConnectorRegistry;
import io.epochlog.core.feature.FeatureLevel;
import io.epochlog.jobs.common.CommandException;
import io.epochlog.rpc.proto.QueryPlan;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class QueryEntryTest {
  private static final String JOB =
      """
      name: events
      parallelism: 1
      backlog_cap: 1GiB
      schema: {key: [card], columns: [{name: card, type: string}, {name: amount, type: int64}]}
      source: {type: external}
      sinks:
        - {name: view, table: view, OPTIONS}
      """;
  private static final String POSTGRES = "type: postgres, url: 'jdbc:postgresql://localhost/a', ";
  private static final String PLUG_IN = "type: table, url: a, ";
  private static final String FILTER = "query: 'SELECT card FROM log WHERE amount > 1'";
  private static final String GROUPS = "query: 'SELECT amount, count(*) FROM log GROUP BY 1'";

  @TempDir Path directory;

  private ConnectorRegistry connectors = ConnectorRegistry.load();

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

  private void assertRefusal(String sink, String expectedMessage) {
    assertThatThrownBy(() -> parsePlan(sink))
        .isInstanceOf(CommandException.class)
        .hasMessageContaining(expectedMessage);
  }

  private QueryPlan parsePlan(String sink) throws IOException {
    Path file = Files.writeString(directory.resolve("job.yaml"), JOB.replace("OPTIONS", sink));
    return new JobFileParser(connectors)
        .parseJobFile(file)
        .getSinks(0)
        .getSpec()
        .getConnector()
        .getQuery();
  }
}
