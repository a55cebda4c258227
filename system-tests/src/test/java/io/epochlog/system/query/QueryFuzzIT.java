package io.epochlog.system.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import io.epochlog.client.connector.Aggregation;
import io.epochlog.client.connector.ChangeBatch;
import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.SinkException;
import io.epochlog.client.query.SinkQuery;
import io.epochlog.core.id.Epoch;
import io.epochlog.core.row.Operation;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.schema.Schema;
import io.epochlog.jobs.query.QueryPlanner;
import io.epochlog.rpc.proto.ConnectorSpec;
import io.epochlog.system.query.QueryOracle.LogRow;
import io.epochlog.testing.PostgresServer;
import io.epochlog.worker.combine.ChangeReader;
import io.epochlog.worker.combine.ChangeTable;
import io.epochlog.worker.combine.KeyedRows;
import io.epochlog.worker.combine.TableDefinition;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Compares the planner, the evaluator and the combining tables with PostgreSQL, without a sink. */
class QueryFuzzIT {
  /** More than the evaluator takes at once. */
  private static final int ROW_COUNT = 1100;

  private static final int QUERY_COUNT = Integer.getInteger("queryCount", 400);

  @AutoClose private final PostgresServer postgres = PostgresServer.startNew();

  QueryFuzzIT() throws IOException {}

  @Test
  void computesTheResultOfPostgres() throws Exception {
    Random random = new Random(Long.getLong("seedOffset", 0));
    List<LogRow> rows = createRows(random);
    RandomQueries queries = new RandomQueries(random);
    int partialResultCount = 0;
    try (QueryOracle oracle = new QueryOracle(postgres, rows)) {
      for (int index = 0; index < QUERY_COUNT; index++) {
        RandomQueries.Query query =
            random.nextBoolean()
                ? queries.createFilterQuery(QueryOracle.ADDED_ROWS)
                : queries.createGroupedQuery(random.nextBoolean(), false);

        // A sum of NaN is not combined. QueryModelIT covers its delivery as single rows.
        if (!query.sql().contains("sum(ratio)")) {
          long rowCount =
              assertDoesNotThrow(
                  () -> oracle.assertRows(query, evaluateQuery(query.sql(), rows)), query.sql());
          partialResultCount += rowCount > 0 && rowCount < ROW_COUNT ? 1 : 0;
        }
      }
    }
    assertThat(partialResultCount).isGreaterThan(QUERY_COUNT * 2 / 3);
  }

  @Test
  void computesStatisticsAndOrderedValuesInAnyOrderOfTheRows() throws Exception {
    Random random = new Random(Long.getLong("seedOffset", 0));
    List<LogRow> rows = createRows(random);
    RandomFeatures features = new RandomFeatures(random, /* storesFloats= */ false);
    try (QueryOracle oracle = new QueryOracle(postgres, rows)) {
      for (int index = 0; index < QUERY_COUNT / 4; index++) {
        RandomQueries.Query query = features.createQuery(random.nextBoolean(), false);
        Collections.shuffle(rows, random);
        // A sum of NaN is not combined, so only a sink can compute such a statistic.
        if (!query.sql().contains("(ratio)")) {
          assertThat(oracle.assertRows(query, evaluateQuery(query.sql(), rows))).isPositive();
        }
      }
      String sql =
          "SELECT card, avg(hour / 100.0) AS mean, stddev(hour / 100.0) AS deviation FROM log GROUP BY 1";
      oracle.assertRows(
          new RandomQueries.Query(sql, sql.replace("FROM log", "FROM " + QueryOracle.ADDED_ROWS)),
          evaluateQuery(sql, rows));
    }
  }

  private static List<LogRow> createRows(Random random) {
    return Stream.generate(() -> new LogRow(Operation.INSERT, true, EventColumn.createRow(random)))
        .limit(ROW_COUNT)
        .collect(Collectors.toCollection(ArrayList::new));
  }

  private static List<List<@Nullable Object>> evaluateQuery(String sql, List<LogRow> rows)
      throws SinkException {
    ConnectorSpec sink =
        ConnectorSpec.newBuilder()
            .setQuery(QueryPlanner.planQuery(sql, EventColumn.SCHEMA, false))
            .build();
    SinkQuery query = new SinkQuery(EventColumn.SCHEMA, sink);
    RowBatch input =
        createBatch(
            query.getInputColumns().getSchema(),
            rows,
            sink.getQuery().getGrouping().getSpansVnodes() ? 7 : 1);
    List<List<@Nullable Object>> result = new ArrayList<>();
    Optional<Aggregation> aggregation = new ConnectorOptions(sink).findAggregation();
    if (aggregation.isEmpty()) {
      query
          .createEvaluator()
          .evaluateRows(input, (output, _, _) -> result.addAll(listRows(output, null)));
      return result;
    }
    TableDefinition definition = new TableDefinition(query.getOutputSchema(), aggregation.get());
    Map<Integer, ChangeTable> tables = new TreeMap<>();
    IntFunction<ChangeTable> tableFinder =
        row ->
            tables.computeIfAbsent(
                input.getVnode(row), _ -> new ChangeTable(definition, input, row));
    KeyedRows keyedRows = new KeyedRows(definition);
    query
        .createEvaluator()
        .evaluateRows(
            input,
            (output, fromRow, toRow) ->
                keyedRows.addRows(
                    new KeyedRows.LogRows(input, fromRow, toRow), output, tableFinder));
    assertThat(tables.values().stream().mapToLong(ChangeTable::getEndSequence).sum())
        .isEqualTo(ROW_COUNT);
    for (ChangeReader reader = new ChangeReader(definition, List.copyOf(tables.values()));
        reader.hasChanges(); ) {
      ChangeBatch changes =
          reader.readChanges(tables.size() == 1 ? 100 : Long.MAX_VALUE, Long.MAX_VALUE);
      listRows(changes.getRows(), changes)
          .forEach(state -> result.add(computeResult(aggregation.get(), state)));
    }
    return result;
  }

  private static List<@Nullable Object> computeResult(
      Aggregation aggregation, List<@Nullable Object> state) {
    List<@Nullable Object> values = new ArrayList<>();
    for (Aggregation.MergedColumn column : aggregation.columns()) {
      if (column.statistic().isPresent()) {
        values.add(
            column
                .statistic()
                .get()
                .computeValue(index -> Objects.toString(state.get(index), null)));
      } else if (column.isSelected()) {
        values.add(state.get(values.size()));
      }
    }
    return values;
  }

  static RowBatch createBatch(Schema schema, List<LogRow> rows, int vnodeCount) {
    RowBatch batch = new RowBatch(schema);
    for (int index = 0; index < rows.size(); index++) {
      EventColumn.setValues(batch.beginRow(), schema, rows.get(index).values())
          .endRow(Operation.INSERT, index % vnodeCount);
      batch.getSequences()[index] = index / vnodeCount;
    }
    batch.setEpoch(new Epoch(1));
    return batch;
  }

  private static List<List<@Nullable Object>> listRows(
      RowBatch batch, @Nullable ChangeBatch changes) {
    List<List<@Nullable Object>> rows = new ArrayList<>();
    for (int row = 0; row < batch.getRowCount(); row++) {
      List<@Nullable Object> values = new ArrayList<>();
      for (int index = 0; index < batch.getSchema().getColumnCount(); index++) {
        Object wideSum = changes == null ? null : changes.findWideSum(index, row);
        values.add(wideSum != null ? wideSum : batch.getColumn(index).getObject(row));
      }
      rows.add(values);
    }
    return rows;
  }
}
