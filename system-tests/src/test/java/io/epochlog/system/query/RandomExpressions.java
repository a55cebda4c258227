package io.epochlog.system.query;

import com.google.common.base.Splitter;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Generates expressions over {@link EventColumn#SCHEMA} from a grammar. In a rule, {@code <x>} is
 * an expression of the symbol x that reads a column, and {@code <x?>} may also be a constant. No
 * part is constant, because PostgreSQL evaluates those even in a branch that no row takes.
 */
record RandomExpressions(Random random) {
  private record Symbol(List<String> columns, List<String> constants, List<String> rules) {}

  private static final Pattern SYMBOL_PATTERN = Pattern.compile("<([a-z]+)(\\??)>");
  private static final List<String> RESULT_SYMBOLS =
      List.of(
          "number", "number", "exact", "exact", "int", "text", "bool", "time", "time", "date",
          "bytes");

  private static final Map<String, List<String>> KEYWORDS =
      Map.of(
          "op", split("+ ; - ; * ; /"),
          "cmp", split("= ; <> ; < ; <= ; > ; >="),
          "scale", split("-2 ; 0 ; 1 ; 3 ; 20"),
          "field",
              split("day ; DOW ; isodow ; doy ; week ; month ; quarter ; year ; isoyear ; epoch"),
          "clock", split("hour ; minute ; second ; milliseconds ; microseconds"),
          "unit", split("'second' ; 'minute' ; 'hour' ; 'day' ; 'week' ; 'month' ; 'year'"),
          "zone",
              split(
                  "'UTC' ; 'Europe/Berlin' ; 'america/new_york' ; 'Asia/Kathmandu' ; 'Australia/Lord_Howe' ; 'America/Sao_Paulo' ; 'Pacific/Apia' ; 'Etc/GMT+3'"),
          "interval",
              split(
                  "INTERVAL '90 minutes' ; '-1 day 2 hours'::interval ; INTERVAL '1 month' ; INTERVAL '1 year -1 mon 0.5 s' ; INTERVAL '3' day"),
          "pattern",
              split("'%' ; 'a%' ; '_' ; '%e%e_' ; '%\\%' ; '__%' ; 'Z' ; '%1_' ; '' ; 'É%'"));

  private static final Map<String, Symbol> SYMBOLS =
      Map.of(
          "int",
          createSymbol(
              "tiny ; tiny ; hour",
              "1 ; 2 ; -1 ; 7 ; 2147483647 ; -2147483648 ; 3::smallint",
              """
              <int> <op> <int> ; ((<int>) <op> <int?>) ; (<int?> <op> (<int>)) ; <int> % tiny ; ((<int>) % <int?>) ; -(<int>) ; abs(<int>) ; length(<text>)
              (<number>)::int ; CAST(<number> AS smallint) ; (<bool>)::int ; (<text>)::int ; (<date> - <date?>)
              coalesce(<int>, <int?>) ; nullif(<int>, <int?>) ; length(<bytes>)
              """),
          "exact",
          createSymbol(
              "tiny ; hour ; amount ; price ; price ; wide",
              "3 ; 100.0 ; 0.125 ; -1.50 ; 1e3 ; 3000000000 ; 99999999999999999999 ; '7'::numeric ; 0.00003",
              """
              <exact> <op> <exact> ; ((<exact>) <op> <exact?>) ; (<exact?> <op> (<exact>)) ; ((<exact>) % <exact?>) ; mod(<exact>, <exact?>) ; <int>
              -(<exact>) ; abs(<exact>) ; round(<exact>, <scale>) ; trunc(<exact>, <scale>) ; (<number>)::numeric
              floor((<number>)::numeric) ; ceil((<exact>)::numeric) ; round((<exact>)::decimal) ; (<number>)::bigint
              (<number>)::numeric(6, 2) ; CAST(<number> AS decimal(38, 10)) ; (<text>)::numeric ; (<text>)::int8
              extract(<field> FROM <time>) ; extract(<clock> FROM <time>) ; extract(<field> FROM <date>)
              extract(epoch FROM <time> - (<time?>)) ; coalesce(<exact>, NULL, <exact?>) ; nullif(<exact>, <exact?>)
              CASE WHEN <bool> THEN <exact?> ELSE <exact?> END ; greatest(<exact>, <exact?>) ; least(<exact>, <exact?>, <int>)
              """),
          "number",
          createSymbol(
              "ratio ; score ; score ; tiny ; price ; amount",
              "2 ; 0.1 ; 1e300::float8 ; '1e-30'::real ; 'NaN'::float8 ; '-0'::float8",
              """
              <number> <op> <number> ; ((<number>) <op> <number?>) ; (<number?> <op> (<number>)) ; <exact> ; -(<number>) ; abs(<number>) ; (ratio <op> '0.3')
              round(<number>) ; floor(<number>) ; ceiling(<number>) ; trunc(<number>) ; sqrt((<number>)::float8)
              (<number>)::real ; (<number>)::double precision ; (<text>)::float8 ; (<text>)::real ; (ratio <op> (<number>)::real)
              coalesce(<number>, <number?>) ; nullif(<number>, <number?>) ; greatest(<number>, <number?>) ; date_part('doy', <time>)
              CASE WHEN <bool> THEN <number?> WHEN <bool> THEN <number?> END ; date_part('hour', <date>)
              CASE (<number>) WHEN <number?> THEN <number?> WHEN <number?> THEN NULL ELSE '1' END
              """),
          "text",
          createSymbol(
              "status ; status ; card",
              "'' ; 'a' ; 'É1' ; '12'::text",
              """
              (<text> || <text?>) ; (<text> || (<exact>)) ; ((<bool>) || '') ; lower(<text>) ; upper(<text>) ; md5(<text>)
              (<exact>)::text ; (<date>)::text ; device::text ; encode(<bytes>, 'hex') ; left(<text>, <int?>)
              right(<text>, tiny) ; substr(<text>, <int?>) ; substring(<text>, <int?>, <int?>) ; substring(<text> FROM tiny FOR 2)
              coalesce(<text>, <text?>) ; nullif(<text>, <text?>) ; least(<text>, <text?>) ; ((<text>)::uuid)::text
              CASE WHEN <bool> THEN 'yes' ELSE <text?> END ; CASE <text> WHEN 'a' THEN 'b' END
              """),
          "bytes",
          createSymbol(
              "payload",
              "'\\x01'",
              "sha256(<bytes>) ; (<text>)::bytea ; (<bytes> || <bytes?>) ; coalesce(<bytes>, <bytes?>)"),
          "bool",
          createSymbol(
              "flag",
              "true ; false",
              """
              (<number> <cmp> <number?>) ; (<exact?> <cmp> <exact>) ; (<text> <cmp> <text?>) ; (<time> <cmp> <time?>)
              (<date> <cmp> <time>) ; (<bool> <cmp> <bool>) ; (<time> - (<time?>) <cmp> INTERVAL '1 day') ; (NOT <bool>)
              (<bool> AND <bool>) ; (<bool> OR <bool> AND NOT <bool>) ; (<exact> IN (0, 1, 2.00, NULL)) ; (<int> NOT IN (tiny, 1))
              (<number> BETWEEN <exact?> AND <number?>) ; (<number> IS NULL) ; (<bool> IS NOT TRUE) ; (<bool> IS FALSE)
              (tiny IS DISTINCT FROM price) ; (status IS NOT DISTINCT FROM 'a') ; (<text> LIKE <pattern>)
              (<text> NOT ILIKE <pattern>) ; (<text>)::boolean ; (<int>)::int::boolean ; coalesce(<bool>, <bool?>)
              """),
          "date",
          createSymbol(
              "day",
              "DATE '2024-01-31' ; '2000-03-01'::date",
              "(<time>)::date ; date(<time>) ; (<date> + <int?>) ; (<date> - tiny) ; (tiny + <date?>) ; greatest(<date>, <date?>)"),
          "time",
          createSymbol(
              "paid_at",
              "TIMESTAMPTZ '2024-03-31 01:00+02' ; TIMESTAMP '2024-01-01 12:00' ; DATE '2024-03-01'",
              """
              (<time>) AT TIME ZONE <zone> ; (<time>)::timestamp AT TIME ZONE <zone> ; (<date>)::timestamptz ; day AT TIME ZONE <zone>
              date_trunc(<unit>, <time>, <zone>) ; date_trunc(<unit>, <time>) ; date_trunc(<unit>, day, <zone>)
              date_bin('25 minutes', <time>, '1700-01-01 00:00+01') ; (<time> + <interval>) ; (<time> - <interval>)
              (<interval> + day) ; (<time> + '1 hour') ; (<time> + (paid_at - (<time?>))) ; coalesce(<time>, <time?>)
              least(<time>, day, '2024-03-31 02:30+01') ; nullif(<time>, <time?>)
              """));

  String createExpression() {
    return expandSymbol(selectOne(RESULT_SYMBOLS), random.nextInt(1, 4));
  }

  private String expandSymbol(String name, int depth) {
    Symbol symbol = SYMBOLS.get(name);
    if (symbol == null) {
      return selectOne(KEYWORDS.getOrDefault(name, List.of()));
    }
    if (depth <= 0) {
      return selectOne(symbol.columns);
    }
    return SYMBOL_PATTERN
        .matcher(selectOne(symbol.rules))
        .replaceAll(
            match -> Matcher.quoteReplacement(expandOperand(match, depth - random.nextInt(1, 3))));
  }

  private String expandOperand(MatchResult match, int depth) {
    Symbol symbol = SYMBOLS.get(match.group(1));
    return symbol != null && !match.group(2).isEmpty() && random.nextBoolean()
        ? selectOne(symbol.constants)
        : expandSymbol(match.group(1), depth);
  }

  private String selectOne(List<String> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  private static Symbol createSymbol(String columns, String constants, String rules) {
    return new Symbol(split(columns), split(constants), split(rules));
  }

  private static List<String> split(String choices) {
    return Splitter.onPattern(";|\n").trimResults().omitEmptyStrings().splitToList(choices);
  }
}
