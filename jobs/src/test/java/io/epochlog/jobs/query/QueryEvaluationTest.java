package io.epochlog.jobs.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.SinkException;
import io.epochlog.client.query.SinkQuery;
import io.epochlog.core.id.Epoch;
import io.epochlog.core.row.Operation;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.row.RowBuilder;
import io.epochlog.core.schema.Column;
import io.epochlog.core.schema.ColumnType;
import io.epochlog.core.schema.Schema;
import io.epochlog.rpc.proto.QueryGrouping.RetractionPolicy;
import io.epochlog.rpc.proto.QueryPlan;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Tests what a planned query makes of filtered rows and retractions. */
final class QueryEvaluationTest {
  private static final Schema SCHEMA =
      new Schema(
          List.of(
              new Column("id", ColumnType.INT64),
              new Column("version", ColumnType.parse("float64")),
              new Column("amount", ColumnType.INT64)),
          List.of("id"));

  private final RowBatch rows = new RowBatch(SCHEMA);

  @Test
  void skipsAFilteredRowWithoutAValidVersion() throws SinkException {
    addRow(Operation.INSERT, null, 0L);
    addRow(Operation.UPDATE_AFTER, Double.NaN, 0L);
    addRow(Operation.INSERT, 5.0, 0L);
    addRow(Operation.INSERT, null, 1L);
    addRow(Operation.DELETE, null, null);
    QueryPlan plan =
        QueryPlanner.planQuery("SELECT version, id FROM log WHERE amount > 0", SCHEMA, true)
            .toBuilder()
            .setDeletesFilteredKeys(true)
            .build();

    assertThat(evaluateRows(createOptions(plan).withOption("version_column", "version")))
        .containsExactly("2 DELETE", "3 INSERT", "4 DELETE");
    assertThat(evaluateRows(createOptions(plan)))
        .containsExactly("0 DELETE", "1 DELETE", "2 DELETE", "3 INSERT", "4 DELETE");
  }

  @ParameterizedTest
  @EnumSource(names = {"DELETE", "UPDATE_BEFORE"})
  void rejectsARetractionThatHasOnlyAKey(Operation operation) {
    addRow(operation, null, null);
    QueryPlan plan =
        QueryPlanner.planQuery("SELECT amount, count(*) FROM log GROUP BY 1", SCHEMA, true);

    assertThatThrownBy(() -> evaluateRows(createOptions(plan)))
        .hasMessageContaining("has only a key");
  }

  @Test
  void namesAnUnsupportedFunctionBeforeItsModifiers() {
    String sql = "SELECT id, array_agg(amount ORDER BY version) FROM log GROUP BY 1";

    assertThatThrownBy(() -> QueryPlanner.planQuery(sql, SCHEMA, true))
        .hasMessageContaining("the function array_agg is not supported");
  }

  @Test
  void rejectsTheDeleteOfAValueOfLastUnlessRetractionsAreTrusted() throws SinkException {
    addRow(Operation.DELETE, 1.0, null);
    addRow(Operation.DELETE, 1.0, 5L);
    QueryPlan.Builder plan = planLast("").toBuilder();

    assertThatThrownBy(() -> evaluateRows(createOptions(plan.build())))
        .hasMessageContainingAll("sequence 1", "last cannot", "retractions: trust");
    plan.getGroupingBuilder().setRetractionPolicy(RetractionPolicy.TRUST);
    assertThat(evaluateRows(createOptions(plan.build()))).hasSize(2);
  }

  /** The update straddles the evaluator's parts of 1,024 rows. */
  @ParameterizedTest
  @CsvSource({"1, 7, true", "1, , false", "2, 7, false", "-1, 7, false"})
  void acceptsAnUpdateOnlyIfItReplacesTheValueOfLast(
      double version, @Nullable Long amount, boolean isAccepted) throws SinkException {
    for (int row = 0; row < 1023; row++) {
      addRow(Operation.INSERT, 1.0, 5L);
    }
    addRow(Operation.UPDATE_BEFORE, 1.0, 5L);
    addRow(Operation.UPDATE_AFTER, version, amount);
    ConnectorOptions options = createOptions(planLast("WHERE version > 0"));

    if (isAccepted) {
      assertThat(evaluateRows(options)).hasSize(1025);
    } else {
      assertThatThrownBy(() -> evaluateRows(options))
          .hasMessageContainingAll("sequence 1023", "last cannot");
    }
  }

