package io.epochlog.jobs.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import com.google.common.hash.Hashing;
import io.epochlog.client.connector.InvalidOptionException;
import io.epochlog.core.schema.Column;
import io.epochlog.core.schema.ColumnType;
import io.epochlog.core.schema.Schema;
import io.epochlog.rpc.QueryPlans;
import io.epochlog.rpc.Schemas;
import io.epochlog.rpc.proto.ConnectorSpec;
import io.epochlog.rpc.proto.JobSpec;
import io.epochlog.rpc.proto.QueryColumn;
import io.epochlog.rpc.proto.QueryPlan;
import io.epochlog.rpc.proto.SinkSpec;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import net.sf.jsqlparser.parser.CCJSqlParserConstants;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class QueryPlannerTest {
  private static final Schema SCHEMA =
      new Schema(
          List.of(
              new Column("card", ColumnType.STRING),
              new Column("amount", ColumnType.INT64),
              new Column("paidAt", ColumnType.TIMESTAMP),
              new Column("extra", ColumnType.JSON)),
          List.of("card"));

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '^',
      textBlock =
          """
          DELETE FROM log | expected SELECT ... FROM log
          SELECT card FROM log; SELECT card FROM log | one statement
          SELECT card FROM log WHERE | syntax error
          SELECT card FROM log WHERE card = 'a | syntax error
          SELECT card FROM log WHERE amount = 1 // 2 | syntax error at "//"
          SELECT card, count(UNIQUE amount) FILTER (WHERE true) FROM log GROUP BY 1 | DISTINCT
          SELECT card FROM events | expected FROM log
          SELECT card FROM other.log | other.log
          SELECT card FROM log JOIN log b ON true | JOIN
          SELECT card FROM (SELECT card FROM log) l | subquery
          SELECT card FROM log WHERE card IN (SELECT card FROM log) | subquery
          SELECT card FROM log UNION SELECT card FROM log | UNION
          WITH l AS (SELECT 1) SELECT card FROM log | WITH
          SELECT DISTINCT card FROM log | DISTINCT
          SELECT card FROM log ORDER BY card | ORDER BY
          SELECT card FROM log LIMIT 1 | LIMIT
          SELECT TOP 1 card FROM log | TOP
          SELECT card INTO copy FROM log | INTO
          SELECT card FROM log FOR UPDATE | FOR UPDATE
          SELECT card FROM log TABLESAMPLE SYSTEM (1) | TABLESAMPLE
          SELECT * EXCEPT (card) FROM log | EXCEPT
          SELECT card FROM log l (a, b) | l(a, b)
          SELECT other.card FROM log | unknown table other
          SELECT amuont FROM log | "amount"
          SELECT "paidat" FROM log | "paidAt"
          SELECT extra[1] FROM log | extra[1]
          SELECT amount * 2 FROM log | needs a name
          SELECT amount & 2 AS v FROM log | the operator &
          SELECT ~amount AS v FROM log | the operator ~
          SELECT amount + card AS v FROM log | not defined for int64 and string
          SELECT amount / 0 AS v FROM log | divides by zero
          SELECT card FROM log WHERE amount > 4 * 1024 * 1024 * 1024 | fails: a value is out of the range of int32
          SELECT amount / 3.0 AS v FROM log | use round(..., 2)
          SELECT paidAt - paidAt AS v FROM log | extract(epoch
          SELECT amount::money FROM log | a cast to "money"
          SELECT amount::int[] FROM log | a cast to "int[]"
          SELECT amount::numeric(39, 2) FROM log | a precision of 1 to 38
          SELECT card::varchar(3) FROM log | varchar (3)
          SELECT card::timestamptz FROM log | a cast of string to timestamp
          SELECT amount::float8::text FROM log | a cast of float64 to string
          SELECT TRY_CAST(card AS int) FROM log | TRY_CAST
          SELECT TRY_CAST('x' AS date) AS v FROM log | TRY_CAST
          SELECT 'x'::int AS v FROM log | no value of type int32
          SELECT CASE WHEN amount > 1 THEN 1 ELSE card END FROM log | cannot mix the types int32 and string
          SELECT ln(amount) FROM log | function ln
          SELECT round(amount::float8, 2) FROM log | cast it to numeric
          SELECT round(amount, amount::int) FROM log | a constant scale
          SELECT substring(card FROM 'a') FROM log | cast it to integer
          SELECT substring(card FOR 2) FROM log | FOR
          SELECT extract(timezone FROM paidAt) FROM log | extract(timezone)
          SELECT extract(hour FROM paidAt::date) FROM log | extract(hour)
          SELECT paidAt AT TIME ZONE card AS v FROM log | the time zone "card"
          SELECT paidAt AT TIME ZONE '+02' AS v FROM log | such as 'Europe/Berlin'
          SELECT card FROM log WHERE paidAt - paidAt > INTERVAL '1 month' | months or years
          SELECT card FROM log WHERE paidAt > current_date | windows
          SELECT card, amount AS card FROM log | two columns have the name card
          SELECT card FROM log WHERE card LIKE 'a%' ESCAPE '!' | ESCAPE
          SELECT card FROM log WHERE card SIMILAR TO 'a%' | SIMILAR TO
          SELECT card FROM log WHERE card ~ 'a' | ~
          SELECT card FROM log WHERE card = E'a' | E'a'
          SELECT card FROM log WHERE card > 'a' COLLATE "en_US" | COLLATE
          SELECT card FROM log WHERE amount BETWEEN SYMMETRIC 2 AND 1 | SYMMETRIC
          SELECT card FROM log WHERE amount | expected boolean
          SELECT card FROM log WHERE card = 1 | no value of type string
          SELECT card FROM log WHERE card = amount | cannot compare
          SELECT card FROM log WHERE extra = '{}' | type json
          SELECT card FROM log WHERE amount > 1e99999999 | no value of type int64
          SELECT card FROM log WHERE paidAt > 'now' | no value of type timestamp
          SELECT card FROM log WHERE paidAt > now() | function now
          SELECT card FROM log WHERE count(*) > 1 | aggregate count
          SELECT date_trunc('fortnight', paidAt) FROM log | fortnight
          SELECT date_trunc('day', paidAt, 'CET') FROM log | time zone
          SELECT date_trunc('day', amount) FROM log | needs a timestamp
          SELECT date_bin('1 month', paidAt, '2000-01-01') FROM log | 1 month
          SELECT date_bin('0 s', paidAt, '2000-01-01') FROM log | positive stride
          SELECT date_bin('1 h', paidAt) FROM log | expected 3
          SELECT count(*) FROM log | needs GROUP BY
          SELECT card, avg(card) FROM log GROUP BY 1 | avg is not defined
          SELECT card, avg(amount) + 1 AS v FROM log GROUP BY 1 | a whole column of SELECT
          SELECT card, first(amount) FROM log GROUP BY 1 | first needs ORDER BY
          SELECT card, first(amount ORDER BY extra) FROM log GROUP BY 1 | type json
          SELECT card, count(DISTINCT amount) FROM log GROUP BY 1 | DISTINCT
          SELECT card, count(DISTINCT amount) FILTER (WHERE true) FROM log GROUP BY 1 | DISTINCT
          SELECT card, last(amount ORDER BY paidAt LIMIT 5) FROM log GROUP BY 1 | LIMIT
          SELECT card, sum(amount ORDER BY paidAt) FILTER (WHERE true) FROM log GROUP BY 1 | ORDER BY in sum
          SELECT card, max(amount, 1) FILTER (WHERE true) FROM log GROUP BY 1 | max has 2 arguments
          SELECT card, max_by(amount, 1, 2) FILTER (WHERE true) FROM log GROUP BY 1 | amount, 1, 2
          SELECT card, sum(amount) OVER () FROM log | OVER
          SELECT card, sum(amount) FILTER (WHERE true) OVER () FROM log | OVER
          SELECT card, sum(paidAt) FROM log GROUP BY 1 | sum is not defined
          SELECT card, count(*) FROM log GROUP BY 1 HAVING count(*) > 1 | HAVING
          SELECT card, count(*) FROM log GROUP BY ROLLUP (card) | rollup
          SELECT card, count(*) FROM log GROUP BY card WITH ROLLUP | ROLLUP
          SELECT card, count(*) FROM log GROUP BY GROUPING SETS ((card)) | GROUPING SETS
          SELECT card, count(*) FROM log GROUP BY 2 | refers to an aggregate
          SELECT card, count(*) FROM log GROUP BY 3 | expected 1 to 2
          SELECT card, amount FROM log GROUP BY 1 | amount must be in GROUP BY
          SELECT count(*) FROM log GROUP BY card | must also be in SELECT
          SELECT extra, count(*) FROM log GROUP BY 1 | type json
          SELECT amount, last(card) FROM log GROUP BY 1 | include the log's key [card]
          """)
  void refusesQueryByName(String sql, String expectedMessage) {
    assertThatThrownBy(() -> planQuery(sql))
        .isInstanceOf(InvalidOptionException.class)
        .hasMessageContaining(expectedMessage);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "select CARD, PaidAt, COUNT(1) N from LOG group by card, \"paidAt\";",
        "SELECT l.card, (l.paidat), count(card) AS n FROM log AS l GROUP BY 1, 2, 1 -- comment",
        "\n\n\nSELECT card,\n\n\n\npaidAt, count(*) AS n FROM log\n\n\nGROUP BY 1, 2\n\n\n",
        "SELECT card, paidAt, /* rows */ count(*) AS \"n\" FROM log GROUP BY (card, paidAt)"
      })
  void plansOtherSpellingsAlike(String sql) {
    QueryPlan expected = planQuery("SELECT card, paidAt, count(*) AS n FROM log GROUP BY 1, 2");

    assertThat(planQuery(sql)).isEqualTo(expected.toBuilder().setText(sql.strip()).build());
  }

  /** PostgreSQL ignores the offset of an untyped constant beside a timestamp without time zone. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '^',
      textBlock =
          """
          due IN (TIMESTAMP '2026-03-01 00:00', @) | true
          due IN (TIMESTAMP '2026-03-01 00:00', TIMESTAMPTZ '2026-03-02 00:00', @) | false
          paid IN (TIMESTAMP '2026-03-01 00:00', @) | false
          date_bin('1 day', due, TIMESTAMP '2000-01-01') = @ | true
          date_bin('1 day', due, TIMESTAMP '2000-01-01') IN ('2026-03-01', @) | true
          date_trunc('day', date_bin('1 day', due, TIMESTAMP '2000-01-01')) < @ | true
          date_bin('1 day', date_bin('1 day', due, TIMESTAMP '2000-01-01'), @) IS NULL | true
          date_bin('1 day', due, '2000-01-01') = @ | false
          date_bin('1 day', paid, TIMESTAMP '2000-01-01') = @ | false
          date_trunc('day', due) = @ | false
          """)
  void dropsTheOffsetOfAConstantAsPostgresDoes(String condition, boolean dropsOffset) {
    Schema schema =
        new Schema(
            List.of(new Column("due", ColumnType.DATE), new Column("paid", ColumnType.TIMESTAMP)),
            List.of());
    String sql = "SELECT due FROM log WHERE " + condition;
    String expected = dropsOffset ? "'2026-03-31 00:00'" : "'2026-03-30 22:00'";

    assertThat(
            QueryPlanner.planQuery(sql.replace("@", "'2026-03-31 00:00+02'"), schema, false)
                .getFilter())
        .isEqualTo(QueryPlanner.planQuery(sql.replace("@", expected), schema, false).getFilter());
  }

  @Test
  void acceptsKeywordsOfOtherDialectsAsNames() {
    List<String> keywords =
        Stream.concat(
                Stream.of("number", "date", "timestamp", "hour", "text", "uuid"),
                Arrays.stream(CCJSqlParserConstants.class.getFields())
                    .map(field -> field.getName().replaceFirst("^K_", "").toLowerCase(Locale.ROOT)))
            .filter(word -> word.matches("[a-z_]+") && !QueryTokens.RESERVED_WORDS.contains(word))
            .toList();

    assertThat(keywords)
        .hasSizeGreaterThan(300)
        .allSatisfy(keyword -> assertDoesNotThrow(() -> assertAcceptsName(keyword), keyword));
  }

  private static void assertAcceptsName(String keyword) {
    Schema schema = new Schema(List.of(new Column(keyword, ColumnType.DATE)), List.of());
    String sql =
        "SELECT @, max(@) FILTER (WHERE @ IS NULL OR NOT @ > DATE '2020-01-01') AS m FROM log WHERE @ NOT BETWEEN @ AND log.@ AND @ IN (@) AND @ = @ GROUP BY @";
    assertThat(
            QueryPlanner.planQuery(sql.replace("@", keyword), schema, false).toBuilder()
                .clearText()
                .build())
        .isEqualTo(
            QueryPlanner.planQuery(sql.replace("@", '"' + keyword + '"'), schema, false).toBuilder()
                .clearText()
                .build());
    assertThat(
            planQuery("SELECT card AS @, count(*) AS n FROM log GROUP BY @".replace("@", keyword))
                .getKeyList())
        .containsExactly(keyword);
  }

  @Test
  void addsOnlyTheCountsThatRetractedSumsLack() {
    String sql =
        "SELECT card, count(amount), sum(amount), sum(amount) FILTER (WHERE amount > 0) AS credit FROM log GROUP BY 1";

    assertThat(planQuery(sql).getColumnsList()).hasSize(4).noneMatch(QueryColumn::hasSumCounts);
    assertThat(QueryPlanner.planQuery(sql, SCHEMA, true).getColumnsList())
        .extracting(QueryColumn::getName)
        .containsExactly("card", "count", "sum", "credit", "_row_count", "_count_credit");
  }

  /** A job file is planned again at each update, and must then equal its stored plan. */
  @Test
  void plansAQueryAsRelease05Did() {
    String sql =
        "SELECT card, date_trunc('week', paidAt, 'UTC') AS w, date_bin('90 min', paidAt, DATE '2001-01-01') AS b, count(card) AS n, sum(amount) FILTER (WHERE amount NOT BETWEEN -0.0 AND +1.50 OR 1 = 1), last(extra) FROM log WHERE card IN ('a', NULL, 'b') AND '2026-03-31 14:30+02' <= paidAt GROUP BY 1, 2, b";

    assertThat(Hashing.sha256().hashBytes(QueryPlanner.planQuery(sql, SCHEMA, true).toByteArray()))
        .hasToString("6b33b060b91fa28c9a72cb24c6e6c2afdd44d5fa23b93ad5dad721a678fcaf17");
  }

  @ParameterizedTest
  @ValueSource(strings = {"CASE %s-amount%s WHEN 1 THEN 2 END", "%samount = 1%s IS TRUE"})
  void expectedFailureRefusesAnOperandWithoutParentheses(String expression) {
    String sql = "SELECT " + expression + " AS v FROM log";

    assertThat(planQuery(sql.formatted("(", ")")).getColumnsList()).hasSize(1);
    assertThatThrownBy(() -> planQuery(sql.formatted("", ""))).hasMessageContaining("syntax error");
  }

  @Test
  void keepsTheStoredRulesOfATimeZoneAtAnUpdate() {
    QueryPlan planned = planQuery("SELECT paidAt AT TIME ZONE 'Europe/Berlin' AS t FROM log");
    QueryPlan.Builder stored = planned.toBuilder();
    stored.getTimeZonesBuilder(0).setOffsets(100, 0);
    JobSpec job = JobSpec.newBuilder().setSchema(Schemas.toMessage(SCHEMA)).build();

    assertThat(QueryPlans.continueQuery(job, createSink(stored.build()), createSink(planned)))
        .contains(createSink(stored.build()));
  }

  @Test
  void storesExpressionsUpToTheLimits() throws IOException {
    String select = "SELECT %s AS v FROM log";
    QueryPlan plan = planQuery(select.formatted("amount" + " + 1".repeat(79)));

    assertThat(SinkSpec.parseFrom(createSink(plan).toByteArray())).isEqualTo(createSink(plan));
    assertThatThrownBy(() -> planQuery(select.formatted("amount" + " + 1".repeat(80))))
        .hasMessageContaining("at most 80 deep");
    // Each level repeats its operand five times.
    String nested =
        "CASE ".repeat(40) + "amount" + " WHEN 1 THEN 2".repeat(5).concat(" END").repeat(40);
    assertThatThrownBy(() -> planQuery(select.formatted(nested))).hasMessageContaining("too large");
  }

  private static SinkSpec createSink(QueryPlan plan) {
    return SinkSpec.newBuilder().setConnector(ConnectorSpec.newBuilder().setQuery(plan)).build();
  }

  @Test
  void storesLongAndDeepConditionsUpToTheLimits() throws IOException {
    String select = "SELECT card FROM log WHERE ";
    String nested =
        "amount = 1 OR amount = 2 AND NOT (".repeat(16) + "amount <> 3" + ")".repeat(16);
    for (String condition :
        List.of(
            nested,
            "amount IN (" + "12345,".repeat(10_000) + "0)",
            "amount = 1 OR ".repeat(500) + "1 = 1")) {
      QueryPlan plan = planQuery(select + condition);
      assertThat(QueryPlan.parseFrom(plan.toByteArray())).isEqualTo(plan);
    }

    assertThatThrownBy(() -> planQuery(select + "(" + nested + ")"))
        .hasMessageContaining("at most 16 deep");
    assertThatThrownBy(() -> planQuery(select + "true OR ".repeat(10_000) + "true"))
        .hasMessageContaining("65536 characters");
  }

  private static QueryPlan planQuery(String sql) {
    return QueryPlanner.planQuery(sql, SCHEMA, false);
  }
}
