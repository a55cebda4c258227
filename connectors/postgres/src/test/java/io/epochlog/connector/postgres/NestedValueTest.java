package io.epochlog.connector.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.client.connector.SinkException;
import io.epochlog.testing.PostgresServer;
import io.epochlog.testing.SinkDriver;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Tests that text forms, elements and fields are stored exactly or rejected, as scalars are. */
@Tag("server")
final class NestedValueTest extends PostgresFixture {
  @AutoClose private static PostgresServer server;

  @BeforeAll
  static void startServer() throws IOException {
    server = PostgresServer.startNew("fsync = off", "lc_monetary = 'C'", "timezone = 'UTC'");
  }

  @BeforeEach
  void createTypes() throws SQLException {
    server.executeSql(
        """
        DROP SCHEMA public CASCADE; CREATE SCHEMA public;
        CREATE DOMAIN price AS numeric(10,2); CREATE DOMAIN document AS jsonb;
        CREATE TYPE item AS (weight numeric(5,1), label text);
        CREATE TYPE basket AS (removed integer, items item[], ratio real);
        CREATE TYPE price_range AS RANGE (subtype = price);
        CREATE TYPE note AS (id integer, body jsonb);
        ALTER TYPE basket DROP ATTRIBUTE removed
        """);
  }

  /** Each case has the column's type, a value that it alters, an exact value, and that as text. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '^',
      textBlock =
          """
          string | money | 12.345 | 1,012.3400 | $1,012.34
          json | money[] | [0.001] | [10, 0] | {$10.00,$0.00}
          json | price[] | [1.005] | [1.500] | {1.50}
          string | item | (1.25,x) | (1.20,) | (1.2,)
          string | basket | ("{""(1.25,x)""}",1) | ("{""(1,x)""}",0.1) | ("{""(1.0,x)""}",0.1)
          string | basket | (,16777217) | (,) | (,)
          string | real | 16777217 | 0.10000000149011612 | 0.1
          json | real[] | [0.123456789] | [1.2345679E8, "NaN", null] | {1.2345679e+08,NaN,NULL}
          json | float8[] | [9007199254740993] | [0.10000000000000001, 1e23] | {0.1,9.999999999999999e+22}
          string | name | aaaaaaaabbbbbbbbccccccccddddddddeeeeeeeeffffffffgggggggghhhhhhhh | a | a
          string | "char" | abc | a | a
          string | date | 2026-03-31T23:30:00 | 2026-03-31T00:00:00Z | 2026-03-31
          string | timestamp | 2026-03-31T23:30:00-05:00 | 2026-03-31T23:30:00Z | 2026-03-31 23:30:00
          json | timestamptz[] | ["2026-03-31T23:59:59.9999999Z"] | ["2026-03-31T23:59:59.999999000Z"] | {"2026-03-31 23:59:59.999999+00"}
          string | timestamp | 2026-03-31 14:30:00.123456789 | 2026-03-31 14:30:00.123456 | 2026-03-31 14:30:00.123456
          string | date | 2026-03-31 00:00:00.0000001 | 2026-03-31 00:00:00.0000000 | 2026-03-31
          string | time | 23:59:59.9999999 | 23:59:59.999999 | 23:59:59.999999
          string | time | 12:00:00+02 | 12:00:00Z | 12:00:00
          string | time | 2026-03-31 12:00:00 | 24:00 | 24:00:00
          string | timetz | 12:00:00.0000001+02 | 12:00:00+02 | 12:00:00+02
          string | interval | PT0.0000004S | 0.0000001 days | 00:00:00.00864
          string | interval | 00:00:01.0000004 ago | 1.5 ms 2.0 us | 00:00:00.001502
          string | interval | 0.0004 milliseconds | P1.25Y | 1 year 3 mons
          string | interval | 0.5 us | 1.000001 | 00:00:01.000001
          string | interval | 1.1 years | 1.50 years | 1 year 6 mons
          string | daterange | [2026-03-31 14:30,2026-04-02) | (2026-03-31,] | [2026-04-01,)
          string | tsrange | ["2026-03-31 14:30+02",) | empty | empty
          string | price_range | [1,2.999) | ( 1.01,"2.99"] | (1.01,2.99]
          string | datemultirange | {[2026-01-01,2026-01-02), [2026-03-31 14:30,)} | {empty, [2026-01-01,2026-01-02)} | {[2026-01-01,2026-01-02)}
          string | note | (1,"{""a"":1,""a"":2}") | (1,"{""a"":1}") | (1,"{""a"": 1}")
          string | jsonb[] | {"{\\"a\\":1,\\"a\\":2}"} | {"{}",1} | {"{}",1}
          json | date[] | [200109] | ["2020-01-09"] | {2020-01-09}
          json | integer[] | [[[1]],[2]] | [[1],[2]] | {{1},{2}}
          json | text[] | ["\\ud800"] | ["\\ud83d\\ude00", "{"] | {\uD83D\uDE00,"{"}
          json | document[] | [{"a": 1, "a": 2}] | ["1", "abc"] | {"\\"1\\"","\\"abc\\""}
          json | json[] | {"a":1} | [{"a":1,"a":2}] | {"{\\"a\\":1,\\"a\\":2}"}
          json | box[] | ["x"] | ["(1,1),(0,0)", "(2,2),(0,0)"] | {(1,1),(0,0);(2,2),(0,0)}
          json | bytea[] | ["no Base64"] | ["//4B", "\\\\x01"] | {"\\\\xfffe01","\\\\x01"}
          """)
  void storesOnlyExactValues(
      String sourceType, String sqlType, String altered, String exact, String expectedText)
      throws Exception {
    server.executeSql("CREATE TABLE events (id bigint PRIMARY KEY, value %s)".formatted(sqlType));
    for (String mode : List.of("append", "upsert")) {
      server.executeSql("TRUNCATE events; DROP TABLE IF EXISTS rejected, epochlog_progress");
      openVnodeDriver(
              createOptions(server.getPort())
                  .withOption("mode", mode)
                  .withOption("dead_letter_table", "rejected"),
              createSchema(List.of("id"), "id int64", "value " + sourceType),
              0)
          .addRow(0, 1, altered)
          .addRow(0, 2, exact)
          .commitRows();

      assertThat(
              queryColumn(
                  server, "SELECT value::text FROM events, set_config('timezone', 'UTC', false)"))
          .containsExactly(expectedText);
      assertThat(queryColumn(server, "SELECT _seq FROM rejected")).containsExactly("0");
    }
  }

  @Test
  void keepsTheLastCompositeValueAndKeyWithNullFields() throws Exception {
    server.executeSql("CREATE TABLE events (id item PRIMARY KEY, hits bigint, value item)");
    SinkDriver driver = openIncrementDriver("id string", "value string");

    driver.addRow(0, "(,)", 1, "(1,a)").addRow(0, "(,)", 1, "(2,)").commitRows();
    driver.addRow(0, "(,)", 1, null).commitRows();

    assertThat(queryColumn(server, "SELECT hits || ' ' || value::text FROM events"))
        .containsExactly("3 (2.0,)");
  }

  @ParameterizedTest
  @CsvSource({"int2vector", "oidvector"})
  void keepsTheLastValueOfAVectorType(String sqlType) throws Exception {
    server.executeSql(
        "CREATE TABLE events (id bigint PRIMARY KEY, hits bigint, value %s)".formatted(sqlType));

    openIncrementDriver("id int64", "value string")
        .addRow(0, 1, 1, "1 2")
        .addRow(0, 1, 1, "3 4")
        .commitRows();

    assertThat(queryColumn(server, "SELECT value FROM events")).containsExactly("3 4");
  }

  @Test
  void combinesNoJsonThatAnArrayColumnStoresAsNull() throws Exception {
    server.executeSql("CREATE TABLE events (id bigint PRIMARY KEY, hits bigint, value text[])");

    assertThat(openIncrementDriver("id int64", "value json").getConnection().requiresEveryRow())
        .isTrue();
    assertThat(openIncrementDriver("id int64", "value string").getConnection().requiresEveryRow())
        .isFalse();
  }

  @Test
  void keepsAnEarlierArrayOfAnotherSpellingAfterJsonNull() throws Exception {
    server.executeSql("CREATE TABLE events (id inet PRIMARY KEY, hits bigint, value text[])");
    SinkDriver driver = openIncrementDriver("id string", "value json");

    driver.setEpoch(2).addRow(0, "::1", 1, " null").commitRows();
    driver.setEpoch(1).addRow(0, "::0:1", 1, "[\"a\"]").commitRows();

    assertThat(queryColumn(server, "SELECT value FROM events")).containsExactly("{a}");
  }

  private SinkDriver openIncrementDriver(String key, String value) throws SinkException {
    return openVnodeDriver(
        createOptions(server.getPort())
            .withOption("mode", "increment")
            .withOption("buffer_size", "1MiB"),
        createSchema(List.of("id"), key, "hits int64", value),
        0);
  }
}
