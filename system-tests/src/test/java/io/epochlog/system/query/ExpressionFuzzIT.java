package io.epochlog.system.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.client.connector.InvalidOptionException;
import io.epochlog.client.connector.SinkException;
import io.epochlog.client.query.QueryEvaluator;
import io.epochlog.client.query.SinkQuery;
import io.epochlog.connector.postgres.copy.PostgresType;
import io.epochlog.core.row.ColumnVector;
import io.epochlog.core.row.Operation;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.schema.ColumnType;
import io.epochlog.jobs.query.QueryPlanner;
import io.epochlog.rpc.proto.ConnectorSpec;
import io.epochlog.system.query.QueryOracle.LogRow;
import io.epochlog.testing.PostgresServer;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Compares the type, and each row's value or error, of random expressions with PostgreSQL's. */
class ExpressionFuzzIT {
  private static final int ROW_COUNT = 60;
  private static final int MAX_EXPONENT = 1000;
  private static final int EXPRESSION_COUNT = Integer.getInteger("queryCount", 1500);

  /** The documented limits, beyond which only PostgreSQL has a result. */
  private static final Pattern LIMIT_PATTERN =
      Pattern.compile("NaN or an infinity is cast to numeric|out of the range of decimal\\(38,");

  /** Values at which casts and time zones have special cases. */
  private static final Map<String, List<String>> EXTRA_VALUES =
      Map.of(
          "score",
          List.of(
              "2.5",
              "-0.5",
              "1e308",
              "5e-324",
              "Infinity",
              "0.30000000000000004",
              "9223372036854775808",
              "3.4028236e38"),
          "price",
          List.of("0.50", "-2.50", "1234.57"),
          "status",
          List.of(
              " 12 ",
              "-0",
              "+7",
              "1.50",
              "1e2",
              "1e-60",
              "99999999999",
              "tr",
              "OFF",
              "o",
              "5%",
              "a\\\\b\\101",
              "\\x4a",
              "\\",
              "１",
              "{00000000-0000-0000-8000-00000000000A}"),
          "paid_at",
          List.of(
              "2024-03-31T00:59:59.999999Z",
              "2024-03-31T01:00:00Z",
              "2024-03-31T02:30:00Z",
              "2024-10-27T00:30:00Z",
              "2024-10-27T01:30:00Z",
              "2024-10-27T02:30:00Z",
              "2024-11-03T01:30:00Z",
              "2024-04-06T15:15:00Z",
              "2018-11-04T12:00:00Z",
              "2011-12-30T12:00:00Z",
              "2021-01-03T23:00:00Z",
              "2024-01-31T05:00:00Z",
              "2999-07-01T00:00:00Z"));

  @AutoClose private final PostgresServer postgres = PostgresServer.startNew();
  private final Random random = new Random(Long.getLong("seedOffset", 0));
  private final List<LogRow> rows = Stream.generate(this::createRow).limit(ROW_COUNT).toList();

  ExpressionFuzzIT() throws IOException {}

  @Test
  void computesTheValuesAndErrorsOfPostgres() throws Exception {
    RandomExpressions expressions = new RandomExpressions(random);
    List<String> differences = new ArrayList<>();
    long errorCount = 0;
    try (QueryOracle oracle = new QueryOracle(postgres, rows)) {
      for (int index = 0; index < EXPRESSION_COUNT; index++) {
        String sql = expressions.createExpression();
        QueryOracle.ExpressionResult expected = oracle.evaluateExpression(sql);
        errorCount += expected.values().stream().filter(QueryOracle.ERROR::equals).count();
        findDifference(sql, expected).ifPresent(found -> differences.add(sql + ": " + found));
        if (expected.typeName().equals("numeric")) {
          // Only its text shows the scale.
          String textSql = "(" + sql + ")::text";
          findDifference(textSql, oracle.evaluateExpression(textSql))
              .ifPresent(found -> differences.add(textSql + ": " + found));
        }
      }
    }
    assertThat(differences).isEmpty();
    assertThat(errorCount)
        .isBetween((long) EXPRESSION_COUNT, (long) EXPRESSION_COUNT * ROW_COUNT / 3);
  }

