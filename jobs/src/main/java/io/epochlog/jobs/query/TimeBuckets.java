package io.epochlog.jobs.query;

import io.epochlog.core.schema.ColumnType;
import io.epochlog.rpc.proto.QueryExpression;
import io.epochlog.rpc.proto.QueryExpression.Operator;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import net.sf.jsqlparser.expression.CastExpression;
import net.sf.jsqlparser.expression.Expression;
import net.sf.jsqlparser.expression.IntervalExpression;

/** Plans the stride and the origin of {@code date_trunc} and {@code date_bin}. */
final class TimeBuckets {
  /** 1970-01-05 was a Monday. */
  private static final long WEEK_ORIGIN_MICROS = TimeUnit.DAYS.toMicros(4);

  /** Centuries and millennia start in the year 1. */
  private static final int CENTURY_ORIGIN_MONTHS = 12;

  private static final Pattern INTERVAL_PART =
      Pattern.compile(
          "\\G\\s*(?:(\\d{1,9}):([0-5]\\d)(?::([0-5]\\d))?|(\\d{1,18}(?:\\.\\d{1,6})?)\\s*([a-z]+))");

  private TimeBuckets() {}

  /** Returns the bucket of {@code date_trunc(unit, time [, 'UTC'])}, without its operand. */
  static QueryExpression.Builder planTruncation(FunctionCall call) {
    if (call.arguments().size() != 3) {
      call.requireArgumentCount(2);
    } else if (!readText(call.arguments().get(2)).equals("utc")) {
      throw QueryErrors.createError(
          "the time zone %s of date_trunc is not supported; expected 'UTC'",
          call.arguments().get(2));
    }
    String unit = readText(call.arguments().getFirst());
    return switch (unit) {
      case "week", "weeks", "w" ->
          createBucket(Operator.BIN_MICROSECONDS, findUnitMicros(unit), WEEK_ORIGIN_MICROS);
      case "month", "months" -> createBucket(Operator.BIN_MONTHS, 1, 0);
      case "quarter" -> createBucket(Operator.BIN_MONTHS, 3, 0);
      case "year", "years" -> createBucket(Operator.BIN_MONTHS, 12, 0);
      case "decade" -> createBucket(Operator.BIN_MONTHS, 120, 0);
      case "century" -> createBucket(Operator.BIN_MONTHS, 1200, CENTURY_ORIGIN_MONTHS);
      case "millennium" -> createBucket(Operator.BIN_MONTHS, 12_000, CENTURY_ORIGIN_MONTHS);
      case String _ when findUnitMicros(unit) > 0 ->
          createBucket(Operator.BIN_MICROSECONDS, findUnitMicros(unit), 0);
      default ->
          throw QueryErrors.createUnsupportedError(
              call.arguments().getFirst(),
              "a unit of date_trunc, such as 'minute', 'hour', 'day' or 'month'");
    };
  }

  /** Returns the bucket of {@code date_bin(stride, time, origin)}, without its operand. */
  static QueryExpression.Builder planBin(FunctionCall call, boolean dropsOffset) {
    call.requireArgumentCount(3);
    Expression origin = call.arguments().get(2);
    QueryExpression originConstant =
        Literal.parseLiteral(origin)
            .filter(literal -> !literal.isNull())
            .map(literal -> dropsOffset ? literal.withoutTimeZone() : literal)
            .orElseThrow(
                () ->
                    QueryErrors.createUnsupportedError(
                        origin, "a constant as the origin of date_bin"))
            .convertConstant(ColumnType.TIMESTAMP, false);
    return createBucket(
        Operator.BIN_MICROSECONDS,
        parseStrideMicros(call.arguments().getFirst()),
        Long.parseLong(originConstant.getNumber()));
  }

  private static long parseStrideMicros(Expression stride) {
    String text =
        switch (SelectParser.removeParentheses(stride)) {
          case IntervalExpression interval -> readIntervalText(interval);
          case CastExpression cast
              when "interval".equalsIgnoreCase(String.valueOf(cast.getColDataType())) ->
              readText(cast.getLeftExpression());
          default -> readText(stride);
        };
    BigDecimal micros = BigDecimal.ZERO;
    int end = 0;
    for (Matcher part = INTERVAL_PART.matcher(text); part.find(); end = part.end()) {
      if (part.group(1) != null) {
        Duration time =
            Duration.ofHours(Long.parseLong(part.group(1)))
                .plusMinutes(Long.parseLong(part.group(2)))
                .plusSeconds(part.group(3) == null ? 0 : Long.parseLong(part.group(3)));
        micros = micros.add(BigDecimal.valueOf(TimeUnit.MICROSECONDS.convert(time)));
      } else if (findUnitMicros(part.group(5)) > 0) {
        micros =
            micros.add(
                new BigDecimal(part.group(4))
                    .multiply(BigDecimal.valueOf(findUnitMicros(part.group(5)))));
      } else {
        break;
      }
    }
    if (end < text.length()
        || micros.signum() == 0
        || micros.compareTo(BigDecimal.valueOf(micros.longValue())) != 0) {
      throw QueryErrors.createUnsupportedError(
          stride, "a positive stride of date_bin in microseconds to weeks, such as '15 minutes'");
    }
    return micros.longValue();
  }

  /**
   * PostgreSQL truncates a value with a unit after its quotes, so only an integer is taken there.
   */
  private static String readIntervalText(IntervalExpression interval) {
    return interval
        .toString()
        .toLowerCase(Locale.ROOT)
        .replaceFirst("^interval (?:'([^']*)'|'(\\d+)' ([a-z]+))$", "$1$2$3")
        .strip();
  }

  /** Returns 0 unless {@code unit} has a fixed length. */
  private static long findUnitMicros(String unit) {
    return switch (unit) {
      case "microsecond", "microseconds", "us" -> 1;
      case "millisecond", "milliseconds", "ms" -> TimeUnit.MILLISECONDS.toMicros(1);
      case "second", "seconds", "sec", "secs", "s" -> TimeUnit.SECONDS.toMicros(1);
      case "minute", "minutes", "min", "mins", "m" -> TimeUnit.MINUTES.toMicros(1);
      case "hour", "hours", "hr", "hrs", "h" -> TimeUnit.HOURS.toMicros(1);
      case "day", "days", "d" -> TimeUnit.DAYS.toMicros(1);
      case "week", "weeks", "w" -> TimeUnit.DAYS.toMicros(7);
      default -> 0;
    };
  }

  /** Returns a constant's text in lower case, or an empty string for another expression. */
  private static String readText(Expression expression) {
    return Literal.parseLiteral(expression)
        .map(Literal::text)
        .orElse("")
        .strip()
        .toLowerCase(Locale.ROOT);
  }

  private static QueryExpression.Builder createBucket(Operator operator, long stride, long origin) {
    return QueryExpression.newBuilder()
        .setOperator(operator)
        .setStride(stride)
        .setOrigin(Math.floorMod(origin, stride));
  }
}