  @Test
  void expectedFailureAcceptsALoneUpdateBeforeOfAValueOfLast() throws SinkException {
    addRow(Operation.UPDATE_BEFORE, 1.0, 5L);

    assertThat(evaluateRows(createOptions(planLast("")))).containsExactly("0 UPDATE_BEFORE");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          last(amount ORDER BY version) | 1 | ORDER BY cannot restore
          stddev(version) | NaN | cannot subtract NaN
          """)
  void rejectsARetractionThatItsStateCannotSubtract(
      String aggregate, double version, String expectedMessage) {
    addRow(Operation.DELETE, version, 5L);
    QueryPlan.Builder plan =
        QueryPlanner.planQuery("SELECT id, " + aggregate + " FROM log GROUP BY 1", SCHEMA, true)
            .toBuilder();
    plan.getGroupingBuilder().setRetractionPolicy(RetractionPolicy.TRUST);

    assertThatThrownBy(() -> evaluateRows(createOptions(plan.build())))
        .hasMessageContaining(expectedMessage);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id, version, 1 / amount AS v FROM log WHERE amount <> 0",
        "SELECT id, version FROM log WHERE amount <> 0 AND 1 / amount = 1",
        "SELECT id, sum(1 / amount) FILTER (WHERE amount <> 0) FROM log WHERE version > 0 GROUP BY 1"
      })
  void evaluatesNoExpressionForAFilteredRow(String sql) throws SinkException {
    addRow(Operation.INSERT, 0.0, 0L);
    addRow(Operation.INSERT, 1.0, 1L);
    addRow(Operation.INSERT, 1.0, 0L);

    assertThat(evaluateRows(createOptions(QueryPlanner.planQuery(sql, SCHEMA, false))))
        .contains("1 INSERT")
        .doesNotContain("0 INSERT");
  }

  /** A delete without its version would win against every row of its key. */
  @Test
  void rejectsADeleteOnlyIfItsVersionFails() throws SinkException {
    addRow(Operation.DELETE, 1.0, 0L);
    addRow(Operation.INSERT, 1.0, 0L);
    QueryPlan plan =
        QueryPlanner.planQuery(
                "SELECT id, version, 1 / amount AS v FROM log WHERE amount > 0", SCHEMA, true)
            .toBuilder()
            .setDeletesFilteredKeys(true)
            .build();

    assertThat(evaluateRows(createOptions(plan).withOption("version_column", "version")))
        .containsExactly("0 DELETE", "1 DELETE");
    assertThatThrownBy(() -> evaluateRows(createOptions(plan).withOption("version_column", "v")))
        .hasMessageContainingAll("division by zero in the version column", "sequence 0");
  }

  /** Sinks store this text, and compare it with that of later releases. */
  @Test
  void keepsTheFormatOfTheOrderOfAnOrderedValue() throws SinkException {
    addRow(Operation.INSERT, -1.5, null);
    String sql =
        "SELECT id, last('é' ORDER BY id, version DESC, amount, amount NULLS LAST, 'a', 'b' DESC) FROM log GROUP BY 1";
    List<String> texts = new ArrayList<>();
    rows.setEpoch(new Epoch(1));

    new SinkQuery(SCHEMA, createOptions(QueryPlanner.planQuery(sql, SCHEMA, false)).toSpec())
        .createEvaluator()
        .evaluateRows(rows, (output, _, _) -> texts.add(output.getColumn(2).getString(0)));

    assertThat(texts).containsExactly("18000000000000001" + "1bff8000000000000" + "02161-19dzé");
  }

  @Test
  void skipsFailedRowsInEachPart() throws SinkException {
    for (long row = 0; row < 3000; row++) {
      addRow(Operation.INSERT, 1.0, row % 1023);
    }
    QueryPlan.Builder plan =
        QueryPlanner.planQuery("SELECT id, version, 1 / amount AS v FROM log", SCHEMA, true)
            .toBuilder();

    assertThat(evaluateRows(createOptions(plan.setSkipsFailedRows(true).build())))
        .hasSize(2997)
        .doesNotHaveDuplicates()
        .doesNotContain("0 INSERT", "1023 INSERT", "2046 INSERT");
  }

  private static QueryPlan planLast(String filter) {
    return QueryPlanner.planQuery(
        "SELECT id, version, last(amount) FROM log " + filter + " GROUP BY 1, 2", SCHEMA, true);
  }

  private void addRow(Operation operation, @Nullable Double version, @Nullable Long amount) {
    RowBuilder row = rows.beginRow().setLong(0, 1);
    if (version != null) {
      row.setDouble(1, version);
    }
    if (amount != null) {
      row.setLong(2, amount);
    }
    row.endRow(operation, 0);
    int index = rows.getRowCount() - 1;
    rows.getSequences()[index] = index;
  }

  private static ConnectorOptions createOptions(QueryPlan plan) {
    return ConnectorOptions.create("postgres", Path.of(".")).withQuery(plan);
  }

  /** Returns the sequence and the operation of each output row. */
  private List<String> evaluateRows(ConnectorOptions options) throws SinkException {
    List<String> results = new ArrayList<>();
    rows.setEpoch(new Epoch(1));
    new SinkQuery(SCHEMA, options.toSpec())
        .createEvaluator()
        .evaluateRows(
            rows,
            (output, _, _) -> {
              assertThat(output.getEpoch()).isEqualTo(rows.getEpoch());
              for (int row = 0; row < output.getRowCount(); row++) {
                results.add(output.getSequence(row) + " " + output.getOperation(row));
              }
            });
    return results;
  }
}