  private Optional<String> findDifference(String sql, QueryOracle.ExpressionResult expected)
      throws SinkException {
    SinkQuery query;
    try {
      query =
          new SinkQuery(
              EventColumn.SCHEMA,
              ConnectorSpec.newBuilder()
                  .setQuery(
                      QueryPlanner.planQuery(
                          "SELECT " + sql + " AS v FROM log", EventColumn.SCHEMA, false))
                  .build());
    } catch (InvalidOptionException e) {
      return Optional.of(String.valueOf(e.getMessage()))
          .filter(
              message ->
                  !expected.typeName().equals("numeric")
                      || !message.contains("no fixed number of digits"));
    }
    ColumnType type = query.getOutputSchema().getColumn(0).type();
    if (!PostgresType.getName(type)
        .replaceFirst("\\(.*|tz$", "")
        .equals(expected.typeName().replaceFirst(" with.*", ""))) {
      return Optional.of("type %s; expected %s".formatted(type, expected.typeName()));
    }
    List<String> values = evaluateRows(query);
    assertThat(values).hasSize(ROW_COUNT);
    for (int row = 0; row < ROW_COUNT; row++) {
      String value = values.get(row);
      String expectedValue = expected.values().get(row);
      if (value.startsWith(QueryOracle.ERROR)
          ? !expectedValue.equals(QueryOracle.ERROR) && !exceedsLimit(value, expectedValue)
          : !value.equals(normalizeText(expectedValue, type))) {
        return Optional.of(
            "%s; expected %s for %s".formatted(value, expectedValue, rows.get(row).values()));
      }
    }
    return Optional.empty();
  }

  private static boolean exceedsLimit(String error, String expectedValue) {
    return LIMIT_PATTERN.matcher(error).find()
        || (error.contains("no value of type numeric") && expectedValue.length() > MAX_EXPONENT);
  }

  private List<String> evaluateRows(SinkQuery query) throws SinkException {
    List<String> values = new ArrayList<>();
    query
        .createEvaluator()
        .evaluateRows(
            QueryFuzzIT.createBatch(query.getInputColumns().getSchema(), rows, 1),
            new QueryEvaluator.OutputConsumer() {
              @Override
              public void acceptOutput(RowBatch output, int fromRow, int toRow) {
                for (int row = 0; row < output.getRowCount(); row++) {
                  values.add(formatValue(output.getColumn(0), row));
                }
              }

              @Override
              public void rejectRow(RowBatch input, int row, String reason) {
                values.add(QueryOracle.ERROR + reason);
              }
            });
    return values;
  }

  private static String formatValue(ColumnVector values, int row) {
    return switch (values.getObject(row)) {
      case null -> QueryOracle.NULL;
      case byte[] bytes -> "\\x" + HexFormat.of().formatHex(bytes);
      case BigDecimal number -> number.stripTrailingZeros().toString();
      case Object _ when values.getDefinition().type().isTemporal() ->
          Long.toString(values.getLong(row));
      case Object other -> other.toString();
    };
  }

  private static String normalizeText(String text, ColumnType type) {
    if (text.equals(QueryOracle.NULL) || text.equals(QueryOracle.ERROR)) {
      return text;
    }
    return switch (type.kind()) {
      case FLOAT32 -> Float.valueOf(text).toString();
      case FLOAT64 -> Double.valueOf(text).toString();
      case DECIMAL -> new BigDecimal(text).stripTrailingZeros().toString();
      default -> text;
    };
  }

  private LogRow createRow() {
    List<@Nullable String> values = EventColumn.createRow(random);
    for (int index = 0; index < values.size(); index++) {
      List<String> extraValues = EXTRA_VALUES.get(EventColumn.ALL.get(index).name());
      if (extraValues != null && random.nextBoolean()) {
        values.set(index, extraValues.get(random.nextInt(extraValues.size())));
      }
    }
    return new LogRow(Operation.INSERT, true, values);
  }
}
